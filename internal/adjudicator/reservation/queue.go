// Package reservation is an adjudicator's wait queue: whose turn it is on contended rows.
//
// It grants two things. An explicit lock is for FOR UPDATE and its kind, and lasts until it is released. A retry's reservation
// is a guess at what its next attempt will touch, and lasts for a lease. Both keep other commits from writing some keys and spans,
// and both only schedule. This package sees no history and no log, and every attempt is checked like any
// other, so one that is lost or wrong costs a retry and nothing else.
//
// There is one rule, first come, first served, and a lock request meets it twice.
//
//  1. It is Queued behind older transactions that want to write its keys. That line can be seconds long, since
//     each turn takes a round trip to a client, so commits pay no attention to it.
//  2. At the head of the line it is Draining: it waits for the reservations that were there before it, and then for
//     all commits that are waiting. So a commit waits for the reservations that are in force when it comes, however
//     many keys it needs, and for no more unless it comes just as one is about to be granted.
//
// A commit waits only for a reservation that is Granted, and that its writes would spoil. What it reads can
// spoil none. Between the two steps, a retry may have to rest while its keys' debts are paid: see debts.go.
package reservation

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// Client is a connection. Its requests never wait for each other.
type Client struct {
	Gateway cluster.Boot
	Ticket  uint64
}

// State is where a Request stands.
type State uint8

const (
	// Idle is the state of a request that is not in the queue, or no longer.
	Idle State = iota
	// Queued, Resting and Draining requests wait for a reservation.
	Queued
	Resting
	Draining
	// Granted is a reservation in force.
	Granted
	// Aside is a request that is in nobody's way, until a long-held lock ends or it is due: see explicit.go.
	Aside
	// Blocked is a commit that waits for a reservation.
	Blocked
	// Passing is a commit whose wait is over. It keeps its place until it is Done.
	Passing
	// Deadlocked is a request that would have waited for a client that waits for it.
	Deadlocked
)

func (s State) String() string {
	return [...]string{"idle", "queued", "resting", "draining", "granted", "aside", "blocked", "passing", "deadlocked"}[s]
}

// Request is a lock request and then its reservation, or else a commit that has had to wait.
type Request struct {
	Client Client
	// Age is when its transaction first tried.
	Age   clock.Timestamp
	Locks []lock.Lock
	// Explicit says that its rows were read for update. It has a Lease only if it stands in for a lock of the last epoch.
	// One that is also Slow is for a very slow retry, which did not ask for locks. Only that kind rests.
	Explicit bool
	// Slow says that it needs a longer lease than the contract promises. Slow requests stand in a line of their own, and have
	// their own debts, so that others wait for one of them at most.
	Slow bool
	// FailFast has it refused on arrival if its estimated wait is too long. A queued request cannot be refused,
	// so it waits for no rest and no slow request that ExpectedWait left out. Turn is how long it expects to keep its keys.
	FailFast bool
	Turn     time.Duration
	// Lease is how long it may keep them.
	Lease time.Duration
	// YieldsToCommits says that it keeps only other lock requests waiting.
	YieldsToCommits bool
	// Subject is for the caller to know it by.
	Subject any

	state  State
	origin origin
	// arrival numbers it among those who came to its present step, which it did at arrivedAt.
	arrival   uint64
	arrivedAt time.Duration
	// rested is, for a Slow one, the newest arrival of the moment when its rest was over, or 0 until then.
	rested uint64
	// drained is the newest arrival of the moment when no reservation was left in its way, or 0 until then.
	drained uint64
	// entries are its locks in the index that goes with its state.
	entries, heldEntries []lock.Entry[*Request]
	// searched is the last search for a deadlock that has come by.
	searched uint64
	longHeld bool
	// chases, if not nil, is all of the table in which a commit has missed: see chase.go.
	chases *conflict.Predicate
	// Invariant: r.parkedOn.waiters[r.place] is r, and all of r.waiters are parked on r.
	parkedOn *Request
	place    int
	waiters  []*Request
	// woken says that it is in Queue.woken, and timed that it is in Queue.timed.
	woken, timed bool
	waited       bool
	// due is when its lease ends, its lock is long held, or its wait is next looked at. restEnd is 0 until it has come to the head of the line, unless it has FailFast.
	due, restEnd time.Duration
	billing
}

// origin says how a reservation came in.
type origin uint8

const (
	fromLine origin = iota
	copied
	tried
	seized
)

// State returns where the request stands.
func (r *Request) State() State { return r.state }

// Waited reports whether the request has had to wait for anything.
func (r *Request) Waited() bool { return r.waited }

