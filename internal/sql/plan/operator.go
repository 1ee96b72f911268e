package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// verdicts has, for each comparison, its result when the left side is less, equal and greater.
var verdicts = map[string][3]bool{
	"=": {false, true, false}, "<>": {true, false, true},
	"<": {true, false, false}, "<=": {true, true, false},
	">": {false, false, true}, ">=": {false, true, true},
}

// ordersAlike reports whether values of the two types compare as they are, and as their keys do.
func ordersAlike(a, b types.Type) bool {
	switch {
	case !a.Ordered() || !b.Ordered():
		return false
	case a.Is(b):
		return true
	case a.IsArray() || a.IsUsers() || a.Kind() == types.KindTimestamp:
		return false
	}
	return a.Kind() == b.Kind() && a.Category() == b.Category()
}

func lastName(list []*pg.Node) string { return list[len(list)-1].GetString_().GetSval() }

func (u *Unit) operatorExpr(n *pg.A_Expr, s *scope) *expr {
	op := u.builtinName(n.Name, "42883")
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_IN:
		return u.inList(n, s)
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		return u.quantified(op, u.expr(n.Lexpr, s), u.expr(n.Rexpr, s), n.Kind == pg.A_Expr_Kind_AEXPR_OP_ANY, n.Location)
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN, pg.A_Expr_Kind_AEXPR_BETWEEN_SYM, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return u.between(n, s)
	case pg.A_Expr_Kind_AEXPR_DISTINCT:
		return negate(u.notDistinct(n, s))
	case pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return u.notDistinct(n, s)
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		return u.nullIf(n, s)
	}
	if n.Lexpr == nil {
		arg := u.expr(n.Rexpr, s)
		return u.apply(u.resolveOperator(op, types.Type{}, arg.typ, n.Location), arg)
	}
	if link := n.Rexpr.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK && len(n.Lexpr.GetRowExpr().GetArgs()) > 1 {
		return u.compareWithQuery(op, u.row(n.Lexpr, s), u.subquery(link.Subselect.GetSelectStmt(), s, queryOptions{}), n.Location)
	}
	left, right := u.operands(n.Lexpr, n.Rexpr, s)
	if len(left) == 1 {
		return u.compareRows(op, left, right, n.Location)
	}
	return u.repeating(func() *expr { return u.compareRows(op, left, right, n.Location) }, left, right)
}

func (u *Unit) resolveOperator(op string, left, right types.Type, location int32) *builtin.Func {
	fn, err := builtin.Operator(op, left, right)
	if err != nil {
		u.refuseTrigramOperator(op, left, right)
		u.raiseAt(location, err)
	}
	u.requireKnown(fn.Result)
	return fn
}

func (u *Unit) binary(op string, left, right *expr, location int32) *expr {
	fn := u.resolveOperator(op, left.typ, right.typ, location)
	if _, compares := verdicts[op]; !compares || !ordersAlike(fn.Args[0], fn.Args[1]) {
		return u.apply(u.inCollation(fn, commonCollation(left, right)), left, right)
	}
	return compared(op, u.comparands(op, u.arguments(fn.Args, []*expr{left, right}), commonCollation(left, right)))
}

// compared compiles a comparison of two values whose types order alike.
func compared(op string, args []*expr) *expr {
	a, b, verdict := args[0].eval, args[1].eval, verdicts[op]
	if args[0].typ.Len() < 0 {
		a, b = handled(a), handled(b)
	}
	e := compose(op, types.Bool, func(f *exec.Frame) types.Value {
		x, y := a(f), b(f)
		if x.IsNull() || y.IsNull() {
			return types.Null
		}
		return types.NewBool(verdict[1+max(-1, min(1, types.Compare(x, y)))])
	}, args...)
	e.kind = comparison
	return e.does(exprForm{operation: isComparison})
}

// handled pays for comparing a value that may be large.
func handled(eval exec.Expr) exec.Expr {
	return func(f *exec.Frame) types.Value {
		v := eval(f)
		f.Handle(v.Size())
		return v
	}
}

// row returns the fields of a row constructor, or else the one value.
func (u *Unit) row(n *pg.Node, s *scope) []*expr {
	if row := n.GetRowExpr(); row != nil && len(row.Args) > 0 {
		return u.rowMembers(row, s)
	}
	return []*expr{u.expr(n, s)}
}

func requireSameLength(left, right []*expr) {
	if len(left) != len(right) {
		fail.With(parse.SyntaxError, "unequal number of entries in row expressions")
	}
}

