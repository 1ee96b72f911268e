package txn

import (
	"errors"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// The stores can check an attempt for the time before an adjudicator's history [R4], and say whether its snapshot
// may move. They keep values, and not what each commit changed. So a row that has been written is first compared with
// what it was. If the read still holds, something may yet have been changed and changed back. That is ruled out if no
// commit has changed those columns in any row of the table, and otherwise by going through the row's versions. A read
// of which neither can be shown counts as changed.

const (
	recheckBatch = 4096
	// maxVersions bounds the versions that one check goes through. Each is a read of its own.
	maxVersions = 512
)

// recheck is one check of an attempt against the stores, for the commits above since and up to the session's snapshot.
type recheck struct {
	*session
	since clock.Timestamp
	// versionsLeft is what is left of maxVersions.
	versionsLeft int
	// keepsStart says that the transaction is to keep its start timestamp. One that will be given a new one needs
	// its reads to hold only then, as if it had been run again.
	keepsStart bool
}

// rowTest reports whether it matters to a read that a row has gone from one value to another.
type rowTest func(was, is []byte) bool

// changedSince reports whether the stores, as of s.at, show a write above since to anything of the
// attempt that a level checks. The snapshot at since must still be pinned.
func (s *session) changedSince(since clock.Timestamp, isolation Isolation, keepsStart bool) (bool, error) {
	c := &recheck{session: s, since: since, versionsLeft: maxVersions, keepsStart: keepsStart}
	changed, err := c.rowsChanged(isolation)
	for i := 0; i < len(s.spans) && !changed && err == nil; i++ {
		if read := &s.spans[i]; read.guarded || isolation == Serializable {
			changed, err = c.spanChanged(read)
		}
	}
	if errors.Is(err, errVersionLost) {
		return true, nil
	}
	return changed || err != nil, err
}

func (c *recheck) rowsChanged(isolation Isolation) (bool, error) {
	s, since := c.session, c.since
	definitions := make([]row, len(s.relies))
	var checked []*row
	for i, d := range s.relies {
		definitions[i].Key = d.Key()
		definitions[i].noteRead(Guard, nil)
		checked = append(checked, &definitions[i])
	}
	for i := range s.rows {
		if s.rows[i].checked(isolation) {
			checked = append(checked, &s.rows[i])
		}
	}
	checked = slices.DeleteFunc(checked, func(r *row) bool { return s.g.written.Last(r.Key.Table()) <= since })
	for chunk := range slices.Chunk(checked, recheckBatch) {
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
			matters := func(was, is []byte) bool { return differs(used, r.changed, was, is) }
			if changed, err := c.rowChanged(r.Value, now[i], used, matters); changed || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

// rowChanged reports whether any write that took a row from was to its newest version matters. If the two do not
// differ in a way that matters, then such a write must have deleted it or changed one of the watched columns.
func (c *recheck) rowChanged(was []byte, newest recent.Row, watched keys.ColumnMask, matters rowTest) (bool, error) {
	if matters(was, newest.Value) {
		return true, nil
	}
	if !c.keepsStart || c.g.written.LastChange(newest.Key.Table(), watched) <= c.since {
		return false, nil
	}
	for version := newest; version.Version > c.since; {
		if c.versionsLeft--; c.versionsLeft < 0 {
			return true, nil
		}
		before := []recent.Row{{Key: newest.Key}}
		if err := c.fillAsOf(version.Version-1, before); err != nil || matters(before[0].Value, version.Value) {
			return true, err
		}
		version = before[0]
	}
	return false, nil
}

// errVersionLost says that no store has the versions of an earlier time any more.
var errVersionLost = errors.New("the rows' earlier versions are no longer kept")

func (c *recheck) fillAsOf(at clock.Timestamp, rows []recent.Row) error {
	now := c.at
	c.at = at
	err := c.fill(rows)
	if c.at = now; errors.Is(err, errSnapshotLost) {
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
	q := store.Scan{Span: read.span, Buckets: read.span.Buckets(), Limit: lastPage, Since: c.since}
	for more := c.g.written.Last(read.span.Table) > c.since; more; {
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
	if read.skips {
		skipping := c.skipping(read)
		newer = slices.DeleteFunc(newer, func(r recent.Row) bool { return r.Value == nil || !skipping.Watches(r.Key) })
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
		// A row that the filter leaves out can come to matter only by the columns that the filter looks at.
		watched := read.use.columns()
		if !read.wants(row.Key, row.Value) && !read.wants(row.Key, older[i].Value) {
			watched = read.filtered
		}
		matters := func(was, is []byte) bool { return read.changedBy(row.Key, was, is) }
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

// changedBy reports whether a scan's answer may change as a row goes from one value to another. SKIP LOCKED has the rows
// that it took checked by themselves, and does not miss any other that leaves.
func (read *spanRead) changedBy(key keys.Key, was, is []byte) bool {
	if !read.wants(key, is) && (read.skips || !read.wants(key, was)) {
		return false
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
func (s *session) refresh() error {
	var stale []keys.Key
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
		if read := &s.spans[i]; read.use != nil || read.skips {
			read.outdated = true
		}
	}
	return s.Prefetch(stale)
}
