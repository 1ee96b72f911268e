package txn

import (
	"context"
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
	// beginning says that it is interactive, and still in flight for its snapshot.
	beginning bool
	// idleSince is when the last transaction ended, or 0.
	idleSince time.Duration
}

// An entrant is a transaction at the gate. It implements admission.Waiter.
type entrant struct {
	parker Parker
	ctx    context.Context
	// timeoutAt, if not 0, stands in for a timer that would end ctx.
	timeoutAt time.Duration
	ticket    admission.Ticket
	// decision belongs to the gate while it is in line.
	decision admission.Decision
}

// GivesUp implements admission.Waiter.
func (e *entrant) GivesUp(now time.Duration) bool {
	return e.ctx.Err() != nil || e.timeoutAt != 0 && now >= e.timeoutAt
}

// Wake implements admission.Waiter.
func (e *entrant) Wake(d admission.Decision) {
	e.decision = d
	e.parker.Unpark()
}

func (s *session) class() admission.ClassID {
	return admission.ClassID{Role: s.opts.Role, Statement: s.opts.Fingerprint}
}

// admit asks admission control whether the transaction may begin.
func (s *session) admit() error {
	if s.opts.Upkeep {
		return nil
	}
	e := &s.entrant
	if s.opts.Resumes {
		s.takeBatched()
	} else {
		*e = entrant{parker: s.parker, ctx: s.ctx}
		request := admission.Request{Class: s.class(), Digest: s.opts.Digest, Interactive: !s.oneMessage, Retry: s.place.tries > 0 || s.opts.Waited}
		if now := s.g.env.Now(); s.enterGate(request, now) {
			s.parker.Park(context.Background()) // The gate sees that it is cancelled.
			s.waited += s.g.env.Now() - now
		}
	}
	switch {
	case e.decision == admission.Admit:
		s.ticket, s.statements, s.triesBefore, s.beginning = e.ticket, 1, s.place.tries, !s.oneMessage
		return nil
	case e.decision == admission.Withdraw:
		return cancelled(s.ctx)
	case s.g.trouble(true) != "":
		return s.g.unavailable("serve")
	}
	s.g.Counters.Refused.Add(1)
	return ErrRefused
}

// enterGate reports whether the session's entrant is in line. If so its Parker is woken once that has its decision.
func (s *session) enterGate(request admission.Request, now time.Duration) (inLine bool) {
	g, e, decision := s.g, &s.entrant, admission.Refuse
	if request.Retry || g.inFlight.Load() < maxInFlight && g.inFlightBytes.Load() < maxInFlightBytes {
		request.BackToBack = s.idleSince != 0 && now-s.idleSince < admission.BackToBack
		if decision, e.ticket = g.gate.Enter(request, e, now); decision == admission.Queue {
			return true
		}
	}
	e.decision = decision
	return false
}

// endBeginning tells admission control that an interactive transaction has its snapshot, or must wait in line for that.
func (s *session) endBeginning() {
	if s.beginning {
		s.beginning = false
		s.ticket.Unblock()
	}
}

func (a *attempt) rowsUsed() int { return len(a.rows) + a.brought + a.writes + a.spilled }

// discharge tells admission control what the transaction took, in so many attempts like its last.
func (s *session) discharge(attempts int) {
	if s.ticket == (admission.Ticket{}) {
		return
	}
	if !s.oneMessage {
		attempts = 1 // Each is admitted by itself.
	}
	s.endBeginning()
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
	frontier := g.frontier()
	node.Stalled, g.tickedAt = frontier == g.tickedAt, frontier
	load, before := g.gate.Tick(now, node, view), g.board.Load.Load()
	if load != *before {
		g.board.Load.Store(new(load))
	}
	switch {
	case load.Refusing > 0 && before.Refusing == 0:
		g.env.Logger().Info("this node has begun to refuse transactions, since the cluster has no time for them")
	case load.Refusing == 0 && before.Refusing > 0:
		g.env.Logger().Info("this node no longer refuses transactions")
	}
}

// Waiting returns how many transactions wait in line to begin.
func (g *Gateway) Waiting() int { return g.gate.Waiting() }
