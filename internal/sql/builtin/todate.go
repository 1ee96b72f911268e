package builtin

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// This file reads a text by a template of to_char's, for to_date and to_timestamp. todatefields.go makes a time of what it has read.

const codeBadTemplateInput pgerr.Code = "22007"

func init() {
	reading := func(result func(*dateFields, Env) value) binaryCode {
		return func(env Env, text, template value) (v value, err error) {
			err = fail.Try(func() { v = result(readDate(text.Text(), template.Text()), env) })
			return v, err
		}
	}
	functions.add("to_date", types.Date, reading((*dateFields).date), types.Text, types.Text).stable().ofFormat11()
	functions.add("to_timestamp", types.Timestamptz, reading((*dateFields).instant), types.Text, types.Text).stable().ofFormat11()
}

// templateStep is a pattern of a template, or one character between its patterns.
type templateStep struct {
	// pattern is in upper case, and empty for a character.
	pattern string
	// compact is the prefix FM, and ordinal the suffix TH.
	compact, ordinal bool
	character        rune
	// separates is set for a space or a punctuation mark that is not in quotes.
	separates bool
}

func templateSteps(template string) (steps []templateStep) {
	characters := func(text string, quoted bool) {
		for _, r := range text {
			steps = append(steps, templateStep{character: r, separates: !quoted && isSeparator(r)})
		}
	}
	done := 0
	for _, at := range templatePart.FindAllStringSubmatchIndex(template, -1) {
		group := func(i int) string { return strings.ToUpper(template[max(at[2*i], 0):max(at[2*i+1], 0)]) }
		refuseTranslation(template[done : at[0]+1])
		characters(template[done:at[0]], false)
		part := template[at[0]:at[1]]
		switch done = at[1]; {
		case group(4) != "": // a prefix that has no pattern
		case group(2) == "":
			characters(templateQuoting.ReplaceAllString(part, "$1"), part[0] == '"')
		case group(1) == "TM" || group(3) == "SP":
			fail.Unsupported("reading by the pattern %s", part)
		default:
			steps = append(steps, templateStep{pattern: group(2), compact: group(1) != "", ordinal: group(3) != ""})
		}
	}
	refuseTranslation(template[done:])
	characters(template[done:], false)
	return steps
}

// refuseTranslation is given what lies between patterns, where PostgreSQL takes TM for a prefix even if the M would begin a pattern.
func refuseTranslation(between string) {
	if strings.Contains(between, "TM") || strings.Contains(between, "tm") {
		fail.Unsupported("reading by a pattern with TM")
	}
}

const asciiSpaces = " \t\n\v\f\r"

func isSeparator(r rune) bool {
	return strings.ContainsRune(asciiSpaces, r) || r > ' ' && r < 0x7f && !isAlnum(r)
}

// The patterns that are written as words, with those words.
var (
	monthWords   = wordsOf(12, func(i int) string { return time.Month(i + 1).String() })
	weekdayWords = wordsOf(7, func(i int) string { return time.Weekday(i).String() })
	wordPatterns = map[string][]string{
		"MONTH": monthWords, "MON": wordsOf(12, func(i int) string { return monthWords[i][:3] }),
		"DAY": weekdayWords, "DY": wordsOf(7, func(i int) string { return weekdayWords[i][:3] }),
		"AM": {"am", "pm"}, "PM": {"am", "pm"}, "A.M.": {"a.m.", "p.m."}, "P.M.": {"a.m.", "p.m."},
		"AD": {"ad", "bc"}, "BC": {"ad", "bc"}, "A.D.": {"a.d.", "b.c."}, "B.C.": {"a.d.", "b.c."},
	}
)

func wordsOf(count int, word func(int) string) (words []string) {
	for i := range count {
		words = append(words, strings.ToLower(word(i)))
	}
	return words
}

// beginsWithDigit decides whether the number before a step has a fixed width.
func (s templateStep) beginsWithDigit() bool {
	if s.pattern == "" {
		return s.character >= '0' && s.character <= '9'
	}
	return wordPatterns[s.pattern] == nil && !slices.Contains([]string{"FX", "TZH", "TZ", "OF", "RM"}, s.pattern)
}

// dateReader is part of the way through a text.
type dateReader struct {
	dateFields
	text string
	at   int
	// steps begins with the one that is being taken.
	steps []templateStep
	// exact is set by FX, after which no spaces are passed over.
	exact bool
	// surplus counts the characters that have been passed over since the last field, beyond those that the template has there.
	surplus int
}

func readDate(text, template string) *dateFields {
	r := &dateReader{text: text, steps: templateSteps(template)}
	for first := true; len(r.steps) > 0 && r.at < len(text); first, r.steps = false, r.steps[1:] {
		step := r.steps[0]
		if !r.exact && step.pattern != "FX" && (first || step.pattern != "") {
			r.surplus += r.skipSpaces()
		}
		switch {
		case step.pattern != "":
			if r.readField(step); !r.exact {
				r.surplus = r.skipSpaces()
			}
		case r.exact:
			r.skipCharacter()
		case step.separates && isSeparator(r.next()):
			r.skipCharacter()
		case step.separates || r.surplus > 0:
			r.surplus--
		default:
			r.skipCharacter()
		}
	}
	return &r.dateFields
}

func (r *dateReader) next() rune {
	c, _ := utf8.DecodeRuneInString(r.text[r.at:])
	return c
}

func (r *dateReader) skipCharacter() {
	_, size := utf8.DecodeRuneInString(r.text[r.at:])
	r.at += size
}

func (r *dateReader) skipSpaces() int {
	count := len(r.text[r.at:]) - len(strings.TrimLeft(r.text[r.at:], asciiSpaces))
	r.at += count
	return count
}

