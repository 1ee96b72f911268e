package plan

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

type exprKind uint8

const (
	computed exprKind = iota
	constant
	// A variable keeps its value throughout a statement, and a column changes from row to row.
	variable
	column
	// An untyped parameter takes its type from the first use that needs one.
	untyped
	// A quoted literal that was lifted into a parameter takes a type at each use.
	quoted
	// A comparison orders its two arguments as their key encodings do.
	comparison
	// A membership is true if its first argument equals, in the same way, an element of its second.
	membership
	// A rowMembership has pairs of such arguments, and is true if each is equal at one position of the arrays.
	rowMembership
	aggregated
	// A groupKey is a key of grouping sets, as a group has it.
	groupKey
	// An invoked expression is the call of a routine.
	invoked
	// Nothing is known of an opaque expression but its refs.
	opaque
)

// expr is a typed expression: its code, and what the planner must know of it. It never changes.
type expr struct {
	kind exprKind
	typ  types.Type
	eval exec.Expr
	form exprForm
	// op, made and args identify the computation: see same. The op of a column or a subquery is its name.
	// made is the type that the computation gives, which a cast that changes no value leaves as it is.
	op    string
	made  types.Type
	args  []*expr
	slot  int
	value types.Value
	// refs has the columns, of this level or an outer one, on which the value depends.
	refs slots
	// A mutable value depends on more than its refs, and a volatile one may differ at each evaluation.
	mutable, volatile bool
	// folds says that constants or parameters may decide its value, though it has refs.
	folds bool
	// size counts the nodes below, and those that are shared as often as they are evaluated.
	size int
	// debt counts those whose work eval does not pay for: see meter.go.
	debt int
	// depth counts the levels below, within its own query.
	depth int
	// routine is set on what is invoked.
	routine *Routine
	// fields is set on a row whose fields are known.
	fields []Column
	// members is set on a row constructor, and has its values as they were written.
	members []*expr
	// aliased is set on the whole row of a table whose columns have aliases, and has its fields under those.
	aliased []Column
	// collation is set on a column, and on what has been compiled from a node.
	collation collated
	// keyer is set on the sort key of its argument.
	keyer *keyer
	// maker is set on a column of a merged subquery, which has no slot to lead to its demand.
	maker *demand
	// origin is set on a column of a table or a view.
	origin Origin
	// modified, unless zero, is typ with a modifier: see modifier.go.
	modified types.Type
	// domain, unless 0, is the one that the value has been tested against: see domain.go.
	domain uint32
	// syntax is set on conditions, for EXPLAIN.
	syntax *pg.Node
	// written is set on a quoted literal, and subquery on what is opaque.
	written  *pg.String
	subquery *pg.SelectStmt
	// lead is that of the query of what is opaque, or nil.
	lead *lead
	// rows is set on what is opaque in a unit that has statistics, and is the guess for its query.
	rows float64
	// ofRow is set on a groupKey, and is the expression for which that stands.
	ofRow *expr
	// rebuild is set on a column of USING. It makes the column anew, from what it is given for each of the sides' own.
	rebuild func(side func(*expr) *expr) *expr
	// outerUses is set on what is opaque, and has the columns of enclosing queries that it names.
	outerUses []*expr
	// sharing is set on what is volatile, in a query with GROUP BY.
	sharing *sharing
	// guards is set on the condition of a policy, which is tested before any other of its table's.
	guards bool
	// liftedIn is set on a lifted literal, and on what is computed from such and from constants alone.
	liftedIn *Unit
}

func constantExpr(v types.Value, t types.Type) *expr {
	e := &expr{kind: constant, typ: t, value: v, eval: func(*exec.Frame) types.Value { return v }}
	return e.does(exprForm{operation: givesConstant})
}

func slotExpr(kind exprKind, slot int, t types.Type) *expr {
	e := &expr{kind: kind, typ: t, made: t, slot: slot, eval: func(f *exec.Frame) types.Value { return f.Slots[slot] }}
	if kind == column || kind == aggregated || kind == groupKey {
		e.refs = slots{slot}
	}
	return e.does(exprForm{operation: readsSlot})
}

