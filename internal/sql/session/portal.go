package session

import (
	"bytes"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
)

// The limits on the named portals of one transaction.
const (
	maxPortals     = 1024
	maxPortalBytes = 128 << 20
)

var errTooManyPortals = pgerr.New(pgerr.LimitExceeded, "a transaction may have %d portals, of %d MiB in all; close some", maxPortals, maxPortalBytes>>20)

// portal is a statement with its parameters. It lasts until its transaction ends.
//
// A plain SELECT makes its rows as they are asked for (query.go). Any other statement runs to its end at once, and the
// portal keeps the rows that the client has yet to fetch.
type portal struct {
	prepared *prepared
	args     arguments
	argsBy   *statement
	stage    stage
	// declared is set on a cursor.
	declared bool
	hold     hold
	// holdsWhole says that its rows are as held.go describes.
	holdsWhole bool
	// written is the statement with its literals, if prepared is its template.
	written string
	// commented has the comments before it too, if its statement has left those out so that it can be shared.
	commented string
	// savepointsBefore is how many savepoints its transaction had made before it.
	savepointsBefore int

	// enums are those of a filled cursor's columns as they were then, or all that a FETCH of it sees.
	enums []*catalog.Enum
	// bySuperuser is what a SHOW has learnt of its role.
	bySuperuser bool

	// parts is set if the rows are made as they are asked for.
	parts *parts
	// rest holds the records that lie beyond the rows that the client has asked for so far.
	rest []byte
	// shown follows what the client takes from rest, if there is a transcript.
	shown *shown
}

// stage says how far a portal has got.
type stage uint8

const (
	portalBound stage = iota
	// portalStarted has an op, which may yet have to run.
	portalStarted
	// portalFilled has all its rows in rest.
	portalFilled
	portalDone
	portalFailed
)

// hold says whether a cursor outlasts its transaction.
type hold uint8

const (
	notHeld hold = iota
	heldIfCommitted
	held
)

func (s *Session) newPortal(name []byte, prepared *prepared) *portal {
	fresh := portal{prepared: prepared, savepointsBefore: s.savepointsMade}
	if len(name) > 0 {
		if s.portals[string(name)] != nil {
			s.Fail(pgerr.New("42P03", "cursor %q already exists", name))
			return nil
		}
		p := new(fresh)
		s.setPortal(string(name), p)
		return p
	}
	// The unnamed portal is used again, unless a reply that is waiting still needs it.
	s.dropPortal("")
	if s.unnamed == nil {
		s.setPortal("", new(portal))
	}
	fresh.args = s.unnamed.args[:0]
	*s.unnamed = fresh
	return s.unnamed
}

// setPortal gives a name a new meaning, or none if p is nil.
func (s *Session) setPortal(name string, p *portal) {
	previous := s.replacePortal(name, p)
	if len(s.replies) > 0 && (name != "" || s.savepointsMade > 0) {
		s.undo = append(s.undo, undo{back: func() { s.replacePortal(name, previous) }})
	}
}

func (s *Session) replacePortal(name string, p *portal) (previous *portal) {
	if name == "" {
		previous, s.unnamed = s.unnamed, p
		return previous
	}
	if s.portals == nil {
		s.portals = map[string]*portal{}
	}
	if previous = s.portals[name]; p == nil {
		delete(s.portals, name)
	} else {
		s.portals[name] = p
	}
	return previous
}

// beforeChanging lets an error of a statement that is still waiting take back what is about to be done to a portal.
func (s *Session) beforeChanging(p *portal) {
	if len(s.replies) == 0 || s.savepointsMade == 0 && p.hold == notHeld { // It would not outlive the error.
		return
	}
	was := *p
	s.undo = append(s.undo, undo{back: func() {
		if was.stage == portalBound {
			p.stage, p.prepared, p.argsBy, p.parts = was.stage, was.prepared, was.argsBy, was.parts
		} else if was.stage == portalFilled {
			p.rest = was.rest
		}
	}})
}

// portalsFit checks the limits after a named portal has been added.
func (s *Session) portalsFit() bool {
	if err := s.checkKept(); err != nil {
		s.Fail(err)
	}
	return !s.skipping
}

func (s *Session) findPortal(name []byte) *portal {
	p := s.unnamed
	if len(name) > 0 {
		p = s.portals[string(name)]
	}
	if p == nil || p.prepared == nil {
		s.Fail(pgerr.New("34000", "portal %q does not exist", name))
		return nil
	}
	return p
}

func (s *Session) dropPortal(name string) {
	p := s.unnamed
	if name != "" {
		p = s.portals[name]
	}
	if p == nil {
		return
	}
	// Behind a statement that may yet fail, a portal may come back with a savepoint. See endDroppedQueries.
	if p.parts != nil && (len(s.replies) == 0 || p.savepointsBefore == s.savepointsMade) {
		if p.parts.closed = true; len(s.replies) == 0 {
			s.queries.end(p.parts)
		}
	}
	if name == "" && len(s.replies) == 0 {
		*p = portal{args: reuse(p.args)}
	} else {
		s.setPortal(name, nil)
	}
}

