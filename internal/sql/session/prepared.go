package session

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// The limits on what one connection may keep prepared. Each statement counts as its text and a charge.
const (
	maxPreparedBytes = 128 << 20
	preparedCharge   = 4 << 10
	maxStatementName = 1 << 10
)

// prepared is a statement as one session knows it.
type prepared struct {
	statement *statement
	// shape is what the client has been told, or may be told. It is nil while the op that describes
	// the statement has yet to run, and describedBy is then one more than that op's index.
	shape       *shape
	describedBy int
	// pinned says that statement declares the parameter types of shape.
	pinned bool
	// target is what an EXECUTE statement runs, or the query of a FETCH's cursor.
	target *prepared
	size   int
	// retained is the statement as it was prepared, unless that is unnamed and small.
	retained *statement
	// offset is how many characters of a simple query come before the statement's Source.
	offset int32
	// under is the identity that the session had at the Parse or the PREPARE. It is nil for any other statement.
	under *identity
	// labels is set if it has literals of enums.
	labels *boundLabels
}

// undo takes back a change that was made behind a statement that may yet fail.
type undo struct {
	// back is set for a change to the portals. The rest is for one to the prepared statements.
	back     func()
	name     string
	previous *prepared
}

func (s *Session) newPrepared(st *statement) *prepared {
	p := &prepared{statement: st, shape: st.fixed, pinned: st.fixed != nil, size: st.unshared() + preparedCharge}
	if execute := st.Node.GetExecuteStmt(); execute != nil {
		// One that names another EXECUTE is refused when it is run. It must not keep a chain of them alive.
		if target := s.prepared[execute.Name]; target != nil && !target.executes() {
			p.target = target
		}
	} else if fetch := st.Node.GetFetchStmt(); fetch != nil && !fetch.Ismove && s.portals[fetch.Portalname] != nil {
		p.target = s.portals[fetch.Portalname].prepared
	}
	return p
}

func (p *prepared) executes() bool { return p.statement.Node.GetExecuteStmt() != nil }

// otherZone returns the zone in which the statement was prepared, if its literals may read differently now. Otherwise it
// returns nil. As in PostgreSQL, those of a COPY or of a command are read only when it runs.
func (p *prepared) otherZone(now *identity) *time.Location {
	if p.under == nil || p.under.zoneName == now.zoneName {
		return nil
	}
	switch p.statement.Node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_ExplainStmt, *pg.Node_CallStmt:
	default:
		return nil
	}
	quotes := false
	p.statement.Walk(func(node any) {
		if constant, ok := node.(*pg.A_Const); ok && constant.GetSval() != nil {
			quotes = true
		}
	})
	if !quotes {
		return nil
	}
	return cmp.Or(p.under.loaded, time.UTC)
}

// results returns the shape whose columns the statement returns.
func (p *prepared) results() *shape {
	if p.target != nil {
		return p.target.results()
	}
	return p.shape
}

// willReturnRows needs no shape. To run a message early for one would make its transaction interactive.
func (p *prepared) willReturnRows() bool {
	if p.target != nil {
		return p.target.willReturnRows()
	}
	if p.shape != nil {
		return p.shape.returnsRows
	}
	switch n := p.statement.Node.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return n.SelectStmt.IntoClause == nil
	case *pg.Node_InsertStmt:
		return len(n.InsertStmt.ReturningList) > 0
	case *pg.Node_UpdateStmt:
		return len(n.UpdateStmt.ReturningList) > 0
	case *pg.Node_DeleteStmt:
		return len(n.DeleteStmt.ReturningList) > 0
	case *pg.Node_ExplainStmt, *pg.Node_CallStmt: // Only the catalog tells whether a procedure has results.
		return true
	}
	return false
}

func (s *Session) prepare(name string, st *statement) bool {
	p := s.newPrepared(st)
	p.under = s.settings.identity
	if len(name) > maxStatementName {
		s.Fail(pgerr.New(pgerr.LimitExceeded, "the name of a prepared statement may have %d bytes", maxStatementName))
		return false
	}
	var unpaid error
	if name != "" || p.size > governor.Free {
		unpaid, p.retained = s.retain(st), st
		defer s.letGo(st)
	}
	switch {
	case unpaid != nil && s.preparedBytes+p.size > governor.Free:
		s.Fail(unpaid)
	case s.prepared[name] != nil:
		s.Fail(pgerr.New("42P05", "prepared statement %q already exists", name))
	case name != "" && s.preparedBytes+p.size > maxPreparedBytes:
		s.Fail(pgerr.New(pgerr.LimitExceeded, "the connection has %d prepared statements, which is its limit of %d MiB; close some", len(s.prepared), maxPreparedBytes>>20))
	default:
		s.describeLater(p)
		s.setPrepared(name, p)
	}
	return !s.skipping
}

// describeLater has the statement compiled in the transaction's snapshot, which costs no round trip
// if the same message goes on to run it.
func (s *Session) describeLater(p *prepared) {
	if p.shape != nil {
		return
	}
	if s.block != noBlock {
		s.start()
	}
	o, guess := s.newOp(opDescribe, p.statement), s.guessShape(p.statement)
	if guess != nil {
		o.expect = guess.wholeHash
	}
	if p.under != nil {
		o.prepared = p
	}
	p.describedBy = len(s.program.ops) + 1
	s.postpone(o, reply{kind: replyShape, prepared: p, guess: guess}, p.statement.unshared())
}

