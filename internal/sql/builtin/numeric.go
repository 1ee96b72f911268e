package builtin

import (
	"math"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// The scale of an inexact result follows PostgreSQL: at least minDigits significant digits, no fewer
// places than an input, and no more than maxResultScale.
const (
	minDigits      = 16
	maxResultScale = 1000
	maxScale       = 16383
	maxMagnitude   = 3000
)

// exact computes without rounding, and gives NaN for what is undefined.
var exact = &apd.Context{MaxExponent: apd.MaxExponent, MinExponent: apd.MinExponent}

var one = apd.New(1, 0)

func numericOf(n int64) value { return types.NumericOf(n) }

func finite(d *apd.Decimal) bool { return d.Form == apd.Finite }

func notANumber() value { return types.NewNumeric(&apd.Decimal{Form: apd.NaN}) }

var (
	addNumerics      = exactly(types.AddSmall, exact.Add)
	subtractNumerics = exactly(types.SubtractSmall, exact.Sub)
	multiplyNumerics = exactly(types.MultiplySmall, exact.Mul)
)

func init() {
	t := types.Numeric
	operators.add("+", t, addNumerics, t, t)
	operators.add("-", t, subtractNumerics, t, t)
	operators.add("*", t, multiplyNumerics, t, t)
	operators.add("/", t, divideNumerics, t, t)
	operators.add("%", t, numericRemainder, t, t)
	functions.add("mod", t, numericRemainder, t, t)
	functions.add("div", t, func(_ Env, a, b value) (value, error) { return quotient(a.Numeric(), b.Numeric(), 0, apd.RoundDown) }, t, t)
	functions.addAbsent("gcd lcm", t, t)
	functions.add("factorial", t, factorial, types.Int8).Work = func(args []value) int {
		n := int(min(args[0].Int(), maxFactorial))
		return n * n / 16
	}

	abs := func(_ Env, a value) (value, error) { return types.MakeNumeric(new(apd.Decimal).Abs(a.Numeric())) }
	operators.add("+", t, identity, t)
	operators.add("-", t, func(_ Env, a value) (value, error) {
		if v, ok := types.SubtractSmall(numericOf(0), a); ok {
			return v, nil
		}
		return types.MakeNumeric(new(apd.Decimal).Neg(a.Numeric()))
	}, t)
	operators.add("@", t, abs, t)
	functions.add("abs", t, abs, t)
	functions.add("sign", t, func(a value) value {
		if a.Numeric().Form == apd.NaN {
			return a
		}
		return numericOf(int64(a.Numeric().Sign()))
	}, t)

	functions.addOptional("round", t, rounder(apd.RoundHalfUp), 1, t, types.Int4)
	functions.addOptional("trunc", t, rounder(apd.RoundDown), 1, t, types.Int4)
	functions.add("floor", t, rounder(apd.RoundFloor), t)
	functions.add("ceil ceiling", t, rounder(apd.RoundCeiling), t)
	functions.add("scale", types.Int4, func(a value) value {
		if !finite(a.Numeric()) {
			return null
		}
		return types.NewInt(int64(-a.Numeric().Exponent))
	}, t)
	functions.add("trim_scale", t, func(_ Env, a value) (value, error) {
		if !finite(a.Numeric()) {
			return a, nil
		}
		_, fraction, _ := strings.Cut(a.Numeric().Text('f'), ".")
		return types.MakeNumeric(types.Rescale(a.Numeric(), int32(len(strings.TrimRight(fraction, "0"))), apd.RoundDown))
	}, t)

	functions.add("sqrt", t, numericRoot, t)
	functions.add("exp", t, numericExp, t)
	functions.add("ln", t, numericLn, t)
	functions.add("log", t, numericLog, t, t)
	functions.add("log log10", t, func(env Env, a value) (value, error) { return numericLog(env, numericOf(10), a) }, t)
	functions.add("power pow", t, numericPower, t, t)
	operators.add("^", t, numericPower, t, t)
}

func exactly(ifSmall func(a, b value) (value, bool), op func(result, a, b *apd.Decimal) (apd.Condition, error)) binaryCode {
	return func(_ Env, a, b value) (value, error) {
		if v, ok := ifSmall(a, b); ok {
			return v, nil
		}
		result := new(apd.Decimal)
		if _, err := op(result, a.Numeric(), b.Numeric()); err != nil {
			return null, types.NumericOverflow()
		}
		if finite(result) && result.Exponent < -maxScale {
			result = types.Rescale(result, maxScale, apd.RoundHalfUp)
		}
		return types.MakeNumeric(result)
	}
}

// maxFactorial is the last that a numeric can hold.
const maxFactorial = 25205

func factorial(_ Env, n value) (value, error) {
	switch {
	case n.Int() < 0:
		return null, pgerr.New(codeOutOfRange, "factorial of a negative number is undefined")
	case n.Int() > maxFactorial:
		return null, types.NumericOverflow()
	}
	return types.MakeNumeric(apd.NewWithBigInt(new(apd.BigInt).MulRange(1, n.Int()), 0))
}

func rounder(rounding apd.Rounder) naryCode {
	return func(_ Env, args []value) (value, error) {
		scale := min(max(argOr(args, 1, newInt(0)).Int(), -apd.MaxExponent-1), maxScale)
		if v, ok := types.RoundSmall(args[0], int32(scale)); ok && rounding == apd.RoundHalfUp {
			return v, nil
		}
		if !finite(args[0].Numeric()) {
			return args[0], nil
		}
		return types.MakeNumeric(types.Rescale(args[0].Numeric(), int32(scale), rounding))
	}
}

// magnitude returns the power of ten of d's first digit, and 0 for zero.
func magnitude(d *apd.Decimal) int32 {
	if d.IsZero() {
		return 0
	}
	return int32(d.NumDigits()) + d.Exponent - 1
}

// leadingGroup returns the position and the value of d's first digit in base 10,000. PostgreSQL
// stores such digits, and its choices of scale show it.
func leadingGroup(d *apd.Decimal) (weight int32, group int64) {
	weight = magnitude(d) >> 2
	return weight, types.Rescale(d, -4*weight, apd.RoundDown).Coeff.Int64()
}

// resultScale returns the scale for a result of about this magnitude.
func resultScale(magnitude int32, inputs ...*apd.Decimal) int32 {
	scale := minDigits - magnitude
	for _, input := range inputs {
		scale = max(scale, -input.Exponent)
	}
	return min(scale, maxResultScale)
}

func divideNumerics(_ Env, left, right value) (value, error) {
	a, b := left.Numeric(), right.Numeric()
	aWeight, aGroup := leadingGroup(a)
	bWeight, bGroup := leadingGroup(b)
	weight := aWeight - bWeight
	if aGroup <= bGroup {
		weight--
	}
	return quotient(a, b, resultScale(4*weight, a, b), apd.RoundHalfUp)
}

func quotient(a, b *apd.Decimal, scale int32, rounding apd.Rounder) (value, error) {
	result := &apd.Decimal{Negative: a.Negative != b.Negative, Exponent: -scale}
	switch {
	case a.Form == apd.NaN || b.Form == apd.NaN || !finite(a) && !finite(b):
		result.Form = apd.NaN
	case b.IsZero():
		return null, divisionByZero()
	case !finite(a):
		result.Form = apd.Infinite
	case !finite(b):
		result.Exponent = 0
	default:
		var dividend, divisor apd.BigInt
		shift := a.Exponent - b.Exponent + scale
		dividend.Mul(&a.Coeff, types.PowerOfTen(max(shift, 0)))
		divisor.Mul(&b.Coeff, types.PowerOfTen(max(-shift, 0)))
		types.DivideCoefficients(result, &dividend, &divisor, rounding)
	}
	return types.MakeNumeric(result)
}

func numericRemainder(env Env, a, b value) (value, error) {
	if finite(a.Numeric()) && b.Numeric().Form == apd.Infinite {
		return a, nil
	}
	times, err := quotient(a.Numeric(), b.Numeric(), 0, apd.RoundDown)
	if err == nil {
		times, err = multiplyNumerics(env, times, b)
	}
	if err != nil {
		return null, err
	}
	return subtractNumerics(env, a, times)
}

// approximate runs op with enough precision for a result of about this magnitude, and rounds it.
// The cost grows faster than the square of the precision, so the magnitude is bounded.
func approximate(magnitude, scale int32, op func(c *apd.Context, result *apd.Decimal) (apd.Condition, error)) (value, error) {
	const guardDigits = 12
	result := new(apd.Decimal)
	if magnitude > apd.MaxExponent {
		return null, types.NumericOverflow()
	}
	if magnitude > maxMagnitude {
		return null, pgerr.New(pgerr.LimitExceeded, "a power would have %d digits, and the limit is %d", magnitude, maxMagnitude)
	}
	if digits := magnitude + scale + guardDigits; digits > 0 {
		if _, err := op(apd.BaseContext.WithPrecision(uint32(digits+guardDigits)), result); err != nil || !finite(result) {
			return null, types.NumericOverflow()
		}
	}
	return types.MakeNumeric(types.Rescale(result, scale, apd.RoundHalfUp))
}

// viaFloat computes a function of arguments that are not all finite, where floats behave the same.
func viaFloat(f float64) (value, error) {
	return numberCast(types.Float8, types.Numeric)(nil, types.NewFloat(f))
}

func floatOf(d *apd.Decimal) float64 {
	f, _ := d.Float64() // out of range, it gives the infinity or zero that an estimate needs
	return f
}

// estimate converts a float to a magnitude, within bounds that no numeric reaches.
func estimate(f float64) int32 { return int32(min(max(f, -1e6), 1e6)) }

func numericRoot(_ Env, a value) (value, error) {
	d := a.Numeric()
	if d.Negative {
		return null, pgerr.New(codeBadPower, negativeRoot)
	}
	if !finite(d) {
		return a, nil
	}
	weight, _ := leadingGroup(d)
	return rootAt(d, resultScale(2*weight+1, d))
}

func rootAt(d *apd.Decimal, scale int32) (value, error) {
	// The root of an integer, to one more place, is exact enough to round.
	result := &apd.Decimal{Exponent: -scale - 1}
	result.Coeff.Sqrt(&types.Rescale(d, 2*(scale+1), apd.RoundDown).Coeff)
	return types.MakeNumeric(types.Rescale(result, scale, apd.RoundHalfUp))
}

func numericExp(_ Env, a value) (value, error) {
	d := a.Numeric()
	if !finite(d) {
		return viaFloat(math.Exp(floatOf(d)))
	}
	size := estimate(floatOf(d) * math.Log10E)
	return approximate(size, resultScale(size, d), func(c *apd.Context, result *apd.Decimal) (apd.Condition, error) { return c.Exp(result, d) })
}

// roughLn estimates the logarithm of the size of a finite d that is not zero.
func roughLn(d *apd.Decimal) float64 {
	var mantissa apd.Decimal
	mantissa.Abs(d).Exponent -= magnitude(d)
	return math.Log(floatOf(&mantissa)) + float64(float64(magnitude(d))*math.Ln10) // Rounded, so that no processor fuses it with the sum.
}

// lnMagnitude estimates the magnitude of d's logarithm.
func lnMagnitude(d *apd.Decimal) int32 {
	if f := floatOf(d); f >= 0.9 && f <= 1.1 {
		near, _ := subtractNumerics(nil, types.NewNumeric(d), types.NewNumeric(one)) // cannot overflow
		return magnitude(near.Numeric())
	}
	return estimate(math.Log10(math.Abs(roughLn(d))))
}

func numericLn(_ Env, a value) (value, error) {
	d := a.Numeric()
	if err := checkLogarithm(d.Sign()); err != nil || !finite(d) {
		return a, err
	}
	size := lnMagnitude(d)
	return approximate(size, resultScale(size, d), func(c *apd.Context, result *apd.Decimal) (apd.Condition, error) { return c.Ln(result, d) })
}

func numericLog(_ Env, left, right value) (value, error) {
	base, d := left.Numeric(), right.Numeric()
	if base.Form == apd.NaN || d.Form == apd.NaN {
		return notANumber(), nil
	}
	if err := checkLogarithm(min(base.Sign(), d.Sign())); err != nil {
		return null, err
	}
	if !finite(base) || !finite(d) {
		return viaFloat(math.Abs(math.Log(floatOf(d)) / math.Log(floatOf(base))))
	}
	if base.Cmp(one) == 0 {
		return null, divisionByZero()
	}
	size := lnMagnitude(d) - lnMagnitude(base)
	return approximate(size, resultScale(size, base, d), func(c *apd.Context, result *apd.Decimal) (apd.Condition, error) {
		steps := apd.MakeErrDecimal(c)
		steps.Quo(result, steps.Ln(new(apd.Decimal), d), steps.Ln(new(apd.Decimal), base))
		return steps.Flags, steps.Err()
	})
}

func numericPower(_ Env, left, right value) (value, error) {
	base, exponent := left.Numeric(), right.Numeric()
	whole := !finite(exponent) || types.Rescale(exponent, 0, apd.RoundDown).Cmp(exponent) == 0
	if base.Form != apd.NaN && exponent.Form != apd.NaN {
		if err := checkPower(base.Sign(), exponent.Sign(), whole); err != nil {
			return null, err
		}
	}
	if !finite(base) || !finite(exponent) {
		return viaFloat(math.Pow(floatOf(base), floatOf(exponent)))
	}
	var size int32
	if !base.IsZero() && roughLn(base) != 0 {
		size = estimate(roughLn(base) * floatOf(exponent) * math.Log10E)
	}
	scale := resultScale(size, base, exponent)
	if whole && math.Abs(floatOf(exponent)) <= math.MaxInt32 {
		scale = resultScale(0, base)
	} else if base.IsZero() {
		scale = minDigits
	}
	return approximate(size, scale, func(c *apd.Context, result *apd.Decimal) (apd.Condition, error) {
		if exponent.IsZero() {
			return c.Round(result, one)
		}
		return c.Pow(result, base, exponent)
	})
}
