package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
)

// A hold that cannot be granted is parked on one hold that is in its way, and looks again when that one
// leaves the table. If it is the older of the two, the other is wounded, and lets go of all that it has. So no
// cycle of waits can last.

const (
	// maxBackoff is the most round trips that a transaction stands back after it has had to let go.
	maxBackoff = 4
	// After it has waited for insistAfter locks, one after another, a transaction keeps younger ones from all its keys.
	insistAfter = 8
)

// modest reports whether the transaction puts in the table only the locks that it has had trouble with. If each that
// waited stopped others on all its keys, one wait would spread to every transaction that shares any row with it.
func (x *txn) modest() bool { return x.parks < insistAfter && len(x.asked) == 0 && !x.altersSchema() }

// takeGrip has a transaction keep keys while it waits for a store or for other owners. Nothing may be in its way.
func (t *tenure) takeGrip(x *txn) {
	if x.state == waiting {
		t.withdraw(&x.hold) // Those behind it may want only what it is not going to keep.
	}
	t.holds.enter(&x.hold, granted, x.locks(func(item *item) bool { return item.contended || !x.modest() }))
}

// acquire reports whether the transaction has its holds at all other owners, and nothing is in its
// way here. If not, it has been set to wait.
func (t *tenure) acquire(x *txn) bool {
	obstacle, blocked := t.obstacle(x)
	mustAsk := !x.current && len(t.peers) > 1
	if x.wounded && (blocked || mustAsk) {
		t.letGo(x)
		t.schedule(&x.hold)
		return false
	}
	// One that has a grip needs the keys here first. So does a schema change, or a line of them would stop every owner.
	if hereFirst := x.grip || x.altersSchema(); !x.current && !(blocked && hereFirst) {
		t.askOwners(x)
	}
	switch {
	case blocked && (x.awaiting == 0 || x.grip):
		t.park(&x.hold, obstacle)
	case x.awaiting == 0:
		return true
	case x.grip:
		t.takeGrip(x)
	}
	return false
}

// obstacle returns a hold that a transaction must wait for. A lone adjudicator has only grips, which just schedule. There
// one that has a grip waits for no other, so it ends soon, and need not look up its keys again at every step.
func (t *tenure) obstacle(x *txn) (obstacle, bool) {
	if len(t.peers) == 1 && x.state == granted && !x.altersSchema() {
		return obstacle{}, false
	}
	return t.holds.obstacle(&x.hold)
}

// stillWaits parks a transaction again if the one lock that it was waiting for has gone to another. All who wait for
// a grip are woken together, and that must cost far less than to check each of them and look up all its keys.
func (t *tenure) stillWaits(x *txn) bool {
	if x.state != waiting || len(x.entries) != 1 || !x.modest() {
		return false
	}
	obstacle, blocked := t.holds.obstacleTo(&x.hold, x.entries[0].Lock)
	if blocked {
		t.parkOn(&x.hold, obstacle.hold)
	}
	return blocked
}

// letGo releases everything, for a transaction that will ask again. Grants that are on their way will be ignored.
func (t *tenure) letGo(x *txn) {
	t.releaseOwners(x, 0, nil)
	t.withdraw(&x.hold)
	x.current, x.awaiting, x.wounded, x.extensions = false, 0, false, 0
	x.round++
}

// withdraw takes a hold out of the table, and wakes those that wait for it, oldest first.
func (t *tenure) withdraw(h *hold) {
	t.holds.leave(h)
	if h.parkedOn = nil; len(h.waiters) == 0 {
		return
	}
	slices.SortFunc(h.waiters, func(a, b *hold) int { return a.compare(b.rank) })
	for _, waiter := range h.waiters {
		if waiter.parkedOn == h {
			t.schedule(waiter)
		}
	}
	h.waiters = nil
}

func (t *tenure) park(h *hold, obstacle obstacle) {
	other := obstacle.hold
	if h.parkedOn == other {
		return
	}
	t.noteQueue(obstacle)
	if x := h.txn; x != nil && x.modest() {
		x.parks++
		t.withdraw(h)
		t.holds.enter(h, waiting, []lock.Lock{obstacle.wanted})
	} else if h.state != waiting || len(h.entries) == 1 {
		t.withdraw(h)
		t.holds.enter(h, waiting, h.allLocks())
	}
	t.parkOn(h, other)
}

func (t *tenure) parkOn(h, other *hold) {
	h.parkedOn, other.waiters = other, append(other.waiters, h)
	switch {
	case other.state != granted || h.compare(other.rank) > 0: // It just waits.
	case other.txn != nil:
		t.wound(other.txn)
	default:
		write(t.peers[other.coordinator], woundRecord, &wound{other.id, other.round})
	}
}

// wound makes a transaction let go of its holds, for an older one that waits for them.
func (t *tenure) wound(x *txn) {
	if x.fetching > 0 {
		x.wounded = true // It waits for no hold, and may well finish without another.
		return
	}
	t.Counters.Wounds.Add(1)
	t.letGo(x)
	// If it asked again at once, it would take the keys that the older one needs next, and each of
	// that one's steps would cost another round trip to get them back.
	if x.wounds++; x.wounds > 1 || len(x.spans) > 0 {
		x.resumeAt = t.env.Now() + time.Duration(min(x.wounds+1, maxBackoff))*t.roundTrip()
	} else {
		t.schedule(&x.hold)
	}
}
