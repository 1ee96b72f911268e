package plan

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// aggregate is a call of an aggregate function, and the expression that reads its result.
type aggregate struct {
	exec.Aggregate
	result *expr
	demand *demand
}

const aggregateArguments = "the arguments of another aggregate"

func (u *Unit) resolveAggregate(n *pg.FuncCall, args []*expr) *builtin.Func {
	name := lastName(n.Funcname)
	if name == "count" && len(args) == 0 && !n.AggStar {
		u.failAt(n.Location, "42809", "count(*) must be used to call a parameterless aggregate function")
	}
	fn, err := builtin.Function(name, typesOf(args))
	if err != nil {
		u.raiseAt(n.Location, err)
	}
	return fn
}

func (u *Unit) aggregateCall(n *pg.FuncCall, s *scope) *expr {
	var a *aggregate
	part := u.apart(func() { a = u.aggregateOf(n, s) })
	if a.demand == nil {
		a.demand = part
	}
	u.dependOn(a.demand)
	return a.result
}

// aggregateOf finds or adds the aggregate of a call.
func (u *Unit) aggregateOf(n *pg.FuncCall, s *scope) *aggregate {
	name, forbidden := lastName(n.Funcname), s.clause
	s.clause = aggregateArguments
	var args []*expr
	for _, arg := range n.Args {
		args = append(args, u.expr(arg, s))
	}
	fn := u.resolveAggregate(n, args)
	args = u.arguments(fn.Args, args)
	a := &aggregate{Aggregate: exec.Aggregate{Func: fn, Distinct: n.AggDistinct, Collects: strings.HasSuffix(name, "_agg")}}
	for i := 0; a.Distinct && i < len(args); i++ {
		requireOrdered(u.known(args[i]).typ)
	}
	for _, by := range n.AggOrder {
		key := u.known(u.expr(by.GetSortBy().Node, s))
		requireOrdered(key.typ)
		if a.Distinct && !slices.ContainsFunc(args[:len(fn.Args)], key.same) {
			fail.With("42P10", "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		a.Order, args = append(a.Order, exec.SortKey{Column: len(args), Order: orderOf(by.GetSortBy())}), append(args, key)
	}
	// PostgreSQL finds distinct inputs by sorting them, and that shows in what is collected.
	for i := 0; a.Distinct && a.Collects && i < len(fn.Args); i++ {
		a.Order = append(a.Order, exec.SortKey{Column: i})
	}
	inputs := slices.Clone(args)
	for i := 0; i < len(fn.Args) && fn.TakesText(); i++ {
		switch {
		case !a.Distinct:
			inputs[i] = u.shown(args[i])
		case u.hasNames(args[i].typ): // What is named still compares as it did, but a styled interval does not.
			inputs[i] = u.named(args[i])
		}
	}
	a.Inputs, a.Scratch = evalsOf(inputs), exec.Span(u.NewSlots(len(args)), len(args))
	if n.AggFilter != nil {
		args = append(args, u.condition(n.AggFilter, s, "FILTER"))
		a.Filter = args[len(args)-1].eval
	}
	s.clause = forbidden
	if refs := refsOf(args); len(refs) > 0 && refs.within(s.outer) {
		fail.Unsupported("an aggregate of only an outer query's columns")
	}
	if forbidden != "" {
		u.failAt(n.Location, "42803", "aggregate functions are not allowed in %s", forbidden)
	}
	a.Result = u.NewSlots(1)
	a.result = slotExpr(aggregated, a.Result, fn.Result)
	a.result.op, a.result.args = fmt.Sprint(name, a.Distinct, a.Order, a.Filter != nil), args
	shared := s.ordering || !slices.ContainsFunc(args, func(arg *expr) bool { return arg.volatile })
	for _, earlier := range s.aggregates {
		if shared && earlier.result.same(a.result) {
			return earlier
		}
	}
	s.aggregates = append(s.aggregates, a)
	requireNarrow(len(s.aggregates))
	return a
}

// extremeOrder returns the order in which the first row answers a query for the min or max of one value, or nil.
// If it asks for both, that is the order for the first.
func extremeOrder(aggregates []*aggregate) []sortKey {
	for _, a := range aggregates {
		extreme := a.Func.Name == "min" || a.Func.Name == "max"
		if !extreme || a.Filter != nil || !a.result.args[0].same(aggregates[0].result.args[0]) {
			return nil
		}
	}
	if len(aggregates) == 0 {
		return nil
	}
	switch a := aggregates[0]; a.Func.Name {
	case "min":
		return []sortKey{{value: a.result.args[0]}}
	case "max":
		return []sortKey{{a.result.args[0], types.Order{Descending: true, NullsFirst: true}}}
	}
	return nil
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
	case e.kind == opaque:
		fail.With("42803", "subquery uses ungrouped column from outer query")
	default:
		for _, arg := range e.args {
			g.check(u, arg)
		}
	}
}

// readAfter returns the slots of a joined row that its group needs.
func (b *block) readAfter(g *exec.Group) slots {
	read := slices.Concat(g.Carry, g.Keys)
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
	r, pinned := u.pin(r, b.groupBy, b.later())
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
			computed.Filter = a.demand.ifWanted(computed.Filter)
		}
		g.Aggregates = append(g.Aggregates, &computed)
	}
	g.Reads = b.readAfter(g)
	label := "HashAggregate"
	if sorted {
		label = "GroupAggregate"
	}
	r.rows = max(1, r.rows/10)
	if len(pinned) == 0 {
		label, r.one, r.rows = "Aggregate", true, 1
	}
	return r.then(label, g.Apply(&u.Layout, r.source)).filter(b.having)
}
