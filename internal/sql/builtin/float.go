package builtin

import (
	"math"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// checkFloat rounds a result to t, and refuses an infinity or a zero that its inputs do not explain.
func checkFloat(t typ, f float64, mayBeInfinite, mayBeZero bool) (value, error) {
	if t == types.Float4 {
		f = float64(float32(f))
	}
	switch {
	case isInf(f) && !mayBeInfinite:
		return null, floatOverflow()
	case f == 0 && !mayBeZero:
		return null, pgerr.New(codeOutOfRange, "value out of range: underflow")
	}
	return types.NewFloat(f), nil
}

func floatOverflow() error { return pgerr.New(codeOutOfRange, "value out of range: overflow") }

func isInf(f float64) bool { return math.IsInf(f, 0) }

func floatOperator(op byte, t typ) binaryCode {
	return func(_ Env, left, right value) (value, error) {
		a, b := left.Float(), right.Float()
		infinite := isInf(a) || isInf(b)
		switch op {
		case '+':
			return checkFloat(t, a+b, infinite, true)
		case '-':
			return checkFloat(t, a-b, infinite, true)
		case '*':
			return checkFloat(t, a*b, infinite, a == 0 || b == 0)
		}
		if b == 0 && !math.IsNaN(a) {
			return null, divisionByZero()
		}
		return checkFloat(t, a/b, infinite, a == 0 || isInf(b))
	}
}

// total lifts a function that cannot fail.
func total(f func(float64) float64) unaryCode {
	return func(_ Env, a value) (value, error) { return types.NewFloat(f(a.Float())), nil }
}

// partial lifts a function that gives NaN outside its domain.
func partial(f func(float64) float64, code pgerr.Code, message string) unaryCode {
	return func(_ Env, a value) (value, error) {
		result := f(a.Float())
		if math.IsNaN(result) && !math.IsNaN(a.Float()) {
			return null, pgerr.New(code, "%s", message)
		}
		return types.NewFloat(result), nil
	}
}

const (
	codeBadLogarithm pgerr.Code = "2201E"
	codeBadPower     pgerr.Code = "2201F"

	negativeRoot = "cannot take square root of a negative number"
)

func init() {
	double := types.Float8
	for i, t := range floats {
		for j, other := range floats {
			for _, op := range []byte("+-*/") {
				operators.add(string(op), floats[max(i, j)], floatOperator(op, floats[max(i, j)]), t, other)
			}
		}
		operators.add("+", t, identity, t)
		operators.add("-", t, total(func(f float64) float64 { return -f }), t)
		operators.add("@", t, total(math.Abs), t)
		functions.add("abs", t, total(math.Abs), t)
	}
	for names, f := range map[string]func(float64) float64{
		"round": math.RoundToEven, "trunc": math.Trunc, "floor": math.Floor, "ceil ceiling": math.Ceil, "cbrt": cbrt,
		"sign": floatSign, "atan": atan, "sinh": sinh, "cosh": cosh, "tanh": tanh,
	} {
		functions.add(names, double, total(f), double)
	}
	for name, f := range map[string]func(float64) float64{"sin": sin, "cos": cos, "tan": tan, "cot": cot, "asin": asin, "acos": acos} {
		functions.add(name, double, partial(f, codeOutOfRange, "input is out of range"), double)
	}
	for name, op := range map[string]byte{"radians": '*', "degrees": '/'} {
		scale := floatOperator(op, double)
		functions.add(name, double, func(env Env, a value) (value, error) { return scale(env, a, types.NewFloat(math.Pi/180)) }, double)
	}
	sqrt := partial(math.Sqrt, codeBadPower, negativeRoot)
	functions.add("sqrt", double, sqrt, double)
	operators.add("|/", double, sqrt, double)
	operators.add("||/", double, total(cbrt), double)
	functions.add("ln", double, floatLogarithm(ln), double)
	functions.add("log log10", double, floatLogarithm(log10), double)
	functions.add("exp", double, func(_ Env, a value) (value, error) {
		return checkFloat(double, exp(a.Float()), isInf(a.Float()), isInf(a.Float()))
	}, double)
	functions.add("power pow", double, floatPower, double, double)
	operators.add("^", double, floatPower, double, double)
	functions.add("atan2", double, func(a, b value) value { return types.NewFloat(atan2(a.Float(), b.Float())) }, double, double)
	functions.add("pi", double, func(Env, []value) (value, error) { return types.NewFloat(math.Pi), nil })
	functions.add("random", double, func(env Env, _ []value) (value, error) {
		return types.NewFloat(float64(env.Random()>>12) / (1 << 52)), nil
	}).volatile()
}

func floatSign(f float64) float64 {
	if f > 0 || f < 0 {
		return math.Copysign(1, f)
	}
	return 0
}

func checkLogarithm(sign int) error {
	switch {
	case sign == 0:
		return pgerr.New(codeBadLogarithm, "cannot take logarithm of zero")
	case sign < 0:
		return pgerr.New(codeBadLogarithm, "cannot take logarithm of a negative number")
	}
	return nil
}

func floatLogarithm(f func(float64) float64) unaryCode {
	return func(_ Env, a value) (value, error) {
		if math.IsNaN(a.Float()) {
			return a, nil
		}
		return types.NewFloat(f(a.Float())), checkLogarithm(int(floatSign(a.Float())))
	}
}

func checkPower(baseSign, exponentSign int, wholeExponent bool) error {
	switch {
	case baseSign == 0 && exponentSign < 0:
		return pgerr.New(codeBadPower, "zero raised to a negative power is undefined")
	case baseSign < 0 && !wholeExponent:
		return pgerr.New(codeBadPower, "a negative number raised to a non-integer power yields a complex result")
	}
	return nil
}

func floatPower(_ Env, base, exponent value) (value, error) {
	a, b := base.Float(), exponent.Float()
	if !math.IsNaN(a) && !math.IsNaN(b) {
		if err := checkPower(int(floatSign(a)), int(floatSign(b)), b == math.Floor(b)); err != nil {
			return null, err
		}
	}
	infinite := isInf(a) || isInf(b)
	return checkFloat(types.Float8, pow(a, b), infinite, infinite || a == 0)
}
