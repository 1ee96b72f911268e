package types

import (
	"encoding/binary"
	"math/bits"

	"github.com/cockroachdb/apd/v3"
)

// Nearly all numerics are amounts of money, which fit in a word. Arithmetic on words is several times as fast as
// apd's, which takes over wherever a function here reports false.

// Short is a finite numeric of up to shortDigits digits: N divided by ten to the power of Scale.
type Short struct {
	N     int64
	Scale int32
}

const shortDigits = 18

var powersOfTen = func() (powers [shortDigits + 1]uint64) {
	powers[0] = 1
	for i := 1; i < len(powers); i++ {
		powers[i] = 10 * powers[i-1]
	}
	return powers
}()

// ShortOf returns d, if it is short.
func ShortOf(d *apd.Decimal) (Short, bool) {
	if d.Form != apd.Finite || d.Exponent > 0 || !d.Coeff.IsUint64() {
		return Short{}, false
	}
	n := d.Coeff.Uint64()
	return signed(n, d.Negative, -d.Exponent), n < powersOfTen[shortDigits]
}

func signed(magnitude uint64, negative bool, scale int32) Short {
	if negative {
		return Short{-int64(magnitude), scale}
	}
	return Short{int64(magnitude), scale}
}

func (s Short) magnitude() uint64 { return uint64(max(s.N, -s.N)) }

// Value returns the numeric. N may have a digit too many, as after an addition.
func (s Short) Value() Value {
	d := &apd.Decimal{Negative: s.N < 0, Exponent: -s.Scale}
	d.Coeff.SetUint64(s.magnitude())
	return NewNumeric(d)
}

// Times returns the exact product, if that is short.
func (s Short) Times(other Short) (Short, bool) {
	high, low := bits.Mul64(s.magnitude(), other.magnitude())
	product := signed(low, (s.N < 0) != (other.N < 0), s.Scale+other.Scale)
	return product, high == 0 && low < powersOfTen[shortDigits] && product.Scale <= maxScale
}

// rescaled returns s with another scale that is not negative, rounded half away from zero.
func (s Short) rescaled(scale int32) (Short, bool) {
	switch shift := scale - s.Scale; {
	case shift == 0:
		return s, true
	case scale < 0 || max(shift, -shift) > shortDigits:
		return s, false
	case shift > 0:
		return s.Times(Short{int64(powersOfTen[shift]), shift})
	default:
		unit := powersOfTen[-shift]
		return signed((s.magnitude()+unit/2)/unit, s.N < 0, scale), true
	}
}

// Aligned returns two numerics at the greater of their scales, if both are short there.
func Aligned(a, b *apd.Decimal) (x, y Short, ok bool) {
	x, xShort := ShortOf(a)
	y, yShort := ShortOf(b)
	if !xShort || !yShort {
		return x, y, false
	}
	return align(x, y)
}

func align(x, y Short) (_, _ Short, ok bool) {
	scale := max(x.Scale, y.Scale)
	x, xShort := x.rescaled(scale)
	y, yShort := y.rescaled(scale)
	return x, y, xShort && yShort
}

// readShort decodes a row's field, an integer or a numeric, if it is short and has at most mostScale.
func readShort(field []byte, kind Kind) (Short, bool) {
	if kind == KindInt {
		n, size := binary.Varint(field)
		return Short{N: n}, size > 0 && n > -int64(powersOfTen[shortDigits]) && n < int64(powersOfTen[shortDigits])
	}
	// Its length and its header are then a byte each, as appendDecimal writes them. Seven bytes hold 17 digits at most.
	if len(field) < 2 || len(field) > 2+7 || field[1] > mostScale<<3|1 || apd.Form(field[1]>>1&3) != apd.Finite {
		return Short{}, false
	}
	var magnitude uint64
	for _, b := range field[2:] {
		magnitude = magnitude<<8 | uint64(b)
	}
	return signed(magnitude, field[1]&1 == 1, int32(field[1]>>3)), true
}

const mostScale = 15

// appendField is the inverse of readShort, for a numeric.
func (s Short) appendField(dst []byte) []byte {
	size := (bits.Len64(s.magnitude()) + 7) / 8
	dst = append(dst, byte(1+size), byte(s.Scale)<<3|byte(NewBool(s.N < 0).n))
	for i := size - 1; i >= 0; i-- {
		dst = append(dst, byte(s.magnitude()>>(8*i)))
	}
	return dst
}

// fits reports whether it has at most so many digits.
func (s Short) fits(digits int32) bool {
	return digits > shortDigits || s.magnitude() < powersOfTen[digits]
}

// appendBinary appends PostgreSQL's format, if the scale is small enough.
func (s Short) appendBinary(dst []byte) ([]byte, bool) {
	padded, ok := s.rescaled((s.Scale + 3) &^ 3)
	if !ok {
		return dst, false
	}
	var room [5]uint16
	groups, weight := room[:0], -1-padded.Scale/4
	for n := padded.magnitude(); n > 0; n, weight = n/10_000, weight+1 {
		if group := uint16(n % 10_000); group != 0 || len(groups) > 0 {
			groups = append(groups, group)
		}
	}
	sign := uint16(signPlus)
	if s.N < 0 {
		sign = signMinus
	} else if s.N == 0 {
		weight = 0
	}
	for _, word := range [...]uint16{uint16(len(groups)), uint16(weight), sign, uint16(s.Scale)} {
		dst = network.AppendUint16(dst, word)
	}
	for i := len(groups) - 1; i >= 0; i-- {
		dst = network.AppendUint16(dst, groups[i])
	}
	return dst, true
}
