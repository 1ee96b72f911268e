package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// call is a function resolved for its arguments: one of package builtin, a routine, or one that makes records of JSON.
type call struct {
	// lazy says that its set is made only as far as it is read.
	lazy bool
	// givesArray says that its last argument is marked VARIADIC, and is for a user's function.
	givesArray bool
	collation  collated
	name       string
	args       []*expr
	builtin    *builtin.Func
	routine    *Routine
	record     *jsonRecord
}

func (c *call) returnsSet() bool {
	return c.routine != nil && c.routine.Def.Set || c.builtin != nil && c.builtin.Rows != nil || c.record != nil && c.record.set
}

// returnsRow reports whether the call gives a row, which may be a table's of one column.
func (c *call) returnsRow() bool {
	switch {
	case c.record != nil:
		return true
	case c.builtin != nil:
		return len(c.builtin.Fields) > 1
	case c.routine.native != nil:
		return len(c.routine.Def.Results) > 1
	}
	return c.routine.Def.ReturnsRow()
}

// op tells the function from any other that takes the same types.
func (c *call) op() string {
	if c.record != nil {
		return fmt.Sprintf("%s %#v", c.name, c.record.columns)
	}
	if c.routine == nil {
		return c.builtin.Name
	}
	return fmt.Sprintf("call %q.%q %d %s", c.routine.Def.Schema, c.name, c.routine.Def.OID, c.routine.collation)
}

func (u *Unit) arguments(want []types.Type, args []*expr) []*expr {
	cast := make([]*expr, len(args))
	for i, arg := range args {
		cast[i] = arg
		if !arg.typ.Is(want[i]) {
			cast[i] = u.coerce(arg, want[i], builtin.Implicit, "the argument")
		}
	}
	return cast
}

func (u *Unit) funcCall(n *pg.FuncCall, s *scope) *expr {
	name := lastName(n.Funcname)
	u.rebindCall(n, s)
	if schema, _ := u.calledIn(n); catalog.IsSystemSchema(schema) {
		u.forgetDatabase(&n.Funcname)
	}
	switch {
	case n.Over != nil:
		return u.windowCall(n, s)
	case isWindowFunction(name) && !n.AggWithinGroup && u.meansBuiltin(n, s):
		u.failAt(n.Location, "42809", "window function %s requires an OVER clause", name)
	case (builtin.IsAggregate(name) || isHypothetical(name) || n.AggWithinGroup && builtin.IsOrderedSet(name)) && u.meansBuiltin(n, s):
		return u.aggregateCall(n, s)
	case isAggregateSyntax(n):
		u.resolve(n, s)
		u.failAt(n.Location, "42809", "%s is not an aggregate function", name)
	default:
		if e := u.catalogCall(n, s); e != nil {
			return e
		}
	}
	setsBefore := len(s.sets)
	c := u.resolve(n, s)
	switch {
	case c.routine != nil && c.routine.Def.Procedure:
		u.failAt(n.Location, "42809", "%s is a procedure; use CALL", name)
	case !c.returnsSet():
		return u.callValue(c)
	case !s.allowSets || s.clause != "" || len(s.sets) > setsBefore:
		fail.Unsupported("a set-returning function in this place")
	}
	c.lazy = c.routine != nil && c.routine.native == nil && c.routine.Def.Language == "sql"
	rows := u.callRows(c)
	value := rows.output(0)
	if c.returnsRow() {
		value = u.rowValue(rows.bindings(), nil)
	}
	slot := u.NewSlots(1)
	e := compose("set "+c.op(), value.typ, slotExpr(column, slot, value.typ).eval, c.args...)
	e.refs = e.refs.union(slots{slot})
	e.fields = value.fields
	s.sets = append(s.sets, setCall{exec.Project(rows.source, slot, []exec.Expr{value.eval}), slot, e, c})
	return e
}

// HasBuiltin reports whether pg_catalog has a function of the name, of whatever kind.
func (s *Schema) HasBuiltin(name string) bool {
	if builtin.Exists(name) || len(s.routinesIn(s.Namespace(catalog.CatalogSchema), name)) > 0 {
		return true
	}
	takesRows := builtin.IsAggregate(name) || builtin.IsOrderedSet(name) || isWindowFunction(name)
	return takesRows || isJSONRecordFunction(name) || slices.Contains(catalogCalls, name)
}

var catalogCalls = []string{"nextval", "currval", "enum_first", "enum_last", "enum_range"}

