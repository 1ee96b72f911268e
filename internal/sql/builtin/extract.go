package builtin

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	for _, t := range []typ{types.Date, types.Timestamp, types.Timestamptz, types.Interval} {
		functions.add("extract", types.Numeric, extractor(t), types.Text, t).Volatility = textVolatility(t)
		functions.add("date_part", types.Float8, datePart(t), types.Text, t).Volatility = textVolatility(t)
	}
	for _, t := range []typ{types.Timestamp, types.Timestamptz} {
		functions.add("date_trunc", t, func(env Env, unit, v value) (value, error) {
			return truncateTimestamp(t, unit.Text(), v, zoneFor(t, env))
		}, types.Text, t).Volatility = textVolatility(t)
	}
	functions.add("date_trunc", types.Timestamptz, func(env Env, args []value) (value, error) {
		zone, err := zonesOf(env).Lookup(args[2].Text())
		if err != nil {
			return null, err
		}
		return truncateTimestamp(types.Timestamptz, args[0].Text(), args[1], zone)
	}, types.Text, types.Timestamptz, types.Text).goesByFormat()
	functions.add("date_trunc", types.Interval, func(_ Env, word, v value) (value, error) {
		unit, _ := types.UnitNamed(word.Text())
		if d, ok := v.Interval().Truncate(unit, false); ok {
			return types.NewInterval(d), nil
		}
		return null, badUnit(unit, types.Interval, zoneUnits)
	}, types.Text, types.Interval)
}

// moment is a finite date or timestamp on a zone's calendar. Its year 0 is 1 BC.
type moment struct {
	days, micros int64
	date         time.Time
	year, day    int
	month        time.Month
	zoneName     string
	offset       int64
}

func momentOf(t typ, v value, zone *time.Location) moment {
	m := moment{days: v.Int()}
	if t == types.Timestamptz {
		m.zoneName, m.offset = types.ZoneAt(v.Int(), zone)
	}
	if t != types.Date {
		m.days, m.micros = types.SplitDays(v.Int() + m.offset)
	}
	m.date = types.Civil(m.days)
	m.year, m.month, m.day = m.date.Date()
	return m
}

func (m moment) isoWeekday() int { return (int(m.date.Weekday())+6)%7 + 1 }

// julianEpoch is the Julian day of 2000-01-01.
const julianEpoch = 2451545

// era counts periods of so many years, of which there is no 0th.
func era(year, years int) int {
	if year > 0 {
		return (year + years - 1) / years
	}
	return year/years - 1
}

func floorDiv(a, b int) int { return (a - (a%b+b)%b) / b }

// The units that are not lengths of time.
var (
	zoneUnits  = strings.Fields("timezone timezone_hour timezone_minute")
	otherUnits = append(strings.Fields("dow isodow doy isoyear julian epoch"), zoneUnits...)
)

func badUnit(unit string, t typ, known []string) error {
	if _, size := types.UnitNamed(unit); size != (types.Duration{}) || slices.Contains(known, unit) {
		return pgerr.New(pgerr.NotSupported, "unit %q not supported for type %s", unit, t)
	}
	return pgerr.New(codeBadParameter, "unit %q not recognized for type %s", unit, t)
}

func extractor(t typ) binaryCode {
	return func(env Env, word, v value) (value, error) {
		unit, _ := types.UnitNamed(word.Text())
		var field value
		switch {
		case t == types.Interval:
			field = intervalField(unit, v)
		case v.Finite():
			field = momentOf(t, v, zoneFor(t, env)).field(t, unit)
		default:
			// Of an infinite time, the fields that only grow are infinite, and those that cycle are NULL.
			if field = momentOf(t, types.NewTimestamp(0), nil).field(t, unit); field.IsNull() && (t == types.Date || !slices.Contains(zoneUnits, unit)) {
				break
			}
			if slices.Contains(strings.Fields("year decade century millennium isoyear julian epoch"), unit) {
				return viaFloat(math.Inf(int(v.Int() >> 1)))
			}
			return null, nil
		}
		if field.IsNull() {
			return null, badUnit(unit, t, otherUnits)
		}
		return field, nil
	}
}

