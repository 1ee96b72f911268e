package plpgsql

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// forms says how to compile a function's closures to instructions. A closure that it does not know is simply called.
type forms struct {
	actions map[typed.ID]func(*typed.Builder)
	values  map[typed.ID]*plan.TypedValue
	// yields has the values of each step that makes them the function's result.
	yields map[typed.ID][]exec.Expr
}

// isTyped reports whether forms are being noted.
func (c *compiler) isTyped() bool { return c.unit.NotesValues }

// noteForms does so until stop is called, if the function is to have programs. Any that then stay for flat programs never change.
func (c *compiler) noteForms() (stop func()) {
	if c.unit.NotesValues = !c.late && c.unit.Typed(); c.unit.NotesValues {
		c.forms = forms{map[typed.ID]func(*typed.Builder){}, map[typed.ID]*plan.TypedValue{}, map[typed.ID][]exec.Expr{}}
	}
	return func() {
		if c.unit.NotesValues = false; c.unit.Body == nil || !c.unit.MayBeInlined() {
			c.forms, c.unit.Body = forms{}, nil
		}
	}
}

// does notes the instructions that do what an action does, and returns the action.
func (c *compiler) does(a action, emit func(*typed.Builder)) action {
	if c.isTyped() {
		c.forms.actions[typed.IDOf(a)] = emit
	}
	return a
}

// noteValue is given what the unit has just compiled, and returns it.
func (c *compiler) noteValue(e exec.Expr) exec.Expr {
	if c.isTyped() {
		c.forms.values[typed.IDOf(e)] = c.unit.TypedValueOf(e)
	}
	return e
}

// yields notes the values that a step makes the function's only result, and returns the step.
func (c *compiler) yields(values []exec.Expr, step exec.Step) exec.Step {
	if c.isTyped() {
		c.forms.yields[typed.IDOf(step)] = values
	}
	return step
}

func (c *compiler) emitYield(b *typed.Builder, step exec.Step) {
	values, known := c.forms.yields[typed.IDOf(step)]
	if !known {
		b.Do(step)
		return
	}
	for i, v := range values {
		c.typedValue(v).Emit(b, len(c.def.Args)+i)
	}
	b.HasRow()
}

func (c *compiler) typedValue(e exec.Expr) *plan.TypedValue {
	if v := c.forms.values[typed.IDOf(e)]; v != nil {
		return v
	}
	return plan.Untyped(e)
}

func (c *compiler) emit(b *typed.Builder, a action) {
	if emit := c.forms.actions[typed.IDOf(a)]; emit != nil {
		emit(b)
	} else {
		b.Act(a)
	}
}

// program returns an action that does the same as one program. It is for the body of a function, a loop or a handler.
func (c *compiler) program(a action) action {
	if c.forms.actions[typed.IDOf(a)] == nil {
		return a
	}
	var b typed.Builder
	c.emit(&b, a)
	return b.Program().Run
}

func (c *compiler) sequence(actions []action) action {
	if len(actions) == 1 {
		return actions[0]
	} else if c.late {
		return c.rest.sequence(actions)
	}
	return c.does(sequence(actions), func(b *typed.Builder) {
		for _, a := range actions {
			b.Spend(statementWork)
			c.emit(b, a)
		}
	})
}

func (c *compiler) choose(branches []branch, otherwise action) action {
	return c.does(choose(branches, otherwise), func(b *typed.Builder) {
		var end typed.Label
		for i, branch := range branches {
			var next typed.Label
			b.Spend(statementWork)
			c.typedValue(branch.test).EmitTest(b, &next)
			if c.emit(b, branch.body); otherwise != nil || i < len(branches)-1 {
				b.Jump(&end)
			}
			b.Place(&next)
		}
		if otherwise != nil {
			c.emit(b, otherwise)
		}
		b.Place(&end)
	})
}

