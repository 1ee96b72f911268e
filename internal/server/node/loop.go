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
	"tidewater/internal/base/wire"
)

const (
	unbounded = math.MaxInt
)

// loop is a core's inbox and goroutine, and its actor.Env.
//
// A core runs in steps, each of which handles all the mail that has come. Waking a thread costs more
// than most steps do, so a goroutine that brings mail and has nothing else to do takes the step
// itself. The loop's own goroutine takes the others.
type loop struct {
	*machinery
	rand *rand.Rand
	wake chan struct{}
	// batcher, if set, gathers the events that the core's Env posts to the core. They are the calls of
	// sessions. Other mail has been batched by its sender, and does not wait.
	batcher *batcher
	// next, if set, is the core to which this one passes commits on. Whoever takes a brief step here goes on to take
	// the one that it has caused there, so a commit gets from the log to its session on one thread.
	next *loop
	// overtakes, if set, picks the mail that does not wait behind a backlog. A long step then stops every longStep
	// to hand the core that mail, and to flush it.
	overtakes func(message any) bool
	// leastDelay is the shortest time from mail to its step being over, since it was last reset.
	leastDelay atomic.Int64
	// progress counts the calls of the core that have returned, for the watchdog.
	progress atomic.Uint64

	mu           sync.Mutex
	inbox, ahead []mail
	// waitingSince is when the inbox got its first mail.
	waitingSince time.Duration
	// running says that a step is under way. Since the last began, fired says that the timer has fired,
	// and gathered that the batcher's phase has become complete.
	running, fired, gathered bool
	// passed says that the step has left mail for next, whose goroutine has not been told.
	passed bool

	// The rest belongs to whoever runs the step.
	core    actor.Core
	batch   []mail
	timer   *time.Timer
	timerAt time.Duration
	// busy is the time that steps have taken, from when it was last reset up to busyTo.
	busy, busyTo time.Duration
}

type mail struct {
	from    cluster.Process
	message any
}

// finished is the second half of some background work.
type finished func()

// newLoop returns a loop whose first step is kept for run, which brings the core.
func newLoop(m *machinery) *loop {
	return &loop{machinery: m, wake: make(chan struct{}, 1), running: true, rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// add puts mail in the inbox. The caller holds mu.
func (l *loop) add(m mail, limit int) {
	if l.overtakes != nil && l.overtakes(m.message) {
		if len(l.ahead) < limit {
			l.ahead = append(l.ahead, m)
		}
		return
	}
	if len(l.inbox) == 0 {
		l.waitingSince = l.clock.Mono()
	}
	if len(l.inbox) < limit {
		l.inbox = append(l.inbox, m)
	}
}

// push leaves mail for the loop's goroutine.
func (l *loop) push(m mail, limit int) {
	l.mu.Lock()
	l.add(m, limit)
	wake := !l.running
	l.mu.Unlock()
	if wake {
		l.rouse()
	}
}

// serve adds mail, and takes a step unless one is under way.
func (l *loop) serve(m mail, limit int) {
	l.mu.Lock()
	l.add(m, limit)
	l.stepAndUnlock()
}

// passOn leaves mail for the next core.
func (l *loop) passOn(m mail) {
	l.next.mu.Lock()
	l.next.add(m, unbounded)
	l.next.mu.Unlock()

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.passed = l.running; !l.passed {
		l.next.rouse()
	}
}

// help takes a step, unless one is under way.
func (l *loop) help() {
	l.mu.Lock()
	l.stepAndUnlock()
}

// gather leaves an event with the batcher, and reports false if that is not gathering.
func (l *loop) gather(m mail) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.batcher == nil || l.batcher.phase == unbatched {
		return false
	}
	if l.batcher.gather(m) {
		l.gathered = true
		if !l.running && !l.batcher.sessions.Next(l.help) {
			l.rouse()
		}
	}
	return true
}

func (l *loop) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *loop) run(ctx context.Context, core actor.Core) {
	l.core, l.timer = core, time.NewTimer(0)
	defer l.timer.Stop()
	l.mu.Lock()
	l.running = false
	for {
		l.stepAndUnlock()
		select {
		case <-l.wake:
			l.mu.Lock()
		case <-l.timer.C:
			l.mu.Lock()
			l.fired = true
		case <-ctx.Done():
			return
		}
	}
}