// endDroppedQueries follows a program, which had to run before it was known which portals stay.
func (s *Session) endDroppedQueries() {
	if s.queries == nil || len(s.queries.open) == 0 {
		return
	}
	kept := make(map[*parts]bool, len(s.portals)+1)
	for _, p := range s.portals {
		kept[p.parts] = true
	}
	if s.unnamed != nil {
		kept[s.unnamed.parts] = true
	}
	for id := range s.queries.open {
		if !kept[id] {
			s.queries.end(id)
		}
	}
}

// dropPortals drops those that were made after the savepoint with a number, which is 0 for the transaction's start.
func (s *Session) dropPortals(savepoint int) {
	for name, p := range s.portals {
		// Whether the whole transaction commits is for holdCursors to hear.
		if p.savepointsBefore >= savepoint && (p.hold == notHeld || p.hold == heldIfCommitted && savepoint > 0) {
			s.dropPortal(name)
		}
	}
	if s.unnamed != nil && s.unnamed.savepointsBefore >= savepoint {
		s.dropPortal("")
	}
}

// freezeOthers comes before a portal's op. A query sees its tables as they were when it was bound.
func (s *Session) freezeOthers(running *portal) {
	for _, p := range s.portals {
		if p != running {
			s.freeze(p)
		}
	}
	if p := s.unnamed; p != nil && p != running && p.prepared != nil {
		s.freeze(p)
	}
}

// freeze adds an op with no reply, if the portal has a query that is only bound. The op after it answers for both,
// and takes both back if either fails.
func (s *Session) freeze(p *portal) {
	if p.stage != portalBound || !p.prepared.statement.inParts() {
		return
	}
	if o, ok := s.freezing(p); ok {
		s.undo = append(s.undo, undo{back: func() { p.stage, p.parts = portalBound, nil }})
		s.program.ops = append(s.program.ops, o)
		s.hold(replyCharge + len(o.args))
	}
}

// freezing returns the op that starts a portal's query, and makes no rows yet.
func (s *Session) freezing(p *portal) (o op, ok bool) {
	if o, ok = s.startPortal(p); ok {
		o.kind, p.parts = opFreeze, new(parts)
		o.join(p.parts)
	}
	return o, ok
}

// fetchLater adds an op that asks a portal's query for more rows, on behalf of that portal or of a FETCH.
func (s *Session) fetchLater(p *portal, count int, command string, r reply) {
	r.kind, r.prepared, r.undo = replyResult, p.prepared, len(s.undo)
	if s.freezeOthers(p); s.skipping {
		return
	}
	s.beforeChanging(p)
	o := s.newOp(opFetch, p.prepared.statement)
	formats, _ := r.portal.args.split()
	o.args, o.limit, o.command = arguments(nil).withFormats(formats), count, command
	o.join(p.parts)
	s.postponeOrRun(o, r)
}

// fetch sends up to limit rows, or all if limit is 0, from a portal that has been filled. It cannot fail, since it may
// come after the commit.
func (s *Session) fetch(to *reply) {
	p, rows := to.portal, 0
	for to.limit == 0 || rows < to.limit || !p.prepared.results().returnsRows {
		if len(p.rest) == 0 {
			s.out.CommandComplete([]byte(tagOfNoRows(p.prepared.statement)))
			return
		}
		kind, body, rest := nextRecord(p.rest)
		p.rest = rest
		p.shown.note(kind, body)
		if kind == recordRow {
			rows++
		}
		// A tag counts the rows of this fetch alone.
		switch count := bytes.TrimRight(body, "0123456789"); {
		case kind == recordSelected:
			s.sendSelected(to, rows)
		case kind == recordRow && p.holdsWhole:
			if to.learnt != nil {
				body = relabeled(body, p, to.learnt)
			}
			formats, _ := p.args.split()
			record, _ := appendFetched(nil, body, p, formats, to.state.settings.identity) // What cannot be read back is held whole.
			_, row, _ := nextRecord(record)
			s.sendRecord(to, kind, row)
		case kind == recordTag && len(count) < len(body) && p.prepared.results().returnsRows:
			s.out.CommandComplete(strconv.AppendInt(append(s.tag[:0], count...), int64(rows), 10))
		default:
			s.sendRecord(to, kind, body)
		}
		if kind.ends() {
			return
		}
	}
	s.out.Signal(PortalSuspended)
}

func tagOfNoRows(st *statement) string {
	switch st.Node.GetNode().(type) {
	case *pg.Node_InsertStmt:
		return "INSERT 0 0"
	case *pg.Node_UpdateStmt:
		return "UPDATE 0"
	case *pg.Node_DeleteStmt:
		return "DELETE 0"
	case *pg.Node_MergeStmt:
		return "MERGE 0"
	case *pg.Node_FetchStmt:
		return "FETCH 0"
	case *pg.Node_VariableShowStmt:
		return "SHOW"
	case *pg.Node_ExplainStmt:
		return "EXPLAIN"
	case *pg.Node_CallStmt:
		return "CALL"
	}
	return "SELECT 0"
}
