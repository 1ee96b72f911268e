package ddl

import (
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/parse"
)

// Earlier releases gave other answers for some regular expressions, so their indexes and generated columns of those cannot be
// trusted. A pattern may stand in a function's body or be passed to one, so all the texts that one reaches are searched together.

var (
	// Whether a pattern matches has changed only for these classes and escapes.
	matchesPattern = regexp.MustCompile(`(?i)(^|[^~])~([^~]|$)|regexp_like|\bsimilar\b`)
	changedClass   = regexp.MustCompile(`\\[wWsSx]|\[:`)
	// What it matches has changed also if it can be empty, or has alternatives or repeated groups.
	locatesPattern = regexp.MustCompile(`(?i)regexp_(replace|match|split)`)
	changedChoice  = regexp.MustCompile(`[*?{|]|\)\+`)

	// Until the format in which columns are judged, a pattern that ignored case took all the forms of a letter alike.
	caseOperator = regexp.MustCompile(`(^|[^~])~\*|\(\?i\)`)
	takesFlags   = regexp.MustCompile(`(?i)regexp_`)
	caseFlag     = regexp.MustCompile(`'[gc]*i[gic]*'`)

	// A pattern follows one of these, and is the second argument of one of those.
	patternOperator = regexp.MustCompile(`(?i)[^~]~\*?\s|\bsimilar to\b`)
	patternFunction = regexp.MustCompile(`(?i)\bregexp_\w+"?\s*\(`)

	substring = regexp.MustCompile(`(?i)\bsubstring"?\s*\(`)
	// An argument that begins with one of these is a position.
	position = regexp.MustCompile(`(?i)^(\d|"?(position|strpos|length|char_length)"?$)`)
)

// MarkStaleColumns marks those generated columns of an earlier release whose values may not be what this one computes,
// and its indexes that ignore case. Like Recall, it is for a catalog that has just been read.
func MarkStaleColumns(c *catalog.Catalog) {
	for _, t := range c.Tables {
		for i := range t.Columns {
			column := &t.Columns[i]
			column.Stale = mayHaveChanged(c, t, column.Generated, hasChangedPattern)
			if t.Successor != nil {
				t.Successor.Columns[i].Stale = column.Stale
			}
		}
	}
	markStaleIndexes(c, ignoresCase)
	c.ColumnsJudged = true
}

// markStaleIndexes marks those indexes of an earlier release whose entries may not be what this one computes.
func markStaleIndexes(c *catalog.Catalog, hasChanged func(text string) bool) {
	for _, t := range c.Tables {
		for _, index := range t.Indexes {
			text := index.Where
			for _, column := range index.Columns {
				if column.Expr != "" {
					text += ", " + column.Expr
				}
			}
			index.Stale = index.Stale || mayHaveChanged(c, t, text, hasChanged)
		}
	}
}

func ignoresCase(text string) bool {
	return caseOperator.MatchString(text) || takesFlags.MatchString(text) && caseFlag.MatchString(text)
}

// mayHaveChanged reports whether some expressions over a table's row may have had other values.
func mayHaveChanged(c *catalog.Catalog, t *catalog.Table, text string, hasChanged func(text string) bool) bool {
	if text == "" {
		return false
	}
	all, reached := withBodies(c, t.Database, text)
	return takesPatternFromRow(t, text) || hasChanged(all) || slices.ContainsFunc(reached, computesPattern)
}

// takesPatternFromRow reports whether a pattern is made of a column, and so may be anything.
func takesPatternFromRow(t *catalog.Table, text string) bool {
	follows := func(start *regexp.Regexp, test func(rest string) bool) bool {
		return slices.ContainsFunc(start.FindAllStringIndex(text, -1), func(at []int) bool { return test(text[at[1]:]) })
	}
	return follows(patternOperator, func(rest string) bool { return textColumnDepth(t, rest, 0) >= 0 }) ||
		follows(patternFunction, func(rest string) bool { return textColumnDepth(t, rest, 1) >= 0 }) ||
		// Within a call there, it mostly goes into a position.
		follows(substring, func(rest string) bool { return mayTakePattern(rest) && textColumnDepth(t, rest, 1) == 0 })
}

// textColumnDepth looks at the operand that follows so many others. It returns how many brackets surround its first
// column that is no number, or -1 if it has none.
func textColumnDepth(t *catalog.Table, text string, skip int) int {
	lexer := parse.Lexer{Text: text}
	for token, depth := lexer.Next(), 0; token.Kind != parse.End && depth >= 0 && skip >= 0; token = lexer.Next() {
		switch i := t.Column(strings.Trim(token.Text, `"`)); {
		case token.Is("("), token.Is("["):
			depth++
		case token.Is(")"), token.Is("]"):
			depth--
		case depth == 0 && slices.ContainsFunc([]string{",", "from", "and", "or", "then"}, token.Is):
			skip--
		case skip == 0 && i >= 0 && t.Columns[i].Type.Category() != 'N':
			return depth
		}
	}
	return -1
}

func hasChangedPattern(text string) bool {
	if ignoresCase(text) {
		return true
	}
	literals := literalsOf(text)
	takesPattern := func(call []int) bool { return mayTakePattern(text[call[1]:]) }
	if locatesPattern.MatchString(text) || slices.ContainsFunc(substring.FindAllStringIndex(text, -1), takesPattern) {
		return changedClass.MatchString(literals) || changedChoice.MatchString(literals)
	}
	return matchesPattern.MatchString(text) && changedClass.MatchString(literals)
}

// literalsOf leaves out the operators, which would pass for parts of a pattern.
func literalsOf(text string) string {
	var literals strings.Builder
	lexer := parse.Lexer{Text: text}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		if t.Kind == parse.String {
			literals.WriteString(t.Text)
		}
	}
	return literals.String()
}

// mayTakePattern reports whether a call of substring has two arguments, of which the second is not plainly a
// position. The text begins after its opening parenthesis.
func mayTakePattern(text string) bool {
	lexer, separators, isPosition := parse.Lexer{Text: text}, 0, false
	for t, depth := lexer.Next(), 0; t.Kind != parse.End && depth >= 0; t = lexer.Next() {
		switch {
		case t.Is("("), t.Is("["):
			depth++
		case t.Is(")"), t.Is("]"):
			depth--
		case depth > 0:
		case t.Is("for"):
			return false
		case t.Is("from"), t.Is(","):
			ahead := lexer
			separators, isPosition = separators+1, position.MatchString(ahead.Next().Text)
		}
	}
	return separators == 1 && !isPosition
}

// withBodies adds to a text those of all the functions that it may call, and returns those too.
func withBodies(c *catalog.Catalog, database uint32, text string) (all string, reached []*catalog.Function) {
	left := slices.Clone(c.Functions)
	for count := len(left) + 1; len(left) < count; {
		count = len(left)
		left = slices.DeleteFunc(left, func(f *catalog.Function) bool {
			// A body has names in any case.
			if f.Database != database || !mayMention(strings.ToLower(text), strings.ToLower(f.Name)) {
				return false
			}
			reached = append(reached, f)
			text += " " + f.Body + "\n" // It may end in a comment.
			for _, arg := range f.Args {
				text += " " + arg.Default
			}
			return true
		})
	}
	return text, reached
}
