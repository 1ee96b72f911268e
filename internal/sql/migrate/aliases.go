package migrate

import (
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// From format 11 the whole row of a table or a view has that one's names, where it had those of an alias such as "t x (c, d)".

// distrustAliasedRows sets aside what was computed by a function that may use such a row.
func distrustAliasedRows(s *plan.Schema) {
	for _, d := range s.Catalog.Databases {
		distrustUsers(s.Catalog, d.OID, mayUseAliasedRow)
	}
}

func computesByAliasedRows(c *catalog.Catalog) bool { return computesBy(c, mayUseAliasedRow) }

// mayUseAliasedRow reports whether a text has what may be an alias with a list of columns, and has that alias again without a column.
// A function or a query in FROM may look the same, which only costs a new index.
func mayUseAliasedRow(_, text string) bool {
	if hidesWords(text) {
		return true
	}
	var tokens []parse.Token
	for lexer := (parse.Lexer{Text: text}); len(tokens) == 0 || tokens[len(tokens)-1].Kind != parse.End; {
		tokens = append(tokens, lexer.Next())
	}
	for i := range tokens {
		if isAliasWithColumns(tokens, i) && isUsedWhole(tokens, tokens[i]) {
			return true
		}
	}
	return false
}

func isName(t parse.Token) bool { return t.Kind == parse.Word || t.Kind == parse.QuotedName }

// isAliasWithColumns reports whether a name follows what may end a table's, and has a list of names after it.
func isAliasWithColumns(tokens []parse.Token, at int) bool {
	if at == 0 || !isName(tokens[at]) || !tokens[at+1].Is("(") {
		return false
	}
	if before := tokens[at-1]; !isName(before) && !before.Is("*") && !before.Is(")") {
		return false
	}
	for rest := tokens[at+2:]; isName(rest[0]); rest = rest[2:] {
		if !rest[1].Is(",") {
			return rest[1].Is(")")
		}
	}
	return false
}

// isUsedWhole reports whether a name stands anywhere with no list and no column after it.
func isUsedWhole(tokens []parse.Token, name parse.Token) bool {
	for i, t := range tokens {
		if !isName(t) || !strings.EqualFold(strings.Trim(t.Text, `"`), strings.Trim(name.Text, `"`)) || slices.ContainsFunc(neverAnAlias, t.Is) {
			continue
		}
		if next := tokens[i+1]; !next.Is("(") && (!next.Is(".") || tokens[i+2].Is("*")) {
			return true
		}
	}
	return false
}

// neverAnAlias are reserved words that often come before a parenthesis, and often do not.
var neverAnAlias = []string{"and", "as", "else", "from", "in", "into", "not", "on", "or", "select", "then", "using", "when", "where"}
