package coroutine

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/cacheline"
)

const (
	// share is how many waiting steps are left to one worker. They take it about half of maxWait.
	share = 24
	// A step that has waited for maxWait stops waiting, and one that has run for longStep is not waited for.
	maxWait  = time.Millisecond
	longStep = maxWait / 4
)

// Scheduler resumes coroutines. Each gets a goroutine at once, unless the Scheduler is sharing: then Short steps wait in
// a queue for a few workers. It has no timer to notice a worker that is stuck, since setting one would wake a thread.
// That is left to whoever makes it share, and is awake every few milliseconds anyway. The zero value will do
// if nobody does.
type Scheduler struct {
	now        func() time.Duration
	maxWorkers int
	sharing    atomic.Bool

	mu sync.Mutex
	// Invariant: the queue is empty unless it is sharing, and has a worker.
	queue   []waiting
	head    int
	workers []*worker
	// errand is what a worker is to do before its next step. Invariant: it is nil unless there is one.
	errand func()
}

type waiting struct {
	*Coroutine
	since time.Duration
}

type worker struct {
	// began is when it took its latest step, or was started.
	began time.Duration
	// dismissed says that the queue no longer counts on it.
	dismissed bool
}

// NewScheduler returns one that is not sharing. now is a monotonic clock.
func NewScheduler(now func() time.Duration) *Scheduler {
	return &Scheduler{now: now, maxWorkers: runtime.GOMAXPROCS(0)}
}

// Share lets Short steps wait for each other, and ends the wait of those that have waited enough. It must be called
// again soon, or else StopSharing.
func (s *Scheduler) Share() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sharing.Store(true)
	if s.head < len(s.queue) && s.now() > s.queue[s.head].since+maxWait {
		s.disperse()
	}
}

// Next has a worker call errand as soon as its step ends, and reports false if it cannot. That spares a step
// that has made work for somebody else from waking another thread, when its own is about to be free.
func (s *Scheduler) Next(errand func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.errand != nil || len(s.workers) == 0 {
		return false
	}
	s.errand = errand
	return true
}

// StopSharing gives every step a goroutine, from those in the queue on.
func (s *Scheduler) StopSharing() {
	if s.sharing.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.sharing.Store(false)
		s.disperse()
	}
}

// disperse leaves the whole queue to Go's scheduler. Giving it another worker instead would let each step that is
// wrongly called Short add to the wait of those behind it.
func (s *Scheduler) disperse() {
	for _, w := range s.queue[s.head:] {
		go w.runFunc()
	}
	clear(s.queue)
	s.queue, s.head = s.queue[:0], 0
	s.dismiss(func(*worker) bool { return true })
}

func (s *Scheduler) dismiss(which func(*worker) bool) {
	s.workers = slices.DeleteFunc(s.workers, func(w *worker) bool {
		w.dismissed = which(w)
		return w.dismissed
	})
	if s.errand != nil && len(s.workers) == 0 {
		go s.errand()
		s.errand = nil
	}
}

func (s *Scheduler) ready(c *Coroutine) {
	if c.next == Long || !s.sharing.Load() || !s.enqueue(c) {
		go c.runFunc()
	}
}

func (s *Scheduler) enqueue(c *Coroutine) (queued bool) {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.sharing.Load() {
		return false
	}
	if s.head == len(s.queue) {
		s.dismiss(func(w *worker) bool { return now > w.began+longStep })
	}
	s.queue = append(s.queue, waiting{c, now})
	if len(s.queue)-s.head > share*len(s.workers) && len(s.workers) < s.maxWorkers {
		w := &worker{began: now}
		s.workers = append(s.workers, w)
		go s.work(w)
	}
	return true
}

func (s *Scheduler) work(w *worker) {
	for {
		switch c, errand := s.take(w); {
		case c != nil:
			c.run()
		case errand != nil:
			errand()
		default:
			return
		}
	}
}

// take returns the worker's next step or errand, or neither if it is to end.
func (s *Scheduler) take(w *worker) (c *Coroutine, errand func()) {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.dismissed {
		return nil, nil
	}
	if w.began = now; s.errand != nil {
		errand, s.errand = s.errand, nil
		return nil, errand
	}
	if s.head == len(s.queue) {
		s.dismiss(func(other *worker) bool { return other == w })
		return nil, nil
	}
	c = s.queue[s.head].Coroutine
	if s.head++; s.head > len(s.queue)/2 {
		s.queue, s.head = slices.Delete(s.queue, 0, s.head), 0
	}
	if s.head < len(s.queue) {
		cacheline.Prefetch(s.queue[s.head].Coroutine)
	}
	return c, nil
}
