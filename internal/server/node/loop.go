package node

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/sched"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

const (
	unbounded = math.MaxInt
	// timerSlack is how early or late a core may be flushed rather than have its timer set again.
	timerSlack = 50 * time.Microsecond
	// A core whose last turns have taken over slowTurn on average runs apart. It is worth a thread of its own,
	// and should not keep the others waiting.
	slowTurn, turnsAveraged = 300 * time.Microsecond, 16
)

// loop is a core's inbox and goroutine, and its actor.Env.
//
// A core runs in turns, each of which handles all the mail that has come. Waking a thread costs more
// than most turns do. So the reactor takes those that fall due during its round, and a goroutine that brings
// mail and has nothing else to do takes the turn itself. The loop's own goroutine takes the others.
type loop struct {
	*machinery
	part actor.Part
	rand *rand.Rand
	wake chan struct{}
	// pacer, if set, gathers the events that the core's Env posts to the core. They are the calls of
	// sessions. Other mail has been batched by its sender, and does not wait.
	pacer *pacer
	// leastDelay is the shortest time from mail to its turn being over, since it was last reset.
	leastDelay atomic.Int64
	// progress counts the calls of the core that have returned, for the watchdog.
	progress atomic.Uint64
	outbox   outbox

	mu    sync.Mutex
	inbox []mail
	// waitingSince is when the inbox got its first mail.
	waitingSince time.Duration
	// taken says that a turn is under way, and fired that the timer has fired since the last began.
	taken, fired bool
	// apart says that the reactor leaves the turns to the loop's goroutine.
	apart bool
	// napping says that mail waits for the timer.
	napping bool

	// The rest belongs to whoever has the turn.
	core              actor.Core
	batch             []mail
	timer             sched.Timer
	timerAt, meanTurn time.Duration
}

type mail struct {
	from    cluster.Process
	message any
}

// finished is the second half of some background work.
type finished func()

// newLoop returns a loop whose first turn is kept for run, which brings the core.
func newLoop(m *machinery, part actor.Part) *loop {
	return &loop{machinery: m, part: part, wake: make(chan struct{}, 1), taken: true, rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// add reports whether the mail is the first in the inbox. The caller holds mu.
func (l *loop) add(m mail, limit int) (first bool) {
	if first = len(l.inbox) == 0; first {
		l.waitingSince = l.clock.Mono()
	}
	if len(l.inbox) < limit {
		l.inbox = append(l.inbox, m)
	}
	return first
}

// push leaves mail for the next turn.
func (l *loop) push(m mail, limit int) {
	l.mu.Lock()
	wake := l.add(m, limit) && !l.napping && l.unattended()
	l.mu.Unlock()
	if wake {
		l.rouse()
	}
}

// fire is the timer's function.
func (l *loop) fire() {
	l.mu.Lock()
	l.fired = true
	l.mu.Unlock()
	l.rouseIfNeeded()
}

// wantsTurn reports whether a turn is due. The caller holds mu.
func (l *loop) wantsTurn() bool { return l.fired || len(l.inbox) > 0 && !l.napping }

// unattended reports whether nobody but the loop's goroutine will look for a turn that is due. The caller holds mu.
func (l *loop) unattended() bool { return !l.taken && (l.apart || !l.inRound.Load()) }

func (l *loop) rouseIfNeeded() {
	l.mu.Lock()
	wake := l.wantsTurn() && l.unattended()
	l.mu.Unlock()
	if wake {
		l.rouse()
	}
}

// attend is for the reactor. It takes a turn that is due, and reports whether there was one.
func (l *loop) attend() bool {
	l.mu.Lock()
	if l.taken || l.apart || !l.wantsTurn() {
		l.mu.Unlock()
		return false
	}
	l.turnAndUnlock()
	return true
}

// serve adds mail, and takes a turn unless one is under way.
func (l *loop) serve(m mail, limit int) {
	l.mu.Lock()
	l.add(m, limit)
	l.turnAndUnlock()
}

// gather leaves an event with the pacer, and reports false if that is not gathering.
func (l *loop) gather(m mail) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pacer != nil && l.pacer.gather(m)
}

func (l *loop) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *loop) run(ctx context.Context, core actor.Core) {
	timers := l.reactor
	if l.part == actor.Control {
		timers = nil // Beats and pings must not wait for another core's turn.
	}
	l.core, l.timer = core, timers.NewTimer(l.fire)
	defer l.timer.Stop()
	l.mu.Lock()
	l.taken = false
	var favour favour
	defer favour.drop()
	for {
		busy := l.part == actor.Adjudicator && l.apart
		if l.turnAndUnlock(); !busy || len(l.wake) == 0 {
			favour.drop() // The thread is about to run other goroutines.
		}
		select {
		case <-l.wake:
			if busy {
				favour.take()
			}
			l.mu.Lock()
		case <-ctx.Done():
			return
		}
	}
}

