package session

import (
	"slices"
	"strconv"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// A cursor is a portal that SQL can name. One WITH HOLD must outlast its snapshot, so DECLARE runs it to its end and
// keeps the rows: see held.go.

// The commands that have ops of their own.
const declareCommand, fetchCommand, moveCommand = "DECLARE CURSOR", "FETCH", "MOVE"

// keepAll is the limit of a reply whose rows all stay in its portal.
const keepAll = -1

// Bits of DeclareCursorStmt.Options. Those that are not supported are BINARY and SCROLL.
const unsupportedCursors, withHold = 0x1 | 0x2, 0x20

// cursorParams gives the parameters that were not declared no type. The query infers them when it runs.
func cursorParams(text string, declared []types.Type) []types.Type {
	params, lexer := slices.Clip(declared), parse.Lexer{Text: text}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		if t.Is("$") {
			if n, err := strconv.ParseUint(lexer.Next().Text, 10, 16); err == nil && int(n) > len(params) {
				params = append(params, make([]types.Type, int(n)-len(params))...)
			}
		}
	}
	return params
}

func (s *Session) declare(p *portal, node *pg.DeclareCursorStmt) error {
	switch {
	case node.Options&unsupportedCursors != 0 || len(node.Query.GetSelectStmt().GetLockingClause()) > 0:
		return pgerr.New(pgerr.NotSupported, "BINARY, SCROLL and FOR UPDATE cursors are not supported")
	case s.block == noBlock && !s.several && node.Options&withHold == 0:
		return pgerr.New(noActiveTransaction, "DECLARE CURSOR can only be used in transaction blocks")
	}
	outer := p.prepared.statement
	text := textAfter(outer.Text, "for")
	s.scratch = appendKey(s.scratch[:0], outer.fixed.params, text)
	st, err := single(s.parse(s.scratch))
	if err != nil {
		return err
	}
	cursor := s.newPortal([]byte(node.Portalname), s.newPrepared(st))
	if cursor == nil {
		return nil
	}
	cursor.prepared.offset = p.prepared.offset + outer.offset + int32(utf8.RuneCountInString(outer.Text[:len(outer.Text)-len(text)]))
	if _, params := p.args.split(); len(params.data) > 0 {
		cursor.args = append(arguments{0}, params.data...) // its rows are kept as text
	}
	if cursor.declared = true; node.Options&withHold != 0 {
		cursor.hold = heldIfCommitted
	}
	if s.portalsFit() {
		s.describeLater(cursor.prepared)
	}
	switch {
	case s.skipping:
	case cursor.hold == notHeld && st.inParts():
		if o, ok := s.freezing(cursor); ok {
			o.command = declareCommand
			s.postpone(o, reply{kind: replyResult, prepared: cursor.prepared, cursor: cursor}, len(o.args))
		}
	default:
		s.execute(cursor, keepAll)
		s.complete(declareCommand)
	}
	return nil
}

// dropUnfilled drops the portals that were made behind a statement that has failed, and so never got
// their columns or their rows.
func (s *Session) dropUnfilled() {
	for name, p := range s.portals {
		if p.prepared.shape == nil || p.declared && p.parts == nil && p.stage != portalFilled {
			s.dropPortal(name)
		}
	}
}

func (s *Session) findCursor(name string) (*portal, error) {
	switch cursor := s.portals[name]; {
	case cursor == nil:
		return nil, pgerr.New("34000", "cursor %q does not exist", name)
	case !cursor.declared:
		return nil, pgerr.New(pgerr.NotSupported, "only a cursor that DECLARE made can be used from SQL, and %q is a portal of the protocol", name)
	default:
		return cursor, nil
	}
}

func (s *Session) closeCursors() {
	for name, p := range s.portals {
		if p.declared {
			s.dropPortal(name)
		}
	}
}

