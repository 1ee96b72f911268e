package txn

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// The stores can check an attempt for the time before an adjudicator's history [R4], and say whether its snapshot may
// move. They keep values, and not what each commit changed. So a row that has been written is first compared with what
// it was. If the read still holds, something may yet have been changed and changed back. That is ruled out if no commit
// has changed those columns of any row of the table, and otherwise by going through the row's versions. A read of which
// neither can be shown counts as changed.

const (
	recheckBatch = 4096
	// One check goes through at most maxVersions, for at most maxVersionTime. Each is a read of its own.
	maxVersions, maxVersionTime = 512, 2 * time.Second
)

// purpose is why the stores are asked.
type purpose uint8

const (
	forCommit purpose = iota
	// A transaction that will be given a new start needs its reads to hold only then, as if it had been run again.
	forNewStart
	// A snapshot may not move past any commit that touched what was read, and an attempt that is refused that has lost little.
	forMove
)

// suspects reports whether a row that has been written counts as changed because it is all as it was, or is absent
// again. It may have been anything in between.
func (p purpose) suspects(was, is []byte) bool { return p == forMove && bytes.Equal(was, is) }

// recheck is one check of an attempt against the stores, for the commits above since and up to the session's snapshot.
type recheck struct {
	*session
	since clock.Timestamp
	why   purpose
	// These are what is left of maxVersions and maxVersionTime.
	versionsLeft int
	timeLeft     time.Duration
	// beforeRead may end the check, by an error.
	beforeRead func() error
}

var errSlowCheck = errors.New("the check against the stores takes too long")

// busyTime is a clock that stands still while the statement makes no progress.
func (s *session) busyTime() time.Duration { return s.g.env.Now() - s.waited }

// changedSince reports whether the stores, as of s.at, show a write above since to anything of the
// attempt that a level checks. The snapshot at since must still be pinned.
func (s *session) changedSince(since clock.Timestamp, isolation Isolation, why purpose) (bool, error) {
	if written, err := s.overflowWrittenSince(since); written {
		return true, err
	}
	return s.changedInStores(since, isolation, why, func() error { return nil })
}

// changedInStores is changedSince for all but the keys that have overflowed, which a commit leaves to its stage.
func (s *session) changedInStores(since clock.Timestamp, isolation Isolation, why purpose, beforeRead func() error) (bool, error) {
	c := &recheck{s, since, why, maxVersions, maxVersionTime, beforeRead}
	changed, err := c.rowsChanged(isolation)
	for i := 0; i < len(s.spans) && !changed && err == nil; i++ {
		if read := &s.spans[i]; read.guarded || isolation == Serializable {
			changed, err = c.spanChanged(read)
		}
	}
	if err == errVersionLost {
		return true, nil
	}
	return changed || err != nil, err
}

// rowsToCheck returns the rows and definitions that a level checks, in the tables that may have been written above since.
func (s *session) rowsToCheck(since clock.Timestamp, isolation Isolation) []*row {
	definitions := make([]row, len(s.relies))
	var checked []*row
	for i, d := range s.relies {
		definitions[i].Key = d.Key()
		definitions[i].noteRead(Guard, nil)
		checked = append(checked, &definitions[i])
	}
	for i := range s.rows {
		if s.rows[i].checked(isolation) && !s.rows[i].overflowed {
			checked = append(checked, &s.rows[i])
		}
	}
	return slices.DeleteFunc(checked, func(r *row) bool { return s.g.written.Last(r.Key.Table()) <= since })
}

