package builtin

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	for _, t := range []typ{types.Timestamp, types.Timestamptz} {
		functions.add("to_char", types.Text, func(env Env, v, template value) (value, error) {
			if !v.Finite() || template.Text() == "" {
				return null, nil
			}
			return fillTemplate(template.Text(), momentOf(t, v, zoneFor(t, env)).formatPattern)
		}, t, types.Text).stable()
	}
	functions.add("to_char", types.Text, func(_ Env, v, template value) (value, error) {
		if template.Text() == "" {
			return null, nil
		}
		return fillTemplate(template.Text(), func(pattern string, compact bool) (string, bool) {
			return formatOfInterval(v.Interval(), pattern, compact)
		})
	}, types.Interval, types.Text).stable().ofFormat11()
}

// templatePart matches quoted text, or a pattern of to_char's with its prefix and suffix.
var templatePart = func() *regexp.Regexp {
	upper := `HH24|HH12|HH|MI|SSSSS|SSSS|SS|MS|US|FF[1-6]|AM|PM|[AP]\.M\.|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IW|IDDD|ID|I|` +
		`BC|AD|B\.C\.|A\.D\.|MONTH|MON|MM|DAY|DY|DDD|DD|D|WW|W|CC|J|Q|RM|TZH|TZM|TZ|OF|FX`
	return regexp.MustCompile(`\\"|"(?:\\.|[^"])*"?|(FM|fm|TM|tm)?(Month|Mon|Day|Dy|` + upper + `|` + strings.ToLower(upper) + `)(TH|th|SP)?|(FM|fm)`)
}()

var templateQuoting = regexp.MustCompile(`\\(.)|"`)

func fillTemplate(template string, format func(pattern string, compact bool) (text string, supported bool)) (value, error) {
	var err error
	text := templatePart.ReplaceAllStringFunc(template, func(part string) string {
		groups := templatePart.FindStringSubmatch(part)
		if groups[4] != "" { // a prefix that has no pattern
			return ""
		}
		if groups[2] == "" {
			return templateQuoting.ReplaceAllString(part, "$1")
		}
		text, ok := format(groups[2], groups[1] != "")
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
	if upper == "OF" {
		return formatOffset(m.offset, compact), true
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

func formatOffset(micros int64, compact bool) string {
	sign, width := "+", 2
	if micros < 0 {
		sign, micros = "-", -micros
	}
	if compact {
		width = 1
	}
	text := fmt.Sprintf("%s%0*d", sign, width, micros/types.Hour)
	if micros%types.Hour != 0 {
		text += fmt.Sprintf(":%02d", micros%types.Hour/types.Minute)
	}
	return text
}

// formatOfInterval knows the patterns of a time of day, which is cast to an interval too, and that of days.
func formatOfInterval(span types.Duration, pattern string, compact bool) (string, bool) {
	hours, fraction := span.Micros/types.Hour, span.Micros%types.Second
	clock := func(n int64) (string, bool) {
		if compact {
			return fmt.Sprint(n), true
		}
		return fmt.Sprintf("%.2d", n), true
	}
	switch strings.ToUpper(pattern) {
	case "HH24":
		return clock(hours)
	case "HH12", "HH":
		if !compact && hours < 0 && hours%12 == 0 {
			return "012", true // The place of the sign is kept.
		}
		return clock(cmp.Or(hours%12, 12))
	case "MI":
		return clock(span.Micros / types.Minute % 60)
	case "SS":
		return clock(span.Micros / types.Second % 60)
	case "MS":
		return fmt.Sprintf("%03d", fraction/1000), true
	case "US":
		return fmt.Sprintf("%06d", fraction), true
	case "DD":
		if span.Days < 0 {
			return fmt.Sprint(span.Days), true
		}
		return clock(int64(span.Days))
	case "AM", "PM":
		return moment{month: time.January, micros: max(hours%24, 0) * types.Hour}.formatPattern(pattern, compact)
	}
	return "", false
}
