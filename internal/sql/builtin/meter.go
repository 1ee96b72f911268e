package builtin

import (
	"io"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"tidewater/internal/sql/types"
)

// Matching a pattern usually takes a few steps for each byte of text, and at worst as many as the pattern
// is long, or the text itself. No estimate serves both. So a match that could be dear is rehearsed,
// paying as it goes, and whoever is paid can stop it.

const (
	// These are the work of one turn of LIKE's loop, of parsing one byte of a regular expression, and of
	// compiling and of running one of its instructions.
	likeStep, parseStep, compileStep, regexpStep = 8, 256, 256, 16
	// A call that cannot take more than smallWork is not rehearsed. Nor is a single search that cannot
	// take more than payableWork, since that seldom overestimates by much.
	smallWork, payableWork = 1 << 11, 1 << 26
	// smallSearches is as much for a series of searches, which hardly ever comes near its worst.
	smallSearches = 1 << 16
)

// meterOf returns Func.Meter for a resolved call.
func meterOf(f *Func) func(args []value, spend func(int)) value {
	// test turns the outcome of a rehearsal into an operator's result.
	test := func(matched value) value {
		if matched.IsNull() || f.Name[0] != '!' {
			return matched
		}
		return types.NewBool(!matched.Bool())
	}
	rehearse := func(flagsAt int, more string) func([]value, func(int)) value {
		return func(args []value, spend func(int)) value {
			flags := argOr(args, flagsAt, null).Text() + more
			if meterRegexp(args, flags, spend); f.Name != "regexp_like" {
				meterGroups(args, flags, spend)
			}
			return null
		}
	}
	switch name := strings.TrimPrefix(f.Name, "!"); name {
	case "~~", "~~*":
		return func(args []value, spend func(int)) value { return test(meterLike(args, name == "~~*", spend)) }
	case "~", "~*":
		flags := ""
		if name == "~*" {
			flags = "i"
		}
		if len(f.Args) == 2 { // With one argument, ~ inverts bits.
			return func(args []value, spend func(int)) value { return test(meterRegexp(args, flags, spend)) }
		}
	case "regexp_like", "regexp_match", "regexp_matches", "substring":
		if f.Args[1] == types.Text {
			return rehearse(2, "")
		}
	case "regexp_split_to_array", "regexp_split_to_table":
		return rehearse(2, "g")
	case "regexp_replace":
		return rehearse(3, "")
	}
	return nil
}

// meterLike returns whether the pattern matches, or NULL if that is left to the call, as any error is.
func meterLike(args []value, fold bool, spend func(int)) value {
	s, pattern := args[0].Text(), args[1].Text()
	if likeStep*len(s)*len(pattern) <= smallWork {
		return null
	}
	if fold {
		s, pattern = strings.ToLower(s), strings.ToLower(pattern)
	}
	matched, err := like(s, pattern, spend)
	if err != nil {
		return null
	}
	return types.NewBool(matched)
}

// meterRegexp is like meterLike. With the flag g its result means nothing.
func meterRegexp(args []value, flags string, spend func(int)) value {
	s, global := args[0].Text(), strings.Contains(flags, "g")
	c, err := compilePaying(args[1].Text(), strings.ReplaceAll(flags, "g", ""), spend)
	if err != nil {
		return null
	}
	step := regexpStep * c.size
	if once := step * len(s); once <= payableWork && (!global || once*len(s) <= smallSearches) {
		spend(once)
		return null
	}
	if c.byWords != nil && global {
		_, _ = c.findAll(s, true, spend) // The call meets the same error.
		return null
	} else if c.byWords != nil {
		return types.NewBool(c.searchByWords(s, 0, spend) != nil)
	}
	// A search may read far beyond the match that it settles for, and the next one reads that again.
	for re := c.re; ; re = c.further {
		match := re.FindReaderIndex(&payingReader{s, step, spend})
		if match == nil || !global || match[1] == len(s) {
			return types.NewBool(match != nil)
		}
		_, first := utf8.DecodeRuneInString(s)
		s = s[max(match[1], first):]
	}
}

// meterGroups pays for dividing the matches, whose search meterRegexp has paid for.
func meterGroups(args []value, flags string, spend func(int)) {
	if c, err := compilePaying(args[1].Text(), strings.ReplaceAll(flags, "g", ""), spend); err == nil && c.divided != nil {
		_, _ = c.findAll(args[0].Text(), strings.Contains(flags, "g"), spend) // The call meets the same error.
	}
}

type payingReader struct {
	rest  string
	step  int
	spend func(int)
}

func (r *payingReader) ReadRune() (rune, int, error) {
	if r.rest == "" {
		return 0, 0, io.EOF
	}
	r.spend(max(r.step, TickWork))
	c, size := utf8.DecodeRuneInString(r.rest)
	r.rest = r.rest[size:]
	return c, size, nil
}

// instructions returns about how many a regular expression compiles to.
func instructions(re *syntax.Regexp) int {
	size := 1
	if re.Op == syntax.OpLiteral {
		size = len(re.Rune)
	}
	for _, sub := range re.Sub {
		size += instructions(sub)
	}
	return size * max(re.Min, re.Max, 1)
}
