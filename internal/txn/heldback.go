package txn

import (
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
)

// An attempt at a one-message transaction, or a pass of a statement that locks, may be thrown away, and must then leave nothing behind.
// This file has the two things that such a run does beside its writes: it says false of names, and its caller signals other connections.

// heldBack is what the last run has yet to do.
type heldBack struct {
	// refusals are the names of which it has said false. They are forbidden once it counts. cost is their nameCost.
	refusals []string
	cost     int
	// act, if not nil, was given to BeforeWaiting at since.
	act   func()
	since time.Duration
}

// holdBackFor bounds how long a transaction works, or waits for its turn, before it acts. It may be waiting for the act's effect.
const holdBackFor = time.Second

// BeforeWaiting implements Session.
func (s *session) BeforeWaiting(act func()) {
	if !s.oneMessage {
		act() // It is a replay, whose client has been told of the act already.
	} else if s.held.act == nil {
		s.held.act, s.held.since = act, s.g.env.Now()
	}
}

// actNow comes before the transaction waits for another client, or takes its time.
func (s *session) actNow() {
	if act := s.held.act; act != nil {
		s.held.act = nil
		act()
	}
}

func (s *session) actIfOverdue() {
	if s.held.act != nil && s.g.env.Now() > s.held.since+holdBackFor {
		s.actNow()
	}
}

// startInTurnOrAct is startInTurn after a run that has lost. Its turn may be held up by the very client that the run would have ended.
func (r *runner) startInTurnOrAct() error {
	err := r.startInTurn(r.wantsFresh, true)
	if r.held.act == nil || err == nil || pgerr.From(err).Code != pgerr.LockNotAvailable {
		return err
	}
	r.actNow()
	r.releaseLocks()
	return r.startInTurn(r.wantsFresh, true)
}

// refuseLater is Outcomes for such a run.
func (s *session) refuseLater(names []string) (Committed, error) {
	switch {
	case len(names) == 0 && s.oneMessage:
		return nil, nil
	case len(names) == 0: // The pass is about to act, and no conflict can have it made again.
		return nil, s.refuseApart()
	case s.g.board.Format() < wire.Format11: // A node would take a name that a commit forbids for that commit's own.
		return s.g.outcomes(s.ctx, &s.opts, names, s.waited)
	}
	found, err := s.peekOutcomes(names)
	if err != nil || len(found.committed) > 0 {
		return found.committed, err
	}
	for _, name := range found.open {
		s.held.cost += nameCost(name)
	}
	if s.held.cost > nameAllowance.Burst {
		return nil, errTooManyNames(s.opts.Role)
	}
	s.held.refusals = append(s.held.refusals, found.open...)
	return nil, nil
}

// refuseApart forbids the names at once, in a transaction of their own. If one has committed meanwhile, the run must be made again.
func (s *session) refuseApart() error {
	names := s.held.refusals
	if s.held.refusals, s.held.cost = nil, 0; len(names) == 0 {
		return nil
	}
	committed, err := s.g.outcomes(s.ctx, &s.opts, names, s.waited)
	if err == nil && len(committed) > 0 {
		return errNeedFresh
	}
	return err
}

// refuse follows the last run of an attempt. One that writes forbids the names among its writes, and so conflicts with a commit of
// any. One that does not has a fresh snapshot, and counts as it is.
func (r *runner) refuse(writes bool) error {
	if !writes || len(r.held.refusals) == 0 {
		return r.refuseApart()
	}
	return r.forbid(r.held.refusals)
}
