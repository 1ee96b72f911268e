package reservation

import (
	"time"

	"tidewater/internal/adjudicator/lock"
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

// WaitsBehindARival reports whether a commit has waited for briefWait, behind another that writes one of the same rows.
func (q *Queue) WaitsBehindARival(r *Request, now time.Duration) bool {
	if r.state != Blocked || now < r.arrivedAt+briefWait {
		return false
	}
	return firstFound(&q.commits, r.Locks, r.byArrival(), func(*lock.Entry[*Request]) bool { return true }) != nil
}

// leaseLeft returns for how much longer a request that is Granted, or soon will be, may keep its keys.
func (r *Request) leaseLeft(now time.Duration) time.Duration {
	if r.state != Granted {
		return r.Lease
	}
	return r.since + r.Lease - now
}

// isLong reports whether a request's lease is too long to be waited for.
func (r *Request) isLong() bool { return r.Slow && r.Lease > longestWait }

// chargeLongLease bills a long lease for a lock request that waits for it. A row's writers may all lock it first, and
// then no commit ever waits, though none of them gets anywhere.
func (q *Queue) chargeLongLease(lease, waiter *Request) {
	if !lease.isLong() || lease.state != Granted || waiter.isLong() || waiter.state == Blocked {
		return
	}
	for i := range waiter.Locks {
		wanted := &waiter.Locks[i]
		held := q.reserved.Find(wanted, lock.Last, func(e *lock.Entry[*Request]) bool {
			return e.Owner == lease && (wanted.Key != nil || e.Lock.Key != nil)
		})
		if held == nil {
			continue
		}
		key := wanted.Key
		if key == nil {
			key = held.Lock.Key
		}
		owed := q.debts.on(key, longLeases)
		owed.paidAt = max(owed.paidAt, lease.since+maxCharge*lease.Lease)
		return
	}
}
