package txn

import (
	"slices"

	"tidewater/internal/base/keys"
)

// A load may find millions of its foreign keys' parents, which are too many to track. To count all of their table as read would
// make it conflict with every update there. But it needs only that those rows stay. So it conflicts with any deletion in that table.

// findsParent reports whether a read may be of that kind, if its row turns out to be there.
func (a *attempt) findsParent(mode ReadMode, use *Use) bool {
	return a.log != nil && mode == Guard && use == Existence
}

// noteParent follows such a read. It reports whether that now needs no tracking.
func (a *attempt) noteParent(table keys.Table) bool {
	if slices.Contains(a.parentTables, table) {
		return true
	}
	if len(a.rows)-a.writes < a.backing.(*session).g.Sizes.TrackedParents && !a.readsAreFull() {
		return false
	}
	a.parentTables = append(slices.Clip(a.parentTables), table)
	a.spans = append(a.spans, spanRead{span: keys.Span{Table: table}, guarded: true, use: Existence, presence: true})
	for i := range a.rows {
		if r := &a.rows[i]; r.Key.Table() == table && r.read && r.used == keys.NoColumns && r.Value != nil && r.command == Present && r.lock == unlocked {
			r.read, r.guarded = false, false
		}
	}
	a.thinAt = a.firstLoose
	return true
}
