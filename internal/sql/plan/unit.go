package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// Unit compiles the code of one frame: a client's statement, or all the statements of a function.
type Unit struct {
	exec.Layout
	Effects
	// Params are a client's $1, $2 and so on. Those of Unknown type are inferred from their use.
	Params []Variable
	// Conversions give the values of the last of a template's Params.
	Conversions []Conversion
	// NeedsValues says that a template's plan may differ from that of a statement that it stands for.
	NeedsValues bool
	// Variables is set in a function, and then resolves $1 too.
	Variables Variables
	// Trigger is set in a trigger's function.
	Trigger *TriggerRows
	// Lookups collects the keys that the statements will read. The caller may take them out.
	Lookups []*Lookup
	// FirstLookups are those that a function knows as it begins.
	FirstLookups []*Lookup
	// Body, if a function's compiler sets it, adds all that the function does to a flat program.
	Body func(*typed.Builder)
	// EnumLiterals has the literals that it has read as values of enums, or as arrays of them.
	EnumLiterals map[*pg.String]types.Type
	// Late is set on one statement of a function that is bound late.
	Late bool
	// BoundLate is set on the body of such a function, and Early on that of its early form: see gateway.go.
	BoundLate, Early bool
	// NotesValues is set while TypedValueOf may be called. At other times goroutines may share the unit, and call Convert.
	NotesValues bool
	// FillsNewTable says that the statement's target has taken its domains from the values that it is given.
	FillsNewTable bool
	// Collation is that of the arguments of the function, if the unit is one's body.
	Collation catalog.Collation
	// Statistics may be set on a unit that is run once. WantsStatistics says that they could change its plan.
	Statistics      *Statistics
	WantsStatistics bool
	Analysis        Analysis
	// Refreshes says that it only fills a materialized view, and so may be planned by statistics as a query is.
	Refreshes bool
	// CallsByName says that the text itself, or a view in it, calls a user's function.
	CallsByName bool

	schema *Schema
	// populates is set by Populate.
	populates bool
	// populationWrites tells whether the query of a REFRESH writes.
	populationWrites func() bool
	// volatiles counts the volatile calls compiled so far.
	volatiles int
	// clientsCalls are the calls of users' functions in a client's statement.
	clientsCalls []*call
	// unpredictable is for Unpredictable, and watchedCall names a function that needs a watchdog only if it is reached.
	unpredictable, watchedCall string
	// endOfTemporaries is the slot after an emitter's, or 0. lastValue is for TypedValueOf.
	endOfTemporaries int
	lastValue        *expr
	counts           statementCounts

	textKind
	slotFacts
	dependencies
	// UpdatesChild says that some statement updates a table that has an immediate foreign key. HasMutableValue says that Value has been given
	// what is not immutable. See exec/counter.go.
	UpdatesChild, HasMutableValue bool

	compileWork
	statement
}

// statement is what a Unit knows of the statement that it is compiling.
type statement struct {
	source *parse.Statement
	// ValueRows is set by Value if the expression needs a query. It follows that, and gives PL/pgSQL's ROW_COUNT.
	// If that is above 1 the value is NULL, and the caller must raise 21000.
	ValueRows exec.Expr
	// mentions counts the statement's references to each table.
	mentions map[*exec.Table]int
	// assigning is set within the assignments of an UPDATE.
	assigning bool
	// namesIndex is set within the target of ON CONFLICT, whose literals must compare with those of an index.
	namesIndex bool
	// takesWholeRow says that it uses all the columns of some row, whichever those are.
	takesWholeRow bool
	// openParams are the outputs of set operations' arms that are parameters with no type as yet.
	openParams []openParam
	subplans   []*node
	// guard is usersGuard, except within a view that has its owner's privileges.
	guard, usersGuard *guard
	// views are those whose queries are being compiled, and nullable counts the enclosing nullable sides of outer joins.
	views    []*catalog.View
	nullable int
	// domains are those whose constraints are being compiled, and guarded the tables whose policies are.
	domains, guarded []uint32
	// exprScope is that of the expression being compiled, and nil between the expressions of a query.
	exprScope *scope
	// outerUses has each use so far of a column of an enclosing query.
	outerUses []*expr
	// These are kept within the limits of limits.go.
	nesting, queries int

	actions
	reactions
	demands
}

