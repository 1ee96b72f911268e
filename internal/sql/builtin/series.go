package builtin

import (
	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	for _, t := range []typ{types.Int4, types.Int8} {
		functions.addOptional("generate_series", t, integerSeries, 2, t, t, t)
	}
	functions.addOptional("generate_series", types.Numeric, func(env Env, args []value, emit func(value) error) error {
		for _, arg := range args {
			if arg.Numeric().Form != apd.Finite {
				return pgerr.New(codeBadParameter, "generate_series cannot take %s", arg.Numeric())
			}
		}
		step := argOr(args, 2, numericOf(1))
		return series(env, args, step, step.Numeric().Sign(), addNumerics, emit)
	}, 2, types.Numeric, types.Numeric, types.Numeric)
	for _, t := range []typ{types.Timestamp, types.Timestamptz} {
		functions.add("generate_series", t, func(env Env, args []value, emit func(value) error) error {
			return series(env, args, args[2], types.Compare(args[2], types.NewInterval(types.Duration{})), addInterval(t, 1), emit)
		}, t, t, types.Interval).Volatility = textVolatility(t)
	}

	functions.add("unnest", anyElement, func(_ Env, args []value, emit func(value) error) error {
		return emitAll(args[0].Array(), identity, emit)
	}, anyArray)
	functions.add("generate_subscripts", types.Int4, func(argTypes []typ) any {
		return func(env Env, args []value, emit func(value) error) error {
			if args[1].Int() != 1 {
				return nil
			}
			first := LowerBound(argTypes[0], args[0])
			return integerSeries(env, []value{newInt(first), newInt(first + len(args[0].Array()) - 1)}, emit)
		}
	}, anyArray, types.Int4)
	functions.addAbsent("generate_subscripts", anyArray, types.Int4, types.Bool)
	functions.add(expandArray, types.Text, func(_ Env, args []value, emit func(value) error) error {
		n := 0
		return emitAll(args[0].Array(), func(x value) value {
			n++
			return types.NewArray([]value{x, newInt(n)})
		}, emit)
	}, anyArray).Fields = []Field{{"x", anyElement}, {"n", types.Int4}}
}

// expandArray is the function with which JDBC lists an index's columns.
const expandArray = "_pg_expandarray"

// unnested turns a function that gives an array into one that gives a set.
func unnested(f naryCode) rowsCode {
	return func(env Env, args []value, emit func(value) error) error {
		array, err := f(env, args)
		if err != nil {
			return err
		}
		return emitAll(elementsOf(array), identity, emit)
	}
}

func zeroStep() error { return pgerr.New(codeBadParameter, "step size cannot equal zero") }

func integerSeries(_ Env, args []value, emit func(value) error) error {
	last, step := args[1].Int(), argOr(args, 2, newInt(1)).Int()
	if step == 0 {
		return zeroStep()
	}
	for n, ok := args[0].Int(), true; ok && (n == last || n < last == (step > 0)); n, ok = AddInts(n, step) {
		if err := emit(types.NewInt(n)); err != nil {
			return err
		}
	}
	return nil
}

// series goes from args[0] to args[1]. direction is the sign of step.
func series(env Env, args []value, step value, direction int, add binaryCode, emit func(value) error) (err error) {
	if direction == 0 {
		return zeroStep()
	}
	for v := args[0]; err == nil && types.Compare(v, args[1]) != direction; v, err = add(env, v, step) {
		if err := emit(v); err != nil {
			return err
		}
	}
	return err
}

func emitAll[T any](items []T, convert func(T) value, emit func(value) error) error {
	for _, item := range items {
		if err := emit(convert(item)); err != nil {
			return err
		}
	}
	return nil
}
