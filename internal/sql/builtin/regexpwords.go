package builtin

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Go's words are of ASCII alone, and it cannot tell their start from their end. So a pattern with a word boundary is
// only parsed by Go, and is searched for by division.run, which takes linear time too.

// wordBoundaries has what Go is given for each. The anchors of lines stand in for two, since no supported pattern has those.
var wordBoundaries = map[string]string{`\y`: `\b`, `\Y`: `\B`, `\m`: `(?m:^)`, `\M`: `(?m:$)`, `[[:<:]]`: `(?m:^)`, `[[:>:]]`: `(?m:$)`}

func hasWordBoundary(pattern string) bool {
	return strings.ContainsAny(pattern, `\[`) &&
		slices.ContainsFunc(patternToken.FindAllString(pattern, -1), func(token string) bool { return wordBoundaries[token] != "" })
}

func beginsWithQuantifier(rest string) bool {
	return rest != "" && strings.Contains("*+?", rest[:1]) || len(rest) > 1 && rest[0] == '{' && rest[1] >= '0' && rest[1] <= '9'
}

// holds reports whether an anchor or a word boundary is at a place in the text.
func (d *division) holds(anchor syntax.EmptyOp, at int) bool {
	switch anchor {
	case syntax.EmptyBeginText:
		return at == 0
	case syntax.EmptyEndText:
		return at == len(d.text)
	}
	inWord := func(r rune, _ int) bool { return isWord(r) && (!d.ascii || r <= unicode.MaxASCII) }
	before, after := inWord(utf8.DecodeLastRuneInString(d.text[:at])), inWord(utf8.DecodeRuneInString(d.text[at:]))
	switch anchor {
	case syntax.EmptyBeginLine:
		return !before && after
	case syntax.EmptyEndLine:
		return before && !after
	}
	return (before != after) == (anchor == syntax.EmptyWordBoundary)
}

// searchByWords is find for a pattern with a word boundary, except that it leaves the groups unset.
func (c *compiled) searchByWords(s string, from int, spend func(int)) (bounds []int) {
	d := division{text: s, ascii: c.ascii, spend: spend}
	d.run(c.byWords, from, len(s), true, func(start, end int) {
		if bounds == nil {
			bounds = slices.Repeat([]int{-1}, 2+2*c.re.NumSubexp())
		}
		bounds[0], bounds[1] = start, end
	})
	return bounds
}