// Queue is the wait queue. The zero value is empty, and then costs a commit nothing.
type Queue struct {
	// line has the exclusive locks of those who are Queued or Resting, by age. The shared ones are left out, or a
	// report that rests would hold up all who want to write its table.
	line lock.Index[*Request]
	// reserved has the locks of those who are Draining or Granted, and commits those of the Blocked and the
	// Passing. Both are by arrival.
	reserved, commits lock.Index[*Request]
	// held has the explicit ones among the Granted once more, and longHeld counts those that are so.
	held     lock.Index[*Request]
	longHeld int
	// waitingToLock counts the explicit requests that are Queued or Draining.
	waitingToLock int
	debts         debts

	clients            map[Client]*client
	arrivals, searches uint64
	// woken are to look again, in this order. timed have a due time, or had one.
	woken, timed []*Request
	counts       [Deadlocked + 1]int
}

// client is a connection that has made lock requests, and has not released them.
type client struct {
	requests []*Request
	// waiting is the last of its requests or commits that was parked.
	waiting *Request
}

// Count returns how many requests are in a state other than Idle.
func (q *Queue) Count(state State) int { return q.counts[state] }

// Retries returns how many requests for a reservation stand in line.
func (q *Queue) Retries() int {
	return q.counts[Queued] + q.counts[Resting] + q.counts[Draining] - q.waitingToLock
}

// Of returns a client's lock requests, oldest first. They must not be changed.
func (q *Queue) Of(by Client) []*Request {
	if c := q.clients[by]; c != nil {
		return c.requests
	}
	return nil
}

// Locks returns how many locks the queue keeps for lock requests.
func (q *Queue) Locks() int { return q.line.Len() + q.reserved.Len() }

// Enqueue puts a lock request in line. Next returns it once it is Granted or Deadlocked.
func (q *Queue) Enqueue(r *Request, now time.Duration) {
	if r.FailFast {
		r.restEnd = max(q.debts.clearAt(r), now)
	}
	q.join(r, now, fromLine, Queued)
}

// Copy takes in a reservation that another adjudicator has granted. It waits only for earlier commits.
func (q *Queue) Copy(r *Request, now time.Duration) { q.join(r, now, copied, Draining) }

// Try takes in a request for rows that are not Taken. It passes the line. But a retry's reservation is only a guess at what
// its client will write, which can be neither called a lock nor spoiled, so it waits for the end of those.
func (q *Queue) Try(r *Request, now time.Duration) { q.join(r, now, tried, Draining) }

// Seize grants a reservation that is not to wait, whatever is in its way. Next returns it.
func (q *Queue) Seize(r *Request, now time.Duration) { q.join(r, now, seized, Draining) }

func (q *Queue) join(r *Request, now time.Duration, origin origin, state State) {
	if q.clients == nil {
		q.clients = map[Client]*client{}
	}
	if q.clients[r.Client] == nil {
		q.clients[r.Client] = new(client)
	}
	c := q.clients[r.Client]
	c.requests, r.origin = append(c.requests, r), origin
	q.arrive(r, now)
	q.move(r, state)
	q.wake(r)
}

// StartLease sets the end of a Granted reservation, which until then has none.
func (q *Queue) StartLease(r *Request, now, lease time.Duration) { q.setDue(r, now+lease) }

func (r *Request) hasLease() bool { return r.state == Granted && r.due != 0 && !r.Explicit }

// Extend makes the leases that a client still has at least so long. One that is over stays so: others may have the rows by now.
func (q *Queue) Extend(by Client, lease time.Duration) {
	if c := q.clients[by]; c != nil {
		for _, r := range c.requests {
			if r.hasLease() {
				r.due = max(r.due, r.since+lease)
			}
		}
	}
}

// Lapse ends the leases of a client's reservations early.
func (q *Queue) Lapse(by Client, now time.Duration) {
	if c := q.clients[by]; c != nil {
		for _, r := range slices.Clone(c.requests) {
			if r.hasLease() {
				q.endLease(r, now)
			}
		}
	}
}

// Release ends all of a client's lock requests.
func (q *Queue) Release(by Client, now time.Duration) {
	if c := q.clients[by]; c != nil {
		delete(q.clients, by)
		for _, r := range c.requests {
			q.end(r, now)
		}
	}
}

// Cancel ends those of a client's lock requests that a function picks.
func (q *Queue) Cancel(by Client, now time.Duration, picks func(*Request) bool) {
	c := q.clients[by]
	if c == nil {
		return
	}
	c.requests = slices.DeleteFunc(c.requests, func(r *Request) bool {
		if picks(r) {
			q.end(r, now)
		}
		return r.state == Idle
	})
	if len(c.requests) == 0 {
		delete(q.clients, by)
	}
}