// pin fixes the types that were inferred for the parameters, as PostgreSQL does. The client encodes
// its values by them, whatever becomes of the tables.
func (s *Session) pin(p *prepared) error {
	if len(p.shape.params) > 0 {
		s.scratch = p.appendPinnedKey(s.scratch[:0])
		st, err := single(s.parse(s.scratch))
		if err != nil {
			return err
		}
		p.statement = st
	}
	p.pinned = true
	return nil
}

func (p *prepared) appendPinnedKey(dst []byte) []byte {
	return appendKey(dst, p.shape.params, p.statement.Source)
}

func (s *Session) findPrepared(name []byte) *prepared {
	p := s.prepared[string(name)]
	if p == nil {
		s.Fail(errNoStatement(string(name)))
	}
	return p
}

func errNoStatement(name string) error {
	if name == "" {
		return pgerr.New("26000", "unnamed prepared statement does not exist")
	}
	return pgerr.New("26000", "prepared statement %q does not exist", name)
}

// setPrepared gives a name a new meaning, or none if p is nil.
func (s *Session) setPrepared(name string, p *prepared) {
	previous := s.prepared[name]
	if previous == p {
		return
	}
	if len(s.replies) > 0 {
		s.undo = append(s.undo, undo{name: name, previous: previous})
		if previous != nil {
			s.held += previous.statement.unshared() // The next reply checks that.
		}
	}
	s.replacePrepared(name, p)
}

func (s *Session) replacePrepared(name string, p *prepared) {
	if p != nil && p.retained != nil {
		_ = s.retain(p.retained) // prepare has judged that.
	}
	if previous := s.prepared[name]; previous != nil {
		s.preparedBytes -= previous.size
		if delete(s.prepared, name); name != "" {
			s.loan.version++
		}
		if previous.retained != nil {
			s.letGo(previous.retained)
		}
	}
	if p != nil {
		s.preparedBytes += p.size
		if s.prepared[name] = p; s.deallocated != nil {
			delete(s.deallocated, hashOfText(name))
		}
	}
}

func (s *Session) deallocateAll() {
	for _, name := range slices.Collect(maps.Keys(s.prepared)) {
		if name != "" {
			s.noteDeallocated(name)
			s.setPrepared(name, nil)
		}
	}
}

func (s *Session) deallocate(node *pg.DeallocateStmt) (tag string, err error) {
	if node.Name == "" {
		s.deallocateAll()
		return "DEALLOCATE ALL", nil
	}
	if s.prepared[node.Name] == nil {
		return "", errNoStatement(node.Name)
	}
	s.noteDeallocated(node.Name)
	s.setPrepared(node.Name, nil)
	return "DEALLOCATE", nil
}

// prepareCommand is the SQL command PREPARE.
func (s *Session) prepareCommand(text string, node *pg.PrepareStmt) error {
	declared := make([]types.Type, len(node.Argtypes))
	for i, arg := range node.Argtypes {
		names := parse.Names(arg.GetTypeName().GetNames())
		t, err := types.Lookup(names[len(names)-1], nil, len(arg.GetTypeName().GetArrayBounds()) > 0)
		if err != nil {
			return err
		}
		declared[i] = t
	}
	s.scratch = appendKey(s.scratch[:0], declared, textAfter(text, "as"))
	st, err := single(s.parse(s.scratch))
	if err == nil {
		s.prepare(node.Name, st)
	}
	return err
}

// answersLike is for a name that may have been given to another statement, since the client was told
// what to expect.
func (p *prepared) answersLike(described *prepared) bool {
	return p == described || described != nil && p.shape != nil && described.shape != nil && p.shape.hash == described.shape.hash
}

// executeCommand is the SQL command EXECUTE. It turns the portal into one of the statement named.
func (s *Session) executeCommand(p *portal, node *pg.ExecuteStmt) (err error) {
	target, described := s.prepared[node.Name], p.prepared.target
	if target == nil {
		return errNoStatement(node.Name)
	}
	if target.executes() {
		return pgerr.New(pgerr.NotSupported, "EXECUTE of a statement that is itself an EXECUTE is not supported")
	}
	if !target.answersLike(described) {
		return errChangedShape
	}
	list := "SELECT "
	if len(node.Params) > 0 {
		text := p.prepared.statement.Text
		list += textAfter(text[:lastToken(text).Pos], "(")
	}
	s.scratch = appendKey(s.scratch[:0], nil, list)
	p.prepared = target
	p.argsBy, err = single(s.parse(s.scratch))
	return err
}

// textAfter returns what follows the first token of a kind.
func textAfter(text, token string) string {
	lexer := parse.Lexer{Text: text}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		if t.Is(token) {
			return text[t.Pos+len(t.Text):]
		}
	}
	return ""
}

func lastToken(text string) (last parse.Token) {
	lexer := parse.Lexer{Text: text}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		last = t
	}
	return last
}