func (r *dateReader) readField(step templateStep) {
	p := step.pattern
	r.noteCalendar(p)
	if words := wordPatterns[p]; words != nil {
		r.readWord(p, words)
		return
	}
	switch p {
	case "FX":
		r.exact = true
		return
	case "HH", "HH12", "HH24":
		r.number(&r.hour, 2)
		r.halfDays = r.halfDays || p != "HH24"
	case "MI":
		r.number(&r.minute, 2)
	case "SS":
		r.number(&r.second, 2)
	case "SSSS", "SSSSS":
		r.number(&r.secondOfDay, len(p))
	case "MS":
		r.fraction(&r.millis, 3, 3)
	case "US":
		r.fraction(&r.micros, 6, 6)
	case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		r.precision = int(p[2] - '0')
		r.fraction(&r.micros, r.precision, 6)
	case "TZH":
		r.readZoneSign()
		r.number(&r.zoneHours, 2)
		return
	case "TZM":
		if r.zoneSign == 0 {
			r.zoneSign = 1
		}
		r.number(&r.zoneMinutes, 2)
		return
	case "YYYY", "IYYY":
		r.number(&r.year, 4)
	case "YYY", "YY", "Y", "IYY", "IY", "I":
		if r.number(&r.year, len(p)) < 4 {
			r.year = yearNear2020(r.year)
		}
	case "MM":
		r.number(&r.month, 2)
	case "DD":
		r.number(&r.day, 2)
	case "DDD":
		r.number(&r.dayOfYear, 3)
	case "D":
		r.number(&r.weekday, 1)
	case "ID":
		if r.number(&r.weekday, 1); r.weekday >= 7 {
			r.weekday = 0
		}
		r.weekday++
	case "WW", "IW":
		r.number(&r.week, 2)
	case "W":
		r.number(&r.weekOfMonth, 1)
	case "J":
		r.number(&r.julian, 1)
	case "Q":
		r.number(new(int), 1) // PostgreSQL ignores a quarter.
	default:
		fail.Unsupported("reading by the pattern %s", p)
	}
	if step.ordinal {
		r.skipCharacter()
		r.skipCharacter()
	}
}

func (r *dateReader) noteCalendar(pattern string) {
	own := r.calendar
	switch pattern {
	case "YYYY", "YYY", "YY", "Y", "MONTH", "MON", "MM", "DDD", "DD", "D", "WW", "W":
		own = gregorianCalendar
	case "IYYY", "IYY", "IY", "I", "IW", "ID":
		own = isoWeekCalendar
	}
	if r.calendar != anyCalendar && r.calendar != own {
		fail.With(codeBadTemplateInput, "a template cannot mix the Gregorian calendar with that of ISO weeks")
	}
	r.calendar = own
}

func (r *dateReader) readWord(pattern string, words []string) {
	rest := r.text[r.at:]
	i := slices.IndexFunc(words, func(w string) bool { return len(rest) >= len(w) && strings.EqualFold(rest[:len(w)], w) })
	if i < 0 {
		r.refuse()
	}
	r.at += len(words[i])
	switch strings.ReplaceAll(pattern, ".", "") {
	case "MONTH", "MON":
		r.set(&r.month, i+1)
	case "DAY", "DY":
		r.set(&r.weekday, i)
		r.weekday++
	case "AM", "PM":
		r.set(&r.afternoon, i)
		r.halfDays = true
	default:
		r.set(&r.beforeChrist, i)
	}
}

// readZoneSign also finds a minus that has been taken for a separator.
func (r *dateReader) readZoneSign() {
	r.zoneSign = 1
	if strings.ContainsRune("+- ", r.next()) {
		r.at++
	} else if r.surplus <= 0 {
		return
	}
	if r.text[r.at-1] == '-' {
		r.zoneSign = -1
	}
}

// number reads a field, and returns how many characters that took. Its width counts only if another number follows at once.
func (r *dateReader) number(field *int, width int) int {
	step, start := r.steps[0], r.at
	r.skipSpaces()
	rest := r.text[r.at:]
	fixed := !step.compact && !step.ordinal && len(r.steps) > 1 && r.steps[1].beginsWithDigit()
	if fixed {
		if len(rest) < width {
			r.refuse()
		}
		rest = rest[:width]
	}
	digits := rest
	if strings.HasPrefix(rest, "+") || strings.HasPrefix(rest, "-") {
		digits = rest[1:]
	}
	written := rest[:len(rest)-len(strings.TrimLeft(digits, "0123456789"))]
	n, err := strconv.ParseInt(written, 10, 32)
	switch {
	case errors.Is(err, strconv.ErrRange):
		fail.With(codeBadField, "value for %q in source string is out of range", step.pattern)
	case err != nil || fixed && len(written) < width:
		r.refuse()
	}
	r.at += len(written)
	r.set(field, int(n))
	return r.at - start
}

// fraction reads digits that follow a point, as a number of units that have so many places.
func (r *dateReader) fraction(field *int, width, places int) {
	if read := r.number(field, width); read < places {
		*field *= int(math.Pow10(places - read))
	}
}

func (r *dateReader) set(field *int, n int) {
	if *field != 0 && *field != n {
		fail.With(codeBadTemplateInput, "conflicting values for %q field in formatting string", r.steps[0].pattern)
	}
	*field = n
}

func (r *dateReader) refuse() {
	fail.With(codeBadTemplateInput, "invalid value %.12q for %q", r.text[r.at:], r.steps[0].pattern)
}

func yearNear2020(year int) int {
	switch {
	case year < 70:
		return year + 2000
	case year < 100:
		return year + 1900
	case year < 520:
		return year + 2000
	case year < 1000:
		return year + 1000
	}
	return year
}
