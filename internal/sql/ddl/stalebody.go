package ddl

import (
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/parse"
)

// tokens are what is left of a function's body.
type tokens []parse.Token

// computesPattern reports whether a function uses a pattern that is not a plain literal. That may have come from a
// column, and so may be anything. So may the command of an EXECUTE.
func computesPattern(f *catalog.Function) bool {
	var body tokens
	lexer := parse.Lexer{Text: f.Body}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		body = append(body, t)
	}
	for i, t := range body {
		name, rest := strings.ToLower(strings.Trim(t.Text, `"`)), body[i+1:]
		var pattern tokens
		switch {
		case t.Is("execute"):
			return true
		case t.Is("~") && !rest.begins("~") && (i == 0 || !body[i-1].Is("~")): // Two of them are LIKE.
			pattern = rest.without("*")
		case t.Is("similar"):
			pattern = rest.without("to")
		case strings.HasPrefix(name, "regexp_") && rest.begins("("):
			pattern = rest[1:].nextArgument()
		case name == "substring" && rest.begins("(") && mayTakePattern(f.Body[rest[0].Pos+1:]):
			pattern = rest[1:].nextArgument()
		}
		first := pattern.without("(")
		if len(first) > 0 && (pattern.joins() || first[0].Kind != parse.String && !first.beginsWithNumber(f, body)) {
			return true
		}
	}
	return false
}

func (ts tokens) begins(texts ...string) bool {
	return len(ts) > 0 && slices.ContainsFunc(texts, ts[0].Is)
}

func (ts tokens) without(leading string) tokens {
	for ts.begins(leading) {
		ts = ts[1:]
	}
	return ts
}

func (ts tokens) nextArgument() tokens {
	for depth := 0; len(ts) > 0 && depth >= 0; ts = ts[1:] {
		switch {
		case ts.begins("(", "["):
			depth++
		case ts.begins(")", "]"):
			depth--
		case depth == 0 && ts.begins(",", "from"):
			return ts[1:]
		}
	}
	return nil
}

// joins reports whether the operand that comes first has a || in it.
func (ts tokens) joins() bool {
	for depth := 0; len(ts) > 0 && depth >= 0; ts = ts[1:] {
		switch {
		case ts.begins("|"):
			return true
		case ts.begins("(", "["):
			depth++
		case ts.begins(")", "]"):
			depth--
		case depth == 0 && ts.begins(",", ";", "and", "or", "when", "then", "else", "end", "loop", "from"):
			return false
		}
	}
	return false
}

// beginsWithNumber reports whether a number comes first, or an argument or a variable of a function that is one.
func (ts tokens) beginsWithNumber(f *catalog.Function, body tokens) bool {
	name := ts[0].Text
	if ts[0].Kind == parse.Number || ts.begins("-") {
		return true
	}
	for i, arg := range f.Args {
		byPosition := ts.begins("$") && len(ts) > 1 && ts[1].Text == strconv.Itoa(i+1)
		if byPosition || strings.EqualFold(arg.Name, name) {
			return arg.Type.Category() == 'N'
		}
	}
	for i := range body {
		if body[i].Is(name) && body[i+1:].without("constant").begins("int", "integer", "smallint", "int2", "int4") {
			return true
		}
		if loop := body[i:]; len(loop) > 3 && loop[0].Is("for") && loop[1].Is(name) {
			return loop[3].Kind == parse.Number || loop[3].Is("reverse")
		}
	}
	return false
}
