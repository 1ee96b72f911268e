package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/typed"
)

// At READ COMMITTED a row has been read again only if a query returns it, and not if a condition, a join or a limit drops it.
// So a statement's own SELECT takes the keys of its rows along to its select list, and tells the transaction of them there.

// chooseReturned comes before a block is assembled.
func (u *Unit) chooseReturned(b *block, opts queryOptions) {
	if !opts.shown || len(b.scope.outer) > 0 || b.grouped || len(b.scope.windows) > 0 {
		return
	}
	listed := refsOf(valuesOf(b.targets))
	for _, it := range b.from.tables() {
		// A row that is locked is told of as that happens.
		if listed.meets(it.slots.without(it.keySlots())) && !it.lock.Mode.Locks() && !it.table.Temporary() {
			b.returned = append(b.returned, it)
		}
	}
	for _, slot := range keySlotsOf(b.returned) {
		u.used[slot] = true
	}
}

// tables returns the inputs that are tables, in all its joins.
func (j *joinSet) tables() (all []*item) {
	for _, it := range j.items {
		switch {
		case it.table != nil:
			all = append(all, it)
		case it.nested != nil:
			all = append(all, it.nested.tables()...)
		case it.full != nil:
			all = slices.Concat(all, it.full.left.tables(), it.full.right.tables())
		}
	}
	return all
}

func keySlotsOf(tables []*item) (all slots) {
	for _, it := range tables {
		all = all.union(it.keySlots())
	}
	return all
}

func (it *item) shownIn(listed slots) *exec.Shown {
	return exec.NewShown(it.table, it.row, it.wanting(listed))
}

// tellingReturned is for the rows that come to a select list.
func (b *block) tellingReturned(r rel, targets []*expr) rel {
	for _, it := range b.returned {
		shown := it.shownIn(refsOf(targets))
		tell := func(f *exec.Frame) bool {
			shown.Tell(f)
			return true
		}
		r = r.followedBy(exec.Filter(r.source, tell), func(m emitter, _ *typed.Label) {
			if !m.IsFlat() { // Only a one-message transaction runs a flat program.
				m.Do(tell)
			}
		})
	}
	return r
}
