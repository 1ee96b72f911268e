package builtin

import (
	"math"
	"strconv"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func outOfRange(t typ) error { return pgerr.New(codeOutOfRange, "%s out of range", t) }

func divisionByZero() error { return pgerr.New("22012", "division by zero") }

// intType computes in one of the integer types.
type intType struct {
	typ
	least, greatest int64
}

func newIntType(t typ) *intType {
	least, greatest := t.IntRange()
	return &intType{t, least, greatest}
}

func init() {
	for i, t := range integers {
		for j, other := range integers {
			wider := newIntType(integers[max(i, j)])
			operators.add("+", wider.typ, wider.add, t, other)
			operators.add("-", wider.typ, wider.subtract, t, other)
			operators.add("*", wider.typ, wider.multiply, t, other)
			operators.add("/", wider.typ, wider.divide, t, other)
		}
		in := newIntType(t)
		operators.add("%", t, remainder, t, t)
		functions.add("mod", t, remainder, t, t)
		operators.add("+", t, identity, t)
		operators.add("-", t, in.negate, t)
		operators.add("@", t, in.abs, t)
		functions.add("abs", t, in.abs, t)

		operators.add("&", t, bitAnd, t, t)
		operators.add("|", t, bitOr, t, t)
		operators.add("#", t, bitXor, t, t)
		operators.add("~", t, func(a value) value { return types.NewInt(^a.Int()) }, t)
		// Shifts wrap as they do in C on common hardware, where a smallint is shifted as an integer.
		width := 8 * int64(t.Len())
		countMask, spare := max(width, 32)-1, 64-width
		operators.add("<<", t, func(a, b value) value { return types.NewInt(a.Int() << (b.Int() & countMask) << spare >> spare) }, t, types.Int4)
		operators.add(">>", t, func(a, b value) value { return types.NewInt(a.Int() >> (b.Int() & countMask)) }, t, types.Int4)

		if t != types.Int2 {
			functions.add("gcd", t, in.gcd, t, t)
			functions.add("lcm", t, in.lcm, t, t)
			functions.add("to_hex", types.Text, func(a value) value {
				return types.NewText(strconv.FormatUint(uint64(a.Int())<<spare>>spare, 16))
			}, t)
		}
	}
}

func (t *intType) check(n int64, ok bool) (value, error) {
	if !ok || n < t.least || n > t.greatest {
		return null, outOfRange(t.typ)
	}
	return types.NewInt(n), nil
}

// AddInts returns a + b, and whether that has not overflowed.
func AddInts(a, b int64) (int64, bool) { return a + b, (a+b < a) == (b < 0) }

// SubtractInts returns a - b, and whether that has not overflowed.
func SubtractInts(a, b int64) (int64, bool) { return a - b, (a-b > a) == (b < 0) }

func multiplyInts(a, b int64) (int64, bool) {
	return a * b, a == 0 || a*b/a == b && (a != -1 || b != math.MinInt64)
}

func (t *intType) add(_ Env, a, b value) (value, error) { return t.check(AddInts(a.Int(), b.Int())) }

func (t *intType) subtract(_ Env, a, b value) (value, error) {
	return t.check(SubtractInts(a.Int(), b.Int()))
}

func (t *intType) multiply(_ Env, a, b value) (value, error) {
	return t.check(multiplyInts(a.Int(), b.Int()))
}

func (t *intType) divide(_ Env, a, b value) (value, error) {
	if b.Int() == 0 {
		return null, divisionByZero()
	}
	return t.check(a.Int()/b.Int(), a.Int() != math.MinInt64 || b.Int() != -1)
}

func remainder(_ Env, a, b value) (value, error) {
	if b.Int() == 0 {
		return null, divisionByZero()
	}
	return types.NewInt(a.Int() % b.Int()), nil
}

func (t *intType) negate(_ Env, a value) (value, error) { return t.check(SubtractInts(0, a.Int())) }

func (t *intType) abs(env Env, a value) (value, error) {
	if a.Int() < 0 {
		return t.negate(env, a)
	}
	return a, nil
}

func euclid(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (t *intType) gcd(env Env, a, b value) (value, error) {
	return t.abs(env, types.NewInt(euclid(a.Int(), b.Int())))
}

func (t *intType) lcm(env Env, a, b value) (value, error) {
	if a.Int() == 0 {
		return a, nil
	}
	product, err := t.check(multiplyInts(a.Int()/euclid(a.Int(), b.Int()), b.Int()))
	if err != nil {
		return null, err
	}
	return t.abs(env, product)
}

func bitAnd(_ Env, a, b value) (value, error) { return types.NewInt(a.Int() & b.Int()), nil }
func bitOr(_ Env, a, b value) (value, error)  { return types.NewInt(a.Int() | b.Int()), nil }
func bitXor(_ Env, a, b value) (value, error) { return types.NewInt(a.Int() ^ b.Int()), nil }
