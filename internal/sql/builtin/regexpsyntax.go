package builtin

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"sort"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// Go reads most of PostgreSQL's patterns as they are. But its classes know only ASCII, so those are spelled out.

// patternToken matches a bracket expression or its like for a word boundary, an escape or a caret.
var patternToken = regexp.MustCompile(`(?s)\[\[:[<>]:\]\]|\[\^?\]?(?:\[:[a-z]*:\]|\\.|[^\]])*\]|\\x[[:xdigit:]]+|\\.|\^`)

// foldedToken also matches the characters that may have more than two forms.
var foldedToken = regexp.MustCompile(patternToken.String() + `|[kKsS[:^ascii:]]`)

// bracketToken matches a class or an escape within a bracket expression.
var bracketToken = regexp.MustCompile(`(?s)\[:[a-z]*:\]|\\x[[:xdigit:]]+|\\.`)

const (
	// nothing matches no text.
	nothing = `[^\x00-\x{10FFFF}]`
	// maxSpelledBytes bounds a pattern in Go's syntax, where a class takes up to 6 KiB.
	maxSpelledBytes = 1 << 20
	// The other case of a range's characters is found one by one, each with foldStep of work. maxFolded bounds them.
	foldStep, maxFolded = 64, 4 << 20
	// lastCased is beyond all characters that have a case.
	lastCased = 0x1ffff
)

// spellOut returns a pattern in Go's syntax. further is the same for the rest of a text, where ^ does not match.
// With ascii, no other character is a letter or has a case.
func spellOut(pattern string, fold, ascii bool, spend func(int)) (whole, further string, err error) {
	var all, rest strings.Builder
	done, folded, tokens := 0, 0, patternToken
	if fold {
		tokens = foldedToken
	}
	for _, at := range tokens.FindAllStringIndex(pattern, -1) {
		token := pattern[at[0]:at[1]]
		if token[0] == '[' && fold {
			width := widthOf(token)
			if folded += width; folded > maxFolded {
				return "", "", errComplexRegexp
			}
			spend(foldStep * width)
		}
		if boundary := wordBoundaries[token]; boundary != "" {
			if token = boundary; beginsWithQuantifier(pattern[at[1]:]) {
				return "", "", pgerr.New("2201B", "invalid regular expression: quantifier operand invalid")
			}
		} else if token[0] == '[' {
			token = spellBrackets(token, fold, ascii)
		} else if escapedClasses[token] != "" {
			token = spellBrackets("["+token+"]", fold, ascii)
		} else if r := characterOf(token); fold && (foldsFurther(r) || ascii && r > unicode.MaxASCII) {
			token = "(?-i:[" + string(caseAdder(ascii)(nil, r, r)) + "])"
		} else {
			token = spellEscape(token)
		}
		if all.Len()+len(token) > maxSpelledBytes {
			return "", "", errComplexRegexp
		}
		spend(parseStep * len(token))
		all.WriteString(pattern[done:at[0]] + token)
		if token == "^" || token == `\A` {
			token = nothing
		}
		rest.WriteString(pattern[done:at[0]] + token)
		done = at[1]
	}
	return all.String() + pattern[done:], rest.String() + pattern[done:], nil
}