// catalogCall compiles the built-in functions whose code depends on a definition. It returns nil for others.
func (u *Unit) catalogCall(n *pg.FuncCall, s *scope) *expr {
	name := lastName(n.Funcname)
	if !slices.Contains(catalogCalls, name) {
		return nil
	}
	found := u.candidatesOf(n)
	switch {
	case !found.builtins || slices.ContainsFunc(found.routines, func(r *Routine) bool { return r.native == nil }):
		return nil
	case name == "nextval":
		return u.nextvalOfLiteral(n.Args)
	case name == "currval":
		return u.currvalOfLiteral(n.Args)
	}
	return u.enumCall(name, u.exprs(n.Args, s))
}

func isAggregateSyntax(n *pg.FuncCall) bool {
	return n.AggStar || n.AggDistinct || n.AggFilter != nil || len(n.AggOrder) > 0
}

// meansBuiltin reports whether a call of a name such as sum, which is compiled in a way of its own, is
// not that of a user's function.
func (u *Unit) meansBuiltin(n *pg.FuncCall, s *scope) bool {
	found := u.candidatesOf(n)
	if len(found.routines) == 0 || !found.builtins {
		return found.builtins
	}
	trial := *s
	c, argNames := u.callOf(n, &trial)
	r, _, _ := found.choose(c, argNames)
	return r == nil || isAggregateSyntax(n)
}

func (u *Unit) callOf(n *pg.FuncCall, s *scope) (c *call, argNames []string) {
	if n.FuncVariadic {
		return u.variadicCallOf(n, s)
	}
	c, argNames = &call{name: lastName(n.Funcname)}, make([]string, len(n.Args))
	for i, arg := range n.Args {
		if named := arg.GetNamedArgExpr(); named != nil {
			argNames[i], arg = named.Name, named.Arg
		} else if i > 0 && argNames[i-1] != "" {
			u.failAt(n.Location, parse.SyntaxError, "positional argument cannot follow named argument")
		}
		c.args = append(c.args, u.expr(arg, s))
	}
	return c, argNames
}

// isPlaceholder reports whether an argument is a client's parameter of the type void, which JDBC sends in place of a routine's result.
func (u *Unit) isPlaceholder(arg *pg.Node) bool {
	i := int(arg.GetParamRef().GetNumber()) - 1
	return u.Variables == nil && i >= 0 && i < len(u.Params) && u.Params[i].Type == types.Void
}

func (u *Unit) withoutPlaceholders(n *pg.FuncCall) *pg.FuncCall {
	if !slices.ContainsFunc(n.Args, u.isPlaceholder) {
		return n
	}
	args := slices.DeleteFunc(slices.Clone(n.Args), u.isPlaceholder)
	return &pg.FuncCall{Funcname: n.Funcname, Args: args, FuncVariadic: n.FuncVariadic, Location: n.Location}
}

// resolve finds the function that a call means, and casts its arguments.
func (u *Unit) resolve(n *pg.FuncCall, s *scope) *call {
	if c := u.jsonRecordCall(n, nil, s); c != nil {
		return c
	}
	n = u.withoutPlaceholders(n)
	u.rebindCall(n, s)
	c, argNames := u.callOf(n, s)
	c.collation = commonCollation(c.args...)
	found := u.candidatesOf(n)
	routine, positions, err := found.choose(c, argNames)
	if err != nil {
		u.raiseAt(n.Location, err)
	}
	if routine == nil {
		return u.resolveBuiltin(n, c, argNames)
	}
	u.followCall(n, routine, positions, c)
	if routine.Def.Trigger {
		u.failAt(n.Location, pgerr.NotSupported, "trigger functions can only be called as triggers")
	}
	for i, at := range positions {
		if c.wantedAt(routine.Def, at) == types.Regclass {
			u.qualifyRegclass(n.Args[i])
		}
	}
	if c.gathers(routine.Def) {
		u.gatherArguments(n, c, routine.Def)
		positions = positions[:len(c.args)]
	}
	c.routine, c.args = routine.under(c.collation.name), u.routineArguments(routine, positions, c.args)
	return c
}

func (u *Unit) resolveBuiltin(n *pg.FuncCall, c *call, argNames []string) *call {
	args := c.args
	if len(args) > 0 && argNames[len(args)-1] != "" && builtin.Exists(c.name) {
		args = inBuiltinOrder(c, argNames)
	}
	if len(args) == 1 && slices.ContainsFunc(u.fieldsOf(args[0]), func(field Column) bool { return field.Name == c.name }) && !builtin.Exists(c.name) {
		fail.Unsupported("selecting the field %s as if by a function", c.name)
	}
	if u.enumCalled(n) != nil {
		fail.Unsupported("the name of an enum as a function in this place")
	}
	if c.givesArray {
		fail.Unsupported("VARIADIC in this call of %s", c.name)
	}
	fn, err := builtin.Function(c.name, typesOf(args))
	if err != nil {
		u.raiseAt(n.Location, err)
	}
	if u.requireKnown(fn.Result); fn.OfFormat11 {
		u.RequireFormat11("function " + c.name)
	}
	c.builtin, c.args = u.inCollation(fn, c.collation), u.arguments(fn.Args, args)
	return c
}

