package builtin

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// Regular expressions run on Go's engine, which takes linear time whatever a client sends. What
// would need backtracking is unsupported.

func init() {
	text := types.Text
	texts, _ := types.ArrayOf(text)
	for name, flags := range map[string]string{"~": "", "~*": "i"} {
		addMatchers(name, func(s, pattern string) (bool, error) {
			c, err := compile(pattern, flags)
			return err == nil && c.matches(s), err
		})
	}
	functions.addOptional("regexp_like", types.Bool, func(_ Env, args []value) (value, error) {
		c, err := compile(args[1].Text(), argOr(args, 2, null).Text())
		return types.NewBool(err == nil && c.matches(args[0].Text())), err
	}, 2, text, text, text)
	functions.addOptional("regexp_match", texts, withGroups(func(groups []value) value { return types.NewArray(groups) }), 2, text, text, text)
	functions.addOptional("regexp_matches", texts, regexpMatches, 2, text, text, text)
	functions.add("substring", text, withGroups(func(groups []value) value { return groups[0] }), text, text)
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
	// Only patterns up to maxKeptSize, in instructions and in bytes, are kept for the next call. Their classes
	// may take 16 times as much.
	maxKeptSize = 16 << 10
)

var errComplexRegexp = pgerr.New(pgerr.LimitExceeded, "the regular expression is too complex: the limits are %d KiB, "+
	"about 200 classes of letters, about 30 wide ranges whose case is ignored, and %d instructions, counted once for each group", maxPatternBytes>>10, maxRegexpSize)

type compiled struct {
	pattern, flags string
	// further is re as it behaves beyond the start of the text, and size counts its instructions.
	re, further *regexp.Regexp
	size        int
	// unsure says that Go may match another part of a text than PostgreSQL does.
	unsure bool
	// divided is set if Go may find other groups in a match: see regexpgroups.go.
	divided *syntax.Regexp
	// byWords is set if Go cannot search for it: see regexpwords.go. ascii says that no other character is a letter.
	byWords *syntax.Prog
	ascii   bool
}

// recentRegexps spares a scan from compiling its pattern for every row.
var recentRegexps [64]atomic.Pointer[compiled]

// unusualSyntax matches each escape and group opening, with a group for those that Go lacks or reads
// differently: back references, and all (?…) but (?:…) and a leading (?i).
var unusualSyntax = regexp.MustCompile(`(?s)^\(\?i\)|\(\?:|(\\[0-9bBceEpPQuUzZ]|\(\?|\[\[[.=])|\\.`)

// unpaid is for a call, whose Meter has paid for it.
func unpaid(int) {}

func compile(pattern, flags string) (*compiled, error) { return compilePaying(pattern, flags, unpaid) }

func (c *compiled) matches(s string) bool {
	if c.byWords != nil {
		return c.searchByWords(s, 0, unpaid) != nil
	}
	return c.re.MatchString(s)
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
	written, ascii := strings.CutPrefix(pattern, asciiMark)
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
	for _, match := range unusualSyntax.FindAllStringSubmatch(written, -1) {
		if match[1] != "" {
			return nil, pgerr.New(pgerr.NotSupported, "%s in a regular expression is not supported", match[1])
		}
	}
	whole, further, err := spellOut(written, prefix == "(?is)" || strings.HasPrefix(written, "(?i)"), ascii, spend)
	if err != nil {
		return nil, err
	}
	// Alone first, since after the prefix a leading * would have something to repeat.
	if _, err := syntax.Parse(whole, syntax.Perl); err != nil {
		reason := err.Error()
		if parseErr, ok := errors.AsType[*syntax.Error](err); ok {
			reason = parseErr.Code.String()
		}
		return nil, pgerr.New("2201B", "invalid regular expression: %s", reason)
	}
	c := &compiled{pattern: pattern, flags: flags, ascii: ascii}
	tree, err := syntax.Parse(prefix+whole, syntax.Perl)
	if err == nil {
		c.size = instructions(tree)
		if c.size*(1+tree.MaxCap()) > maxRegexpSize {
			return nil, errComplexRegexp
		}
		spend(compileStep * c.size)
		c.further, err = regexp.Compile(prefix + further)
	}
	if err == nil {
		c.re, err = regexp.Compile(prefix + whole)
	}
	if err != nil {
		return nil, pgerr.New("2201B", "invalid regular expression: %v", err)
	}
	if hasWordBoundary(written) {
		c.byWords, _ = syntax.Compile(tree.Simplify()) // which never fails
	}
	if hasPart(tree, func(re *syntax.Regexp) bool { return repeats(re) && re.Flags&syntax.NonGreedy != 0 }) {
		c.unsure = c.byWords != nil || !lazyAlike(tree)
	} else {
		c.re.Longest()
		c.further.Longest()
		if !groupsAlike(tree) || c.byWords != nil && hasGroup(tree) {
			if c.divided, err = parseNested(prefix + whole); err != nil {
				return nil, errComplexRegexp
			}
		}
	}
	if max(c.size, len(pattern), len(whole)/16) <= maxKeptSize {
		slot.Store(c)
	}
	return c, nil
}

