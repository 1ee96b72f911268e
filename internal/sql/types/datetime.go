package types

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
)

// appendDatetime writes a date or a timestamp in DateStyle ISO, or as JSON has it.
func appendDatetime(dst []byte, t Type, n int64, zone *time.Location, json bool) []byte {
	switch n {
	case Infinity:
		return append(dst, "infinity"...)
	case MinusInfinity:
		return append(dst, "-infinity"...)
	}
	if t.Is(Time) {
		return appendClock(dst, uint64(n))
	}
	days, micros, offset := n, int64(0), int64(0)
	if t.Is(Timestamptz) {
		_, offset = ZoneAt(n, zone)
	}
	if t != Date {
		days, micros = SplitDays(n + offset)
	}
	year, month, day := Civil(days).Date()
	dst = appendPadded(dst, uint64(max(year, 1-year)), 4)
	dst = appendPadded(append(dst, '-'), uint64(month), 2)
	dst = appendPadded(append(dst, '-'), uint64(day), 2)
	if t != Date {
		dst = appendClock(append(dst, " T"[NewBool(json).n]), uint64(micros))
	}
	if t.Is(Timestamptz) {
		dst = appendOffset(dst, offset, json)
	}
	if year < 1 {
		dst = append(dst, " BC"...)
	}
	return dst
}

func appendPadded(dst []byte, n uint64, width int) []byte {
	for limit := uint64(10); width > 1; limit, width = limit*10, width-1 {
		if n < limit {
			dst = append(dst, '0')
		}
	}
	return strconv.AppendUint(dst, n, 10)
}

func appendClock(dst []byte, micros uint64) []byte {
	seconds, fraction := micros/1e6, micros%1e6
	dst = appendPadded(dst, seconds/3600, 2)
	dst = appendPadded(append(dst, ':'), seconds/60%60, 2)
	dst = appendPadded(append(dst, ':'), seconds%60, 2)
	if fraction == 0 {
		return dst
	}
	width := 6
	for ; fraction%10 == 0; fraction /= 10 {
		width--
	}
	return appendPadded(append(dst, '.'), fraction, width)
}

func appendOffset(dst []byte, offset int64, withMinutes bool) []byte {
	seconds := uint64(max(offset, -offset) / Second)
	dst = appendPadded(append(dst, "+-"[NewBool(offset < 0).n]), seconds/3600, 2)
	if withMinutes || seconds%3600 != 0 {
		dst = appendPadded(append(dst, ':'), seconds/60%60, 2)
	}
	if seconds%60 != 0 {
		dst = appendPadded(append(dst, ':'), seconds%60, 2)
	}
	return dst
}

const (
	weekdayPattern = `(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\s+)?`
	monthPattern   = `([a-z]{3,9})`
)

// dateLayouts are the ways to write a date, with the group that holds each field. Numbers alone are
// read month first, as under PostgreSQL's default DateStyle.
var dateLayouts = []struct {
	syntax           *regexp.Regexp
	year, month, day int
}{
	{regexp.MustCompile(`^(\d{3,})[-/.](\d\d?)[-/.](\d\d?)`), 1, 2, 3},
	{regexp.MustCompile(`^(\d\d?)[-/.](\d\d?)[-/.](\d+)`), 3, 1, 2},
	{regexp.MustCompile(`^(\d{4}|\d\d)(\d\d)(\d\d)`), 1, 2, 3},
	{regexp.MustCompile(weekdayPattern + monthPattern + `[-\s]+(\d\d?)[-,\s]+(\d+)`), 3, 1, 2},
	{regexp.MustCompile(weekdayPattern + `(\d\d?)[-\s]+` + monthPattern + `[-,\s]+(\d+)`), 3, 2, 1},
	{regexp.MustCompile(weekdayPattern + `(\d{3,})[-\s]+` + monthPattern + `[-\s]+(\d\d?)`), 1, 2, 3},
}

var (
	clockSyntax  = regexp.MustCompile(`(?i)^(?:t|,?\s+)(?:(\d+):(\d+)(?::(\d+)(\.\d*)?)?|(\d\d)(\d\d)(\d\d)(\.\d*)?)(?:\s*([ap])m\b)?`)
	offsetSyntax = regexp.MustCompile(`^([+-])(\d\d?)(?::?(\d\d)(?::(\d\d))?)?$`)
)

// datetimeFields is a date and a time as they were written.
type datetimeFields struct {
	year, month, day int
	shortYear, bc    bool
	micros           int64
	badClock         bool
	zone             *time.Location
	zones            Zones
}

