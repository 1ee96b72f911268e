package exec

import "tidewater/internal/txn"

// rewrites are the keys that a transaction has written since a locking cursor was opened. PostgreSQL passes over such rows.
//
// A savepoint may take writes back at any time, so how many of them stand is kept in the transaction's Pending.
type rewrites struct {
	// id stands for it there, where it would outlive its cursor.
	id    *byte
	names []string
	place map[string]int
}

// standingRewrites says that the first of the names of some rewrites have not been rolled back.
type standingRewrites struct {
	id    *byte
	count int
}

func (w *rewrites) standing(tx txn.Tx) int {
	for l := PendingOf(tx).rewrites; l != nil; l = l.Tail {
		if l.Head.id == w.id {
			return l.Head.count
		}
	}
	return 0
}

func (w *rewrites) has(tx txn.Tx, name string) bool {
	i, found := w.place[name]
	return found && i < w.standing(tx) && w.names[i] == name
}

// add reports whether the key is new.
func (w *rewrites) add(tx txn.Tx, name string) bool {
	if w.has(tx, name) {
		return false
	}
	count := w.standing(tx)
	w.names, w.place[name] = append(w.names[:count], name), count
	p := PendingOf(tx)
	p.rewrites = &List[standingRewrites]{standingRewrites{w.id, count + 1}, p.rewrites}
	tx.SetPending(&p)
	return true
}
