package adjudicator

import (
	"bytes"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// intent is what a transaction needs of one adjudicator while it is being decided: its written keys to itself,
// and its read keys and spans shared. It gets all of them at once or none.
//
// Intents are for safety. They last for round trips between nodes and never wait for a client, so they know
// nothing of reservations.
type intent struct {
	rank
	// round counts the times that the coordinator has asked.
	round int
	items []item
	spans []spanItem
	// itemByHash is nil, or has for each hash among the first indexed items the earliest that has it.
	itemByHash map[uint64]int
	indexed    int
	// rerunnable says that the transaction can be run again by its coordinator.
	rerunnable bool
	// keepsStart says that it commits with the start that it came with, unless it is run again.
	keepsStart bool
	// pooled intents of one coordinator do not exclude each other, since that coordinator orders them, and
	// checks each against the others' writes. So a hot key that another adjudicator owns takes any
	// number of commits in a round trip, rather than one. A coordinator's own intents are never pooled.
	pooled bool
	// txn is the transaction if it is decided here, and otherwise nil.
	txn *txn

	state intentState
	// Invariant: it has entries in the table only while it is waiting or granted.
	entries []lock.Entry[*intent]
	// waiters are parked on this intent, and parkedOn is the intent that this one waits for.
	waiters  []*intent
	parkedOn *intent
	// scheduled says that it is in the list of intents to advance.
	scheduled bool
}

type intentState uint8

const (
	// An idle intent stands in nobody's way.
	idle intentState = iota
	// A waiting intent keeps younger ones from going ahead of it. Otherwise a stream of readers would starve
	// a writer, and intents would be granted only to be taken back.
	waiting
	granted
	ended
)

// rank orders transactions the same way at every adjudicator, to say who must let go for whom. The
// lower rank is the older, and wins.
type rank struct {
	age         clock.Timestamp
	coordinator cluster.LogID
	id          uint64
}

// schemaAge comes before any real age. A schema change conflicts with everyone, and would wait behind everyone.
const schemaAge clock.Timestamp = 1

func (r rank) altersSchema() bool { return r.age == schemaAge }

func (r rank) order() lock.Rank {
	return lock.Rank{Age: r.age, Tie: r.id<<logBits | uint64(r.coordinator)}
}

func (r rank) compare(s rank) int { return r.order().Compare(s.order()) }

// item is a key of a transaction.
type item struct {
	key  keys.Key
	hash uint64
	// asOf is the timestamp from which the key must be checked. Each has its own, since a rerun's
	// start says nothing about a slower log that can still commit below it [R1].
	asOf      clock.Timestamp
	exclusive bool
	// used is what the first attempt used of a row that it only read, and otherwise the Whole.
	used keys.ColumnMask
	// contended says that a commit has changed what the transaction used of it.
	contended bool
	// commutative says that its write has a delta.
	commutative bool
	// own says that this adjudicator owns the key. Only the coordinator's intent has others.
	own bool
	// unchecked says that the key is only brought along for a rerun, and is neither held nor checked.
	unchecked bool

	// known says that value is the key's, as of version.
	known   bool
	value   []byte
	version clock.Timestamp
	// checked, if not 0, is how far the history has been searched for a later version. Only a lone adjudicator,
	// which has every write that is stamped, can know that.
	checked clock.Timestamp
	// foreseen says that next is what some attempt wrote, so that others' filters can be tried on it.
	foreseen bool
	next     []byte
}

// item returns the intent's item for a key, or nil.
func (c *intent) item(key keys.Key) *item {
	hash, first := key.Hash(), 0
	if len(c.items) > smallTxn {
		var found bool
		if first, found = c.indexItems()[hash]; !found {
			return nil
		}
	}
	for i := first; i < len(c.items); i++ {
		if item := &c.items[i]; item.hash == hash && bytes.Equal(item.key, key) {
			return item
		}
	}
	return nil
}

func (c *intent) indexItems() map[uint64]int {
	if c.itemByHash == nil {
		c.itemByHash = make(map[uint64]int, len(c.items))
	}
	for ; c.indexed < len(c.items); c.indexed++ {
		if _, found := c.itemByHash[c.items[c.indexed].hash]; !found {
			c.itemByHash[c.items[c.indexed].hash] = c.indexed
		}
	}
	return c.itemByHash
}

func (i *item) lock() lock.Lock {
	if i.exclusive {
		return lock.Lock{Mode: lock.Exclusive, Key: i.key, Foreseen: i.foreseen, Value: i.next}
	}
	return lock.Lock{Key: i.key}
}

func (s *spanItem) lock() lock.Lock { return lock.Lock{Span: &s.Predicate} }

func (h *intent) poolsWith(other *intent) bool {
	return h.pooled && other.pooled && h.coordinator == other.coordinator
}

// intentTable has the intents that are waiting or granted. With one adjudicator it is mostly empty, and costs nothing.
type intentTable struct {
	// index ranks a waiting intent by its age, and one that is granted before all others.
	index lock.Index[*intent]
	// altering counts the entries that are for writing the schema.
	altering int
}

// obstacle is an intent that another must wait for, and the lock of the other's that it excludes.
type obstacle struct {
	*intent
	wanted lock.Lock
}

// obstacle returns something that keeps h from being granted, if anything does.
func (t *intentTable) obstacle(h *intent) (obstacle, bool) {
	if t.index.Len() == 0 {
		return obstacle{}, false
	}
	for i := range h.items {
		if l := h.items[i].lock(); h.items[i].own {
			if found, ok := t.obstacleTo(h, &l); ok {
				return found, true
			}
		}
	}
	for i := range h.spans {
		if l := h.spans[i].lock(); !h.spans[i].own.Empty() {
			if found, ok := t.obstacleTo(h, &l); ok {
				return found, true
			}
		}
	}
	return obstacle{}, false
}

// obstacleTo is obstacle for one of h's locks.
func (t *intentTable) obstacleTo(h *intent, l *lock.Lock) (obstacle, bool) {
	e := t.index.Find(l, h.order(), func(e *lock.Entry[*intent]) bool { return e.Owner != h && !h.poolsWith(e.Owner) })
	if e == nil {
		return obstacle{}, false
	}
	return obstacle{e.Owner, *l}, true
}

// locks returns those of its own keys that a function picks, and its spans.
func (h *intent) locks(picks func(*item) bool) []lock.Lock {
	var set lock.Set
	for i := range h.items {
		if item := &h.items[i]; item.own && picks(item) {
			set.Add(item.lock())
		}
	}
	for i := range h.spans {
		if !h.spans[i].own.Empty() {
			set.Add(h.spans[i].lock())
		}
	}
	return set.Locks
}

func (h *intent) allLocks() []lock.Lock { return h.locks(func(*item) bool { return true }) }

// enter puts the intent in the table, as waiting or granted. An intent that is granted to another coordinator must be entered
// with all its locks. Any other entry only schedules, since a coordinator checks its own keys as it stamps.
func (t *intentTable) enter(h *intent, state intentState, locks []lock.Lock) {
	t.leave(h)
	rank := h.order()
	if state == granted {
		rank = lock.Rank{}
	}
	h.state, h.entries = state, t.index.Insert(locks, rank, h)
	t.altering += schemaWrites(h.entries)
}

// leave makes the intent idle, unless it has ended.
func (t *intentTable) leave(h *intent) {
	if h.state == waiting || h.state == granted {
		t.index.Remove(h.entries)
		t.altering -= schemaWrites(h.entries)
		h.state, h.entries = idle, nil
	}
}

func schemaWrites(entries []lock.Entry[*intent]) (n int) {
	for i := range entries {
		if l := entries[i].Lock; l.Mode == lock.Exclusive && l.Table() == keys.SchemaTable {
			n++
		}
	}
	return n
}
