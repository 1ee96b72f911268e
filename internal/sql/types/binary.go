package types

import (
	"encoding/binary"
	"math"

	"tidewater/internal/base/pgerr"
)

var network = binary.BigEndian

const jsonbVersion = 1

// AppendBinary appends a value that is not NULL in PostgreSQL's binary format.
func AppendBinary(dst []byte, t Type, v Value) []byte {
	switch v.kind {
	case KindBool:
		return append(dst, byte(v.n))
	case KindInt, KindTimestamp:
		switch t.Len() {
		case 2:
			return network.AppendUint16(dst, uint16(v.n))
		case 4:
			return network.AppendUint32(dst, uint32(v.n))
		}
		return network.AppendUint64(dst, uint64(v.n))
	case KindDate:
		return network.AppendUint32(dst, uint32(min(max(v.n, math.MinInt32), math.MaxInt32)))
	case KindFloat:
		if t == Float4 {
			return network.AppendUint32(dst, math.Float32bits(float32(v.Float())))
		}
		return network.AppendUint64(dst, uint64(v.n))
	case KindNumeric:
		return appendNumericBinary(dst, v)
	case KindInterval:
		return v.Interval().appendBinary(dst)
	case KindJSON:
		return v.appendJSON(append(dst, jsonbVersion))
	case KindArray:
		if t.IsAlias() { // from NewNamed
			return AppendBinary(dst, t, v.Array()[0])
		}
		return appendArrayBinary(dst, t.Elem(), v)
	case KindRow:
		return v.Row().appendBinary(dst)
	}
	if t.IsEnum() {
		return append(dst, v.Label()...)
	}
	if t.isInet() {
		return appendInetBinary(dst, t, v.Inet())
	}
	if t == QChar {
		return append(dst, byteOf(v.Text()))
	}
	return append(dst, v.Text()...)
}

// ParseBinary reads PostgreSQL's binary format, and applies t's modifier as an assignment does. It
// copies what it needs of b.
func ParseBinary(t Type, b []byte) (Value, error) {
	v, err := parseBinary(t.Base(), b)
	if err != nil {
		return Null, err
	}
	return Conform(t, v, false)
}

func parseBinary(t Type, b []byte) (Value, error) {
	kind := t.Kind()
	if size := int(t.Len()); size > 0 && kind != KindText && len(b) != size {
		if len(b) < size {
			return Null, shortBinary()
		}
		return Null, badBinary(t)
	}
	switch kind {
	case KindBool:
		return NewBool(b[0] != 0), nil
	case KindInt:
		switch t {
		case Int8:
			return NewInt(int64(network.Uint64(b))), nil
		case Int4:
			return NewInt(int64(int32(network.Uint32(b)))), nil
		case Int2:
			return NewInt(int64(int16(network.Uint16(b)))), nil
		}
		return NewInt(int64(network.Uint32(b))), nil
	case KindFloat:
		if t == Float4 {
			return NewFloat(float64(math.Float32frombits(network.Uint32(b)))), nil
		}
		return NewFloat(math.Float64frombits(network.Uint64(b))), nil
	case KindNumeric:
		return parseNumericBinary(b)
	case KindBytes, KindUUID:
		if t.isInet() {
			return parseInetBinary(t, b)
		}
		return newString(kind, string(b)), nil
	case KindDate:
		switch days := int64(int32(network.Uint32(b))); days {
		case math.MaxInt32:
			return NewDate(Infinity), nil
		case math.MinInt32:
			return NewDate(MinusInfinity), nil
		default:
			return MakeDate(days)
		}
	case KindTimestamp:
		micros := int64(network.Uint64(b))
		if t == Time {
			return MakeTime(micros)
		}
		if micros == Infinity || micros == MinusInfinity {
			return NewTimestamp(micros), nil
		}
		return MakeTimestamp(micros)
	case KindInterval:
		return NewInterval(durationFromBinary(b)), nil
	case KindJSON:
		if len(b) == 0 || b[0] != jsonbVersion {
			return Null, badBinary(t)
		}
		b = b[1:]
	case KindArray:
		return parseArrayBinary(t, b)
	}
	if t == QChar {
		if len(b) != 1 {
			return Null, badBinary(t)
		}
		return FirstByte(string(b)), nil
	}
	return OwnZones.parseText(t, string(b), nil)
}

func shortBinary() error { return pgerr.New("08P01", "insufficient data left in message") }

func badBinary(t Type) error {
	return pgerr.New(codeBadBinary, "incorrect binary data format for type %s", t)
}
