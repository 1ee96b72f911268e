package builtin

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	functions.add("to_date", types.Date, readingBy(types.Date), types.Text, types.Text).stable()
	functions.add("to_timestamp", types.Timestamptz, readingBy(types.Timestamptz), types.Text, types.Text).stable()
}

// A format is turned into a regular expression with a group for each field, and the fields into ISO 8601.
var (
	formatTokens = regexp.MustCompile(`(?is)FM|YYYY|MONTH|MON|MM|DDD?|HH24|HH12|HH|MI|SSSS?S?|SS|MS|US|AM|PM|TZH|TZM|"[^"]*"|.`)
	fieldSyntax  = map[string]string{
		"YYYY": `\d{1,4}`, "MM": `\d\d?`, "DD": `\d\d?`, "HH24": `\d\d?`, "HH12": `\d\d?`, "HH": `\d\d?`, "MI": `\d\d?`, "SS": `\d\d?`,
		"MS": `\d{1,3}`, "US": `\d{1,6}`, "MON": `[a-z]{3}`, "MONTH": `[a-z]{3,9}`, "AM": `[ap]m`, "PM": `[ap]m`, "TZH": `[-+]\d\d?`, "TZM": `\d\d`,
	}
)

const longestFormat = 256

var errNoYear = pgerr.New(pgerr.NotSupported, "reading a date without a year, as YYYY, is not supported")

// readFields returns the text of each of a format's fields.
func readFields(text, format string) (map[string]string, error) {
	if len(text)+len(format) > 2*longestFormat {
		return nil, pgerr.New(pgerr.LimitExceeded, "a date and its format may have %d bytes", 2*longestFormat)
	}
	var names []string
	pattern := `^\s*`
	for _, token := range formatTokens.FindAllString(format, -1) {
		switch name := strings.ToUpper(token); {
		case fieldSyntax[name] != "":
			names, pattern = append(names, name), pattern+`\s*(`+fieldSyntax[name]+`|$)`
		case name == "FM":
		case len(token) > 1 && token[0] == '"':
			pattern += `(?:` + regexp.QuoteMeta(strings.Trim(token, `"`)) + `|$)`
		case name[0] >= 'A' && name[0] <= 'Z':
			return nil, pgerr.New(pgerr.NotSupported, "reading a date by the format %q is not supported", format)
		default:
			pattern += `[^a-z0-9]*?`
		}
	}
	if !slices.Contains(names, "YYYY") {
		return nil, errNoYear
	}
	match := regexp.MustCompile(`(?i)` + pattern + `\s*$`).FindStringSubmatch(text)
	if match == nil && strings.HasPrefix(strings.TrimSpace(text), "-") {
		return nil, pgerr.New(pgerr.NotSupported, "reading a negative year is not supported")
	}
	if match == nil {
		return nil, pgerr.New("22007", "invalid value %q for the format %q", text, format)
	}
	fields := map[string]string{}
	for i, name := range names {
		fields[name] = match[i+1]
	}
	return fields, nil
}

func readingBy(t typ) binaryCode {
	return func(env Env, text, format value) (value, error) {
		f, err := readFields(text.Text(), format.Text())
		if err != nil {
			return null, err
		}
		if f["YYYY"] == "" {
			return null, errNoYear
		}
		hour, half := cmp.Or(f["HH24"], f["HH12"], f["HH"], "0"), f["AM"]+f["PM"]
		if f["HH12"]+f["HH"] != "" {
			half = cmp.Or(half, "am")
		}
		zone := f["TZH"]
		if f["TZM"] != "" {
			zone += ":" + f["TZM"]
		}
		iso := fmt.Sprintf("%04s-%s-%s %s:%s:%s.%s%s %s", f["YYYY"], cmp.Or(f["MM"], f["MON"], f["MONTH"], "1"), cmp.Or(f["DD"], "1"),
			hour, cmp.Or(f["MI"], "0"), cmp.Or(f["SS"], "0"), cmp.Or(f["US"], f["MS"], "0"), half, zone)
		return types.ParseText(t, iso, env.Zone())
	}
}