func (u *Unit) compareRows(op string, left, right []*expr, location int32) *expr {
	requireSameLength(left, right)
	if len(left) == 1 {
		return u.binary(op, left[0], right[0], location)
	}
	u.nodes += 6 // as many as a field takes at most
	u.checkSize()
	pair := []*expr{left[0], right[0]}
	first := func(op string) *expr { return u.binary(op, pair[0], pair[1], location) }
	rest := u.compareRows(op, left[1:], right[1:], location)
	switch op {
	case "=":
		return and(u.implied(first(op)), u.implied(rest))
	case "<>":
		return or(u.implied(first(op)), u.implied(rest))
	case "<", "<=", ">", ">=":
		return u.holding(func(e *expr) bool { return e.volatile }, func() *expr {
			// The first term is implied by the second, and gives a key's scan its bound.
			return and(first(op[:1]+"="), or(first(op[:1]), and(first("="), rest)))
		}, pair)
	}
	fail.Unsupported("operator %s between rows", op)
	return nil
}

func (u *Unit) between(n *pg.A_Expr, s *scope) *expr {
	ends := n.Rexpr.GetList().Items
	x, low, high := u.row(n.Lexpr, s), u.row(ends[0], s), u.row(ends[1], s)
	return u.repeating(func() *expr { return u.inRange(n, x, low, high) }, x, low, high)
}

func (u *Unit) inRange(n *pg.A_Expr, x, low, high []*expr) *expr {
	half := func(op string, end []*expr) *expr { return u.implied(u.compareRows(op, x, end, n.Location)) }
	inside := func(low, high []*expr) *expr { return and(half(">=", low), half("<=", high)) }
	negated := n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN || n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM
	if s := u.exprScope; negated && s != nil && s.groupingSets != nil { // These are the halves that PostgreSQL looks for among the keys.
		inside = func(low, high []*expr) *expr { return negate(or(half("<", low), half(">", high))) }
	}
	e := inside(low, high)
	if n.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN_SYM || n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		e = or(e, inside(high, low))
	}
	if negated {
		e = negate(e)
	}
	return e
}

// hold returns a stand-in for e that reads a scratch slot, so that e is evaluated only once. The
// caller fills the slot. A literal or a parameter whose type is still open stands for itself.
func (u *Unit) hold(e *expr) (standIn *expr, fill func(f *exec.Frame) types.Value) {
	if e.typ == types.Unknown {
		return e, e.eval
	}
	slot, eval := u.NewSlots(1), e.eval
	standIn = slotExpr(variable, slot, e.typ).in(e.collation)
	u.collectedCasts().standsFor(standIn, e)
	return standIn, func(f *exec.Frame) types.Value {
		f.Slots[slot] = eval(f)
		return f.Slots[slot]
	}
}

func (u *Unit) notDistinct(n *pg.A_Expr, s *scope) *expr {
	left, right := u.operands(n.Lexpr, n.Rexpr, s)
	requireSameLength(left, right)
	fields := make([]*expr, len(left))
	for i := range left {
		a, fillA := u.hold(left[i])
		b, fillB := u.hold(right[i])
		comparison := u.binary("=", a, b, n.Location)
		equal := comparison.eval
		fields[i] = compose("not distinct", types.Bool, func(f *exec.Frame) types.Value {
			if x, y := fillA(f), fillB(f); x.IsNull() || y.IsNull() {
				return types.NewBool(x.IsNull() == y.IsNull())
			}
			return equal(f)
		}, left[i], right[i]).hiding(comparison)
	}
	return and(fields...)
}

func (u *Unit) nullIf(n *pg.A_Expr, s *scope) *expr {
	left, right := u.expr(n.Lexpr, s), u.expr(n.Rexpr, s)
	written := left
	// PostgreSQL compares dates and timestamps as they are, and so gives the same type back. But an index may already hold the wider one.
	if !isCalendar(left.typ) || u.inStoredExpr {
		left = u.arguments(u.resolveOperator("=", left.typ, right.typ, n.Location).Args, []*expr{left})[0]
	}
	a, fill := u.hold(left)
	comparison := u.binary("=", a, right, n.Location)
	equal := comparison.eval
	return compose("nullif", left.typ, func(f *exec.Frame) types.Value {
		if v := fill(f); !equal(f).Bool() {
			return v
		}
		return types.Null
	}, left, right).hiding(comparison).modifiedAs(written.storedType())
}

