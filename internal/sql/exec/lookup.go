package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// Lookup is a key that a statement is going to read, and that can be computed before it starts.
type Lookup struct {
	Table  keys.Table
	Orders []types.Order
	// Columns have no effects and read no table. They are evaluated into the slots from Scratch on.
	Columns []Expr
	Scratch int
}

// Anticipate notes a key for FetchAnticipated. An error in computing it is left for its statement
// to raise, if that is ever reached.
func (f *Frame) Anticipate(l *Lookup) {
	values := f.Slots[l.Scratch:][:len(l.Columns)]
	err := fail.Try(func() { evaluate(f, l.Columns, values) })
	if err == nil && !hasNull(values) {
		start := len(f.anticipatedBytes)
		f.anticipatedBytes = appendKey(f.anticipatedBytes, l.Table, l.Orders, values)
		f.anticipated = append(f.anticipated, f.anticipatedBytes[start:])
	}
}

// FetchAnticipated fetches the keys that have been noted, in one round trip.
func (r *Run) FetchAnticipated() {
	list := r.anticipated
	if r.anticipated, r.anticipatedBytes = list[:0], r.anticipatedBytes[:0]; cap(r.anticipatedBytes) > keptBytes {
		r.anticipated, r.anticipatedBytes = nil, nil
	}
	r.Prefetch(list)
}
