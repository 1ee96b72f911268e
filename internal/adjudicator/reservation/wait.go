package reservation

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// A request that cannot go on is parked on one request that is in its way, and looks again when that one
// moves. In a line that is the one just ahead, so a turn wakes one waiter however many there are.

const (
	// briefWait is how long a commit that is bound to conflict waits all the same, in case its rival fails.
	briefWait = time.Second
	// maxLines bounds the keys whose lines ExpectedWait goes through.
	maxLines = 16
	// A commit looks at so many reserved reads, which takes some tens of nanoseconds each. If there are more around its
	// rows it may spoil one, which costs that client a try, where to look on would cost all clients the adjudicator's time.
	visitsPerCommit, visitsPerWrite = 4096, 32
)

// Next returns a request of which there is news, or nil if there is none. It is Granted, Passing or
// Deadlocked, or has gone Aside or become Idle.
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
	if r.state == Aside {
		r.drained, r.due = 0, 0
		q.move(r, Queued)
	}
	if waits := r.state == Queued || r.state == Resting || r.state == Draining; waits && r.isGuess() {
		if held := q.longLockOn(r, lock.Exclusive); held != nil {
			r.due = 0
			q.move(r, Aside)
			q.park(r, held, now)
			return true
		}
	}
	switch r.state {
	case Queued, Resting:
		if ahead := q.aheadInLine(r); ahead != nil {
			q.become(r, Queued)
			return q.park(r, ahead, now)
		}
		if (!r.Explicit || r.Slow) && q.rests(r, now) {
			return false
		}
		if admitted := q.admittedBefore(r); admitted != nil {
			q.become(r, Queued)
			return q.park(r, admitted, now)
		}
		q.arrive(r, now)
		q.move(r, Draining)
		fallthrough
	case Draining:
		if earlier := q.earlier(r); earlier != nil {
			return q.park(r, earlier, now)
		}
		q.become(r, Granted)
		r.since, r.due = now, 0
		if r.isLock() {
			q.setDue(r, now+longHeld)
		}
	case Blocked:
		q.pass(r)
		r.until = now
	case Granted, Passing:
		return false
	}
	return true
}

// aheadInLine returns an older request that wants to write any of r's keys, or a reservation of what r wants
// to write. For reservations of what it only reads it waits when Draining: a scan might never find them all gone.
// Nor might a slow request find those of the quick, who pass it in line.
func (q *Queue) aheadInLine(r *Request) *Request {
	stops := q.stops(r)
	inSameLine := func(e *lock.Entry[*Request]) bool { return e.Owner.Slow == r.Slow && stops(e) }
	if older := firstFound(&q.line, r.Locks, r.byAge(), inSameLine); older != nil {
		return older
	}
	holdsUp := stops
	if r.Slow {
		holdsUp = inSameLine
	}
	for i := range r.entries {
		if e := q.reserved.Find(r.entries[i].Lock, lock.Last, holdsUp); e != nil {
			return e.Owner
		}
	}
	return nil
}

// ExpectedWait estimates how long a request would be in line, and rest. Fail-fast requests all count, since they come in
// no order of age.
func (q *Queue) ExpectedWait(r *Request, now time.Duration) time.Duration {
	if q.longLockOn(r, lock.Exclusive) != nil {
		return 0 // It waits for a lock, and so by its lock_timeout.
	}
	var longest time.Duration
	for i, lines := 0, 0; i < len(r.Locks) && lines < maxLines; i++ {
		var length time.Duration
		q.line.Find(&r.Locks[i], lock.Last, func(e *lock.Entry[*Request]) bool {
			// One that has many keys in a span counts once for each, so spans go only by their debts.
			if other := e.Owner; !other.Slow && (other.FailFast || other.Age < r.Age) {
				length += other.Turn
			}
			return r.Locks[i].Key == nil
		})
		if longest = max(longest, length); length > 0 {
			lines++
		}
	}
	return longest + q.slowLeaseLeft(r, now) + max(q.debts.clearAt(r)-now, 0)
}

