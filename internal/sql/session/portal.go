package session

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"strconv"

	"tidewater/internal/pgerr"
)

// The limits on the named portals of one transaction.
const (
	maxPortals     = 1024
	maxPortalBytes = 128 << 20
)

// portal is a statement with its parameters. It lasts until its transaction ends.
type portal struct {
	prepared *prepared
	args     arguments
	argsBy   *statement
	started  bool
	// declared is set on a cursor, and filled once it has all its rows.
	declared, filled bool
	hold             hold
	// written is the statement with its literals, if prepared is its template.
	written string
	// depth is how many savepoints there were when the portal was made.
	depth int

	// rest holds the records that lie beyond the rows that the client has asked for so far.
	rest []byte
	// more and stop are set if the statement itself is suspended, and makes records on demand.
	more func() ([]byte, bool)
	stop func()
	// done is set once the tag has been sent.
	done bool
	// shown follows what the client takes from rest, if there is a transcript.
	shown *shown
}

// hold says whether a cursor outlasts its transaction.
type hold uint8

const (
	notHeld hold = iota
	heldIfCommitted
	held
)

func (p *portal) close() {
	if p.stop != nil {
		p.stop()
	}
	p.more, p.stop = nil, nil
}

func (s *Session) newPortal(name []byte, prepared *prepared) *portal {
	fresh := portal{prepared: prepared, depth: s.savepoints.depth()}
	if len(name) > 0 {
		if s.portals[string(name)] != nil {
			s.Fail(pgerr.New("42P03", "cursor %q already exists", name))
			return nil
		}
		if s.portals == nil {
			s.portals = map[string]*portal{}
		}
		p := new(fresh)
		s.portals[string(name)] = p
		return p
	}
	// The unnamed portal is used again, unless a reply that is waiting still needs it.
	s.dropPortal("")
	if s.unnamed == nil || len(s.replies) > 0 {
		s.unnamed = new(portal)
	}
	fresh.args = s.unnamed.args[:0]
	*s.unnamed = fresh
	return s.unnamed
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
	switch p := s.portals[name]; {
	case p != nil:
		p.close()
		delete(s.portals, name)
	case name != "" || s.unnamed == nil:
	case len(s.replies) > 0:
		s.unnamed.close()
		s.unnamed = nil
	default:
		s.unnamed.close()
		*s.unnamed = portal{args: reuse(s.unnamed.args)}
	}
}

// dropPortals drops those that were made at or after a depth of savepoints.
func (s *Session) dropPortals(depth int) {
	for name, p := range s.portals {
		// Whether the whole transaction commits is for holdCursors to hear.
		if p.depth >= depth && (p.hold == notHeld || p.hold == heldIfCommitted && depth > 0) {
			s.dropPortal(name)
		}
	}
	if s.unnamed != nil && s.unnamed.depth >= depth {
		s.dropPortal("")
	}
}

var errPortalClosed = errors.New("the portal was closed")

// suspend gives a portal a coroutine that runs its query, so that a client can fetch a result of any
// size in parts, between other statements.
func (s *Session) suspend(o op) {
	o.index, o.expect = 0, 0
	alone, tx := &program{ops: []op{o}, now: s.program.now, seed: s.program.seed, hasSeed: s.program.hasSeed}, s.open
	if o.shown != nil {
		o.shown.ending = endUnreached
	}
	o.partial.more, o.partial.stop = iter.Pull(func(yield func([]byte) bool) {
		r := s.takeRunner()
		defer r.release(&s.engine.runners)
		closed := false
		r.spill = func(records []byte) error {
			if closed = closed || !yield(records); closed {
				return errPortalClosed
			}
			return nil
		}
		err := cmp.Or(r.begin(tx, alone, r.own[:0]), s.checkKept())
		if err == nil {
			err = r.run(&alone.ops[0])
		}
		if closed {
			return
		}
		if err != nil {
			s.noteLoss(r, err)
			r.out = r.appendError(r.out, err)
		}
		yield(r.out)
	})
}

// fetch sends up to limit rows, or all if limit is 0, from a portal that has been started.
func (s *Session) fetch(to *reply) {
	p, rows := to.portal, 0
	if p.done {
		s.sendSelected(0)
		return
	}
	for to.limit == 0 || rows < to.limit || !p.prepared.results().returnsRows {
		if len(p.rest) == 0 && p.more != nil {
			p.rest, _ = p.more()
			s.task.Pause()
		}
		if len(p.rest) == 0 {
			s.failAt(to, pgerr.New("55000", "the portal cannot be run, because its statement has ended"))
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
			s.sendSelected(rows)
		case kind == recordTag && len(count) < len(body) && p.prepared.results().returnsRows:
			s.out.CommandComplete(strconv.AppendInt(append(s.tag[:0], count...), int64(rows), 10))
		default:
			s.sendRecord(to, kind, body)
		}
		if kind.ends() {
			p.close()
			p.done = true
			return
		}
	}
	s.out.Signal(PortalSuspended)
}
