package plpgsql

import (
	"cmp"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// sqlStatement compiles PERFORM, or SQL with or without INTO.
func (c *compiler) sqlStatement() action {
	if c.accept("perform") {
		return c.discard(c.parseSQL("SELECT "+c.textUntil(";")), true)
	}
	var text string
	var targets []*variable
	var strict bool
	for !c.at(";") {
		text += c.textUntil(";", "insert", "into")
		switch {
		case endsInMerge(text) && c.accept("into"):
			text += " INTO "
		case c.accept("insert", "into"):
			text += " INSERT INTO "
		case c.accept("insert"): // an action of a MERGE
			text += " INSERT "
		case c.accept("into") && targets == nil:
			strict = c.accept("strict")
			targets = c.targets()
		case !c.at(";"):
			c.unexpected()
		}
	}
	if targets == nil {
		return c.discard(c.parseSQL(text), false)
	}
	return c.query(c.parseSQL(text), targets, strict)
}

// endsInMerge reports whether a text ends in the command MERGE, which stands first or after a WITH query.
func endsInMerge(text string) (ends bool) {
	lexer, mayBegin := parse.Lexer{Text: text}, true
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		ends, mayBegin = mayBegin && t.Is("merge"), t.Is(")")
	}
	return ends
}

// tally says what a statement tells its function of the rows that it has met.
type tally uint8

const (
	setsNothing tally = iota
	setsRowCount
	setsFoundToo
)

// tallyOf follows PostgreSQL, where IF FOUND still speaks of an UPDATE after a CALL or a NOTIFY.
func tallyOf(source *parse.Statement) tally {
	switch source.Node.GetNode().(type) {
	case *pg.Node_CallStmt:
		return setsNothing
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
		if ddl.Compile(source) == nil {
			return setsFoundToo
		}
	}
	return setsRowCount
}

// recorder returns what sets FOUND and the row count. It comes before the errors of INTO, whose handler sees both.
func (c *compiler) recorder(t tally) func(f *exec.Frame, count int64) {
	found, rowCount := c.found, c.rowCount
	return func(f *exec.Frame, count int64) {
		if t != setsNothing {
			f.Slots[rowCount] = types.NewInt(count)
		}
		if t == setsFoundToo {
			f.Slots[found] = types.NewBool(count > 0)
		}
	}
}

// counted runs a statement, and records its rows.
func (c *compiler) counted(t tally, run exec.Step) action {
	record := c.recorder(t)
	return func(f *exec.Frame) signal {
		run(f)
		record(f, f.Count)
		return proceed
	}
}

func (c *compiler) discard(source *parse.Statement, perform bool) action {
	if strings.EqualFold(source.Node.GetVariableSetStmt().GetName(), "search_path") {
		c.requireLate() // The names that follow are looked up in the new path.
	}
	if refresh := source.Node.GetRefreshMatViewStmt(); refresh != nil && !refresh.Concurrent {
		c.requireLate() // It changes the schema.
	}
	calls := source.Node.GetCallStmt() != nil && c.mayPause()
	if calls && !c.late && c.mayEndTransactions(source.Text, map[string]bool{}) {
		c.requireLate()
	}
	if c.late {
		run := c.lateInto(c.lateStatement(source), nil, intoRules{tally: tallyOf(source), discards: perform})
		if calls {
			return c.rest.call(2, run) // The statement has a frame of its own.
		}
		return run
	}
	return deferred(func() func(*exec.Frame) signal {
		s := c.statement(source)
		if s.ReturnsRows && s.Command == "CALL" {
			refuseINOUT()
		}
		if s.ReturnsRows && !perform {
			fail.With(parse.SyntaxError, "query has no destination for result data; use PERFORM to discard it")
		}
		t, more := tallyOf(source), func(*exec.Frame) bool { return true }
		return c.inlining(c.counted(t, s.Bind(more)), s, t, c.counted(t, more), nil, nil)
	})
}

func refuseINOUT() { fail.Unsupported("calling a procedure that has INOUT parameters from PL/pgSQL") }

