package builtin

import (
	"slices"
	"strings"

	"tidewater/internal/sql/types"
)

func init() {
	clock, date, local, interval := types.Time, types.Date, types.Timestamp, types.Interval

	addCast(local, clock, Assignment, Immutable, timeOfDay)
	addCast(types.Timestamptz, clock, Assignment, Stable, then(toLocal, timeOfDay))
	addCast(clock, interval, Implicit, Immutable, func(v value) value { return types.NewInterval(types.Duration{Micros: v.Int()}) })
	addCast(interval, clock, Assignment, Immutable, func(v value) value { return onTheClock(v.Interval().Micros) })

	operators.add("+", clock, laterOnTheClock, clock, interval)
	operators.add("+", clock, swapped(laterOnTheClock), interval, clock)
	operators.add("-", clock, func(t, by value) value { return onTheClock(t.Int() - by.Interval().Micros%types.Day) }, clock, interval)
	operators.add("-", interval, func(a, b value) value { return types.NewInterval(types.Duration{Micros: a.Int() - b.Int()}) }, clock, clock)
	operators.add("+", local, atTime, date, clock)
	operators.add("+", local, swapped(atTime), clock, date)

	functions.add("extract", types.Numeric, timeField, types.Text, clock)
	functions.add("date_part", types.Float8, func(env Env, unit, t value) (value, error) {
		field, err := timeField(env, unit, t)
		if err != nil {
			return null, err
		}
		return types.NewFloat(floatOf(field.Numeric())), nil
	}, types.Text, clock)
	functions.add("make_time", clock, func(env Env, args []value) (value, error) {
		return makeTimestamp(env, append([]value{newInt(2000), newInt(1), newInt(1)}, args...)) // the day from which timestamps count
	}, types.Int4, types.Int4, types.Float8)
}

func onTheClock(micros int64) value {
	_, micros = types.SplitDays(micros)
	return types.NewTimestamp(micros)
}

func laterOnTheClock(_ Env, t, by value) (value, error) {
	return onTheClock(t.Int() + by.Interval().Micros%types.Day), nil
}

func timeOfDay(_ Env, v value) (value, error) {
	if !v.Finite() {
		return null, nil
	}
	return onTheClock(v.Int()), nil
}

func atTime(env Env, date, t value) (value, error) {
	if !date.Finite() {
		return startOfDate(env, date)
	}
	return types.TimestampAt(date.Int(), t.Int())
}

func timeField(_ Env, word, t value) (value, error) {
	unit, _ := types.UnitNamed(word.Text())
	if unit == "epoch" {
		return secondsOf(0, t.Int()), nil
	}
	if field := clockField(unit, t.Int()); !field.IsNull() {
		return field, nil
	}
	return null, badUnit(unit, types.Time, slices.Concat(zoneUnits, strings.Fields("dow isodow doy isoyear julian")))
}
