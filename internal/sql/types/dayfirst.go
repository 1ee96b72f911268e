package types

import (
	"regexp"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
)

// A date that begins with two small numbers is read by the session's DateStyle. Any other means the same to all.
var (
	ambiguousDate     = regexp.MustCompile(`^(\s*)(\d\d?)([-/.])(\d\d?)([-/.]\d)`)
	ambiguousElements = regexp.MustCompile(`([{,]\s*"?\s*)(\d\d?)([-/.])(\d\d?)([-/.]\d)`)
)

// HasDates reports whether t is a date or a timestamp, or an array of those.
func (t Type) HasDates() bool {
	if t.IsArray() {
		t = t.Elem()
	}
	return t.Is(Date) || t.Is(Timestamp) || t.Is(Timestamptz)
}

// MonthFirst returns the input for a type with the day and the month of its ambiguous dates swapped.
func MonthFirst(t Type, s string) string {
	switch {
	case !t.HasDates():
		return s
	case t.IsArray():
		return ambiguousElements.ReplaceAllString(s, "$1$4$3$2$5")
	}
	return ambiguousDate.ReplaceAllString(s, "$1$4$3$2$5")
}

// ParseInOrder is ParseText under either order of DateStyle.
func ParseInOrder(t Type, s string, zone *time.Location, dayFirst bool) (Value, error) {
	if !dayFirst {
		return ParseText(t, s, zone)
	}
	swapped := MonthFirst(t, s)
	v, err := ParseText(t, swapped, zone)
	if err != nil && swapped != s {
		e := *pgerr.From(err)
		e.Message, _, _ = strings.Cut(e.Message, `: "`)
		e.Message += `: "` + s + `"`
		return Null, &e
	}
	return v, err
}
