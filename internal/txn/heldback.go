package txn

import (
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
)

// An attempt at a one-message transaction, or a pass of a statement that locks, may be thrown away, and must then leave nothing behind.
// This file has the two things that such a run does beside its writes: it says false of names, and its caller signals other connections or sets sequences.

// heldBack is what the last run has yet to do.
type heldBack struct {
	// refusals are the names of which it has said false. They are forbidden once it counts. cost is their nameCost.
	// Each is there once, however often a join asks after it, and refused has the same.
	refusals []string
	refused  map[string]bool
	cost     int
	// act, if not nil, was given to BeforeDelay. It is told of Working at due, unless that is 0.
	act func(Delay)
	due time.Duration
}

// Delay is what keeps a run from its verdict.
type Delay uint8

const (
	// Waiting is a wait for another client, or a sleep. Working is the run's own work, once that has taken workFor.
	Waiting Delay = iota
	Working
)

const (
	// holdBackFor bounds how long a transaction waits for its turn before it acts. It may be waiting for the act's effect.
	holdBackFor = time.Second
	// workFor is about a round trip, by which an act would be late in any case.
	workFor = 100 * time.Millisecond
)

// BeforeDelay implements Session.
func (s *session) BeforeDelay(act func(Delay)) {
	if !s.oneMessage {
		act(Waiting) // It is a replay, whose client has been told of the act already.
	} else if s.held.act = act; s.held.due == 0 {
		s.held.due = s.g.env.Now() + workFor
	}
}

// actNow comes before the transaction waits for another client, or takes its time.
func (s *session) actNow() {
	if act := s.held.act; act != nil {
		s.held.act, s.held.due = nil, 0
		act(Waiting)
	}
}

func (s *session) actIfOverdue() {
	if s.held.due != 0 && s.g.env.Now() > s.held.due {
		s.held.due = 0
		s.held.act(Working)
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
	if s.held.refused == nil {
		s.held.refused = map[string]bool{}
	}
	for _, name := range found.open {
		if !s.held.refused[name] {
			s.held.refused[name] = true
			s.held.refusals = append(s.held.refusals, name)
			s.held.cost += nameCost(name)
		}
	}
	if s.held.cost > nameAllowance.Burst {
		return nil, errTooManyNames(s.opts.Role)
	}
	return nil, nil
}

// refuseApart forbids the names at once, in a transaction of their own. If one has committed meanwhile, the run must be made again.
func (s *session) refuseApart() error {
	names := s.held.refusals
	if s.held.refusals, s.held.refused, s.held.cost = nil, nil, 0; len(names) == 0 {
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