// admittedBefore returns a fail-fast request that was let in while a slow one was not yet due.
func (q *Queue) admittedBefore(r *Request) *Request {
	if !r.Slow {
		return nil
	}
	if r.rested == 0 {
		r.rested = q.arrivals
	}
	stops := q.stops(r)
	return firstFound(&q.line, r.Locks, lock.Last, func(e *lock.Entry[*Request]) bool {
		return e.Owner.FailFast && e.Owner.arrival <= r.rested && stops(e)
	})
}

// slowLeaseLeft returns how long a slow request that is due, or has its turn, may keep another waiting, or 0.
func (q *Queue) slowLeaseLeft(r *Request, now time.Duration) time.Duration {
	slow := cmp.Or(
		firstFound(&q.reserved, r.Locks, lock.Last, func(e *lock.Entry[*Request]) bool { return e.Owner.Slow }),
		firstFound(&q.line, r.Locks, lock.Last, func(e *lock.Entry[*Request]) bool { return e.Owner.rested != 0 }),
	)
	if slow == nil {
		return 0
	}
	if slow.state != Granted {
		return slow.Lease
	}
	return max(slow.since+slow.Lease-now, 0)
}

// rests has a request wait for the debts on its keys, if there are any. It does so once, since others
// may run up new debts on what it only reads.
func (q *Queue) rests(r *Request, now time.Duration) bool {
	if r.restEnd == 0 {
		r.restEnd = max(q.debts.clearAt(r), now)
	}
	if now >= r.restEnd {
		return false
	}
	q.become(r, Resting)
	q.setDue(r, min(r.restEnd, now+idleAfter))
	r.waited = true
	return true
}

// earlier returns a reservation or a commit that a Draining request must wait for.
func (q *Queue) earlier(r *Request) *Request {
	stops := q.stops(r)
	isAhead := func(e *lock.Entry[*Request]) bool {
		return (e.Owner.state == Granted || e.Owner.arrival < r.arrival) && stops(e)
	}
	switch r.origin {
	case fromLine:
		if reservation := firstFound(&q.reserved, r.Locks, lock.Last, isAhead); reservation != nil {
			return reservation
		}
		return q.waitingCommit(r, stops)
	case copied:
		return firstFound(&q.commits, r.Locks, r.byArrival(), stops)
	case tried:
		if commit := firstFound(&q.commits, r.Locks, r.byArrival(), isChase); commit != nil {
			return commit
		}
		return firstFound(&q.reserved, r.Locks, lock.Last, func(e *lock.Entry[*Request]) bool {
			return !e.Owner.isLock() && isAhead(e) && e.Owner.mayWriteUnder(e.Lock)
		})
	}
	return nil
}

// mayWriteUnder reports whether a reservation's client may come to write any row under one of its locks. One that has scanned whole
// rows, and written one of them, may pick another next time. To lock that row meanwhile would end in a deadlock.
func (r *Request) mayWriteUnder(l *lock.Lock) bool {
	if l.Mode == lock.Exclusive {
		return true
	}
	if l.Key != nil || l.Filter != nil || l.Span.Used != keys.Whole {
		return false
	}
	return slices.ContainsFunc(r.Locks[:min(len(r.Locks), maxSearched)], func(own lock.Lock) bool {
		return own.Mode == lock.Exclusive && own.Key != nil && l.Span.Span.Contains(own.Key)
	})
}

// waitingCommit returns a commit that is waiting for another reservation, and would then have to wait for r's as well. Those
// that come once no reservation is left in r's way do not count, so no stream of commits can keep it out.
func (q *Queue) waitingCommit(r *Request, stops func(*lock.Entry[*Request]) bool) *Request {
	if r.drained == 0 {
		r.drained = q.arrivals
	}
	return firstFound(&q.commits, r.Locks, lock.Rank{Tie: r.drained + 1}, stops)
}

func firstFound(index *lock.Index[*Request], locks []lock.Lock, limit lock.Rank, accept func(*lock.Entry[*Request]) bool) *Request {
	for i := range locks {
		if e := index.Find(&locks[i], limit, accept); e != nil {
			return e.Owner
		}
	}
	return nil
}

