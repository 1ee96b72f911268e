package exec

import (
	"slices"

	"tidewater/internal/sql/types"
)

// SortKey orders rows by one of their values.
type SortKey struct {
	Column int
	types.Order
}

func compareRows(a, b []types.Value, by []SortKey) int {
	for _, key := range by {
		x, y := a[key.Column], b[key.Column]
		// Compare puts NULL last.
		if c := types.Compare(x, y); c != 0 {
			flip := key.Descending
			if x.IsNull() || y.IsNull() {
				flip = key.NullsFirst
			}
			if flip {
				return -c
			}
			return c
		}
	}
	return 0
}

// sorted returns the numbers of the buffer's rows in order. Equal rows keep their order.
func (b *buffer) sorted(f *Frame, by []SortKey) []int32 {
	order := make([]int32, b.rows)
	for i := range order {
		order[i] = int32(i)
	}
	if len(by) == 0 {
		return order
	}
	comparisonWork := 16*len(by) + b.bytes/(16*b.rows+1)
	slices.SortFunc(order, func(i, j int32) int {
		f.Spend(comparisonWork)
		if c := compareRows(b.row(int(i)), b.row(int(j)), by); c != 0 {
			return c
		}
		return int(i - j)
	})
	return order
}

// keepFirst drops all but the first n rows in order.
func (b *buffer) keepFirst(f *Frame, by []SortKey, n int) {
	kept, size := make([]types.Value, 0, len(b.values)), n
	for _, i := range b.sorted(f, by)[:n] {
		kept = append(kept, b.row(int(i))...)
	}
	for _, v := range kept {
		size += v.Size()
	}
	b.values, b.rows = kept, n
	b.charge(f, size-b.bytes)
}

// Sort orders the rows of input, which are in slots. If limit is set, only the rows that it can
// want are kept, so that the first few of a large table need little memory.
func Sort(layout *Layout, input Source, slots []int, by []SortKey, limit *Limit) Source {
	state := layout.NewState()
	return func(next Step) Step {
		fill := input(func(f *Frame) bool {
			b := f.State[state].(*sorter)
			b.add(f)
			if limit != nil && f.Shortcuts.Takes(PartialSorts) && !limit.maySkip(f) {
				if n := limit.Wanted(f); n > 0 && b.rows > 2*n+f.Shortcuts.SortSlack {
					b.keepFirst(f, by, n)
				}
			}
			return true
		})
		return func(f *Frame) bool {
			b := newSorter(slots, by)
			defer b.close(f)
			f.State[state] = b
			f.drain(layout, fill)
			f.State[state] = nil
			return b.replay(f, next)
		}
	}
}

// maySkip reports whether the limit may want more of a sort's rows than it passes on.
func (l *Limit) maySkip(f *Frame) bool {
	return l.WritesBetween != nil && (f.Pinned() || f.Take != nil || l.WritesBetween() || f.anyWrites())
}
