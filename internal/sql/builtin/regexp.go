package builtin

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/types"
)

// Regular expressions run on Go's engine, which takes linear time whatever a client sends. What
// would need backtracking is unsupported.

func init() {
	text := types.Text
	texts, _ := types.ArrayOf(text)
	for name, flags := range map[string]string{"~": "", "~*": "i"} {
		addMatchers(name, func(s, pattern string) (bool, error) {
			re, err := compile(pattern, flags)
			return err == nil && re.MatchString(s), err
		})
	}
	functions.addOptional("regexp_like", types.Bool, func(_ Env, args []value) (value, error) {
		re, err := compile(args[1].Text(), argOr(args, 2, null).Text())
		return types.NewBool(err == nil && re.MatchString(args[0].Text())), err
	}, 2, text, text, text)
	functions.addOptional("regexp_match", texts, withRegexp(func(re *regexp.Regexp, s string) value {
		if groups := firstMatch(re, s); groups != nil {
			return types.NewArray(groups)
		}
		return null
	}), 2, text, text, text)
	functions.addOptional("regexp_matches", texts, regexpMatches, 2, text, text, text)
	functions.add("substring", text, withRegexp(func(re *regexp.Regexp, s string) value { return argOr(firstMatch(re, s), 0, null) }), text, text)
	functions.addAbsent("substring", text, text, text)
	functions.addOptional("regexp_split_to_array", texts, regexpSplit, 2, text, text, text)
	functions.addOptional("regexp_split_to_table", text, unnested(regexpSplit), 2, text, text, text)
	functions.addOptional("regexp_replace", text, regexpReplace, 3, text, text, text, text)
	functions.addOptional("regexp_replace", typ{}, nil, 4, text, text, text, types.Int4, types.Int4, text)
	functions.addOptional("similar_to_escape", text, similarToRegexp, 1, text, text)
}

const (
	maxPatternBytes = 256 << 10
	// maxRegexpSize bounds the product of a pattern's instructions and groups. A search may have a thread at
	// each instruction, and each thread has the bounds of all groups.
	maxRegexpSize = 1 << 20
	// Only patterns up to maxKeptSize, in instructions and in bytes, are kept for the next call.
	maxKeptSize = 16 << 10
)

var errComplexRegexp = pgerr.New(pgerr.LimitExceeded, "the regular expression is too complex: the limits are %d KiB, "+
	"and %d instructions, counted once for each group", maxPatternBytes>>10, maxRegexpSize)

type compiled struct {
	pattern, flags string
	// further is re as it behaves beyond the start of the text, and size counts its instructions.
	re, further *regexp.Regexp
	size        int
	// unsure says that Go may match another part of a text than PostgreSQL does.
	unsure bool
}

// recentRegexps spares a scan from compiling its pattern for every row.
var recentRegexps [64]atomic.Pointer[compiled]

// unusualSyntax matches each escape and group opening, with a group for those that Go lacks or reads
// differently: back references, word boundaries, and all (?…) but (?:…) and a leading (?i).
var unusualSyntax = regexp.MustCompile(`(?s)^\(\?i\)|\(\?:|(\\[0-9bBceEmMpPQuUyYzZ]|\(\?|\[\[:[<>]:|\[\[[.=])|\\.`)

var lazyQuantifier = regexp.MustCompile(`(?:^|[^\\(])[*+?}]\?`)

func compile(pattern, flags string) (*regexp.Regexp, error) {
	c, err := compilePaying(pattern, flags, func(int) {})
	if err != nil {
		return nil, err
	}
	return c.re, nil
}

