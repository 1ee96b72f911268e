package plan

import (
	"cmp"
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
	// value is the call as an expression. It differs from result only by direct arguments, which belong to the group and not to a row.
	value *expr
	// key is set on min or max by a sort key.
	key *expr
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
	return a.value
}

// aggregateOf finds or adds the aggregate of a call.
func (u *Unit) aggregateOf(n *pg.FuncCall, s *scope) *aggregate {
	forbidden, sets := s.clause, s.groupingSets
	ownUses, enclosingUses := s.uses, s.enclosingUses()
	s.clause = aggregateArguments
	var a *aggregate
	var direct, args []*expr
	if n.AggWithinGroup {
		direct = u.exprs(n.Args, s)
	}
	// The rest is evaluated for the rows, and not for their group.
	if s.groupingSets = nil; n.AggWithinGroup {
		a, direct, args = u.orderedSet(n, direct, s)
	} else {
		a, args = u.plainAggregate(n, s)
	}
	a.Scratch = exec.Span(u.NewSlots(len(args)), len(args))
	if n.AggFilter != nil {
		args = append(args, u.condition(n.AggFilter, s, "FILTER"))
		a.Filter = args[len(args)-1].eval
	}
	s.clause, s.groupingSets = forbidden, sets
	refs := refsOf(args)
	namesOuter, namesOwn := len(refs) > 0 || s.enclosingUses() > enclosingUses, s.uses > ownUses || !refs.within(s.outer)
	if namesOuter && !namesOwn {
		fail.Unsupported("an aggregate of only an outer query's columns")
	}
	if forbidden != "" {
		u.failAt(n.Location, "42803", "aggregate functions are not allowed in %s", forbidden)
	}
	a.Result = u.NewSlots(1)
	a.result = slotExpr(aggregated, a.Result, a.Func.Result)
	a.result.op, a.result.args = fmt.Sprint(a.Func.Name, a.Distinct, a.Order, a.Filter != nil), args
	if a.value = a.result; len(direct) > 0 {
		a.value = compose("within group", a.result.typ, a.result.eval, append(direct, a.result)...)
	}
	shared := s.ordering || !slices.ContainsFunc(slices.Concat(direct, args), func(arg *expr) bool { return arg.volatile })
	for _, earlier := range s.aggregates {
		if shared && earlier.value.same(a.value) {
			return earlier
		}
	}
	s.aggregates = append(s.aggregates, a)
	requireNarrow(len(s.aggregates))
	return a
}

// plainAggregate compiles a call without WITHIN GROUP, and returns all that it reads of a row.
func (u *Unit) plainAggregate(n *pg.FuncCall, s *scope) (a *aggregate, _ []*expr) {
	name, args := lastName(n.Funcname), u.exprs(n.Args, s)
	fn := u.resolveAggregate(n, args)
	args = u.collatedArguments(fn.Args, args)
	fn, extremeKey := u.aggregateIn(fn, args)
	a = &aggregate{key: extremeKey, Aggregate: exec.Aggregate{Func: fn, Distinct: n.AggDistinct, Collects: strings.HasSuffix(name, "_agg")}}
	for i := 0; a.Distinct && i < len(args); i++ {
		requireOrdered(u.known(args[i]).typ)
	}
	for _, by := range n.AggOrder {
		key := u.known(u.expr(by.GetSortBy().Node, s))
		requireOrdered(key.typ)
		if a.Distinct && !slices.ContainsFunc(args[:len(fn.Args)], key.same) {
			fail.With("42P10", "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		a.Order, args = append(a.Order, exec.SortKey{Column: len(args), Order: orderOf(by.GetSortBy())}), append(args, u.sortKeyOf(key))
	}
	// PostgreSQL finds distinct inputs by sorting them, and that shows in what is collected.
	for i := 0; a.Distinct && a.Collects && i < len(fn.Args); i++ {
		by := exec.SortKey{Column: i}
		if key := u.sortKeyOf(args[i]); key != args[i] {
			by.Column, args = len(args), append(args, key)
		}
		a.Order = append(a.Order, by)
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
	a.Inputs = evalsOf(inputs)
	return a, args
}

// extremeOrder returns the order in which the first row answers a query for the min or max of one value, or nil.
// If it asks for both, that is the order for the first.
func extremeOrder(aggregates []*aggregate) []sortKey {
	if len(aggregates) == 0 {
		return nil
	}
	name, by := aggregates[0].extreme()
	for _, a := range aggregates {
		if _, own := a.extreme(); own == nil || a.Filter != nil || !own.same(by) {
			return nil
		}
	}
	return []sortKey{{by, types.Order{Descending: name == "max", NullsFirst: name == "max"}}}
}

// extreme returns "min" or "max", and the value by whose bytes that goes. For any other aggregate it returns nothing.
func (a *aggregate) extreme() (name string, by *expr) {
	if name, _, _ = strings.Cut(a.Func.Name, " "); name != "min" && name != "max" {
		return "", nil
	}
	return name, cmp.Or(a.key, a.result.args[0])
}