func datePart(t typ) binaryCode {
	if t == types.Date {
		ofTimestamp := datePart(types.Timestamp)
		return func(env Env, unit, v value) (value, error) {
			v, err := startOfDate(env, v)
			if err != nil {
				return null, err
			}
			return ofTimestamp(env, unit, v)
		}
	}
	extract := extractor(t)
	return func(env Env, unit, v value) (value, error) {
		field, err := extract(env, unit, v)
		if field.IsNull() {
			return null, err
		}
		return types.NewFloat(floatOf(field.Numeric())), nil
	}
}

// field returns NULL for a unit that t lacks.
func (m moment) field(t typ, unit string) value {
	isoYear, week := m.date.ISOWeek()
	if n, ok := map[string]int{
		"day": m.day, "month": int(m.month), "quarter": int(m.month+2) / 3, "week": week, "year": era(m.year, 1),
		"decade": floorDiv(m.year, 10), "century": era(m.year, 100), "millennium": era(m.year, 1000),
		"isoyear": era(isoYear, 1), "dow": int(m.date.Weekday()), "isodow": m.isoWeekday(), "doy": m.date.YearDay(),
	}[unit]; ok {
		return numericOf(int64(n))
	}
	switch {
	case t == types.Date && unit == "epoch":
		return numericOf(m.date.Unix())
	case t == types.Date && unit == "julian":
		return numericOf(m.days + julianEpoch)
	case t == types.Date:
		return null
	case unit == "epoch":
		return secondsOf(m.date.Unix(), m.micros-m.offset)
	case unit == "julian":
		// Neither step can fail: the numbers are small, and the divisor is not zero.
		fraction, _ := divideNumerics(nil, numericOf(m.micros), numericOf(types.Day))
		julian, _ := addNumerics(nil, numericOf(m.days+julianEpoch), fraction)
		return julian
	case t == types.Timestamptz && slices.Contains(zoneUnits, unit):
		return numericOf([]int64{m.offset / types.Second, m.offset / types.Hour, m.offset / types.Minute % 60}[slices.Index(zoneUnits, unit)])
	}
	return clockField(unit, m.micros)
}

func secondsOf(seconds, micros int64) value {
	sum, _ := addNumerics(nil, numericOf(seconds), types.NewNumeric(apd.New(micros, -6))) // cannot overflow
	return sum
}

func clockField(unit string, micros int64) value {
	switch unit {
	case "hour":
		return numericOf(micros / types.Hour)
	case "minute":
		return numericOf(micros / types.Minute % 60)
	case "second":
		return secondsOf(0, micros%types.Minute)
	case "millisecond":
		return types.NewNumeric(apd.New(micros%types.Minute, -3))
	case "microsecond":
		return numericOf(micros % types.Minute)
	}
	return null
}

func intervalField(unit string, v value) value {
	months, days, micros := fieldsOf(v)
	switch _, size := types.UnitNamed(unit); {
	case unit == "epoch":
		// Here a year has 365¼ days.
		return secondsOf((1461*(months/12)+4*(30*(months%12)+days))*(6*3600), micros)
	case unit == "day":
		return numericOf(days)
	case unit == "month":
		return numericOf(months % 12)
	case unit == "quarter":
		return numericOf(months%12/3 + 1)
	case size.Months != 0:
		return numericOf(months / int64(size.Months))
	}
	return clockField(unit, micros)
}

func truncateTimestamp(t typ, word string, v value, zone *time.Location) (value, error) {
	if !v.Finite() {
		return v, nil
	}
	m := momentOf(t, v, zone)
	days := m.days
	switch unit, size := types.UnitNamed(word); {
	case size.Micros != 0:
		// Within a day the offset stays, also in an hour that the clocks repeat.
		return types.MakeTimestamp(v.Int() - m.micros%size.Micros)
	case unit == "day":
	case unit == "week":
		days -= int64(m.isoWeekday() - 1)
	case unit == "month" || unit == "quarter" || unit == "year":
		days = types.DaysOf(m.year, m.month-(m.month-1)%time.Month(size.Months), 1)
	case unit == "decade":
		days = types.DaysOf(10*floorDiv(m.year, 10), 1, 1)
	case size.Months != 0:
		years := int(size.Months / 12)
		days = types.DaysOf(years*floorDiv(m.year-1, years)+1, 1, 1)
	default:
		return null, badUnit(unit, t, zoneUnits)
	}
	return types.MakeTimestamp(types.FromLocal(days*types.Day, zone))
}