func inBuiltinOrder(c *call, argNames []string) []*expr {
	names := builtin.ParameterNames(c.name)
	if names == nil {
		fail.Unsupported("naming the arguments of %s", c.name)
	}
	args := make([]*expr, len(names))
	for i, arg := range c.args {
		if argNames[i] != "" {
			i = slices.Index(names, argNames[i])
		}
		if i < 0 || i >= len(args) || args[i] != nil {
			fail.With("42883", "function %s takes each of %s at most once", c.name, strings.Join(names, ", "))
		}
		args[i] = arg
	}
	for i, name := range names {
		text := builtin.ParameterDefault(c.name, name)
		if args[i] == nil && text == "" {
			fail.With("42883", "function %s needs the argument %s", c.name, name)
		}
		args[i] = cmp.Or(args[i], constantExpr(types.NewText(text), types.Unknown))
	}
	return args
}

// callValue compiles a call that gives one value.
func (u *Unit) callValue(c *call) *expr {
	if c.record != nil {
		return u.recordOf(c, c.args[len(c.args)-1])
	}
	if c.builtin != nil && !builtin.Exists(c.name) && c.args[0].typ.IsAlias() { // a cast, as in text(oid::regclass)
		return u.coerce(c.args[0], c.builtin.Result, builtin.Explicit, "")
	}
	if c.builtin != nil && c.name == "pg_typeof" && c.args[0].domain != 0 {
		arg, domain := c.args[0], types.NewInt(int64(c.args[0].domain))
		return compose(fmt.Sprint("pg_typeof ", arg.domain), types.Regtype, func(f *exec.Frame) types.Value {
			arg.eval(f)
			return domain
		}, arg).mark(builtin.Stable)
	}
	if c.builtin != nil && c.name == "width_bucket" && len(c.args) == 2 && isCollatable(c.args[0].typ) {
		if k := u.keyerOf(c.args[0].in(c.collation)); k != nil {
			keys := []*expr{k.of(c.args[0]), k.of(c.args[1])}
			return u.apply(fail.Must(builtin.Function(c.name, typesOf(keys))), keys...)
		}
	}
	if c.builtin != nil {
		return u.apply(c.builtin, c.args...)
	}
	def := c.routine.Def
	invoke, guard := u.invoke(c)
	result := len(def.Args)
	if c.returnsRow() {
		q, present := u.resultsOf(def), u.NewSlots(1)
		row, native := u.rowValue(q.bindings(), slotExpr(variable, present, types.Bool)).eval, c.routine.native != nil
		e := c.invocation(types.Record, func(f *exec.Frame) types.Value {
			callee := invoke(f, nil)
			copy(f.Slots[q.first:][:len(q.columns)], callee.Slots[result:])
			if f.Slots[present] = types.Null; callee.HasRow || native {
				f.Slots[present] = types.NewBool(true)
			}
			f.Pop()
			return row(f)
		})
		e.fields = q.columns
		return e
	}
	return c.invocation(def.Results[0].Type, func(f *exec.Frame) types.Value {
		v := invoke(f, nil).Slots[result]
		f.Pop()
		return v
	}).does(exprForm{operation: callsRoutine, guard: guard}).in(collated{name: u.DomainCollation(def.Results[0].Domain)}).ofDomain(def.Results[0].Domain)
}

func (c *call) invocation(t types.Type, eval exec.Expr) *expr {
	e := compose(c.op(), t, eval, c.args...).mark(volatility(c.routine.Def))
	e.kind, e.routine = invoked, c.routine
	return e
}

