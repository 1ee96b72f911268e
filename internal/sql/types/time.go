package types

import (
	"strings"

	"tidewater/internal/base/pgerr"
)

// A time of day is of KindTimestamp, and counts from midnight. It may be a whole Day.

// parseTime ignores a date before the time, and a zone after it.
func parseTime(s string) (Value, error) {
	var f datetimeFields
	clock := " " + strings.Trim(s, spaces)
	if strings.EqualFold(clock, " allballs") {
		return NewTimestamp(0), nil
	}
	if rest, dated := f.readDate(clock[1:]); dated && strings.Contains(rest, ":") {
		clock = rest
	}
	if before, _, fraction := strings.Cut(clock, "."); fraction && strings.Count(before, ":") == 1 { // minutes and seconds
		clock = " 0:" + strings.TrimLeft(clock, " ")
	}
	rest := f.readClock(clock)
	ok, err := f.readSuffixes(rest)
	switch {
	case err != nil:
		return Null, err
	case !ok || rest == clock:
		return Null, pgerr.New(codeBadDatetime, `invalid input syntax for type time: "%s"`, s)
	case f.badClock:
		return Null, pgerr.New(codeBadField, `date/time field value out of range: "%s"`, s)
	}
	return NewTimestamp(f.micros), nil
}

// MakeTime returns the time that lies so many microseconds after midnight.
func MakeTime(micros int64) (Value, error) {
	if micros < 0 || micros > Day {
		return Null, pgerr.New(codeBadField, "time out of range")
	}
	return NewTimestamp(micros), nil
}
