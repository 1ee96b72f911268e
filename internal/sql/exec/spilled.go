package exec

import (
	"slices"

	"tidewater/internal/sql/types"
)

// setAside takes the current row, which would begin another group, if the groups so far have used up their allowance.
// Those go on as they are. The rows of all others are sorted, and then grouped one group at a time.
func (g *Group) setAside(f *Frame, s *groups) bool {
	if s.rest == nil {
		if g.Reads == nil || !s.allowed.isPassedBy(f, s.bytes) {
			return false
		}
		by := make([]SortKey, len(g.Keys))
		for i, slot := range g.Keys {
			by[i].Column = slices.Index(g.Reads, slot)
		}
		s.rest = newSorter(g.Reads, by)
	}
	s.rest.add(f)
	return true
}

// emitRest follows emit, and passes on the groups of the rows that were set aside.
func (g *Group) emitRest(f *Frame, s *groups, next Step) bool {
	if s.rest == nil {
		return true
	}
	inOrder := *g
	inOrder.Sorted, inOrder.Carry, s.slots, s.numbers = true, g.Reads, g.Reads, nil
	return s.rest.replay(f, func(f *Frame) bool { return inOrder.take(f, s, next) }) && inOrder.emit(f, s, next)
}

func (s *groups) close(f *Frame) {
	if s.rest != nil {
		s.rest.close(f)
	}
	for i := range s.accumulators {
		if set, ok := s.accumulators[i].Accumulator.(*orderedSet); ok {
			set.close(f)
		}
	}
}

// emitSpilled has only one partition in memory at a time.
func (w *Window) emitSpilled(f *Frame, rows *sorter, next Step) bool {
	current, order := &buffer{slots: w.Carry}, []int32{}
	flush := func() bool {
		more := w.emit(f, &partition{rows: current, order: order}, next)
		current.reset(f)
		order = order[:0]
		return more
	}
	return rows.each(f, func(row []types.Value) bool {
		if current.rows > 0 && compareRows(current.row(0), row, w.Partition) != 0 && !flush() {
			return false
		}
		order = append(order, int32(current.rows))
		current.put(f, row)
		current.add(f)
		return true
	}) && flush()
}

// InOrder is Apply for an input that gives each partition's rows together, so that only those need be kept.
func (w *Window) InOrder(layout *Layout, input Source) Source {
	type rows struct{ partition, latest buffer }
	state := layout.NewState()
	return func(next Step) Step {
		flush := func(f *Frame, b *buffer) bool {
			defer b.reset(f)
			return w.emit(f, &partition{rows: b, order: b.sorted(f, w.Order)}, next)
		}
		fill := input(func(f *Frame) bool {
			s, more := f.State[state].(*rows), true
			if s.latest.add(f); s.partition.rows > 0 && compareRows(s.partition.row(0), s.latest.row(0), w.Partition) != 0 {
				more = flush(f, &s.partition)
				s.latest.load(f, 0)
			}
			s.partition.add(f)
			s.latest.reset(f)
			return more
		})
		return func(f *Frame) bool {
			s := &rows{buffer{slots: w.Carry}, buffer{slots: w.Carry}}
			f.State[state] = s
			return fill(f) && flush(f, &s.partition)
		}
	}
}
