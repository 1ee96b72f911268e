package adjudicator

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Most conflicts are over rows that a transaction only adds to. A rerun would then give the same
// answer, and differ only in what it writes to those rows. So if nothing else has changed, the next
// attempt is made by applying the deltas of those commutative updates to the newest values, which runs no SQL.

// ApplyDelta appends what an attempt would write to a row that has is, given that it wrote wrote when the
// row had was. delta is the attempt's own. It reports false if only a rerun can tell.
type ApplyDelta func(dst, delta, was, wrote, is []byte) (value []byte, changed keys.ColumnMask, ok bool)

// commutativeWrite says that one of a transaction's first writes can be made again by itself.
type commutativeWrite struct {
	// item and write are places in the transaction's lists.
	item, write int
	delta, was  []byte
}

// applyDelta is ApplyDelta for one write. A request has been admitted for its size, and must not make a commit of
// many times that, so a row that has grown much needs a rerun.
func (t *term) applyDelta(dst []byte, d *commutativeWrite, wrote, is []byte) ([]byte, keys.ColumnMask, bool) {
	const slack = 256
	if len(is) > 2*len(d.was)+slack {
		return nil, keys.Whole, false
	}
	return t.reruns.ApplyDelta(dst, d.delta, d.was, wrote, is)
}

// update gives an item a row's value, if that is newer. If the attempt used what has changed, it is
// aborted unless its write is commutative.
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
	if matters {
		x.attempt = max(x.attempt, item.afterConflict(row.Value))
	}
}

// afterConflict returns what is left of an attempt that used the item, once that has another value.
func (i *item) afterConflict(value []byte) attemptState {
	if i.commutative && value != nil {
		return outdated
	}
	return aborted
}

// applyDeltas commits an outdated attempt, with its writes brought up to date. If it cannot, it
// reports false and the attempt is aborted.
func (t *term) applyDeltas(x *txn) bool {
	t.applied = t.applied[:0]
	for _, a := range x.deltas {
		if item, write := &x.items[a.item], &x.writes[a.write]; item.version > item.asOf {
			values, changed, ok := t.applyDelta(t.applied, &a, write.Value, item.value)
			if !ok {
				x.attempt = aborted
				return false
			}
			write.Value, write.Changed, t.applied = values[len(t.applied):], changed, values
		}
	}
	x.reruns++
	t.Counters.Commuted.Add(1)
	t.commit(x, x.writes, nil)
	return true
}
