package plan

import (
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// This file has the instructions that only flat programs have: those of calls, and of several rows.

// maxInlinedBytes is the memory of a function of about 200 statements. An adjudicator makes flat programs while all commits wait.
const maxInlinedBytes = 1 << 20

// MayBeInlined reports whether a function that has been compiled is small enough to keep its Body.
func (u *Unit) MayBeInlined() bool { return u.Trigger == nil && u.Memory() <= maxInlinedBytes }

// inlining returns a function that has just been compiled as a part for flat programs, or nil.
func (r *Routine) inlining() *typed.Function {
	def, body := r.Def, r.unit.Body
	if body == nil || r.build != nil || len(def.Settings) > 0 || def.ReturnsDomain() {
		return nil
	}
	fn := &typed.Function{Layout: &r.unit.Layout, Emit: body, Args: len(def.Args), Strict: def.Strict, Stable: volatility(def) != builtin.Volatile}
	if def.SecurityDefiner {
		fn.Owner = new(r.schema.Actor(def.Owner))
	}
	if def.Set { // Its one result is all of its rows, end to end.
		fn.Emit = func(b *typed.Builder) {
			body(b)
			b.Do(func(f *exec.Frame) bool {
				f.Slots[len(def.Args)] = types.NewArray(f.Result)
				return true
			})
		}
	}
	return fn
}

// inlines reports whether a call can be made a part of the program. A plan's functions have all been compiled before it is made flat.
func (m emitter) inlines(r *Routine, g *guard) bool {
	return m.IsFlat() && r.compiled.Load() && m.Inlines(r.inlined) && m.Passes(g.check)
}

// call puts some results of a function in the slots from first on.
func (m emitter) call(r *Routine, args []*expr, first, results int) {
	m.Call(r.inlined, func(i int) typed.Operand {
		own := m
		return own.operand(args[i])
	}, first, results)
}

// returningSet is the source of a user's set-returning function, whose rows come in the slots from first on.
func (u *Unit) returningSet(c *call, g *guard, first int, invoke func(*exec.Frame, exec.Taker) *exec.Frame) emitRow {
	width, rest := len(c.routine.Def.Results), u.NewSlots(1)
	collect := func(f *exec.Frame) bool {
		callee := invoke(f, nil)
		f.Slots[rest] = types.NewArray(callee.Result)
		f.Pop()
		return true
	}
	next := func(f *exec.Frame) bool {
		if f.Slots[rest].IsNull() {
			return false
		}
		rows := f.Slots[rest].Array()
		if len(rows) == 0 {
			return false
		}
		copy(f.Slots[first:], rows[:width])
		f.Slots[rest] = types.NewArray(rows[width:])
		return true
	}
	return func(m emitter, none *typed.Label) {
		if m.inlines(c.routine, g) {
			m.call(c.routine, c.args, rest, 1)
		} else {
			m.Do(collect)
		}
		turn := m.BeginTurn()
		m.Step(next, none)
		none.Loop(turn)
	}
}

// maxListedRows bounds the VALUES that have instructions, which find their next row by going through all.
const maxListedRows = 16

// listing is exec.Values for several rows.
func (u *Unit) listing(first int, rows [][]*expr) emitRow {
	counter := u.NewSlots(1)
	return func(m emitter, none *typed.Label) {
		number := func(n int) typed.Operand { return m.Constant(types.NewInt(int64(n))) }
		m.Move(counter, number(0))
		turn := m.BeginTurn()
		var made typed.Label
		for n, row := range rows {
			var later typed.Label
			m.JumpOnCompare(&later, ^typed.Equal, typed.Operand(counter), number(n))
			assigning(first, row)(m, none)
			m.Move(counter, number(n+1))
			m.Jump(&made)
			m.Place(&later)
		}
		m.Jump(none)
		m.Place(&made)
		none.Loop(turn)
	}
}
