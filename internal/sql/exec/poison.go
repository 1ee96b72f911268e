package exec

import (
	"slices"

	"tidewater/internal/sql/types"
)

// An operator that keeps rows puts back only the slots that the planner has listed. Any other still has the value of the input's
// last row, which is often the right one in a small test. So tests overwrite those slots with a value that is never right.

var poison = types.NewText("the value of a slot that was not kept")

// drain runs an operator's input to its end, before any of its rows is passed on.
func (f *Frame) drain(layout *Layout, fill Step) {
	if !f.Shortcuts.Poisons {
		fill(f)
		return
	}
	before := slices.Clone(f.Slots)
	fill(f)
	for _, state := range f.State {
		if m, ok := state.(*maker); ok && m.resume != nil {
			return // It will go on with the slots as they are.
		}
	}
	for slot, v := range f.Slots {
		if !isUntouched(v, before[slot]) && !slices.Contains(layout.lasting, slot) {
			f.Slots[slot] = poison
		}
	}
}

// isUntouched goes by the bits, since not all values can be compared.
func isUntouched(v, was types.Value) bool {
	return v.Kind() == was.Kind() && v.Int() == was.Int() && v.Address() == was.Address()
}

// NewLastingSlots is NewSlots for values that belong to the statement, and not to a row.
func (l *Layout) NewLastingSlots(n int) int {
	first := l.NewSlots(n)
	l.lasting = append(l.lasting, Span(first, n)...)
	return first
}
