package types

import (
	"bytes"

	"tidewater/internal/base/keys"
)

// The parts of a row, by which conflicts are checked, are the fields of its value. A column that the
// key holds is no part: it can change only with the row's existence.

// Parts returns the parts that hold the wanted columns.
func (c *RowCodec) Parts(want []bool) keys.Parts {
	parts := keys.NoParts
	for i := range c.fields {
		if want[c.fields[i].ordinal] {
			parts = parts.Union(keys.Part(i))
		}
	}
	return parts
}

// Changed returns the parts in which two rows differ.
func (c *RowCodec) Changed(was, is []Value) keys.Parts {
	parts := keys.NoParts
	for i := range c.fields {
		if ordinal := c.fields[i].ordinal; !Identical(was[ordinal], is[ordinal]) {
			parts = parts.Union(keys.Part(i))
		}
	}
	return parts
}

// Identical is stricter than equality: 1.0 and 1.00 are equal, but a client can tell them apart.
func Identical(a, b Value) bool {
	switch {
	case a.kind != b.kind || a.n != b.n:
		return false
	case a.p == b.p:
		return true
	}
	var x, y [32]byte
	return bytes.Equal(appendField(x[:0], a), appendField(y[:0], b))
}

// ChangedValues is Changed for rows as they are stored.
func (c *RowCodec) ChangedValues(was, is []byte) keys.Parts {
	before, after := make([]Value, c.width()), make([]Value, c.width())
	if c.Lacks(is) < 0 || c.decodeFields(before, nil, was, new(rowPadding)) != nil || c.decodeFields(after, nil, is, new(rowPadding)) != nil {
		return keys.Whole
	}
	return c.Changed(before, after)
}

// width is enough columns for all fields.
func (c *RowCodec) width() int { return len(c.fields) + len(c.key) }
