package workload

import (
	"sync"
	"time"
)

// arrivals moves requests from the schedule to the sites' queues.
type arrivals struct {
	run *run

	mu       sync.Mutex
	schedule *schedule
	next     request
	ended    bool
}

func (r *run) newArrivals() *arrivals {
	a := &arrivals{run: r, ended: r.Rate == 0}
	if !a.ended {
		a.schedule = newSchedule(r.Plan, r.data, r.Part)
		a.next = a.schedule.next()
	}
	return a
}

// queueDue queues the requests that are due by now, unless another goroutine is doing that.
func (a *arrivals) queueDue(now time.Duration) {
	if a.mu.TryLock() {
		defer a.mu.Unlock()
		a.queueUntil(now)
	}
}

// finish queues all that are left of the measured time. None is queued afterwards.
func (a *arrivals) finish() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.queueUntil(a.run.end())
}

func (a *arrivals) queueUntil(now time.Duration) {
	r := a.run
	for end := time.Duration(r.measured.to.Load()); !a.ended; a.next = a.schedule.next() {
		if a.ended = a.next.due >= end; a.ended || a.next.due > now {
			return
		}
		if r.sends(int(a.next.site)) {
			r.unsettled.Add(1)
			r.enqueue(a.next)
		}
	}
}
