package exec

import (
	"bytes"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// accumulatorBytes estimates the state of one aggregate in one group.
const accumulatorBytes = 96

// aggregateWork is that of adding a small value to one.
const aggregateWork = 32

// Aggregate is one call of an aggregate function.
type Aggregate struct {
	Func *builtin.Func
	// Inputs are the arguments and then the values of Order. They are evaluated into Scratch.
	Inputs   []Expr
	Scratch  []int
	Order    []SortKey
	Filter   Expr
	Distinct bool
	// Collects says that the state grows with each input, as that of string_agg does.
	Collects bool
	// WithinGroup says that Func is a builtin.OrderedSet, with the Direct arguments. Its Inputs are those of Order.
	WithinGroup bool
	Direct      []Expr
	// Merged says that the Group's Summary has a state for it.
	Merged bool
	// Result is the slot of the result.
	Result int
}

// Group computes aggregates over the groups of its input.
//
// With each group's results it restores the Carry slots of the group's first row. So what follows
// needs no rewriting: an expression that is constant in a group is evaluated as on any other row.
type Group struct {
	// Keys are the slots to group by. With none there is one group, even of no rows.
	Keys       []int
	Carry      []int
	Aggregates []*Aggregate
	// Sorted says that the rows of a group arrive together, so that only one need be kept.
	Sorted bool
	// Sets is set if it has repeated the input's rows.
	Sets *GroupingSets
	// Summary is set if a row of the input may stand for many.
	Summary *Summary
	// Reads has all the slots of a row that it or any later step reads. Without those it cannot spill.
	Reads []int
}

type accumulator struct {
	builtin.Accumulator
	// waiting holds the inputs of an aggregate with DISTINCT or ORDER BY.
	waiting *waiting
	// largest is the size of the largest input, which an aggregate such as max may keep.
	largest int
	// stateWork is for Run.accumulate.
	stateWork int
}

type waiting struct {
	seen counts
	rows buffer
}

type groups struct {
	buffer
	numbers      map[string]int
	key          []byte
	accumulators []accumulator
	// grown is what the accumulators have taken beside bytes.
	grown int
	// rest has the rows for which there was no room.
	rest    *sorter
	allowed allowance
}

// Apply groups input.
func (g *Group) Apply(layout *Layout, input Source) Source {
	state := layout.NewState()
	return func(next Step) Step {
		fill := input(func(f *Frame) bool { return g.take(f, f.State[state].(*groups), next) })
		return func(f *Frame) bool {
			s := &groups{buffer: buffer{slots: g.Carry}}
			defer s.close(f)
			f.State[state] = s
			if len(g.Keys) == 0 {
				g.open(f, s)
			}
			more := true
			if g.Sorted {
				more = fill(f)
			} else {
				f.drain(layout, fill)
			}
			if g.Sets != nil && s.rows == 0 {
				g.openTotals(f, s)
			}
			more = more && g.emitAll(f, s, next)
			f.State[state] = nil
			return more
		}
	}
}

// take adds the current row to its group.
func (g *Group) take(f *Frame, s *groups, next Step) bool {
	n, more := g.find(f, s, next)
	f.Spend(aggregateWork * len(g.Aggregates))
	if more && n >= 0 {
		before := f.memory.charged - s.bytes
		g.add(f, s, g.accumulatorsOf(s, n))
		s.grown += f.memory.charged - s.bytes - before
	}
	return more
}

// find returns the number of the current row's group, or -1 if it has set the row aside.
func (g *Group) find(f *Frame, s *groups, next Step) (n int, more bool) {
	if len(g.Keys) == 0 {
		return 0, true
	}
	key := f.slotsKey(g.Keys)
	if g.Sorted {
		if bytes.Equal(key, s.key) {
			return 0, true
		}
		// Emitting overwrites slots that the input still needs, so they are saved around it.
		s.key = append(s.key[:0], key...)
		current := buffer{slots: g.Carry}
		current.add(f)
		more = g.emit(f, s, next)
		current.load(f, 0)
		current.reset(f)
		if more {
			g.open(f, s)
		}
		return 0, more
	}
	n, ok := s.numbers[string(key)]
	if (!ok || g.grows()) && g.setAside(f, s) {
		return -1, true
	}
	if !ok {
		if s.numbers == nil {
			s.numbers = map[string]int{}
		}
		n, s.numbers[string(key)] = s.rows, s.rows
		s.charge(f, len(key)+mapEntryBytes)
		g.open(f, s)
	}
	return n, true
}

func (g *Group) open(f *Frame, s *groups) {
	s.add(f)
	s.charge(f, accumulatorBytes*len(g.Aggregates))
	for _, a := range g.Aggregates {
		state := accumulator{Accumulator: a.Func.Aggregate()}
		if a.WithinGroup {
			state.Accumulator = &orderedSet{OrderedSet: state.Accumulator.(builtin.OrderedSet), rows: newSorter(a.Scratch, a.Order)}
		} else if a.Distinct || a.Order != nil {
			state.waiting = &waiting{rows: buffer{slots: a.Scratch}}
		}
		s.accumulators = append(s.accumulators, state)
	}
}

// emit passes on the groups so far, and forgets them.
func (g *Group) emit(f *Frame, s *groups, next Step) bool {
	more := true
	for n := 0; more && n < s.rows; n++ {
		f.Tick()
		group := g.accumulatorsOf(s, n)
		if len(group) > 0 && group[0].Accumulator == nil { // emitRest has taken it.
			continue
		}
		s.load(f, n)
		for i, a := range g.Aggregates {
			f.Slots[a.Result] = a.result(f, &group[i])
		}
		more = next(f)
	}
	s.forget(f)
	return more
}

func (g *Group) accumulatorsOf(s *groups, n int) []accumulator {
	return s.accumulators[n*len(g.Aggregates):][:len(g.Aggregates)]
}

// forget gives back all that the groups so far have taken, whether or not they have been read.
func (s *groups) forget(f *Frame) {
	for i := range s.accumulators {
		s.accumulators[i].release(f)
	}
	s.accumulators, s.grown = s.accumulators[:0], 0
	s.reset(f)
}

func (a *accumulator) release(f *Frame) {
	if set, ok := a.Accumulator.(*orderedSet); ok {
		set.close(f)
	} else if w := a.waiting; w != nil {
		a.waiting = nil
		f.charge(-w.rows.bytes - w.seen.bytes)
	}
}

func (a *Aggregate) add(f *Frame, s *groups, state *accumulator) {
	if a.Filter != nil && !a.Filter(f).Bool() {
		return
	}
	var args []types.Value
	for i, e := range a.Inputs {
		f.Slots[a.Scratch[i]] = e(f)
		f.Handle(f.Slots[a.Scratch[i]].Size())
	}
	if a.WithinGroup {
		if !a.Func.Strict || !f.Slots[a.Scratch[0]].IsNull() {
			state.Accumulator.(*orderedSet).add(f)
		}
		return
	}
	if n := len(a.Func.Args); n > 0 {
		args = f.Slots[a.Scratch[0]:][:n]
	}
	switch {
	case a.Func.Strict && hasNull(args):
	case a.Distinct && state.waiting.seen.add(f, f.slotsKey(a.Scratch[:len(args)]), 1) > 0:
	case a.Order != nil:
		state.waiting.rows.add(f)
	default:
		for _, arg := range args {
			if size := arg.Size(); a.Collects {
				s.charge(f, size)
			} else if size > max(state.largest, accumulatorBytes) {
				s.charge(f, size-state.largest)
				state.largest = size
			}
		}
		f.accumulate(a.Func, state.Accumulator, &state.stateWork, args)
	}
}

func (a *Aggregate) result(f *Frame, state *accumulator) types.Value {
	if a.WithinGroup {
		state.Accumulator.(*orderedSet).feed(f, a.Direct)
	} else if w := state.waiting; w != nil {
		for _, i := range w.rows.sorted(f, a.Order) {
			f.accumulate(a.Func, state.Accumulator, &state.stateWork, w.rows.row(int(i))[:len(a.Func.Args)])
		}
		state.release(f)
	}
	defer f.Interruptible(state.stateWork).End()
	return f.Made(fail.Must(state.Result()))
}
