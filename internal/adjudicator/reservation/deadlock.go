package reservation

import (
	"time"

	"tidewater/internal/adjudicator/lock"
)

// maxSearched bounds the search for a deadlock. One that it misses ends with the first lease or timeout in it.
const maxSearched = 256

// search goes from a request through all that it waits for, until it comes to a request of one client.
type search struct {
	*Queue
	to   Client
	left int
	// leased is a retry's reservation in force on the chain that it has found, or nil.
	leased *Request
}

// newSearch begins a search. Its methods return the client's request at which a chain of waits ends, or nil if none does, and
// the last request on the way that waits although its own client has been granted something.
func (q *Queue) newSearch(to Client) *search {
	q.searches++
	return &search{Queue: q, to: to, left: maxSearched}
}

func (s *search) from(r, holder *Request) (end, lastHolder *Request) {
	if end, lastHolder = s.follow(r, holder); end != nil && r.hasLease() && r.isGuess() {
		s.leased = r
	}
	return end, lastHolder
}

func (s *search) follow(r, holder *Request) (end, lastHolder *Request) {
	if r == nil || r.searched == s.searches || s.left == 0 {
		return nil, nil
	}
	if r.Client == s.to {
		return r, holder
	}
	r.searched = s.searches
	s.left--
	if r.state == Granted {
		waiting := s.clients[r.Client].waiting
		if waiting == nil || waiting.parkedOn == nil {
			return nil, nil
		}
		return s.from(waiting, waiting)
	}
	return s.through(r, r.parkedOn, holder)
}

// through goes on from a request that waits. That is parked on one other, but waits for every lock on its rows. Those
// are searched first, since the line before it may be very long.
func (s *search) through(r, parkedOn, holder *Request) (end, lastHolder *Request) {
	for i := 0; i < min(len(r.Locks), maxSearched) && end == nil && !r.isGuess(); i++ {
		s.held.Find(&r.Locks[i], lock.Last, func(e *lock.Entry[*Request]) bool {
			if e.Owner.Client != r.Client {
				end, lastHolder = s.from(e.Owner, holder)
			}
			return end != nil || s.left == 0
		})
	}
	if end != nil {
		return end, lastHolder
	}
	return s.from(parkedOn, holder)
}

// waitsFor reports whether a request, or its client if it is Granted, waits for a request of another client.
func (q *Queue) waitsFor(r *Request, other Client) bool {
	end, _ := q.newSearch(other).from(r, nil)
	return end != nil
}

// closesCycle reports whether r, if it waited for another request, would wait for something that its own client has been granted.
// A client that is waited for only because it is older is never the victim.
func (q *Queue) closesCycle(r, on *Request, now time.Duration) bool {
	c := q.clients[r.Client]
	if c == nil || r.origin != fromLine {
		return false
	}
	if c.waiting = r; len(c.requests) == 1 && c.requests[0] == r && len(r.waiters) == 0 {
		return false // Nobody waits for this client.
	}
	s := q.newSearch(r.Client)
	end, holder := s.through(r, on, nil)
	if end != nil && end.state != Granted && holder != nil {
		q.wake(holder) // It will pass r, now that r waits for it, or find the cycle itself.
		return false
	}
	if end != nil && holder != nil && holder.isGuess() {
		// A guess gives way, since its client can go on without it.
		q.move(holder, Deadlocked)
		q.wake(holder)
		return q.closesCycle(r, on, now)
	}
	if end != nil && s.leased != nil && r.isLock() {
		// So does one that is in force. Its client may not even be retrying, and PostgreSQL would have no deadlock.
		q.endLease(s.leased, now)
		return on.state != Idle && q.closesCycle(r, on, now)
	}
	return end != nil
}
