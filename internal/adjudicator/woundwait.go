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

// modest reports whether the transaction puts in the table only the locks that it has had trouble with. If each that
// waited stopped others on all its keys, one wait would spread to every transaction that shares any row with it.
func (x *txn) modest() bool { return x.parks < insistAfter && len(x.asked) == 0 && !x.altersSchema() }

// retainKeys has a transaction keep keys while it waits for a store or for other owners. Nothing may be in its way.
func (t *term) retainKeys(x *txn) {
	if x.state == waiting {
		t.withdraw(&x.intent) // Those behind it may want only what it is not going to keep.
	}
	t.intents.enter(&x.intent, granted, x.locks(func(item *item) bool { return item.contended || !x.modest() }))
}

// acquire reports whether the transaction has its intents at all other owners, and nothing is in its
// way here. If not, it has been set to wait.
func (t *term) acquire(x *txn) bool {
	obstacle, blocked := t.obstacle(x)
	mustAsk := !x.current && len(t.peers) > 1
	if x.wounded && (blocked || mustAsk) {
		t.letGo(x)
		t.schedule(&x.intent)
		return false
	}
	// One that retains its keys needs the keys here first. So does a schema change, or a line of them would stop every owner.
	if hereFirst := x.retains || x.altersSchema(); !x.current && !(blocked && hereFirst) {
		t.askOwners(x)
	}
	switch {
	case blocked && (x.awaiting == 0 || x.retains):
		t.park(&x.intent, obstacle)
	case x.awaiting == 0:
		return true
	case x.retains:
		t.retainKeys(x)
	}
	return false
}

// obstacle returns an intent that a transaction must wait for. A lone adjudicator has only retained keys, which just schedule. There
// a transaction that retains its keys waits for no other, so it ends soon, and need not look up its keys again at every step.
func (t *term) obstacle(x *txn) (obstacle, bool) {
	if len(t.peers) == 1 && x.state == granted && !x.altersSchema() {
		return obstacle{}, false
	}
	return t.intents.obstacle(&x.intent)
}

// stillWaits parks a transaction again if the one lock that it was waiting for has gone to another. All who wait for
// a retained key are woken together, and that must cost far less than to check each of them and look up all its keys.
func (t *term) stillWaits(x *txn) bool {
	if x.state != waiting || len(x.entries) != 1 || !x.modest() {
		return false
	}
	obstacle, blocked := t.intents.obstacleTo(&x.intent, x.entries[0].Lock)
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
	if x := h.txn; x != nil && x.modest() {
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
