package changefeed

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

func (r *Reader) isLate(id keys.Table, commit *txn.Commit) bool {
	t := r.table(id)
	return t != nil && r.asOf(t, commit.Timestamp).publishedLate
}

// publishesLate reports whether a commit has written a table, and only then published it.
func (r *Reader) publishesLate(commit *txn.Commit) bool {
	return slices.ContainsFunc(stagedTables(commit), func(id keys.Table) bool { return r.isLate(id, commit) }) ||
		slices.ContainsFunc(commit.Writes, func(w keys.Write) bool { return r.isLate(w.Key.Table(), commit) })
}

// sincePublished returns a commit without the updates and deletions that it made before their table was published. At a subscriber
// those could meet the rows of another partition. See keys.SincePublished. It fills firstOps, which the result needs.
func (r *Reader) sincePublished(commit *txn.Commit, firstOps *rowMap) *txn.Commit {
	note := func(writes []keys.Write) bool {
		for _, w := range writes {
			if r.Run.Tick(); w.Key.Table() != keys.OldRowTable {
				continue
			}
			logged, _, op := w.Key.OldPart()
			if row, is := logged.RowSincePublished(); is {
				firstOps.put(r.Run, keys.Write{Key: row}, uint32(op[0]))
			}
		}
		return true
	}
	if note(commit.Writes); slices.Contains(stagedTables(commit), keys.OldRowTable) {
		r.pieces(commit, note)
	}
	filter := func(writes []keys.Write) (sent []keys.Write) {
		for _, w := range writes {
			if r.Run.Tick(); w.Op != keys.Insert && r.isLate(w.Key.Table(), commit) {
				first, _ := firstOps.get(w.Key)
				if op := keys.Op(first.tag); op == keys.Insert && w.Op == keys.Update {
					w.Op = keys.Insert
				} else if op != keys.Update {
					continue
				}
			}
			sent = append(sent, w)
		}
		return sent
	}
	return edited(commit, filter, slices.Values([]keys.Write(nil)))
}
