// Package option reads the values of run-time parameters, and of the options of statements.
package option

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Type is the type of a parameter or an option. The zero value is that of any string.
type Type struct {
	// Name is as in pg_settings.vartype.
	Name string
	// Unit is that of a number which is written without one. Min and Max are in that unit.
	Unit     string
	Min, Max float64
	// words are the values of an enum.
	words []string
}

// The common types.
var (
	String  = Type{}
	Bool    = Type{Name: "bool"}
	Millis  = Integer("ms", 0, math.MaxInt32)
	Seconds = Integer("s", 0, math.MaxInt32)
	Bytes   = Integer("B", -1, 1<<30-1)
)

// Integer returns the type of whole numbers within bounds.
func Integer(unit string, min, max float64) Type {
	return Type{Name: "integer", Unit: unit, Min: min, Max: max}
}

// Real returns the type of any numbers within bounds.
func Real(min, max float64) Type { return Type{Name: "real", Min: min, Max: max} }

// Enum returns the type of some words.
func Enum(words ...string) Type { return Type{Name: "enum", words: words} }

// synonyms are the words that an enum takes beside those that it shows.
var synonyms = map[string]string{"true": "on", "yes": "on", "1": "on", "false": "off", "no": "off", "0": "off", "debug": "debug2"}

// Canonical checks a value, and returns it as SHOW gives it.
func (t Type) Canonical(value string) (string, error) {
	switch t.Name {
	case "bool":
		on, err := ParseBool(value)
		return OnOff(on), err
	case "enum":
		for _, word := range []string{strings.ToLower(value), synonyms[strings.ToLower(value)]} {
			if slices.Contains(t.words, word) {
				return word, nil
			}
		}
		return "", fmt.Errorf("use one of %s", strings.Join(t.words, ", "))
	case "integer", "real":
		n, err := t.number(value)
		return t.format(n), err
	}
	return value, nil
}

type unit struct {
	name string
	size float64
}

// The largest unit comes first.
var (
	timeUnits   = []unit{{"d", 86400e6}, {"h", 3600e6}, {"min", 60e6}, {"s", 1e6}, {"ms", 1e3}, {"us", 1}}
	memoryUnits = []unit{{"TB", 1 << 40}, {"GB", 1 << 30}, {"MB", 1 << 20}, {"kB", 1 << 10}, {"B", 1}}
)

// units returns those in which a number may be written, and the size of the type's own.
func (t Type) units() (all []unit, own float64) {
	if t.Unit == "8kB" {
		return memoryUnits, 8 << 10
	}
	for _, all := range [][]unit{timeUnits, memoryUnits} {
		if i := slices.IndexFunc(all, func(u unit) bool { return u.name == t.Unit }); i >= 0 {
			return all, all[i].size
		}
	}
	return nil, 1
}

// number returns a value in the type's own unit.
func (t Type) number(value string) (float64, error) {
	all, own := t.units()
	digits, size := strings.TrimSpace(value), own
	bare := strings.TrimRight(digits, "dhminsuTGMkB")
	if i := slices.IndexFunc(all, func(u unit) bool { return u.name == digits[len(bare):] }); i >= 0 {
		digits, size = strings.TrimSpace(bare), all[i].size
	}
	n, err := strconv.ParseFloat(digits, 64)
	if n = n * size / own; t.Name == "integer" {
		n = math.RoundToEven(n)
	}
	if err != nil || !(n >= t.Min && n <= t.Max) {
		return 0, errors.New(strings.TrimSpace(fmt.Sprintf("use a number from %s to %s %s", t.digits(t.Min), t.digits(t.Max), t.Unit)))
	}
	return n, nil
}

// format uses the largest unit that gives a whole number.
func (t Type) format(n float64) string {
	all, own := t.units()
	for _, u := range all {
		if scaled := n * own / u.size; n > 0 && scaled == math.Trunc(scaled) {
			return t.digits(scaled) + u.name
		}
	}
	return t.digits(n)
}

func (t Type) digits(n float64) string {
	if t.Name == "integer" {
		return strconv.FormatInt(int64(n), 10)
	}
	return strconv.FormatFloat(n, 'g', 6, 64)
}

// WithoutUnit returns a canonical value as pg_settings gives it.
func (t Type) WithoutUnit(value string) string {
	if n, err := t.number(value); err == nil && t.Unit != "" {
		return t.digits(n)
	}
	return value
}

// Duration returns the time that a canonical value stands for. A bare number is 0 or -1, in any unit.
func Duration(value string) time.Duration {
	micros, _ := Integer("us", -1, math.MaxInt64).number(value)
	return time.Duration(micros) * time.Microsecond
}

// ParseBool takes any beginning of a word that tells which word it is.
func ParseBool(value string) (bool, error) {
	word := strings.ToLower(value)
	begins := func(words ...string) bool {
		return word != "" && word != "o" && slices.ContainsFunc(words, func(whole string) bool { return strings.HasPrefix(whole, word) })
	}
	on := begins("on", "true", "yes", "1")
	if !on && !begins("off", "false", "no", "0") {
		return false, fmt.Errorf("use %q or %q", "on", "off")
	}
	return on, nil
}

// OnOff returns a boolean as SHOW gives it.
func OnOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}
