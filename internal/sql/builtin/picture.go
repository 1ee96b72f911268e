package builtin

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	functions.add("to_char", types.Text, formatNumber, types.Numeric, types.Text).stable()
	for _, t := range []typ{types.Int4, types.Int8} {
		functions.add("to_char", types.Text, func(env Env, n, template value) (value, error) {
			return formatNumber(env, numericOf(n.Int()), template)
		}, t, types.Text).stable()
	}
	for _, t := range []typ{types.Float4, types.Float8} {
		functions.add("to_char", types.Text, func(_ Env, x, template value) (value, error) {
			return formatFloat(x.Float(), map[typ]int{types.Float4: 6, types.Float8: 15}[t], template.Text())
		}, t, types.Text).stable().ofFormat11()
	}
}

// numberPicture matches the templates for numbers that are supported: FM, a dollar sign, the whole digits, the fraction's, and MI.
var numberPicture = regexp.MustCompile(`^(?i:(FM)?(\$)?([09](?:[,G]?[09]){0,99})(?:[.D]([09]{1,99}))?(MI)?)$`)

var errPicture = pgerr.New(pgerr.NotSupported, "to_char of a number is supported only for finite ones, and for templates such as FM$9,990.00")

// picture is a template for numbers.
type picture struct {
	currency, whole, fraction string
	compact, signAfter        bool
}

func parsePicture(text string) (_ picture, ok bool) {
	parts := numberPicture.FindStringSubmatch(text)
	if parts == nil {
		return picture{}, false
	}
	return picture{parts[2], strings.NewReplacer("G", ",", "g", ",").Replace(parts[3]), parts[4], parts[1] != "", parts[5] != ""}, true
}

func formatNumber(_ Env, number, template value) (value, error) {
	p, ok := parsePicture(template.Text())
	if !ok || !finite(number.Numeric()) {
		return null, errPicture
	}
	d := types.Rescale(number.Numeric(), int32(len(p.fraction)), apd.RoundHalfUp)
	return p.format(strings.TrimPrefix(d.Text('f'), "-"), d.Sign() < 0), nil
}

// formatFloat takes the number of digits that the type is sure of. PostgreSQL shortens a template that asks for more of a fraction.
func formatFloat(x float64, sure int, template string) (value, error) {
	p, ok := parsePicture(template)
	if !ok || math.IsNaN(x) || math.IsInf(x, 0) {
		return null, errPicture
	}
	digits := func(places int) string { return strconv.FormatFloat(math.Abs(x), 'f', places, 64) }
	if p.fraction != "" && len(digits(0))+len(p.fraction) > sure {
		return null, pgerr.New(pgerr.NotSupported, "to_char of more than %d digits of a floating-point number is not supported; cast it to numeric", sure)
	}
	return p.format(digits(len(p.fraction)), math.Signbit(x)), nil
}

// format takes digits that have been rounded to the picture's fraction.
func (p picture) format(digits string, negative bool) value {
	whole, fraction, _ := strings.Cut(digits, ".")
	if places := len(p.whole) - strings.Count(p.whole, ","); len(whole) > places {
		whole, fraction = strings.Repeat("#", places), strings.Repeat("#", len(fraction))
	}
	if p.compact {
		forced := strings.LastIndexByte(p.fraction, '0') + 1
		fraction = fraction[:forced] + strings.TrimRight(fraction[forced:], "0")
	}
	if whole == "0" && fraction != "" {
		whole = ""
	}
	text, width := fillPicture(p.whole, whole), 1+len(p.whole)
	trailing := ""
	switch {
	case p.signAfter && negative:
		trailing, width = "-", width-1
	case p.signAfter && !p.compact:
		trailing, width = " ", width-1
	case negative:
		text = "-" + text
	}
	if !p.compact {
		text = strings.Repeat(" ", width-len(text)) + text
	}
	if p.fraction != "" {
		text += "." + fraction
	}
	return types.NewText(p.currency + text + trailing)
}

// fillPicture puts digits in the last places of a picture. It shows zeros from the picture's first 0 on.
func fillPicture(places, digits string) string {
	text, at := []byte(places), len(places)
	for digits != "" || strings.Contains(places[:at], "0") {
		if at--; text[at] != ',' {
			rest := max(0, len(digits)-1)
			text[at], digits = cmp.Or(digits[rest:], "0")[0], digits[:rest]
		}
	}
	return string(text[at:])
}