// query compiles a statement whose first row goes into variables.
func (c *compiler) query(source *parse.Statement, targets []*variable, strict bool) action {
	if c.late {
		return c.lateInto(c.lateStatement(source), targets, intoRules{strict: strict, tally: tallyOf(source)})
	}
	return deferred(func() func(*exec.Frame) signal {
		s := c.statement(source)
		if !s.ReturnsRows {
			fail.With(parse.SyntaxError, "INTO used with a command that cannot return data")
		}
		// The variables are set afterwards, since the statement may still be reading them. Its
		// result stays in its slots, for a second row is either never made or an error.
		row, only, record := c.storer(s, targets), strict || s.Changes, c.recorder(tallyOf(source))
		run := s.Bind(func(f *exec.Frame) bool {
			if f.Count > 1 {
				record(f, f.Count)
				fail.With("P0003", "query returned more than one row")
			}
			return only
		})
		conclude := func(f *exec.Frame) signal {
			record(f, f.Count)
			if strict && f.Count == 0 {
				fail.With("P0002", "query returned no rows")
			}
			row.store(f, f.Count > 0)
			return proceed
		}
		return c.inlining(func(f *exec.Frame) signal {
			run(f)
			return conclude(f)
		}, s, tallyOf(source), conclude, c.storing(row), row.clearedWithoutRow(strict))
	})
}

func (c *compiler) resultTypes() []types.Type {
	var all []types.Type
	for _, p := range c.def.Results {
		all = append(all, p.Type)
	}
	return all
}

// yield returns the step that makes values the function's result, or one more row of it.
func (c *compiler) yield(values []exec.Expr) exec.Step {
	if !c.def.Set {
		return c.yields(values, exec.Assign(len(c.def.Args), values, func(f *exec.Frame) bool {
			f.HasRow = true
			return true
		}))
	}
	first, inSQL := c.unit.NewSlots(len(values)), c.def.Language == "sql"
	return exec.Assign(first, values, func(f *exec.Frame) bool {
		row := f.Slots[first:][:len(values)]
		if inSQL && f.Take != nil {
			return f.Take(row)
		}
		f.Return(row...)
		return true
	})
}

// yieldRows is yield for a statement's current row.
func (c *compiler) yieldRows(s *plan.Statement, context builtin.Context) exec.Step {
	if len(s.Columns) != len(c.def.Results) {
		fail.With("42804", "structure of query does not match function result type: it has %d columns, not %d", len(s.Columns), len(c.def.Results))
	}
	var values []exec.Expr
	for i, p := range c.def.Results {
		values = append(values, c.noteValue(c.unit.Convert(s.First+i, s.Columns[i].Type, p.Type, context)))
	}
	return c.yield(values)
}

// yieldOutputs is yield for the output parameters.
func (c *compiler) yieldOutputs() exec.Step {
	values := make([]exec.Expr, len(c.def.Results))
	for _, p := range c.def.Parameters() {
		switch slot := c.slotOf(p); {
		case p.Table != 0:
			values[p.Result], _ = c.value(builtin.QuoteIdentifier(p.Name), types.Record)
		case p.Result >= 0:
			values[p.Result] = c.noteValue(c.unit.Slot(slot, c.def.Results[p.Result].Type))
		}
	}
	return c.yield(values)
}

// yieldWritten is yield for the expression after RETURN or RETURN NEXT.
func (c *compiler) yieldWritten() exec.Step {
	switch {
	case c.def.Outputs && !c.at(";"):
		fail.With("42804", "RETURN cannot have a parameter in a function with OUT parameters")
	case c.def.Outputs:
		return c.yieldOutputs()
	case !c.def.ReturnsRow():
		return c.yield([]exec.Expr{c.valueUntil(c.def.Results[0].Type, ";")})
	}
	return c.yieldRow(c.textUntil(";"))
}

func (c *compiler) returnStatement() action {
	then := returned
	switch {
	case c.at("next", "query") && !c.def.Set:
		fail.With("42804", "cannot use RETURN %s in a non-SETOF function", c.peek().Text)
	case c.accept("query"):
		if c.late || c.at("execute") {
			return c.counted(setsFoundToo, c.lateYield(c.queryUntil(";"), builtin.Implicit))
		}
		source := c.parseSQL(c.textUntil(";"))
		return deferred(func() func(*exec.Frame) signal {
			s := c.statement(source, c.resultTypes()...)
			return c.counted(setsFoundToo, s.Bind(c.yieldRows(s, builtin.Implicit)))
		})
	case c.accept("next"):
		then = proceed
	case c.def.Set || c.def.ReturnsVoid() || c.def.Outputs:
		if !c.at(";") {
			fail.With("42804", "RETURN cannot have a parameter in a function that returns a set, void or OUT parameters")
		}
		return c.does(func(*exec.Frame) signal { return returned }, func(b *typed.Builder) { b.Return(returned) })
	case !c.def.ReturnsRow():
		return c.returnValue()
	}
	yield := c.yieldWritten()
	return func(f *exec.Frame) signal {
		yield(f)
		return then
	}
}