// compileToLocate is compile for a function that shows what has matched, and not only whether.
func compileToLocate(pattern, flags string) (*compiled, error) {
	c, err := compile(pattern, flags)
	if err != nil {
		return nil, err
	}
	if c.unsure {
		return nil, pgerr.New(pgerr.NotSupported, "this mix of non-greedy quantifiers with others in a regular expression is not supported")
	}
	return c, nil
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
			return isOneCharacter(re.Sub[0]) && (lazy != fixed || anchored && !lazy)
		}
		return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !alike(sub) })
	}
	return alike(tree)
}

// withGroups makes a function of a string, a pattern and optional flags from one of the first match's groups.
func withGroups(f func(groups []value) value) naryCode {
	return func(_ Env, args []value) (value, error) {
		c, err := compileToLocate(args[1].Text(), argOr(args, 2, null).Text())
		if err != nil {
			return null, err
		}
		if bounds := c.find(args[0].Text(), 0, unpaid); bounds != nil {
			return f(groupsOf(args[0].Text(), bounds)), nil
		}
		return null, nil
	}
}

// groupsOf returns the groups, or the whole match if the pattern has none.
func groupsOf(s string, bounds []int) (groups []value) {
	for i := min(2, len(bounds)-2); i < len(bounds); i += 2 {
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

// find returns the bounds of the first match that begins at from or later, and of its groups, or nil.
func (c *compiled) find(s string, from int, spend func(int)) (bounds []int) {
	if c.byWords != nil {
		bounds = c.searchByWords(s, from, spend)
	} else {
		bounds = c.search(s, from)
	}
	if bounds != nil && c.divided != nil {
		(&division{s, c.ascii, bounds, spend}).divide(c.divided, bounds[0], bounds[1])
	}
	return bounds
}

// search is find by Go's engine. It leaves the groups unset if they are to be divided.
func (c *compiled) search(s string, from int) []int {
	re := c.re
	if from > 0 {
		re = c.further
	}
	bounds := re.FindStringSubmatchIndex(s[from:])
	for i := range bounds {
		if c.divided != nil && i >= 2 {
			bounds[i] = -1
		} else if bounds[i] >= 0 {
			bounds[i] += from
		}
	}
	return bounds
}

// findAll is find for the first match, or for all. Unlike Go's own, it keeps an empty match that follows another.
func (c *compiled) findAll(s string, global bool, spend func(int)) (matches [][]int, err error) {
	for from := 0; from <= len(s) && (global || matches == nil); {
		bounds := c.find(s, from, spend)
		if bounds == nil {
			break
		}
		if matches = append(matches, bounds); len(matches) > maxMatches(c.re.NumSubexp()) {
			return nil, errManyMatches
		}
		if from = bounds[1]; from == bounds[0] {
			_, size := utf8.DecodeRuneInString(s[from:])
			from += max(size, 1)
		}
	}
	return matches, nil
}

func regexpSplit(_ Env, args []value) (value, error) {
	c, err := compileToLocate(args[1].Text(), argOr(args, 2, null).Text())
	if err != nil {
		return null, err
	}
	s := args[0].Text()
	matches, err := c.findAll(s, true, unpaid)
	if err != nil {
		return null, err
	}
	var parts []string
	done := 0
	for _, match := range matches {
		// An empty match splits nothing off at either end, nor right after another match.
		if match[0] < len(s) && match[1] > done {
			parts, done = append(parts, s[done:match[0]]), match[1]
		}
	}
	return textArray(append(parts, s[done:])), nil
}

// compileGlobal is compileToLocate for a function that takes the flag g.
func compileGlobal(pattern, flags string) (c *compiled, global bool, err error) {
	c, err = compileToLocate(pattern, strings.ReplaceAll(flags, "g", ""))
	return c, strings.Contains(flags, "g"), err
}

func regexpMatches(_ Env, args []value, emit func(value) error) error {
	c, global, err := compileGlobal(args[1].Text(), argOr(args, 2, null).Text())
	if err != nil {
		return err
	}
	s := args[0].Text()
	matches, err := c.findAll(s, global, unpaid)
	if err != nil {
		return err
	}
	return emitAll(matches, func(bounds []int) value { return types.NewArray(groupsOf(s, bounds)) }, emit)
}

var replacementSyntax = strings.NewReplacer(`$`, `$$`, `\\`, `\`, `\&`, `${0}`, `\1`, `${1}`, `\2`, `${2}`, `\3`, `${3}`,
	`\4`, `${4}`, `\5`, `${5}`, `\6`, `${6}`, `\7`, `${7}`, `\8`, `${8}`, `\9`, `${9}`)

func regexpReplace(_ Env, args []value) (value, error) {
	s := args[0].Text()
	c, global, err := compileGlobal(args[1].Text(), argOr(args, 3, null).Text())
	if err != nil {
		return null, err
	}
	template := replacementSyntax.Replace(args[2].Text())
	references := strings.Count(template, "${")
	matches, err := c.findAll(s, global, unpaid)
	if err != nil {
		return null, err
	}
	var out []byte
	done := 0
	for _, match := range matches {
		if err := checkLen(len(out) + len(template) + references*(match[1]-match[0])); err != nil {
			return null, err
		}
		out, done = c.re.ExpandString(append(out, s[done:match[0]]...), template, s, match), match[1]
	}
	return types.NewText(string(out) + s[done:]), nil
}