func variableExpr(v Variable) *expr {
	e := slotExpr(variable, v.Slot, v.Type).in(collated{name: v.Collation}).ofDomain(v.Domain)
	if v.Check != nil {
		e.eval = func(f *exec.Frame) types.Value {
			v.Check(f)
			return f.Slots[v.Slot]
		}
	}
	return e
}

func compose(op string, t types.Type, eval exec.Expr, args ...*expr) *expr {
	e := &expr{op: op, typ: t, made: t, eval: eval, args: args, refs: refsOf(args), liftedIn: liftedIn(args)}
	for _, arg := range args {
		e.mutable, e.volatile = e.mutable || arg.mutable, e.volatile || arg.volatile
		e.size, e.debt = e.size+1+arg.size, e.debt+arg.debt
		e.depth = max(e.depth, 1+arg.depth)
	}
	isNull := func(arg *expr) bool { return arg.kind == constant && arg.value.IsNull() }
	varies := func(arg *expr) bool { return !arg.mayFold() }
	e.folds = len(e.refs) > 0 && (slices.ContainsFunc(args, isNull) || !slices.ContainsFunc(args, varies))
	e.eval, e.debt = owe(eval, e.debt, len(args))
	requireSimple(e.size)
	requireShallow(e.depth)
	return e
}

func refsOf(list []*expr) slots {
	var refs slots
	for _, e := range list {
		refs = append(refs, e.refs...)
	}
	slices.Sort(refs)
	return slices.Compact(refs)
}

func evalsOf(list []*expr) []exec.Expr {
	evals := make([]exec.Expr, len(list))
	debt := 0
	for i, e := range list {
		evals[i], debt = owe(e.eval, debt, 1+e.debt)
	}
	return evals
}

func typesOf(list []*expr) []types.Type {
	all := make([]types.Type, len(list))
	for i, e := range list {
		all[i] = e.typ
	}
	return all
}

func allConstant(list []*expr) bool {
	return !slices.ContainsFunc(list, func(e *expr) bool { return e.kind != constant })
}

// same reports whether two expressions compute the same value in the same way. So an op must say all
// that its code depends on, beside the type that it makes and its arguments.
//
// A cast that changes no value does not count, so that an index of a column serves the column's cast too.
// It does count on an argument, whose type chooses the code.
func (e *expr) same(other *expr) bool {
	if e == other {
		return true
	}
	if e.fixed() && other.fixed() {
		e.needValue()
		other.needValue()
	}
	switch {
	case (e.kind == groupKey) != (other.kind == groupKey):
		return e.ungrouped().same(other.ungrouped())
	case e.kind != other.kind:
		return false
	case e.kind == opaque:
		return e.op == other.op && e.typ == other.typ && slices.Equal(e.refs, other.refs) && parse.Same(e.subquery, other.subquery)
	case e.kind == constant:
		return e.typ.Is(other.typ) && string(types.AppendValue(nil, e.value)) == string(types.AppendValue(nil, other.value))
	case e.kind == variable || e.kind == column || e.kind == untyped || e.kind == quoted || e.kind == groupKey:
		return e.slot == other.slot
	}
	sameArgument := func(a, b *expr) bool { return a.typ.Is(b.typ) && a.same(b) }
	return e.op == other.op && e.made == other.made && slices.EqualFunc(e.args, other.args, sameArgument)
}

func (u *Unit) exprs(list []*pg.Node, s *scope) []*expr {
	all := make([]*expr, len(list))
	for i, n := range list {
		all[i] = u.expr(n, s)
	}
	return all
}

func (u *Unit) expr(node *pg.Node, s *scope) *expr {
	u.descend()
	outer := u.exprScope
	u.exprScope = s
	e := u.collectedCasts().at(node, u.derive(node, u.anyExpr(node, s)))
	u.nesting, u.exprScope = u.nesting-1, outer
	if len(e.refs) > 0 || e.volatile {
		e = u.asKey(e, s)
	}
	if e.volatile && s != nil && s.hasKeys {
		return shareable(e)
	}
	return e
}

