package builtin

import (
	"slices"
	"strings"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// asciiMark begins a regular expression whose classes and cases are those of ASCII. No text can hold it.
const asciiMark = "\x00"

// InASCII returns a function or an operator as it works under the collation "C", which knows no other letters. Most do not care.
func InASCII(f *Func) *Func {
	name, negated := strings.CutPrefix(f.Name, "!")
	if len(f.Args) == 0 || f.Args[0].Category() != 'S' {
		return f
	}
	changed := *f
	switch {
	case asciiCases[name] != nil:
		changed.setCode(mapText(asciiCases[name]))
	case name == "~~*":
		changed = likeAfter(lowerASCII, f, negated)
	case f.takesRegexp():
		changed = f.withArguments(func(args []value) error {
			args[1] = types.NewText(asciiMark + args[1].Text())
			return nil
		})
	default:
		return f
	}
	changed.Name = f.Name + " in ASCII" // so that no index or filter of the plain one serves for it
	return &changed
}

// likeAfter returns ILIKE as LIKE of what lower makes of its operands.
func likeAfter(lower func(string) string, f *Func, negated bool) Func {
	like := fail.Must(Operator(map[bool]string{false: "~~", true: "!~~"}[negated], f.Args[0], f.Args[1]))
	return like.withArguments(func(args []value) error {
		args[0], args[1] = types.NewText(lower(args[0].Text())), types.NewText(lower(args[1].Text()))
		return nil
	})
}

func (f *Func) takesRegexp() bool {
	name := strings.TrimPrefix(f.Name, "!")
	return len(f.Args) > 1 && f.Args[1] == types.Text && (name == "~" || name == "~*" || name == "substring" || strings.HasPrefix(name, "regexp_"))
}

// withArguments returns a strict function that is f of edited arguments, unless edit refuses them.
func (f *Func) withArguments(edit func(args []value) error) Func {
	changed := *f
	changed.Unary, changed.Binary = nil, nil
	if f.Call != nil {
		changed.Call = func(env Env, args []value) (value, error) {
			args = slices.Clone(args)
			if err := edit(args); err != nil {
				return null, err
			}
			return f.Call(env, args)
		}
	}
	if f.Rows != nil {
		changed.Rows = func(env Env, args []value, emit func(value) error) error {
			args = slices.Clone(args)
			if err := edit(args); err != nil {
				return err
			}
			return f.Rows(env, args, emit)
		}
	}
	if f.Meter != nil {
		changed.Meter = func(args []value, spend func(int)) value {
			if args = slices.Clone(args); edit(args) != nil {
				return null // The call meets the same error.
			}
			return f.Meter(args, spend)
		}
	}
	return changed
}

var asciiCases = map[string]func(string) string{
	"lower": lowerASCII,
	"upper": func(s string) string { return mapASCII(s, strings.ToUpper) },
	// Any other character ends a word.
	"initcap": func(s string) string { return mapASCII(s, initcap) },
}

func lowerASCII(s string) string { return mapASCII(s, strings.ToLower) }

// mapASCII applies f to each run of ASCII.
func mapASCII(s string, f func(string) string) string {
	var out strings.Builder
	for start, end := 0, 0; start < len(s); start = end {
		plain := s[start] < 0x80
		for end < len(s) && s[end] < 0x80 == plain {
			end++
		}
		if plain {
			out.WriteString(f(s[start:end]))
		} else {
			out.WriteString(s[start:end])
		}
	}
	return out.String()
}