// widthOf returns at least how many characters of a bracket expression's ranges may have a case. It goes by
// whatever follows each hyphen, and takes a hexadecimal escape for the last character of all.
func widthOf(token string) (width int) {
	for _, rest := range strings.Split(token, "-")[1:] {
		last, _ := utf8.DecodeRuneInString(strings.TrimPrefix(rest, `\`))
		if strings.HasPrefix(rest, `\x`) {
			last = lastCased
		}
		width += int(min(last, lastCased))
	}
	return width
}

// characterOf returns the character of a hexadecimal escape, or else the token's first.
func characterOf(token string) rune {
	if digits, isHex := strings.CutPrefix(token, `\x`); isHex {
		code, _ := strconv.ParseInt(digits, 16, 32)
		return rune(code)
	}
	r, _ := utf8.DecodeRuneInString(token)
	return r
}

// foldsFurther reports whether Go would ignore a character's case in another way than PostgreSQL. Go takes all the
// forms of a letter alike, such as σ and ς. PostgreSQL adds only its upper and its lower case.
func foldsFurther(r rune) bool {
	other := unicode.SimpleFold(r)
	return unicode.SimpleFold(other) != r || other != unicode.ToLower(r)+unicode.ToUpper(r)-r
}

// caseAdder returns appendCases, or its like for the letters of ASCII alone.
func caseAdder(ascii bool) func(out []byte, low, high rune) []byte {
	if !ascii {
		return appendCases
	}
	return func(out []byte, low, high rune) []byte {
		if low <= unicode.MaxASCII {
			out = appendCases(out, low, min(high, unicode.MaxASCII))
		}
		return appendRange(out, low, high)
	}
}

// appendCases is appendRange that adds the upper and the lower case of each character.
func appendCases(out []byte, low, high rune) []byte {
	out = appendRange(out, low, high)
	if low <= 'A' && high >= lastCased {
		return out
	}
	first := sort.Search(len(unicode.CaseRanges), func(i int) bool { return rune(unicode.CaseRanges[i].Hi) >= low })
	for _, cased := range unicode.CaseRanges[first:] {
		if rune(cased.Lo) > high {
			break
		}
		for r := max(low, rune(cased.Lo)); r <= min(high, rune(cased.Hi)); r++ {
			for _, other := range [...]rune{unicode.ToLower(r), unicode.ToUpper(r)} {
				if other < low || other > high {
					out = utf8.AppendRune(out, other)
				}
			}
		}
	}
	return out
}

// spellEscape has a hexadecimal escape take all its digits, where Go would take two.
func spellEscape(token string) string {
	if digits, isHex := strings.CutPrefix(token, `\x`); isHex && digits != "" {
		return `\x{` + digits + "}"
	}
	return token
}

var escapedClasses = map[string]string{`\w`: "[:word:]", `\W`: "[:^word:]", `\s`: "[:space:]", `\S`: "[:^space:]"}

// spellBrackets spells out a bracket expression that has a class, or whose case is ignored. A mistake in it is left for Go to find.
func spellBrackets(token string, fold, ascii bool) string {
	var classes strings.Builder
	spelled := map[string]bool{}
	token = bracketToken.ReplaceAllStringFunc(token, func(part string) string {
		name := part
		if escapedClasses[part] != "" {
			name = escapedClasses[part]
		} else if fold && (part == "[:upper:]" || part == "[:lower:]") {
			name = "[:alpha:]"
		}
		members := classMembers[name]
		if members == nil {
			return spellEscape(part)
		}
		if !spelled[name] {
			spelled[name] = true
			classes.WriteString(members(ascii))
		}
		return `\P{Any}` // which has no member
	})
	if classes.Len() == 0 && !fold {
		return token
	}
	// A class has both cases already, and Go would take milliseconds to find that out.
	members, negated := strings.CutPrefix(token[1:], "^")
	add := appendRange
	if fold {
		add = caseAdder(ascii)
	}
	if strings.HasPrefix(members, "^") {
		members = `\` + members
	}
	others, err := syntax.Parse("["+members, syntax.Perl)
	if err != nil {
		return token
	}
	if negated {
		return "(?-i:[^" + rangesOf(others, add) + classes.String() + "])"
	}
	return "(?-i:[" + rangesOf(others, add) + classes.String() + "])"
}

// rangesOf returns the members of a bracket expression that Go has parsed, and perhaps taken for something simpler.
func rangesOf(class *syntax.Regexp, add func(out []byte, low, high rune) []byte) string {
	var out []byte
	switch class.Op {
	case syntax.OpAnyChar:
		out = appendRange(out, 0, unicode.MaxRune)
	case syntax.OpAnyCharNotNL:
		out = appendRange(appendRange(out, 0, '\n'-1), '\n'+1, unicode.MaxRune)
	case syntax.OpLiteral:
		out = add(out, class.Rune[0], class.Rune[0])
		if other := unicode.SimpleFold(class.Rune[0]); class.Flags&syntax.FoldCase != 0 {
			out = appendRange(out, other, other)
		}
	case syntax.OpCharClass:
		for i := 0; i < len(class.Rune); i += 2 {
			out = add(out, class.Rune[i], class.Rune[i+1])
		}
	}
	return string(out)
}

func appendRange(out []byte, low, high rune) []byte {
	end := func(r rune) string {
		if r < unicode.MaxASCII || unicode.Is(unicode.Cs, r) {
			return fmt.Sprintf(`\x{%x}`, r)
		}
		return string(r)
	}
	return append(out, end(low)+"-"+end(high)...)
}

// classMembers has the classes that differ from Go's, as the locale C.UTF-8 defines them.
var classMembers = map[string]func(ascii bool) string{
	"[:alpha:]": members(isAlpha),
	"[:alnum:]": members(isAlnum),
	"[:word:]":  members(isWord),
	"[:^word:]": nonmembers(isWord),
	"[:upper:]": members(func(r rune) bool {
		return unicode.ToLower(r) != r || unicode.In(r, unicode.Lu, unicode.Other_Uppercase)
	}),
	"[:lower:]": members(func(r rune) bool {
		return unicode.ToUpper(r) != r || unicode.In(r, unicode.Ll, unicode.Other_Lowercase)
	}),
	"[:space:]":  members(isSpace),
	"[:^space:]": nonmembers(isSpace),
	"[:cntrl:]":  members(unicode.IsControl),
	"[:print:]":  members(isPrint),
	"[:graph:]":  members(func(r rune) bool { return isPrint(r) && !isSpace(r) }),
	"[:punct:]":  members(func(r rune) bool { return isPrint(r) && !isSpace(r) && !isAlnum(r) }),
}

// The digits of other scripts count as letters, since only ASCII's may be digits.
func isAlpha(r rune) bool {
	return unicode.In(r, unicode.L, unicode.Nl, unicode.Other_Alphabetic) || r > unicode.MaxASCII && unicode.IsDigit(r)
}

func isAlnum(r rune) bool { return isAlpha(r) || unicode.IsDigit(r) }

func isWord(r rune) bool { return isAlnum(r) || r == '_' }

// A space that does not break is no space.
func isSpace(r rune) bool {
	return unicode.IsSpace(r) && !strings.ContainsRune("\u0085\u00a0\u2007\u202f", r)
}

func isPrint(r rune) bool { return unicode.IsGraphic(r) || unicode.In(r, unicode.Cf, unicode.Co) }

// members returns a function that gives the characters which pass a test, as they stand in brackets. nonmembers gives the rest.
func members(has func(rune) bool) func(ascii bool) string    { return classOf(has, true) }
func nonmembers(has func(rune) bool) func(ascii bool) string { return classOf(has, false) }

func classOf(has func(rune) bool, wanted bool) func(ascii bool) string {
	forms := map[bool]func() string{
		false: ranges(func(r rune) bool { return has(r) == wanted }),
		true:  ranges(func(r rune) bool { return (r <= unicode.MaxASCII && has(r)) == wanted }),
	}
	return func(ascii bool) string { return forms[ascii]() }
}

func ranges(has func(rune) bool) func() string {
	return sync.OnceValue(func() string {
		var out []byte
		for low := rune(0); low <= unicode.MaxRune; low++ {
			high := low
			for high <= unicode.MaxRune && has(high) {
				high++
			}
			if high > low {
				out, low = appendRange(out, low, high-1), high
			}
		}
		return string(out)
	})
}

// similarToRegexp rewrites the pattern of SIMILAR TO.
func similarToRegexp(_ Env, args []value) (value, error) {
	escape := argOr(args, 1, types.NewText(`\`)).Text()
	var out strings.Builder
	var in brackets
	escaped, separators := false, []string{"){1,1}?(", "){1,1}(?:"}
	for _, r := range args[0].Text() {
		c := string(r)
		switch rewritten, special := similarSyntax[r]; {
		case escaped && r == '"' && in.depth == 0: // It sets off the part that substring would give.
			if len(separators) == 0 {
				return null, pgerr.New("2200C", "SQL regular expression may not contain more than two escape-double-quote separators")
			}
			c, escaped, separators = separators[0], false, separators[1:]
		case escaped:
			c, escaped, in.filled = `\`+c, false, true
		case c == escape:
			c, escaped = "", true
		case in.depth > 0 || r == '[':
			if in.take(r); r == '\\' {
				c = rewritten
			}
		case special:
			c = rewritten
		}
		out.WriteString(c)
	}
	return types.NewText("^(?:" + out.String() + ")$"), checkEscape(escape)
}

var similarSyntax = map[rune]string{'%': ".*", '_': ".", '(': "(?:", '\\': `\\`, '.': `\.`, '^': `\^`, '$': `\$`}

// brackets follows a bracket expression, in which a class has brackets of its own.
type brackets struct {
	depth int
	// Until it is filled, a closing bracket is a member, and a caret may negate it.
	negated, filled bool
}

func (b *brackets) take(r rune) {
	switch {
	case b.depth == 0:
		*b = brackets{depth: 1}
	case r == ']' && b.filled:
		b.depth--
	case r == '[':
		b.depth, b.filled = b.depth+1, true
	case r == '^' && !b.negated && !b.filled:
		b.negated = true
	default:
		b.filled = true
	}
}