// Variable is a parameter or a function's variable.
type Variable struct {
	Slot      int
	Type      types.Type
	Collation catalog.Collation
	Domain    uint32
	// Check, if set, is called before each read.
	Check func(f *exec.Frame)
}

// Variables resolves the names in a function's statements that are not columns.
type Variables interface {
	// Lookup resolves a dotted name, or one such as $1.
	Lookup(name []string) (Variable, bool)
	// Fields returns the fields of a record, if there is one of that name.
	Fields(name []string) (names []string, fields []Variable)
	// Marker returns a variable that is NULL until a RECORD is assigned, and its fields cannot be read.
	Marker(name []string) (Variable, bool)
	// Conflict says what a name for both a column and a variable means: UseColumn, UseVariable or an error.
	Conflict() string
}

// The words of PL/pgSQL's #variable_conflict.
const (
	UseColumn   = "use_column"
	UseVariable = "use_variable"
)

// NewUnit returns an empty unit.
func NewUnit(schema *Schema) *Unit {
	return &Unit{schema: schema, textKind: textKind{naming: byPath}, slotFacts: slotFacts{used: map[int]bool{}, records: map[int][]Column{}}}
}

// Column is a column of a result.
type Column struct {
	Name      string
	Type      types.Type
	Origin    Origin
	Collation catalog.Collation
	Domain    uint32
	// inner has the fields of a row that is itself a field, if they are known.
	inner *[]Column
	// modified is that of expr. otherName, on a field of a row, is its alias or the name that this hides.
	modified  types.Type
	otherName string
}

// Origin is the column of a table or a view that a value is. It is zero for a value that is computed.
type Origin struct {
	Table   uint32
	Ordinal int
}

// Statement is a compiled SELECT, INSERT, UPDATE, DELETE or CALL.
type Statement struct {
	// Command is the start of the command tag.
	Command string
	// Columns are in the slots from First on, if ReturnsRows.
	Columns     []Column
	First       int
	ReturnsRows bool
	// Changes says that there is a row for each row changed, and that it must be run to its end.
	Changes bool
	// ChangesInWith says that it has a WITH query that writes.
	ChangesInWith bool
	// Acts says that it is a query of several rows that locks them, or calls a Native such as nextval.
	Acts bool

	unit       *Unit
	rel        rel
	firstState int
	guard      *guard

	// typed is set if instructions can make its rows. start is set too, and with that is all that the source with the ID inlined does,
	// but for its reactions and the clearing of its states, which end at endOfStates.
	typed       relForm
	emitter     emitter
	start       *exec.Start
	inlined     typed.ID
	reacts      bool
	endOfStates int
}

func (u *Unit) begin(source *parse.Statement) *Statement {
	u.statement = statement{source: source, mentions: map[*exec.Table]int{}, guard: &guard{catalog: u.schema.Catalog}}
	u.usersGuard = u.guard
	return &Statement{unit: u, firstState: u.States, guard: u.guard}
}

// Compile compiles a statement. hints, if given, are the types that literals in its result should have.
func (u *Unit) Compile(source *parse.Statement, hints ...types.Type) *Statement {
	return u.CompileNode(source, source.Node, hints...)
}

// CompileNode compiles a statement that stands inside another, such as EXPLAIN.
func (u *Unit) CompileNode(source *parse.Statement, n *pg.Node, hints ...types.Type) *Statement {
	s := u.begin(source)
	var q *query
	switch {
	case n.GetSelectStmt() != nil:
		s.Command, q = "SELECT", u.query(n.GetSelectStmt(), nil, queryOptions{hints: hints, shown: true})
	case n.GetCallStmt() != nil:
		s.Command, q = "CALL", u.procedureCall(n.GetCallStmt().Funccall)
	case n.GetConstraintsSetStmt() != nil:
		s.Command, q = "SET CONSTRAINTS", u.utility(u.setConstraints(n.GetConstraintsSetStmt()))
	case n.GetLockStmt() != nil:
		s.Command, q = "LOCK TABLE", u.utility(u.lockTables(n.GetLockStmt()))
	case n.GetVariableSetStmt() != nil && u.Variables != nil:
		s.Command, q, u.Local = "SET", u.utility(SetInFunction(n.GetVariableSetStmt())), true
	case n.GetNotifyStmt() != nil:
		s.Command, q = "NOTIFY", u.utility(u.notify(n.GetNotifyStmt()))
	default:
		s.Command, q = u.change(n, nil)
		s.Changes = true
	}
	s.Columns, s.First, s.rel = q.columns, q.first, u.withChanging(q)
	s.ChangesInWith = u.changing != nil
	u.settlePacing()
	u.settleOwnRows()
	u.needCalls()
	s.settleTyped()
	s.rel.source = u.whole(u.onDemand(s.rel.source))
	command := u.writingCommand(s.Command)
	if command != "" {
		s.rel.source = before(func(f *exec.Frame) { f.RefuseInReadOnly(command) }, s.rel.source)
	}
	if s.reacts, s.endOfStates = u.reacts, u.States; s.typed.emit != nil && !u.cascading {
		s.start, s.inlined = &exec.Start{Authorize: s.guard.check, Command: command, Target: s.typed.target}, typed.IDOf(s.rel.source)
	}
	s.Acts = u.acts && len(u.written) == 0 && !s.rel.one
	s.ReturnsRows = s.Command == "SELECT" || len(q.columns) > 0
	s.rel.explain = s.rel.explain.with(u.subplans...)
	return s
}

