package builtin

import "tidewater/internal/sql/types"

var (
	integers = []typ{types.Int2, types.Int4, types.Int8}
	floats   = []typ{types.Float4, types.Float8}
)

// comparisons gives each operator's answers for less, equal and greater.
var comparisons = map[string][3]bool{
	"<": {true, false, false}, "<=": {true, true, false}, "=": {false, true, false},
	">": {false, false, true}, ">=": {false, true, true}, "<>": {true, false, true},
}

func init() {
	for name, answers := range comparisons {
		general := func(_ Env, a, b value) (value, error) { return types.NewBool(answers[types.Compare(a, b)+1]), nil }
		for _, t := range []typ{types.Bool, types.Numeric, types.Text, types.BPChar, types.Name, types.QChar, types.Bytea,
			types.UUID, types.Date, types.Timestamp, types.Timestamptz, types.Interval, types.JSONB, types.OID, anyArray,
			types.Time, types.Inet, types.LSN, types.Bit, types.Varbit, types.TID, types.XID8, types.Record, anyEnum} {
			operators.add(name, types.Bool, general, t, t)
		}
		for _, family := range [][]typ{integers, floats} {
			code := general
			if family[0].IsInteger() {
				code = compareInts(answers)
			}
			for _, left := range family {
				for _, right := range family {
					operators.add(name, types.Bool, code, left, right)
				}
			}
		}
	}

	for name, wanted := range map[string]bool{"num_nulls": true, "num_nonnulls": false} {
		functions.add(name, types.Int4, func(_ Env, args []value) (value, error) {
			n := 0
			for _, arg := range args {
				if arg.IsNull() == wanted {
					n++
				}
			}
			return newInt(n), nil
		}, anyType).lax().repeated()
	}
}

func compareInts(answers [3]bool) binaryCode {
	less, equal, greater := types.NewBool(answers[0]), types.NewBool(answers[1]), types.NewBool(answers[2])
	return func(_ Env, a, b value) (value, error) {
		switch {
		case a.Int() < b.Int():
			return less, nil
		case a.Int() > b.Int():
			return greater, nil
		}
		return equal, nil
	}
}
