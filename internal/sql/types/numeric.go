package types

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/interrupt"
)

// A numeric has at most so many digits before and after the point. PostgreSQL allows 131,072 before.
const (
	maxDigits = 100000
	maxScale  = 16383
)

// NumericOverflow is the error for a number that no numeric can hold.
func NumericOverflow() error { return pgerr.New(codeOutOfRange, "value overflows numeric format") }

// mayStopAt comes before any work on all the digits of a number, which takes more than linear time.
func mayStopAt(d *apd.Decimal) {
	const longDigits, bitsPerDigit = 2000, 3
	if d.Coeff.BitLen() > bitsPerDigit*longDigits || max(d.Exponent, -d.Exponent) > longDigits {
		interrupt.Point()
	}
}

// MakeNumeric is NewNumeric for any decimal. It may change d, and keeps it.
func MakeNumeric(d *apd.Decimal) (Value, error) {
	if d.Form != apd.Finite {
		return NewNumeric(&apd.Decimal{Form: d.Form, Negative: d.Negative && d.Form == apd.Infinite}), nil
	}
	if d.IsZero() {
		d.Negative, d.Exponent = false, min(d.Exponent, 0)
	}
	mayStopAt(d)
	if d.Exponent < -maxScale || d.NumDigits()+int64(d.Exponent) > maxDigits {
		return Null, NumericOverflow()
	}
	if d.Exponent > 0 {
		d = Rescale(d, 0, apd.RoundDown)
	}
	return NewNumeric(d), nil
}

// PowerOfTen returns ten to the power of n, which must not be negative.
func PowerOfTen(n int32) *apd.BigInt {
	power := apd.NewBigInt(1)
	if n > 18 {
		return power.Exp(apd.NewBigInt(10), apd.NewBigInt(int64(n)), nil)
	}
	small := int64(1)
	for range n {
		small *= 10
	}
	return power.SetInt64(small)
}

// Rescale returns a finite d with so many digits after the point. A negative scale rounds to tens,
// hundreds and so on.
func Rescale(d *apd.Decimal, scale int32, rounding apd.Rounder) *apd.Decimal {
	result := &apd.Decimal{Negative: d.Negative, Exponent: -scale}
	if shift := d.Exponent + scale; shift >= 0 {
		result.Coeff.Mul(&d.Coeff, PowerOfTen(shift))
	} else {
		DivideCoefficients(result, &d.Coeff, PowerOfTen(-shift), rounding)
	}
	result.Negative = d.Negative && !result.IsZero()
	return result
}

// DivideCoefficients sets result's coefficient to a / b, rounded as suits result's sign.
func DivideCoefficients(result *apd.Decimal, a, b *apd.BigInt, rounding apd.Rounder) {
	var rest apd.BigInt
	result.Coeff.QuoRem(a, b, &rest)
	if rest.Sign() != 0 && rounding.ShouldAddOne(&result.Coeff, result.Negative, rest.Add(&rest, &rest).Cmp(b)) {
		result.Coeff.Add(&result.Coeff, apd.NewBigInt(1))
	}
}

func conformNumeric(t Type, v Value) (Value, error) {
	precision, scale := t.PrecisionAndScale()
	if rounded, ok := RoundSmall(v, scale); ok {
		if s, _ := rounded.small(); s.magnitude() < uint64(tens[min(precision, smallDigits)]) {
			return rounded, nil
		}
	}
	given := v.Numeric()
	d := given
	switch d.Form {
	case apd.NaN:
		return v, nil
	case apd.Finite:
		if d.Exponent != -scale {
			d = Rescale(d, scale, apd.RoundHalfUp)
		}
		switch {
		case d.NumDigits() > int64(precision):
		case d == given:
			return v, nil
		default:
			return MakeNumeric(d)
		}
	}
	err := pgerr.New(codeOutOfRange, "numeric field overflow")
	err.Detail = fmt.Sprintf("A field with precision %d, scale %d must round to an absolute value less than 10^%d.", precision, scale, precision-scale)
	return Null, err
}

var numericSyntax = regexp.MustCompile(`^([+-]?)(\d*)(?:\.(\d*))?(?:e([+-]?\d+))?$`)