// apply compiles a call of an operator or a built-in function.
func (u *Unit) apply(fn *builtin.Func, args ...*expr) *expr {
	args = u.arguments(fn.Args, args)
	varies := volatilityOf(fn, args)
	if u.schema.mayGoBack() {
		varies = fn.Volatility
		u.refuseNewZone(fn, args)
	}
	args = u.shownTo(fn, args)
	if fn.Volatility == builtin.Volatile {
		u.volatiles++
	}
	if fn.Volatility == builtin.Immutable && allConstant(args) {
		values := arrayOf(types.Type{}, args).value.Array()
		if fn.Strict && slices.ContainsFunc(values, types.Value.IsNull) {
			return constantExpr(types.Null, fn.Result)
		}
		// An error waits until the call is reached, which it may never be.
		if fn.Meter == nil && (fn.Work == nil || fn.Work(values) <= maxFolded) {
			if v, err := fn.Call(nil, values); err == nil {
				return u.folded(v, fn.Result)
			}
		}
	}
	call := u.caller(fn, evalsOf(args))
	if !isPredictable(fn) {
		u.watchedCall = fn.Name
		return compose(fn.Name, fn.Result, exec.OnlyWatched(call), args...).mark(varies)
	}
	return compose(fn.Name, fn.Result, call, args...).mark(varies).does(formOfCall(fn))
}

// alwaysShownAlike are types whose text depends on no setting and no definition.
var alwaysShownAlike = []types.Type{
	types.Text, types.Bool, types.Int2, types.Int4, types.Int8, types.Numeric, types.Float4, types.Float8, types.UUID, types.JSONB,
}

// volatilityOf is a function's own, except that to join one of those to a text is immutable.
func volatilityOf(fn *builtin.Func, args []*expr) builtin.Volatility {
	mutable := func(arg *expr) bool { return !slices.ContainsFunc(alwaysShownAlike, arg.typ.Is) }
	if fn.Name == "||" && fn.Volatility == builtin.Stable && fn.TakesText() && !slices.ContainsFunc(args, mutable) {
		return builtin.Immutable
	}
	return fn.Volatility
}

func (u *Unit) caller(fn *builtin.Func, args []exec.Expr) exec.Expr {
	switch {
	case fn.Work != nil:
		evaluate := u.evaluator(fn, args)
		return func(f *exec.Frame) types.Value {
			values, ok := evaluate(f)
			if !ok {
				return types.Null
			}
			return f.Call(fn, values)
		}
	case fn.Strict && fn.Unary != nil && len(args) == 1:
		a, call := args[0], fn.Unary
		return func(f *exec.Frame) types.Value {
			if x := a(f); !x.IsNull() {
				return fail.Must(call(f.Builtin, x))
			}
			return types.Null
		}
	case fn.Strict && fn.Binary != nil && len(args) == 2:
		a, b, call := args[0], args[1], fn.Binary
		return func(f *exec.Frame) types.Value {
			if x, y := a(f), b(f); !x.IsNull() && !y.IsNull() {
				return fail.Must(call(f.Builtin, x, y))
			}
			return types.Null
		}
	}
	evaluate := u.evaluator(fn, args)
	return func(f *exec.Frame) types.Value {
		if values, ok := evaluate(f); ok {
			return fail.Must(fn.Call(f.Builtin, values))
		}
		return types.Null
	}
}

// evaluator returns a function that evaluates args into scratch slots, and says whether fn may be called.
func (u *Unit) evaluator(fn *builtin.Func, args []exec.Expr) func(*exec.Frame) ([]types.Value, bool) {
	first := u.NewSlots(len(args))
	return func(f *exec.Frame) ([]types.Value, bool) {
		values := f.Slots[first:][:len(args)]
		for i, arg := range args {
			values[i] = arg(f)
		}
		return values, !fn.Strict || !slices.ContainsFunc(values, types.Value.IsNull)
	}
}

var errEnough = errors.New("no more rows are wanted")

// callRows compiles any call as a table.
func (u *Unit) callRows(c *call) *query {
	if c.record != nil {
		return u.recordRows(c)
	}
	q := &query{outer: refsOf(c.args)}
	q.rel = rel{rows: 100, one: !c.returnsSet(), explain: &node{label: "Function Scan on " + c.name}}
	if q.one {
		q.rows = 1
	}
	if c.routine != nil {
		u.routineRows(c, q)
		if len(q.columns) == 1 {
			q.columns[0].Collation = cmp.Or(q.columns[0].Collation, c.collation.name)
		}
		return q
	}
	for _, field := range c.builtin.Fields {
		q.columns = append(q.columns, Column{Name: field.Name, Type: field.Type})
	}
	if q.columns == nil {
		q.columns = []Column{{Type: c.builtin.Result, Collation: c.collation.name}}
	}
	width := len(q.columns)
	q.first = u.NewSlots(width)
	if q.one {
		q.source = exec.Project(exec.OneRow, q.first, []exec.Expr{u.callValue(c).eval})
		return q
	}
	u.noteSetFunction(c.builtin)
	evaluate := u.evaluator(c.builtin, evalsOf(c.args))
	q.source = func(next exec.Step) exec.Step {
		return func(f *exec.Frame) bool {
			args, ok := evaluate(f)
			if !ok {
				return true
			}
			perRow, work := builtin.TickWork, 0
			if c.builtin.Work != nil {
				if work = f.Prepay(c.builtin, args); c.builtin.Revisits {
					perRow = max(perRow, work)
				}
			}
			if c.builtin.Meter != nil {
				c.builtin.Meter(args, f.Spender)
			}
			call := f.Interruptible(work)
			defer call.End()
			err := c.builtin.Rows(f.Builtin, args, func(v types.Value) error {
				call.Suspend()
				defer call.Resume()
				f.Spend(perRow)
				f.Slots[q.first] = v
				if width > 1 {
					copy(f.Slots[q.first:], v.Array())
				}
				if !next(f) {
					return errEnough
				}
				return nil
			})
			if errors.Is(err, errEnough) {
				return false
			}
			fail.If(err)
			return true
		}
	}
	return q
}

