package types

import (
	"cmp"
	"math/bits"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// small is a numeric of up to smallDigits digits, as nearly all money is. Such a number always lies in its Value itself,
// and needs no memory. Whatever here reports false is left to the code for any decimal, which gives the same results.
type small struct {
	digits int64
	scale  int32
}

const (
	smallDigits = 17
	smallLimit  = 1e17
	// scaleBits of Value.n hold the scale, which is at most smallDigits too.
	scaleBits = 5
)

var tens = func() (powers [smallDigits + 1]int64) {
	for i, p := 0, int64(1); i < len(powers); i, p = i+1, p*10 {
		powers[i] = p
	}
	return powers
}()

// small returns a numeric, if it is one of those.
func (v Value) small() (small, bool) {
	return small{v.n >> scaleBits, int32(v.n & (1<<scaleBits - 1))}, v.p == nil
}

func (s small) value() (Value, bool) {
	return Value{kind: KindNumeric, n: s.digits<<scaleBits | int64(s.scale)}, s.magnitude() < smallLimit && uint32(s.scale) <= smallDigits
}

func (s small) magnitude() uint64 { return uint64(max(s.digits, -s.digits)) }

// smallValue returns a numeric from its parts. It has no negative zero.
func smallValue(magnitude uint64, negative bool, scale int32) (Value, bool) {
	if magnitude >= smallLimit || negative && magnitude == 0 {
		return Null, false
	}
	if negative {
		magnitude = -magnitude
	}
	return small{int64(magnitude), scale}.value()
}

// rescaled rounds halves away from zero.
func (s small) rescaled(scale int32) (small, bool) {
	switch {
	case scale == s.scale:
		return s, true
	case uint32(scale) > smallDigits:
		return s, false
	case scale > s.scale:
		return small{s.digits * tens[scale-s.scale], scale}, s.magnitude() < uint64(tens[smallDigits-scale+s.scale])
	}
	unit := tens[s.scale-scale]
	return small{s.digits/unit + s.digits%unit*2/unit, scale}, true
}

func aligned(a, b Value) (x, y small, ok bool) {
	x, okX := a.small()
	y, okY := b.small()
	if okX && okY && x.scale != y.scale {
		scale := max(x.scale, y.scale)
		x, okX = x.rescaled(scale)
		y, okY = y.rescaled(scale)
	}
	return x, y, okX && okY
}

// NumericOf returns an integer as a numeric.
func NumericOf(n int64) Value {
	if v, ok := (small{digits: n}).value(); ok {
		return v
	}
	return NewNumeric(apd.New(n, 0))
}

// AddSmall returns the sum of two numerics, if all three are small.
func AddSmall(a, b Value) (Value, bool) {
	x, y, ok := aligned(a, b)
	sum, fits := small{x.digits + y.digits, x.scale}.value()
	return sum, ok && fits
}

// SubtractSmall is AddSmall for the difference.
func SubtractSmall(a, b Value) (Value, bool) {
	x, y, ok := aligned(a, b)
	difference, fits := small{x.digits - y.digits, x.scale}.value()
	return difference, ok && fits
}

// MultiplySmall is AddSmall for the product.
func MultiplySmall(a, b Value) (Value, bool) {
	x, okX := a.small()
	y, okY := b.small()
	high, low := bits.Mul64(x.magnitude(), y.magnitude())
	product, fits := small{x.digits * y.digits, x.scale + y.scale}.value()
	return product, okX && okY && high == 0 && low < smallLimit && fits
}

// RoundSmall returns a numeric with so many digits after the point, if both are small.
func RoundSmall(v Value, scale int32) (Value, bool) {
	s, ok := v.small()
	if ok {
		s, ok = s.rescaled(scale)
	}
	rounded, fits := s.value()
	return rounded, ok && fits
}

func compareSmall(a, b Value) (int, bool) {
	x, y, ok := aligned(a, b)
	return cmp.Compare(x.digits, y.digits), ok
}

// parseSmall reads just digits, with perhaps a minus sign and a point.
func parseSmall(text string) (Value, bool) {
	text, negative := strings.CutPrefix(text, "-")
	whole, fraction, _ := strings.Cut(text, ".")
	if count := len(whole) + len(fraction); count == 0 || count > smallDigits {
		return Null, false
	}
	var magnitude uint64
	for i := range len(text) {
		if digit := text[i] - '0'; digit <= 9 {
			magnitude = magnitude*10 + uint64(digit)
		} else if i != len(whole) {
			return Null, false
		}
	}
	return smallValue(magnitude, negative, int32(len(fraction)))
}

func appendNumericText(dst []byte, v Value) []byte {
	s, ok := v.small()
	if !ok {
		mayStopAt(v.Numeric())
		return v.Numeric().Append(dst, 'f')
	}
	if s.digits < 0 {
		dst = append(dst, '-')
	}
	unit := uint64(tens[s.scale])
	if dst = strconv.AppendUint(dst, s.magnitude()/unit, 10); s.scale > 0 {
		point := len(dst)
		dst = strconv.AppendUint(dst, unit+s.magnitude()%unit, 10) // The leading 1 keeps the zeros after it.
		dst[point] = '.'
	}
	return dst
}

// appendField is that of any numeric.
func (s small) appendField(dst []byte) []byte {
	size := (bits.Len64(s.magnitude()) + 7) / 8
	dst = appendHeaded(dst, numericHeader(s.scale, apd.Finite, s.digits < 0), size)
	return appendLowBytes(dst, s.magnitude(), size)
}

// decodeSmall reads what follows the length in a numeric's field.
func decodeSmall(header uint64, coefficient []byte) (Value, bool) {
	var magnitude uint64
	for _, b := range coefficient[:min(len(coefficient), 8)] {
		magnitude = magnitude<<8 | uint64(b)
	}
	v, ok := smallValue(magnitude, header&1 == 1, int32(header>>3))
	return v, ok && len(coefficient) <= 8 && apd.Form(header>>1&3) == apd.Finite
}

// smallOfGroups reads the digits of the binary format, which are to be shifted so many places to the left.
func smallOfGroups(groups []byte, negative bool, shift, scale int32) (Value, bool) {
	if count := int32(2 * len(groups)); count+max(shift, 0) > smallDigits || -shift > smallDigits {
		return Null, false
	}
	var magnitude int64
	for ; len(groups) > 0; groups = groups[2:] {
		group := int64(network.Uint16(groups))
		if magnitude = magnitude*10000 + group; group >= 10000 {
			return Null, false
		}
	}
	return smallValue(uint64(magnitude*tens[max(shift, 0)]/tens[max(-shift, 0)]), negative, scale)
}
