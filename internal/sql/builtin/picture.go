package builtin

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	functions.add("to_char", types.Text, formatNumber, types.Numeric, types.Text).stable()
	for _, t := range []typ{types.Int4, types.Int8} {
		functions.add("to_char", types.Text, func(env Env, n, picture value) (value, error) {
			return formatNumber(env, numericOf(n.Int()), picture)
		}, t, types.Text).stable()
	}
}

// numberPicture matches the templates for numbers that are supported: FM, the whole digits, the fraction's, and MI.
var numberPicture = regexp.MustCompile(`^(?i:(FM)?([09](?:[,G]?[09]){0,99})(?:[.D]([09]{1,99}))?(MI)?)$`)

func formatNumber(_ Env, number, picture value) (value, error) {
	parts, d := numberPicture.FindStringSubmatch(picture.Text()), number.Numeric()
	if parts == nil || !finite(d) {
		return null, pgerr.New(pgerr.NotSupported, "to_char of a number is supported only for finite ones, and for templates such as FM9,990.00")
	}
	compact, wholePicture, fractionPicture := parts[1] != "", strings.NewReplacer("G", ",", "g", ",").Replace(parts[2]), parts[3]
	d = types.Rescale(d, int32(len(fractionPicture)), apd.RoundHalfUp)
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(d.Text('f'), "-"), ".")
	if places := len(wholePicture) - strings.Count(wholePicture, ","); len(whole) > places {
		whole, fraction = strings.Repeat("#", places), strings.Repeat("#", len(fraction))
	}
	if compact {
		forced := strings.LastIndexByte(fractionPicture, '0') + 1
		fraction = fraction[:forced] + strings.TrimRight(fraction[forced:], "0")
	}
	if whole == "0" && fraction != "" {
		whole = ""
	}
	text, width := fillPicture(wholePicture, whole), 1+len(wholePicture)
	trailing := ""
	switch {
	case parts[4] != "" && d.Sign() < 0:
		trailing, width = "-", width-1
	case parts[4] != "" && !compact:
		trailing, width = " ", width-1
	case d.Sign() < 0:
		text = "-" + text
	}
	if !compact {
		text = strings.Repeat(" ", width-len(text)) + text
	}
	if fractionPicture != "" {
		text += "." + fraction
	}
	return types.NewText(text + trailing), nil
}

// fillPicture puts digits in the last places of a picture. It shows zeros from the picture's first 0 on.
func fillPicture(picture, digits string) string {
	text, at := []byte(picture), len(picture)
	for digits != "" || strings.Contains(picture[:at], "0") {
		if at--; text[at] != ',' {
			rest := max(0, len(digits)-1)
			text[at], digits = cmp.Or(digits[rest:], "0")[0], digits[:rest]
		}
	}
	return string(text[at:])
}
