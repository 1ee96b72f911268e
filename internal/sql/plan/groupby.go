package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

func (u *Unit) resolveGrouping(stmt *pg.SelectStmt, b *block) {
	if stmt.HavingClause != nil {
		b.having = u.condition(stmt.HavingClause, b.scope, "HAVING").terms("and")
		u.conditions = append(u.conditions, b.having...)
	}
	b.scope.clause = "GROUP BY"
	for i := 0; i < len(stmt.GroupClause) && b.scope.groupingSets == nil; i++ {
		keys := keysIn(stmt.GroupClause[i])
		if row := stmt.GroupClause[i].GetRowExpr(); row != nil { // Here even ROW(a, b) is two keys.
			keys = row.Args
		}
		for _, key := range keys {
			b.groupBy = append(b.groupBy, u.reference(key, b, "GROUP BY"))
		}
	}
	b.scope.requireOfRows(b.groupBy)
	requireKeys(b.scope.groupingArgs, b.groupBy)
	keys := b.groupBy
	if sets := b.scope.groupingSets; sets != nil {
		keys = sets.common()
	}
	if b.grouped = len(stmt.GroupClause)+len(b.having)+len(b.scope.aggregates) > 0; b.grouped {
		g := newGrouping(keys, b.from)
		for _, e := range b.later() {
			g.check(u, *e)
		}
		u.shareKeys(b)
		for _, key := range g.needed {
			u.uses(key)
		}
	}
}

// keysIn opens the brackets of an entry of GROUP BY.
func keysIn(n *pg.Node) (keys []*pg.Node) {
	if n.GetRowExpr().GetRowFormat() != pg.CoercionForm_COERCE_IMPLICIT_CAST && n.GetGroupingSet() == nil {
		return []*pg.Node{n}
	}
	for _, entry := range n.GetRowExpr().GetArgs() {
		keys = append(keys, keysIn(entry)...)
	}
	return keys
}

// requireOfRows refuses keys that can be had only after grouping.
func (s *scope) requireOfRows(keys []*expr) {
	keyRefs := refsOf(keys)
	if slices.ContainsFunc(s.aggregates, func(a *aggregate) bool { return keyRefs.has(a.Result) }) {
		fail.With("42803", "aggregate functions are not allowed in GROUP BY")
	}
	if keyRefs.meets(s.windowResults()) {
		fail.With(windowingError, "window functions are not allowed in GROUP BY")
	}
	if slices.ContainsFunc(s.sets, func(c setCall) bool { return keyRefs.has(c.slot) }) {
		fail.Unsupported("a set-returning function in GROUP BY")
	}
	if len(s.groupingArgs) > 0 && slices.ContainsFunc(keys, callsGrouping) {
		fail.With("42803", "grouping operations are not allowed in GROUP BY")
	}
}

func callsGrouping(e *expr) bool {
	return e.kind == computed && e.op == "grouping" || slices.ContainsFunc(e.args, callsGrouping)
}

// grouping checks that what a grouped query computes is constant within each group.
type grouping struct {
	keys []*expr
	// ungrouped has the input's columns that are no keys, and varying those of them that the keys do not determine.
	ungrouped, varying slots
	// determined has the other columns of each table whose primary key is among the keys, by that key's OID.
	// needed has the OIDs of those on which the query has been found to rely.
	determined []determined
	needed     []uint32
}

type determined struct {
	key     uint32
	columns slots
}

func newGrouping(keys []*expr, from *joinSet) *grouping {
	var grouped slots
	for _, key := range keys {
		if key.kind == column {
			grouped = grouped.union(key.refs)
		}
	}
	g := &grouping{keys: keys, ungrouped: from.slots().without(grouped)}
	g.varying = g.ungrouped
	from.eachTable(func(it *item) {
		if len(it.table.Key) > 0 && !slices.ContainsFunc(it.table.Key, func(i int) bool { return !grouped.has(it.row + i) }) {
			g.varying = g.varying.without(it.slots)
			g.determined = append(g.determined, determined{it.table.KeyOID, it.slots.without(grouped)})
		}
	})
	return g
}

