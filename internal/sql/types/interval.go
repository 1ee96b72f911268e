package types

import (
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
)

// An interval's typmod holds a set of these fields, and a precision.
const (
	monthField  = 1 << 1
	yearField   = 1 << 2
	dayField    = 1 << 3
	hourField   = 1 << 10
	minuteField = 1 << 11
	secondField = 1 << 12

	allFields    = 0x7fff
	anyPrecision = 0xffff
)

// span is the length by which intervals are compared, with months of 30 days.
func (d Duration) span() (days, micros int64) {
	days, micros = SplitDays(d.Micros)
	return days + int64(d.Days) + 30*int64(d.Months), micros
}

func (d Duration) appendBinary(dst []byte) []byte {
	dst = network.AppendUint64(dst, uint64(d.Micros))
	return network.AppendUint32(network.AppendUint32(dst, uint32(d.Days)), uint32(d.Months))
}

func durationFromBinary(b []byte) Duration {
	return Duration{Micros: int64(network.Uint64(b)), Days: int32(network.Uint32(b[8:])), Months: int32(network.Uint32(b[12:]))}
}

// appendText writes IntervalStyle postgres, where a field after a negative one shows its plus sign.
func (d Duration) appendText(dst []byte) []byte {
	start, afterNegative := len(dst), false
	begin := func(n int64) {
		if len(dst) > start {
			dst = append(dst, ' ')
		}
		if afterNegative && n > 0 {
			dst = append(dst, '+')
		}
		afterNegative = n < 0
	}
	for i, n := range [...]int32{d.Months / 12, d.Months % 12, d.Days} {
		if n != 0 {
			begin(int64(n))
			dst = append(strconv.AppendInt(dst, int64(n), 10), [...]string{" year", " mon", " day"}[i]...)
			if n != 1 {
				dst = append(dst, 's')
			}
		}
	}
	if d.Micros == 0 && len(dst) > start {
		return dst
	}
	begin(d.Micros)
	if d.Micros < 0 {
		return appendClock(append(dst, '-'), uint64(-d.Micros))
	}
	return appendClock(dst, uint64(d.Micros))
}

// intervalFields returns the names of the fields that t keeps, from the largest down.
func (t Type) intervalFields() []string {
	fields := t.Typmod() >> 16
	if t.Mod == 0 || fields == allFields {
		return nil
	}
	var names []string
	for i, field := range [...]int32{yearField, monthField, dayField, hourField, minuteField, secondField} {
		if fields&field != 0 {
			names = append(names, [...]string{"year", "month", "day", "hour", "minute", "second"}[i])
		}
	}
	return names
}

func (t Type) leastIntervalField() string {
	if names := t.intervalFields(); len(names) > 0 {
		return names[len(names)-1]
	}
	return "second"
}

func (t Type) intervalModifier() string {
	var s string
	if names := t.intervalFields(); len(names) == 1 {
		s = " " + names[0]
	} else if len(names) > 1 {
		s = " " + names[0] + " to " + t.leastIntervalField()
	}
	if precision := t.Typmod() & anyPrecision; precision != anyPrecision {
		s += fmt.Sprintf("(%d)", precision)
	}
	return s
}

func (d Duration) conform(t Type) Duration {
	d, _ = d.Truncate(t.leastIntervalField(), true)
	d.Micros = roundMicros(d.Micros, t.Typmod()&anyPrecision)
	return d
}

// Truncate drops the fields below a unit, by UnitNamed's name. It reports false for a unit that
// intervals cannot be cut to.
func (d Duration) Truncate(unit string, keepFraction bool) (Duration, bool) {
	switch size := unitSizes[unit]; {
	case unit == "second" && keepFraction:
	case size.Months != 0:
		d = Duration{Months: d.Months - d.Months%size.Months}
	case unit == "day":
		d.Micros = 0
	case size.Micros != 0:
		d.Micros -= d.Micros % size.Micros
	default:
		return d, false
	}
	return d, true
}

var unitSizes = map[string]Duration{
	"microsecond": {Micros: 1}, "millisecond": {Micros: 1000}, "second": {Micros: Second}, "minute": {Micros: Minute},
	"hour": {Micros: Hour}, "day": {Days: 1}, "week": {Days: 7}, "month": {Months: 1}, "quarter": {Months: 3},
	"year": {Months: 12}, "decade": {Months: 120}, "century": {Months: 1200}, "millennium": {Months: 12000},
}

var unitAliases = map[string]string{
	"us": "microsecond", "usec": "microsecond", "usecond": "microsecond", "ms": "millisecond", "msec": "millisecond",
	"msecond": "millisecond", "s": "second", "sec": "second", "m": "minute", "min": "minute", "h": "hour", "hr": "hour",
	"d": "day", "w": "week", "mon": "month", "qtr": "quarter", "y": "year", "yr": "year", "dec": "decade", "c": "century",
	"cent": "century", "centuries": "century", "mil": "millennium", "millennia": "millennium",
}

// UnitNamed returns the singular, full name of a unit of time, and its size. Other words come back
// in lower case, with no size.
func UnitNamed(word string) (string, Duration) {
	word = strings.ToLower(word)
	for _, name := range [...]string{word, strings.TrimSuffix(word, "s")} {
		if full, ok := unitAliases[name]; ok {
			name = full
		}
		if size, ok := unitSizes[name]; ok {
			return name, size
		}
	}
	return word, Duration{}
}

