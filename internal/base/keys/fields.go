package keys

import "strings"

// FieldSet is a set of a row's columns, numbered as in a ColumnMask. It is exact however many there are, and never leaves a node.
// It has a bit for each, and does not end in a zero byte, so the empty set is "".
type FieldSet string

// Field returns the set of one.
func Field(n int) FieldSet { return FieldSet(append(make([]byte, n/8, n/8+1), 1<<(n%8))) }

// Has reports whether a field is in the set.
func (s FieldSet) Has(n int) bool { return n/8 < len(s) && s[n/8]&(1<<(n%8)) != 0 }

// Union returns the fields that are in either set.
func (s FieldSet) Union(other FieldSet) FieldSet {
	return s.combine(other, func(a, b byte) byte { return a | b })
}

// Within returns the fields that are in both.
func (s FieldSet) Within(other FieldSet) FieldSet {
	return s.combine(other, func(a, b byte) byte { return a & b })
}

// Without returns the fields that are not in the other.
func (s FieldSet) Without(other FieldSet) FieldSet {
	return s.combine(other, func(a, b byte) byte { return a &^ b })
}

func (s FieldSet) combine(other FieldSet, op func(a, b byte) byte) FieldSet {
	bits := make([]byte, max(len(s), len(other)))
	copy(bits, s)
	for i := range bits {
		var b byte
		if i < len(other) {
			b = other[i]
		}
		bits[i] = op(bits[i], b)
	}
	return FieldSet(strings.TrimRight(string(bits), "\x00"))
}

// Mask returns the least that has all its fields.
func (s FieldSet) Mask() ColumnMask {
	mask := NoColumns
	for n := range 8 * len(s) {
		if s.Has(n) {
			mask = mask.Union(Column(n))
		}
	}
	return mask
}
