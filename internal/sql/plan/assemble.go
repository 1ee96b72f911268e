package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// assemble stacks the operators of a block, up to but without its select list. That is evaluated
// last, so that a function with effects is called only for the rows that are returned, or that OFFSET skips.
func (u *Unit) assemble(b *block, opts queryOptions) rel {
	want := u.requestOf(b, opts)
	want.filteredLater = opts.filteredLater && b.mayLockLast()
	r, got := u.joinOf(b, want)
	b.locksLast = want.filteredLater && !got.locked
	for _, it := range b.locked {
		if it.skipsLocked() {
			it.lock.Skims = u.NewState()
			r.source = it.lock.Skimming(r.source)
		}
	}
	if b.scope.groupingSets != nil {
		got = outcome{}
	}
	if b.grouped {
		if got.ordered && len(b.groupBy) == 0 && u.takes(exec.Extremes) {
			r = u.extremes(r, b, want)
		}
		r = u.group(r, b, got.clustered)
		got.ordered = got.ordered && got.clustered
	}
	r = u.windowed(r, b, got.clustered && !b.grouped)
	setsLast := b.expandsSetsLast()
	if !setsLast {
		r = u.expandSets(r, b)
	}
	r, distinct := u.pin(r, b.distinctOn, b.later())
	if b.distinct && !r.one {
		r = r.then("Unique", exec.Distinct(&u.Layout, r.source, distinct))
	}
	distinctOn := !b.distinct && len(distinct) > 0
	// A row that is skipped does not count towards the limit. Otherwise only rows that are returned, or that OFFSET passes over, are locked.
	skips := slices.ContainsFunc(b.locked, (*item).skipsLocked)
	var carry slots
	for _, it := range b.locked {
		carry = carry.union(it.keySlots())
	}
	if len(b.orderBy) > 0 && !got.ordered && !r.one {
		limit := b.limit
		if skips {
			r, limit = u.noteSorted(r, b), nil
		}
		if distinctOn {
			limit, carry = nil, carry.union(slices.Sorted(slices.Values(distinct)))
		}
		r = u.sort(r, b, carry, limit)
	}
	if distinctOn {
		r = r.then("Unique", exec.Distinct(&u.Layout, r.source, distinct))
	}
	if setsLast {
		r = u.expandSets(r, b)
	}
	// A function may write the very row for which it is called, which must be locked by then.
	calls := len(b.locked) > 0 && len(u.volatileCalls) > b.volatileCalls
	offsets := b.limit != nil && b.limit.Offset != nil
	locksHere, locksFirst := !got.locked && !b.locksLast, skips || calls || offsets
	if locksHere && locksFirst {
		r = b.lockRows(r)
	}
	if calls || offsets {
		r, _ = u.pin(r, slices.DeleteFunc(valuesOf(b.targets), func(e *expr) bool { return !e.volatile }), b.later())
	}
	r = u.withoutRewritten(r, b)
	if b.limit != nil {
		r = r.limited(b.limit)
		r.rows = min(r.rows, 100)
	}
	if locksHere && !locksFirst {
		r = b.lockRows(r)
	}
	return r
}

// mayLockLast reports whether the block locks rows, and would give the same ones if its reader's conditions were tested before that.
func (b *block) mayLockLast() bool {
	return len(b.locked) > 0 && b.limit == nil && !slices.ContainsFunc(b.targets, func(t binding) bool { return t.value.volatile })
}

func (it *item) skipsLocked() bool { return it.lock.Policy == txn.SkipLocked }

// noteSorted tells the conflict check of the rows that SKIP LOCKED sorts, most of which it will not come to.
func (u *Unit) noteSorted(r rel, b *block) rel {
	for _, it := range b.locked {
		if !it.skipsLocked() || it.access == nil {
			continue
		}
		var sieve *exec.Sieve
		if it.access.Index == nil && len(b.from.items) == 1 { // In a join its operands change from row to row.
			sieve = it.access.Sieve
		}
		order := it.useOf(b.orderingSlots(it))
		if it.access.Split != nil { // Its partitions may lay their rows out in different ways, so all columns count.
			order = nil
		}
		r.source = it.lock.Sorted(&u.Layout, r.source, order, sieve)
	}
	return r
}

