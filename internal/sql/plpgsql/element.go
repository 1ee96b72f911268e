package plpgsql

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// elementAssignment compiles what follows the bracket in a[i] := v.
func (c *compiler) elementAssignment(v *variable) action {
	if v.within != nil {
		fail.Unsupported("assigning to an element of a field of a RECORD, in a function with EXECUTE or a cursor,")
	}
	if !v.typ.IsArray() {
		fail.With("42804", "cannot subscript type %s because it does not support subscripting", v.typ)
	}
	index := c.valueUntil(types.Int4, "]", ":")
	if !c.accept("]") || c.at("[") {
		fail.Unsupported("assigning to a slice, or to an element of a multidimensional array,")
	}
	if !c.accept("=") {
		c.expect(":=")
	}
	value := c.valueUntil(v.typ.Elem(), ";")
	c.next()
	return func(f *exec.Frame) signal {
		v.set(f, withElement(f, f.Slots[v.slot], index(f), value(f)))
		return proceed
	}
}

// withElement returns a copy of an array, which grows with NULLs as far as it must.
func withElement(f *exec.Frame, array, index, element types.Value) types.Value {
	var elems []types.Value
	if !array.IsNull() {
		elems = array.Array()
	}
	i, bytes := int(index.Int())+1-array.FirstSubscript(), types.Null.Size()
	switch {
	case index.IsNull():
		fail.With("22004", "array subscript in assignment must not be null")
	case i < 1 || len(elems) == 0 && i > 1:
		fail.Unsupported("an array whose first subscript is not 1")
	case i*bytes > types.MaxLen:
		fail.With(pgerr.LimitExceeded, "an array may take %d MiB", types.MaxLen>>20)
	}
	f.Handle(max(i, len(elems)) * bytes)
	elems = append(slices.Clone(elems), make([]types.Value, max(0, i-len(elems)))...)
	elems[i-1] = element
	return f.Made(types.NewArray(elems).NumberedLike(array))
}
