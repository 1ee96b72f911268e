package migrate

import (
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// keepDefaultCollation has a table's checks, indexes and generated columns go on meaning what they did. Format 8 ignored
// COLLATE, so their rows and entries were computed under the default. The clauses are dropped, since it also took them
// on types for which even COLLATE "default" is an error.
func keepDefaultCollation(s *plan.Schema) {
	for _, t := range s.Catalog.Tables {
		for ; t != nil; t = t.Successor {
			for _, text := range computedTexts(t) {
				*text = withoutCollate(*text)
			}
		}
	}
}

func computedTexts(t *catalog.Table) (texts []*string) {
	for i := range t.Columns {
		texts = append(texts, &t.Columns[i].Generated)
	}
	for i := range t.Checks {
		texts = append(texts, &t.Checks[i].Expr)
	}
	for _, index := range t.Indexes {
		texts = append(texts, &index.Where)
		for i := range index.Columns {
			texts = append(texts, &index.Columns[i].Expr)
		}
	}
	return texts
}

func withoutCollate(text string) string {
	var out strings.Builder
	lexer, done := parse.Lexer{Text: text}, 0
	for t := lexer.Next(); t.Kind != parse.End; {
		if !t.Is("collate") {
			t = lexer.Next()
			continue
		}
		out.WriteString(strings.TrimRight(text[done:t.Pos], " "))
		for more := true; more; more = t.Is(".") {
			name := lexer.Next()
			done, t = name.Pos+len(name.Text), lexer.Next()
		}
	}
	return out.String() + text[done:]
}

// distrustCollatingCalls sets aside what was computed by a function that has a COLLATE, however indirectly. Its body cannot
// be rewritten as a table's expressions are: the next CREATE OR REPLACE from its owner's files would undo that in silence.
//
// A body may be in any language and may build statements, so this goes by words. A namesake only costs a new index.
func distrustCollatingCalls(s *plan.Schema) {
	for _, d := range s.Catalog.Databases {
		names := collatingNames(s.Catalog, d.OID)
		for _, t := range s.Catalog.Tables {
			for ; t != nil && t.Database == d.OID; t = t.Successor {
				setAside(t, func(text string) bool { return mentionsAny(text, names) })
			}
		}
	}
}

// collatingNames returns those of a database's functions and views that have a COLLATE, or name one that does.
func collatingNames(c *catalog.Catalog, database uint32) (names []string) {
	texts := map[string]string{}
	for _, f := range c.Functions {
		if f.Database != database {
			continue
		}
		texts[f.Name] += " " + f.Body
		for _, arg := range f.Args {
			texts[f.Name] += " " + arg.Default
		}
	}
	for _, v := range c.Views {
		if v.Database == database {
			texts[v.Name] += " " + v.Query
		}
	}
	for sought := []string{"collate"}; len(sought) > 0; {
		known := len(names)
		for name, text := range texts {
			if mentionsAny(text, sought) {
				names = append(names, name)
				delete(texts, name)
			}
		}
		sought = names[known:]
	}
	return names
}

// mentionsAny reports whether a text has one of some names, in any case and not as a part of a longer word.
func mentionsAny(text string, names []string) bool {
	text = strings.ToLower(text)
	inWord := func(i int) bool {
		return i >= 0 && i < len(text) && (text[i] == '_' || 'a' <= text[i] && text[i] <= 'z' || '0' <= text[i] && text[i] <= '9')
	}
	return slices.ContainsFunc(names, func(name string) bool {
		name = strings.ReplaceAll(strings.ToLower(name), `"`, `""`)
		for from := 0; ; from++ {
			at := strings.Index(text[from:], name)
			if at < 0 {
				return false
			}
			if from += at; !inWord(from-1) && !inWord(from+len(name)) {
				return true
			}
		}
	})
}