// writingCommand returns the name by which a READ ONLY transaction refuses the statement, or "" if it does not.
func (u *Unit) writingCommand(tag string) string {
	lasts := func(t *exec.Table) bool { return !t.Temporary() }
	switch {
	case slices.ContainsFunc(u.written, lasts):
		return strings.TrimSuffix(tag, " 0")
	case slices.ContainsFunc(u.lockedTables, lasts):
		return "SELECT FOR UPDATE"
	}
	return ""
}

// utility makes a statement of a step that gives no rows.
func (u *Unit) utility(step exec.Step) *query {
	u.note(acts)
	return &query{rel: rel{source: func(exec.Step) exec.Step { return step }, explain: &node{label: "Utility"}}}
}

// ActsForEachRow reports whether the unit's only statement is a query for which it matters when, and whether, a row is made.
// Like AllEffects, it must not be used while a function is being compiled.
func (u *Unit) ActsForEachRow() bool {
	effects := u.AllEffects()
	return len(u.written) == 0 && (u.volatiles > 0 || effects.Writes || effects.Local || effects.ReadsSettings)
}

// Buffer makes the statement run to its end before it gives its first row.
func (s *Statement) Buffer() {
	s.rel.source = exec.Materialize(&s.unit.Layout, s.rel.source, exec.Span(s.First, len(s.Columns)))
}

// Bind returns the step that runs the statement, calls next for each row, and sets Frame.Count.
func (s *Statement) Bind(next exec.Step) exec.Step {
	run := s.rel.source(func(f *exec.Frame) bool {
		f.Count++
		return next(f)
	})
	first, end, guard := s.firstState, s.unit.States, s.guard
	if first == end {
		return func(f *exec.Frame) bool {
			guard.check(f)
			f.BeginStatement()
			f.Count = 0
			return run(f)
		}
	}
	return func(f *exec.Frame) bool {
		guard.check(f)
		f.BeginStatement()
		f.Count = 0
		mark := f.Mark()
		clear(f.State[first:end])
		more := run(f)
		clear(f.State[first:end])
		f.Unwind(mark)
		return more
	}
}

// BindLazily is Bind for the last statement of a function that may be called by exec.Run.Lazily, and must then hold no Mark.
func (s *Statement) BindLazily(next exec.Step) exec.Step {
	run, guard := s.rel.source(next), s.guard
	return func(f *exec.Frame) bool {
		guard.check(f)
		f.BeginStatement()
		if f.Take != nil {
			return run(f)
		}
		mark := f.Mark()
		more := run(f)
		f.Unwind(mark)
		return more
	}
}