func (u *Unit) anyExpr(node *pg.Node, s *scope) *expr {
	switch n := node.Node.(type) {
	case *pg.Node_AConst:
		e := literal(n.AConst)
		u.requireKnown(e.typ)
		if e.typ == types.Numeric {
			u.Grow(e.value.Size()) // which may be far more than its text
			u.noteConstant(e.value)
		}
		u.nodes += e.value.Size() / nodeBytes
		return e
	case *pg.Node_ColumnRef:
		return u.followParameter(node, u.columnRef(n.ColumnRef, s))
	case *pg.Node_ParamRef:
		return u.param(n.ParamRef)
	case *pg.Node_TypeCast:
		return u.typeCast(n.TypeCast, s)
	case *pg.Node_AExpr:
		return u.operatorExpr(n.AExpr, s)
	case *pg.Node_BoolExpr:
		return u.boolExpr(n.BoolExpr, s)
	case *pg.Node_NullTest:
		return u.nullTest(n.NullTest, s)
	case *pg.Node_BooleanTest:
		return u.booleanTest(n.BooleanTest, s)
	case *pg.Node_CaseExpr:
		return u.caseExpr(n.CaseExpr, s)
	case *pg.Node_CoalesceExpr:
		return u.coalesce(n.CoalesceExpr, s)
	case *pg.Node_MinMaxExpr:
		return u.extreme(n.MinMaxExpr, s)
	case *pg.Node_RowExpr:
		return u.anonymousRow(u.rowMembers(n.RowExpr, s))
	case *pg.Node_AArrayExpr:
		return u.arrayExpr(n.AArrayExpr, s)
	case *pg.Node_AIndirection:
		return u.subscript(n.AIndirection, s)
	case *pg.Node_FuncCall:
		if e := u.enumCast(node, s); e != nil {
			return e
		}
		return u.funcCall(n.FuncCall, s)
	case *pg.Node_GroupingFunc:
		return u.groupingCall(n.GroupingFunc, s)
	case *pg.Node_SqlvalueFunction:
		return u.valueFunction(n.SqlvalueFunction, s)
	case *pg.Node_SubLink:
		return u.subLink(n.SubLink, s)
	case *pg.Node_CollateClause:
		return u.expr(n.CollateClause.Arg, s)
	case *pg.Node_SetToDefault:
		u.failAt(n.SetToDefault.Location, parse.SyntaxError, "DEFAULT is not allowed in this context")
	}
	fail.Unsupported("%s", feature(node))
	return nil
}

func literal(c *pg.A_Const) *expr {
	switch v := c.Val.(type) {
	case nil:
		return constantExpr(types.Null, types.Unknown)
	case *pg.A_Const_Ival:
		return constantExpr(types.NewInt(int64(v.Ival.Ival)), types.Int4)
	case *pg.A_Const_Boolval:
		return constantExpr(types.NewBool(v.Boolval.Boolval), types.Bool)
	case *pg.A_Const_Sval:
		e := constantExpr(types.NewText(v.Sval.Sval), types.Unknown)
		e.written = v.Sval
		return e
	case *pg.A_Const_Fval:
		n, err := strconv.ParseInt(v.Fval.Fval, 10, 64)
		switch {
		case err != nil:
			return constantExpr(fail.Must(types.ParseText(types.Numeric, v.Fval.Fval, nil)), types.Numeric)
		case n == int64(int32(n)):
			return constantExpr(types.NewInt(n), types.Int4)
		}
		return constantExpr(types.NewInt(n), types.Int8)
	}
	return constantExpr(fail.Must(types.ParseText(types.Bit, c.GetBsval().Bsval, nil)), types.Bit)
}

