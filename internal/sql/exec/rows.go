package exec

import (
	"math"
	"slices"

	"tidewater/internal/base/governor"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// OneRow is the Source of one row without columns.
func OneRow(next Step) Step { return next }

// Filter passes on the rows for which test is true.
func Filter(input Source, test Step) Source {
	return func(next Step) Step {
		return input(func(f *Frame) bool { return !test(f) || next(f) })
	}
}

// Assign returns the step that evaluates exprs into the slots from first on, and then calls next.
func Assign(first int, exprs []Expr, next Step) Step {
	if len(exprs) == 1 {
		e := exprs[0]
		return func(f *Frame) bool {
			f.Slots[first] = e(f)
			return next(f)
		}
	}
	return func(f *Frame) bool {
		for i, e := range exprs {
			f.Slots[first+i] = e(f)
		}
		return next(f)
	}
}

// Project evaluates exprs for each row, into the slots from first on.
func Project(input Source, first int, exprs []Expr) Source {
	return func(next Step) Step { return input(Assign(first, exprs, next)) }
}

// Values produces a row for each list of expressions.
func Values(first int, rows [][]Expr) Source {
	return func(next Step) Step {
		return func(f *Frame) bool {
			for _, row := range rows {
				f.Tick()
				for i, e := range row {
					f.Slots[first+i] = e(f)
				}
				if !next(f) {
					return false
				}
			}
			return true
		}
	}
}

// Concat produces the rows of a, and then those of b.
func Concat(a, b Source) Source {
	return func(next Step) Step {
		first, second := a(next), b(next)
		return func(f *Frame) bool {
			f.Tick()
			return first(f) && second(f)
		}
	}
}

// Either produces the rows of a if test holds when they are wanted, and otherwise those of b.
func Either(test func() bool, a, b Source) Source {
	return func(next Step) Step {
		first, second := a(next), b(next)
		return func(f *Frame) bool {
			if test() {
				return first(f)
			}
			return second(f)
		}
	}
}

// AtFirst produces the rows of a the first so many times that they are wanted in a statement, and then those of b.
func AtFirst(layout *Layout, times *float64, a, b Source) Source {
	state := layout.NewState()
	return func(next Step) Step {
		first, later := a(next), b(next)
		return func(f *Frame) bool {
			if f.State[state] == nil {
				f.State[state] = new(*times)
			}
			if left := f.State[state].(*float64); *left > 0 {
				*left--
				return first(f)
			}
			return later(f)
		}
	}
}

// Nest produces the rows of inner for each row of outer.
func Nest(outer, inner Source) Source {
	return func(next Step) Step { return outer(inner(next)) }
}

// OrNulls produces the rows of input, or one row with NULL in the slots if there are none.
func OrNulls(layout *Layout, input Source, slots []int) Source {
	matched := layout.NewSlots(1)
	return func(next Step) Step {
		run := input(func(f *Frame) bool {
			f.Slots[matched] = types.NewBool(true)
			return next(f)
		})
		return func(f *Frame) bool {
			f.Slots[matched] = types.Null
			if more := run(f); !more || f.Slots[matched].Bool() {
				return more
			}
			for _, slot := range slots {
				f.Slots[slot] = types.Null
			}
			return next(f)
		}
	}
}

// Limit is a LIMIT and an OFFSET, either of which may be nil.
type Limit struct {
	Count, Offset Expr
	// WritesBetween is set if rows which are Rewritten are left out between a sort and the limit. It reports whether the
	// statement itself may write while those rows pass.
	WritesBetween func() bool
	// slot holds the rows still to skip, then those still to pass, then whether next wanted more.
	slot int
}

// NewLimit returns a limit.
func NewLimit(layout *Layout, count, offset Expr) *Limit {
	return &Limit{Count: count, Offset: offset, slot: layout.NewSlots(3)}
}

// Wanted returns how many more rows the limit will take from its running input, or 0 for very many.
func (l *Limit) Wanted(f *Frame) int {
	skip, pass := f.Slots[l.slot].Int(), f.Slots[l.slot+1].Int()
	if max(skip, pass) > math.MaxInt32 {
		return 0
	}
	return int(skip + pass)
}

// Apply limits input.
func (l *Limit) Apply(input Source) Source {
	return func(next Step) Step {
		run := input(func(f *Frame) bool {
			state := f.Slots[l.slot:]
			if skip := state[0].Int(); skip > 0 {
				state[0] = types.NewInt(skip - 1)
				return true
			}
			state[1] = types.NewInt(state[1].Int() - 1)
			state[2] = types.NewBool(next(f))
			return state[2].Bool() && state[1].Int() > 0
		})
		return func(f *Frame) bool {
			if l.Begin(f) {
				run(f)
			}
			return f.Slots[l.slot+2].Bool()
		}
	}
}

// Begin evaluates the limit, and reports whether any row is wanted.
func (l *Limit) Begin(f *Frame) bool {
	state := f.Slots[l.slot:]
	state[0], state[1], state[2] = evalCount(f, l.Offset, 0), evalCount(f, l.Count, math.MaxInt64), types.NewBool(true)
	switch {
	case state[0].Int() < 0:
		fail.With("2201X", "OFFSET must not be negative")
	case state[1].Int() < 0:
		fail.With("2201W", "LIMIT must not be negative")
	}
	return state[1].Int() > 0
}

// PassesFirst follows Begin, and reports whether there is no row to skip.
func (l *Limit) PassesFirst(f *Frame) bool { return f.Slots[l.slot].Int() == 0 }

func evalCount(f *Frame, e Expr, absent int64) types.Value {
	if e != nil {
		if v := e(f); !v.IsNull() {
			return v
		}
	}
	return types.NewInt(absent)
}

// buffer keeps copies of some slots, a row at a time, within the memory budget.
type buffer struct {
	slots  []int
	values []types.Value
	rows   int
	bytes  int
}

// A buffer begins with room for a few rows, since most never have more. It doubles until it has maxDoubled values.
const firstRows, maxFirstValues, maxDoubled = 4, 32, 16 << 10

func (b *buffer) add(f *Frame) {
	if b.values == nil {
		b.values = make([]types.Value, 0, min(firstRows*len(b.slots), maxFirstValues))
	}
	if cap(b.values)-len(b.values) < len(b.slots) && len(b.values) < maxDoubled {
		b.values = slices.Grow(b.values, len(b.values)+len(b.slots)) // append would copy them five times over.
	}
	b.values = governor.Grow(b.values, len(b.slots))
	size := 1
	for _, slot := range b.slots {
		b.values = append(b.values, f.Slots[slot])
		size += f.Slots[slot].Size()
	}
	b.rows++
	b.charge(f, size)
}

func (b *buffer) charge(f *Frame, bytes int) {
	b.bytes += bytes
	f.charge(bytes)
	f.Handle(bytes)
}

func (b *buffer) row(i int) []types.Value { return b.values[i*len(b.slots):][:len(b.slots)] }

// load puts a row back in its slots.
func (b *buffer) load(f *Frame, i int) { b.put(f, b.row(i)) }

func (b *buffer) put(f *Frame, row []types.Value) {
	f.Spend(2 * len(b.slots))
	for j, v := range row {
		f.Slots[b.slots[j]] = v
	}
}

func (b *buffer) replay(f *Frame, next Step) bool {
	for i := range b.rows {
		f.Tick()
		b.load(f, i)
		if !next(f) {
			return false
		}
	}
	return true
}

func (b *buffer) reset(f *Frame) {
	b.charge(f, -b.bytes)
	b.values, b.rows = b.values[:0], 0
}

// Materialize runs input to its end before it passes on any row.
func Materialize(layout *Layout, input Source, slots []int) Source {
	state := layout.NewState()
	return func(next Step) Step {
		fill := input(func(f *Frame) bool {
			f.State[state].(*buffer).add(f)
			return true
		})
		return func(f *Frame) bool {
			b := &buffer{slots: slots}
			f.State[state] = b
			f.drain(layout, fill)
			more := b.replay(f, next)
			b.reset(f)
			f.State[state] = nil
			return more
		}
	}
}

// Recursion is a recursive query: each round reads the rows that the round before it made.
type Recursion struct{ state int }

type rounds struct{ previous, current buffer }

// NewRecursion returns a recursion.
func NewRecursion(layout *Layout) Recursion { return Recursion{layout.NewState()} }

// Previous produces the last round's rows in the slots from first on.
func (r Recursion) Previous(first int) Source {
	return func(next Step) Step {
		return func(f *Frame) bool {
			b := &f.State[r.state].(*rounds).previous
			for i := range b.rows {
				f.Spend(builtin.TickWork + len(b.slots))
				copy(f.Slots[first:], b.row(i))
				if !next(f) {
					return false
				}
			}
			return true
		}
	}
}

// Rounds produces the rows of start, and then those of round for as long as Keep finds any.
func (r Recursion) Rounds(start, round Source, slots []int) Source {
	return func(next Step) Step {
		first, again := start(next), round(next)
		return func(f *Frame) bool {
			s := &rounds{buffer{slots: slots}, buffer{slots: slots}}
			f.State[r.state] = s
			more := first(f)
			for more && s.current.rows > 0 {
				s.previous.reset(f)
				s.previous, s.current = s.current, s.previous
				more = again(f)
			}
			s.previous.reset(f)
			s.current.reset(f)
			return more
		}
	}
}

// Keep saves the current row for the next round.
func (r Recursion) Keep(f *Frame) bool {
	f.State[r.state].(*rounds).current.add(f)
	return true
}
