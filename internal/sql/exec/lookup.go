package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// Lookup is a key that a statement is going to read, and that can be computed before it starts.
type Lookup struct {
	Table  keys.Table
	Router *Router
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
		if all := l.Router.appendKey(nil, f.anticipatedBytes, l.Table, l.Orders, values); all != nil {
			f.anticipatedBytes, f.anticipated = all, append(f.anticipated, all[start:])
		}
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

// ParamKey is a key that follows from a statement's parameters with no computing.
type ParamKey struct {
	Table   keys.Table
	Router  *Router
	Orders  []types.Order
	Columns []ParamColumn
}

// ParamColumn is the parameter at an index, or a constant if that is negative.
type ParamColumn struct {
	Param    int
	Constant types.Value
}

// Append appends the key, unless one of its columns is NULL, or no partition would have it.
func (k *ParamKey) Append(dst []byte, params []types.Value) keys.Key {
	var few [4]types.Value
	values := few[:0]
	for _, c := range k.Columns {
		v := c.Constant
		if c.Param >= 0 {
			v = params[c.Param]
		}
		if values = append(values, v); v.IsNull() {
			return dst
		}
	}
	if key := k.Router.appendKey(nil, dst, k.Table, k.Orders, values); key != nil {
		return key
	}
	return dst
}
