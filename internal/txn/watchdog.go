package txn

import (
	"iter"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
)

// The meter is an estimate, and new code may forget it. So a watchdog also stops reruns by the clock,
// without their help.
//
// Go cannot end a goroutine, and a hand-over through the scheduler costs more than most reruns do. So
// reruns run in a coroutine, to which the adjudicator switches directly. To stop one, the watchdog yields
// in its place. The adjudicator goes on with a new coroutine, and the old one is cut off from its Source,
// and left to end by itself.

const (
	watchEvery = 2 * time.Millisecond
	// The watchdog sleeps once no rerun has begun for quietLooks.
	quietLooks = 50
	// A client has only full allowances, which are rationed, until suspectFor after its abandoned reruns
	// have ended. While maxAbandoned of them run, each on a processor, it has none. Nor has
	// it any if its requests have been sent back lately too, so it cannot have the adjudicator wait in every turn.
	suspectFor   = 20 * time.Millisecond
	maxAbandoned = 2
)

type watchdog struct {
	logger    *slog.Logger
	newRunner func() adjudicator.Runner

	worker     atomic.Pointer[worker]
	asleep     atomic.Bool
	wake, done chan struct{}

	// anySuspect says that suspects is not empty.
	anySuspect atomic.Bool
	mu         sync.Mutex
	suspects   map[uint16]suspicion
}

// suspicion counts a client's abandoned reruns that are recent, and those of them that still run.
type suspicion struct{ recent, running int }

// Watched returns a Runner that keeps to an Allowance's Time whatever it runs. Its caller must not be locked
// to a thread. stop is for when it will not be called again.
func Watched(logger *slog.Logger, newRunner func() adjudicator.Runner) (_ adjudicator.Runner, stop func()) {
	d := &watchdog{
		logger: logger, newRunner: newRunner,
		wake: make(chan struct{}, 1), done: make(chan struct{}), suspects: map[uint16]suspicion{},
	}
	d.worker.Store(d.newWorker())
	go d.watch()
	return d.run, func() {
		close(d.done)
		d.worker.Load().stop()
	}
}

func (d *watchdog) run(source adjudicator.Source, program []byte, allowed adjudicator.Allowance) adjudicator.Result {
	if d.anySuspect.Load() {
		client := clientOf(program)
		switch s := d.suspect(client, suspicion{}); {
		case s.running >= maxAbandoned, s.recent > 0 && client&sentBackLately != 0:
			return adjudicator.Result{Ending: adjudicator.NeedsGateway}
		case s.recent > 0 && !allowed.Full():
			return adjudicator.Result{Ending: adjudicator.OutOfWork, Client: client}
		}
	}
	w := d.worker.Load()
	w.begin(source, program, allowed)
	if d.asleep.Load() && d.asleep.CompareAndSwap(true, false) {
		d.wake <- struct{}{}
	}
	if finished, _ := w.next(); finished {
		return w.result
	}
	client := clientOf(program)
	d.suspect(client, suspicion{recent: 1, running: 1})
	w.left <- client
	d.worker.Store(d.newWorker())
	return adjudicator.Result{Ending: adjudicator.Stopped, Work: allowed.Time, Client: client}
}

// suspect adds to a client's counts, and returns them.
func (d *watchdog) suspect(client uint16, change suspicion) suspicion {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := d.suspects[client]
	s.recent, s.running = s.recent+change.recent, s.running+change.running
	if d.suspects[client] = s; s.recent == 0 {
		delete(d.suspects, client)
	}
	d.anySuspect.Store(len(d.suspects) > 0)
	return s
}

