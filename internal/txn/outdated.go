package txn

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Under replay, a transaction may go on with a locked row that its snapshot has an old version of, since the replay can make
// up for that. But its client acts on what it is shown of such a row. So a read that would see a difference is a conflict,
// unless its statement proves to show none: see bothways.go.

// maxOutdated bounds such rows, since every read is compared with each.
const maxOutdated = 64

// outdatedRow has a locked row's values in the snapshot and at its grant.
type outdatedRow struct {
	key     keys.Key
	was, is []byte
}

// HasOutdatedRows implements Open.
func (s *session) HasOutdatedRows() bool { return len(s.outdated) > 0 }

// noteOutdated follows the grant of some rows to a statement, which has been taken back. It reports whether the transaction may go on.
func (s *session) noteOutdated(st *statement, rows []keys.Key) (bool, error) {
	outdated := slices.Clip(s.outdated)
	for chunk := range slices.Chunk(rows, recheckBatch) {
		was := make([]recent.Row, len(chunk))
		for i, key := range chunk {
			was[i].Key = key
		}
		is := slices.Clone(was)
		if err := cmp.Or(s.fill(was), s.fillAsOf(s.g.frontier(), is)); err != nil {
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
	s.outdated, st.before.outdated = outdated, outdated
	return true, nil
}

// mayBeIndexedBy reports whether a table may be an index of the row's, whose entries may then be outdated too.
func (o *outdatedRow) mayBeIndexedBy(table keys.Table) bool {
	return table != o.key.Table() && table > keys.LastFamily && (table >= keys.FirstLoneTable || table.Family() == o.key.Table().Family())
}

// refuseOutdatedKey comes before a read by key.
func (a *attempt) refuseOutdatedKey(key keys.Key, use *Use) error {
	s := a.backing.(*session)
	return a.refuseOutdated(key.Table(), func(o *outdatedRow) bool {
		return bytes.Equal(key, o.key) && (use == nil || differs(use.Columns, use.Changed, o.was, o.is)) && !s.doubts()
	})
}

// refuseOutdatedSpan comes before a scan.
func (a *attempt) refuseOutdatedSpan(read *spanRead) error {
	return a.refuseOutdated(read.span.Table, func(o *outdatedRow) bool {
		return read.span.Contains(o.key) && read.changedBy(o.key, o.was, o.is) && !a.backing.(*session).doubts()
	})
}

func (a *attempt) refuseOutdated(table keys.Table, misleads func(*outdatedRow) bool) error {
	for i := range a.outdated {
		if o := &a.outdated[i]; o.mayBeIndexedBy(table) || misleads(o) {
			return a.backing.(*session).abortOutdated()
		}
	}
	return nil
}
