package builtin

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"tidewater/internal/sql/collation"
	"tidewater/internal/sql/types"
)

// Collated returns the function as it works under a collation. key makes a value's sort key, and is nil if
// the order is that of bytes.
func (f *Func) Collated(rules collation.Rules, key func(types.Value) (types.Value, error)) *Func {
	changed := *f
	switch {
	case f.Name == "lower":
		changed.setCode(mapText(rules.Lower))
	case f.Name == "upper":
		changed.setCode(mapText(rules.Upper))
	case f.Name == "initcap":
		changed.setCode(mapText(rules.Title))
	case strings.HasSuffix(f.Name, "~~*"):
		changed.setCode(func(_ Env, s, pattern value) (value, error) {
			matched, err := Like(rules.Lower(s.Text()), rules.Lower(pattern.Text()))
			return types.NewBool(matched == (f.Name == "~~*")), err
		})
		changed.Meter = func(args []value, spend func(int)) value { // which must not give the default's answer
			f.Meter(args, spend)
			return null
		}
	case key != nil && f.Name == "min":
		changed.Aggregate = func() Accumulator { return &keyedExtreme{key: key, direction: -1} }
	case key != nil && f.Name == "max":
		changed.Aggregate = func() Accumulator { return &keyedExtreme{key: key, direction: 1} }
	default:
		return f
	}
	changed.Variant = fmt.Sprint(rules)
	return &changed
}

// IsRegexp reports whether the function searches its first argument for its second, a regular expression.
func (f *Func) IsRegexp() bool { return f.Meter != nil && !strings.Contains(f.Name, "~~") }

var characterClass = regexp.MustCompile(`\\[wWsSdD]|\[:|^\(\?i\)`)

// NeedsUnicode reports whether the result of a function that IsRegexp may depend on the kind or the case of a
// character beyond ASCII.
func (f *Func) NeedsUnicode(args []value) bool {
	if !strings.ContainsFunc(args[0].Text(), func(r rune) bool { return r > unicode.MaxASCII }) {
		return false
	}
	flagsAt := 2
	if f.Name == "regexp_replace" {
		flagsAt = 3
	}
	folds := strings.HasSuffix(f.Name, "*") || strings.Contains(argOr(args, flagsAt, null).Text(), "i")
	return folds || characterClass.MatchString(args[1].Text())
}

// keyedExtreme is min or max by a sort key.
type keyedExtreme struct {
	key           func(value) (value, error)
	direction     int
	best, bestKey value
}

func (x *keyedExtreme) Add(_ Env, args []value) error {
	key, err := x.key(args[0])
	if x.best.IsNull() || x.direction*types.Compare(key, x.bestKey) >= 0 {
		x.best, x.bestKey = args[0], key
	}
	return err
}

func (x *keyedExtreme) Result() (value, error) { return x.best, nil }
