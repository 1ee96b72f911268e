package builtin

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// Go and PostgreSQL find the same longest match, but may share it out differently among the groups. Go takes the
// first alternative that works, and in PostgreSQL each part takes the most that it can, from left to right. So
// where they could differ, Go only finds the match, and it is divided here.

// groupsAlike reports whether Go's groups are sure to be PostgreSQL's: there are none, or the only choice is
// how often a single character is repeated.
func groupsAlike(tree *syntax.Regexp) bool {
	return !hasGroup(tree) || !hasPart(tree, func(re *syntax.Regexp) bool {
		return re.Op == syntax.OpAlternate || repeats(re) && !isOneCharacter(re.Sub[0])
	})
}

// plainOpening matches the opening of a group that captures nothing, and the tokens in which that text is none.
var plainOpening = regexp.MustCompile(`\(\?:|` + patternToken.String())

// parseNested parses a pattern so that (?:…) stays one part of its sequence, as in PostgreSQL. Go would merge
// the two. So it is parsed as a group with a name, which no other can have, and that is then undone.
func parseNested(pattern string) (*syntax.Regexp, error) {
	tree, err := syntax.Parse(plainOpening.ReplaceAllStringFunc(pattern, func(token string) string {
		if token == "(?:" {
			return "(?P<plain>"
		}
		return token
	}), syntax.Perl)
	if err != nil {
		return nil, err
	}
	groups := 0
	var undo func(re *syntax.Regexp)
	undo = func(re *syntax.Regexp) {
		if re.Op == syntax.OpCapture && re.Name != "" {
			re.Op = syntax.OpConcat
		} else if re.Op == syntax.OpCapture {
			groups++
			re.Cap = groups
		}
		for _, sub := range re.Sub {
			undo(sub)
		}
	}
	undo(tree)
	return tree, nil
}

func hasPart(re *syntax.Regexp, is func(*syntax.Regexp) bool) bool {
	return is(re) || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return hasPart(sub, is) })
}

func hasGroup(re *syntax.Regexp) bool {
	return hasPart(re, func(re *syntax.Regexp) bool { return re.Op == syntax.OpCapture })
}

func repeats(re *syntax.Regexp) bool {
	return re.Op == syntax.OpStar || re.Op == syntax.OpPlus || re.Op == syntax.OpQuest || re.Op == syntax.OpRepeat
}

func isOneCharacter(re *syntax.Regexp) bool {
	return len(re.Sub) == 0 && (re.Op != syntax.OpLiteral || len(re.Rune) == 1)
}

// division sets the bounds of the groups of one match.
type division struct {
	text   string
	ascii  bool
	bounds []int
	spend  func(int)
}

// divide is given a part of the pattern, and the part of the text that it matches.
func (d *division) divide(re *syntax.Regexp, from, to int) {
	switch {
	case !hasGroup(re):
	case re.Op == syntax.OpCapture:
		d.bounds[2*re.Cap], d.bounds[2*re.Cap+1] = from, to
		d.divide(re.Sub[0], from, to)
	case re.Op == syntax.OpConcat:
		d.divideSequence(re.Sub, from, to)
	case re.Op == syntax.OpAlternate:
		fits := func(branch *syntax.Regexp) bool { return d.matches(branch, from, to) }
		d.divide(re.Sub[slices.IndexFunc(re.Sub, fits)], from, to)
	default:
		d.divideRepetition(re, from, to)
	}
}

// divideSequence gives each part the most that leaves a match for the rest. Neighbours without groups are one part.
func (d *division) divideSequence(parts []*syntax.Regexp, from, to int) {
	for len(parts) > 1 {
		plain := slices.IndexFunc(parts, hasGroup)
		if plain < 0 {
			return
		}
		first := sequenceOf(parts[:max(plain, 1)])
		parts = parts[max(plain, 1):]
		end := d.longest(d.compile(first), from, to, d.starts(sequenceOf(parts), from, to))
		d.divide(first, from, end)
		from = end
	}
	d.divide(parts[0], from, to)
}

// divideRepetition finds the last turn, which alone shows in the groups.
func (d *division) divideRepetition(re *syntax.Regexp, from, to int) {
	body, least, most := re.Sub[0], re.Min, re.Max
	switch re.Op {
	case syntax.OpStar:
		least, most = 0, unbounded
	case syntax.OpPlus:
		least, most = 1, unbounded
	case syntax.OpQuest:
		least, most = 0, 1
	}
	afterOne := func() *syntax.Regexp {
		most = max(most-1, unbounded)
		return &syntax.Regexp{Op: syntax.OpRepeat, Sub: re.Sub, Min: max(least-1, 0), Max: most}
	}
	switch {
	case least > 0: // The earlier turns together take the most that they can.
		d.divide(body, d.longest(d.compile(afterOne()), from, to, d.starts(body, from, to)), to)
	case from == to:
		if most != 0 && d.matches(body, from, to) {
			d.divide(body, from, to)
		}
	default: // Each turn does.
		turn := d.compile(body)
		for rest := d.starts(afterOne(), from, to); ; {
			end := d.longest(turn, from, to, rest)
			if end == to {
				break
			}
			if from = end; most != unbounded {
				rest = d.starts(afterOne(), from, to)
			}
		}
		d.divide(body, from, to)
	}
}

