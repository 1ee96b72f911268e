package exec

import (
	"tidewater/internal/base/governor"
	"tidewater/internal/sql/types"
)

// mapEntryBytes estimates what an entry of a Go map costs beside its key's bytes.
const mapEntryBytes = 64

// slotsKey returns bytes that are equal for rows that are not distinct. It uses the Run's key buffer.
func (f *Frame) slotsKey(slots []int) []byte {
	f.key = f.key[:0]
	for _, slot := range slots {
		f.key = types.AppendKey(f.key, f.Slots[slot])
	}
	f.Handle(len(f.key))
	return f.key
}

// Span returns the numbers of n slots from first on.
func Span(first, n int) []int {
	slots := make([]int, n)
	for i := range slots {
		slots[i] = first + i
	}
	return slots
}

// counts is a multiset of rows.
type counts struct {
	of    map[string]int
	bytes int
}

// add changes the count of key, and returns what it was before.
func (c *counts) add(f *Frame, key []byte, delta int) int {
	n, ok := c.of[string(key)]
	if !ok {
		if c.of == nil {
			c.of = map[string]int{}
		}
		c.bytes += len(key) + mapEntryBytes
		f.charge(len(key) + mapEntryBytes)
	}
	c.of[string(key)] = n + delta
	return n
}

// withCounts gives each execution of run an empty multiset in a state.
func withCounts(state int, run Step) Step {
	return func(f *Frame) bool {
		c := &counts{}
		f.State[state] = c
		more := run(f)
		f.charge(-c.bytes)
		f.State[state] = nil
		return more
	}
}

// Distinct passes on the first of the rows that agree in slots.
func Distinct(layout *Layout, input Source, slots []int) Source {
	state := layout.NewState()
	return func(next Step) Step {
		return withCounts(state, input(func(f *Frame) bool {
			return f.State[state].(*counts).add(f, f.slotsKey(slots), 1) > 0 || next(f)
		}))
	}
}

// Match is INTERSECT ALL, or EXCEPT ALL if matched is false. Both inputs put their rows in slots.
func Match(layout *Layout, left, right Source, slots []int, matched bool) Source {
	state := layout.NewState()
	return func(next Step) Step {
		fill := right(func(f *Frame) bool {
			f.State[state].(*counts).add(f, f.slotsKey(slots), 1)
			return true
		})
		probe := left(func(f *Frame) bool {
			c, key := f.State[state].(*counts), f.slotsKey(slots)
			found := c.of[string(key)] > 0 && c.add(f, key, -1) > 0
			return found != matched || next(f)
		})
		return withCounts(state, func(f *Frame) bool { return fill(f) && probe(f) })
	}
}

// Hash is the inner side of a hash join, or of a correlated subquery that no key serves.
type Hash struct {
	// Input's rows are in Slots. Those are produced whose Build equals Probe.
	Input        Source
	Slots        []int
	Build, Probe []Expr
	// Lazy answers the first probe by running Input, and builds the table only for a second. There
	// are no statistics, and this keeps a join with one outer row from hashing a large table.
	Lazy bool

	state int
}

type hashTable struct {
	buffer
	// chains has the first and last row with each key, and links the next after each, or 0.
	chains map[string][2]int32
	links  []int32
	// probe is the key of a first, lazy probe.
	probe string
}

