// Package coroutine runs the short steps of many connections one after another, on few threads.
//
// A busy gateway wakes its sessions dozens at a time, each for some microseconds. Were they goroutines, Go's scheduler
// would wake every idle processor to share that work, which costs about as much as the work. A coroutine is a
// goroutine too, and may block on anything. But when it parks, it passes its thread straight to the next that is ready.
package coroutine

import (
	"context"
	"iter"
	"sync/atomic"
)

// Step is what a coroutine expects of the work that follows a Park. A wrong guess only delays others a little.
type Step uint8

const (
	// Long may take a while, and so gets a goroutine to itself.
	Long Step = iota
	// Short takes microseconds and does not block, and so may share one.
	Short
)

// The states of a coroutine.
const (
	running uint32 = iota
	parked
	// notified is running or about to, and has had an Unpark since it last came back from Park.
	notified
)

// Coroutine is a goroutine that its Scheduler resumes.
type Coroutine struct {
	scheduler *Scheduler
	state     atomic.Uint32
	// next is set before it parks.
	next   Step
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	// runFunc is run, with which a goroutine starts without an allocation.
	runFunc func()

	// The end of the context whose Done is watched calls Unpark, unless unwatch has been called.
	watched <-chan struct{}
	unwatch func() bool
}

// Go runs body in a new coroutine.
func (s *Scheduler) Go(body func(*Coroutine)) {
	c := &Coroutine{scheduler: s}
	c.runFunc = c.run
	c.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		defer c.Watch(context.Background())
		body(c)
	})
	go c.runFunc()
}

// run resumes the coroutine, and returns once that has parked or ended.
func (c *Coroutine) run() {
	for {
		if _, alive := c.resume(); !alive || c.state.CompareAndSwap(running, parked) {
			return
		}
		c.state.Store(running) // An Unpark came while it was parking.
	}
}

// Park returns once there has been an Unpark since it last returned. Since that may have been meant for an earlier
// wait, the caller must check what it is waiting for. Only the coroutine itself may call it.
func (c *Coroutine) Park(next Step) {
	if !c.state.CompareAndSwap(notified, running) {
		c.next = next
		c.yield(struct{}{})
	}
}

// Unpark ends the present Park, or else the next. Any goroutine may call it.
func (c *Coroutine) Unpark() {
	for {
		switch {
		case c.state.CompareAndSwap(parked, running):
			c.scheduler.ready(c)
			return
		case c.state.CompareAndSwap(running, notified), c.state.Load() == notified:
			return
		}
	}
}

// Watch has the end of ctx unpark the coroutine, in place of that of any earlier one. It costs nothing while the
// context stays the same. Only the coroutine itself may call it.
func (c *Coroutine) Watch(ctx context.Context) {
	done := ctx.Done()
	if done == c.watched {
		return
	}
	if c.watched != nil {
		c.unwatch()
	}
	if c.watched = done; done != nil {
		c.unwatch = context.AfterFunc(ctx, c.Unpark)
	}
}
