package reservation

import (
	"time"

	"tidewater/internal/keys"
	"tidewater/internal/lock"
)

// A request that cannot go on is parked on one request that is in its way, and looks again when that one
// moves. In a line that is the one just ahead, so a turn wakes one waiter however many there are.

// maxCycle bounds the search for a deadlock. A longer one ends with the first lease in it.
const maxCycle = 16

// Next returns a request of which there is news, or nil if there is none. It is Granted, Passing or
// Deadlocked, or has become Lapsed or Idle.
func (q *Queue) Next(now time.Duration) *Request {
	for len(q.woken) > 0 {
		r := q.woken[0]
		q.woken[0], q.woken, r.woken = nil, q.woken[1:], false
		if q.advance(r, now) {
			return r
		}
	}
	return nil
}

// Pending reports whether Next has anything to look at.
func (q *Queue) Pending() bool { return len(q.woken) > 0 }

// advance takes a request as far as it can go, and reports whether that is news.
func (q *Queue) advance(r *Request, now time.Duration) bool {
	switch r.state {
	case Queued, Resting:
		if ahead := q.aheadInLine(r); ahead != nil {
			q.become(r, Queued)
			return q.park(r, ahead)
		}
		if q.rests(r, now) {
			return false
		}
		q.arrive(r)
		q.move(r, Draining)
		fallthrough
	case Draining:
		if earlier := q.earlier(r); earlier != nil {
			return q.park(r, earlier)
		}
		q.become(r, Granted)
		r.since, r.due = now, 0
	case Blocked:
		q.become(r, Passing)
		r.until = now
	case Granted, Passing:
		return false
	}
	return true
}

// aheadInLine returns an older request that wants to write any of r's keys, or a reservation of what r wants
// to write. For reservations of what it only reads it waits when Draining: a scan might never find them all gone.
func (q *Queue) aheadInLine(r *Request) *Request {
	for i := range r.Locks {
		if e := q.line.Find(&r.Locks[i], r.byAge(), q.stops(r)); e != nil {
			return e.Owner
		}
	}
	for i := range r.entries {
		if e := q.reserved.Find(r.entries[i].Lock, lock.Last, q.stops(r)); e != nil {
			return e.Owner
		}
	}
	return nil
}

// rests has a request wait for the debts on its keys, if there are any. It does so once, since others
// may run up new debts on what it only reads.
func (q *Queue) rests(r *Request, now time.Duration) bool {
	if r.due == 0 {
		r.due = max(q.debts.clearAt(r.Locks), now)
	}
	if now >= r.due {
		return false
	}
	q.become(r, Resting)
	q.setDue(r, r.due)
	r.waited = true
	return true
}

// earlier returns a reservation or a commit that a Draining request must wait for.
func (q *Queue) earlier(r *Request) *Request {
	stops := q.stops(r)
	isAhead := func(e *lock.Entry[*Request]) bool {
		return (e.Owner.state == Granted || e.Owner.arrival < r.arrival) && stops(e)
	}
	for i := 0; i < len(r.Locks) && r.origin == fromLine; i++ {
		if e := q.reserved.Find(&r.Locks[i], lock.Last, isAhead); e != nil {
			return e.Owner
		}
	}
	for i := 0; i < len(r.Locks) && r.origin != seized; i++ {
		if e := q.commits.Find(&r.Locks[i], r.byArrival(), stops); e != nil {
			return e.Owner
		}
	}
	return nil
}

// stops returns the test of whether r must wait for the owner of an entry that excludes it. A client that has a
// reservation and needs more passes those who are waiting for that very reservation.
func (q *Queue) stops(r *Request) func(*lock.Entry[*Request]) bool {
	hasOthers := len(q.clients[r.Client].requests) > 1
	return func(e *lock.Entry[*Request]) bool {
		switch other := e.Owner; {
		case other.Client == r.Client:
			return false
		case other.state == Granted || !hasOthers:
			return true
		default:
			return !q.keepsFrom(r.Client, e.Lock) && !q.waitsFor(other, r.Client)
		}
	}
}

// keepsFrom reports whether a client has a reservation in force that excludes a lock.
func (q *Queue) keepsFrom(by Client, l *lock.Lock) bool {
	return q.reserved.Find(l, lock.Last, func(e *lock.Entry[*Request]) bool { return e.Owner.Client == by && e.Owner.state == Granted }) != nil
}

// waitsFor reports whether a request, or its client if it is Granted, is parked behind a request of another client.
func (q *Queue) waitsFor(r *Request, other Client) bool {
	for hops := 0; r != nil && hops < maxCycle; hops++ {
		switch {
		case r.Client == other:
			return true
		case r.state != Granted:
			r = r.parkedOn
		case q.clients[r.Client].waiting != nil:
			r = q.clients[r.Client].waiting.parkedOn
		default:
			return false
		}
	}
	return false
}

// park makes r wait for another request, unless that would close a cycle. Then r is Deadlocked, and park reports true.
func (q *Queue) park(r, on *Request) (deadlocked bool) {
	r.waited = true
	if c := q.clients[r.Client]; c != nil && r.origin == fromLine {
		if q.waitsFor(on, r.Client) {
			q.move(r, Deadlocked)
			return true
		}
		c.waiting = r
	}
	r.parkedOn, on.waiters = on, append(on.waiters, r)
	return false
}

// Obstacle is a reservation that a commit would spoil, and the write by which it would.
type Obstacle struct {
	reservation *Request
	lock        *lock.Lock
	Key         keys.Key
}

// Obstacle returns a reservation of another client that some writes would spoil, if there is one.
func (q *Queue) Obstacle(by Client, writes []keys.Write) (Obstacle, bool) {
	if q.counts[Granted] == 0 {
		return Obstacle{}, false
	}
	inForce := func(e *lock.Entry[*Request]) bool { return e.Owner.state == Granted && e.Owner.Client != by }
	for _, w := range writes {
		l := lock.ForWrite(w)
		if e := q.reserved.Find(&l, lock.Last, inForce); e != nil {
			return Obstacle{e.Owner, e.Lock, w.Key}, true
		}
	}
	return Obstacle{}, false
}

// Block makes a commit wait for an obstacle, with locks for its writes. One that has waited before keeps its
// place. Next returns it when it is Passing, or Deadlocked.
func (q *Queue) Block(commit *Request, locks []lock.Lock, o Obstacle, now time.Duration) {
	if commit.state == Idle {
		q.arrive(commit)
	}
	commit.Locks = locks
	q.move(commit, Blocked)
	commit.noteDelay(o, now)
	if q.park(commit, o.reservation) {
		q.wake(commit)
	}
}

// Done takes out a commit that has been Blocked. If it has lost a conflict, then the reservations that it
// waited for have cost it nothing. Otherwise they are charged.
func (q *Queue) Done(commit *Request, conflicted bool, now time.Duration) {
	if !conflicted {
		q.debts.charge(commit, now)
	}
	q.move(commit, Idle)
}
