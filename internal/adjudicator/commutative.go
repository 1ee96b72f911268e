package adjudicator

import (
	"tidewater/internal/adjudicator/order"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/shortcut"
)

// Most conflicts are over rows that a transaction only adds to. A rerun would then give the same
// answer, and differ only in what it writes to those rows. Such writes commute. So if nothing else has changed,
// the next attempt is made by applying their deltas to the newest values, which runs no SQL.

// A request brings its deltas along, and a call's are in its Result, for when another worker has written the row meanwhile.
type (
	ApplyDelta = order.ApplyDelta
	Delta      = order.Delta
)

// commutativeWrite says that one of a transaction's first writes can be made again by itself.
type commutativeWrite struct {
	// item and write are places in the transaction's lists.
	item, write int
	delta, was  []byte
}

// update gives an item a row's value, if that is newer. If the attempt used what has changed, it is
// aborted unless its write there commutes.
func (x *txn) update(item *item, row recent.Row) {
	if row.Version <= item.asOf {
		return
	}
	matters := item.used.Meets(row.Changed)
	if row.Version > item.version {
		item.known, item.value, item.version = true, row.Value, row.Version
		x.changed, item.contended = x.changed || matters, item.contended || matters
	}
	// An owner may report a version that matters after a later one, which did not, has been seen here.
	switch {
	case !matters:
	case item.commutative && row.Value != nil:
		x.attempt = max(x.attempt, commutes)
	default:
		x.attempt = aborted
	}
}

// maxGrowth bounds what deltas add to a commit, since its request was let through as a small one.
const maxGrowth = 1 << 20

// growth returns by how much the rows that have deltas have grown since they were read.
func (x *txn) growth() (bytes int) {
	for _, a := range x.deltas {
		bytes += len(x.items[a.item].value) - len(a.was)
	}
	return bytes
}

// withDeltas returns the writes of a transaction that commutes, brought up to date. They last until the next.
// If it cannot make them, the attempt is aborted.
func (t *term) withDeltas(x *txn) []keys.Write {
	if x.growth() > maxGrowth || !t.board.Shortcuts.Allows(shortcut.Deltas) {
		x.attempt = aborted
		return nil
	}
	t.deltaValues, t.deltaWrites = poison.Reuse(t.deltaValues), append(t.deltaWrites[:0], x.writes...)
	writes := t.deltaWrites
	if len(writes) > smallTxn {
		t.deltaWrites = nil
	}
	for _, a := range x.deltas {
		if item, write := &x.items[a.item], &writes[a.write]; item.version > item.asOf {
			values, changed, ok := t.reruns.ApplyDelta(t.deltaValues, a.delta, a.was, write.Value, item.value)
			if !ok {
				x.attempt = aborted
				return nil
			}
			write.Value, write.Changed, t.deltaValues = values[len(t.deltaValues):], changed, values
		}
	}
	return writes
}
