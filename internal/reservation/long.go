package reservation

import (
	"time"

	"tidewater/internal/lock"
)

// A very slow client needs a lease that is longer than a commit may wait. The commits that meet one are refused, and
// soon, so that their clients can do something else meanwhile.

const (
	// A commit waits for a reservation that has up to longestWait to run. For a longer one it waits briefWait, in case it ends early.
	longestWait, briefWait = 5 * time.Second, time.Second
)

// WaitsInVain reports whether a commit should be refused rather than wait on.
func (r *Request) WaitsInVain(now time.Duration) bool {
	if r.state != Blocked || r.parkedOn == nil {
		return false
	}
	return now >= r.arrivedAt+briefWait && r.parkedOn.leaseLeft(now) > longestWait
}

// leaseLeft returns for how much longer a request that is Draining or Granted may keep its keys.
func (r *Request) leaseLeft(now time.Duration) time.Duration {
	if r.state != Granted {
		return r.Lease
	}
	return r.since + r.Lease - now
}

// isLong reports whether a request's lease is too long to be waited for.
func (r *Request) isLong() bool { return r.Slow && r.Lease > longestWait }

// longLeaseLeft returns how long such a lease may keep another client's request waiting, or 0.
func (q *Queue) longLeaseLeft(r *Request, now time.Duration) time.Duration {
	long := firstFound(&q.reserved, r.Locks, lock.Last, func(e *lock.Entry[*Request]) bool { return e.Owner.isLong() })
	if long == nil {
		return 0
	}
	return max(long.leaseLeft(now), 0)
}
