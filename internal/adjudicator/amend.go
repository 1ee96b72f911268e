package adjudicator

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/recent"
)

// Most conflicts are over rows that a transaction only adds to. A rerun would then give the same
// answer, and differ only in what it writes to those rows. So if nothing else has changed, the next
// attempt is made by amending those writes, which runs no SQL.

// Amend appends what an attempt would write to a row that holds is, given that it wrote wrote when the
// row held was. recipe is the attempt's own. It reports false if only a rerun can tell.
type Amend func(dst, recipe, was, wrote, is []byte) (value []byte, changed keys.Parts, ok bool)

// amendment says that one of a transaction's first writes can be made again by itself.
type amendment struct {
	// item and write are places in the transaction's lists.
	item, write int
	recipe, was []byte
}

// update gives an item a row's value, if that is newer. If the attempt used what has changed, it is
// aborted unless it can be amended.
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
	case item.amendable && row.Value != nil:
		x.attempt = max(x.attempt, amendable)
	default:
		x.attempt = aborted
	}
}

// maxGrowth bounds what amendments add to a commit, since its request was let through as a small one.
const maxGrowth = 1 << 20

// growth returns by how much the rows that are to be amended have grown since they were read.
func (x *txn) growth() (bytes int) {
	for _, a := range x.amendments {
		bytes += len(x.items[a.item].value) - len(a.was)
	}
	return bytes
}

// amend commits an amendable transaction, with its writes brought up to date. If it cannot, it
// reports false and the attempt is aborted.
func (t *term) amend(x *txn) bool {
	if x.growth() > maxGrowth {
		x.attempt = aborted
		return false
	}
	t.amended = poison.Reuse(t.amended)
	for _, a := range x.amendments {
		if item, write := &x.items[a.item], &x.writes[a.write]; item.version > item.asOf {
			values, changed, ok := t.reruns.Amend(t.amended, a.recipe, a.was, write.Value, item.value)
			if !ok {
				x.attempt = aborted
				return false
			}
			write.Value, write.Changed, t.amended = values[len(t.amended):], changed, values
		}
	}
	x.reruns++
	t.Counters.Amended.Add(1)
	t.commit(x, x.writes, x.locked, nil)
	return true
}
