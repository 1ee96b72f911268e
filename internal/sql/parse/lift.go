package parse

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxLiterals bounds the parameters of a template. A longer statement is unlikely to come again.
const maxLiterals = 1000

// LiteralKind is the type that a literal has before anything casts it.
type LiteralKind uint8

// The kinds of literal.
const (
	Quoted LiteralKind = iota
	Int4
	Int8
	Numeric
)

// Literal is a value that was taken out of a statement, without its quotes.
type Literal struct {
	Kind  LiteralKind
	Value string
}

// Lifter splits a query into statements, and replaces their literals by $1, $2 and so on.
//
// It goes by tokens alone, and so can only guess where a parameter may stand. It promises only that a
// template which parses has the statement's own tree, with a parameter in place of each constant. The
// planner finds the rest of the bad guesses: see plan.Unit.NeedsValues.
type Lifter struct {
	// Statement is the present statement as it was written, and Start its offset in the query.
	Statement string
	Start     int
	Template  []byte
	Literals  []Literal

	lexer Lexer
	// refused is set if the query must be parsed as it stands.
	refused bool
}

// Reset starts on a query, and keeps the Lifter's buffers.
func (l *Lifter) Reset(query string) {
	clear(l.Literals[:cap(l.Literals)])
	l.Statement, l.lexer = "", Lexer{Text: query}
	l.refused = !utf8.ValidString(query) || strings.IndexByte(query, 0) >= 0
}

// Refused reports whether Next stopped short of the end. Its statements are then of no use.
func (l *Lifter) Refused() bool { return l.refused }

var (
	liftedCommands = []string{"select", "update", "insert", "delete", "merge", "with", "call"}
	// plainCommands keep their literals. Any other command might hold a semicolon of its own.
	plainCommands = []string{"begin", "commit", "set", "rollback", "start", "end", "savepoint", "release", "show"}
	// beforeValue has the words that an expression may follow. After any other, as in date '2027-01-04',
	// a literal is part of the syntax.
	beforeValue = []string{"and", "or", "select", "when", "then", "else", "between", "limit", "offset"}
	// beforeSyntax has the words after which brackets hold modifiers, positions, an index's expressions or a sequence's name.
	beforeSyntax = []string{"numeric", "decimal", "varchar", "char", "character", "varying", "timestamp", "timestamptz", "interval", "float", "bit", "on", "conflict", "nextval", "currval"}
	// afterOrder has the words that end a GROUP BY or an ORDER BY.
	afterOrder = []string{"limit", "offset", "having", "union"}
)

func (t Token) isAny(words []string) bool { return t.Kind == Word && slices.ContainsFunc(words, t.Is) }

// Next moves to the next statement, and reports whether there is one.
func (l *Lifter) Next() bool {
	text := l.lexer.Text
	if l.refused || strings.Trim(text[l.lexer.pos:], " \t\r\n") == "" {
		return false
	}
	first := l.lexer.Next()
	lifts := first.isAny(liftedCommands)
	if l.refused = !lifts && !first.isAny(plainCommands); l.refused {
		return false
	}
	l.Start, l.Template, l.Literals = first.Pos, l.Template[:0], l.Literals[:0]
	// Nothing is lifted at or below the depth of brackets in frozen, unless that is negative.
	copied, depth, frozen := first.Pos, 0, -1
	var earlier Token
	previous, t := first, l.lexer.Next()
	for ; t.Kind != End && !t.Is(";"); earlier, previous, t = previous, t, l.lexer.Next() {
		switch {
		case t.Is("$"), t.Kind == Number && isLetter(l.lexer.at(0)), len(l.Literals) > maxLiterals:
			l.refused = true
			return false
		case t.Is("("):
			depth++
			if frozen < 0 && previous.isAny(beforeSyntax) {
				frozen = depth
			}
		case t.Is(")"):
			if depth--; depth < frozen {
				frozen = -1
			}
		case frozen < 0 && t.Is("by"):
			frozen = depth
		case frozen == depth && t.isAny(afterOrder):
			frozen = -1
		case lifts && frozen < 0 && (t.Kind == Number || t.Kind == String):
			if literal, start, ok := l.literal(earlier, previous, t); ok {
				l.Literals = append(l.Literals, literal)
				l.Template = strconv.AppendInt(append(append(l.Template, text[copied:start]...), '$'), int64(len(l.Literals)), 10)
				copied = t.Pos + len(t.Text)
			}
		}
	}
	l.Statement, l.Template = text[first.Pos:t.Pos], append(l.Template, text[copied:t.Pos]...)
	return true
}

// literal returns the value of t, and where it starts, if a parameter would be read in the same way.
func (l *Lifter) literal(earlier, previous, t Token) (literal Literal, start int, ok bool) {
	text, ahead := l.lexer.Text, l.lexer
	next := ahead.Next()
	joined := func(c byte) bool { return isLetter(c) || isDigit(c) || c == '$' || c == '.' }
	if !precedesValue(previous) || joined(text[t.Pos-1]) || joined(l.lexer.at(0)) || next.Is("[") || next.Is(".") {
		return literal, 0, false
	}
	if t.Kind == String {
		literal.Value, ok = unquote(t.Text)
		return literal, t.Pos, ok
	}
	// A sign goes with its number, so that both signs share a template. A cast binds more tightly.
	if start = t.Pos; text[start-1] == '-' && precedesValue(earlier) && strings.IndexByte(" (,", text[start-2]) >= 0 && !next.Is("::") {
		start--
	}
	literal.Value = text[start : t.Pos+len(t.Text)]
	literal.Kind, ok = numberKind(t.Text)
	return literal, start, ok
}

func precedesValue(t Token) bool {
	return t.Kind == Symbol && strings.Contains("(,=<>+-*/%|[", t.Text) || t.isAny(beforeValue)
}

// unquote refuses all but a plain string that is in one piece.
func unquote(token string) (string, bool) {
	if len(token) < 2 || token[0] != '\'' || token[len(token)-1] != '\'' {
		return "", false
	}
	inner := token[1 : len(token)-1]
	return strings.ReplaceAll(inner, "''", "'"), strings.Count(inner, "'") == 2*strings.Count(inner, "''")
}

// numberKind refuses the two numbers whose type depends on their sign.
func numberKind(digits string) (LiteralKind, bool) {
	if points := strings.Count(digits, "."); points > 0 {
		return Numeric, points == 1
	}
	switch n, err := strconv.ParseUint(digits, 10, 64); {
	case err != nil || n >= 1<<63:
		return Numeric, n != 1<<63
	case n >= 1<<31:
		return Int8, n != 1<<31
	}
	return Int4, true
}