func (u *Unit) param(ref *pg.ParamRef) *expr {
	n := int(ref.Number)
	if u.Variables != nil {
		if v, ok := u.Variables.Lookup([]string{"$" + strconv.Itoa(n)}); ok {
			return variableExpr(v)
		}
	}
	if u.Variables != nil || u.source == nil || n < 1 || n > maxParams {
		u.failAt(ref.Location, "42P02", "there is no parameter $%d", n)
	}
	if u.source.Lifted {
		return u.liftedLiteral(n - 1)
	}
	for len(u.Params) < n {
		u.Params = append(u.Params, Variable{Slot: u.NewSlots(1), Type: types.Unknown})
	}
	p := u.Params[n-1]
	u.settleParam(n - 1)
	if u.requireKnown(p.Type); p.Type != types.Unknown {
		return u.rowsWithinDomains(variableExpr(p))
	}
	e := slotExpr(untyped, p.Slot, p.Type)
	e.value = types.NewInt(int64(n - 1))
	return e
}

func (u *Unit) typeCast(c *pg.TypeCast, s *scope) *expr {
	var to catalog.Column
	u.at(c.TypeName.Location, func() { to = u.DeclaredType(c.TypeName) })
	e := u.withinDomain(u.castTo(c, to.Type, s), to.Domain)
	e = e.ofDomain(to.Domain) // A cast to the base type leaves the domain.
	if own := u.DomainCollation(to.Domain); own != "" {
		delete(u.collations, c.Arg) // The domain's prevails.
		e = e.in(collated{name: own})
	}
	return e
}

func (u *Unit) castTo(c *pg.TypeCast, to types.Type, s *scope) (e *expr) {
	if list := c.Arg.GetAArrayExpr(); list != nil && to.IsArray() {
		if slices.ContainsFunc(list.Elements, func(n *pg.Node) bool { return n.GetAArrayExpr() != nil }) {
			fail.Unsupported("a multidimensional array")
		}
		elems := make([]*expr, len(list.Elements))
		for i, n := range list.Elements {
			elem := u.exprFor(n, to.Elem(), builtin.Explicit, s)
			if elem.typ.IsArray() {
				fail.Unsupported("a multidimensional array")
			}
			elems[i] = u.coerce(elem, to.Elem(), builtin.Explicit, "")
		}
		return arrayOf(to, elems)
	}
	if number := u.throughBits(c.Arg.GetTypeCast(), to, s); number != nil {
		return number
	}
	if bound := u.boundAlias(c, to); bound != nil {
		return bound
	}
	if to == types.Regclass {
		u.qualifyRegclass(c.Arg)
	}
	arg := u.exprFor(c.Arg, to, builtin.Explicit, s)
	u.at(max(c.Arg.GetAConst().GetLocation(), c.Location), func() { e = u.coerce(arg, to, builtin.Explicit, "") })
	if to.IsArray() && !to.IsVector() && arg.typ.IsVector() {
		array := e.eval
		return compose("from zero", to, func(f *exec.Frame) types.Value { return array(f).FromZero() }, e)
	}
	return e
}