func compilePaying(pattern, flags string, spend func(int)) (*compiled, error) {
	slot := &recentRegexps[xxhash.Sum64String(pattern)%uint64(len(recentRegexps))]
	if recent := slot.Load(); recent != nil && recent.pattern == pattern && recent.flags == flags {
		return recent, nil
	}
	if len(pattern)+len(flags) > maxPatternBytes {
		return nil, errComplexRegexp
	}
	spend(parseStep * len(pattern))
	pattern, flags = strings.Clone(pattern), strings.Clone(flags)
	prefix := "(?s)"
	for _, flag := range flags {
		switch {
		case flag == 'i' || flag == 'c':
			prefix = map[rune]string{'i': "(?is)", 'c': "(?s)"}[flag]
		case strings.ContainsRune("bemnpqstwx", flag):
			return nil, pgerr.New(pgerr.NotSupported, "the regular expression option %q is not supported", string(flag))
		default:
			return nil, pgerr.New(codeBadParameter, "invalid regular expression option: %q", string(flag))
		}
	}
	for _, match := range unusualSyntax.FindAllStringSubmatch(pattern, -1) {
		if match[1] != "" {
			return nil, pgerr.New(pgerr.NotSupported, "%s in a regular expression is not supported", match[1])
		}
	}
	// Alone first, since after the prefix a leading * would have something to repeat.
	if _, err := syntax.Parse(pattern, syntax.Perl); err != nil {
		reason := err.Error()
		if parseErr, ok := errors.AsType[*syntax.Error](err); ok {
			reason = parseErr.Code.String()
		}
		return nil, pgerr.New("2201B", "invalid regular expression: %s", reason)
	}
	c := &compiled{pattern: pattern, flags: flags}
	tree, err := syntax.Parse(prefix+pattern, syntax.Perl)
	if err == nil {
		c.size = instructions(tree)
		if c.size*(1+tree.MaxCap()) > maxRegexpSize {
			return nil, errComplexRegexp
		}
		spend(compileStep * c.size)
		c.further, err = beyondStart(tree)
	}
	if err == nil {
		c.re, err = regexp.Compile(prefix + pattern)
	}
	if err != nil {
		return nil, pgerr.New("2201B", "invalid regular expression: %v", err)
	}
	if !lazyQuantifier.MatchString(pattern) {
		c.re.Longest()
		c.further.Longest()
	} else {
		c.unsure = !lazyAlike(tree)
	}
	if max(c.size, len(pattern)) <= maxKeptSize {
		slot.Store(c)
	}
	return c, nil
}

// compileToLocate is compile for a function that shows what has matched, and not only whether.
func compileToLocate(pattern, flags string) (*regexp.Regexp, error) {
	c, err := compilePaying(pattern, flags, func(int) {})
	if err != nil {
		return nil, err
	}
	if c.unsure {
		return nil, pgerr.New(pgerr.NotSupported, "this mix of non-greedy quantifiers with others in a regular expression is not supported")
	}
	return c.re, nil
}

// lazyAlike reports whether a pattern with non-greedy quantifiers matches the same in Go as in PostgreSQL.
// Go lets each quantifier choose in turn. PostgreSQL first settles the whole match, by the first quantifier.
// They agree if that leaves no choice, or if all want the least, and each repeats a single character.
func lazyAlike(tree *syntax.Regexp) bool {
	anchored := tree.Op == syntax.OpConcat && tree.Sub[len(tree.Sub)-1].Op == syntax.OpEndText
	var alike func(re *syntax.Regexp) bool
	alike = func(re *syntax.Regexp) bool {
		switch re.Op {
		case syntax.OpAlternate:
			return false
		case syntax.OpStar, syntax.OpPlus, syntax.OpQuest, syntax.OpRepeat:
			lazy, fixed := re.Flags&syntax.NonGreedy != 0, re.Op == syntax.OpRepeat && re.Min == re.Max
			single := len(re.Sub[0].Sub) == 0 && (re.Sub[0].Op != syntax.OpLiteral || len(re.Sub[0].Rune) == 1)
			return single && (lazy != fixed || anchored && !lazy)
		}
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !alike(sub) })
	}
	return alike(tree)
}

// withRegexp lifts a function of a string, a pattern and optional flags.
func withRegexp(f func(re *regexp.Regexp, s string) value) naryCode {
	return func(_ Env, args []value) (value, error) {
		re, err := compileToLocate(args[1].Text(), argOr(args, 2, null).Text())
		if err != nil {
			return null, err
		}
		return f(re, args[0].Text()), nil
	}
}

// firstMatch returns the groups, or the whole match if the pattern has none.
func firstMatch(re *regexp.Regexp, s string) []value {
	return groupsOf(re, s, re.FindStringSubmatchIndex(s))
}

func groupsOf(re *regexp.Regexp, s string, bounds []int) (groups []value) {
	for i := min(2, 2*re.NumSubexp()); i < len(bounds); i += 2 {
		groups = append(groups, null)
		if bounds[i] >= 0 {
			groups[len(groups)-1] = types.NewText(s[bounds[i]:bounds[i+1]])
		}
	}
	return groups
}

