package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// filterBeforeLocks tests the conditions of a block's reader on its rows, which are yet to be locked. The block's targets were
// origins, and are in the slots from first on.
//
// Other workers of a queue take the rows that these conditions reject, and change them. So under SKIP LOCKED such a row
// counts as read only in the columns that have rejected it.
func (b *block) filterBeforeLocks(r rel, conditions, origins []*expr, first int) rel {
	if len(conditions) == 0 || !slices.ContainsFunc(b.locked, (*item).skipsLocked) {
		return r.filter(conditions)
	}
	tested := refsOf(conditions)
	for i, e := range origins {
		if tested.has(first + i) {
			tested = tested.union(e.refs)
		}
	}
	uses := make([]*txn.Use, len(b.locked))
	for i, it := range b.locked {
		if it.access != nil && it.access.Split == nil { // Otherwise all columns count.
			uses[i] = it.useOf(b.orderingSlots(it).union(tested))
		}
	}
	passes := allTrue(conditions)
	return r.then("Filter", exec.Filter(r.source, func(f *exec.Frame) bool {
		if passes(f) {
			return true
		}
		for i, it := range b.locked {
			if it.skipsLocked() {
				it.lock.Reject(f, uses[i])
			}
		}
		return false
	}))
}
