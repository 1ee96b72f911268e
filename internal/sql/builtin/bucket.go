package builtin

import (
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

func init() {
	n, float, numeric := types.Int4, types.Float8, types.Numeric
	functions.add("width_bucket", n, equalBuckets(floatClass, floatBucket), float, float, float, n).ofFormat11()
	functions.add("width_bucket", n, equalBuckets(numericClass, numericBucket), numeric, numeric, numeric, n).ofFormat11()
	functions.add("width_bucket", n, thresholdBucket, anyCompatible, anyCompatibleArray).ofFormat11()
}

func floatClass(v value) (nan, infinite bool) { return math.IsNaN(v.Float()), math.IsInf(v.Float(), 0) }

func numericClass(v value) (nan, infinite bool) {
	form := v.Numeric().Form
	return form == apd.NaN, form == apd.Infinite
}

// equalBuckets makes width_bucket of one type. within is asked only about an operand that lies between the bounds.
func equalBuckets(class func(value) (nan, infinite bool), within func(operand, first, last value, count int64) (int64, error)) naryCode {
	const badArgument pgerr.Code = "2201G"
	return func(_ Env, args []value) (value, error) {
		operand, first, last, count := args[0], args[1], args[2], args[3].Int()
		if count <= 0 {
			return null, pgerr.New(badArgument, "count must be greater than zero")
		}
		for i, arg := range args[:3] {
			if nan, infinite := class(arg); nan || infinite && i > 0 {
				return null, pgerr.New(badArgument, "the bounds must be finite, and the operand cannot be NaN")
			}
		}
		direction := types.Compare(last, first)
		switch {
		case direction == 0:
			return null, pgerr.New(badArgument, "lower bound cannot equal upper bound")
		case direction*types.Compare(operand, first) < 0:
			return newInt(0), nil
		case direction*types.Compare(operand, last) >= 0:
			return bucketNumber(count+1, nil)
		}
		return bucketNumber(within(operand, first, last, count))
	}
}

func bucketNumber(n int64, err error) (value, error) {
	if n > math.MaxInt32 {
		return null, pgerr.New(codeOutOfRange, "integer out of range")
	}
	return types.NewInt(n), err
}

func floatBucket(operand, first, last value, count int64) (int64, error) {
	scaled, width := float64(count)*(operand.Float()-first.Float()), last.Float()-first.Float()
	if math.IsInf(scaled, 0) || math.IsInf(width, 0) { // Halves cannot overflow.
		share := (operand.Float()/2 - first.Float()/2) / (last.Float()/2 - first.Float()/2)
		return min(int64(float64(count)*share)+1, count), nil
	}
	return int64(scaled/width + 1), nil
}

func numericBucket(operand, first, last value, count int64) (bucket int64, err error) {
	compute := func(a value, op string, b value) value {
		return fail.Must(fail.Must(Operator(op, types.Numeric, types.Numeric)).Binary(nil, a, b))
	}
	err = fail.Try(func() {
		share := compute(compute(compute(operand, "-", first), "*", numericOf(count)), "/", compute(last, "-", first))
		bucket = 1 + fail.Must(types.Rescale(share.Numeric(), 0, apd.RoundDown).Int64())
	})
	return bucket, err
}

func thresholdBucket(_ Env, operand, array value) (value, error) {
	thresholds := array.Array()
	if slices.ContainsFunc(thresholds, value.IsNull) {
		return null, pgerr.New(codeNullArgument, "thresholds array must not contain NULLs")
	}
	return newInt(sort.Search(len(thresholds), func(i int) bool { return types.Compare(operand, thresholds[i]) < 0 })), nil
}
