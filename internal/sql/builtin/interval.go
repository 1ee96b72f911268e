package builtin

import (
	"math"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

const codeBadField pgerr.Code = "22008"

func init() {
	t := types.Interval
	operators.add("+", t, addIntervals, t, t)
	operators.add("-", t, subtractIntervals, t, t)
	operators.add("-", t, negateInterval, t)
	operators.add("*", t, multiplyInterval, t, types.Float8)
	operators.add("*", t, swapped(multiplyInterval), types.Float8, t)
	operators.add("/", t, divideInterval, t, types.Float8)
	functions.add("justify_hours", t, justifier(true, false), t)
	functions.add("justify_days", t, justifier(false, true), t)
	functions.add("justify_interval", t, justifier(true, true), t)
	functions.add("isfinite", types.Bool, func(value) value { return types.NewBool(true) }, t)
	n := types.Int4
	functions.addOptional("make_interval", t, buildInterval, 0, n, n, n, n, n, n, types.Float8)
}

func fieldsOf(v value) (months, days, micros int64) {
	d := v.Interval()
	return int64(d.Months), int64(d.Days), d.Micros
}

// makeInterval checks the fields' ranges. ok says that micros did not overflow.
func makeInterval(months, days, micros int64, ok bool) (value, error) {
	d := types.Duration{Months: int32(months), Days: int32(days), Micros: micros}
	if !ok || int64(d.Months) != months || int64(d.Days) != days {
		return null, pgerr.New(codeBadField, "interval out of range")
	}
	return types.NewInterval(d), nil
}

func addIntervals(_ Env, a, b value) (value, error) {
	months, days, micros := fieldsOf(a)
	micros, ok := AddInts(micros, b.Interval().Micros)
	return makeInterval(months+int64(b.Interval().Months), days+int64(b.Interval().Days), micros, ok)
}

func subtractIntervals(_ Env, a, b value) (value, error) {
	months, days, micros := fieldsOf(a)
	micros, ok := SubtractInts(micros, b.Interval().Micros)
	return makeInterval(months-int64(b.Interval().Months), days-int64(b.Interval().Days), micros, ok)
}

func negateInterval(env Env, a value) (value, error) {
	return subtractIntervals(env, types.NewInterval(types.Duration{}), a)
}

func multiplyInterval(_ Env, a, factor value) (value, error) {
	return scaleInterval(a, func(n int64) float64 { return float64(float64(n) * factor.Float()) })
}

func divideInterval(_ Env, a, divisor value) (value, error) {
	if divisor.Float() == 0 {
		return null, divisionByZero()
	}
	return scaleInterval(a, func(n int64) float64 { return float64(n) / divisor.Float() })
}

func fitsInt64(f float64) bool { return math.Abs(f) < math.MaxInt64 }

// scaleInterval lets fractions of months spill into days, and fractions of days into the time.
func scaleInterval(a value, scale func(int64) float64) (value, error) {
	const secondsPerDay = float64(types.Day / types.Second)
	roundToMicros := func(f float64) float64 { return math.RoundToEven(f*1e6) / 1e6 }
	oldMonths, oldDays, oldMicros := fieldsOf(a)

	months, monthFraction := math.Modf(scale(oldMonths))
	days, dayFraction := math.Modf(scale(oldDays))
	spilledDays, spilledFraction := math.Modf(roundToMicros(monthFraction * 30))
	seconds := roundToMicros((dayFraction + spilledFraction) * secondsPerDay)
	days += spilledDays + math.Trunc(seconds/secondsPerDay)
	micros := math.RoundToEven(scale(oldMicros) + float64(math.Mod(seconds, secondsPerDay)*1e6))
	return makeInterval(int64(months), int64(days), int64(micros), fitsInt64(months) && fitsInt64(days) && fitsInt64(micros))
}

// justifier carries 24 hours into a day, 30 days into a month, or both, and makes the signs agree.
func justifier(carryHours, carryDays bool) unaryCode {
	return func(_ Env, a value) (value, error) {
		months, days, micros := fieldsOf(a)
		if carryHours {
			days, micros = days+micros/types.Day, micros%types.Day
		}
		if carryDays {
			months, days = months+days/30, days%30
			lower := days
			if carryHours && days == 0 {
				lower = micros
			}
			if sign := opposed(months, lower); sign != 0 {
				months, days = months-sign, days+30*sign
			}
		}
		if sign := opposed(days, micros); carryHours && sign != 0 {
			days, micros = days-sign, micros+sign*types.Day
		}
		return makeInterval(months, days, micros, true)
	}
}

// opposed returns the sign of upper if lower has the opposite one, and otherwise 0.
func opposed(upper, lower int64) int64 {
	switch {
	case upper > 0 && lower < 0:
		return 1
	case upper < 0 && lower > 0:
		return -1
	}
	return 0
}

func buildInterval(_ Env, args []value) (value, error) {
	field := func(i int) int64 { return argOr(args, i, newInt(0)).Int() }
	seconds := math.RoundToEven(argOr(args, 6, types.NewFloat(0)).Float() * 1e6)
	micros, ok := AddInts(field(4)*types.Hour+field(5)*types.Minute, int64(seconds))
	return makeInterval(12*field(0)+field(1), 7*field(2)+field(3), micros, ok && fitsInt64(seconds))
}
