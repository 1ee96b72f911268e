package types

// This file is for code that goes through the fields of a row by itself.

// StoredField is one of those that a RowCodec stores. Its Ordinal is negative if its column has been dropped.
type StoredField struct {
	Kind    Kind
	Ordinal int
}

// Fields returns them in their order.
func (c *RowCodec) Fields() []StoredField {
	fields := make([]StoredField, len(c.fields))
	for i := range c.fields {
		fields[i] = StoredField{c.fields[i].kind, c.fields[i].ordinal}
	}
	return fields
}

// NewVarint returns the value whose Int is n, of a kind that IsVarint. With KindNull and 0 it is NULL.
func NewVarint(kind Kind, n int64) Value { return Value{kind: kind, n: n} }

// AppendField appends a value that is not NULL.
func AppendField(dst []byte, v Value) []byte { return appendField(dst, v) }

// ReadField passes a field that is not NULL, and decodes it if it is wanted. rest is nil if src is corrupt.
func (s *Slab) ReadField(src []byte, kind Kind, wanted bool) (v Value, rest []byte) {
	if wanted && kind == KindJSON {
		return readStoredJSON(src)
	}
	return s.readField(src, kind, wanted)
}
