package session

import (
	"encoding/binary"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A cursor that is filled at once, as one WITH HOLD is, keeps most values as text. But the text of some depends on the settings at the FETCH, and that of others
// cannot be read back for the binary format. Those it keeps whole.
// So does a finished portal with enums, which has its other values in the formats of its Bind.

// isHeldWhole reports whether a type is one of those.
func isHeldWhole(t types.Type) bool {
	if t.IsArray() {
		t = t.Elem()
	}
	return t.MayHoldInterval() || t.IsAlias() || t.Is(types.Timestamptz)
}

// These begin a value that is held whole.
const (
	heldScalar byte = iota
	heldRow
	heldArray
	heldArrayFromZero
)

func appendHeld(dst []byte, v types.Value) []byte {
	switch v.Kind() {
	case types.KindRow:
		row := v.Row()
		dst = binary.AppendUvarint(append(dst, heldRow), uint64(len(row.Values)))
		for i, field := range row.Values {
			dst = appendHeld(binary.AppendUvarint(dst, uint64(row.Fields[i].Type.OID)), field)
		}
	case types.KindArray:
		dst = binary.AppendUvarint(append(dst, heldArray+byteOf(v.FirstSubscript() == 0)), uint64(len(v.Array())))
		for _, elem := range v.Array() {
			dst = appendHeld(dst, elem)
		}
	default:
		dst = types.AppendValue(append(dst, heldScalar), v)
	}
	return dst
}

// readHeld raises its errors.
func readHeld(r *reader) types.Value {
	form := r.byte()
	if form == heldScalar {
		v, rest, err := types.DecodeValue(r.data)
		r.data = rest
		return fail.Must(v, err)
	}
	var fields []types.Field
	members := make([]types.Value, r.uvarint())
	for i := range members {
		if form == heldRow {
			fields = append(fields, types.Field{Type: types.Type{OID: uint32(r.uvarint())}})
		}
		members[i] = readHeld(r)
	}
	switch form {
	case heldRow:
		return fail.Must(types.NewRow(fields, members))
	case heldArrayFromZero:
		return types.NewArray(members).FromZero()
	}
	return types.NewArray(members)
}

// appendFetched appends the record of a row that a cursor has kept, in the formats and the styles that the client now asks for.
func appendFetched(dst []byte, row Row, cursor *portal, formats Formats, now *identity) (_ []byte, err error) {
	defer fail.Catch(&err)
	dst, start := openRecord(dst, recordRow)
	i := 0
	for kept := range row.Values() {
		t, isBinary := cursor.prepared.shape.columns[i].Type, formats.Binary(i)
		var v types.Value
		switch i++; {
		case kept == nil:
			dst = append(dst, 0)
			continue
		case cursor.holdsWhole && isHeldWhole(t):
			v = readHeld(&reader{data: kept})
		case isBinary && (cursor.declared || t.HasEnum()):
			v = fail.Must(types.ParseText(t, string(kept), nil))
		default:
			dst = append(binary.AppendUvarint(dst, uint64(len(kept))+1), kept...)
			continue
		}
		if dst = append(dst, 0); isBinary {
			dst = closeSized(types.AppendBinary(dst, t, v), len(dst), 1)
			continue
		}
		if now.isoIntervals && t.MayHoldInterval() {
			v = types.InISO8601(v)
		}
		dst = closeSized(types.AppendText(dst, t, v, now.zone()), len(dst), 1)
	}
	return closeSized(dst, start, 0), nil
}
