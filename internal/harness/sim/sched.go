package sim

import (
	"context"
	"time"

	"tidewater/internal/base/sched"
)

// scheduler is a process's sched.Env. Each of its goroutines is a client without a connection.
type scheduler struct{ p *process }

func (s scheduler) Now() time.Time { return time.Unix(0, int64(s.p.Mono())) }
func (s scheduler) Random() uint64 { return s.p.rand.Uint64() }
func (s scheduler) Go(do func())   { s.p.launch(func(*client) { do() }) }

func (s scheduler) AfterFunc(delay time.Duration, do func()) sched.Timer {
	t := &timer{scheduler: s, do: do}
	t.Reset(delay)
	return t
}

func (s scheduler) Wait(ctx context.Context, done <-chan struct{}) (received bool) {
	c := s.p.current
	over := func() bool {
		if !received {
			select {
			case <-done:
				received = true
			default:
			}
		}
		return received || ctx.Err() != nil
	}
	for !over() {
		c.watched = over
		// A caller that has let go of a mutex for the wait cannot be unwound, so its context ends with its process.
		if !c.yield(struct{}{}) && ctx.Err() == nil {
			hangUp()
		}
	}
	c.watched = nil
	return received
}

// stir wakes the clients whose channels or contexts are ready. Only another client can have made them so.
func (p *process) stir() {
	for _, c := range p.clients {
		if c.watched != nil && c.watched() {
			c.watched = nil
			p.later(p.between(0, p.lag), c.resume)
		}
	}
}

type timer struct {
	scheduler
	do func()
	// settings counts the calls of Reset, so that the event of an earlier one does nothing.
	settings int
	running  bool
}

func (t *timer) Stop() (wasRunning bool) {
	wasRunning, t.running = t.running, false
	return wasRunning
}

func (t *timer) Reset(delay time.Duration) (wasRunning bool) {
	wasRunning, t.running = t.running, true
	t.settings++
	setting := t.settings
	t.p.later(max(delay, 0), func() {
		if setting == t.settings && t.Stop() {
			t.Go(t.do)
		}
	})
	return wasRunning
}
