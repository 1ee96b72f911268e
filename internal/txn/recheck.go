package txn

import (
	"bytes"
	"errors"
	"slices"

	"tidewater/internal/clock"
	"tidewater/internal/conflict"
	"tidewater/internal/keys"
	"tidewater/internal/recent"
	"tidewater/internal/store"
)

// The stores can check an attempt for the time before an adjudicator's history [R4]. They keep no record
// of what each commit changed, so a read of some parts is checked by comparing values. One that was changed
// and changed back passes. That is as serializable, since the read holds at the commit's timestamp too.

const recheckBatch = 4096

// purpose is why the stores are asked.
type purpose uint8

const (
	forCommit purpose = iota
	// A snapshot may not move past any commit that touched what was read, and an attempt that is refused that has lost little.
	forMove
)

// suspects reports whether a row that has been written counts as changed because it is all as it was, or is absent
// again. It may have been anything in between.
func (p purpose) suspects(was, is []byte) bool { return p == forMove && bytes.Equal(was, is) }

// changedSince reports whether the stores, as of s.at, show a write above since to anything of the
// attempt that a level checks. The snapshot at since must still be pinned.
func (s *session) changedSince(since clock.Timestamp, isolation Isolation, why purpose) (bool, error) {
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
			if why.suspects(r.Value, now[i].Value) || differs(r.checkedParts(isolation), r.changed, r.Value, now[i].Value) {
				return true, nil
			}
		}
	}
	for i := range s.spans {
		if read := &s.spans[i]; read.guarded || isolation == Serializable {
			if changed, err := s.spanChangedSince(since, read, why); changed || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

// differs reports whether two versions of a row differ in any of some parts. A row that is absent in
// either has come or gone between them.
func differs(parts keys.Parts, changed func(was, is []byte) keys.Parts, was, is []byte) bool {
	if parts == keys.Whole || was == nil || is == nil {
		return true
	}
	return parts != keys.NoParts && parts.Meets(changed(was, is))
}

// spanChangedSince reports whether the stores, as of s.at, show a write above since that matters to a scan.
func (s *session) spanChangedSince(since clock.Timestamp, read *spanRead, why purpose) (bool, error) {
	q := store.Scan{Span: read.span, Buckets: read.span.Buckets(), Limit: lastPage, Since: since}
	for more := s.g.written.Last(read.span.Table) > since; more; {
		page, err := s.scan(&q, nil)
		if err != nil {
			return true, err
		}
		if changed, err := s.rowsMatterTo(read, since, page.Rows, why); changed || err != nil {
			return true, err
		}
		more = page.More
		_, q.Span = q.Split(page.Edge)
	}
	return false, nil
}

// rowsMatterTo compares rows that have been written in a scan's span with what they were at since.
func (s *session) rowsMatterTo(read *spanRead, since clock.Timestamp, newer []recent.Row, why purpose) (bool, error) {
	if read.skips && len(newer) > 0 {
		p := conflict.Predicate{Span: read.span, Match: read.match, Skips: true, Unread: s.unreadIn(read.span)}
		return p.Check(slices.Values(newer)) != conflict.Commit, nil
	}
	if len(newer) == 0 || read.use == nil && read.match == nil {
		return len(newer) > 0, nil
	}
	older := make([]recent.Row, len(newer))
	for i := range older {
		older[i].Key = newer[i].Key
	}
	now := s.at
	s.at = since
	err := s.fill(older)
	if s.at = now; errors.Is(err, errSnapshotLost) {
		return true, nil
	} else if err != nil {
		return true, err
	}
	wanted := func(r recent.Row) bool { return read.match == nil || r.Value != nil && read.match(r.Key, r.Value) }
	for i, is := range newer {
		if was := older[i]; why.suspects(was.Value, is.Value) {
			return true, nil
		} else if wanted(was) || wanted(is) {
			if read.use == nil || differs(read.use.Parts, read.use.Changed, was.Value, is.Value) {
				return true, nil
			}
		}
	}
	return false, nil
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
// rows that it prefetched, and the parts of rows that it did not use.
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
			read.kept = min(read.kept, keptKeys)
		}
	}
	return s.Prefetch(stale)
}
