package types

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/wire"
)

// Bound is a range of whole numbers within which an Increased column is sure to pass a CHECK, or a condition of its UPDATE.
type Bound struct {
	Column int
	// Old says that it is on the value from before the UPDATE.
	Old         bool
	Least, Most int64
}

// A delta's bounds come before it: boundsFormat, their number, and then each one's field, whether it is Old, its Least and its Most.
const (
	boundsFormat                              = byte(wire.Format12)
	boundOld, boundLeast, boundMost, boundLen = 2, 3, 11, 19
	// MaxBounds is how many one delta can have.
	MaxBounds = 8
)

func (c *RowCodec) appendBounds(dst []byte, bounds []Bound) []byte {
	if len(bounds) > 0 {
		dst = append(dst, boundsFormat, byte(len(bounds)))
	}
	for _, b := range bounds {
		at := slices.IndexFunc(c.fields, func(f field) bool { return !f.dropped() && f.ordinal == b.Column })
		if dst = append(binary.LittleEndian.AppendUint16(dst, uint16(at)), 0); b.Old {
			dst[len(dst)-1] = 1
		}
		dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(b.Least)), uint64(b.Most))
	}
	return dst
}

type encodedBounds []byte

func cutBounds(delta []byte) (_ encodedBounds, rest []byte) {
	if len(delta) < 2 || delta[0] != boundsFormat || len(delta) < 2+int(delta[1])*boundLen {
		return nil, delta
	}
	end := 2 + int(delta[1])*boundLen
	return delta[2:end], delta[end:]
}

// admit reports whether a field's encoded values, from before an UPDATE and after it, are within its bounds.
func (s encodedBounds) admit(field int, kind Kind, old, made []byte) bool {
	for ; len(s) > 0; s = s[boundLen:] {
		if int(binary.LittleEndian.Uint16(s)) != field {
			continue
		}
		encoded := made
		if s[boundOld] != 0 {
			encoded = old
		}
		v, _ := readField(encoded, kind, true)
		floor, ceiling, ok := WholeNeighbours(v)
		if !ok || floor < int64(binary.LittleEndian.Uint64(s[boundLeast:])) || ceiling > int64(binary.LittleEndian.Uint64(s[boundMost:])) {
			return false
		}
	}
	return true
}

// WholeNeighbours returns the floor and the ceiling of an integer or a numeric, if those are well within a bigint.
func WholeNeighbours(v Value) (floor, ceiling int64, ok bool) {
	if v.kind == KindInt {
		return v.n, v.n, math.MinInt64/2 < v.n && v.n < math.MaxInt64/2
	}
	if v.kind != KindNumeric {
		return 0, 0, false
	}
	s, ok := v.small()
	if !ok {
		return 0, 0, false
	}
	whole, rest := s.digits/tens[s.scale], s.digits%tens[s.scale]
	return whole + max(min(rest, 0), -1), whole + min(max(rest, 0), 1), true
}
