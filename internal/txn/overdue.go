package txn

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/sched"
)

// One request may be many transactions and waits, each with a deadline of its own: a lock's queue, a claim of a
// sequence's values, the steps of a schema change, several statements. They may add up to any time on a node that
// is well. But a node that has stalled owes its answer within answerLimit of the request's arrival. So whatever the request
// then waits for is given up once it is older than waitTimeout. That holds also if the stall has just ended, and has
// taken most of that time. One that has outlived answerLimit in health is a long one, and only the deadlines of its
// later parts count.

const (
	// answerLimit is the contract's.
	answerLimit = 10 * time.Second
	// A frontier that has stood still for stalledAfter waits for more than a fail-over. Its age cannot tell, since slow links add to that.
	stalledAfter = 2 * time.Second
	// A request that has lost longStall to one stall has not been making progress, even if it does when it falls due.
	longStall = waitTimeout / 2
)

// stallWatch tells whether the node makes progress.
type stallWatch struct {
	// seen is the frontier at the last sweep, and movedAt when it was last seen to have moved.
	seen    clock.Timestamp
	movedAt time.Duration
	// longAt is when it had last stood still for longStall, or 0.
	longAt time.Duration
	// stalled may be read by any goroutine.
	stalled atomic.Bool
}

func (g *Gateway) watchForStall(now time.Duration) {
	w := &g.stall
	if frontier := g.frontier(); frontier != w.seen {
		w.seen, w.movedAt = frontier, now
	}
	if w.movedAt != 0 && now > w.movedAt+longStall {
		w.longAt = now
	}
	w.stalled.Store(now > w.movedAt+stalledAfter || g.trouble(false) != "")
}

type ageKey struct{}

// WithAge returns a context for all that is done for a client's requests. age tells how long ago the present one
// arrived, and must be safe for concurrent use.
func WithAge(ctx context.Context, age func() time.Duration) context.Context {
	return context.WithValue(ctx, ageKey{}, age)
}

// timeLeft returns how long it is until the context's request is overdue, which may be past, unless there is none, or it is a long one.
func timeLeft(ctx context.Context) (left time.Duration, ok bool) {
	age, ok := ctx.Value(ageKey{}).(func() time.Duration)
	if !ok {
		return 0, false
	}
	is := age()
	return waitTimeout - is, is < answerLimit
}

// due returns from when the session's next call is given up if the node is stalled.
func (s *session) due() time.Duration {
	if left, ok := timeLeft(s.ctx); ok {
		return min(s.deadline(), s.g.env.Now()+max(left, 0))
	}
	return s.deadline()
}

func (g *Gateway) overdue(due, now time.Duration) bool {
	arrived := due - waitTimeout
	return now > due && (g.stall.stalled.Load() || g.stall.longAt > max(arrived+longStall, 0))
}

// Stalled implements Database.
func (g *Gateway) Stalled() error {
	if !g.stall.stalled.Load() {
		return nil
	}
	return g.unavailable("go on with the request")
}

// UntilOverdue is for a wait outside any transaction. The context ends, with Database.Stalled as its cause, if the
// node is stalled when its request is due. A wait that gets past that may be for hours, and must outlast a fail-over.
func UntilOverdue(ctx context.Context, db Database) (_ context.Context, stop func()) {
	left, ok := timeLeft(ctx)
	if !ok {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := db.Env().AfterFunc(max(left, 0), func() {
		for due := true; due && ctx.Err() == nil; _, due = timeLeft(ctx) {
			if err := db.Stalled(); err != nil {
				cancel(err)
			}
			sched.Sleep(ctx, db.Env(), sweepEvery)
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
