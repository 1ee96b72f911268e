package types

import (
	"bytes"

	"tidewater/internal/base/keys"
)

// A column mask, by which conflicts are checked, has a bit for each field of a row's value. A column that the
// key holds has none: it can change only with the row's existence.

// Mask returns the mask of the wanted columns.
func (c *RowCodec) Mask(want []bool) keys.ColumnMask {
	mask := keys.NoColumns
	for i := range c.fields {
		if f := &c.fields[i]; !f.dropped() && want[f.ordinal] {
			mask = mask.Union(keys.Column(i))
		}
	}
	return mask
}

// FieldSet is Mask for a set that is exact.
func (c *RowCodec) FieldSet(want []bool) (set keys.FieldSet) {
	for i := range c.fields {
		if f := &c.fields[i]; !f.dropped() && want[f.ordinal] {
			set = set.Union(keys.Field(i))
		}
	}
	return set
}

// Ordinals returns the columns that have some fields.
func (c *RowCodec) Ordinals(set keys.FieldSet) (ordinals []int) {
	for i := range c.fields {
		if f := &c.fields[i]; !f.dropped() && set.Has(i) {
			ordinals = append(ordinals, f.ordinal)
		}
	}
	return ordinals
}

// Changed returns the columns in which two rows differ.
func (c *RowCodec) Changed(was, is []Value) keys.ColumnMask {
	mask := keys.NoColumns
	for i := range c.fields {
		if f := &c.fields[i]; !Identical(f.in(was), f.in(is)) {
			mask = mask.Union(keys.Column(i))
		}
	}
	return mask
}

// Identical is stricter than equality: 1.0 and 1.00 are equal, but a client can tell them apart.
func Identical(a, b Value) bool {
	switch {
	case a.kind == KindJSON && b.kind == KindJSON:
		return identicalJSON(a, b)
	case a.kind != b.kind || a.n != b.n:
		return false
	case a.p == b.p:
		return true
	case a.kind == KindText:
		return a.Text() == b.Text()
	}
	var x, y [32]byte
	return bytes.Equal(appendField(x[:0], a), appendField(y[:0], b))
}

// ChangedValues is Changed for rows as they are stored.
func (c *RowCodec) ChangedValues(was, is []byte) keys.ColumnMask {
	before, after, ok := c.decodeBoth(was, is)
	if !ok {
		return keys.Whole
	}
	return c.Changed(before, after)
}

// ChangedFields is ChangedValues for a set that is exact, and looks only at some fields.
func (c *RowCodec) ChangedFields(among keys.FieldSet, was, is []byte) keys.FieldSet {
	before, after, ok := c.decodeBoth(was, is)
	for i := 0; ok && i < len(c.fields); i++ {
		if f := &c.fields[i]; among.Has(i) && Identical(f.in(before), f.in(after)) {
			among = among.Without(keys.Field(i))
		}
	}
	return among
}

func (c *RowCodec) decodeBoth(was, is []byte) (before, after []Value, ok bool) {
	before, after = make([]Value, c.width()), make([]Value, c.width())
	_, errBefore := c.DecodeFields(before, nil, was, nil)
	_, errAfter := c.DecodeFields(after, nil, is, nil)
	return before, after, c.Lacks(is) >= 0 && errBefore == nil && errAfter == nil
}

// width is enough columns for all fields.
func (c *RowCodec) width() int { return len(c.fields) + len(c.key) }
