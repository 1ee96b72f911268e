package types

import (
	"time"
	"unsafe"
)

// Slab makes several short strings with one allocation. Its memory is never used again, so they may be kept, but each then
// keeps slabBytes alive. The zero value is ready, and a nil Slab allocates each string by itself.
type Slab struct{ free []byte }

const slabBytes, maxInSlab = 256, 64

func (s *Slab) string(b []byte) string {
	if s == nil || len(b) == 0 || len(b) > maxInSlab {
		return string(b)
	}
	if len(b) > len(s.free) {
		s.free = make([]byte, slabBytes)
	}
	made := unsafe.String(&s.free[0], copy(s.free, b))
	s.free = s.free[len(b):]
	return made
}

// ParseInteger is ParseBinary for the commonest parameters. It reports false for all others.
func ParseInteger(t Type, data []byte) (Value, bool) {
	switch {
	case t == Int8 && len(data) == 8:
		return NewInt(int64(network.Uint64(data))), true
	case t == Int4 && len(data) == 4:
		return NewInt(int64(int32(network.Uint32(data)))), true
	}
	return Null, false
}

// Parse is ParseBinary or ParseText.
func (s *Slab) Parse(t Type, data []byte, isBinary bool, zone *time.Location) (Value, error) {
	if v, ok := ParseInteger(t, data); ok && isBinary {
		return v, nil
	}
	switch {
	case !isBinary || t == Text:
		return ParseText(t, s.string(data), zone)
	case t == UUID && len(data) == 16:
		return newString(KindUUID, s.string(data)), nil
	}
	return ParseBinary(t, data)
}
