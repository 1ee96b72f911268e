package builtin

import (
	"cmp"
	"math"
	"time"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

type calendar uint8

const (
	anyCalendar calendar = iota
	gregorianCalendar
	isoWeekCalendar
)

// dateFields are what a template has read. As in PostgreSQL, a field that is 0 counts as left out.
type dateFields struct {
	calendar                             calendar
	year, beforeChrist, month, day       int
	julian, dayOfYear, week, weekOfMonth int
	weekday                              int // Sunday is 1
	hour, minute, second, secondOfDay    int
	halfDays                             bool
	afternoon                            int
	millis, micros, precision            int
	zoneSign, zoneHours, zoneMinutes     int
}

func (f *dateFields) date(Env) value {
	days, _ := f.local()
	return fail.Must(types.MakeDate(days))
}

func (f *dateFields) instant(env Env) value {
	local := fail.Must(types.TimestampAt(f.local())).Int()
	instant := local - int64(f.zoneSign)*(int64(f.zoneHours)*types.Hour+int64(f.zoneMinutes)*types.Minute)
	if f.zoneSign == 0 {
		instant = types.FromLocal(local, env.Zone())
	}
	if f.precision != 0 { // It is rounded as a column's would be, away from the year 2000.
		unit := int64(math.Pow10(6 - f.precision))
		instant = (instant + int64(cmp.Compare(instant, 0))*(unit/2)) / unit * unit
	}
	return fail.Must(types.MakeTimestamp(instant))
}

func (f *dateFields) local() (days, micros int64) {
	hour := cmp.Or(f.hour, f.secondOfDay/3600)
	if f.halfDays {
		if hour < 1 || hour > 12 {
			fail.With(codeBadTemplateInput, "hour %d is invalid for the 12-hour clock", hour)
		}
		hour = hour%12 + 12*f.afternoon
	}
	days = f.days()
	minute, second, fraction := cmp.Or(f.minute, f.secondOfDay%3600/60), cmp.Or(f.second, f.secondOfDay%60), 1000*f.millis+f.micros
	requireField(min(hour, minute, second, fraction) >= 0 && hour < 24 && minute < 60 && second < 60 && fraction < 1e6)
	if min(f.zoneHours, f.zoneMinutes) < 0 || f.zoneHours > 15 || f.zoneMinutes > 59 {
		fail.With("22009", "time zone displacement out of range")
	}
	return days, int64(hour)*types.Hour + int64(minute)*types.Minute + int64(second)*types.Second + int64(fraction)
}

func requireField(inRange bool) {
	if !inRange {
		fail.With(codeBadField, "date/time field value out of range")
	}
}

func (f *dateFields) days() int64 {
	year, month, day := f.year, 0, 0
	if f.beforeChrist != 0 {
		year = -year
	}
	if year < 0 {
		year++
	}
	hasYear, dayOfYear := f.year != 0, f.dayOfYear
	moveTo := func(days int64) {
		civil := types.Civil(days)
		year, month, day, hasYear = civil.Year(), int(civil.Month()), civil.Day(), true
	}
	if f.julian != 0 {
		moveTo(int64(f.julian) - julianEpoch)
	}
	if f.week != 0 && f.calendar == isoWeekCalendar {
		moveTo(isoWeekDay(year, f.week, f.weekday))
	} else if f.week != 0 {
		dayOfYear = 7*f.week - 6
	}
	month, day = cmp.Or(f.month, month), cmp.Or(f.day, day)
	if f.weekOfMonth != 0 {
		day = 7*f.weekOfMonth - 6
	}
	if dayOfYear != 0 && (month <= 1 || day <= 1) {
		if year == 0 && f.beforeChrist == 0 {
			fail.With(codeBadTemplateInput, "cannot calculate day of year without year information")
		}
		in := time.January
		for ; in <= time.December && dayOfYear > types.DaysIn(year, in); in++ {
			dayOfYear -= types.DaysIn(year, in)
		}
		if month <= 1 {
			month = int(in)
		}
		if day <= 1 {
			day = dayOfYear
		}
	}
	requireField(min(month, day) >= 0 && month <= 12 && day <= 31)
	month, day = max(month, 1), max(day, 1)
	// Without a year, PostgreSQL lets a day run over into the next month.
	requireField(!hasYear || day <= types.DaysIn(year, time.Month(month)))
	return types.DaysOf(year, time.Month(month), day)
}

// isoWeekDay returns a day of an ISO week, or its Monday if weekday is 0. The first week is that of 4 January.
func isoWeekDay(year, week, weekday int) int64 {
	fourth := types.DaysOf(year, time.January, 4)
	monday := fourth - int64(types.Civil(fourth).Weekday()+6)%7 + 7*int64(week-1)
	switch {
	case weekday == 0:
		return monday
	case weekday > 1:
		return monday + int64(weekday) - 2
	}
	return monday + 6
}
