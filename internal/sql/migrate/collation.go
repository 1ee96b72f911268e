package migrate

import (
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