// turnAndUnlock takes a turn, unless one is under way. It is called with mu held, and releases it.
func (l *loop) turnAndUnlock() {
	if l.taken {
		l.mu.Unlock()
		return
	}
	now, since := l.clock.Mono(), l.waitingSince
	if l.fired {
		l.timerAt = 0
	}
	if len(l.inbox) == 0 {
		since = now
	}
	var due time.Duration
	if l.pacer != nil {
		l.inbox = l.pacer.step(now, l.inbox)
		due = l.pacer.due
	}
	l.batch, l.inbox = l.inbox, l.batch[:0]
	l.taken, l.fired, l.napping = true, false, false
	l.mu.Unlock()

	ended, napsUntil := l.turn(since, due)
	l.meanTurn += (ended - now - l.meanTurn) / turnsAveraged

	l.mu.Lock()
	l.taken, l.napping = false, napsUntil > ended
	l.apart = l.part == actor.Control || l.meanTurn > slowTurn || napsUntil != 0 // The turn after a nap is long, whatever the mean.
	l.mu.Unlock()
	l.rouseIfNeeded()
}

// turn hands the core the batch, whose first mail came at since. The next turn is due by due, unless that is 0.
// It returns when the turn ended, and what the core has said if it is an actor.Napper.
func (l *loop) turn(since, due time.Duration) (ended, napsUntil time.Duration) {
	if l.part == actor.CommitLog {
		l.outbox.open() // The other cores batch by themselves.
	}
	for _, m := range l.batch {
		if done, ok := m.message.(finished); ok {
			done()
		} else {
			l.core.Handle(m.from, m.message)
		}
		l.progress.Add(1)
	}
	wait := l.core.Flush()
	l.outbox.flush()
	l.progress.Add(1)
	now := l.clock.Mono()
	if due != 0 {
		wait = due - now // What the core has to do by itself waits for a round too, and so shares its wake-up.
	}
	if napper, ok := l.core.(actor.Napper); ok {
		if napsUntil = napper.NapsUntil(); napsUntil > now {
			wait = min(wait, napsUntil-now)
		}
	}
	if l.timerAt == 0 || (now+wait-l.timerAt).Abs() > timerSlack {
		l.timerAt = now + wait
		l.timer.Reset(wait)
	}
	if delay, least := int64(now-since), l.leastDelay.Load(); len(l.batch) > 0 && (least == 0 || delay < least) {
		l.leastDelay.Store(delay)
	}
	clear(l.batch)
	return now, napsUntil
}

func (l *loop) Now() time.Duration   { return l.clock.Mono() }
func (l *loop) Rand() *rand.Rand     { return l.rand }
func (l *loop) Logger() *slog.Logger { return l.logger }
func (l *loop) Crash(err error)      { l.crash(err) }

func (l *loop) Send(to cluster.NodeID, part actor.Part, message wire.Value) {
	if to == l.board.Self.Node {
		l.Post(part, message)
	} else {
		l.outbox.send(l.mesh, to, part, message)
	}
}

func (l *loop) Post(part actor.Part, event any) {
	switch to, m := l.loops[part], (mail{l.board.Self, event}); {
	case txn.IsBatch(event):
		to.serve(m, unbounded) // The clients' loop has nothing else to do.
	case to != l || !l.gather(m):
		to.push(m, unbounded)
	}
}

func (l *loop) Background(id actor.Lane, work, done func()) {
	if page := work; id == actor.Scans {
		work = func() { governor.ServePage(page) }
	}
	if done == nil {
		l.lanes[id].add(work)
		return
	}
	l.lanes[id].add(func() {
		work()
		l.serve(mail{message: finished(done)}, unbounded)
	})
}
