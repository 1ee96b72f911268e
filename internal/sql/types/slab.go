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

// Parse is ParseBinary or ParseText.
func (s *Slab) Parse(t Type, data []byte, isBinary bool, zone *time.Location) (Value, error) {
	switch {
	case !isBinary || t == Text:
		return ParseText(t, s.string(data), zone)
	case t == UUID && len(data) == 16:
		return newString(KindUUID, s.string(data)), nil
	}
	return ParseBinary(t, data)
}
