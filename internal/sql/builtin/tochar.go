package builtin

import (
	"fmt"
	"regexp"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/types"
)

func init() {
	for _, t := range []typ{types.Timestamp, types.Timestamptz} {
		functions.add("to_char", types.Text, func(env Env, v, template value) (value, error) {
			if !v.Finite() || template.Text() == "" {
				return null, nil
			}
			return momentOf(t, v, zoneFor(t, env)).format(template.Text(), templateParts(formatOf(env)))
		}, t, types.Text).stable().goesByFormat()
	}
	for _, t := range []typ{types.Float4, types.Float8, types.Interval} {
		functions.addAbsent("to_char", t, types.Text)
	}
}

var (
	// templatePart knows no lone prefix but FM. It is for to_date, which refuses a TM, and for to_char before format 12.
	templatePart = templatePartWith(`(FM|fm)()`)
	// A prefix that has no pattern prints nothing, and the letter after it begins no other prefix.
	printedPart = templatePartWith(`(FM|fm|TM|tm)([FfTt]?)`)
)

func templateParts(format wire.Format) *regexp.Regexp {
	if format < wire.Format12 {
		return templatePart
	}
	return printedPart
}

// templatePartWith matches quoted text, a pattern of to_char's with its prefix and suffix, or a lone prefix.
func templatePartWith(lonePrefix string) *regexp.Regexp {
	upper := `HH24|HH12|HH|MI|SSSSS|SSSS|SS|MS|US|FF[1-6]|AM|PM|[AP]\.M\.|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IW|IDDD|ID|I|` +
		`BC|AD|B\.C\.|A\.D\.|MONTH|MON|MM|DAY|DY|DDD|DD|D|WW|W|CC|J|Q|RM|TZH|TZM|TZ|OF|FX`
	return regexp.MustCompile(`\\"|"(?:\\.|[^"])*"?|(FM|fm|TM|tm)?(Month|Mon|Day|Dy|` + upper + `|` + strings.ToLower(upper) + `)(TH|th|SP)?|` + lonePrefix)
}

var templateQuoting = regexp.MustCompile(`\\(.)|"`)

func (m moment) format(template string, parts *regexp.Regexp) (value, error) {
	var err error
	text := parts.ReplaceAllStringFunc(template, func(part string) string {
		groups := parts.FindStringSubmatch(part)
		if groups[4] != "" {
			return groups[5]
		}
		if groups[2] == "" {
			return templateQuoting.ReplaceAllString(part, "$1")
		}
		text, ok := m.formatPattern(groups[2], groups[1] != "")
		if !ok || groups[3] != "" || strings.EqualFold(groups[1], "tm") {
			err = pgerr.New(pgerr.NotSupported, "the to_char pattern %s is not supported", part)
		}
		return text
	})
	return types.NewText(text), err
}

func (m moment) formatPattern(pattern string, compact bool) (string, bool) {
	isoYear, week := m.date.ISOWeek()
	year, hour, fraction := max(m.year, 1-m.year), int(m.micros/types.Hour), int(m.micros%types.Second)
	upper := strings.ToUpper(pattern)
	if number, ok := map[string][2]int{
		"HH24": {hour, 2}, "HH12": {(hour+11)%12 + 1, 2}, "HH": {(hour+11)%12 + 1, 2}, "MI": {int(m.micros / types.Minute % 60), 2},
		"SS": {int(m.micros / types.Second % 60), 2}, "MS": {fraction / 1000, 3}, "US": {fraction, 6},
		"YYYY": {year, 4}, "YY": {year % 100, 2}, "IYYY": {max(isoYear, 1-isoYear), 4}, "IW": {week, 2}, "ID": {m.isoWeekday(), 1},
		"MM": {int(m.month), 2}, "DDD": {m.date.YearDay(), 3}, "DD": {m.day, 2}, "D": {int(m.date.Weekday()) + 1, 1},
		"Q": {int(m.month+2) / 3, 1}, "WW": {(m.date.YearDay() + 6) / 7, 2}, "J": {int(m.days + julianEpoch), 1},
	}[upper]; ok {
		if compact && upper != "MS" && upper != "US" {
			number[1] = 1
		}
		return fmt.Sprintf("%0*d", number[1], number[0]), true
	}
	month, day, half := m.month.String(), m.date.Weekday().String(), [...]string{"AM", "PM"}[hour/12]
	word, ok := map[string]string{"MONTH": month, "MON": month[:3], "DAY": day, "DY": day[:3], "AM": half, "PM": half, "TZ": m.zoneName}[upper]
	if !compact && (upper == "MONTH" || upper == "DAY") {
		word = fmt.Sprintf("%-9s", word)
	}
	switch pattern {
	case upper:
		word = strings.ToUpper(word)
	case strings.ToLower(pattern):
		word = strings.ToLower(word)
	}
	return word, ok
}
