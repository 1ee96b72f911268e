package types

import (
	"encoding/binary"

	"tidewater/internal/base/pgerr"
)

// A composite type is made by CREATE TYPE, or is the row of a table or a view. Its OID follows from that of its definition, and
// its values are Rows, which say what their fields are. So nodes that have no catalog can store, compare and show them.
// Only to read one needs the catalog: ParseText and ParseBinary leave its input as it came, for the planner.

// The OIDs of composite types and their arrays lie from FirstCompositeOID up to EndOfCompositeOIDs. No object is given one of those.
const FirstCompositeOID, EndOfCompositeOIDs = 1 << 30, 1 << 31

var (
	compositeDescription      = description{name: "record", display: "record", kind: KindRow, category: 'C', length: -1}
	compositeArrayDescription = description{name: "_record", display: "record[]", kind: KindArray, category: 'A', length: -1}
)

// RowOf returns the type of the rows of a definition. It is Record for one whose OID is too high to have a type of its own.
func RowOf(definition uint32) Type {
	if definition >= (EndOfCompositeOIDs-FirstCompositeOID)/2 {
		return Record
	}
	return Type{OID: FirstCompositeOID + 2*definition}
}

// IsUsers reports whether t is an enum or a composite type, or an array of one.
func (t Type) IsUsers() bool { return t.OID >= FirstUserOID }

func (t Type) hasComposite() bool { return FirstCompositeOID <= t.OID && t.OID < EndOfCompositeOIDs }

// IsComposite reports whether t is a composite type.
func (t Type) IsComposite() bool { return t.hasComposite() && t.OID%2 == 0 }

// IsRow reports whether t is that, or record.
func (t Type) IsRow() bool { return t == Record || t.IsComposite() }

// Definition returns the OID of the object that defines a user's type, or 0 for any other type.
func (t Type) Definition() uint32 {
	switch {
	case t.hasComposite():
		return (t.OID - FirstCompositeOID) / 2
	case t.IsUsers():
		return t.OID &^ 1
	}
	return 0
}

// Redefined returns a user's type as it is when its definition has another OID.
func (t Type) Redefined(definition uint32) Type {
	if t.hasComposite() {
		definition = RowOf(definition).OID
	}
	return Type{OID: definition + t.OID%2}
}

// appendStored appends each field's name, type and value.
func (r *Row) appendStored(dst []byte) []byte {
	for i, field := range r.Fields {
		dst = append(binary.AppendUvarint(dst, uint64(len(field.Name))), field.Name...)
		dst = AppendValue(binary.AppendUvarint(dst, uint64(field.Type.OID)), r.Values[i])
	}
	return dst
}

// readStoredRow returns NULL if body is corrupt.
func readStoredRow(body []byte) Value {
	var fields []Field
	var values []Value
	for len(body) > 0 {
		name, rest := cutCounted(body)
		oid, n := binary.Uvarint(rest)
		if n <= 0 {
			return Null
		}
		v, rest, err := DecodeValue(rest[n:])
		if err != nil {
			return Null
		}
		fields, values, body = append(fields, Field{string(name), Type{OID: uint32(oid)}}), append(values, v), rest
	}
	row, _ := NewRow(fields, values)
	return row
}

// SplitBinaryRow reads the binary format of a row that has some fields, and returns the bytes of each.
func SplitBinaryRow(b string, fields []Field) ([]Value, error) {
	number := func(at int) uint32 { return network.Uint32([]byte(b[at : at+4])) }
	if len(b) < 4 {
		return nil, shortBinary()
	} else if int(number(0)) != len(fields) {
		return nil, pgerr.New("42804", "wrong number of columns: %d, expected %d", number(0), len(fields))
	}
	parts := make([]Value, len(fields))
	b = b[4:]
	for i, field := range fields {
		if len(b) < 8 {
			return nil, shortBinary()
		}
		oid, size := number(0), int(int32(number(4)))
		switch b = b[8:]; {
		case oid != field.Type.OID && oid < FirstUserOID && !field.Type.IsUsers():
			return nil, pgerr.New("42804", "binary data has type %d instead of expected %d (%s) in record column %d", oid, field.Type.OID, field.Type, i+1)
		case size < -1 || size > len(b):
			return nil, badBinary(Record)
		case size >= 0:
			parts[i], b = NewBytes(b[:size]), b[size:]
		}
	}
	if b != "" {
		return nil, badBinary(Record)
	}
	return parts, nil
}
