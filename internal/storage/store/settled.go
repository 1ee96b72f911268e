package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// maxUnsettled is how many keys a settled's filter takes, at under 1% false alarms.
const maxUnsettled = 1 << 20

// settled is Pebble's content as its memtable began, and a filter of the keys written since.
//
// Half the cost of a Get is cache misses in the memtable's skiplist, which seldom has the key. Pebble
// skips a memtable that is newer than the snapshot. So a key that has not been written since is read
// from this older snapshot, where it is the same.
type settled struct {
	*generation
	snapshot *pebble.Snapshot
	// refs counts the later snapshots that use it, and the engine while it is the newest.
	refs atomic.Int32
	// changed has had keys added to it.
	changed filter
	keys    int
	// spoiled says that a range has been deleted, which the filter cannot express. superseded says that
	// later writes go to the filter of another.
	spoiled, superseded atomic.Bool
}

func newSettled(db *pebble.DB, g *generation) *settled {
	s := &settled{generation: g, snapshot: db.NewSnapshot(), changed: make(filter, maxUnsettled/4)}
	s.refs.Store(1)
	return s
}

func (s *settled) release() {
	if s.refs.Add(-1) == 0 {
		s.snapshot.Close()
		s.released.Store(true)
	}
}

func (s *settled) add(hash uint64) {
	s.changed.add(hash)
	s.keys++
}

// unchanged reports whether the key has surely not been written while this was the newest.
func (s *settled) unchanged(hash uint64) bool { return s.changed.lacks(hash) && !s.spoiled.Load() }
