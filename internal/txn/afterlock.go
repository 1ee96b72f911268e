package txn

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// Programs synchronize by their locks. So at READ COMMITTED the statements after a lock see all that was committed before it was asked for,
// and by its grant's floor all that was while it waited. A question for a fresh snapshot goes with each request for that.
//
// At the adjudicator's own site a lock takes no round trip, and the question does. So its answer is awaited only by a statement that could
// tell the difference. One that reads nothing but rows which it locks cannot, since their grants bring their newest versions.

// freshQuestion is one for a fresh snapshot, for which nobody need wait.
type freshQuestion struct {
	awaitCall
	askedAt time.Duration
	// answered says that its session has been woken.
	answered bool
}

func (q *freshQuestion) isAnswered(g *Gateway) bool {
	return q.answered || time.Duration(g.asOf.Load()) > q.askedAt
}

func (s *session) askForFresh() {
	q := &freshQuestion{awaitCall: awaitCall{parker: s.g.newParker(), deadline: s.deadline(), due: s.due(), ask: true}, askedAt: s.g.env.Now()}
	s.locks.question = q
	s.g.env.Post(actor.Gateway, &q.awaitCall)
}

// awaitAnswer returns once the frontier has all that the snapshot is behind by.
func (t *readCommitted) awaitAnswer() error {
	q := t.behind
	if t.behind = nil; q.isAnswered(t.g) {
		return nil
	}
	began := t.g.env.Now()
	woken := q.parker.Park(t.ctx)
	if t.waited += t.g.env.Now() - began; !woken {
		return cancelled(t.ctx)
	}
	if q.err != nil { // The node may have got over that since.
		if err := t.await(0, true, false); err != nil {
			return err
		}
	}
	q.answered = true
	return nil
}

// CatchUp implements ByStatement.
func (t *readCommitted) CatchUp() (moved bool, err error) {
	if t.behind == nil {
		return false, nil
	}
	if err := t.awaitAnswer(); err != nil {
		return false, err
	}
	moved, err = t.NextStatement(t.query)
	t.behind = nil
	return moved, err
}

// readWithoutLock reports whether the present pass rests on anything that neither a lock nor the commit's check vouches for.
func (t *readCommitted) readWithoutLock() bool {
	return len(t.spans) > len(t.locks.pass.before.spans) || slices.ContainsFunc(t.rows, func(r row) bool {
		if !r.read || r.op != 0 || r.guarded && r.Value != nil || r.Key.Table() < keys.FirstUserTable {
			return false
		}
		held := t.locks.rows[string(r.Key)]
		return held == nil || held.used < share
	})
}

func (t *readCommitted) startOverCaughtUp() error {
	return &RetryAfter{Wait: func() (clock.Timestamp, error) {
		err := t.awaitAnswer()
		return t.g.frontier(), err
	}}
}

// NeedLocks implements Tx. A pass that may yet have to start over must not sleep first.
func (t *readCommitted) NeedLocks() error {
	if t.behind != nil && t.locks.pass != nil {
		return t.startOverCaughtUp()
	}
	return t.interactive.NeedLocks()
}

// Outcomes implements Tx. Nor must it do what cannot be taken back.
func (t *readCommitted) Outcomes(names ...string) (Committed, error) {
	if t.behind != nil && t.locks.pass != nil {
		return nil, t.startOverCaughtUp()
	}
	return t.interactive.Outcomes(names...)
}
