package txn

import (
	"cmp"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn/admission"
)

// These bound what waits for adjudicators and logs, whatever admission control says.
const (
	maxInFlight      = 50_000
	maxInFlightBytes = 512 << 20
)

// ErrRefused is the answer to a request of which nothing has been kept or sent. It is made once, since refusing must
// cost next to nothing.
var ErrRefused = &pgerr.Error{
	Code:    pgerr.Overloaded,
	Message: "the cluster is overloaded, and has refused this request without starting it",
	Hint:    "Try again after a pause. The metric tidewater_admitted_share says how much each node admits.",
}

// admitted is what a session keeps for admission control.
type admitted struct {
	// These are of the open transaction. triesBefore is how often its client had conflicted when it began.
	ticket                  admission.Ticket
	statements, triesBefore int
	// idleSince is when the last transaction ended, or 0.
	idleSince time.Duration
	// refused is the fingerprint of a request that has been refused since, at refusedAt.
	refused   uint64
	refusedAt time.Duration
}

// A queueCall waits at the gate. It implements admission.Waiter.
type queueCall struct {
	ticket   admission.Ticket
	parker   Parker
	decision admission.Decision
}

// Wake implements admission.Waiter.
func (c *queueCall) Wake(admitted bool) {
	if c.decision = admission.Refuse; admitted {
		c.decision = admission.Admit
	}
	c.parker.Unpark()
}

// gateVerdict is what admission.Gate.Decide returns.
type gateVerdict struct {
	decision admission.Decision
	ticket   admission.Ticket
	delay    time.Duration
}

func (s *session) class() admission.ClassID {
	return admission.ClassID{Role: s.opts.Role, Statement: s.opts.Fingerprint}
}

// admit asks admission control whether the transaction may begin.
func (s *session) admit() error {
	if s.opts.Upkeep {
		return nil
	}
	if s.opts.Resumes {
		return s.obey(s.takeBatched())
	}
	request := admission.Request{Class: s.class(), Digest: s.opts.Digest, Interactive: !s.oneMessage, Retry: s.place.tries > 0 || s.opts.Waited}
	return s.obey(s.askGate(request, s.g.env.Now()))
}

func (s *session) askGate(request admission.Request, now time.Duration) (v gateVerdict) {
	g := s.g
	if !request.Retry && (g.inFlight.Load() >= maxInFlight || g.inFlightBytes.Load() >= maxInFlightBytes) {
		return gateVerdict{decision: admission.Refuse}
	}
	request.BackToBack = s.idleSince != 0 && now-s.idleSince < admission.BackToBack
	request.Again = s.refusedAt != 0 && s.refused == request.Class.Statement && now-s.refusedAt < admission.BackToBack
	v.decision, v.ticket, v.delay = g.gate.Decide(request)
	return v
}

// obey returns once the transaction may begin, or with its refusal.
func (s *session) obey(v gateVerdict) error {
	g, decision, ticket, delay := s.g, v.decision, v.ticket, v.delay
	if decision == admission.Queue {
		call := &queueCall{ticket: ticket, parker: s.parker}
		if err := s.call(call); err != nil {
			return err
		}
		decision = call.decision
	}
	if decision == admission.Admit {
		s.ticket, s.statements, s.triesBefore = ticket, 1, s.place.tries
		return nil
	}
	if g.trouble(true) != "" {
		return g.unavailable("serve")
	}
	if s.noteRefusal(s.opts.Fingerprint, delay); delay > 0 {
		return cmp.Or(s.sleep(delay), error(ErrRefused))
	}
	return ErrRefused
}

// noteRefusal counts one that the client gets after a delay.
func (s *session) noteRefusal(fingerprint uint64, delay time.Duration) {
	s.g.Counters.Refused.Add(1)
	s.refused, s.refusedAt = fingerprint, s.g.env.Now()+delay
}

func (s *session) noteCommit(began time.Duration) { s.g.gate.NoteCommit(s.g.env.Now() - began) }

func (a *attempt) rowsUsed() int { return len(a.rows) + a.brought + a.writes + a.spilled }

// discharge tells admission control what the transaction took, in so many attempts like its last.
func (s *session) discharge(attempts int) {
	if s.ticket == (admission.Ticket{}) {
		return
	}
	if !s.oneMessage {
		attempts = 1 // Each is admitted by itself.
	}
	usage := admission.Usage{
		Statements: s.statements,
		Rows:       attempts * s.rowsUsed(),
		Computing:  time.Duration(attempts*s.steps) * StepWork,
		Conflicted: s.place.tries > s.triesBefore,
	}
	if s.last.Called {
		usage = s.template.usage()
	}
	s.ticket.Finish(usage)
	s.admitted = admitted{idleSince: s.g.env.Now()}
}

// tickAdmission shows admission control what the node has measured, and posts what it makes of that.
func (g *Gateway) tickAdmission(view *cluster.View, now time.Duration) {
	var node admission.Node
	if g.Measure != nil {
		node = g.Measure()
	}
	frontier, before := g.frontier(), g.gate.State()
	node.Epoch, node.Stalled, g.tickedAt = view.Epoch.Number, frontier == g.tickedAt, frontier
	load := g.gate.Tick(now, node, view)
	if load != *g.board.Load.Load() {
		g.board.Load.Store(new(load))
	}
	if state := g.gate.State(); state != before {
		g.env.Logger().Info("admission control changed its state", "from", before, "to", state)
	}
}