// watch counts its looks rather than the time, so that a pause of the whole process stops no rerun.
func (d *watchdog) watch() {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for quiet := 0; ; {
		select {
		case <-ticker.C:
		case <-d.done:
			return
		}
		if d.worker.Load().look() {
			quiet = 0
		} else {
			quiet++
		}
		if quiet < quietLooks {
			continue
		}
		// A rerun that began before asleep was set does not wake it, so it looks once more.
		d.asleep.Store(true)
		if d.worker.Load().look() && d.asleep.CompareAndSwap(true, false) {
			continue
		}
		ticker.Stop()
		select {
		case <-d.wake:
			quiet = 0
			ticker.Reset(watchEvery)
		case <-d.done:
			return
		}
	}
}

type workerState uint8

const (
	idle workerState = iota
	// called is until the adjudicator has switched to the worker, and running from then on.
	called
	running
	// abandoned is final.
	abandoned
)

// worker is one coroutine, and the Source of its reruns.
type worker struct {
	// next switches to the worker, and reports whether it has finished its rerun.
	next  func() (finished, ok bool)
	stop  func()
	yield func(finished bool) bool
	// left gets the client of an abandoned rerun, once the adjudicator is out of next.
	left chan uint16

	program []byte
	allowed adjudicator.Allowance
	result  adjudicator.Result

	// mu is held in every call of source, so that the adjudicator never goes on beside one.
	mu     sync.Mutex
	state  workerState
	source adjudicator.Source
	// looks counts the watchdog's since the last rerun began.
	looks int
}

func (d *watchdog) newWorker() *worker {
	w, run := &worker{left: make(chan uint16, 1)}, d.newRunner()
	w.next, w.stop = iter.Pull(func(yield func(bool) bool) {
		w.yield = yield
		for w.move(called, running) {
			w.result = d.survive(run, w)
			if !w.move(running, idle) {
				client := <-w.left
				d.suspect(client, suspicion{running: -1})
				time.Sleep(suspectFor)
				d.suspect(client, suspicion{recent: -1})
				return
			}
			if !yield(true) {
				return
			}
		}
	})
	return w
}

// survive keeps a bug in a rerun from ending the node. Its gateway can still run the transaction.
func (d *watchdog) survive(run adjudicator.Runner, w *worker) (result adjudicator.Result) {
	defer func() {
		if r := recover(); r != nil {
			d.logger.Error("a rerun met a bug", "panic", r, "stack", string(debug.Stack()))
			result = adjudicator.Result{Ending: adjudicator.NeedsGateway}
		}
	}()
	return run(w, w.program, w.allowed)
}

func (w *worker) begin(source adjudicator.Source, program []byte, allowed adjudicator.Allowance) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.state, w.source, w.program, w.allowed, w.looks = called, source, program, allowed, 0
}

func (w *worker) move(from, to workerState) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state != from {
		return false
	}
	w.state = to
	return true
}

// look abandons a rerun that has had its time. It reports whether the worker has been in use since the last look.
func (w *worker) look() (inUse bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state == running && time.Duration(w.looks)*watchEvery >= w.allowed.Time {
		w.state = abandoned
		go w.yield(false) // It returns when the coroutine ends.
	}
	w.looks++
	return w.looks == 1 || w.state != idle
}

// Get, Peek, Scan and Rely implement adjudicator.Source. An abandoned rerun finds the database empty.
func (w *worker) Get(key keys.Key) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state != running {
		return nil
	}
	return w.source.Get(key)
}

func (w *worker) Find(key keys.Key, _ uint64) []byte { return w.Get(key) }

func (w *worker) Peek(key keys.Key) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state != running {
		return nil
	}
	return w.source.Peek(key)
}

func (w *worker) Scan(q *store.Scan, filter []byte) store.Page {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state != running {
		return store.Page{}
	}
	return w.source.Scan(q, filter)
}

func (w *worker) Missed() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.state == running && w.source.Missed()
}

func (w *worker) Rely(d keys.Definition) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state == running {
		w.source.Rely(d)
	}
}

func (w *worker) Taken(l lock.Lock) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.state == running && w.source.Taken(l)
}

func (w *worker) Clock(began int64) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state != running {
		return 0
	}
	return w.source.Clock(began)
}