func (g *grouping) check(u *Unit, e *expr) {
	u.paceComparing(len(g.keys))
	switch {
	case !e.refs.meets(g.ungrouped), slices.ContainsFunc(g.keys, e.same):
	case !e.refs.meets(g.varying) && (e.kind == column || e.kind == opaque):
		for _, by := range g.determined {
			if e.refs.meets(by.columns) {
				g.needed = append(g.needed, by.key)
			}
		}
	case e.kind == column:
		fail.With("42803", "column %q must appear in the GROUP BY clause or be used in an aggregate function", e.op)
	case e.kind == opaque && !e.refs.without(refsOf(e.outerUses)).meets(g.ungrouped):
		for _, used := range e.outerUses { // A view's column may be a key, though the columns of which it is made are none.
			if used.kind == column && used.refs.meets(g.varying) {
				refuseUngroupedInSubquery()
			}
			g.check(u, used)
		}
	case e.kind == opaque:
		refuseUngroupedInSubquery()
	default:
		for _, arg := range e.args {
			g.check(u, arg)
		}
	}
}

func refuseUngroupedInSubquery() {
	fail.With("42803", "subquery uses ungrouped column from outer query")
}

// readAfter returns the slots of a joined row that its group needs.
func (b *block) readAfter(g *exec.Group) slots {
	read := slices.Concat(g.Reads, g.Carry, g.Keys)
	for _, a := range b.scope.aggregates {
		read = append(read, refsOf(a.result.args)...)
	}
	if g.Summary != nil {
		read = append(read, g.Summary.States)
	}
	slices.Sort(read)
	return slices.Compact(read)
}

// group adds the grouping of a query, if it has any, to its joined rows.
func (u *Unit) group(r rel, b *block, sorted bool) rel {
	readers, hasSets := b.later(), b.scope.groupingSets != nil
	if hasSets {
		readers = nil // They read the keys' copies.
	}
	r, pinned := u.pin(r, b.groupBy, readers)
	g := &exec.Group{Keys: pinned, Sorted: sorted, Summary: b.summary}
	var needed []*expr
	for _, e := range b.later() {
		needed = append(needed, *e)
	}
	g.Carry = refsOf(needed)
	if sorted {
		// The keys are read again when the input goes on after a group.
		g.Carry = slots(g.Carry).union(slices.Sorted(slices.Values(pinned)))
	}
	for _, a := range b.scope.aggregates {
		computed := a.Aggregate
		if a.demand.calls {
			if computed.Filter == nil {
				computed.Filter = constantExpr(types.NewBool(true), types.Bool).eval
			}
			computed.Filter, computed.Direct = a.demand.ifWanted(computed.Filter), nil
			for _, e := range a.Direct {
				computed.Direct = append(computed.Direct, a.demand.ifWanted(e))
			}
		}
		if (hasSets || len(pinned) > 0) && slices.ContainsFunc(a.result.args, func(e *expr) bool { return !e.effectless() }) {
			r.source = u.evaluateOnce(r.source, g, &computed)
		}
		g.Aggregates = append(g.Aggregates, &computed)
	}
	if hasSets {
		r = u.repeatForSets(r, b, g)
	}
	g.Reads = b.readAfter(g)
	label := "HashAggregate"
	if sorted {
		label = "GroupAggregate"
	}
	r.rows = max(1, r.rows/10)
	if len(g.Keys) == 0 {
		label, r.one, r.rows = "Aggregate", true, 1
	}
	return r.then(label, g.Apply(&u.Layout, r.source)).filter(b.having)
}

// evaluateOnce computes an aggregate's inputs as each row arrives. A Group may add a row much later, from a scratch file, or once
// for each grouping set. Only an effectless expression, which is made of nothing but its refs, is sure to come out the same then.
func (u *Unit) evaluateOnce(source exec.Source, g *exec.Group, a *exec.Aggregate) exec.Source {
	filter, inputs, passes := a.Filter, a.Inputs, u.NewSlots(1+len(a.Inputs))
	a.Filter, a.Inputs, g.Reads = slotExpr(column, passes, types.Bool).eval, nil, append(g.Reads, exec.Span(passes, 1+len(inputs))...)
	for i := range inputs {
		a.Inputs = append(a.Inputs, slotExpr(column, passes+1+i, types.Unknown).eval)
	}
	return exec.Filter(source, func(f *exec.Frame) bool {
		if f.Slots[passes] = types.NewBool(filter == nil || filter(f).Bool()); f.Slots[passes].Bool() {
			for i, e := range inputs {
				f.Slots[passes+1+i] = e(f)
			}
		}
		return true
	})
}
