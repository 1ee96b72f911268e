package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
)

// An intent that cannot be granted is parked on one intent that is in its way, and looks again when that one
// leaves the table. If it is the older of the two, the other is wounded, and lets go of all that it has. So no
// cycle of waits can last.

const (
	// maxBackoff is the most round trips that a transaction stands back after it has had to let go.
	maxBackoff = 4
	// After it has waited for insistAfter locks, one after another, a transaction keeps younger ones from all its keys.
	insistAfter = 8
)

// locksOnlyContended reports whether the transaction puts in the table only the locks that it has had trouble with. If each that
// waited stopped others on all its keys, one wait would spread to every transaction that shares any row with it.
func (x *txn) locksOnlyContended() bool {
	return x.parks < insistAfter && len(x.asked) == 0 && !x.altersSchema()
}

// lockLocally has a transaction keep keys while it waits for a store or for other owners. Nothing may be in its way.
func (t *term) lockLocally(x *txn) {
	if x.state == waiting {
		t.withdraw(&x.intent) // Those behind it may want only what it is not going to keep.
	}
	t.intents.enter(&x.intent, granted, x.locks(func(item *item) bool { return item.contended || !x.locksOnlyContended() }))
}

// acquire reports whether the transaction has its intents at all other owners, and nothing is in its
// way here. If not, it has been set to wait.
func (t *term) acquire(x *txn) bool {
	obstacle, blocked := t.obstacle(x)
	if x.wounded && (blocked || t.mustAsk(x)) {
		t.letGo(x)
		t.schedule(&x.intent)
		return false
	}
	// A pessimistic one needs the keys here first. So does a schema change, or a queue of them would stop every owner.
	if hereFirst := x.pessimistic || x.altersSchema(); !x.current && !(blocked && hereFirst) {
		t.askOwners(x)
	}
	switch {
	case blocked && (x.awaiting == 0 || x.pessimistic):
		t.park(&x.intent, obstacle)
	case x.awaiting == 0:
		return true
	case x.pessimistic:
		t.lockLocally(x)
	}
	return false
}

func (t *term) mustAsk(x *txn) bool { return !x.current && t.spansOwners(x) }

// obstacle returns an intent that a transaction must wait for. Local locks only schedule. So one that has them, and needs no
// other owner, waits only for the intents of other coordinators. It ends soon, and mostly need not look up its keys again.
func (t *term) obstacle(x *txn) (obstacle, bool) {
	if x.state != granted || len(x.asked) > 0 || x.altersSchema() {
		return t.intents.obstacle(&x.intent, anyIntent)
	}
	if len(t.foreign) == 0 {
		return obstacle{}, false
	}
	return t.intents.obstacle(&x.intent, func(other *intent) bool { return other.txn == nil && other.state == granted })
}

// stillWaits parks a transaction again if the one lock that it was waiting for has gone to another. All who wait for
// a local lock are woken together, and that must cost far less than to check each of them and look up all its keys.
func (t *term) stillWaits(x *txn) bool {
	if x.state != waiting || len(x.entries) != 1 || !x.locksOnlyContended() {
		return false
	}
	obstacle, blocked := t.intents.obstacleTo(&x.intent, x.entries[0].Lock, anyIntent)
	if blocked {
		t.parkOn(&x.intent, obstacle.intent)
	}
	return blocked
}

// letGo releases everything, for a transaction that will ask again. Grants that are on their way will be ignored.
func (t *term) letGo(x *txn) {
	t.releaseOwners(x, 0, nil)
	t.withdraw(&x.intent)
	x.current, x.awaiting, x.wounded, x.extensions = false, 0, false, 0
	x.round++
}

// withdraw takes an intent out of the table, and wakes those that wait for it, oldest first.
func (t *term) withdraw(h *intent) {
	t.intents.leave(h)
	if h.parkedOn = nil; len(h.waiters) == 0 {
		return
	}
	slices.SortFunc(h.waiters, func(a, b *intent) int { return a.compare(b.rank) })
	for _, waiter := range h.waiters {
		if waiter.parkedOn == h {
			t.schedule(waiter)
		}
	}
	h.waiters = nil
}

func (t *term) park(h *intent, obstacle obstacle) {
	other := obstacle.intent
	if h.parkedOn == other {
		return
	}
	t.noteQueue(obstacle)
	if x := h.txn; x != nil && x.locksOnlyContended() {
		x.parks++
		t.withdraw(h)
		t.intents.enter(h, waiting, []lock.Lock{obstacle.wanted})
	} else if h.state != waiting || len(h.entries) == 1 {
		t.withdraw(h)
		t.intents.enter(h, waiting, h.allLocks())
	}
	t.parkOn(h, other)
}

func (t *term) parkOn(h, other *intent) {
	h.parkedOn, other.waiters = other, append(other.waiters, h)
	switch {
	case other.state != granted || h.compare(other.rank) > 0: // It just waits.
	case other.txn != nil:
		t.wound(other.txn)
	default:
		write(t.peers[other.coordinator], woundRecord, &wound{other.id, other.round})
	}
}

// wound makes a transaction let go of its intents, for an older one that waits for them.
func (t *term) wound(x *txn) {
	if x.fetching > 0 {
		x.wounded = true // It waits for no intent, and may well finish without another.
		return
	}
	t.Counters.Wounds.Add(1)
	t.letGo(x)
	// If it asked again at once, it would take the keys that the older one needs next, and each of
	// that one's steps would cost another round trip to get them back.
	if x.wounds++; x.wounds > 1 || len(x.spans) > 0 {
		x.resumeAt = t.env.Now() + time.Duration(min(x.wounds+1, maxBackoff))*t.roundTrip()
	} else {
		t.schedule(&x.intent)
	}
}