func (z Zones) parseDatetime(t Type, s string, zone *time.Location) (Value, error) {
	trimmed := strings.Trim(s, spaces)
	switch strings.ToLower(trimmed) {
	case "infinity":
		return Value{kind: t.Kind(), n: Infinity}, nil
	case "-infinity":
		return Value{kind: t.Kind(), n: MinusInfinity}, nil
	case "epoch":
		trimmed = "1970-01-01 Z"
	case "now", "today", "tomorrow", "yesterday":
		return Null, pgerr.New(pgerr.NotSupported, `the date/time input "%s" is not supported: use now() or current_date`, s)
	}
	f := datetimeFields{zone: zone, zones: z}
	rest, ok := f.readDate(trimmed)
	if ok {
		var err error
		if ok, err = f.readSuffixes(f.readClock(rest)); err != nil {
			return Null, err
		}
	}
	if !ok {
		return Null, pgerr.New(codeBadDatetime, `invalid input syntax for type %s: "%s"`, t, s)
	}
	days, ok := f.days()
	if !ok || f.badClock {
		return Null, pgerr.New(codeBadField, `date/time field value out of range: "%s"`, s)
	}
	if t == Date {
		return MakeDate(days)
	}
	v, err := TimestampAt(days, f.micros)
	if err != nil || t == Timestamp {
		return v, err
	}
	return MakeTimestamp(FromLocal(v.n, f.zone))
}

func (f *datetimeFields) readDate(s string) (rest string, ok bool) {
	for _, layout := range dateLayouts {
		parts := layout.syntax.FindStringSubmatch(s)
		if parts == nil {
			continue
		}
		f.year, f.month, f.day = atoi(parts[layout.year]), atoi(parts[layout.month]), atoi(parts[layout.day])
		f.shortYear = len(parts[layout.year]) <= 2
		if name := parts[layout.month]; len(name) > 2 {
			if f.month = monthNamed(name); f.month == 0 {
				return "", false
			}
		}
		return s[len(parts[0]):], true
	}
	return "", false
}

func monthNamed(name string) int {
	for month := time.January; month <= time.December; month++ {
		if full := month.String(); strings.EqualFold(name, full) || strings.EqualFold(name, full[:3]) {
			return int(month)
		}
	}
	return 0
}

func (f *datetimeFields) readClock(s string) (rest string) {
	parts := clockSyntax.FindStringSubmatch(s)
	if parts == nil {
		return s
	}
	hour, minute, second := atoi(parts[1]+parts[5]), atoi(parts[2]+parts[6]), atoi(parts[3]+parts[7])
	f.badClock = hour > 24 || minute > 59 || second > 60
	if half := strings.ToLower(parts[9]); half != "" {
		f.badClock = f.badClock || hour > 12
		hour %= 12
		if half == "p" {
			hour += 12
		}
	}
	f.micros = int64(hour)*Hour + int64(minute)*Minute + int64(second)*Second + fractionOfSecond(parts[4]+parts[8])
	f.badClock = f.badClock || f.micros > Day
	return s[len(parts[0]):]
}

// fractionOfSecond reads a point and digits, or nothing, as microseconds.
func fractionOfSecond(s string) int64 {
	fraction, _ := strconv.ParseFloat("0"+s, 64)
	return int64(math.RoundToEven(fraction * 1e6))
}

// readSuffixes reads the era and the zone, in either order.
func (f *datetimeFields) readSuffixes(s string) (ok bool, err error) {
	zoned := false
	for word := range strings.FieldsSeq(s) {
		f.bc = f.bc || strings.EqualFold(word, "bc")
		if strings.EqualFold(word, "bc") || strings.EqualFold(word, "ad") {
			continue
		}
		if zoned {
			return false, nil
		}
		zoned = true
		if parts := offsetSyntax.FindStringSubmatch(word); parts != nil {
			hours, minutes, seconds := atoi(parts[2]), atoi(parts[3]), atoi(parts[4])
			if hours > 15 || minutes > 59 || seconds > 59 {
				return false, pgerr.New("22009", `time zone displacement out of range: "%s"`, word)
			}
			f.zone = time.FixedZone("", atoi(parts[1]+"1")*(3600*hours+60*minutes+seconds))
		} else if word[0] < 'A' {
			return false, nil
		} else if f.zone, err = f.zones.Lookup(word); err != nil {
			if strings.Contains(word, "/") {
				return false, err
			}
			return false, nil
		}
	}
	return true, nil
}

func (f *datetimeFields) days() (days int64, ok bool) {
	year, month := f.year, time.Month(f.month)
	switch {
	case f.shortYear && !f.bc:
		year = 1970 + (year+30)%100
	case year == 0:
		return 0, false
	case f.bc:
		year = 1 - year
	}
	return DaysOf(year, month, f.day), month >= 1 && month <= 12 && f.day >= 1 && f.day <= DaysIn(year, month)
}
