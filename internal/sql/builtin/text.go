package builtin

import (
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// mapText lifts a function of strings.
func mapText(f func(string) string) func(value) value {
	return func(a value) value { return types.NewText(f(a.Text())) }
}

func init() {
	text, n := types.Text, types.Int4

	operators.add("||", text, joining(types.NewText), text, text)
	operators.add("||", text, joinAsText, text, anyNonArray).stable()
	operators.add("||", text, joinAsText, anyNonArray, text).stable()

	const lengths = "length char_length character_length"
	functions.add(lengths, n, func(a value) value { return newInt(utf8.RuneCountInString(a.Text())) }, text)
	functions.add(lengths, n, func(a value) value { return newInt(utf8.RuneCountInString(unpad(a).Text())) }, types.BPChar)
	functions.add("octet_length", n, byteLength, text)
	functions.add("octet_length", n, byteLength, types.BPChar)
	functions.add("bit_length", n, bitLength, text)

	functions.add("lower", text, mapText(strings.ToLower), text)
	functions.add("upper", text, mapText(strings.ToUpper), text)
	functions.add("initcap", text, mapText(initcap), text)
	functions.add("reverse", text, mapText(func(s string) string {
		chars := []rune(s)
		slices.Reverse(chars)
		return string(chars)
	}), text)

	for name, trim := range map[string]func(s, cutset string) string{"btrim": strings.Trim, "ltrim": strings.TrimLeft, "rtrim": strings.TrimRight} {
		functions.addOptional(name, text, func(_ Env, args []value) (value, error) {
			return types.NewText(trim(args[0].Text(), argOr(args, 1, types.NewText(" ")).Text())), nil
		}, 1, text, text)
		functions.addAbsent(name, types.Bytea, types.Bytea)
	}
	functions.addOptional("lpad", text, padder(true), 2, text, n, text)
	functions.addOptional("rpad", text, padder(false), 2, text, n, text)

	functions.addOptional("substring substr", text, substring, 2, text, n, n)
	functions.addOptional("overlay", text, overlay, 3, text, text, n, n)
	functions.add("left", text, func(s, count value) value { return types.NewText(firstChars(s.Text(), count.Int())) }, text, n)
	functions.add("right", text, func(s, count value) value {
		if count.Int() == 0 {
			return types.NewText("")
		}
		return types.NewText(s.Text()[len(firstChars(s.Text(), -count.Int())):])
	}, text, n)
	functions.add("position strpos", n, func(s, part value) value {
		i := indexOf(s.Text(), part.Text())
		if i < 0 {
			return newInt(0)
		}
		return newInt(utf8.RuneCountInString(s.Text()[:i]) + 1)
	}, text, text)
	startsWith := func(s, prefix value) value { return types.NewBool(strings.HasPrefix(s.Text(), prefix.Text())) }
	functions.add("starts_with", types.Bool, startsWith, text, text)
	operators.add("^@", types.Bool, startsWith, text, text)

	functions.add("replace", text, replace, text, text, text)
	functions.add("translate", text, translate, text, text, text)
	functions.add("split_part", text, splitPart, text, text, n)
	functions.add("repeat", text, func(_ Env, s, count value) (value, error) {
		times := max(int(count.Int()), 0)
		if err := checkLen(len(s.Text()) * times); err != nil {
			return null, err
		}
		return types.NewText(strings.Repeat(s.Text(), times)), nil
	}, text, n)

	functions.add("ascii", n, func(s value) value {
		first, size := utf8.DecodeRuneInString(s.Text())
		return newInt(int(first) * min(size, 1))
	}, text)
	functions.add("chr", text, chr, n)
}

func byteLength(a value) value { return newInt(len(a.Text())) }
func bitLength(a value) value  { return newInt(8 * len(a.Text())) }

func joining(wrap func(string) value) binaryCode {
	return func(_ Env, a, b value) (value, error) {
		if err := checkLen(len(a.Text()) + len(b.Text())); err != nil {
			return null, err
		}
		return wrap(governor.Concat(a.Text(), b.Text())), nil
	}
}

// asText returns the explicit cast from t to text, which every type has.
func asText(t typ) unaryCode {
	c, _ := Cast(t, types.Text, Explicit)
	return then(c.Convert, func(_ Env, v value) (value, error) { return v, nil })
}

func joinAsText(args []typ) any {
	left, right, join := asText(args[0]), asText(args[1]), joining(types.NewText)
	return func(env Env, a, b value) (_ value, err error) {
		if a, err = left(env, a); err != nil {
			return null, err
		}
		if b, err = right(env, b); err != nil {
			return null, err
		}
		return join(env, a, b)
	}
}

func initcap(s string) string {
	inWord := false
	return strings.Map(func(r rune) rune {
		if inWord {
			r = unicode.ToLower(r)
		} else {
			r = unicode.ToUpper(r)
		}
		inWord = unicode.IsLetter(r) || unicode.IsDigit(r)
		return r
	}, s)
}

// firstChars returns the first n characters, or for a negative n all but the last -n.
func firstChars(s string, n int64) string {
	if n < 0 {
		n += int64(utf8.RuneCountInString(s))
	}
	return types.FirstChars(s, int(max(n, 0)))
}

// substringBounds turns a start from 1 and an optional length into offsets from 0.
func substringBounds(args []value) (from, to int, err error) {
	start, length := args[1].Int(), argOr(args, 2, newInt(math.MaxUint32)).Int()
	if length < 0 {
		return 0, 0, negativeLength()
	}
	return int(max(start-1, 0)), int(max(start-1+length, 0)), nil
}

func negativeLength() error { return pgerr.New("22011", "negative substring length not allowed") }

func substring(_ Env, args []value) (value, error) {
	from, to, err := substringBounds(args)
	s := types.FirstChars(args[0].Text(), to)
	return types.NewText(s[len(types.FirstChars(s, from)):]), err
}

func overlay(_ Env, args []value) (value, error) {
	s, part, start := args[0].Text(), args[1].Text(), args[2].Int()
	end := start + argOr(args, 3, newInt(utf8.RuneCountInString(part))).Int()
	switch {
	case start <= 0:
		return null, negativeLength()
	case end > math.MaxInt32:
		return null, outOfRange(types.Int4)
	}
	result := firstChars(s, start-1) + part + s[len(firstChars(s, max(end-1, 0))):]
	return types.NewText(result), checkLen(len(result))
}

func padder(left bool) naryCode {
	return func(_ Env, args []value) (value, error) {
		width, fill := int(max(args[1].Int(), 0)), argOr(args, 2, types.NewText(" ")).Text()
		s := types.FirstChars(args[0].Text(), width)
		missing, fillChars := width-utf8.RuneCountInString(s), utf8.RuneCountInString(fill)
		if fill == "" {
			return types.NewText(s), nil
		}
		if err := checkLen(len(s) + missing/fillChars*len(fill)); err != nil {
			return null, err
		}
		padding := strings.Repeat(fill, missing/fillChars) + types.FirstChars(fill, missing%fillChars)
		if left {
			return types.NewText(padding + s), nil
		}
		return types.NewText(s + padding), nil
	}
}

func replace(_ Env, args []value) (value, error) {
	s, from, to := args[0].Text(), args[1].Text(), args[2].Text()
	if from == "" {
		return args[0], nil
	}
	count := countOf(s, from)
	length := len(s) + count*(len(to)-len(from))
	if err := checkLen(length); err != nil || count == 0 {
		return args[0], err
	}
	var out strings.Builder
	out.Grow(length)
	for piece := range separated(s, from) {
		if out.WriteString(piece); count > 0 {
			out.WriteString(to)
			count--
		}
	}
	return types.NewText(out.String()), nil
}

func translate(_ Env, args []value) (value, error) {
	from, to := []rune(args[1].Text()), []rune(args[2].Text())
	table := make(map[rune]rune, len(from))
	for i, r := range slices.Backward(from) {
		table[r] = -1
		if i < len(to) {
			table[r] = to[i]
		}
	}
	return types.NewText(strings.Map(func(r rune) rune {
		if mapped, ok := table[r]; ok {
			return mapped
		}
		return r
	}, args[0].Text())), nil
}

// split is strings.Split, but an empty separator never matches, and the result is bounded.
func split(s, separator string) ([]string, error) {
	if separator == "" {
		return []string{s}, nil
	}
	count := countOf(s, separator)
	if err := checkLen(count * null.Size()); err != nil {
		return nil, err
	}
	return slices.AppendSeq(make([]string, 0, count+1), separated(s, separator)), nil
}

func splitPart(_ Env, args []value) (value, error) {
	n := int(args[2].Int())
	if n == 0 {
		return null, pgerr.New(codeBadParameter, "field position must not be zero")
	}
	parts, err := split(args[0].Text(), args[1].Text())
	if n < 0 {
		n += len(parts) + 1
	}
	if n < 1 || n > len(parts) {
		return types.NewText(""), err
	}
	return types.NewText(parts[n-1]), nil
}

func chr(_ Env, code value) (value, error) {
	switch r := rune(code.Int()); {
	case r < 0:
		return null, pgerr.New(codeBadParameter, "character number must be positive")
	case r == 0:
		return null, pgerr.New(pgerr.LimitExceeded, "null character not permitted")
	case !utf8.ValidRune(r):
		return null, pgerr.New(pgerr.LimitExceeded, "requested character not valid for encoding: %d", r)
	default:
		return types.NewText(string(r)), nil
	}
}
