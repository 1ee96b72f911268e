package adjudicator

import (
	"slices"
	"time"
)

// A claim that cannot be granted is parked on one claim that is in its way, and looks again when that
// one changes. All of this only schedules. What may commit is settled by the check in decide.go.

const (
	// Once a one-message transaction has waited for congestedAfter, others wait only for newcomerWait.
	congestedAfter = 3 * time.Second
	newcomerWait   = time.Second
	// fullPatience is the least Patience of a request that has not waited before. By as much as a
	// request has less, it has already waited at its gateway.
	fullPatience = 7500 * time.Millisecond
	// warnAfter is how long a transaction waits between checks of whether it is Doomed.
	warnAfter = time.Second
	// maxBackoff is the most round trips that a transaction stands back after it has had to let go.
	maxBackoff = 4
)

// letGo releases everything, for a transaction that will ask again.
func (t *tenure) letGo(x *txn) {
	t.letGoElsewhere(x)
	t.withdraw(&x.claim)
	x.wounded, x.extensions = false, 0
}

// letGoElsewhere releases the holds at other owners. Grants that are on their way will be ignored.
func (t *tenure) letGoElsewhere(x *txn) {
	t.releaseOwners(x, 0, nil)
	x.current, x.awaiting = false, 0
	x.round++
}

// withdraw takes a claim out of the table, and wakes those that wait for it.
func (t *tenure) withdraw(c *claim) {
	t.claims.leave(c)
	if len(c.waiters) == 0 {
		return
	}
	slices.SortFunc(c.waiters, (*claim).inTurn)
	for _, waiter := range c.waiters {
		if waiter.parkedOn == c {
			t.schedule(waiter)
		}
	}
	c.waiters = nil
}

// park makes a claim wait. If it is the older of the two, the other is wounded, so no cycle of waits
// can last.
func (t *tenure) park(c *claim, obstacle obstacle) {
	other := obstacle.with
	if c.parkedOn == other {
		return
	}
	t.noteQueue(obstacle)
	state := insisting
	if other.slow() {
		state = queuing
	}
	if c.state != state {
		t.withdraw(c)
		t.claims.enter(c, state)
	}
	c.parkedOn, other.waiters = other, append(other.waiters, c)
	switch {
	case other.state == reserved && other.txn != nil:
		other.txn.noteWanted(c, obstacle.key)
	case other.state != granted || c.compare(other.rank) > 0: // It just waits.
	case other.txn != nil:
		t.wound(other.txn)
	default:
		write(t.peers[other.decider], woundRecord, &wound{other.id, other.round})
	}
}

// wound makes a transaction let go of its holds, for an older one that waits for them.
func (t *tenure) wound(x *txn) {
	switch {
	case x.state == reserved: // It waits for nothing but the clock.
	case x.fetching > 0:
		x.wounded = true // It waits for no hold, and may well finish without another.
	default:
		t.Counters.Wounds.Add(1)
		t.letGo(x)
		// If it asked again at once, it would take the keys that the older one needs next, and each of
		// that one's steps would cost another round trip to get them back.
		if x.wounds++; x.wounds > 1 || len(x.spans) > 0 {
			x.parkedOn, x.restUntil = nil, t.env.Now()+time.Duration(min(x.wounds+1, maxBackoff))*t.roundTrip()
		} else {
			t.schedule(&x.claim)
		}
	}
}

// turnAway reports whether a newcomer is to be refused because rows are wanted faster than they can
// be had. It is told soon, and those that have waited longer then get through in time.
func (t *tenure) turnAway(x *txn, now time.Duration) bool {
	// What it waited before it came may have been for a fault, so it counts only once it waits here too.
	if !x.oneMessage || x.state == reserved || x.privileged() || now < x.arrived+newcomerWait/2 {
		return false
	}
	waited := now - x.arrived + max(fullPatience-x.patience, 0)
	if waited > congestedAfter {
		t.congestedTill = now + newcomerWait
	}
	return now < t.congestedTill && x.tries == 0 && newcomerWait < waited && waited < newcomerWait*3/2
}

// warn checks a transaction that has long been in line, and tells its gateway if it is Doomed.
func (t *tenure) warn(x *txn, now time.Duration) {
	if x.program != nil || x.state == reserved || x.warned || now < x.arrived+warnAfter || !x.nextWarning.Due(now, warnAfter) {
		return
	}
	t.check(x)
	if x.stale {
		x.warned = true
		(&Verdict{ID: x.request, Ruling: Doomed}).Fields(&x.ticket.gateway.Out)
	}
}

// sweepWaiting acts on the deadlines of the transactions that wait.
func (t *tenure) sweepWaiting(now time.Duration) {
	var rested []*txn
	t.waiting = slices.DeleteFunc(t.waiting, func(x *txn) bool {
		switch {
		case x.ended:
		case now > x.deadline && x.state == reserved:
			t.end(x, 0, nil)
		case now > x.deadline || t.turnAway(x, now):
			t.refuse(x, Busy)
		case x.restUntil != 0 && now >= x.restUntil:
			x.restUntil, rested = 0, append(rested, x)
		default:
			t.warn(x, now)
		}
		return x.ended
	})
	slices.SortFunc(rested, func(a, b *txn) int { return a.inTurn(&b.claim) })
	for _, x := range rested {
		t.schedule(&x.claim)
	}
	t.forgetRests(now)
}
