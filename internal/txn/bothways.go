package txn

import (
	"bytes"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// An UPDATE of an outdated row computes with its old columns, but mostly shows only a count. So a statement that gets such a row by its
// key, or by a scan, is run both ways: on the snapshot, and with the row as it is. It stands if both show the same, and differ only in what they
// write to outdated rows. The client then has an answer that is true of its snapshot and of the row that it has locked.

// passDoubt says how a pass deals with outdated rows.
type passDoubt uint8

const (
	// noDoubt is of a pass that has used no outdated column so far, and inDoubt of one that has.
	noDoubt passDoubt = iota
	inDoubt
	// onTrial is of one that is given the rows as they are.
	onTrial
)

// doubts comes before an outdated column is used, and reports whether a trial will make up for that.
func (s *session) doubts() bool {
	p := s.locks.pass
	if p == nil || s.opts.Shown == nil || s.log != nil {
		return false
	}
	p.doubt = max(p.doubt, inDoubt)
	return !p.acted
}

// asItIs returns what a pass is to see of a row that the attempt has with some value. For a trial it is a conflict unless just one
// value can stand for that of an outdated row. None does for a write from before the lock, and two may after a return to a savepoint.
func (s *session) asItIs(key keys.Key, value []byte) ([]byte, error) {
	p, isRow := s.locks.pass, func(o outdatedRow) bool { return bytes.Equal(key, o.key) }
	if p == nil || p.doubt != onTrial || !slices.ContainsFunc(s.outdated, isRow) {
		return value, nil
	}
	var values [][]byte
	if own, wrote := p.written[string(key)]; wrote && bytes.Equal(value, own) {
		values = append(values, value)
	}
	for _, o := range s.outdated {
		if isRow(o) && bytes.Equal(value, o.was) {
			values = append(values, o.is)
		}
	}
	switch values = slices.CompactFunc(values, bytes.Equal); {
	case len(values) == 1:
		return values[0], nil
	case len(values) == 0 && value == nil: // It has deleted the row.
		return nil, nil
	}
	return nil, s.abortOutdated()
}

// withRowsOnTrial is asItIs for a scan. It takes the attempt's own rows there, and returns all that are to lie over the snapshot's.
func (a *attempt) withRowsOnTrial(own []recent.Row, q *store.Scan) (_ []recent.Row, err error) {
	if a.outdated == nil {
		return own, nil
	}
	s := a.backing.(*session)
	if p := s.locks.pass; p == nil || p.doubt != onTrial {
		return own, nil
	}
	for _, o := range a.outdated { // The first for a key has the snapshot's value.
		if q.Span.Contains(o.key) && q.Buckets.Has(o.key.Bucket()) && !slices.ContainsFunc(own, func(r recent.Row) bool { return bytes.Equal(r.Key, o.key) }) {
			own = append(own, recent.Row{Key: o.key, Version: ownVersion, Value: o.was})
		}
	}
	for i := 0; i < len(own) && err == nil; i++ {
		own[i].Value, err = s.asItIs(own[i].Key, own[i].Value)
	}
	return own, err
}

// tryBothWays follows a pass that is in doubt and has all its locks. It ends the statement, with a last pass or a conflict.
func (s *session) tryBothWays(st *statement) error {
	defer func() { st.doubt = noDoubt }()
	var shown [2]string
	var written [2]map[string][]byte
	for i, doubt := range []passDoubt{onTrial, inDoubt} {
		s.takeBack(st)
		st.doubt = doubt
		p, err := s.runPass(st, 0)
		if err != nil {
			return err
		}
		if p.unfinished || !p.satisfied() || s.log != nil {
			return s.abortOutdated()
		}
		shown[i], written[i] = s.opts.Shown(), map[string][]byte{}
		for key := range p.written {
			if r := &s.rows[s.find(keys.Key(key))]; r.op != 0 {
				written[i][key] = bytes.Clone(r.written)
			}
		}
	}
	if shown[0] != shown[1] || !s.noteWritten(written[1], written[0]) {
		return s.abortOutdated()
	}
	return nil
}

// noteWritten takes what a statement has written, and what it would have. It reports whether those differ only in outdated rows.
func (s *session) noteWritten(was, is map[string][]byte) bool {
	outdated := slices.Clip(s.outdated)
	for _, o := range s.outdated {
		if value := was[string(o.key)]; value != nil && is[string(o.key)] != nil {
			outdated = append(outdated, outdatedRow{o.key, value, is[string(o.key)]})
			delete(was, string(o.key))
			delete(is, string(o.key))
		}
	}
	s.outdated = outdated
	return maps.EqualFunc(was, is, bytes.Equal) && len(outdated) <= 2*maxOutdated
}

// abortOutdated has the outdated rows reserved for the retry.
func (s *session) abortOutdated() error {
	for _, o := range s.outdated {
		s.rows[s.touch(o.key)].noteRead(ForUpdate, nil)
	}
	return s.abortIfOutdated(new(pass))
}
