package exec

import (
	"bytes"
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/types"
)

// grows reports whether a group may take more memory with each of its rows.
func (g *Group) grows() bool {
	return slices.ContainsFunc(g.Aggregates, func(a *Aggregate) bool { return a.Collects || a.Distinct || a.WithinGroup || a.Order != nil })
}

// setAside takes the current row, which needs more memory, if the groups so far have used up their allowance.
// Such rows are sorted, and then added to one group at a time.
func (g *Group) setAside(f *Frame, s *groups) bool {
	if s.rest == nil {
		if g.Reads == nil || !s.allowed.isPassedBy(f, s.bytes+s.grown) {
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

// emitAll follows the last row.
func (g *Group) emitAll(f *Frame, s *groups, next Step) bool {
	if g.grows() {
		return g.emitRest(f, s, next) && g.emit(f, s, next)
	}
	return g.emit(f, s, next) && g.emitRest(f, s, next) // The groups in memory are complete.
}

// emitRest passes on the groups that have rows which were set aside.
func (g *Group) emitRest(f *Frame, s *groups, next Step) bool {
	if s.rest == nil {
		return true
	}
	one := &groups{buffer: buffer{slots: g.Carry}}
	defer one.close(f)
	return s.rest.each(f, func(row []types.Value) bool {
		f.Spend(builtin.TickWork + aggregateWork*len(g.Aggregates))
		s.rest.put(f, row)
		if key := f.slotsKey(g.Keys); !bytes.Equal(key, one.key) {
			if one.key = append(one.key[:0], key...); !g.emit(f, one, next) {
				return false
			}
			s.rest.put(f, row)
			g.resume(f, s, one)
			s.rest.put(f, row)
		}
		g.add(f, one, one.accumulators)
		return true
	}) && g.emit(f, one, next)
}

// resume opens the group of one's key, and moves there what it has had in memory.
func (g *Group) resume(f *Frame, s, one *groups) {
	n, begun := s.numbers[string(one.key)]
	if !begun {
		g.open(f, one)
		return
	}
	s.load(f, n)
	one.add(f)
	one.accumulators = append(one.accumulators, g.accumulatorsOf(s, n)...)
	clear(g.accumulatorsOf(s, n))
}

func (s *groups) close(f *Frame) {
	if s.rest != nil {
		s.rest.close(f)
	}
	s.forget(f)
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
			defer s.partition.reset(f)
			return fill(f) && flush(f, &s.partition)
		}
	}
}
