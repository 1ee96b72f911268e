package builtin

import (
	"cmp"
	"math"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// RangeTest compares a value with base plus an offset, or minus the offset if sign is -1. That bound need not fit the type.
type RangeTest func(env Env, v, base, offset types.Value, sign int) (order int, err error)

// InRange returns the test by which a RANGE frame's edge is found among values of a type, and the type of its offset.
// The test is nil if the type has no distances.
func InRange(t types.Type) (offset types.Type, _ RangeTest) {
	switch t = t.Base(); {
	case t.IsInteger():
		return types.Int8, integerInRange
	case t == types.Float4 || t == types.Float8:
		return types.Float8, floatInRange
	case t == types.Numeric:
		return t, numericInRange
	case t == types.Date || t == types.Timestamp || t == types.Timestamptz:
		return types.Interval, momentInRange(t)
	case t == types.Interval:
		return t, intervalInRange
	case t == types.Time: // which ignores days, as its + does, but does not go round the clock
		return types.Interval, func(env Env, v, base, offset value, sign int) (int, error) {
			return integerInRange(env, v, base, types.NewInt(offset.Interval().Micros), sign)
		}
	}
	return offset, nil
}

func badOffset() error {
	return pgerr.New("22013", "invalid preceding or following size in window function")
}

func integerInRange(_ Env, v, base, offset value, sign int) (int, error) {
	if offset.Int() < 0 {
		return 0, badOffset()
	}
	if bound, fits := AddInts(base.Int(), int64(sign)*offset.Int()); fits {
		return cmp.Compare(v.Int(), bound), nil
	}
	return -sign, nil
}

// Every number is within an infinite distance of an infinity, and NaN is above them all.

func floatInRange(_ Env, v, base, offset value, sign int) (int, error) {
	if !(offset.Float() >= 0) {
		return 0, badOffset()
	}
	bound := base.Float() + float64(sign)*offset.Float()
	switch {
	case !math.IsNaN(bound):
		return types.Compare(v, types.NewFloat(bound)), nil
	case math.IsNaN(v.Float()) || math.IsNaN(base.Float()):
		return types.Compare(v, base), nil
	}
	return 0, nil
}

func numericInRange(env Env, v, base, offset value, sign int) (int, error) {
	isNaN := func(n value) bool { return n.Numeric().Form == apd.NaN }
	if isNaN(offset) || offset.Numeric().Sign() < 0 {
		return 0, badOffset()
	}
	switch bound, err := bySign(sign, addNumerics, subtractNumerics)(env, base, offset); {
	case err != nil:
		return 0, err
	case !isNaN(bound):
		return types.Compare(v, bound), nil
	case isNaN(v) || isNaN(base):
		return types.Compare(v, base), nil
	}
	return 0, nil
}

func bySign(sign int, add, subtract binaryCode) binaryCode {
	if sign < 0 {
		return subtract
	}
	return add
}

var noTime = types.NewInterval(types.Duration{})

func intervalInRange(env Env, v, base, offset value, sign int) (int, error) {
	return compareMoved(env, v, base, offset, bySign(sign, addIntervals, subtractIntervals))
}

func compareMoved(env Env, v, base, interval value, move binaryCode) (int, error) {
	if types.Compare(interval, noTime) < 0 {
		return 0, badOffset()
	}
	bound, err := move(env, base, interval)
	return types.Compare(v, bound), err
}

func momentInRange(t typ) RangeTest {
	later, earlier := addInterval(t, 1), addInterval(t, -1)
	return func(env Env, v, base, offset value, sign int) (_ int, err error) {
		if t == types.Date {
			if v, err = startOfDate(env, v); err != nil {
				return 0, err
			}
		}
		return compareMoved(env, v, base, offset, bySign(sign, later, earlier))
	}
}