// maxMatches returns how many matches there is memory for, given the groups that are kept of each.
func maxMatches(groups int) int { return types.MaxSize / 2 / (48 + 16*groups) }

var errManyMatches = pgerr.New(pgerr.LimitExceeded, "the matches of a regular expression would take more than the limit of %d MiB", types.MaxSize/2>>20)

// findAll returns the bounds of the first match and its groups, or of all if limit is -1.
func findAll(re *regexp.Regexp, s string, limit int) ([][]int, error) {
	most := maxMatches(re.NumSubexp())
	if limit < 0 {
		limit = most + 1
	}
	matches := re.FindAllStringSubmatchIndex(s, limit)
	if len(matches) > most {
		return nil, errManyMatches
	}
	return matches, nil
}

func regexpSplit(_ Env, args []value) (value, error) {
	re, err := compile(args[1].Text(), argOr(args, 2, null).Text())
	if err != nil {
		return null, err
	}
	if args[0].Text() == "" {
		return textArray([]string{""}), nil
	}
	most := maxMatches(re.NumSubexp())
	parts := re.Split(args[0].Text(), most+1)
	if len(parts) >= most {
		return null, errManyMatches
	}
	return textArray(parts), nil
}

// compileGlobal is compile for a function that takes the flag g. limit is how many matches it wants, or -1.
func compileGlobal(pattern, flags string) (re *regexp.Regexp, limit int, err error) {
	limit = 1
	if strings.Contains(flags, "g") {
		limit = -1
	}
	re, err = compileToLocate(pattern, strings.ReplaceAll(flags, "g", ""))
	return re, limit, err
}

func regexpMatches(_ Env, args []value, emit func(value) error) error {
	re, limit, err := compileGlobal(args[1].Text(), argOr(args, 2, null).Text())
	if err != nil {
		return err
	}
	s := args[0].Text()
	matches, err := findAll(re, s, limit)
	if err != nil {
		return err
	}
	return emitAll(matches, func(bounds []int) value { return types.NewArray(groupsOf(re, s, bounds)) }, emit)
}

var replacementSyntax = strings.NewReplacer(`$`, `$$`, `\\`, `\`, `\&`, `${0}`, `\1`, `${1}`, `\2`, `${2}`, `\3`, `${3}`,
	`\4`, `${4}`, `\5`, `${5}`, `\6`, `${6}`, `\7`, `${7}`, `\8`, `${8}`, `\9`, `${9}`)

func regexpReplace(_ Env, args []value) (value, error) {
	s := args[0].Text()
	re, limit, err := compileGlobal(args[1].Text(), argOr(args, 3, null).Text())
	if err != nil {
		return null, err
	}
	template := replacementSyntax.Replace(args[2].Text())
	references := strings.Count(template, "${")
	matches, err := findAll(re, s, limit)
	if err != nil {
		return null, err
	}
	var out []byte
	done := 0
	for _, match := range matches {
		if err := checkLen(len(out) + len(template) + references*(match[1]-match[0])); err != nil {
			return null, err
		}
		out, done = re.ExpandString(append(out, s[done:match[0]]...), template, s, match), match[1]
	}
	return types.NewText(string(out) + s[done:]), nil
}

// similarToRegexp rewrites the pattern of SIMILAR TO.
func similarToRegexp(_ Env, args []value) (value, error) {
	escape := argOr(args, 1, types.NewText(`\`)).Text()
	var out strings.Builder
	escaped, inBrackets := false, false
	for _, r := range args[0].Text() {
		c := string(r)
		switch rewritten, special := similarSyntax[r]; {
		case escaped:
			c, escaped = `\`+c, false
		case c == escape:
			c, escaped = "", true
		case special && (!inBrackets || r == '\\'):
			c = rewritten
		default:
			inBrackets = r == '[' || inBrackets && r != ']'
		}
		out.WriteString(c)
	}
	return types.NewText("^(?:" + out.String() + ")$"), checkEscape(escape)
}

var similarSyntax = map[rune]string{'%': ".*", '_': ".", '(': "(?:", '\\': `\\`, '.': `\.`, '^': `\^`, '$': `\$`}
