package adjudicator

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/keys"
)

// claim is what a transaction wants of this adjudicator: its written keys to itself, and its read
// keys and spans shared. It gets all of them at once or none.
type claim struct {
	rank
	// round counts the times that the decider has asked.
	round int
	items []item
	spans []spanItem
	// rerunnable says that the transaction can be run again here, and so never keeps its keys for long.
	rerunnable bool
	// seniority is when its client first tried, and gives its place in line for reservations.
	// skipsLine says that it is a retry whose turn has come, and need not stand in that line again.
	seniority clock.Timestamp
	skipsLine bool
	// pooled claims of one decider do not exclude each other, since that decider orders them, and
	// checks each against the others' writes. So a hot key that another adjudicator owns takes any
	// number of commits in a round trip, rather than one. A decider's own claims are never pooled.
	pooled bool
	// txn is the transaction if it is decided here, and otherwise nil.
	txn *txn

	state claimState
	// place is its index in claims.entered, unless it is idle.
	place int
	// waiters are parked on this claim, and parkedOn is the claim that this one waits for.
	waiters  []*claim
	parkedOn *claim
	// queued says that it is in the list of claims to advance, and ended that it is over.
	queued, ended bool
}

// rank orders transactions the same way at every adjudicator, to say who must let go for whom. The
// lower rank is the older, and wins.
type rank struct {
	age     clock.Timestamp
	decider cluster.LogID
	id      uint64
}

// These ages come before any real one.
const (
	// Nobody may take from a retry what was reserved for it.
	promisedAge clock.Timestamp = iota + 1
	// A schema change conflicts with everyone, and would wait behind everyone.
	schemaAge
)

// privileged reports whether it is a retry with a reservation, or a schema change.
func (r rank) privileged() bool { return r.age <= schemaAge }

func (r rank) compare(s rank) int {
	return cmp.Or(cmp.Compare(r.age, s.age), cmp.Compare(r.decider, s.decider), cmp.Compare(r.id, s.id))
}

type claimState uint8

const (
	// An idle claim stands in nobody's way.
	idle claimState = iota
	// A queuing claim waits for a reservation, and keeps others from reserving its keys next. It
	// does not stop rerunnable transactions: a line of clients, each a round trip long, would
	// otherwise stop them for seconds.
	queuing
	// An insisting claim still waits, but keeps younger ones from going ahead of it. Otherwise a
	// stream of readers would starve a writer, and holds would be granted only to be taken back.
	insisting
	granted
	// A reserved claim is granted, and is being kept for a client's retry.
	reserved
)

// item is a key of a transaction.
type item struct {
	key  keys.Key
	hash uint64
	// asOf is the timestamp from which the key must be checked. Each has its own, since a rerun's
	// start says nothing about a slower log that can still commit below it [R1].
	asOf      clock.Timestamp
	exclusive bool
	// used is what the first attempt used of a row that it only read, and otherwise the Whole.
	used keys.Parts
	// own says that this adjudicator owns the key. Only the decider's claim has others.
	own bool
	// unchecked says that the key is only brought along for a rerun, and is neither held nor checked.
	unchecked bool
	// entered says that it is in the table, and enteredExclusive how.
	entered, enteredExclusive bool

	// known says that value is the key's, as of version.
	known   bool
	value   []byte
	version clock.Timestamp
	// foreseen says that next is what some attempt wrote, so that others' filters can be tried on it.
	foreseen bool
	next     []byte
}

// item returns the claim's item for a key, or nil.
func (c *claim) item(key keys.Key) *item {
	for i := range c.items {
		if item := &c.items[i]; item.key.Bucket() == key.Bucket() && bytes.Equal(item.key, key) {
			return item
		}
	}
	return nil
}

// claims is the table of claims that are not idle. With one adjudicator and no interactive
// conflicts it is empty, and costs nothing.
type claims struct {
	// byKey goes by hash alone. A collision makes a transaction wait for no reason, and no more.
	byKey map[uint64]*holders
	spare []*holders
	// entered is all of them, and scanning those that have spans.
	entered, scanning []*claim
	// altering counts the keys of the schema that they want to write.
	altering int
}

// holders are the claims in the table that want one key.
type holders struct{ shared, exclusive []*claim }

// obstacle is why a claim must wait.
type obstacle struct {
	with *claim
	// key is the hash of the key, or of the table if a span is involved.
	key   uint64
	table keys.Table
}

// tableKey stands for a whole table where the hash of a key is expected.
func tableKey(table keys.Table) uint64 { return uint64(table) * 0x9e3779b97f4a7c15 }

// blocks reports whether c is in the way of other, given that they overlap.
func (c *claim) blocks(other *claim) bool {
	switch {
	case c == other, c.pooled && other.pooled && c.decider == other.decider:
		return false
	case c.state == queuing:
		// A claim with spans needs a moment with no reservation in them, so skipsLine does not pass it.
		passes := other.rerunnable || other.privileged() || other.skipsLine && len(c.spans) == 0
		return !passes && c.inTurn(other) < 0
	}
	return c.state >= granted || c.compare(other.rank) < 0
}