// Source returns the source of the rows that match one probe.
func (h *Hash) Source(layout *Layout) Source {
	h.state = layout.NewState()
	scratch := Span(layout.NewSlots(len(h.Build)), len(h.Build))
	keyOf := func(f *Frame, exprs []Expr) ([]byte, bool) {
		for i, e := range exprs {
			if f.Slots[scratch[i]] = e(f); f.Slots[scratch[i]].IsNull() {
				return nil, false
			}
		}
		return f.slotsKey(scratch), true
	}
	return func(next Step) Step {
		run := h.Input(func(f *Frame) bool {
			t := f.State[h.state].(*hashTable)
			key, ok := keyOf(f, h.Build)
			if t.chains == nil {
				return !ok || string(key) != t.probe || next(f)
			}
			if ok {
				t.insert(f, key)
			}
			return true
		})
		build := func(f *Frame) bool {
			f.complete(h.state, run)
			return true
		}
		return func(f *Frame) bool {
			t, _ := f.State[h.state].(*hashTable)
			if t == nil {
				t = &hashTable{buffer: buffer{slots: h.Slots}}
				f.State[h.state] = t
				if h.Lazy {
					key, ok := keyOf(f, h.Probe)
					t.probe = string(key)
					return !ok || run(f)
				}
			}
			if t.chains == nil {
				t.chains = map[string][2]int32{}
				f.drain(layout, build)
			}
			key, ok := keyOf(f, h.Probe)
			return !ok || t.matches(f, key, next)
		}
	}
}

// Forget drops the table, because a value on which Input depends has changed.
func (h *Hash) Forget(f *Frame) {
	if t, ok := f.State[h.state].(*hashTable); ok {
		t.reset(f)
		f.State[h.state] = nil
	}
}

func (t *hashTable) insert(f *Frame, key []byte) {
	row := int32(t.rows)
	t.add(f)
	t.links = append(t.links, 0)
	chain, ok := t.chains[string(key)]
	if ok {
		t.links[chain[1]] = row
	} else {
		chain[0] = row
		t.charge(f, len(key)+mapEntryBytes)
	}
	t.chains[string(key)] = [2]int32{chain[0], row}
}

func (t *hashTable) matches(f *Frame, key []byte, next Step) bool {
	chain, ok := t.chains[string(key)]
	for row := chain[0]; ok; row, ok = t.links[row], row != chain[1] {
		f.Tick()
		t.load(f, int(row))
		if !next(f) {
			return false
		}
	}
	return true
}

// Set is the values of a subquery that depends on no outer row, computed once for IN.
type Set struct {
	state int
	fill  Step
}

type members struct {
	counts
	values []types.Value
	null   bool
}

// NewSet returns the set of value over the rows of input.
func NewSet(layout *Layout, input Source, value Expr) *Set {
	s := &Set{state: layout.NewState()}
	s.fill = input(func(f *Frame) bool {
		m, v := f.State[s.state].(*members), value(f)
		if f.key = types.AppendKey(f.key[:0], v); m.add(f, f.key, 1) == 0 {
			m.values, m.null = append(governor.Grow(m.values, 1), v), m.null || v.IsNull()
			f.charge(v.Size())
		}
		return true
	})
	return s
}

func (s *Set) members(f *Frame) *members {
	if f.State[s.state] == nil {
		f.State[s.state] = &members{}
		f.complete(s.state, s.fill)
	}
	return f.State[s.state].(*members)
}

// Array returns the members.
func (s *Set) Array(f *Frame) types.Value { return types.NewArray(s.members(f).values) }

// Contains returns the value of v IN (the set).
func (s *Set) Contains(f *Frame, v types.Value) types.Value {
	m := s.members(f)
	if len(m.values) == 0 {
		return types.NewBool(false)
	}
	f.key = types.AppendKey(f.key[:0], v)
	f.Handle(len(f.key))
	found := m.of[string(f.key)] > 0
	if v.IsNull() || !found && m.null {
		return types.Null
	}
	return types.NewBool(found)
}

// Once evaluates e at most once in a statement.
func Once(layout *Layout, e Expr) Expr {
	state, slot := layout.NewState(), layout.NewLastingSlots(1)
	return func(f *Frame) types.Value {
		if f.State[state] == nil {
			f.Slots[slot] = e(f)
			f.State[state] = true
		}
		return f.Slots[slot]
	}
}

// Collect returns an array of value over the rows of input.
func Collect(layout *Layout, input Source, value int) Expr {
	shared := NewShared(layout, input, []int{value})
	return func(f *Frame) types.Value {
		shared.Fill(f)
		values := f.State[shared.state].(*buffer).values
		shared.Forget(f)
		return f.Made(types.NewArray(values))
	}
}
