package plpgsql

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// A record and a function's result have a slot for each field, but an expression gives a row as one value.
// Whatever its form, it is evaluated once and then taken apart. A row that is NULL is not a row of NULLs.

// rowAssignment compiles the assignment of an expression to a record.
func (c *compiler) rowAssignment(v *variable, text string) action {
	unit, targets := c.unit, []*variable{v}
	if c.late {
		value, clear := c.anyValue(text), v.clear()
		return func(f *exec.Frame) signal {
			given, t := value(f)
			if v.reads(t) && !given.IsNull() {
				texts := slices.Repeat([]types.Field{{Type: types.Text}}, len(v.fields))
				storeLate(f, unit, targets, texts, fail.Must(types.SplitRow(given.Text(), len(texts))))
				return proceed
			}
			row := lateRow(given, t)
			if row == nil {
				return clear(f)
			}
			storeLate(f, unit, targets, row.Fields, row.Values)
			return proceed
		}
	}
	source := c.selecting(text)
	return deferred(c.unit, func() func(*exec.Frame) signal {
		s := c.statement(source)
		var whole int
		if len(s.Columns) == 1 && v.reads(s.Columns[0].Type) {
			whole = s.Split(len(v.fields))
		} else {
			whole = s.Spread(v.fixedTypes())
		}
		fields, run := c.storer(s, targets), c.onlyRow(source, s)
		clear := v.clear()
		return func(f *exec.Frame) signal {
			if run(f); f.Count == 0 || f.Slots[whole].IsNull() {
				return clear(f)
			}
			fields.store(f, true)
			return proceed
		}
	})
}

// reads reports whether the record takes a value of a type for the text of its row.
func (v *variable) reads(t types.Type) bool { return v.fixed && t.Category() == 'S' }

// fixedTypes returns the types of a record's fields, or nil if it takes any.
func (v *variable) fixedTypes() (all []types.Type) {
	for i := 0; v.fixed && i < len(v.fields); i++ {
		all = append(all, v.fields[i].typ)
	}
	return all
}

// onlyRow runs an expression's query to its end, and leaves its row, if it has one, in the slots. It counts the rows before it finds them too many.
func (c *compiler) onlyRow(source *parse.Statement, s *plan.Statement) exec.Step {
	counts, rowCount := plan.NeedsQuery(source), c.rowCount
	run := s.Bind(func(*exec.Frame) bool { return true })
	return func(f *exec.Frame) bool {
		more := run(f)
		if counts || f.Count != 1 {
			f.Slots[rowCount] = types.NewInt(f.Count)
		}
		refuseSeveral(f.Count)
		return more
	}
}

func refuseSeveral(rows int64) {
	if rows > 1 {
		fail.With("21000", "query returned more than one row")
	}
}

// yieldRow is yield for an expression that gives a row.
func (c *compiler) yieldRow(text string) exec.Step {
	nulls := c.yield(slices.Repeat([]exec.Expr{func(*exec.Frame) types.Value { return types.Null }}, len(c.def.Results)))
	yieldNull := func(f *exec.Frame) bool {
		nulls(f)
		f.HasRow = false
		return true
	}
	switch {
	case c.isNullLiteral(text):
		return yieldNull
	case c.late:
		value, yield := c.anyValue(text), c.yieldingLate(builtin.PLAssignment)
		return func(f *exec.Frame) bool {
			row := lateRow(value(f))
			if row == nil {
				return yieldNull(f)
			}
			yield(f, &result{fields: row.Fields, rows: [][]types.Value{slices.Clone(row.Values)}})
			return true
		}
	}
	source := c.selecting(text)
	return deferred(c.unit, func() func(*exec.Frame) bool {
		s := c.statement(source)
		yield := c.yieldSpread(s, builtin.PLAssignment)
		run := c.onlyRow(source, s)
		return func(f *exec.Frame) bool {
			if run(f); f.Count == 0 {
				return yieldNull(f)
			}
			return yield(f)
		}
	})
}

// yieldSpread is yieldRows for a statement whose one column is a row.
func (c *compiler) yieldSpread(s *plan.Statement, context builtin.Context) exec.Step {
	whole := s.Spread(c.resultTypes())
	yield := c.yieldRows(s, context)
	return func(f *exec.Frame) bool {
		more := yield(f)
		f.HasRow = !f.Slots[whole].IsNull()
		return more
	}
}

// lateRow returns the row that a value is, or nil if it is NULL.
func lateRow(v types.Value, t types.Type) *types.Row {
	if v.IsNull() {
		return nil
	}
	plan.RequireRow(t)
	return v.Row()
}

// selecting returns the query whose one column is an expression.
func (c *compiler) selecting(text string) *parse.Statement {
	source := c.parseSelect(text)
	if len(source.Node.GetSelectStmt().GetTargetList()) == 0 {
		fail.With(parse.SyntaxError, "missing expression at or near %q", c.peek().Text)
	}
	return source
}