// stepAndUnlock takes a step, unless one is under way. It is called with mu held, and releases it.
func (l *loop) stepAndUnlock() {
	if l.running {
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
	if l.batcher != nil {
		l.inbox = l.batcher.step(now, l.inbox)
		due = l.batcher.due
	}
	l.batch, l.inbox = l.inbox, l.batch[:0]
	l.running, l.fired, l.gathered = true, false, false
	l.mu.Unlock()

	l.busyTo = now
	ended := l.step(since, due)
	l.noteBusy(ended)
	took := ended - now

	l.mu.Lock()
	more, passed := l.fired || l.gathered || len(l.inbox)+len(l.ahead) > 0, l.passed
	l.running, l.passed = false, false
	l.mu.Unlock()
	if more {
		l.rouse()
	}
	switch {
	case !passed:
	case more || took > briefStep: // The next core's step would be as long, and this one may have more to do.
		l.next.rouse()
	default:
		l.next.help()
	}
}

// step hands the core the batch, whose first mail came at since. The next step is due by due, unless that is 0.
// It returns when it ended.
func (l *loop) step(since, due time.Duration) time.Duration {
	pauseAt := l.takeAhead()
	for _, m := range l.batch {
		if l.overtakes != nil && l.clock.Mono() > pauseAt {
			l.noteBusy(l.clock.Mono())
			l.core.Flush()
			pauseAt = l.takeAhead()
		}
		if done, ok := m.message.(finished); ok {
			done()
		} else {
			l.core.Handle(m.from, m.message)
		}
		l.progress.Add(1)
	}
	wait := l.core.Flush()
	l.progress.Add(1)
	now := l.clock.Mono()
	if due != 0 {
		wait = due - now // What the core has to do by itself waits for a batch too, and so shares its wake-up.
	}
	// Setting a timer may wake a thread, so one that would fire too early is left to do so. But a
	// batcher's phases nearly always end before their time.
	if l.timerAt == 0 || now+wait < l.timerAt-timerSlack || due > l.timerAt {
		l.timerAt = now + wait
		l.timer.Reset(wait)
	}
	if delay, least := int64(now-since), l.leastDelay.Load(); len(l.batch) > 0 && (least == 0 || delay < least) {
		l.leastDelay.Store(delay)
	}
	clear(l.batch)
	return now
}

func (l *loop) noteBusy(now time.Duration) { l.busy, l.busyTo = l.busy+now-l.busyTo, now }

// takeAhead hands the core the mail that overtakes, and returns when to do so again.
func (l *loop) takeAhead() time.Duration {
	if l.overtakes == nil {
		return 0
	}
	l.mu.Lock()
	ahead := l.ahead
	l.ahead = nil
	l.mu.Unlock()
	for _, m := range ahead {
		l.core.Handle(m.from, m.message)
	}
	return l.clock.Mono() + longStep
}

func (l *loop) Now() time.Duration   { return l.clock.Mono() }
func (l *loop) Rand() *rand.Rand     { return l.rand }
func (l *loop) Logger() *slog.Logger { return l.logger }
func (l *loop) Crash(err error)      { l.crash(err) }

func (l *loop) Send(to cluster.NodeID, part actor.Part, message wire.Value) {
	if to == l.board.Self.Node {
		l.Post(part, message)
	} else {
		l.mesh.Send(to, part, message)
	}
}

func (l *loop) Post(part actor.Part, event any) {
	switch to, m := l.loops[part], (mail{l.board.Self, event}); {
	case to == l.next:
		l.passOn(m)
	case to != l || !l.gather(m):
		to.push(m, unbounded)
	}
}

func (l *loop) Background(id actor.Pool, work, done func()) {
	if page := work; id == actor.Scans {
		work = func() { governor.ServePage(page) }
	}
	if done == nil {
		l.pools[id].add(work)
		return
	}
	l.pools[id].add(func() {
		work()
		l.serve(mail{message: finished(done)}, unbounded)
	})
}