// Clients returns the connections of one gateway that have lock requests, in a fixed order.
func (q *Queue) Clients(gateway cluster.Boot) (found []Client) {
	for c := range q.clients {
		if c.Gateway == gateway {
			found = append(found, c)
		}
	}
	slices.SortFunc(found, func(a, b Client) int { return cmp.Compare(a.Ticket, b.Ticket) })
	return found
}

// Tick ends the rests and the leases that are due. stillWritten reports whether any of the locks that a request is
// resting for have been written since it was last asked about that request.
func (q *Queue) Tick(now time.Duration, stillWritten func(*Request, []*lock.Lock) bool) {
	q.timed = slices.DeleteFunc(q.timed, func(r *Request) bool {
		switch {
		case r.due == 0 || r.state != Resting && r.state != Granted && r.state != Aside:
		case now < r.due:
			return false
		case r.state == Granted && r.isLock():
			q.noteLongHeld(r)
		case r.state == Granted:
			q.endLease(r, now)
		case r.state == Aside, now >= r.restEnd:
			q.wake(r)
		case q.hasWriters(r, now, stillWritten):
			r.due = min(r.restEnd, now+idleAfter)
			return false
		default:
			q.debts.forgive(r)
			r.restEnd = now
			q.wake(r)
		}
		r.timed = false
		return true
	})
	q.debts.forgetPaid(now)
}

func (q *Queue) setDue(r *Request, due time.Duration) {
	if r.due = due; !r.timed {
		r.timed, q.timed = true, append(q.timed, r)
	}
}

func (q *Queue) endLease(r *Request, now time.Duration) {
	q.Cancel(r.Client, now, func(other *Request) bool { return other == r })
}

func (q *Queue) end(r *Request, now time.Duration) {
	if r.state == Granted {
		r.until = now
		q.debts.chargeLocks(r, now)
		q.wake(r) // The caller may have copies to end.
	}
	q.move(r, Idle)
}

func (q *Queue) arrive(r *Request, now time.Duration) {
	q.arrivals++
	r.arrival, r.arrivedAt = q.arrivals, now
}

func (r *Request) byAge() lock.Rank     { return lock.Rank{Age: r.Age, Tie: r.arrival} }
func (r *Request) byArrival() lock.Rank { return lock.Rank{Tie: r.arrival} }

func (q *Queue) indexOf(state State) *lock.Index[*Request] {
	switch state {
	case Queued, Resting:
		return &q.line
	case Draining, Granted:
		return &q.reserved
	case Blocked, Passing:
		return &q.commits
	}
	return nil
}

// become changes to a state that has the same index. Those who wait for the request go on waiting.
func (q *Queue) become(r *Request, state State) {
	q.counts[r.state]--
	q.counts[state]++
	if r.Explicit && (r.state == Queued || r.state == Draining) {
		q.waitingToLock--
	}
	if r.Explicit && (state == Queued || state == Draining) {
		q.waitingToLock++
	}
	q.held.Remove(r.heldEntries)
	if r.heldEntries = nil; r.Explicit && state == Granted {
		r.heldEntries = q.held.Insert(r.Locks, r.byArrival(), r)
	} else if r.longHeld {
		r.longHeld = false
		q.longHeld--
	}
	r.state = state
}

// move changes to any state, enters the request's locks anew, and wakes those who waited for it.
func (q *Queue) move(r *Request, state State) {
	if from := q.indexOf(r.state); from != nil {
		from.Remove(r.entries)
	}
	q.become(r, state)
	r.entries = nil
	r.unpark()
	switch to := q.indexOf(state); to {
	case nil:
	case &q.line:
		writes := slices.DeleteFunc(slices.Clone(r.Locks), func(l lock.Lock) bool { return l.Mode == lock.Shared })
		r.entries = to.Insert(writes, r.byAge(), r)
	default:
		r.entries = to.Insert(r.Locks, r.byArrival(), r)
	}
	// Commits have the age 0, and go first, so that the next request finds the debts that they leave.
	slices.SortFunc(r.waiters, func(a, b *Request) int { return a.byAge().Compare(b.byAge()) })
	for _, waiter := range r.waiters {
		waiter.parkedOn = nil
		q.wake(waiter)
	}
	r.waiters = nil
}

func (q *Queue) wake(r *Request) {
	if r.unpark(); !r.woken {
		r.woken, q.woken = true, append(q.woken, r)
	}
}
