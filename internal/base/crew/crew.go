// Package crew lends a goroutine some helpers, for work that lasts from a tenth of a millisecond to a few.
package crew

import (
	"runtime"
	"sync/atomic"
	"time"
)

// To wake a thread takes about as long as callerSpin at best, so that is how long the caller looks for its helpers' end before it sleeps.
// Its core is then free for a helper that has lost its own.
const callerSpin = 60 * time.Microsecond

// Crew is some helpers. One goroutine at a time may use it.
type Crew struct {
	helpers []*helper
	// ended tells the caller that the last helper has left a closed task.
	ended chan struct{}
}

type helper struct {
	next atomic.Pointer[task]
	wake chan struct{}
	_    [48]byte // Each spins on a cache line of its own.
}

type task struct {
	work func(thread int)
	spin time.Duration
	// state counts the helpers that are at work, and has the bit closed once no more may begin.
	state atomic.Int32
	// asleep says that the caller has stopped looking for their end.
	asleep atomic.Bool
}

const closed = 1 << 30

// Run calls work(0), and beside it work(1) to work(threads-1). It leaves out those that have not begun when work(0) returns,
// so a machine with no idle core does not keep it waiting. It returns when all that began have ended.
// The helpers then look for more work for a time, before they sleep.
func (c *Crew) Run(threads int, awake time.Duration, work func(thread int)) {
	t := &task{work: work, spin: awake}
	for i := range threads - 1 {
		h := c.helper(i)
		h.next.Store(t)
		select {
		case h.wake <- struct{}{}:
		default:
		}
	}
	work(0)
	if t.state.Or(closed) != 0 {
		spin(max(callerSpin, t.spin/4), func() bool { return t.state.Load() == closed && len(c.ended) > 0 })
		t.asleep.Store(len(c.ended) == 0)
		<-c.ended
	}
}

// Stop ends the helpers' goroutines.
func (c *Crew) Stop() {
	for _, h := range c.helpers {
		close(h.wake)
	}
	c.helpers = nil
}

// helper returns one of them, which is started when it is first wanted.
func (c *Crew) helper(i int) *helper {
	if i == len(c.helpers) {
		if c.ended == nil {
			c.ended = make(chan struct{}, 1)
		}
		h := &helper{wake: make(chan struct{}, 1)}
		c.helpers = append(c.helpers, h)
		go h.serve(i+1, c.ended)
	}
	return c.helpers[i]
}

func (h *helper) serve(thread int, ended chan<- struct{}) {
	for range h.wake {
		for t := h.next.Swap(nil); t != nil; t = h.next.Swap(nil) {
			if t.join() {
				if t.work(thread); t.state.Add(-1) == closed {
					t.tell(ended)
				}
			}
			// The kernel may have put this thread on the very core of the one that it waits for.
			if t.spin > 0 {
				spin(t.spin, func() bool { yieldCore(); return h.next.Load() != nil })
			}
		}
	}
}

// tell lets the caller go on. If that has gone to sleep, Go queues it behind this goroutine, where it would sit out the spin.
func (t *task) tell(ended chan<- struct{}) {
	if ended <- struct{}{}; t.asleep.Load() {
		runtime.Gosched()
	}
}

// join reports whether the task is still open, and if so counts a helper in.
func (t *task) join() bool {
	for {
		if state := t.state.Load(); state&closed != 0 {
			return false
		} else if t.state.CompareAndSwap(state, state+1) {
			return true
		}
	}
}

// spin returns when something is ready, or after a time.
func spin(most time.Duration, ready func() bool) {
	for began := time.Now(); !ready() && time.Since(began) < most; {
	}
}