// setCall is a set-returning call in a select list, which puts each of its values in a slot.
type setCall struct {
	source exec.Source
	slot   int
	// value is the call as an expression.
	value *expr
	call  *call
}

// hasOneRow reports whether the set ends with its first row.
func (s setCall) hasOneRow() bool {
	r := s.call.routine
	return r != nil && r.native != nil && r.native.OneRow
}

// unnestAll compiles unnest of several arrays, which is a column for each.
func (u *Unit) unnestAll(n *pg.FuncCall, s *scope) *query {
	var sets []setCall
	var columns []binding
	var outer slots
	for _, arg := range n.Args {
		c := u.resolve(&pg.FuncCall{Funcname: n.Funcname, Args: []*pg.Node{arg}, Location: n.Location}, s)
		q := u.callRows(c)
		sets, columns, outer = append(sets, setCall{q.source, q.first, q.output(0), c}), append(columns, binding{"unnest", q.output(0)}), outer.union(q.outer)
	}
	q := u.project(rel{source: u.zip(sets), rows: 100, explain: &node{label: "Function Scan on unnest"}}, columns)
	q.outer = outer
	return q
}

// zip runs several sets side by side, and pads the shorter with NULL.
func (u *Unit) zip(sets []setCall) exec.Source {
	if len(sets) == 1 {
		return sets[0].source
	}
	if slices.ContainsFunc(sets, func(set setCall) bool { return set.call.lazy }) {
		sources, values := make([]exec.Source, len(sets)), make([]int, len(sets))
		for i, set := range sets {
			sources[i], values[i] = set.source, set.slot
		}
		return exec.ZipLazily(&u.Layout, sources, values)
	}
	var collect []exec.Expr
	for _, set := range sets {
		collect = append(collect, exec.Collect(&u.Layout, set.source, set.slot))
	}
	return func(next exec.Step) exec.Step {
		return func(f *exec.Frame) bool {
			lists, longest := make([][]types.Value, len(sets)), 0
			for i, e := range collect {
				lists[i] = e(f).Array()
				longest = max(longest, len(lists[i]))
			}
			for row := range longest {
				f.Tick()
				for i, list := range lists {
					f.Slots[sets[i].slot] = types.Null
					if row < len(list) {
						f.Slots[sets[i].slot] = list[row]
					}
				}
				if !next(f) {
					return false
				}
			}
			return true
		}
	}
}

// valueFunction compiles CURRENT_DATE and its kin, which have no brackets.
func (u *Unit) valueFunction(n *pg.SQLValueFunction, s *scope) *expr {
	named := func(name string) *expr {
		return u.funcCall(&pg.FuncCall{Funcname: []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode(name)}, Location: n.Location}, s)
	}
	name := valueFunctionName(n)
	typeName, isTime := map[string]string{
		"current_date": "date", "current_timestamp": "timestamptz", "localtimestamp": "timestamp", "current_time": "timetz", "localtime": "time",
	}[name]
	switch {
	case isTime:
		var mods []int32
		if n.Typmod >= 0 {
			mods = append(mods, n.Typmod)
		}
		return u.coerce(named("now"), fail.Must(types.Lookup(typeName, mods, false)), builtin.Explicit, "")
	case name == "user" || name == "current_role":
		name = "current_user"
	case name == "current_catalog":
		name = "current_database"
	}
	return named(name)
}

func valueFunctionName(n *pg.SQLValueFunction) string {
	return strings.TrimSuffix(strings.ToLower(strings.TrimPrefix(n.Op.String(), "SVFOP_")), "_n")
}
