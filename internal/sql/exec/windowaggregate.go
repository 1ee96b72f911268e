package exec

import (
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// running is an aggregate of some rows of a partition.
type running struct {
	builtin.Accumulator
	rows   frameRows
	result types.Value
	// stateWork is for Run.accumulate.
	stateWork int
	args      []types.Value
}

// aggregate goes on from the previous row's frame if that has only grown. Otherwise it begins anew, unless the
// aggregate's states can be merged.
func (c *WindowCall) aggregate(f *Frame, p *partition, state *framing, frame frameRows) types.Value {
	r, added := &state.running, frame
	hasGrown := r.rows[0].start == frame[0].start && r.rows.count() == r.rows[0].count() && r.rows[0].end <= frame[0].end
	switch {
	case r.Accumulator == nil:
		r.Accumulator, r.args = c.Aggregate.Aggregate(), make([]types.Value, len(c.Aggregate.Args))
	case r.rows == frame:
		return r.result
	case hasGrown:
		added[0].start = r.rows[0].end
	case c.Aggregate.Merges():
		r.Accumulator, added = c.slide(f, p, state, frame), frameRows{}
	default:
		r.Accumulator, r.stateWork = c.Aggregate.Aggregate(), 0
	}
	for _, part := range added {
		c.addRows(f, p, r, r.Accumulator, part)
	}
	defer f.Interruptible(r.stateWork).End()
	r.rows, r.result = frame, f.Made(fail.Must(r.Result()))
	return r.result
}

func (c *WindowCall) addRows(f *Frame, p *partition, r *running, to builtin.Accumulator, rows rowSpan) {
	for n := rows.start; n < rows.end; n++ {
		f.Tick()
		row := p.row(n)
		for i := range r.args {
			r.args[i] = row[c.Inputs[i]]
			f.Handle(r.args[i].Size())
		}
		if row[c.Inputs[len(r.args)]].Bool() && !(c.Aggregate.Strict && hasNull(r.args)) {
			f.accumulate(c.Aggregate, to, &r.stateWork, r.args)
		}
	}
}

// sliding aggregates a span whose ends both move forward, in a few steps for each row however wide it is. It is a queue made of
// two stacks: rows join the newer part, and the older part has a state for each row with which the span may come to begin.
type sliding struct {
	// older[i] is the state of the i+1 rows before middle, and newer that of the rows from there up to end.
	older       []builtin.Partial
	newer       builtin.Merger
	middle, end int
	bytes       int
}

func (c *WindowCall) newMerger() builtin.Merger { return c.Aggregate.Aggregate().(builtin.Merger) }

func (c *WindowCall) slide(f *Frame, p *partition, state *framing, frame frameRows) builtin.Merger {
	if state.sliding == nil {
		state.sliding = new([len(frame)]sliding)
	}
	total := c.newMerger()
	for i, rows := range frame {
		s := &state.sliding[i]
		if rows.count() == 0 {
			continue
		}
		if rows.start >= s.middle || rows.start < s.middle-len(s.older) || rows.end < s.end {
			c.restack(f, p, &state.running, s, rows)
		}
		c.addRows(f, p, &state.running, s.newer, rowSpan{s.end, rows.end})
		s.end = rows.end
		mergeInto(f, total, s.older[s.middle-1-rows.start])
		mergeInto(f, total, s.newer.Partial())
	}
	return total
}

// restack makes all of a span the older part.
func (c *WindowCall) restack(f *Frame, p *partition, r *running, s *sliding, rows rowSpan) {
	f.charge(-s.bytes)
	p.bytes -= s.bytes
	*s = sliding{older: s.older[:0], newer: c.newMerger(), middle: rows.end, end: rows.end}
	for n := rows.end - 1; n >= rows.start; n-- {
		state := c.newMerger()
		if c.addRows(f, p, r, state, rowSpan{n, n + 1}); len(s.older) > 0 {
			mergeInto(f, state, s.older[len(s.older)-1])
		}
		partial := state.Partial()
		size := partial.Value.Size()
		s.older, s.bytes, p.bytes = append(s.older, partial), s.bytes+size, p.bytes+size
		f.charge(size)
	}
}

func mergeInto(f *Frame, state builtin.Merger, other builtin.Partial) {
	f.Spend(aggregateWork + other.Value.Size())
	fail.If(state.Merge(other))
}
