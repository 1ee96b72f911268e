package types

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
)

// The infinite dates and timestamps.
const (
	Infinity      = math.MaxInt64
	MinusInfinity = math.MinInt64
)

// Lengths of time, in microseconds.
const (
	Second int64 = 1e6
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour
)

// UnixEpoch is 1970-01-01 as a timestamp.
const UnixEpoch = -946684800 * Second

// PostgreSQL's calendar begins in 4714 BC. Dates end after the year 5874897, and timestamps after 294276.
const (
	firstDay        = -2451545
	endOfDates      = 2145031949
	endOfTimestamps = 106751983
)

// Finite reports whether a date or a timestamp is neither infinity nor -infinity.
func (v Value) Finite() bool { return v.n != Infinity && v.n != MinusInfinity }

// FromUnixNano returns a timestamptz.
func FromUnixNano(ns int64) Value { return NewTimestamp(ns/1000 + UnixEpoch) }

// MakeDate is NewDate for a finite date that may be out of range.
func MakeDate(days int64) (Value, error) {
	if days < firstDay || days >= endOfDates {
		return Null, pgerr.New(codeBadField, "date out of range")
	}
	return NewDate(days), nil
}

// MakeTimestamp is NewTimestamp for a finite timestamp that may be out of range.
func MakeTimestamp(micros int64) (Value, error) {
	if micros < firstDay*Day || micros >= endOfTimestamps*Day {
		return Null, TimestampOutOfRange()
	}
	return NewTimestamp(micros), nil
}

// TimestampOutOfRange is the error for a time that no timestamp can hold.
func TimestampOutOfRange() error { return pgerr.New(codeBadField, "timestamp out of range") }

// TimestampAt returns the timestamp that lies some microseconds after the start of a day.
func TimestampAt(days, micros int64) (Value, error) {
	if days < firstDay-1 || days > endOfTimestamps {
		return Null, TimestampOutOfRange()
	}
	return MakeTimestamp(days*Day + micros)
}

// SplitDays is the inverse of TimestampAt.
func SplitDays(timestamp int64) (days, micros int64) {
	days, micros = timestamp/Day, timestamp%Day
	if micros < 0 {
		return days - 1, micros + Day
	}
	return days, micros
}

// Civil returns the start of a day, in UTC, for its calendar fields.
func Civil(days int64) time.Time { return time.Unix(days*(Day/Second)-UnixEpoch/Second, 0).UTC() }

// DaysOf returns the day with these fields, which may overflow into the next. The year 0 is 1 BC.
func DaysOf(year int, month time.Month, day int) int64 {
	return (time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() + UnixEpoch/Second) / (Day / Second)
}

// DaysIn returns the length of a month.
func DaysIn(year int, month time.Month) int {
	return int(DaysOf(year, month+1, 1) - DaysOf(year, month, 1))
}

// ZoneAt returns a zone's abbreviation at an instant, and how many microseconds it is ahead of UTC.
func ZoneAt(instant int64, zone *time.Location) (name string, offset int64) {
	if zone == nil {
		return "UTC", 0
	}
	days, micros := SplitDays(instant)
	name, seconds := Civil(days).Add(time.Duration(micros) * time.Microsecond).In(zone).Zone()
	return name, int64(seconds) * Second
}

// ToLocal returns what a zone's clocks show at a finite instant.
func ToLocal(instant int64, zone *time.Location) int64 {
	_, offset := ZoneAt(instant, zone)
	return instant + offset
}

// FromLocal returns the instant at which a zone's clocks show a finite time. As in PostgreSQL, a time
// that they skip has the offset from before the change, and one that they repeat that from after it.
func FromLocal(local int64, zone *time.Location) int64 {
	_, after := ZoneAt(local+Day, zone)
	if ToLocal(local-after, zone) == local {
		return local - after
	}
	_, before := ZoneAt(local-Day, zone)
	return local - before
}