// Value compiles a SELECT of one value, as PL/pgSQL's expressions are, and converts it as an
// assignment there does. If to is the zero Type the value keeps its own, which is returned.
func (u *Unit) Value(source *parse.Statement, to types.Type) (exec.Expr, types.Type) {
	first := u.begin(source).firstState
	stmt := source.Node.GetSelectStmt()
	if stmt == nil {
		fail.With(parse.SyntaxError, "expected an expression")
	}
	e := u.bareExpression(stmt)
	if e == nil {
		q := u.subquery(stmt, nil, queryOptions{hints: []types.Type{to}, shown: true})
		e, u.ValueRows = u.countedScalar(q)
	} else if u.queries > 0 {
		u.ValueRows = constantExpr(types.NewInt(1), types.Int8).eval
	}
	if to == (types.Type{}) {
		e = u.known(e)
	} else {
		e = u.coerce(e, to, builtin.PLAssignment, "a variable")
	}
	u.settlePacing()
	if u.queries > 0 { // Otherwise no row stands between the expression and its calls.
		u.needCalls()
	}
	u.lastValue, u.HasMutableValue = e, u.HasMutableValue || e.mutable
	eval, end, guard := e.eval, u.States, u.guard
	if u.acting != nil {
		result := u.NewSlots(1)
		run := u.onDemand(exec.OneRow)(exec.Assign(result, []exec.Expr{eval}, proceed))
		eval = func(f *exec.Frame) types.Value {
			run(f)
			return f.Slots[result]
		}
	}
	if u.queries > 0 || len(u.otherCalls) > 0 {
		eval = asStatement(eval)
	}
	if first == end && len(guard.needs) == 0 {
		return eval, e.typ
	}
	command := u.writingCommand("SELECT")
	return func(f *exec.Frame) types.Value {
		if guard.check(f); command != "" {
			f.RefuseInReadOnly(command)
		}
		mark := f.Mark()
		clear(f.State[first:end])
		v := eval(f)
		f.Unwind(mark)
		return v
	}, e.typ
}

// asStatement gives an expression one snapshot for all that it reads.
func asStatement(eval exec.Expr) exec.Expr {
	return func(f *exec.Frame) types.Value {
		f.BeginStatement()
		return eval(f)
	}
}

// bareExpression compiles a SELECT that needs no query around its one value. It returns nil for any other, such as
// one with an aggregate, a window or a set.
func (u *Unit) bareExpression(s *pg.SelectStmt) (e *expr) {
	if !isBareExpression(s) {
		return nil
	}
	source := u.source
	err := fail.Try(func() {
		e = u.expr(s.TargetList[0].GetResTarget().Val, &scope{clause: "this expression", isShown: true})
	})
	if err != nil && slices.Contains([]pgerr.Code{"42803", windowingError, pgerr.NotSupported}, pgerr.From(err).Code) {
		u.begin(source)
		return nil
	}
	fail.If(err)
	return e
}

func isBareExpression(s *pg.SelectStmt) bool {
	return len(s.TargetList) == 1 && s.WhereClause == nil && s.HavingClause == nil && s.LimitCount == nil && s.LimitOffset == nil &&
		s.WithClause == nil && len(s.FromClause)+len(s.GroupClause)+len(s.SortClause)+len(s.DistinctClause) == 0
}

// NeedsQuery reports whether a SELECT of one value has a clause or a subquery.
func NeedsQuery(source *parse.Statement) bool {
	needs := !isBareExpression(source.Node.GetSelectStmt())
	source.Walk(func(node any) {
		if _, ok := node.(*pg.SubLink); ok {
			needs = true
		}
	})
	return needs
}

// Convert returns the value of a slot as another type.
func (u *Unit) Convert(slot int, from, to types.Type, context builtin.Context) exec.Expr {
	return u.noted(u.coerce(slotExpr(variable, slot, from), to, context, "the result"))
}

// table resolves a table that the statement reads or writes.
func (u *Unit) table(name *pg.RangeVar, privilege string) *exec.Table {
	t := u.mention(name)
	u.need(privilege, t)
	return t
}

// mention is table for a caller that will say which privileges it needs.
func (u *Unit) mention(name *pg.RangeVar) *exec.Table {
	var t *exec.Table
	u.at(name.Location, func() { t = u.Table(name) })
	u.mentions[t]++
	u.UsesTables = true
	return t
}

// at gives the errors of f a position in the client's query.
func (u *Unit) at(location int32, f func()) {
	if err := fail.Try(f); err != nil {
		u.raiseAt(location, err)
	}
}

func (u *Unit) raiseAt(location int32, err error) {
	e := *pgerr.From(err)
	if u.source != nil && u.Variables == nil && e.Position == 0 {
		e.Position = u.source.Position(location)
	}
	fail.Raise(&e)
}

func (u *Unit) failAt(location int32, code pgerr.Code, format string, args ...any) {
	u.raiseAt(location, pgerr.New(code, format, args...))
}