func (c *recheck) rowsChanged(isolation Isolation) (bool, error) {
	s, since := c.session, c.since
	for chunk := range slices.Chunk(s.rowsToCheck(since, isolation), recheckBatch) {
		if err := c.beforeRead(); err != nil {
			return true, err
		}
		now := make([]recent.Row, len(chunk))
		for i, r := range chunk {
			now[i].Key = r.Key
		}
		if err := s.fill(now); err != nil {
			return true, err
		}
		for i, r := range chunk {
			if now[i].Version <= since {
				continue
			}
			used := r.checkedColumns(isolation)
			matters := func(was, is []byte) bool { return differs(used, r.changed, was, is) || c.why.suspects(was, is) }
			if changed, err := c.rowChanged(r.Value, now[i], used, matters); changed || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

// rowChanged reports whether any of the writes that took a row from was to its newest version matters. If those
// two do not differ in a way that does, such a write must have deleted the row or changed one of the watched columns.
func (c *recheck) rowChanged(was []byte, newest recent.Row, watched keys.ColumnMask, matters func(was, is []byte) bool) (bool, error) {
	if matters(was, newest.Value) {
		return true, nil
	}
	if c.why == forNewStart || c.g.written.LastChange(newest.Key.Table(), watched) <= c.since {
		return false, nil
	}
	for version := newest; version.Version > c.since; c.versionsLeft-- {
		if c.versionsLeft == 0 || c.timeLeft < 0 {
			return true, nil
		}
		before, asked := []recent.Row{{Key: newest.Key}}, c.g.env.Now()
		if err := c.fillAsOf(version.Version-1, before); err != nil || matters(before[0].Value, version.Value) {
			return true, err
		}
		version, c.timeLeft = before[0], c.timeLeft-(c.g.env.Now()-asked)
	}
	return false, nil
}

var errVersionLost = errors.New("no store has the rows' earlier versions any more")

func (s *session) fillAsOf(at clock.Timestamp, rows []recent.Row) error {
	now := s.at
	s.at = at
	err := s.fill(rows)
	if s.at = now; errors.Is(err, errSnapshotLost) {
		return errVersionLost
	}
	return err
}

// differs reports whether two versions of a row differ in any of some columns. A row that is absent in
// either has come or gone between them.
func differs(columns keys.ColumnMask, changed func(was, is []byte) keys.ColumnMask, was, is []byte) bool {
	if columns == keys.Whole || was == nil || is == nil {
		return true
	}
	return columns != keys.NoColumns && columns.Meets(changed(was, is))
}

// spanChanged reports whether any write in a scan's span matters to it.
func (c *recheck) spanChanged(read *spanRead) (bool, error) {
	if read.presence && c.g.written.LastChange(read.span.Table, keys.NoColumns) <= c.since {
		return false, nil
	}
	q := store.Scan{Span: read.span, Buckets: read.span.Buckets(), Limit: lastPage, Since: c.since}
	for more := c.g.written.Last(read.span.Table) > c.since; more; {
		if err := c.beforeRead(); err != nil {
			return true, err
		}
		page, err := c.scan(&q, nil)
		if err != nil {
			return true, err
		}
		if changed, err := c.rowsMatterTo(read, page.Rows); changed || err != nil {
			return true, err
		}
		more = page.More
		_, q.Span = q.Split(page.Edge)
	}
	return false, nil
}

// rowsMatterTo compares rows that have been written in a scan's span with what they were.
func (c *recheck) rowsMatterTo(read *spanRead, newer []recent.Row) (bool, error) {
	if skipping := read.skipping(); skipping != nil {
		// It would not miss a row that has left, whatever that was meanwhile.
		newer = slices.DeleteFunc(newer, func(r recent.Row) bool { return !skipping.Watches(r.Key) || !read.wants(r.Key, r.Value) })
	}
	if len(newer) == 0 || read.use == nil && read.match == nil {
		return len(newer) > 0, nil
	}
	older := make([]recent.Row, len(newer))
	for i := range older {
		older[i].Key = newer[i].Key
	}
	if err := c.fillAsOf(c.since, older); err != nil {
		return true, err
	}
	for i, row := range newer {
		watched := read.use.columns()
		if !read.wants(row.Key, row.Value) {
			watched = read.filtered // It can have mattered only while it matched.
		}
		matters := func(was, is []byte) bool { return read.changedBy(row.Key, was, is) || c.why.suspects(was, is) }
		if changed, err := c.rowChanged(older[i].Value, row, watched, matters); changed || err != nil {
			return true, err
		}
	}
	return false, nil
}

// wants reports whether a scan would visit a row.
func (read *spanRead) wants(key keys.Key, value []byte) bool {
	return value != nil && (read.match == nil || read.match(key, value))
}

// changedBy reports whether a scan's answer may change as a row goes from one value to another.
func (read *spanRead) changedBy(key keys.Key, was, is []byte) bool {
	if read.presence {
		return was != nil && is == nil
	}
	if !read.wants(key, was) && !read.wants(key, is) {
		return read.match == nil // Without a filter, a row that is absent at both ends has come and gone.
	}
	return read.use == nil || differs(read.use.Columns, read.use.Changed, was, is)
}

// writtenSince reports whether the stores, as of s.at, show a write above since to any of some keys.
func (s *session) writtenSince(since clock.Timestamp, wanted []keys.Key) (bool, error) {
	rows := make([]recent.Row, len(wanted))
	for i, key := range wanted {
		rows[i].Key = key
	}
	for chunk := range slices.Chunk(rows, recheckBatch) {
		if err := s.fill(chunk); err != nil || slices.ContainsFunc(chunk, func(r recent.Row) bool { return r.Version > since }) {
			return true, err
		}
	}
	return false, nil
}

// refresh follows a move of the snapshot. What the attempt has used still holds, but not what it only has at hand:
// rows that it prefetched, and the columns of rows that it did not use.
func (s *session) refresh() error { return s.Prefetch(s.dropFetched()) }

// dropFetched is the first half of that. It returns the keys of the rows of which it has used some columns.
func (s *session) dropFetched() (stale []keys.Key) {
	s.ahead, s.lastKeys = nil, nil
	for i := range s.rows {
		r := &s.rows[i]
		if r.op != 0 || r.read && r.used == keys.Whole {
			continue
		}
		if r.fetched, r.peeked = false, false; r.read {
			stale = append(stale, r.Key)
		}
	}
	for i := range s.spans {
		// A replay would take these for the rows of the new snapshot.
		if read := &s.spans[i]; read.use != nil || read.skims != nil {
			read.kept = min(read.kept, keptKeys)
		}
	}
	return stale
}