// moscowStandard is MSK, which is three hours ahead of UTC but was four from March 2011 to October 2014.
// Unlike Europe/Moscow it has no summer time. Go makes such a zone only from the format of RFC 8536.
var moscowStandard = func() *time.Location {
	data := append([]byte("TZif"), make([]byte, 16)...)
	for _, n := range []uint32{0, 0, 0, 2, 2, 4, 1301180400, 1414274400} { // the counts, and the two changes
		data = network.AppendUint32(data, n)
	}
	data = append(data, 1, 0)
	for _, hours := range []uint32{3, 4} {
		data = append(network.AppendUint32(data, hours*3600), 0, 0)
	}
	zone, err := time.LoadLocationFromTZData("MSK", append(data, "MSK\x00"...))
	if err != nil {
		panic(err)
	}
	return zone
}()

var posixZone = regexp.MustCompile(`^(?:([A-Za-z]{3,})|<([^>]+)>)?([+-]?)(\d{1,3})(?::(\d\d)(?::(\d\d))?)?$`)

// Load returns the zone that a TimeZone setting names. A bare number is hours east of Greenwich.
func (z Zones) Load(name string) (*time.Location, error) {
	if offset, isNumber := secondsEast(name); isNumber {
		return time.FixedZone(string(appendOffset(nil, offset*Second, false)), int(offset)), nil
	}
	if zone := z.named(name); zone != nil {
		return zone, nil
	}
	return nil, pgerr.New(codeBadParameter, `invalid value for parameter "TimeZone": "%s"`, name)
}

func secondsEast(setting string) (seconds int64, isNumber bool) {
	hours, err := strconv.ParseFloat(setting, 64)
	return int64(hours * 3600), err == nil && math.Abs(hours) < 24
}

// ZoneName returns a TimeZone setting as SHOW gives it. Load and Lookup agree on that, and not on a bare number.
func ZoneName(setting string) string {
	if offset, isNumber := secondsEast(setting); isNumber {
		return OffsetZoneName(offset * Second)
	}
	if posixZone.MatchString(setting) {
		return strings.ToUpper(setting)
	}
	if zone := OwnZones.named(setting); zone != nil {
		return nameOf(zone)
	}
	return setting
}

// OffsetZoneName returns POSIX's name for the zone that is some microseconds ahead of UTC.
func OffsetZoneName(east int64) string {
	size := string(appendOffset(nil, east, false))[1:]
	if east < 0 {
		return "<-" + size + ">+" + size
	}
	return "<+" + size + ">-" + size
}

// Lookup returns the zone that a value or AT TIME ZONE names. There, abbreviations come first.
func (z Zones) Lookup(name string) (*time.Location, error) {
	if strings.EqualFold(name, "msk") {
		return moscowStandard, nil
	}
	if z == FewerZones && IsZoneOfFormat10(name) {
		return nil, pgerr.New(codeBadParameter, `time zone "%s" not recognized`, name)
	}
	if place, ok := changingAbbreviations[strings.ToLower(name)]; ok {
		name = place
	}
	if minutes, ok := abbreviations[strings.ToLower(name)]; ok {
		return time.FixedZone(strings.ToUpper(name), 60*minutes), nil
	}
	if zone := z.named(name); zone != nil {
		return zone, nil
	}
	return nil, pgerr.New(codeBadParameter, `time zone "%s" not recognized`, name)
}

var zoneWord = regexp.MustCompile(`[A-Za-z]+`)

func (z Zones) named(name string) *time.Location {
	// POSIX counts hours west of Greenwich.
	if parts := posixZone.FindStringSubmatch(name); parts != nil {
		offset := 3600*atoi(parts[4]) + 60*atoi(parts[5]) + atoi(parts[6])
		if offset >= 24*3600 {
			return nil
		}
		if parts[3] != "-" {
			offset = -offset
		}
		return time.FixedZone(strings.ToUpper(parts[1]+parts[2]), offset)
	}
	// These would be the machine's zone, which must never reach a result.
	if name == "" || strings.HasPrefix(strings.ToLower(name), "local") {
		return nil
	}
	titled := zoneWord.ReplaceAllStringFunc(name, func(word string) string { return strings.ToUpper(word[:1]) + strings.ToLower(word[1:]) })
	for _, spelling := range []string{name, titled, strings.ToUpper(name)} {
		if zone := z.load(spelling); zone != nil {
			return zone
		}
	}
	return nil
}

// atoi reads digits that a pattern has matched. None is 0, and too many is the largest int32.
func atoi(digits string) int {
	n, _ := strconv.ParseInt(digits, 10, 32)
	return int(n)
}