// holdCursors ends a transaction's cursors WITH HOLD, or lets them outlast it.
func (s *Session) holdCursors(committed bool) {
	for name, p := range s.portals {
		switch {
		case p.hold != heldIfCommitted:
		case committed:
			p.hold, p.shown = held, nil
		default:
			s.dropPortal(name)
		}
	}
}

func (s *Session) closeCursor(name string) (tag string, err error) {
	if name == "" {
		s.closeCursors()
		return "CLOSE CURSOR ALL", nil
	}
	if _, err = s.findCursor(name); err == nil {
		s.dropPortal(name)
	}
	return "CLOSE CURSOR", err
}

// readCursor is the SQL commands FETCH and MOVE.
func (s *Session) readCursor(p *portal, node *pg.FetchStmt, limit int) error {
	cursor, err := s.findCursor(node.Portalname)
	switch {
	case err != nil:
		return err
	case node.Direction != pg.FetchDirection_FETCH_FORWARD || node.HowMany <= 0:
		return pgerr.New(pgerr.NotSupported, "a cursor can only move forward, by a number of rows or ALL")
	case !node.Ismove && !cursor.prepared.answersLike(p.prepared.target):
		return errChangedShape
	case cursor.stage == portalFailed:
		return errPortalFailed
	case cursor.parts != nil:
		s.fetchLater(cursor, int(node.HowMany), commandOf(node), reply{portal: p, cursor: cursor, limit: limit})
		return nil
	}
	if (cursor.stage != portalFilled || len(cursor.enums) > 0) && !node.Ismove {
		if err := s.learnFromCatalog(p); err != nil {
			return err
		}
	}
	s.send(reply{kind: replyCursor, prepared: cursor.prepared, portal: p, cursor: cursor, limit: limit})
	return nil
}

func commandOf(node *pg.FetchStmt) string {
	if node.Ismove {
		return moveCommand
	}
	return fetchCommand
}

// takeRows moves a cursor that has been filled, and returns the records that answer the FETCH or the MOVE. It cannot fail, since
// it may come after the commit.
func takeRows(cursor, fetch *portal, now *identity) (records []byte) {
	node := fetch.prepared.statement.Node.GetFetchStmt()
	tag := engine.Tag{Command: commandOf(node), Counted: true}
	formats, _ := fetch.args.split()
	for tag.Rows < node.HowMany && len(cursor.rest) > 0 {
		kind, body, rest := nextRecord(cursor.rest)
		record := cursor.rest[:len(cursor.rest)-len(rest)]
		cursor.rest = rest
		cursor.shown.note(kind, body)
		switch {
		case kind == recordNotice:
			records = append(records, record...)
		case kind == recordRow:
			tag.Rows++
			if node.Ismove {
				continue
			}
			records, _ = appendFetched(records, relabeled(body, cursor, fetch), cursor, formats, now) // What cannot be read back is held whole.
		}
	}
	return appendTag(records, tag)
}

// Cursors implements engine.Env.
func (r *runner) Cursors() (list []exec.Cursor) {
	if r.session == nil {
		r.needsGateway = true
		return nil
	}
	for name, p := range r.session.portals {
		if p.declared {
			list = append(list, exec.Cursor{Name: name, Query: p.prepared.statement.Text, Held: p.hold != notHeld})
		}
	}
	return list
}

// openQueries returns those of the transaction's cursors, and of its named portals that may have more rows.
func (s *Session) openQueries() (list []*statement) {
	for _, p := range s.portals {
		if st := p.prepared.statement; p.hold != held && st.inParts() && (p.declared || p.stage < portalDone) {
			list = append(list, st)
		}
	}
	return list
}

// HasOpenQueryOf implements engine.Env. A query whose table has been renamed since is not found, and goes on with the rows that it had.
func (r *runner) HasOpenQueryOf(table uint32) bool {
	return slices.ContainsFunc(r.op.openQueries, func(st *statement) bool {
		plan, err := r.x.Schema().PlanUntil(r.session.ctx, st.query)
		return err == nil && plan.Mentions(table)
	})
}