func (u *Unit) inList(n *pg.A_Expr, s *scope) *expr {
	left, items := u.row(n.Lexpr, s), n.Rexpr.GetList().Items
	rows := make([][]*expr, len(items))
	for i, item := range items {
		rows[i] = u.row(item, s)
		requireSameLength(left, rows[i])
	}
	var tests []*expr
	if len(left) == 1 {
		tests, rows = u.inArray(left[0], rows, s, n.Location)
	}
	if len(rows) > 0 {
		tests = append(tests, u.repeating(func() *expr {
			each := make([]*expr, len(rows))
			for i, row := range rows {
				each[i] = u.compareRows("=", left, row, n.Location)
			}
			return or(each...)
		}, left))
	}
	e := or(tests...)
	if lastName(n.Name) == "<>" {
		return negate(e)
	}
	return e
}

// inArray compiles the test for those members of an IN list that are cast to one type, if any are, and
// returns the others. As in PostgreSQL, what reads a column has no say in that type, and is not cast to it.
func (u *Unit) inArray(left *expr, members [][]*expr, s *scope, location int32) (tests []*expr, rest [][]*expr) {
	alike := !slices.ContainsFunc(members, func(m []*expr) bool { return !m[0].typ.Is(left.typ) })
	var values []*expr
	for _, m := range members {
		if alike || m[0].refs.within(s.outer) {
			values = append(values, m[0])
		} else {
			rest = append(rest, m)
		}
	}
	common, err := builtin.CommonType("IN", append([]types.Type{left.typ}, typesOf(values)...))
	if err != nil || len(values) < 2 || common.IsArray() {
		return nil, members
	}
	for i, v := range values {
		values[i] = u.coerce(v, common.Base(), builtin.Implicit, "IN")
	}
	return []*expr{u.quantified("=", left, arrayOf(fail.Must(types.ArrayOf(common.Base())), values), true, location)}, rest
}

func quantifiedOp(op string, isAny bool) string {
	if isAny {
		return op + " any"
	}
	return op + " all"
}

// quantified compiles left op ANY (array), or ALL.
func (u *Unit) quantified(op string, left, array *expr, isAny bool, location int32) *expr {
	elem := types.Unknown
	if array.typ.IsArray() {
		elem = array.typ.Elem()
	} else if array.typ != types.Unknown {
		u.failAt(location, "42809", "op ANY/ALL (array) requires array on right side")
	}
	fn := u.resolveOperator(op, left.typ, elem, location)
	if fn.Result != types.Bool {
		u.failAt(location, "42809", "op ANY/ALL (array) requires operator to yield boolean")
	}
	collation := commonCollation(left, array)
	left = u.coerce(left, fn.Args[0], builtin.Implicit, "ANY")
	if !elem.Is(fn.Args[1]) {
		array = u.coerce(array, fail.Must(types.ArrayOf(fn.Args[1])), builtin.Implicit, "ANY")
	}
	held, fill := u.hold(left)
	slot, elems := u.NewSlots(1), array.eval
	test := u.binary(op, held, slotExpr(variable, slot, fn.Args[1]).in(collation), location)
	if inCollation := u.inCollation(fn, collation); inCollation != fn {
		op = inCollation.Name
	} else if test.kind == comparison && test.args[0].keyer != nil {
		op += " in " + test.args[0].keyer.name
	}
	e := compose(quantifiedOp(op, isAny), types.Bool, func(f *exec.Frame) types.Value {
		fill(f)
		list := elems(f)
		if list.IsNull() {
			return types.Null
		}
		result := types.NewBool(!isAny)
		for _, f.Slots[slot] = range list.Array() {
			f.Spend(3 * nodeWork)
			if v := test.eval(f); v.IsNull() {
				result = v
			} else if v.Bool() == isAny {
				return v
			}
		}
		return result
	}, left, array)
	if test.kind == comparison && op == "=" && isAny {
		if u.bisects(len(array.args)) {
			array.needValue()
		}
		e.kind = membership
		if array.kind == constant && !array.value.IsNull() && u.bisects(len(array.value.Array())) {
			e.eval = paying(search(handled(left.eval), array.value.Array()), payEvery*nodeWork)
		}
	}
	return e
}

// bisects reports whether a list is too long to be searched from end to end.
func (u *Unit) bisects(length int) bool {
	return u.takes(exec.SortedLists) && length > u.shortcuts().ShortList
}

// search tests membership of a long constant list by bisection.
func search(left exec.Expr, list []types.Value) exec.Expr {
	sorted := slices.SortedFunc(slices.Values(list), types.Compare)
	hasNull := sorted[len(sorted)-1].IsNull()
	return func(f *exec.Frame) types.Value {
		v := left(f)
		_, found := slices.BinarySearchFunc(sorted, v, types.Compare)
		if v.IsNull() || !found && hasNull {
			return types.Null
		}
		return types.NewBool(found)
	}
}
