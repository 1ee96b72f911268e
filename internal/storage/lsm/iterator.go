package lsm

import (
	"bytes"
	"slices"
	"sync"
)

// Iterator walks a Snapshot: by First and Next, or by Last and Prev. Key and Value last until it moves.
type Iterator struct {
	prefixOf func([]byte, int) int
	bounds   span
	// narrow says that all keys within the bounds have one prefix, whose hash is prefixHash.
	narrow     bool
	prefixHash uint64
	reverse    bool
	err        error

	runs    []*run
	cursors []runCursor
	// order has the cursors that stand at an entry. The one whose entry comes first is first, and of those with one key the
	// newest. It is a sorted list and no heap, since runs are few and mostly the same one stays first.
	order []*runCursor
	// skipped counts the deletions that it has passed.
	skipped int64
}

// runCursor is a place in a run.
type runCursor struct {
	head head
	// age is the run's place in its version.
	age int
	// shadowed says that the cursor before it in the order has the same key.
	shadowed bool
	tableCursor
	run   *run
	slice int
	cost  int64
}

var iterators = sync.Pool{New: func() any { return new(Iterator) }}

// Iterate returns an iterator over [start, end). A nil end is no bound.
func (s *Snapshot) Iterate(start, end []byte) *Iterator {
	it := iterators.Get().(*Iterator)
	it.open(s.version.runs, s.db.Prefix)
	for i := range it.cursors {
		it.cursors[i].uncached = s.uncached
	}
	it.SetBounds(start, end)
	return it
}

func (it *Iterator) open(runs []*run, prefixOf func([]byte, int) int) {
	it.runs, it.prefixOf, it.cursors = runs, prefixOf, slices.Grow(it.cursors[:0], len(runs))[:len(runs)]
	for i, r := range runs {
		it.cursors[i].run, it.cursors[i].age = r, i
	}
}

// SetBounds makes it as if it had just been opened on other bounds, but an error stays. The bounds must not change while it has them.
func (it *Iterator) SetBounds(start, end []byte) {
	it.bounds, it.order = span{start, end}, it.order[:0]
	// The keys in the bounds all begin with so many bytes of start. That is one more than the bounds share if end is the least
	// key that lacks them.
	fixed := commonPrefix(start, end)
	if fixed == len(end)-1 && fixed < len(start) && start[fixed]+1 == end[fixed] {
		for fixed++; fixed < len(start) && start[fixed] == 0xff; {
			fixed++
		}
	}
	prefix := it.prefixOf(start[:fixed], 0)
	if it.narrow = prefix > 0; it.narrow {
		it.prefixHash = hashOf(start[:prefix])
	}
}

// First moves to the least key, and reports whether there is one.
func (it *Iterator) First() bool { return it.begin(false) }

// Last moves to the greatest key.
func (it *Iterator) Last() bool { return it.begin(true) }

func (it *Iterator) begin(reverse bool) bool {
	it.reverse, it.order = reverse, it.order[:0]
	var spared runSet
	if it.narrow {
		spared = screen(it.runs, it.bounds, it.prefixHash)
	}
	for i := 0; i < len(it.cursors) && it.err == nil; i++ {
		c := &it.cursors[i]
		switch {
		case spared.has(i):
			c.cost += probeCost
			continue
		case !reverse:
			c.slice = c.run.find(it.bounds.start)
		case it.bounds.end == nil:
			c.slice = len(c.run.slices) - 1
		default:
			if c.slice = c.run.find(it.bounds.end); c.slice == len(c.run.slices) || bytes.Compare(c.run.slices[c.slice].start, it.bounds.end) >= 0 {
				c.slice--
			}
		}
		if it.enterSlice(c) {
			it.order = slices.Insert(it.order, 0, c)
			it.sink(0)
		}
	}
	return it.settle()
}

func (it *Iterator) direction() int {
	if it.reverse {
		return -1
	}
	return 1
}

// enterSlice moves a cursor to the first entry within the bounds, from its slice on.
func (it *Iterator) enterSlice(c *runCursor) bool {
	for ; it.err == nil && 0 <= c.slice && c.slice < len(c.run.slices); c.slice += it.direction() {
		s := &c.run.slices[c.slice]
		if !c.clamp(s, it.bounds) {
			break
		}
		if c.cost += probeCost; !it.narrow || !c.excludes(s.table, it.prefixHash) {
			if c.cost += seekCost; it.reverse && c.last(s.table) || !it.reverse && c.first(s.table) {
				return true
			}
		}
		it.err = c.err
	}
	return false
}

// advance moves the cursor at a place in the order to its next entry, and to its new place.
func (it *Iterator) advance(place int) {
	c := it.order[place]
	if !it.reverse && c.forward() || it.reverse && c.back() {
		it.sink(place)
		return
	}
	if c.err != nil {
		it.err = c.err
	}
	if c.slice += it.direction(); it.enterSlice(c) {
		it.sink(place)
	} else {
		it.order = slices.Delete(it.order, place, place+1)
	}
}

// sink moves a cursor that has a new key from a place in the order to where it belongs, which is no earlier.
func (it *Iterator) sink(place int) {
	order, c := it.order, it.order[place]
	c.shadowed = false
	if c.head = headOf(c.rows.key); place+1 == len(order) {
		return
	}
	for ; place+1 < len(order); place++ {
		next := order[place+1]
		sign := c.compare(next)
		if sign == 0 && c.age < next.age {
			next.shadowed = true
			break
		}
		if sign != 0 && sign < 0 != it.reverse {
			break
		}
		order[place], c.shadowed = next, sign == 0
	}
	order[place] = c
}

func (c *runCursor) compare(other *runCursor) int {
	if c.head == other.head {
		return bytes.Compare(c.rows.key, other.rows.key)
	}
	return 1 - 2*c.head.below(other.head)
}

// pass moves beyond the first cursor's key, in all runs.
func (it *Iterator) pass() {
	last := 0
	for last+1 < len(it.order) && it.order[last+1].shadowed {
		last++
	}
	for place := last; place >= 0; place-- {
		it.advance(place)
	}
}

// settle passes deletions, and reports whether it stands at an entry.
func (it *Iterator) settle() bool {
	for it.err == nil && len(it.order) > 0 {
		if it.order[0].rows.value != nil {
			return true
		}
		it.skipped++
		it.pass()
	}
	return false
}

// Next moves on after First.
func (it *Iterator) Next() bool {
	if len(it.order) > 0 {
		it.pass()
	}
	return it.settle()
}

// Prev moves on after Last.
func (it *Iterator) Prev() bool { return it.Next() }

// Key returns the key at which it stands.
func (it *Iterator) Key() []byte { return it.order[0].rows.key }

// Value returns that key's value.
func (it *Iterator) Value() []byte { return slices.Clip(it.order[0].rows.value) }

// Error returns the error that has ended it, or nil.
func (it *Iterator) Error() error { return it.err }

// Close returns its Error. It must not be used again.
func (it *Iterator) Close() error {
	for i := range it.cursors {
		c := &it.cursors[i]
		// Deletions go only when the oldest run is merged, so they count for all.
		c.run.readCost.Add(c.cost + it.skipped*deletionCost)
		c.run, c.cost = nil, 0
		c.reset()
	}
	err := it.err
	*it = Iterator{cursors: it.cursors[:0], order: it.order[:0]}
	iterators.Put(it)
	return err
}
