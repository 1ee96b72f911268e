package adjudicator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/keys"
	"tidewater/internal/transport"
)

// A transaction that cannot be run again here takes turns. When it has conflicted, its verdict is
// withheld until it has got all its holds, oldest first. It then keeps them while its client tries
// again. All this only schedules: the retry is checked like any other request.

const (
	// A key that rerunnable transactions had to wait for then rests: it is not reserved again for
	// restFactor times as long as it was. So reservations take about 15% of its time.
	restFactor = 6
	maxRest    = 3 * time.Second
	// A client that has failed this often is not kept waiting for a rest.
	urgentTries = 2
	// After failing lastChance times and once more, a client has one try left of the five that it is promised.
	lastChance = 3
	// A one-message transaction stands in line as if it had come this much earlier. If its time runs
	// out it has failed, whereas an interactive one tries again, and keeps its place.
	headStart = 4 * time.Second
)

// MaxLease is the longest that keys are reserved. Those who wait meanwhile can still be answered in time.
const MaxLease = 7 * time.Second

// ticket identifies a client's connection.
type ticket struct {
	gateway *transport.Stream
	number  uint64
}

// turns is an adjudicator's record of whose turn it is.
type turns struct {
	reservations map[ticket]*txn
	// resting says until when a key is not to be reserved.
	resting map[uint64]time.Duration
	forget  actor.Every
}

// turn is a transaction's part in taking turns.
type turn struct {
	// promised says that it is the retry for which keys were reserved.
	promised   bool
	reservedAt time.Duration
	// wanted are its keys that rerunnable transactions have waited for while it had them reserved.
	wanted []uint64
	// restUntil is when to try again, for keys that are resting or after letting go, or 0.
	restUntil time.Duration
	// warned says that its gateway knows that it is Doomed.
	warned      bool
	nextWarning actor.Every
}

func newTurns() turns {
	return turns{reservations: map[ticket]*txn{}, resting: map[uint64]time.Duration{}}
}

// takeTurn reserves the keys of a transaction that has conflicted and has all its holds.
func (t *tenure) takeTurn(x *txn) {
	now := t.env.Now()
	until := t.restingUntil(x)
	if x.oneMessage {
		// Others may start the rest anew for ever, and it has no second try to make it urgent.
		until = min(until, cmp.Or(x.arrived, now)+newcomerWait/2)
	}
	if until > now && x.tries < urgentTries {
		t.letGo(x)
		x.restUntil = until
		return
	}
	t.reserve(&x.claim)
	for _, owner := range x.asked {
		write(t.peers[owner], reserveRecord, &number{x.id})
	}
	t.reservations[x.ticket] = x
	x.reservedAt, x.deadline, x.restUntil = now, now+min(x.lease, MaxLease), 0
	t.Counters.Reservations.Add(1)
	t.tell(x, Reserved)
}

// reserve makes a claim a reservation. Those who wait for it look again, and so let go of the rest.
func (t *tenure) reserve(c *claim) {
	t.withdraw(c)
	// Its name is left out, or the client could not ask what became of it without missing its turn. So are
	// the definitions that it uses, but for its last try, or a schema change would wait for every such client.
	keepsSchema := c.txn == nil || c.txn.tries >= lastChance
	for i := range c.items {
		item := &c.items[i]
		table := item.key.Table()
		item.own = item.own && table != keys.NameTable && (table != keys.SchemaTable || item.exclusive || keepsSchema)
	}
	t.claims.enter(c, reserved)
}

func (t *tenure) restingUntil(x *txn) (until time.Duration) {
	if len(t.resting) == 0 {
		return 0
	}
	for i := range x.items {
		until = max(until, t.resting[x.items[i].hash])
	}
	for i := range x.spans {
		until = max(until, t.resting[tableKey(x.spans[i].Span.Table)])
	}
	return until
}

func (x *txn) noteWanted(by *claim, key uint64) {
	if by.rerunnable && len(x.wanted) < smallTxn && !slices.Contains(x.wanted, key) {
		x.wanted = append(x.wanted, key)
	}
}

// inherit gives a retry the holds that were reserved for it.
func (t *tenure) inherit(x, old *txn) {
	// Under the old id, its holds at other owners are replaced rather than released. Those who
	// waited here are scheduled now, but run only after the retry has had its chance.
	x.id, x.round, x.asked, old.asked = old.id, old.round, old.asked, nil
	x.grip, x.skipsLine, x.age = true, true, promisedAge
	t.end(old, 0, nil)
	// A reservation cannot be asked to let go, so it must not stand while its retry waits for anything.
	t.askOwners(x)
}

func (t *tenure) endReservation(x *txn) {
	if x.state != reserved {
		return
	}
	if t.reservations[x.ticket] == x {
		delete(t.reservations, x.ticket)
	}
	now := t.env.Now()
	for _, key := range x.wanted {
		t.resting[key] = now + min(restFactor*(now-x.reservedAt), maxRest)
	}
}

func (t *tenure) forgetRests(now time.Duration) {
	if t.forget.Due(now, time.Second) {
		maps.DeleteFunc(t.resting, func(_ uint64, until time.Duration) bool { return until < now })
	}
}