// orderingSlots returns the slots by which a table's row can move in the block's order: those of the sort keys, and
// those that decide which other rows it is joined to. A condition on the row alone can only take it out.
func (b *block) orderingSlots(it *item) slots {
	if len(b.scope.sets) > 0 || !slices.Contains(b.from.items, it) {
		return it.slots
	}
	ordering := refsOf(keyValues(b.orderBy))
	for _, other := range b.from.items {
		ordering = ordering.union(other.outer).union(refsOf(other.on))
	}
	others := b.from.slots().without(it.slots)
	for _, condition := range b.from.where {
		if condition.refs.meets(others) {
			ordering = ordering.union(condition.refs)
		}
	}
	return ordering
}

func (b *block) lockRows(r rel) rel {
	for _, it := range b.locked {
		r = r.then("LockRows", exec.Filter(r.source, func(f *exec.Frame) bool {
			if it.lock.Take(f) {
				return true
			}
			for _, joined := range b.locked {
				if joined.skipsLocked() {
					joined.lock.Skip(f)
				}
			}
			return false
		}))
	}
	return r
}

// withoutRewritten leaves out the rows to be locked that the statement or its functions have written since it began,
// as PostgreSQL does. The query has only their old values, which a lock would pass off as the latest.
func (u *Unit) withoutRewritten(r rel, b *block) rel {
	for _, it := range b.locked {
		u.lockedTables = append(u.lockedTables, it.table)
		if u.acts = true; u.writtenInWith == nil {
			u.writtenInWith = map[*exec.Table]bool{}
		}
		// PostgreSQL may choose another order, and come here before a WITH query has written the row, unless the block
		// reads that, or is a part of it.
		writtenInWith := u.writtenInWith
		u.locksOwnRows = u.locksOwnRows || it.table == u.writing && len(b.scope.outer) > 0
		if it.table == u.writing || slices.ContainsFunc(u.actingReads[b.actingReads:], func(c *cte) bool { return c.target == it.table }) {
			writtenInWith = nil
		}
		unchanged := func(f *exec.Frame) bool { return !it.lock.Rewritten(f) || writtenInWith[it.table] }
		r = r.followedBy(exec.Filter(r.source, unchanged), func(m emitter, none *typed.Label) { m.TestUnchanged(unchanged, none) })
		if b.limit != nil {
			b.limit.WritesBetween = u.writesBetweenRows()
		}
	}
	return r
}

func (u *Unit) expandSets(r rel, b *block) rel {
	if len(b.scope.sets) > 0 {
		r = r.then("ProjectSet", exec.Nest(r.source, u.besideCalls(u.zip(b.scope.sets), b)))
		r.one, r.rows = false, r.rows*100
	}
	return r
}

// besideCalls adds the volatile targets to the rows of a select list's sets. PostgreSQL goes through the list from left to right
// for each row, and once more to find that the sets have ended. So a call before the first set is made before that begins.
func (u *Unit) besideCalls(sets exec.Source, b *block) exec.Source {
	if !slices.ContainsFunc(b.scope.sets, func(set setCall) bool { return !set.hasOneRow() }) {
		return sets // There is no end to find.
	}
	hasSet := func(e *expr) bool {
		return slices.ContainsFunc(b.scope.sets, func(set setCall) bool { return e.refs.has(set.slot) })
	}
	relabelsSet := func(e *expr) bool {
		return slices.ContainsFunc(b.scope.sets, func(set setCall) bool {
			return e.refs.has(set.slot) && (e.typ != set.value.typ || e.collation.explicit && !set.value.collation.explicit)
		})
	}
	// With any of these, PostgreSQL too computes the list in a step of its own.
	nested := slices.ContainsFunc(b.targets, func(t binding) bool { return relabelsSet(t.value) || slices.ContainsFunc(t.value.args, hasSet) })
	if nested || len(b.orderBy)+len(b.distinctOn)+len(b.locked) > 0 {
		return sets
	}
	var left, right []exec.Step
	side := &left
	for i, target := range b.targets {
		e := target.value
		if hasSet(e) {
			side = &right
		} else if e.volatile {
			call, _ := u.pin(oneRow(), []*expr{e}, []**expr{&b.targets[i].value})
			*side = append(*side, call.source(proceed))
		}
	}
	if len(left)+len(right) == 0 {
		return sets
	}
	return func(next exec.Step) exec.Step {
		run := sets(func(f *exec.Frame) bool { return exec.All(f, right) && next(f) && exec.All(f, left) })
		return func(f *exec.Frame) bool { return exec.All(f, left) && run(f) && exec.All(f, right) }
	}
}

