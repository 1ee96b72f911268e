// Package parse turns SQL text into syntax trees with PostgreSQL's own parser, which runs in a child
// process. Nothing else may give that parser a client's text.
package parse

import (
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
)

// SyntaxError is the SQLSTATE of text that does not parse.
const SyntaxError pgerr.Code = "42601"

// Statement is one parsed statement. Nothing changes it, so goroutines may share it.
type Statement struct {
	Node *pg.Node
	// Text is the statement alone, without its semicolon. It parses to the same tree.
	Text string
	// Source is the whole query, into which the locations in Node point.
	Source string
	// Memory is about how many bytes it takes, as its share of the whole query's.
	Memory int
	// Author is the role for which it was parsed. Any text inside it is parsed in that one's turn too.
	Author string
	// Lifted is set on a template, whose parameters stand for literals.
	Lifted bool
}

// Parser parses for one caller. Roles take turns at the children, so that one's texts keep only its own waiting.
type Parser struct{ caller governor.Caller }

// For returns the Parser for text that a caller has written.
func For(caller governor.Caller) Parser { return Parser{caller} }

// Parse is Parser.Parse, for text that the node has made.
func Parse(text string) ([]*Statement, error) { return Parser{}.Parse(text) }

// One is Parser.One, for text that the node has made.
func One(text string) (*Statement, error) { return Parser{}.One(text) }

// Expr is Parser.Expr, for text that Deparse wrote.
func Expr(text string) (*pg.Node, error) { return Parser{}.Expr(text) }

// Parse returns the statements of a query, of which there may be none.
func (p Parser) Parse(text string) ([]*Statement, error) {
	if !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		return nil, pgerr.New("22021", `invalid byte sequence for encoding "UTF8"`)
	}
	tree, memory, err := p.parseDialect(text)
	if err != nil {
		return nil, err
	}
	statements := make([]*Statement, len(tree.Stmts))
	for i, raw := range tree.Stmts {
		own := text[raw.StmtLocation:]
		if raw.StmtLen > 0 {
			own = own[:raw.StmtLen]
		}
		statements[i] = &Statement{Node: asCreateTable(raw.Stmt), Text: strings.TrimSpace(own), Source: text, Author: p.caller.Role, Memory: memory / len(statements)}
	}
	return statements, nil
}

// asCreateTable turns SELECT INTO into the CREATE TABLE AS that it stands for, and returns any other statement as it is.
func asCreateTable(n *pg.Node) *pg.Node {
	first := n.GetSelectStmt()
	for first.GetLarg() != nil {
		first = first.Larg
	}
	into := first.GetIntoClause()
	if into == nil {
		return n
	}
	first.IntoClause = nil
	create := &pg.CreateTableAsStmt{Query: n, Into: into, Objtype: pg.ObjectType_OBJECT_TABLE, IsSelectInto: true}
	return &pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: create}}
}

// One parses text that must be exactly one statement.
func (p Parser) One(text string) (*Statement, error) {
	statements, err := p.Parse(text)
	if err != nil {
		return nil, err
	}
	if len(statements) != 1 {
		return nil, pgerr.New(SyntaxError, "expected one statement, and found %d", len(statements))
	}
	return statements[0], nil
}

// Expr parses an expression.
func (p Parser) Expr(text string) (*pg.Node, error) {
	s, err := p.One("SELECT " + text)
	if err != nil {
		return nil, err
	}
	targets := s.Node.GetSelectStmt().GetTargetList()
	if len(targets) == 0 {
		return nil, pgerr.New(SyntaxError, "missing expression")
	}
	return targets[0].GetResTarget().GetVal(), nil
}

// Position converts a location in the tree to the 1-based character offset that errors carry.
func (s *Statement) Position(location int32) int32 {
	if location < 0 || int(location) > len(s.Source) {
		return 0
	}
	return int32(utf8.RuneCountInString(s.Source[:location])) + 1
}

// Names returns the parts of a dotted name, or of a list of names.
func Names(list []*pg.Node) []string {
	names := make([]string, len(list))
	for i, n := range list {
		names[i] = n.GetString_().GetSval()
	}
	return names
}
