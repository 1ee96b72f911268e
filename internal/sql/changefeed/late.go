package changefeed

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// sincePublished returns a commit without the updates and deletions that it made before their table was published. At a subscriber
// those could meet the rows of another partition. See keys.SincePublished.
func (r *Reader) sincePublished(commit *txn.Commit) *txn.Commit {
	isLate := func(id keys.Table) bool {
		t := r.table(id)
		return t != nil && r.asOf(t, commit.Timestamp).publishedLate
	}
	if !slices.ContainsFunc(stagedTables(commit), isLate) && !slices.ContainsFunc(commit.Writes, func(w keys.Write) bool { return isLate(w.Key.Table()) }) {
		return commit
	}
	first := r.firstOpsSincePublished(commit)
	filter := func(writes []keys.Write) (sent []keys.Write) {
		for _, w := range writes {
			if r.Run.Tick(); w.Op != keys.Insert && isLate(w.Key.Table()) {
				if op := first[idOf(w.Key)]; op == keys.Insert && w.Op == keys.Update {
					w.Op = keys.Insert
				} else if op != keys.Update {
					continue
				}
			}
			sent = append(sent, w)
		}
		return sent
	}
	sent := *commit
	if sent.Writes = filter(commit.Writes); commit.Staged != nil {
		sent.Staged = txn.NewStaged(commit.Staged.Tables, func(visit func([]keys.Write) error) error {
			return (&txn.Commit{Staged: commit.Staged}).Parts(func(writes []keys.Write) error { return visit(filter(writes)) })
		})
	}
	return &sent
}

func (r *Reader) firstOpsSincePublished(commit *txn.Commit) map[rowID]keys.Op {
	first := map[rowID]keys.Op{}
	note := func(writes []keys.Write) bool {
		for _, w := range writes {
			if r.Run.Tick(); w.Key.Table() != keys.OldRowTable {
				continue
			}
			logged, _, op := w.Key.OldPart()
			if row, is := logged.RowSincePublished(); is {
				first[idOf(row)] = keys.Op(op[0])
			}
		}
		return true
	}
	if note(commit.Writes); slices.Contains(stagedTables(commit), keys.OldRowTable) {
		r.pieces(commit, note)
	}
	return first
}
