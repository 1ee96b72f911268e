package plan

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

const windowingError pgerr.Code = "42P20"

// window is a partitioning and an order, with the calls that use it.
type window struct {
	partition, order []sortKey
	calls            []*exec.WindowCall
	// inputs has the values that each call reads of a row.
	inputs [][]*expr
	// offsets evaluate those of the frames, before any row is read.
	offsets []func(*exec.Frame)
}

// windowArity has the least and the most arguments of each function that only a window can have.
var windowArity = map[string][2]int{
	"row_number": {0, 0}, "rank": {0, 0}, "dense_rank": {0, 0}, "lag": {1, 3}, "lead": {1, 3}, "first_value": {1, 1}, "last_value": {1, 1},
	"percent_rank": {0, 0}, "cume_dist": {0, 0}, "ntile": {1, 1}, "nth_value": {2, 2},
}

func isWindowFunction(name string) bool {
	_, ok := windowArity[name]
	return ok
}

func (u *Unit) windowCall(n *pg.FuncCall, s *scope) *expr {
	switch {
	case s.clause == aggregateArguments:
		u.failAt(n.Location, "42803", "aggregate function calls cannot contain window function calls")
	case !s.allowSets || s.clause != "":
		u.failAt(n.Location, windowingError, "window functions are not allowed here")
	case n.AggWithinGroup:
		fail.Unsupported("OVER for an aggregate with WITHIN GROUP")
	case n.AggDistinct || len(n.AggOrder) > 0:
		fail.Unsupported("DISTINCT or ORDER BY in the arguments of a window function")
	}
	def := u.extendWindow(n.Over, s.namedWindows)
	if def.Name != "" {
		def = u.windowNamed(def.Name, def.Location, s.namedWindows)
	}
	s.allowSets = false
	call := &exec.WindowCall{Name: lastName(n.Funcname), Result: u.NewSlots(1)}
	inputs, result := u.windowArguments(n, call, s)
	w := u.windowOf(def, s)
	offsets := u.frameOf(def, w, &call.Frame, s)
	s.allowSets = true
	s.windowCalls++
	w.calls, w.inputs = append(w.calls, call), append(w.inputs, inputs)
	requireNarrow(len(w.calls) * len(s.windows))

	op := fmt.Sprint("window ", call.Name, slices.Index(s.windows, w), def.FrameOptions&^frameSpelling)
	e := compose(op, result, slotExpr(column, call.Result, result).eval, slices.Concat(inputs, keyValues(w.partition), keyValues(w.order), offsets)...)
	e.refs, e.liftedIn = e.refs.union(slots{call.Result}), nil
	if call.Aggregate == nil && len(inputs) == 3 { // It gives the value of some row, or else its default.
		if e.domain = inputs[0].domain; len(n.Args) == 3 {
			e.domain = sharedDomain(inputs[0], inputs[2])
		}
	}
	return e
}

// namedWindows resolves a WINDOW clause, in which each may extend an earlier one.
func (u *Unit) namedWindows(clause []*pg.Node) (named map[string]*pg.WindowDef) {
	if len(clause) > 0 {
		named = map[string]*pg.WindowDef{}
	}
	for _, n := range clause {
		def := n.GetWindowDef()
		if named[def.Name] != nil {
			u.failAt(def.Location, windowingError, "window %q is already defined", def.Name)
		}
		named[def.Name] = u.extendWindow(def, named)
	}
	return named
}

func (u *Unit) windowNamed(name string, location int32, named map[string]*pg.WindowDef) *pg.WindowDef {
	if named[name] == nil {
		u.failAt(location, "42704", "window %q does not exist", name)
	}
	return named[name]
}

// extendWindow returns a window with the keys of the one that it names, if any.
func (u *Unit) extendWindow(w *pg.WindowDef, named map[string]*pg.WindowDef) *pg.WindowDef {
	if w.Refname == "" {
		return w
	}
	base := u.windowNamed(w.Refname, w.Location, named)
	switch {
	case len(w.PartitionClause) > 0:
		u.failAt(w.Location, windowingError, "cannot override PARTITION BY clause of window %q", w.Refname)
	case len(w.OrderClause) > 0 && len(base.OrderClause) > 0:
		u.failAt(w.Location, windowingError, "cannot override ORDER BY clause of window %q", w.Refname)
	case base.FrameOptions&frameWritten != 0:
		u.failAt(w.Location, windowingError, "cannot copy window %q because it has a frame clause", w.Refname)
	}
	order := base.OrderClause
	if len(order) == 0 {
		order = w.OrderClause
	}
	return &pg.WindowDef{
		PartitionClause: base.PartitionClause, OrderClause: order,
		FrameOptions: w.FrameOptions, StartOffset: w.StartOffset, EndOffset: w.EndOffset, Location: w.Location,
	}
}