func parseNumeric(s string) (Value, error) {
	if v, ok := parseSmall(s); ok {
		return v, nil
	}
	word := strings.ToLower(strings.Trim(s, spaces))
	switch word {
	case "nan":
		return NewNumeric(&apd.Decimal{Form: apd.NaN}), nil
	case "inf", "+inf", "-inf", "infinity", "+infinity", "-infinity":
		return NewNumeric(&apd.Decimal{Form: apd.Infinite, Negative: word[0] == '-'}), nil
	}
	parts := numericSyntax.FindStringSubmatch(word)
	if parts == nil || parts[2]+parts[3] == "" {
		return Null, badText(Numeric, s)
	}
	exponent, err := strconv.ParseInt(parts[4], 10, 30)
	if parts[4] != "" && err != nil || len(word) > maxDigits+maxScale {
		return Null, NumericOverflow()
	}
	d := &apd.Decimal{Negative: parts[1] == "-", Exponent: int32(exponent) - int32(len(parts[3]))}
	d.Coeff.SetString(parts[2]+parts[3], 10)
	return MakeNumeric(d)
}

// The signs of the binary format, whose digits are in base 10,000.
const (
	signPlus          = 0x0000
	signMinus         = 0x4000
	signNaN           = 0xc000
	signInfinity      = 0xd000
	signMinusInfinity = 0xf000
)

func appendNumericBinary(dst []byte, v Value) []byte {
	var text [32]byte
	digits, class, scale := append(text[:0], "000"...), 0, 0
	if s, ok := v.small(); ok {
		digits, class, scale = strconv.AppendUint(digits, s.magnitude(), 10), cmp.Compare(s.digits, 0), int(s.scale)
	} else {
		d := v.Numeric()
		mayStopAt(d)
		digits, class, scale = append(digits, d.Coeff.String()...), numericClass(d), int(-d.Exponent)
	}
	sign := [...]uint16{signMinusInfinity, signMinus, signPlus, signPlus, signInfinity, signNaN}[class+2]
	if sign == signInfinity || sign == signMinusInfinity {
		scale = 32 // which no reader heeds, but numeric_send shows
	}
	groups, weight := 0, 0
	if class == 1 || class == -1 {
		digits = append(digits, "000"[:-scale&3]...)
		digits = digits[len(digits)%4:]
		groups, weight = (len(bytes.TrimRight(digits, "0"))+3)/4, len(digits)/4-(scale+3)/4-1
	}
	for _, word := range [...]uint16{uint16(groups), uint16(weight), sign, uint16(scale)} {
		dst = network.AppendUint16(dst, word)
	}
	for ; groups > 0; groups, digits = groups-1, digits[4:] {
		var group uint16
		for _, digit := range digits[:4] {
			group = 10*group + uint16(digit-'0')
		}
		dst = network.AppendUint16(dst, group)
	}
	return dst
}

func parseNumericBinary(b []byte) (Value, error) {
	if len(b) < 8 {
		return Null, shortBinary()
	}
	count, weight := int32(network.Uint16(b)), int32(int16(network.Uint16(b[2:])))
	sign, scale := network.Uint16(b[4:]), int32(network.Uint16(b[6:]))
	switch {
	case scale > maxScale || len(b) != 8+2*int(count):
		return Null, badBinary(Numeric)
	case sign == signNaN:
		return MakeNumeric(&apd.Decimal{Form: apd.NaN})
	case sign == signInfinity || sign == signMinusInfinity:
		return MakeNumeric(&apd.Decimal{Form: apd.Infinite, Negative: sign == signMinusInfinity})
	case sign != signPlus && sign != signMinus:
		return Null, badBinary(Numeric)
	}
	exponent := 4 * (weight + 1 - count)
	if v, ok := smallOfGroups(b[8:], sign == signMinus, exponent+scale, scale); ok {
		return v, nil
	}
	d := &apd.Decimal{Negative: sign == signMinus, Exponent: exponent}
	base := apd.NewBigInt(10000)
	for b = b[8:]; len(b) > 0; b = b[2:] {
		group := apd.NewBigInt(int64(network.Uint16(b)))
		if group.Cmp(base) >= 0 {
			return Null, badBinary(Numeric)
		}
		d.Coeff.Add(d.Coeff.Mul(&d.Coeff, base), group)
	}
	return MakeNumeric(Rescale(d, scale, apd.RoundDown))
}