const unbounded = -1

func sequenceOf(parts []*syntax.Regexp) *syntax.Regexp {
	if len(parts) == 1 {
		return parts[0]
	}
	return &syntax.Regexp{Op: syntax.OpConcat, Sub: parts}
}

func reversed(re *syntax.Regexp) *syntax.Regexp {
	back := *re
	back.Sub = nil
	for _, sub := range slices.Backward(re.Sub) {
		back.Sub = append(back.Sub, reversed(sub))
	}
	if re.Op == syntax.OpLiteral {
		back.Rune = slices.Clone(re.Rune)
		slices.Reverse(back.Rune)
	}
	return &back
}

func (d *division) compile(re *syntax.Regexp) *syntax.Prog {
	d.spend(compileStep * instructions(re))
	program, _ := syntax.Compile(re.Simplify()) // which never fails
	return program
}

func (d *division) matches(re *syntax.Regexp, from, to int) bool {
	return d.longest(d.compile(re), from, to, func(end int) bool { return end == to }) == to
}

// longest returns the last end of a match that begins at from, among those that are allowed, or -1.
func (d *division) longest(program *syntax.Prog, from, to int, allowed func(end int) bool) int {
	last := -1
	d.run(program, from, to, false, func(_, end int) {
		if allowed(end) {
			last = end
		}
	})
	return last
}

// starts returns a test of whether a match that ends at to can begin at some place.
func (d *division) starts(re *syntax.Regexp, from, to int) func(start int) bool {
	can := make([]bool, 1+to-from)
	d.spend(len(can))
	d.run(d.compile(reversed(re)), to, from, false, func(_, start int) { can[start-from] = true })
	return func(start int) bool { return can[start-from] }
}

// thread is a way through a program, which began at a place in the text.
type thread struct {
	pc    uint32
	start int
}

// run follows all the threads of a program from one place in the text towards another, forwards or backwards.
// It calls matched at each place where one ends. If it searches, threads begin at every place on the way, and
// its last call is for the longest of the matches that begin first.
func (d *division) run(program *syntax.Prog, at, limit int, searches bool, matched func(start, end int)) {
	d.spend(len(program.Inst))
	// visited has the step at which each instruction was last reached.
	visited := make([]int, len(program.Inst))
	// Both lists are in the order of their starts, so that the earliest thread has an instruction that several reach.
	threads, waiting := []thread{{uint32(program.Start), at}}, []thread(nil)
	var pending []uint32
	for step := 1; len(threads) > 0; step++ {
		waiting = waiting[:0]
		followed, firstMatch := 0, -1
		for _, t := range threads {
			if firstMatch >= 0 && t.start != firstMatch {
				break
			}
			pending = append(pending[:0], t.pc)
			for i := 0; i < len(pending); i++ {
				pc := pending[i]
				if visited[pc] == step {
					continue
				}
				visited[pc] = step
				switch inst := &program.Inst[pc]; inst.Op {
				case syntax.InstFail:
				case syntax.InstMatch:
					matched(t.start, at)
					firstMatch, searches = t.start, false
				case syntax.InstAlt, syntax.InstAltMatch:
					pending = append(pending, inst.Out, inst.Arg)
				case syntax.InstCapture, syntax.InstNop:
					pending = append(pending, inst.Out)
				case syntax.InstEmptyWidth:
					if d.holds(syntax.EmptyOp(inst.Arg), at) {
						pending = append(pending, inst.Out)
					}
				default:
					waiting = append(waiting, thread{pc, t.start})
				}
			}
			followed += len(pending)
		}
		d.spend(regexpStep * followed)
		if at == limit {
			return
		}
		r, size := utf8.DecodeRuneInString(d.text[at:])
		if limit < at {
			r, size = utf8.DecodeLastRuneInString(d.text[:at])
			size = -size
		}
		at, threads = at+size, threads[:0]
		for _, t := range waiting {
			if program.Inst[t.pc].MatchRune(r) {
				threads = append(threads, thread{program.Inst[t.pc].Out, t.start})
			}
		}
		if searches {
			threads = append(threads, thread{uint32(program.Start), at})
		}
	}
}
