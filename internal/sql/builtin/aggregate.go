package builtin

import (
	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/sql/types"
)

func init() {
	newCount := func() Accumulator { return new(count) }
	functions.addOptional("count", types.Int8, newCount, 0, anyType)

	for _, t := range []typ{types.Int2, types.Int4, types.Int8, types.Float4, types.Float8, types.Numeric, types.Text, types.BPChar,
		types.Date, types.Timestamp, types.Timestamptz, types.Interval, types.OID, anyArray, types.Time, types.Inet, types.LSN, types.TID, types.XID8, anyEnum} {
		functions.add("min", t, folding(extreme(-1, t)), t)
		functions.add("max", t, folding(extreme(1, t)), t)
	}
	functions.add("bool_and every", types.Bool, folding(extreme(-1, types.Bool)), types.Bool)
	functions.add("bool_or", types.Bool, folding(extreme(1, types.Bool)), types.Bool)

	for _, t := range integers {
		functions.add("bit_and", t, folding(bitAnd), t)
		functions.add("bit_or", t, folding(bitOr), t)
		functions.add("bit_xor", t, folding(bitXor), t)
		functions.add("avg", types.Numeric, averaging(newWideSum, divideNumerics, numericOf), t)
	}
	functions.add("sum", types.Int8, folding(newIntType(types.Int8).add), types.Int2)
	functions.add("sum", types.Int8, folding(newIntType(types.Int8).add), types.Int4)
	functions.add("sum", types.Numeric, newWideSum, types.Int8)

	floatCount := func(n int64) value { return types.NewFloat(float64(n)) }
	for _, t := range floats {
		functions.add("sum", t, folding(floatOperator('+', t)), t)
		functions.add("avg", types.Float8, averaging(folding(floatOperator('+', types.Float8)), floatOperator('/', types.Float8), floatCount), t)
	}
	functions.add("sum", types.Numeric, folding(addNumerics), types.Numeric)
	functions.add("avg", types.Numeric, averaging(folding(addNumerics), divideNumerics, numericOf), types.Numeric)
	functions.add("sum", types.Interval, folding(addIntervals), types.Interval)
	functions.add("avg", types.Interval, averaging(folding(addIntervals), divideInterval, floatCount), types.Interval)

	for t, wrap := range map[typ]func(string) value{types.Text: types.NewText, types.Bytea: types.NewBytes} {
		functions.add("string_agg", t, func() Accumulator { return &joiner{wrap: wrap} }, t, t).lax()
	}
	functions.add("array_agg", anyArray, collecting(func(_ Env, elems []value) (value, error) { return types.NewArray(elems), nil }), anyNonArray).lax()
	functions.addAbsent("array_agg", anyArray)
}

type count int64

func (c *count) Add(Env, []value) error { *c++; return nil }
func (c *count) Result() (value, error) { return types.NewInt(int64(*c)), nil }

// fold begins with the first value, and combines each later one with what it has.
type fold struct {
	state   value
	combine binaryCode
}

func folding(combine binaryCode) func() Accumulator {
	return func() Accumulator { return &fold{combine: combine} }
}

func (f *fold) Add(env Env, args []value) (err error) {
	if f.state.IsNull() {
		f.state = args[0]
	} else {
		f.state, err = f.combine(env, f.state, args[0])
	}
	return err
}

func (f *fold) Result() (value, error) { return f.state, nil }

// extreme keeps the lesser or the greater value. Of equal ones that look different, such as 1.0 and
// 1.00, it keeps the one that PostgreSQL does.
func extreme(direction int, t typ) binaryCode {
	return func(_ Env, a, b value) (value, error) {
		if order := types.Compare(a, b); order == direction || order == 0 && t == types.BPChar {
			return a, nil
		}
		return b, nil
	}
}

// wideSum adds integers exactly. It turns to a big number only when an int64 would overflow.
type wideSum struct {
	recent  int64
	earlier apd.BigInt
	any     bool
}

func newWideSum() Accumulator { return new(wideSum) }

func (s *wideSum) Add(_ Env, args []value) error {
	sum, ok := AddInts(s.recent, args[0].Int())
	if !ok {
		s.earlier.Add(&s.earlier, apd.NewBigInt(s.recent))
		sum = args[0].Int()
	}
	s.recent, s.any = sum, true
	return nil
}

func (s *wideSum) Result() (value, error) {
	if !s.any {
		return null, nil
	}
	sum := apd.NewBigInt(s.recent)
	return types.NewNumeric(apd.NewWithBigInt(sum.Add(sum, &s.earlier), 0)), nil
}

type average struct {
	sum     Accumulator
	n       int64
	divide  binaryCode
	divisor func(int64) value
}

func averaging(newSum func() Accumulator, divide binaryCode, divisor func(int64) value) func() Accumulator {
	return func() Accumulator { return &average{sum: newSum(), divide: divide, divisor: divisor} }
}

func (a *average) Add(env Env, args []value) error {
	a.n++
	return a.sum.Add(env, args)
}

func (a *average) Result() (value, error) {
	sum, err := a.sum.Result()
	if err != nil || sum.IsNull() {
		return null, err
	}
	return a.divide(nil, sum, a.divisor(a.n))
}

// joiner is string_agg.
type joiner struct {
	joined []byte
	any    bool
	wrap   func(string) value
}

func (j *joiner) Add(_ Env, args []value) error {
	if args[0].IsNull() {
		return nil
	}
	if j.any {
		j.joined = append(j.joined, args[1].Text()...)
	}
	j.joined, j.any = append(j.joined, args[0].Text()...), true
	return checkLen(len(j.joined))
}

func (j *joiner) Result() (value, error) {
	if !j.any {
		return null, nil
	}
	return j.wrap(string(j.joined)), nil
}

// collector keeps the arguments of all rows, and hands them to one call at the end.
type collector struct {
	env    Env
	values []value
	size   int
	finish naryCode
}

func collecting(finish naryCode) func() Accumulator {
	return func() Accumulator { return &collector{finish: finish} }
}

func (c *collector) Add(env Env, args []value) error {
	c.env, c.values = env, append(c.values, args...)
	for _, arg := range args {
		c.size += arg.Size()
	}
	return checkLen(c.size)
}

func (c *collector) Result() (value, error) {
	if c.values == nil {
		return null, nil
	}
	return c.finish(c.env, c.values)
}