// stops returns the test of whether r must wait for the owner of an entry that excludes it. A client that has a
// reservation and needs more passes those who are waiting for that very reservation.
func (q *Queue) stops(r *Request) func(*lock.Entry[*Request]) bool {
	c := q.clients[r.Client]
	return func(e *lock.Entry[*Request]) bool {
		switch other := e.Owner; {
		case other.Client == r.Client, r.isGuess() && q.standsStill(other):
			return false
		case other.state == Granted || len(c.requests) == 1:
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

// park makes r wait for another request. If that would close a cycle, then r is Deadlocked, and park reports true.
func (q *Queue) park(r, on *Request, now time.Duration) (deadlocked bool) {
	r.unpark()
	if r.waited = true; q.closesCycle(r, on, now) {
		q.move(r, Deadlocked)
		return true
	}
	if on.state == Idle { // It has given way.
		q.wake(r)
		return false
	}
	r.parkedOn, r.place, on.waiters = on, len(on.waiters), append(on.waiters, r)
	return false
}

// unpark ends r's wait, if it has one. What it waited for may last minutes, and must not keep it in memory.
func (r *Request) unpark() {
	on := r.parkedOn
	if on == nil {
		return
	}
	last := len(on.waiters) - 1
	on.waiters[last].place = r.place
	on.waiters[r.place], on.waiters[last] = on.waiters[last], nil
	r.parkedOn, on.waiters = nil, on.waiters[:last]
}

// Obstacle is a reservation that a commit would spoil, and the write by which it would.
type Obstacle struct {
	reservation *Request
	lock        *lock.Lock
	Key         keys.Key
}

// IsLock reports whether it is an explicit lock, whose holder may go on to wait for more.
func (o Obstacle) IsLock() bool { return o.reservation.Explicit }

// Obstacle returns what keeps a commit waiting, if anything: another client's lock on a row that it writes or has
// locked without asking, or a reservation that either would spoil.
func (q *Queue) Obstacle(by Client, writes []keys.Write, locked []lock.Lock) (Obstacle, bool) {
	if q.counts[Granted] == 0 {
		return Obstacle{}, false
	}
	inForce := func(e *lock.Entry[*Request]) bool {
		return e.Owner.state == Granted && e.Owner.Client != by && !e.Owner.YieldsToCommits
	}
	for i := range locked {
		if e := q.held.Find(&locked[i], lock.Last, inForce); e != nil {
			return Obstacle{e.Owner, e.Lock, locked[i].Key}, true
		}
	}
	for i := 0; i < len(writes) && q.held.Len() > 0; i++ {
		l := lock.ForWrite(writes[i])
		if e := q.held.Find(&l, lock.Last, inForce); e != nil {
			return Obstacle{e.Owner, e.Lock, l.Key}, true
		}
	}
	visits := visitsPerCommit
	for _, w := range writes {
		l := lock.ForWrite(w)
		visits += visitsPerWrite
		if e := q.reserved.FindWithin(&visits, &l, lock.Last, inForce); e != nil {
			return Obstacle{e.Owner, e.Lock, w.Key}, true
		}
	}
	// To have held a row spoils the ids and times of a retry that is to write it.
	isWriters := func(e *lock.Entry[*Request]) bool { return inForce(e) && e.Lock.Mode == lock.Exclusive }
	for i := range locked {
		visits += visitsPerWrite
		if e := q.reserved.FindWithin(&visits, &locked[i], lock.Last, isWriters); e != nil {
			return Obstacle{e.Owner, e.Lock, locked[i].Key}, true
		}
	}
	return Obstacle{}, false
}

// WaitsBehindARival reports whether a commit has waited for briefWait, behind another that writes one of the same rows.
func (q *Queue) WaitsBehindARival(r *Request, now time.Duration) bool {
	if r.state != Blocked || now < r.arrivedAt+briefWait {
		return false
	}
	return firstFound(&q.commits, r.Locks, r.byArrival(), func(*lock.Entry[*Request]) bool { return true }) != nil
}

// Block makes a commit wait for an obstacle, with locks for its writes. One that has waited before keeps its
// place. Next returns it when it is Passing, or Deadlocked.
func (q *Queue) Block(commit *Request, locks []lock.Lock, o Obstacle, now time.Duration) {
	if commit.state == Idle {
		q.arrive(commit, now)
	}
	commit.noteMiss(locks, o)
	commit.Locks = locks
	q.move(commit, Blocked)
	commit.noteDelay(o, now)
	if q.park(commit, o.reservation, now) {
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