// coerce casts e. what names the place that needs the type, for the error.
func (u *Unit) coerce(e *expr, to types.Type, context builtin.Context, what string) *expr {
	if e.kind == untyped {
		p := &u.Params[e.value.Int()]
		if u.settleParam(int(e.value.Int())); p.Type == types.Unknown {
			p.Type = to.Base()
			if to.IsAlias() { // A client gives a name, which only the catalog can read.
				p.Type, context = types.Text, builtin.Explicit
			}
		}
		e = u.rowsWithinDomains(variableExpr(*p))
	}
	if e.typ == to || to == types.Unknown {
		return e
	}
	if context == builtin.Implicit && !e.typ.Is(to) {
		u.collectedCasts().note(e, to)
	}
	if cast := u.textCast(e, to, context); cast != nil {
		return cast
	}
	if row := u.asComposite(e, to, context); row != nil {
		return row
	}
	u.followLabel(e.written, to)
	conversion, ok := u.Cast(e.typ, to, context)
	if e.kind == constant && !e.value.IsNull() && readsDates(e.typ, to) && (e.typ == types.Unknown || !u.sameForAll) {
		if text := types.Format(e.typ, e.value, nil); types.MonthFirst(to, text) != text {
			conversion.Volatility = builtin.Stable // Sessions share the plan.
		}
	}
	switch {
	case !ok && context == builtin.Explicit:
		fail.With("42846", "cannot cast type %s to %s", u.typeName(e.typ), u.typeName(to))
	case !ok:
		fail.With("42804", "%s is of type %s but expression is of type %s", what, u.typeName(to), u.typeName(e.typ))
	case e.kind == quoted:
		return u.rowsWithinDomains(u.convertQuoted(e, to, conversion))
	case conversion.Convert == nil || e.kind == constant && e.value.IsNull():
		relabeled := *e
		relabeled.typ, relabeled.origin, relabeled.modified, relabeled.domain = to, Origin{}, types.Type{}, 0
		return &relabeled
	case e.kind == constant && conversion.Volatility == builtin.Immutable:
		v, err := conversion.Convert(nil, e.value)
		if err == nil {
			return u.rowsWithinDomains(u.folded(v, to))
		}
		// A bad literal is an error even if it is never evaluated.
		if e.typ == types.Unknown {
			fail.Raise(err)
		}
	case e.kind == constant && e.typ == types.Unknown:
		if settled := u.settle(e, to, conversion); settled != nil {
			return u.rowsWithinDomains(settled)
		}
	}
	return u.rowsWithinDomains(u.implied(converted(e, to, conversion)))
}

// converted compiles a cast that changes values.
func converted(e *expr, to types.Type, conversion builtin.Conversion) *expr {
	arg, convert, work := e.eval, conversion.Convert, builtin.CastWork(e.typ, to)
	isLiteral := e.kind == constant && e.typ == types.Unknown
	apply := func(f *exec.Frame, v types.Value) types.Value {
		if isLiteral {
			return f.Convert(f.Literals(), convert, work, v)
		}
		return f.Convert(f.Builtin, convert, work, v)
	}
	cast := compose("cast", to, func(f *exec.Frame) types.Value {
		if v := arg(f); !v.IsNull() {
			return apply(f, v)
		}
		return types.Null
	}, e)
	return cast.mark(conversion.Volatility).does(exprForm{operation: casts, cast: apply})
}

// mark records the volatility of a new expression's own computation.
func (e *expr) mark(v builtin.Volatility) *expr {
	e.volatile = e.volatile || v == builtin.Volatile
	e.mutable = e.mutable || v != builtin.Immutable
	return e
}

// hiding records that a new expression evaluates others which are not among its args, such as a comparison that goes by the zone.
func (e *expr) hiding(parts ...*expr) *expr {
	e.mutable = e.mutable || slices.ContainsFunc(parts, func(part *expr) bool { return part.mutable })
	return e
}

// known gives text as the type of what has none yet.
func (u *Unit) known(e *expr) *expr {
	if e.kind == untyped {
		if p := u.Params[e.value.Int()]; p.Type != types.Unknown {
			return variableExpr(p).in(e.collation)
		}
	}
	if e.typ == types.Unknown {
		return u.coerce(e, types.Text, builtin.Implicit, "").in(e.collation)
	}
	return e
}

// unify casts the branches of a construct to their common type.
func (u *Unit) unify(construct string, list []*expr) []*expr {
	common := commonType(construct, typesOf(list))
	all := make([]*expr, len(list))
	for i, e := range list {
		all[i] = u.coerce(e, common, builtin.Implicit, construct)
	}
	return all
}

// commonType keeps a modifier only if all the inputs have it.
func commonType(construct string, inputs []types.Type) types.Type {
	common := fail.Must(builtin.CommonType(construct, inputs))
	if slices.ContainsFunc(inputs, func(t types.Type) bool { return t != common }) {
		return common.Base()
	}
	return common
}

func requireOrdered(t types.Type) {
	if !t.Ordered() {
		fail.With("42883", "could not identify an equality or ordering operator for type %s", t)
	}
}
