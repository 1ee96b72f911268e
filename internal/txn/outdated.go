package txn

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
)

// Under replay, a transaction may go on with a locked row that its snapshot has an old version of, since the replay can make
// up for that. But its client acts on what it is shown of such a row. So a read that would see a difference is a conflict,
// unless its statement proves to show none: see bothways.go.
//
// A one-message transaction that locks a row and writes it looks to an adjudicator like any writer, and is not remembered as a holder.
// So whatever the row's writers have written beside it is not shown as it was either.

// maxOutdated bounds such rows, since every read is compared with each.
const maxOutdated = 64

// maxWriters bounds the commits whose other writes are looked up, and maxGuarded those writes.
const maxWriters, maxGuarded = 16, 1024

// outdatedRow has a locked row's values in the snapshot and at its grant.
type outdatedRow struct {
	key     keys.Key
	was, is []byte
}

// HasOutdatedRows implements Open.
func (s *session) HasOutdatedRows() bool { return len(s.outdated) > 0 }

// noteOutdated follows the grant of some rows to a statement, which has been taken back. It reports whether the transaction may go on.
func (s *session) noteOutdated(st *statement, rows []keys.Key) (bool, error) {
	outdated, newest := slices.Clip(s.outdated), s.g.frontier()
	for chunk := range slices.Chunk(rows, recheckBatch) {
		was := make([]recent.Row, len(chunk))
		for i, key := range chunk {
			was[i].Key = key
		}
		is := slices.Clone(was)
		if err := cmp.Or(s.fill(was), s.fillAsOf(newest, is)); err != nil {
			return false, err
		}
		for i, key := range chunk {
			if is[i].Version > s.at {
				outdated = append(outdated, outdatedRow{key, was[i].Value, is[i].Value})
			}
		}
		if len(outdated) > maxOutdated {
			return false, nil
		}
	}
	if s.mustSeeHolders() {
		guarded, known := s.writtenBeside(outdated[len(s.outdated):], newest)
		if guarded = slices.Concat(s.guarded, guarded); !known || len(guarded) > maxGuarded {
			return false, nil
		}
		s.guarded, st.before.guarded = guarded, guarded
	}
	s.outdated, st.before.outdated = outdated, outdated
	return true, nil
}

// writtenBeside returns the other keys of the commits that have written some rows between the snapshot and newest, or false if it cannot tell.
func (s *session) writtenBeside(rows []outdatedRow, newest clock.Timestamp) (beside []outdatedRow, known bool) {
	var writers []clock.Timestamp
	for _, o := range rows {
		for asOf := newest; ; {
			row := []recent.Row{{Key: o.key}}
			if s.fillAsOf(asOf, row) != nil || len(writers) > maxWriters {
				return nil, false
			}
			if row[0].Version <= s.at {
				break
			}
			if asOf = row[0].Version - 1; !slices.Contains(writers, row[0].Version) {
				writers = append(writers, row[0].Version)
			}
		}
	}
	var was []recent.Row
	for _, at := range writers {
		writes, known := s.writesAt(at)
		if !known || len(was)+len(writes) > maxGuarded {
			return nil, false
		}
		for _, w := range writes {
			if !slices.ContainsFunc(rows, func(o outdatedRow) bool { return bytes.Equal(o.key, w.Key) }) {
				was = append(was, recent.Row{Key: w.Key})
			}
		}
	}
	is := slices.Clone(was)
	if cmp.Or(s.fill(was), s.fillAsOf(newest, is)) != nil {
		return nil, false
	}
	for i := range was {
		beside = append(beside, outdatedRow{was[i].Key, was[i].Value, is[i].Value})
	}
	return beside, true
}

// writesAt returns those of a commit above the snapshot, or false if it is in pieces, has changed the schema, or is no longer in the logs.
func (s *session) writesAt(at clock.Timestamp) ([]keys.Write, bool) {
	snapshot := s.at
	defer func() { s.at = snapshot }()
	s.at = at
	commits, err := s.changes(at-1, 1, commitlog.AllTables)
	if err != nil || len(commits) != 1 || commits[0].Staged != nil {
		return nil, false
	}
	writes := commits[0].Writes
	if slices.ContainsFunc(writes, func(w keys.Write) bool { return w.Key.Table() == keys.SchemaTable }) {
		return nil, false
	}
	return slices.DeleteFunc(writes, func(w keys.Write) bool { return w.Key.Table() < keys.FirstUserTable }), true
}

// mayBeIndexedBy reports whether a table may be an index of the row's, whose entries may then be outdated too.
func (o *outdatedRow) mayBeIndexedBy(table keys.Table) bool {
	return table != o.key.Table() && table > keys.LastFamily && (table >= keys.FirstLoneTable || table.Family() == o.key.Table().Family())
}

// refuseOutdatedKey comes before a read by key.
func (a *attempt) refuseOutdatedKey(key keys.Key, use *Use) error {
	return a.refuseOutdated(key.Table(), func(o *outdatedRow) bool {
		return bytes.Equal(key, o.key) && (use == nil || differs(use.Columns, use.Changed, o.was, o.is))
	})
}

// refuseOutdatedSpan comes before a scan.
func (a *attempt) refuseOutdatedSpan(read *spanRead) error {
	return a.refuseOutdated(read.span.Table, func(o *outdatedRow) bool {
		return read.span.Contains(o.key) && read.changedBy(o.key, o.was, o.is)
	})
}

func (a *attempt) refuseOutdated(table keys.Table, misleads func(*outdatedRow) bool) error {
	for i := range a.outdated {
		if o := &a.outdated[i]; o.mayBeIndexedBy(table) || misleads(o) && !a.backing.(*session).doubts() {
			return a.backing.(*session).abortOutdated()
		}
	}
	for i := range a.guarded {
		if misleads(&a.guarded[i]) {
			return a.backing.(*session).abortOutdated()
		}
	}
	return nil
}
