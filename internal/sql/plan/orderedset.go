package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// isHypothetical reports whether a window function is an aggregate too, with WITHIN GROUP.
func isHypothetical(name string) bool {
	return name == "rank" || name == "dense_rank" || name == "percent_rank" || name == "cume_dist"
}

// orderedSet compiles a call with WITHIN GROUP, and returns its arguments in the types that it takes.
func (u *Unit) orderedSet(n *pg.FuncCall, written []*expr, s *scope) (a *aggregate, direct, ordered []*expr) {
	a, args := &aggregate{Aggregate: exec.Aggregate{WithinGroup: true}}, slices.Clone(written)
	for i, by := range n.AggOrder {
		a.Order, args = append(a.Order, exec.SortKey{Column: i, Order: orderOf(by.GetSortBy())}), append(args, u.expr(by.GetSortBy().Node, s))
	}
	name, keys := lastName(n.Funcname), 1
	if isHypothetical(name) {
		keys = len(written)
	} else {
		u.at(n.Location, func() { a.Func = fail.Must(builtin.WithinGroup(name, typesOf(args))) })
	}
	if len(a.Order) != keys {
		u.failAt(n.Location, "42883", "function %s does not exist with %d direct arguments and %d in ORDER BY", name, len(written), len(a.Order))
	}
	if a.Func == nil {
		a.Func = hypothetical(name, a.Order, typesOf(args))
	}
	args = u.collatedArguments(a.Func.Args, args)
	direct, ordered = slices.Clone(args[:len(written)]), args[len(written):]
	for i, e := range ordered {
		requireOrdered(e.typ)
		if isHypothetical(name) {
			keys := u.comparands("<", []*expr{e, direct[i]}, commonCollation(e, direct[i]))
			ordered[i], direct[i] = keys[0], keys[1]
		} else if key := u.sortKeyOf(e); key != e {
			a.Order[i].Column, ordered = len(ordered), append(ordered, key)
		}
	}
	a.Direct, a.Inputs = evalsOf(direct), evalsOf(ordered)
	return a, direct, ordered
}

// hypothetical gives each direct argument and its key their common type.
func hypothetical(name string, order []exec.SortKey, args []types.Type) *builtin.Func {
	fn := &builtin.Func{Name: name, Result: types.Float8, Aggregate: exec.Hypothetical(name, order)}
	if name == "rank" || name == "dense_rank" {
		fn.Result = types.Int8
	}
	for i := range order {
		fn.Args = append(fn.Args, commonType("WITHIN GROUP", []types.Type{args[len(order)+i], args[i]}).Base())
	}
	fn.Args = slices.Repeat(fn.Args, 2)
	return fn
}
