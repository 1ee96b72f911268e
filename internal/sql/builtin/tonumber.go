package builtin

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	functions.add("to_number", types.Numeric, toNumber, types.Text, types.Text).stable().ofFormat11()
}

// picturePart matches a pattern of to_number's, or in its group what may begin one that is not supported, or any other character.
var picturePart = regexp.MustCompile(`(?s)FM|fm|MI|mi|PL|pl|PR|pr|SG|sg|(SP|sp)|[SsLlGgDd]|([A-Za-z"\\])|.`)

// maxPictureBytes is far beyond any picture that is of use, and keeps one from taking much memory.
const maxPictureBytes = 1 << 10

// numberReader is part of the way through the text of a number.
type numberReader struct {
	// These describe the picture. signPattern is its S, MI, PL, SG or PR.
	wholePlaces, fractionPlaces int
	hasPoint, compact           bool
	signPattern                 string

	rest            string
	sign            string
	whole, fraction []byte
	pastPoint       bool
}

func toNumber(_ Env, text, picture value) (value, error) {
	if picture.Text() == "" {
		return null, nil
	}
	r := &numberReader{rest: text.Text()}
	patterns, err := r.describe(picture.Text())
	if err != nil {
		return null, err
	}
	for _, pattern := range patterns {
		r.read(pattern)
	}
	if len(r.whole)+len(r.fraction) == 0 {
		return null, pgerr.New("22P02", "invalid input syntax for type numeric: %.40q", text.Text())
	}
	if len(strings.TrimLeft(string(r.whole), "0")) > r.wholePlaces {
		return null, pgerr.New(codeOutOfRange, "numeric field overflow")
	}
	return types.ParseText(types.Numeric, r.sign+"0"+string(r.whole)+"."+string(r.fraction), nil)
}

// describe returns a picture's patterns, with 9 for each digit and D for the point.
func (r *numberReader) describe(picture string) (patterns []string, err error) {
	if len(picture) > maxPictureBytes {
		return nil, pgerr.New(pgerr.LimitExceeded, "the template of to_number may have %d bytes", maxPictureBytes)
	}
	for _, part := range picturePart.FindAllStringSubmatch(picture, -1) {
		pattern := lowerASCII(part[0])
		isSign := slices.Contains([]string{"s", "mi", "pl", "sg", "pr"}, pattern)
		switch {
		case part[1]+part[2] != "", isSign && r.signPattern != "":
			return nil, pgerr.New(pgerr.NotSupported, "%s in this template of to_number is not supported", part[0])
		case isSign:
			r.signPattern = pattern
		case pattern == "fm":
			r.compact = true
		case pattern == "." || pattern == "d":
			if r.hasPoint {
				return nil, pgerr.New("42601", "multiple decimal points")
			}
			pattern, r.hasPoint = "d", true
		case pattern == "9" || pattern == "0":
			if pattern = "9"; r.signPattern == "pr" {
				return nil, pgerr.New("42601", `digits must be ahead of "PR"`)
			} else if r.hasPoint {
				r.fractionPlaces++
			} else {
				r.wholePlaces++
			}
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

func (r *numberReader) read(pattern string) {
	switch pattern {
	case "fm", "s", "pr": // The digits look for these signs.
	case "9", "d":
		r.readPlace(pattern == "9")
	case ",", "g":
		if !r.compact {
			r.rest = strings.TrimPrefix(r.rest, ",")
		}
	case "mi", "pl", "sg", "l":
		signs := map[string]string{"mi": "-", "pl": "+", "sg": "+-"}[pattern]
		if !r.takeSign(signs) && !r.beginsWith("0123456789.,+-") {
			r.skip()
		}
	default:
		r.skip()
	}
}

func (r *numberReader) beginsWith(oneOf string) bool {
	return r.rest != "" && strings.IndexByte(oneOf, r.rest[0]) >= 0
}

func (r *numberReader) skip() {
	_, size := utf8.DecodeRuneInString(r.rest)
	r.rest = r.rest[size:]
}

func (r *numberReader) takeSign(signs string) bool {
	if !r.beginsWith(signs) {
		return false
	}
	r.sign, r.rest = strings.Replace(r.rest[:1], "<", "-", 1), r.rest[1:]
	return true
}

// readPlace takes one character for a digit or the point, whatever that is, with a space before it and a sign on either side.
func (r *numberReader) readPlace(ofDigit bool) {
	r.rest = strings.TrimPrefix(r.rest, " ")
	hasDigits := func() bool { return len(r.whole)+len(r.fraction) > 0 }
	if ofDigit && r.sign == "" && !hasDigits() && !r.takeSign("+-") && r.signPattern == "pr" {
		r.takeSign("<")
	}
	switch digit := r.beginsWith("0123456789"); {
	case digit && r.pastPoint && len(r.fraction) == r.fractionPlaces:
		r.skip()
		return
	case digit && r.pastPoint:
		r.fraction = append(r.fraction, r.rest[0])
	case digit:
		r.whole = append(r.whole, r.rest[0])
	case r.hasPoint && !r.pastPoint && r.beginsWith("."):
		r.pastPoint = true
	default:
		trails := r.sign == "" && hasDigits() && slices.Contains([]string{"mi", "pl", "sg"}, r.signPattern)
		if !trails || !r.takeSign("+-") {
			r.rest = r.rest[min(1, len(r.rest)):] // PostgreSQL takes a byte here, and not a character.
		}
		return
	}
	if r.skip(); r.sign == "" && hasDigits() && r.signPattern == "s" {
		r.takeSign("+-")
	}
}
