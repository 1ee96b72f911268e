package builtin

import (
	"math"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// zoneFor returns the zone in which a type's calendar arithmetic happens.
func zoneFor(t typ, env Env) *time.Location {
	if t == types.Timestamptz {
		return env.Zone()
	}
	return nil
}

func init() {
	date, local, instant, interval := types.Date, types.Timestamp, types.Timestamptz, types.Interval

	functions.add("now transaction_timestamp", instant, now).stable()
	functions.add("statement_timestamp", instant, func(env Env, _ []value) (value, error) { return types.FromUnixNano(env.StatementTime()), nil }).stable()
	functions.add("clock_timestamp", instant, func(env Env, _ []value) (value, error) { return types.FromUnixNano(env.ClockTime()), nil }).volatile()

	operators.add("+", date, addDays(1), date, types.Int4)
	operators.add("+", date, swapped(addDays(1)), types.Int4, date)
	operators.add("-", date, addDays(-1), date, types.Int4)
	operators.add("-", types.Int4, func(_ Env, a, b value) (value, error) {
		if !a.Finite() || !b.Finite() {
			return null, pgerr.New(codeBadField, "cannot subtract infinite dates")
		}
		return types.NewInt(a.Int() - b.Int()), nil
	}, date, date)

	for _, t := range []typ{date, local, instant} {
		result := t
		if t == date {
			result = local
		}
		operators.add("+", result, addInterval(t, 1), t, interval).Volatility = textVolatility(t)
		operators.add("+", result, swapped(addInterval(t, 1)), interval, t).Volatility = textVolatility(t)
		operators.add("-", result, addInterval(t, -1), t, interval).Volatility = textVolatility(t)
		functions.add("isfinite", types.Bool, func(a value) value { return types.NewBool(a.Finite()) }, t)
	}
	for _, t := range []typ{local, instant} {
		operators.add("-", interval, subtractTimestamps, t, t)
		functions.add("date_bin", t, dateBin, interval, t, t)
		functions.add("age", interval, func(env Env, a, b value) (value, error) { return age(a, b, zoneFor(t, env)) }, t, t).Volatility = textVolatility(t)
		functions.add("age", interval, func(env Env, a value) (value, error) {
			today, _ := types.SplitDays(types.ToLocal(types.FromUnixNano(env.TransactionTime()).Int(), env.Zone()))
			return age(types.NewTimestamp(types.FromLocal(today*types.Day, zoneFor(t, env))), a, zoneFor(t, env))
		}, t).stable()
	}

	functions.add("timezone", instant, atZone(types.FromLocal), types.Text, local).goesByFormat()
	functions.add("timezone", local, atZone(types.ToLocal), types.Text, instant).goesByFormat()
	functions.addAbsent("timezone", interval, local)
	functions.addAbsent("timezone", interval, instant)

	n, seconds := types.Int4, types.Float8
	functions.add("to_timestamp", instant, fromEpoch, seconds)
	functions.add("make_date", date, makeDate, n, n, n)
	functions.add("make_timestamp", local, makeTimestamp, n, n, n, n, n, seconds)
	functions.add("make_timestamptz", instant, func(env Env, args []value) (value, error) {
		v, err := makeTimestamp(env, args)
		if err != nil {
			return null, err
		}
		return toInstant(env, v)
	}, n, n, n, n, n, seconds).stable()
	functions.addAbsent("make_timestamptz", n, n, n, n, n, seconds, types.Text)
}

func now(env Env, _ []value) (value, error) { return types.FromUnixNano(env.TransactionTime()), nil }

func addDays(sign int64) binaryCode {
	return func(_ Env, date, days value) (value, error) {
		if !date.Finite() {
			return date, nil
		}
		return types.MakeDate(date.Int() + sign*days.Int())
	}
}

// addInterval adds months and then days on the zone's calendar, and then the time as it passes.
func addInterval(t typ, sign int64) binaryCode {
	return func(env Env, v, interval value) (_ value, err error) {
		if t == types.Date {
			v, err = startOfDate(env, v)
		}
		if err != nil || !v.Finite() {
			return v, err
		}
		months, days, micros := fieldsOf(interval)
		for _, step := range [][2]int64{{sign * months, 0}, {0, sign * days}} {
			if step != [2]int64{} {
				if v, err = moveDate(v, step[0], step[1], zoneFor(t, env)); err != nil {
					return null, err
				}
			}
		}
		sum, ok := AddInts(v.Int(), sign*micros)
		if !ok {
			return null, types.TimestampOutOfRange()
		}
		return types.MakeTimestamp(sum)
	}
}

func moveDate(v value, months, days int64, zone *time.Location) (value, error) {
	date, micros := types.SplitDays(types.ToLocal(v.Int(), zone))
	year, month, day := types.Civil(date).Date()
	month += time.Month(months)
	moved, err := types.TimestampAt(types.DaysOf(year, month, min(day, types.DaysIn(year, month)))+days, micros)
	if err != nil {
		return null, err
	}
	return shift(types.FromLocal, moved, zone)
}

func subtractTimestamps(_ Env, a, b value) (value, error) {
	if !a.Finite() || !b.Finite() {
		return null, pgerr.New(codeBadField, "cannot subtract infinite timestamps")
	}
	micros, ok := SubtractInts(a.Int(), b.Int())
	return makeInterval(0, micros/types.Day, micros%types.Day, ok)
}

// age subtracts field by field, and borrows days from the earlier time's month.
func age(a, b value, zone *time.Location) (value, error) {
	if !a.Finite() || !b.Finite() {
		return null, types.TimestampOutOfRange()
	}
	sign := int64(1)
	if a.Int() < b.Int() {
		a, b, sign = b, a, -1
	}
	later, earlier := momentOf(types.Timestamptz, a, zone), momentOf(types.Timestamptz, b, zone)
	months := 12*(later.year-earlier.year) + int(later.month-earlier.month)
	days, micros := later.day-earlier.day, later.micros-earlier.micros
	if micros < 0 {
		days, micros = days-1, micros+types.Day
	}
	if days < 0 {
		months, days = months-1, days+types.DaysIn(earlier.year, earlier.month)
	}
	return makeInterval(sign*int64(months), sign*int64(days), sign*micros, true)
}

func dateBin(_ Env, args []value) (value, error) {
	source, origin := args[1], args[2]
	months, days, micros := fieldsOf(args[0])
	stride, dayOK := multiplyInts(days, types.Day)
	stride, sumOK := AddInts(stride, micros)
	distance, distanceOK := SubtractInts(source.Int(), origin.Int())
	switch {
	case !source.Finite():
		return source, nil
	case !origin.Finite():
		return null, pgerr.New(codeBadField, "origin out of range")
	case months != 0:
		return null, pgerr.New(pgerr.NotSupported, "timestamps cannot be binned into intervals containing months or years")
	case !dayOK || !sumOK || !distanceOK:
		return makeInterval(0, 0, 0, false)
	case stride <= 0:
		return null, pgerr.New(codeBadField, "stride must be greater than zero")
	}
	past := distance % stride
	if past < 0 {
		past += stride
	}
	if binned, ok := SubtractInts(source.Int(), past); ok {
		return types.MakeTimestamp(binned)
	}
	return null, types.TimestampOutOfRange()
}

func atZone(direction func(int64, *time.Location) int64) binaryCode {
	return func(env Env, name, v value) (value, error) {
		if !v.Finite() {
			return v, nil
		}
		zone, err := zonesOf(env).Lookup(name.Text())
		if err != nil {
			return null, err
		}
		return shift(direction, v, zone)
	}
}

func fromEpoch(_ Env, seconds value) (value, error) {
	micros := math.RoundToEven((seconds.Float() + float64(types.UnixEpoch/types.Second)) * 1e6)
	switch {
	case math.IsInf(seconds.Float(), 1):
		return types.NewTimestamp(types.Infinity), nil
	case math.IsInf(seconds.Float(), -1):
		return types.NewTimestamp(types.MinusInfinity), nil
	case !fitsInt64(micros):
		return null, types.TimestampOutOfRange()
	}
	return types.MakeTimestamp(int64(micros))
}

func makeDate(_ Env, args []value) (value, error) {
	year, month, day := int(args[0].Int()), time.Month(args[1].Int()), int(args[2].Int())
	if year < 0 {
		year++
	}
	if args[0].Int() == 0 || month < 1 || month > 12 || day < 1 || day > types.DaysIn(year, month) {
		return null, pgerr.New(codeBadField, "date field value out of range: %d-%02d-%02d", args[0].Int(), month, day)
	}
	return types.MakeDate(types.DaysOf(year, month, day))
}

func makeTimestamp(env Env, args []value) (value, error) {
	date, err := makeDate(env, args)
	if err != nil {
		return null, err
	}
	hour, minute, second := args[3].Int(), args[4].Int(), args[5].Float()
	micros := hour*types.Hour + minute*types.Minute + int64(math.RoundToEven(second*1e6))
	if hour < 0 || minute < 0 || minute > 59 || !(second >= 0 && second <= 60) || micros > types.Day {
		return null, pgerr.New(codeBadField, "time field value out of range: %d:%02d:%02g", hour, minute, second)
	}
	return types.TimestampAt(date.Int(), micros)
}