// expandsSetsLast reports whether DISTINCT ON picks its rows before their set-returning functions are
// called. In PostgreSQL it does if there is an ORDER BY, and no key needs those functions.
func (b *block) expandsSetsLast() bool {
	if b.distinct || len(b.distinctOn) == 0 || len(b.orderBy) == 0 {
		return false
	}
	keys := refsOf(slices.Concat(b.distinctOn, keyValues(b.orderBy)))
	return !slices.ContainsFunc(b.scope.sets, func(set setCall) bool { return keys.has(set.slot) })
}

// extremes keeps of a block's rows only those that its min and max need, given that r has them in the
// order of the first. If it has both, the other comes from reading the same rows from their other end.
func (u *Unit) extremes(r rel, b *block, want request) rel {
	first := func(r rel) rel {
		r = r.filter([]*expr{isNull(want.order[0].value, false)})
		return r.then("Limit", exec.NewLimit(&u.Layout, constantExpr(types.NewInt(1), types.Int8).eval, nil).Apply(r.source))
	}
	all := b.scope.aggregates
	other := slices.IndexFunc(all, func(a *aggregate) bool { return a.Func.Name != all[0].Func.Name })
	if other < 0 {
		return first(r)
	}
	if len(b.from.items) > 1 || slices.ContainsFunc(b.from.where, func(c *expr) bool { return !c.effectless() }) {
		return r
	}
	want.order = extremeOrder(all[other:])
	back, got := u.join(b.from, want)
	if !got.ordered {
		return r
	}
	r, back = first(r), first(back)
	return rel{source: exec.Concat(r.source, back.source), rows: 2, explain: &node{label: "Append", children: []*node{r.explain, back.explain}}}
}

// requestOf says what would save the block work, if its tables could be read that way.
func (u *Unit) requestOf(b *block, opts queryOptions) request {
	one := func(*exec.Frame) int { return 1 }
	want := request{order: b.orderBy, group: b.groupBy, locked: b.locked}
	if b.grouped {
		want.summarized = b
	}
	for _, it := range b.locked {
		for _, slot := range it.keySlots() {
			u.used[slot] = true
		}
	}
	switch {
	case b.scope.groupingSets != nil:
		want.order, want.group = nil, nil
	case len(b.scope.windows) > 0:
		if want.order = nil; !b.grouped && u.Statistics != nil && u.volatiles == b.volatiles {
			want.group = keyValues(b.scope.windows[0].partition)
		}
	case b.grouped && len(b.groupBy) == 0:
		if want.order = extremeOrder(b.scope.aggregates); want.order != nil {
			want.expect = one
			u.dependOn(b.scope.aggregates[0].demand) // The order is by its argument.
		}
	case b.limit != nil:
		want.expect = b.limit.Wanted
	case opts.existence:
		want.expect, want.existence = one, true
	}
	return want
}

// pin evaluates values into slots, which it returns. The expressions in places that are the same
// then read those slots, so that a volatile one is evaluated once. But one that is itself among the values
// reads its own slot, since two calls of a volatile function are two values.
func (u *Unit) pin(r rel, values []*expr, places []**expr) (rel, []int) {
	values = slices.Clone(values)
	pinned := make([]int, len(values))
	for i, e := range values {
		if e.kind == column || e.kind == aggregated || e.kind == groupKey {
			pinned[i] = e.slot
			continue
		}
		if first := slices.Index(values, e); first < i {
			pinned[i] = pinned[first]
			continue
		}
		pinned[i] = u.NewSlots(1)
		if fields := u.fieldsOf(e); fields != nil {
			u.records[pinned[i]] = fields
		}
		r.source = exec.Project(r.source, pinned[i], []exec.Expr{e.eval})
		for _, place := range places {
			if *place == e || (*place).kind != groupKey && (*place).same(e) && !slices.Contains(values, *place) {
				*place = slotExpr(column, pinned[i], (*place).typ)
			}
		}
	}
	return r, pinned
}

func (u *Unit) sort(r rel, b *block, carry slots, limit *exec.Limit) rel {
	r, pinned := u.pin(r, keyValues(b.orderBy), b.later())
	carry = slices.Compact(carry.union(refsOf(valuesOf(b.targets))).union(slices.Sorted(slices.Values(pinned))))
	by := make([]exec.SortKey, len(pinned))
	for i, slot := range pinned {
		by[i] = exec.SortKey{Column: slices.Index(carry, slot), Order: b.orderBy[i].Order}
	}
	return r.then("Sort", exec.Sort(&u.Layout, r.source, carry, by, limit))
}
