package plan

import (
	"iter"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/parse"
)

// takers has the names of what can be given a password by a statement that has no word for one, in lower case.
// It goes by words alone, since a statement is logged and shown before it is planned, and even if it does not parse.
type takers struct {
	functions, tables map[string][]catalog.Namespace
}

// PassesPassword reports whether a statement names a function that may take a password, or inserts into a table that has a column for one.
// Only those count that it could mean. Otherwise any role could blank the strings of all statements, by a function named "select".
func (s *Schema) PassesPassword(text string) bool {
	s.findingTakers.Do(func() { s.takers = takersIn(s.Catalog) })
	if len(s.takers.functions)+len(s.takers.tables) == 0 || s.Database == nil {
		return false
	}
	return s.takers.namedIn(text, s.Database.OID, func(in catalog.Namespace) bool { return slices.Contains(s.Path(""), in) })
}

func (t takers) namedIn(text string, database uint32, onPath func(catalog.Namespace) bool) bool {
	previous, sinceInto := "", 2
	meant := func(in catalog.Namespace) bool {
		return in.Database == database && (onPath(in) || firstWord(in.Schema) == previous)
	}
	for word := range wordsOf(text) {
		// The table's name may follow that of its schema.
		if slices.ContainsFunc(t.functions[word], meant) || sinceInto < 2 && slices.ContainsFunc(t.tables[word], meant) {
			return true
		}
		if previous, sinceInto = word, sinceInto+1; word == "into" {
			sinceInto = 0
		}
	}
	return false
}

func wordsOf(text string) iter.Seq[string] {
	return strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// firstWord stands for a name that needs quotes.
func firstWord(name string) string {
	for word := range wordsOf(name) {
		return word
	}
	return ""
}

// maxWrappers is through how many functions, each calling the next, a password is followed.
const maxWrappers = 4

func takersIn(c *catalog.Catalog) takers {
	t := takers{map[string][]catalog.Namespace{}, map[string][]catalog.Namespace{}}
	add := func(to map[string][]catalog.Namespace, name string, in catalog.Namespace) {
		to[firstWord(name)] = append(to[firstWord(name)], in)
	}
	for _, table := range c.Tables {
		if slices.ContainsFunc(table.Columns, func(c catalog.Column) bool { return parse.MentionsPassword(c.Name) }) {
			add(t.tables, table.Name, table.Namespace)
		}
	}
	var rest []*catalog.Function
	for _, f := range c.Functions {
		switch {
		case len(f.Args) == 0 || f.Extension != 0:
		case parse.MentionsPassword(f.Body), slices.ContainsFunc(f.Args, func(p catalog.Param) bool { return parse.MentionsPassword(p.Name) }):
			add(t.functions, f.Name, f.Namespace)
		default:
			rest = append(rest, f)
		}
	}
	for depth, more := 0, len(t.functions)+len(t.tables) > 0; more && depth < maxWrappers; depth++ {
		before := len(rest)
		rest = slices.DeleteFunc(rest, func(f *catalog.Function) bool {
			passes := t.namedIn(f.Body, f.Database, func(in catalog.Namespace) bool { return in == f.Namespace || in.Schema == catalog.PublicSchema })
			if passes {
				add(t.functions, f.Name, f.Namespace)
			}
			return passes
		})
		more = len(rest) < before
	}
	return t
}