// sqlBody compiles a function in plain SQL, whose last statement gives its result. Unlike
// PL/pgSQL's, its mistakes are all errors at once.
func (c *compiler) sqlBody() func(f *exec.Frame) {
	statements, void := fail.Must(c.parser().Parse(c.def.Body)), c.def.ReturnsVoid()
	if len(statements) == 0 && !void {
		fail.With("42P13", "return type mismatch in function %s: it has no statement", c.def.Name)
	}
	var steps, yields []exec.Step
	var compiled []*plan.Statement
	for i, source := range statements {
		if source.Node.GetRefreshMatViewStmt() != nil && (void || i < len(statements)-1) {
			c.rowCount = c.unit.NewSlots(1) // which nothing reads
			refresh := c.discard(source, false)
			steps = append(steps, func(f *exec.Frame) bool { return refresh(f) == proceed })
			continue
		}
		if void || i < len(statements)-1 {
			s, step := c.statement(source), func(*exec.Frame) bool { return true }
			compiled, yields = append(compiled, s), append(yields, nil)
			// The result of a function that returns void is NULL, unless its last statement gives one.
			if i == len(statements)-1 && !c.def.Set && len(s.Columns) == 1 && s.Columns[0].Type == types.Void {
				step = c.yieldRows(s, builtin.Assignment)
				yields[len(yields)-1] = step
			}
			steps = append(steps, s.Bind(step))
			continue
		}
		s := c.statement(source, c.resultTypes()...)
		var yield exec.Step
		yielding := c.yieldRows
		if c.def.ReturnsRow() && len(s.Columns) == 1 && s.Columns[0].Type == types.Record {
			yielding = c.yieldSpread
		}
		if fail.Try(func() { yield = yielding(s, builtin.Assignment) }) != nil {
			fail.With("42P13", "return type mismatch in function %s: its last statement must return %v", c.def.Name, c.resultTypes())
		}
		compiled, yields = append(compiled, s), append(yields, yield)
		set := c.def.Set
		if set && !s.Changes && !s.ChangesInWith && !c.late {
			steps = append(steps, s.BindLazily(yield))
			continue
		} else if set {
			steps = append(steps, func(f *exec.Frame) bool {
				f.Take = nil // It runs to its end first.
				return true
			})
		}
		steps = append(steps, s.Bind(func(f *exec.Frame) bool {
			if set || f.Count == 1 {
				yield(f)
			}
			return set || s.Changes
		}))
	}
	c.unit.FirstLookups = c.unit.Lookups
	c.noteSQLBody(steps, compiled, yields)
	body := func(f *exec.Frame) {
		for _, step := range steps {
			step(f)
		}
	}
	if c.def.Volatility != "volatile" {
		return body
	} else if isInlined(c.def, statements) {
		return exec.Inlined(body)
	}
	updatesChild := c.unit.UpdatesChild
	return func(f *exec.Frame) {
		body(f)
		f.LeaveUncounted(updatesChild)
	}
}

// isInlined reports whether PostgreSQL surely puts a function's expression in the place of each call. If it uses an argument twice,
// that depends on the call.
func isInlined(def *catalog.Function, body []*parse.Statement) bool {
	if def.Set || def.Strict || def.Procedure || def.SecurityDefiner || def.SearchPath != nil || len(def.Settings) > 0 || len(def.Results) != 1 ||
		len(body) != 1 || body[0].Node.GetSelectStmt() == nil || plan.NeedsQuery(body[0]) {
		return false
	}
	inlined, used := true, map[string]bool{}
	use := func(name string) { inlined, used[name] = inlined && !used[name], true }
	body[0].Walk(func(node any) {
		switch n := node.(type) {
		case *pg.ColumnRef:
			use(n.Fields[len(n.Fields)-1].GetString_().GetSval())
		case *pg.ParamRef:
			if i := int(n.Number) - 1; i >= 0 && i < len(def.Args) {
				use(cmp.Or(def.Args[i].Name, strconv.Itoa(i)))
			}
		case *pg.FuncCall:
			inlined = inlined && n.Over == nil && n.Funcname[len(n.Funcname)-1].GetString_().GetSval() != def.Name
		}
	})
	return inlined
}
