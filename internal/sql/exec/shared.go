package exec

import (
	"iter"
	"math"
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
)

// Shared is a result that is computed when it is first needed, and then read any number of times.
type Shared struct {
	// state holds the buffer of its rows. maker holds the coroutine that makes them, if they are made on demand.
	state, maker int
	fill         Step
	slots        []int
}

// NewShared shares the slots of input's rows.
func NewShared(layout *Layout, input Source, slots []int) *Shared {
	s := &Shared{state: layout.NewState(), maker: layout.NewState(), slots: slots}
	s.fill = input(func(f *Frame) bool {
		b := f.State[s.state].(*buffer)
		b.add(f)
		m, onDemand := f.State[s.maker].(*maker)
		return !onDemand || b.rows < m.wanted || m.yield(struct{}{})
	})
	return s
}

// Fill computes the result, or what is left of it.
func (s *Shared) Fill(f *Frame) {
	if m, ok := f.State[s.maker].(*maker); ok {
		m.run(f, math.MaxInt)
	} else if f.State[s.state] == nil {
		f.State[s.state] = &buffer{slots: s.slots}
		f.complete(s.state, s.fill)
	}
}

// Forget drops the result, because a value on which it depends has changed, or its statement is ending.
func (s *Shared) Forget(f *Frame) {
	if m, ok := f.State[s.maker].(*maker); ok {
		m.end(f)
		f.State[s.maker] = nil
	}
	if b, ok := f.State[s.state].(*buffer); ok {
		b.reset(f)
		f.State[s.state] = nil
	}
}

// Rows produces the result in the slots from first on. All of it is computed before the first row is given.
func (s *Shared) Rows(first int) Source {
	return func(next Step) Step {
		return func(f *Frame) bool {
			s.Fill(f)
			b := f.State[s.state].(*buffer)
			for i := range b.rows {
				if b.copyTo(f, first, i); !next(f) {
					return false
				}
			}
			return true
		}
	}
}

// RowsOnDemand is Rows, but each row is made only when the first of its readers comes to it. The statement must end with
// Forget, however it ends.
func (s *Shared) RowsOnDemand(first int) Source {
	return func(next Step) Step {
		return func(f *Frame) bool {
			for i := 0; s.loadOnDemand(f, first, i); i++ {
				if !next(f) {
					return false
				}
			}
			return true
		}
	}
}

// loadOnDemand puts a row in the slots from first on, and reports whether there is one. Those before it must have been asked for.
func (s *Shared) loadOnDemand(f *Frame, first, i int) bool {
	if f.State[s.state] == nil {
		f.State[s.state] = &buffer{slots: s.slots}
		f.State[s.maker] = newMaker(f, s.fill)
		f.charge(suspendedBytes)
	}
	b := f.State[s.state].(*buffer)
	if m, onDemand := f.State[s.maker].(*maker); onDemand && i == b.rows {
		m.run(f, i+1)
	}
	if i >= b.rows {
		return false
	}
	b.copyTo(f, first, i)
	return true
}

// copyTo puts a row in the slots from first on.
func (b *buffer) copyTo(f *Frame, first, i int) {
	f.Spend(builtin.TickWork + len(b.slots))
	copy(f.Slots[first:], b.row(i))
}

// maker is a coroutine that makes the rows of a Shared, in the frame of their statement.
//
// Like an OpenQuery it stops only between two rows, where none of its functions is under way, so it holds no savepoint
// and no Mark. Unlike one, it may go on at any depth, since its reader may be the argument of a call.
type maker struct {
	// resume is nil once it has ended.
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// wanted is the number of rows at which it is to stop.
	wanted int
	// frames are those of the streams that it is reading, while it is suspended.
	frames []*Frame
	// stack is what has been charged for the stack of its calls.
	stack int
	// err has ended it. A row may be half written, so no later reader may take that for the end of the rows.
	err error
}

func newMaker(f *Frame, fill Step) *maker {
	m := new(maker)
	m.resume, m.stop = iter.Pull(func(yield func(struct{}) bool) {
		m.yield = yield
		m.err = fail.Try(func() { fill(f) })
	})
	return m
}

// run goes on until there are so many rows, or no more.
func (m *maker) run(f *Frame, rows int) {
	if m.resume != nil {
		m.wanted = rows
		depth := m.attach(f)
		var suspended bool
		stack := f.stackGrownBy(f.frames[depth-1], func() { _, suspended = m.resume() })
		if suspended {
			m.frames = slices.Clone(f.frames[depth:f.depth])
			f.frames, f.depth = slices.Delete(f.frames, depth, f.depth), depth
			more := max(stack-m.stack, 0)
			m.stack += more
			f.charge(more)
		} else {
			m.resume = nil
		}
	}
	fail.If(m.err)
}

// attach puts its frames on top of the Run's, and returns the depth below them.
func (m *maker) attach(f *Frame) (depth int) {
	depth = f.depth
	f.frames, f.depth = slices.Insert(f.frames, depth, m.frames...), depth+len(m.frames)
	m.frames = nil
	return depth
}

// end stops it as a LIMIT would. It raises nothing, since another error may be on its way.
func (m *maker) end(f *Frame) {
	if m.resume != nil {
		depth := m.attach(f)
		m.stop()
		for f.depth > depth {
			f.Pop()
		}
	}
	f.charge(-suspendedBytes - m.stack)
}