// inTurn orders those who wait for the same claim. Rerunnable ones go first, since they are
// through in microseconds, and then the rest as their clients first tried.
func (c *claim) inTurn(other *claim) int {
	switch {
	case c.rerunnable == other.rerunnable:
		return cmp.Or(cmp.Compare(c.seniority, other.seniority), cmp.Compare(c.decider, other.decider), cmp.Compare(c.id, other.id))
	case c.rerunnable:
		return -1
	}
	return 1
}

// slow reports whether the claim stays until some client has made a round trip.
func (c *claim) slow() bool { return c.state == reserved || c.state == queuing }

// conflict returns something that keeps c from being granted, if anything does.
func (t *claims) conflict(c *claim) (obstacle, bool) {
	if len(t.entered) == 0 {
		return obstacle{}, false
	}
	for i := range c.items {
		if item := &c.items[i]; item.own {
			if found, ok := t.keyConflict(c, item); ok {
				return found, true
			}
		}
	}
	for i := range c.spans {
		for _, other := range t.entered {
			if span := &c.spans[i]; !span.own.Empty() && other.blocks(c) && other.writesIn(span) {
				return obstacle{other, tableKey(span.Span.Table), span.Span.Table}, true
			}
		}
	}
	return obstacle{}, false
}

func (t *claims) keyConflict(c *claim, item *item) (obstacle, bool) {
	h := t.byKey[item.hash]
	if h != nil {
		for _, other := range h.exclusive {
			if other.blocks(c) {
				return obstacle{other, item.hash, item.key.Table()}, true
			}
		}
	}
	if !item.exclusive {
		return obstacle{}, false
	}
	for i := 0; h != nil && i < len(h.shared); i++ {
		if h.shared[i].blocks(c) {
			return obstacle{h.shared[i], item.hash, item.key.Table()}, true
		}
	}
	for _, other := range t.scanning {
		if other.blocks(c) && slices.ContainsFunc(other.spans, func(s spanItem) bool { return s.meets(item) }) {
			return obstacle{other, tableKey(item.key.Table()), item.key.Table()}, true
		}
	}
	return obstacle{}, false
}

func (c *claim) writesIn(span *spanItem) bool {
	for i := range c.items {
		if c.items[i].enteredExclusive && span.meets(&c.items[i]) {
			return true
		}
	}
	return false
}

// enter puts the claim in the table with all that it now wants, in a state other than idle.
func (t *claims) enter(c *claim, state claimState) {
	t.leave(c)
	c.state, c.place = state, len(t.entered)
	t.entered = append(t.entered, c)
	if len(c.spans) > 0 {
		t.scanning = append(t.scanning, c)
	}
	for i := range c.items {
		item := &c.items[i]
		if !item.own {
			continue
		}
		h := t.byKey[item.hash]
		if h == nil {
			if n := len(t.spare); n > 0 {
				h, t.spare = t.spare[n-1], t.spare[:n-1]
			} else {
				h = new(holders)
			}
			t.byKey[item.hash] = h
		}
		item.entered, item.enteredExclusive = true, item.exclusive
		if item.exclusive && item.key.Table() == keys.SchemaTable {
			t.altering++
		}
		list := h.list(item.exclusive)
		*list = append(*list, c)
	}
}

func (h *holders) list(exclusive bool) *[]*claim {
	if exclusive {
		return &h.exclusive
	}
	return &h.shared
}

const maxSpareHolders = 4096

// leave makes the claim idle.
func (t *claims) leave(c *claim) {
	if c.state == idle {
		return
	}
	last := t.entered[len(t.entered)-1]
	t.entered[c.place], last.place = last, c.place
	t.entered[len(t.entered)-1] = nil
	t.entered, c.state = t.entered[:len(t.entered)-1], idle
	if len(c.spans) > 0 {
		remove(&t.scanning, c)
	}
	for i := range c.items {
		item := &c.items[i]
		if !item.entered {
			continue
		}
		h := t.byKey[item.hash]
		remove(h.list(item.enteredExclusive), c)
		if item.enteredExclusive && item.key.Table() == keys.SchemaTable {
			t.altering--
		}
		item.entered, item.enteredExclusive = false, false
		if len(h.shared)+len(h.exclusive) == 0 {
			delete(t.byKey, item.hash)
			if len(t.spare) < maxSpareHolders {
				t.spare = append(t.spare, h)
			}
		}
	}
}

// remove takes c out of a list whose order does not matter, if it is there.
func remove(list *[]*claim, c *claim) {
	if i, last := slices.Index(*list, c), len(*list)-1; i >= 0 {
		(*list)[i], (*list)[last] = (*list)[last], nil
		*list = (*list)[:last]
	}
}