// windowArguments returns the call's inputs, with those that were left out, and its result's type.
func (u *Unit) windowArguments(n *pg.FuncCall, call *exec.WindowCall, s *scope) ([]*expr, types.Type) {
	args := u.exprs(n.Args, s)
	arity := windowArity[call.Name]
	switch {
	case builtin.IsAggregate(call.Name):
		call.Aggregate = u.resolveAggregate(n, args)
		filter := constantExpr(types.NewBool(true), types.Bool)
		if n.AggFilter != nil {
			s.clause = "FILTER"
			filter, s.clause = u.condition(n.AggFilter, s, "FILTER"), ""
		}
		args = u.collatedArguments(call.Aggregate.Args, args)
		if fn, key := u.aggregateIn(call.Aggregate, args); key != nil {
			call.Aggregate, call.Name = fn, fn.Name
		}
		return append(u.shownTo(call.Aggregate, args), filter), call.Aggregate.Result
	case !isWindowFunction(call.Name):
		u.resolve(n, s)
		u.failAt(n.Location, "42809", "OVER specified, but %s is not a window function nor an aggregate function", call.Name)
	case len(args) < arity[0] || len(args) > arity[1] || len(args) > 1 && !isCount(args[1]), call.Name == "ntile" && !isCount(args[0]):
		u.failAt(n.Location, "42883", "function %s does not exist for these arguments", call.Name)
	case n.AggFilter != nil:
		fail.Unsupported("FILTER for a window function that is no aggregate")
	case call.Name == "percent_rank" || call.Name == "cume_dist":
		return nil, types.Float8
	case len(args) == 0:
		return nil, types.Int8
	case call.Name == "ntile":
		return []*expr{u.coerce(args[0], types.Int4, builtin.Implicit, "the count")}, types.Int4
	case args[0].typ == types.Unknown && len(args) < 3:
		fail.With("42804", "could not determine polymorphic type because input has type unknown")
	}
	args = append(args, []*expr{constantExpr(types.NewInt(1), types.Int4), constantExpr(types.Null, types.Unknown)}[len(args)-1:]...)
	values := u.unify(call.Name, []*expr{args[0], args[2]})
	return []*expr{values[0], u.coerce(args[1], types.Int4, builtin.Implicit, "the offset"), values[1]}, values[0].typ.Base()
}

func isCount(e *expr) bool {
	return e.typ == types.Int2 || e.typ == types.Int4 || e.typ == types.Unknown
}

// windowOf finds or adds a window. Calls that share one see tied rows in the same order.
func (u *Unit) windowOf(def *pg.WindowDef, s *scope) *window {
	key := func(n *pg.Node, order types.Order) sortKey {
		e := u.known(u.expr(n, s))
		requireOrdered(e.typ)
		return sortKey{e, order}
	}
	w := new(window)
	for _, n := range def.PartitionClause {
		w.partition = append(w.partition, key(n, types.Order{}))
	}
	for _, n := range def.OrderClause {
		by := key(n.GetSortBy().Node, orderOf(n.GetSortBy()))
		w.order = append(w.order, sortKey{u.sortKeyOf(by.value), by.Order})
	}
	same := func(a, b sortKey) bool { return a.Order == b.Order && a.value.same(b.value) }
	w.order = slices.CompactFunc(w.order, same)
	for _, earlier := range s.windows {
		if slices.EqualFunc(w.partition, earlier.partition, same) && slices.EqualFunc(w.order, earlier.order, same) {
			return earlier
		}
	}
	s.windows = append(s.windows, w)
	return w
}

func keyValues(keys []sortKey) []*expr {
	values := make([]*expr, len(keys))
	for i, key := range keys {
		values[i] = key.value
	}
	return values
}

// windowResults returns the slots that the scope's window functions fill.
func (s *scope) windowResults() (results slots) {
	for _, w := range s.windows {
		for _, call := range w.calls {
			results = results.union(slots{call.Result})
		}
	}
	return results
}

// windowed adds a block's windows to its rows, after any grouping.
func (u *Unit) windowed(r rel, b *block, clustered bool) rel {
	var needed []*expr
	for _, e := range b.later() {
		needed = append(needed, *e)
	}
	for _, w := range b.scope.windows {
		op := &exec.Window{Carry: refsOf(needed), Calls: w.calls}
		keep := func(e *expr) int {
			var pinned []int
			r, pinned = u.pin(r, []*expr{e}, nil)
			op.Carry = append(op.Carry, pinned[0])
			return len(op.Carry) - 1
		}
		for _, key := range w.partition {
			op.Partition = append(op.Partition, exec.SortKey{Column: keep(key.value)})
		}
		for _, key := range w.order {
			op.Order = append(op.Order, exec.SortKey{Column: keep(key.value), Order: key.Order})
		}
		for i, call := range w.calls {
			inputs := w.inputs[i]
			if last := len(inputs) - 1; call.Aggregate != nil {
				filter := keep(inputs[last])
				for _, arg := range inputs[:last] {
					call.Inputs = append(call.Inputs, keep(onlyIf(op.Carry[filter], arg)))
				}
				call.Inputs = append(call.Inputs, filter)
				continue
			}
			for _, e := range inputs {
				call.Inputs = append(call.Inputs, keep(e))
			}
		}
		apply := op.Apply
		if clustered && w == b.scope.windows[0] {
			apply = op.InOrder
		}
		r = r.then("WindowAgg", apply(&u.Layout, r.source))
		for _, evaluate := range slices.Backward(w.offsets) {
			r.source = before(evaluate, r.source)
		}
	}
	return r
}

// onlyIf returns an aggregate's argument, which is not evaluated for a row that its FILTER, in a slot, leaves out.
func onlyIf(filter int, arg *expr) *expr {
	if arg.kind == column || arg.kind == aggregated || arg.kind == groupKey {
		return arg
	}
	return compose("filtered", arg.typ, func(f *exec.Frame) types.Value {
		if passes := f.Slots[filter]; passes.IsNull() || !passes.Bool() {
			return types.Null
		}
		return arg.eval(f)
	}, arg)
}
