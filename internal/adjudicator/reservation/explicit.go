package reservation

import (
	"time"

	"tidewater/internal/adjudicator/lock"
)

// An explicit lock has no lease, so a line behind one may stand still for minutes. Those who lock or write its rows
// must wait. But a retry's reservation is only a guess at many rows, and one that stood in such a line would hold up all
// of those, and through other reservations ever more. So once a lock is long held, the reservations that want to write its
// rows wait Aside, in nobody's way, and all others pass both it and those who wait for it.

// longHeld is when a lock has outlasted the turn of an ordinary client.
const longHeld = 1500 * time.Millisecond

// isLock reports whether the request's locks last until they are released.
func (r *Request) isLock() bool { return r.Explicit && r.Lease == 0 }

// BehindLock reports whether the request is parked on an explicit lock.
func (r *Request) BehindLock() bool {
	return r.parkedOn != nil && r.parkedOn.state == Granted && r.parkedOn.Explicit
}

// Taken reports whether another client has locked a row, or is about to. A retry's reservation locks nothing.
func (q *Queue) Taken(by Client, l *lock.Lock) bool {
	return q.reserved.Find(l, lock.Last, func(e *lock.Entry[*Request]) bool {
		// One who is waiting for this client's own reservation of the row comes second.
		other := e.Owner
		return other.Client != by && other.isLock() && (other.state != Draining || !q.keepsFrom(by, l))
	}) != nil
}

// Held reports whether another client has been granted a lock on a row.
func (q *Queue) Held(by Client, l *lock.Lock) bool {
	return q.held.Find(l, lock.Last, func(e *lock.Entry[*Request]) bool { return e.Owner.Client != by && e.Owner.isLock() }) != nil
}

// Awaited reports whether a commit is waiting to write a row, and not for this client's reservation of it. A request that
// is only tried passes all who wait, so a few of those in turn could otherwise keep the commit out for ever.
func (q *Queue) Awaited(by Client, l *lock.Lock) bool {
	return q.commits.Find(l, lock.Last, func(e *lock.Entry[*Request]) bool { return !isChase(e) && !q.keepsFrom(by, e.Lock) }) != nil
}

// Narrow replaces a Granted request's locks by fewer or weaker ones.
func (q *Queue) Narrow(r *Request, locks []lock.Lock) {
	r.Locks = locks
	q.move(r, Granted)
}

// Postpone takes back a grant that its client has not been told of. The request waits Aside, and then goes by its age again.
func (q *Queue) Postpone(r *Request, until time.Duration) {
	q.move(r, Aside)
	q.setDue(r, until)
	r.waited = true
}

// noteLongHeld has the reservations that wait behind a lock, however indirectly, look again.
func (q *Queue) noteLongHeld(r *Request) {
	r.longHeld, r.due = true, 0
	q.longHeld++
	behind := append([]*Request(nil), r.waiters...)
	for i := 0; i < len(behind); i++ {
		behind = append(behind, behind[i].waiters...)
	}
	for _, waiter := range behind {
		if waiter.isGuess() {
			q.wake(waiter)
		}
	}
}

// isGuess reports whether the request is a retry's, and waits in line.
func (r *Request) isGuess() bool {
	return !r.Explicit && r.origin == fromLine && r.state != Blocked && r.state != Passing
}

// longLockOn returns a long-held lock of another client that excludes one of a request's locks of at least some mode.
func (q *Queue) longLockOn(r *Request, least lock.Mode) *Request {
	for i := 0; q.longHeld > 0 && i < len(r.Locks); i++ {
		if r.Locks[i].Mode < least {
			continue
		}
		if e := q.held.Find(&r.Locks[i], lock.Last, func(e *lock.Entry[*Request]) bool { return e.Owner.longHeld && e.Owner.Client != r.Client }); e != nil {
			return e.Owner
		}
	}
	return nil
}

// standsStill reports whether a request is a long-held lock, or must wait for one.
func (q *Queue) standsStill(r *Request) bool {
	return r.longHeld || r.state != Granted && !r.isGuess() && q.longLockOn(r, lock.Shared) != nil
}
