// Package plpgsql compiles the bodies of functions, in PL/pgSQL or plain SQL, to closures.
//
// It reads PL/pgSQL from top to bottom, and hands the SQL inside to package plan. As in PostgreSQL, a
// mistake of syntax is an error at once, but one of meaning, such as a missing table, only when its
// statement is reached. pg_query can read PL/pgSQL too, but without a catalog it cannot tell a
// record from a scalar, and walking its JSON would take as much code as this does.
package plpgsql

import (
	"errors"
	"slices"
	"strings"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// maxNesting bounds the depth of blocks, loops and branches.
const maxNesting = 200

// These are the work of a statement or a test, beside what its SQL counts, and of raising or catching an error.
const statementWork, raiseWork = 32, 1024

// These estimate the memory of a compiled statement with its tree, and of a variable's entry in a block.
const statementBytes, nameBytes = 2 << 10, 64

// signal says where control goes after a statement. Each block and loop has signals of its own.
type signal = typed.Signal

const (
	proceed signal = iota
	returned
	paused
)

type action = typed.Action

type compiler struct {
	unit *plan.Unit
	def  *catalog.Function
	scanner
	block    *block
	conflict string
	// assigned lists the targets of assignments, in the order of the text.
	assigned []*variable
	// found and rowCount are the slots of FOUND and of GET DIAGNOSTICS.
	found, rowCount int
	nesting         int
	signals         signal
	// records are the RECORD variables in the order of the text, and foreseen the same from an earlier pass.
	records, foreseen []*variable
	// late says that the function is bound late: see late.go.
	late bool
	// running is set for the command of an EXECUTE, and at a site. All connections share the unit by then, so it must not change.
	running bool
	forms   forms
	// hasHandlers says that a block has an EXCEPTION.
	hasHandlers bool
	// rest is set if it is late.
	rest continuation
}

// anyEffects are those of code that is not known until it runs.
var anyEffects = plan.Effects{Writes: true, Locks: true, Local: true, UsesTables: true, ReadsCatalog: true}

// Compile compiles a function's body. It is plan.Library's Compile.
func Compile(u *plan.Unit, def *catalog.Function) func(f *exec.Frame) {
	blank, first := *u, &compiler{unit: u, def: def}
	var run func(f *exec.Frame)
	if err := fail.Try(func() { run = first.function() }); errors.Is(err, errBindLate) {
		*u = blank
		u.Effects = anyEffects
		late := &compiler{unit: u, def: def, late: true, rest: continuation(u.NewState())}
		return late.function()
	} else if err != nil {
		fail.Raise(err)
	}
	if slices.ContainsFunc(first.records, (*variable).namedTooEarly) {
		second := &compiler{unit: u, def: def, foreseen: first.records}
		return second.function()
	}
	return run
}

func (c *compiler) function() func(f *exec.Frame) {
	u, def := c.unit, c.def
	c.scanner, c.signals = newScanner(def.Body), paused
	defer c.noteForms()()
	c.declareParameters()
	u.Variables = c
	if def.Language == "sql" {
		if c.conflict = plan.UseColumn; c.late {
			return c.relabeling(closingCursors(c.sqlBody()))
		}
		return c.sqlBody()
	}
	if c.accept("#", "variable_conflict") {
		if !c.at("error", plan.UseColumn, plan.UseVariable) {
			c.unexpected()
		}
		c.conflict = c.name()
	}
	c.found, c.rowCount = c.declare("found", types.Bool).slot, u.NewSlots(1)
	block := c.blockStatement(c.label())
	body := c.program(block)
	c.accept(";")
	if c.peek().Kind != parse.End {
		c.unexpected()
	}
	mustReturn := !def.Set && !def.Outputs && !def.ReturnsVoid()
	finish := func(*exec.Frame) bool { return true }
	if def.ReturnsVoid() && !def.Set {
		finish = c.yield([]exec.Expr{c.noteValue(u.Constant(types.NewText(""), types.Void))})
	} else if def.Outputs && !def.Set {
		finish = c.yieldOutputs()
	}
	found, rowCount := c.found, c.rowCount
	begin := func(f *exec.Frame) signal {
		f.Slots[found], f.Slots[rowCount] = types.NewBool(false), types.NewInt(0)
		return body(f)
	}
	end := func(f *exec.Frame, s signal) {
		if s != returned && mustReturn {
			fail.With("2F005", "control reached end of function without RETURN")
		}
		finish(f)
	}
	if c.late {
		return exec.Counting(c.activation(begin, end), c.hasHandlers || def.Volatility == "volatile")
	}
	c.noteBody(block, end, finish, mustReturn)
	// PostgreSQL advances its command counter for such a value, and at the end of a block that has handlers.
	return exec.Counting(func(f *exec.Frame) { end(f, begin(f)) }, c.hasHandlers || u.HasMutableValue && def.Volatility == "volatile")
}

// deferred compiles by compile, and puts off any error until the result is run.
func deferred[T any](compile func() func(*exec.Frame) T) (run func(*exec.Frame) T) {
	if err := fail.Try(func() { run = compile() }); err != nil {
		fail.IfTransient(err)
		return func(*exec.Frame) (never T) {
			fail.Raise(err)
			return never
		}
	}
	return run
}

// parser makes the function's text wait with its owner's.
func (c *compiler) parser() parse.Parser {
	c.unit.CheckInterrupt()
	return parse.For(governor.Caller{Role: c.def.Owner})
}

func (c *compiler) parseSQL(text string) *parse.Statement {
	statement, err := c.parser().One(text)
	if err != nil {
		e := *pgerr.From(err)
		e.Position, e.Detail = 0, "In the function's text: "+text
		fail.Raise(&e)
	}
	if c.late && !c.running { // It keeps the tree, and compiles nothing.
		c.unit.Grow(statement.Memory)
	}
	return statement
}

// value compiles an expression. If to is the zero Type, it returns the expression's own.
func (c *compiler) value(text string, to types.Type) (exec.Expr, types.Type) {
	if strings.TrimSpace(text) == "" {
		fail.With(parse.SyntaxError, "missing expression at or near %q", c.peek().Text)
	}
	statement := c.parseSelect(text)
	if c.late {
		value := c.lateValue(statement, to)
		return func(f *exec.Frame) types.Value {
			v, _ := value(f)
			return v
		}, to
	}
	return deferred(func() func(*exec.Frame) types.Value {
		var e exec.Expr
		e, to = c.unit.Value(statement, to)
		rows, rowCount := c.unit.ValueRows, c.rowCount
		if rows == nil {
			return c.noteValue(e)
		}
		return func(f *exec.Frame) types.Value {
			v := e(f)
			f.Slots[rowCount] = rows(f)
			refuseSeveral(f.Slots[rowCount].Int())
			return v
		}
	}), to
}

// parseSelect parses an expression, as the query that gives its value.
func (c *compiler) parseSelect(text string) *parse.Statement {
	source := c.parseSQL("SELECT " + text)
	if source.Node.GetCreateTableAsStmt().GetIsSelectInto() {
		fail.With(parse.SyntaxError, `syntax error at or near "INTO", in the expression %s`, text)
	}
	return source
}

// anyValue compiles an expression of whatever type.
func (c *compiler) anyValue(text string) argument {
	if c.late {
		return c.lateValue(c.parseSelect(text), types.Type{})
	}
	value, t := c.value(text, types.Type{})
	return func(f *exec.Frame) (types.Value, types.Type) { return value(f), t }
}

// valueUntil compiles the expression that ends before one of the words.
func (c *compiler) valueUntil(to types.Type, ends ...string) exec.Expr {
	e, _ := c.value(c.textUntil(ends...), to)
	return e
}

// statement compiles an SQL statement.
func (c *compiler) statement(source *parse.Statement, hints ...types.Type) *plan.Statement {
	return c.statementIn(c.unit, source, hints...)
}

func (c *compiler) statementIn(u *plan.Unit, source *parse.Statement, hints ...types.Type) *plan.Statement {
	// It sets off whatever triggers are pending, which may write any table or change the schema.
	settles := source.Node.GetConstraintsSetStmt() != nil && !source.Node.GetConstraintsSetStmt().Deferred
	if settles {
		u.Effects = anyEffects
	}
	s := u.Compile(source, hints...)
	u.CountStatement(s)
	if (s.Changes || s.ChangesInWith || settles || s.Command == "SET") && c.def.Volatility != "volatile" {
		fail.With(pgerr.NotSupported, "%s is not allowed in a non-volatile function", strings.Fields(s.Command)[0])
	}
	return s
}

func sequence(actions []action) action {
	if len(actions) == 1 {
		return actions[0]
	}
	return func(f *exec.Frame) signal {
		for _, a := range actions {
			f.Spend(statementWork)
			if s := a(f); s != proceed {
				return s
			}
		}
		return proceed
	}
}
