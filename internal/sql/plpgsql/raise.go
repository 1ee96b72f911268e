package plpgsql

import (
	"cmp"
	_ "embed"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// errorParts names the parts of an error, in the order of partsOf, for RAISE and for GET STACKED DIAGNOSTICS.
var errorParts = [][2]string{
	{"errcode", "returned_sqlstate"}, {"message", "message_text"}, {"detail", "pg_exception_detail"}, {"hint", "pg_exception_hint"},
	{"table", "table_name"}, {"column", "column_name"}, {"constraint", "constraint_name"}, {"schema", "schema_name"},
}

func partsOf(e *pgerr.Error) []*string {
	return []*string{(*string)(&e.Code), &e.Message, &e.Detail, &e.Hint, &e.Table, &e.Column, &e.Constraint, &e.Schema}
}

// conditions has pairs of a code and its name.
//
//go:embed conditions.txt
var conditions string

var sqlstate = regexp.MustCompile(`^[0-9A-Z]{5}$`)

func codeOf(condition string) pgerr.Code {
	if sqlstate.MatchString(condition) {
		return pgerr.Code(condition)
	}
	words := strings.Fields(conditions)
	i := slices.Index(words, strings.ToLower(condition))
	if i < 0 {
		fail.With("42704", "unrecognized exception condition %q", condition)
	}
	return pgerr.Code(words[i-1])
}

// condition reads a condition's name, or SQLSTATE and a code.
func (c *compiler) condition() string {
	if c.accept("sqlstate") {
		return c.text()
	}
	return c.name()
}

// caught returns the first slot of the error being handled, or 0.
func (c *compiler) caught() int {
	for b := c.block; b != nil; b = b.parent {
		if b.caught != 0 {
			return b.caught
		}
	}
	return 0
}

func (c *compiler) raise() action {
	if c.at(";") {
		return reraise(c.caught())
	}
	severity, base := "EXCEPTION", pgerr.Error{}
	if c.at("debug", "log", "info", "notice", "warning", "exception") {
		severity = strings.ToUpper(c.next().Text)
	}
	parts := make([]exec.Expr, len(errorParts))
	if c.peek().Kind == parse.String {
		parts[1] = c.format()
	} else if !c.at("using") {
		base.Message = c.condition()
		base.Code = codeOf(base.Message)
	}
	for more := c.accept("using"); more; more = c.accept(",") {
		option := c.name()
		i := slices.IndexFunc(errorParts, func(names [2]string) bool { return names[0] == option })
		if i < 0 || parts[i] != nil || !c.accept("=") && !c.accept(":=") {
			fail.With(parse.SyntaxError, "RAISE option %q is unknown, repeated or has no value", option)
		}
		parts[i] = c.valueUntil(types.Text, ",", ";")
	}
	c.unit.Acts = c.unit.Acts || severity != "EXCEPTION"
	usual := cmp.Or(map[string]pgerr.Code{"EXCEPTION": "P0001", "WARNING": "01000"}[severity], "00000")
	return func(f *exec.Frame) signal {
		e := base
		for i, part := range partsOf(&e) {
			if parts[i] != nil {
				v := parts[i](f)
				*part = v.Text()
				if v.IsNull() {
					fail.With("22004", "RAISE statement option cannot be null")
				}
			}
		}
		if e.Code == "" || e.Code == "00000" {
			e.Code = usual
		}
		if parts[1] == nil {
			e.Message = cmp.Or(e.Message, string(e.Code))
		}
		e.Code = codeOf(string(e.Code))
		f.Spend(raiseWork + len(e.Message) + len(e.Detail) + len(e.Hint))
		if severity == "EXCEPTION" {
			fail.Raise(&e)
		}
		f.Env.Notice(severity, &e)
		return proceed
	}
}

func reraise(caught int) action {
	return func(f *exec.Frame) signal {
		e := pgerr.New("0Z002", "RAISE without parameters cannot be used outside an exception handler")
		for i, part := range partsOf(e) {
			if caught != 0 {
				*part = f.Slots[caught+i].Text()
			}
		}
		fail.Raise(e)
		return proceed
	}
}

// shownValue is anyValue for a value of which only the text is wanted.
func (c *compiler) shownValue(text string) argument {
	if c.late {
		source := c.parseSelect(text)
		return c.valueSite(func(l *lateUnit) {
			if l.value, l.typ = l.Value(source, types.Type{}); plan.ShowsByCast(l.typ) {
				l.value, l.typ = l.Value(source, types.Text)
			}
		})
	}
	value, t := c.value(text, types.Type{})
	if plan.ShowsByCast(t) {
		value, t = c.value(text, types.Text)
	}
	return func(f *exec.Frame) (types.Value, types.Type) { return value(f), t }
}

// format compiles a message with its arguments.
func (c *compiler) format() exec.Expr {
	// No SQL text holds a zero byte, so it can stand for %% while the message is split.
	pieces := strings.Split(strings.ReplaceAll(c.text(), "%%", "\x00"), "%")
	for i, piece := range pieces {
		pieces[i] = strings.ReplaceAll(piece, "\x00", "%")
	}
	var args []argument
	for c.accept(",") {
		args = append(args, c.shownValue(c.textUntil(",", ";", "using")))
	}
	if len(args) != len(pieces)-1 {
		fail.With(parse.SyntaxError, "RAISE has %d parameters for %d places in its message", len(args), len(pieces)-1)
	}
	return func(f *exec.Frame) types.Value {
		text := []byte(pieces[0])
		for i, arg := range args {
			if v, t := arg(f); v.IsNull() {
				text = append(text, "<NULL>"...)
			} else {
				text = f.AppendText(text, t, v)
			}
			text = append(text, pieces[i+1]...)
			exec.RequireSize(len(text))
		}
		return f.Made(types.NewText(string(text)))
	}
}

func (c *compiler) assert() action {
	test, message := c.valueUntil(types.Bool, ",", ";"), func(*exec.Frame) types.Value { return types.Null }
	if c.accept(",") {
		message = c.valueUntil(types.Text, ";")
	}
	return func(f *exec.Frame) signal {
		if !test(f).Bool() {
			fail.With("P0004", "%s", cmp.Or(message(f).Text(), "assertion failed"))
		}
		return proceed
	}
}

type handler struct {
	// An empty code is OTHERS.
	codes []pgerr.Code
	body  action
}

func (h *handler) matches(code pgerr.Code) bool {
	return slices.ContainsFunc(h.codes, func(c pgerr.Code) bool {
		if c == "" {
			return code != pgerr.QueryCanceled && code != "P0004"
		}
		return c == code || c[2:] == "000" && c[:2] == code[:2]
	})
}

// handlers compiles what follows EXCEPTION. A handler undoes the block's writes, but its reads
// stand: they are why it failed.
func (c *compiler) handlers(body action) action {
	b := c.enter("")
	defer c.leave()
	b.caught = c.unit.NewSlots(len(errorParts))
	b.variables["sqlstate"] = &variable{name: "sqlstate", slot: b.caught, typ: types.Text, constant: true}
	b.variables["sqlerrm"] = &variable{name: "sqlerrm", slot: b.caught + 1, typ: types.Text, constant: true}
	var handlers []handler
	for c.accept("when") {
		var h handler
		for more := true; more; more = c.accept("or") {
			if c.accept("others") {
				h.codes = append(h.codes, "")
			} else {
				h.codes = append(h.codes, codeOf(c.condition()))
			}
		}
		c.expect("then")
		h.body = c.program(c.statements())
		handlers = append(handlers, h)
	}
	if guarded := body; c.late {
		body = func(f *exec.Frame) (s signal) {
			f.WithoutPauses(func() { s = guarded(f) })
			return s
		}
	}
	return func(f *exec.Frame) (s signal) {
		savepoint, mark, cursors, env := f.Tx.Savepoint(), f.Mark(), f.QueriesOpened(), f.Env
		err := fail.Try(func() { s = body(f) })
		if err == nil {
			return s
		}
		e := pgerr.From(err)
		i := slices.IndexFunc(handlers, func(h handler) bool { return h.matches(e.Code) })
		if i < 0 || f.TxErr != nil || !f.MayCatch(e.Code) {
			fail.Raise(err)
		}
		f.CloseQueries(cursors)
		fail.If(f.TxErr)
		f.Tx.RollbackTo(savepoint)
		f.Unwind(mark)
		f.RestoreEnv(env)
		f.Spend(raiseWork)
		f.CaughtDenial = f.CaughtDenial || exec.DependsOnSession(e.Code)
		for j, part := range partsOf(e) {
			f.Slots[b.caught+j] = types.NewText(*part)
		}
		return handlers[i].body(f)
	}
}

// diagnostics compiles what follows GET.
func (c *compiler) diagnostics() action {
	stacked := !c.accept("current") && c.accept("stacked")
	c.expect("diagnostics")
	var actions []action
	for more := true; more; more = c.accept(",") {
		v := c.target()
		if !c.accept("=") {
			c.expect(":=")
		}
		item, slot, t := c.name(), c.rowCount, types.Int8
		if i := slices.IndexFunc(errorParts, func(names [2]string) bool { return names[1] == item }); stacked && i >= 0 && c.caught() != 0 {
			slot, t = c.caught()+i, types.Text
		} else if stacked || item != "row_count" {
			fail.Unsupported("GET DIAGNOSTICS of %s in this place", strings.ToUpper(item))
		}
		value := c.unit.Convert(slot, t, v.typ, builtin.PLAssignment)
		actions = append(actions, func(f *exec.Frame) signal {
			v.set(f, value(f))
			return proceed
		})
	}
	return sequence(actions)
}