// inlining describes an action that runs a statement, and then conclude. withRow compiles what that does beside setting
// FOUND, if there is a row. It is nil if the rows are discarded. If there is none, conclude does no more than to clear some variables, unless those are nil.
func (c *compiler) inlining(a action, s *plan.Statement, t tally, conclude action, withRow func(*typed.Builder), cleared []*variable) action {
	if !s.Inlines(true) || t != setsFoundToo || !s.Typed() && withRow != nil {
		return a
	}
	return c.does(a, func(b *typed.Builder) {
		switch {
		case !s.Inlines(b.IsFlat()):
			b.Act(a)
		case !s.Typed():
			s.EmitAll(b, nil)
			b.Act(conclude)
		default:
			s.Emit(b, func(none *typed.Label) {
				var end typed.Label
				if b.Found(c.found, c.rowCount, 1); withRow != nil {
					withRow(b)
				}
				b.Jump(&end)
				if b.Place(none); cleared == nil {
					b.Act(conclude)
				} else {
					b.Found(c.found, c.rowCount, 0)
				}
				for _, v := range cleared {
					b.Move(v.slot, b.Constant(types.Null))
				}
				b.Place(&end)
			})
		}
	})
}

// prefetching is prefetch, which a flat program leaves out.
func (c *compiler) prefetching(lookups []*plan.Lookup) action {
	a := prefetch(lookups)
	return c.does(a, func(b *typed.Builder) {
		if !b.IsFlat() {
			b.Act(a)
		}
	})
}

// noteBody describes a function of PL/pgSQL. end follows its statements, and only does finish, unless it mustReturn and has not.
func (c *compiler) noteBody(block action, end func(*exec.Frame, signal), finish exec.Step, mustReturn bool) {
	if !c.isTyped() {
		return
	}
	c.unit.Body = func(b *typed.Builder) {
		b.Move(c.found, b.Constant(types.NewBool(false)))
		b.Move(c.rowCount, b.Constant(types.NewInt(0)))
		b.Body(func() {
			if c.emit(b, block); mustReturn {
				b.Do(func(f *exec.Frame) bool {
					end(f, proceed)
					return true
				})
			}
		})
		if !mustReturn {
			c.emitYield(b, finish)
		}
	}
}

// noteSQLBody describes a function in plain SQL. Each step runs a statement, and gives its first row to the yield at the same place, unless that is nil.
func (c *compiler) noteSQLBody(steps []exec.Step, statements []*plan.Statement, yields []exec.Step) {
	if !c.isTyped() || len(statements) != len(steps) || c.def.Set {
		return
	}
	c.unit.Body = func(b *typed.Builder) {
		for i, s := range statements {
			switch {
			case !s.Inlines(true) || !s.Typed() && yields[i] != nil:
				b.Do(steps[i])
			case yields[i] == nil:
				s.EmitAll(b, nil)
			default:
				s.EmitAll(b, func(*typed.Label) { c.emitYield(b, yields[i]) })
			}
		}
	}
}

// isPlain reports whether setting the variable only writes its slot.
func (v *variable) isPlain() bool { return v.check == nil && !v.notNull }

// clearedWithoutRow returns the targets, if all that store does without a row is to write NULL to their slots.
func (st *storer) clearedWithoutRow(strict bool) []*variable {
	if strict || st.record != nil || slices.ContainsFunc(st.targets, func(v *variable) bool { return !v.isPlain() }) {
		return nil
	}
	return st.targets
}

// storing is storer.store, with a row.
func (c *compiler) storing(st *storer) func(*typed.Builder) {
	return func(b *typed.Builder) {
		for _, v := range st.targets {
			if st.record != nil || !v.isPlain() {
				b.Act(func(f *exec.Frame) signal {
					st.store(f, true)
					return proceed
				})
				return
			}
		}
		for i, v := range st.targets {
			c.typedValue(st.values[i]).Emit(b, v.slot)
		}
		if st.record != nil { // It has no fields.
			b.Move(st.record.slot, b.Constant(st.shape))
		}
	}
}

// returnValue compiles RETURN with one value.
func (c *compiler) returnValue() action {
	result, whole := len(c.def.Args), c.triggersNewRow()
	value := c.valueUntil(c.def.Results[0].Type, ";")
	yield := c.yield([]exec.Expr{value})
	return c.does(func(f *exec.Frame) signal {
		yield(f)
		return returned
	}, func(b *typed.Builder) {
		if whole != nil {
			b.Move(result, typed.Operand(whole.slot)) // See plan.TriggerRows.
		} else {
			c.typedValue(value).Emit(b, result)
		}
		b.HasRow()
		b.Return(returned)
	})
}

// triggersNewRow returns the variable NEW of a trigger, if the text ahead is just that.
func (c *compiler) triggersNewRow() *variable {
	ahead := c.scanner
	if v, _ := c.find([]string{"new"}); v != nil && v.ofTrigger && v.slot == c.unit.Trigger.New && ahead.accept("new") && ahead.at(";") {
		return v
	}
	return nil
}