// intervalSum adds up the parts of an interval's text.
type intervalSum struct {
	months, days, micros int64
	seen                 map[string]bool
	malformed, overflow  bool
}

const amountPattern = `([+-]?(?:\d+\.?\d*|\.\d+))`

var (
	intervalClock  = regexp.MustCompile(`^([+-]?)(\d+):(\d+)(?::(\d+))?(\.\d*)?`)
	intervalMonths = regexp.MustCompile(`^([+-]?)(\d+)-(\d+)`)
	intervalAmount = regexp.MustCompile(`^` + amountPattern + `\s*([a-z]*)`)
	intervalISO    = regexp.MustCompile(strings.ReplaceAll(`^P(?:#Y)?(?:#M)?(?:#W)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?$`, "#", amountPattern))
	detachedSign   = regexp.MustCompile(`([+-])\s+`)
)

func parseInterval(t Type, s string) (Value, error) {
	sum := intervalSum{seen: map[string]bool{}}
	if parts := intervalISO.FindStringSubmatch(s); parts != nil {
		for i, unit := range [...]string{"year", "month", "week", "day", "hour", "minute", "second"} {
			if parts[i+1] != "" {
				sum.addAmount(parts[i+1], unit)
			}
		}
	} else {
		sum.addWords(t, detachedSign.ReplaceAllString(strings.ToLower(s), "$1"))
	}
	switch {
	case sum.malformed || len(sum.seen) == 0:
		return Null, pgerr.New(codeBadDatetime, `invalid input syntax for type interval: "%s"`, s)
	case sum.overflow || sum.days != int64(int32(sum.days)) || sum.months != int64(int32(sum.months)):
		return Null, pgerr.New("22015", `interval field value out of range: "%s"`, s)
	}
	return NewInterval(Duration{Months: int32(sum.months), Days: int32(sum.days), Micros: sum.micros}), nil
}

func (sum *intervalSum) addWords(t Type, s string) {
	const separators = spaces + "@,"
	s, ago := strings.CutSuffix(strings.Trim(s, separators), " ago")
	for s != "" && !sum.malformed {
		var parts []string
		if parts = intervalClock.FindStringSubmatch(s); parts != nil {
			sign, hours, minutes, seconds := parts[1], parts[2], parts[3], parts[4]
			if seconds == "" && (parts[5] != "" || t.Typmod()>>16 == minuteField|secondField) {
				hours, minutes, seconds = "0", hours, minutes
			}
			sum.overflow = sum.overflow || atoi(minutes) > 59 || atoi(seconds) > 60
			sum.addAmount(sign+hours, "hour")
			sum.addAmount(sign+minutes, "minute")
			sum.addAmount(sign+"0"+seconds+parts[5], "second")
		} else if parts = intervalMonths.FindStringSubmatch(s); parts != nil {
			sum.malformed = sum.malformed || strings.HasPrefix(s[len(parts[0]):], "-")
			sum.overflow = sum.overflow || atoi(parts[3]) > 11
			sum.addAmount(parts[1]+parts[2], "year")
			sum.addAmount(parts[1]+parts[3], "month")
		} else if parts = intervalAmount.FindStringSubmatch(s); parts == nil {
			sum.malformed = true
			return
		} else if parts[2] != "" {
			sum.addAmount(parts[1], parts[2])
		} else if after := s[len(parts[0]):]; after != "" {
			sum.malformed = sum.malformed || !intervalClock.MatchString(after)
			sum.addAmount(parts[1], "day")
		} else {
			sum.addAmount(parts[1], t.leastIntervalField())
		}
		s = strings.TrimLeft(s[len(parts[0]):], separators)
	}
	if ago {
		sum.overflow = sum.overflow || sum.micros == math.MinInt64
		sum.months, sum.days, sum.micros = -sum.months, -sum.days, -sum.micros
	}
}

// addAmount adds a decimal number of units. Its fraction spills into the smaller fields.
func (sum *intervalSum) addAmount(amount, word string) {
	unit, size := UnitNamed(word)
	if size == (Duration{}) || unit == "quarter" || sum.seen[unit] {
		sum.malformed = true
	}
	sum.seen[unit] = true

	sign := int64(1)
	if amount[0] == '-' {
		sign = -1
	}
	wholeDigits, fractionDigits, _ := strings.Cut(strings.TrimLeft(amount, "+-"), ".")
	whole, _ := strconv.ParseUint("0"+wholeDigits, 10, 64)
	add := func(total *int64, size int64) {
		high, low := bits.Mul64(whole, uint64(size))
		term := sign * int64(low)
		sum.overflow = sum.overflow || high != 0 || low > math.MaxInt64 || (*total+term < *total) != (term < 0)
		*total += term
	}
	add(&sum.months, int64(size.Months))
	add(&sum.days, int64(size.Days))
	add(&sum.micros, size.Micros)

	fraction, _ := strconv.ParseFloat("0."+fractionDigits, 64)
	fraction *= float64(sign)
	if size.Months > 1 {
		sum.months += int64(math.RoundToEven(fraction * float64(size.Months)))
		return
	}
	// The conversions of the products keep a processor that can from fusing them with the sums, which would round otherwise.
	days, rest := math.Modf(float64(fraction * float64(30*size.Months+size.Days)))
	sum.days += int64(days)
	micros := int64(math.RoundToEven(float64(rest*float64(Day)) + float64(fraction*float64(size.Micros))))
	sum.overflow = sum.overflow || (sum.micros+micros < sum.micros) != (micros < 0)
	sum.micros += micros
}
