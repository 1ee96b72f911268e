package lsm

import (
	"bytes"
	"sync"
)

// What reads cost, in bytes that a merge gets through in the same time.
const (
	probeCost    = 32
	seekCost     = 512
	deletionCost = 16
	// Only one Get in costSample is counted, since all readers share the counters.
	costSample = 64
)

// Snapshot is the content at one moment. It is safe for concurrent use, and keeps its tables on disk until it is closed.
type Snapshot struct {
	db      *DB
	version *version
}

// Snapshot returns the content as it is now.
func (db *DB) Snapshot() *Snapshot {
	db.snapshots.Add(1)
	return &Snapshot{db, db.acquire()}
}

// Close lets go of the snapshot, whose iterators must be closed.
func (s *Snapshot) Close() error {
	s.version.release()
	s.db.snapshots.Add(-1)
	return nil
}

var tableCursors = sync.Pool{New: func() any { return new(tableCursor) }}

// Get returns a copy of a key's value, or nil.
func (s *Snapshot) Get(key []byte) (value []byte, err error) {
	c, hash := tableCursors.Get().(*tableCursor), hashOf(key)
	for _, r := range s.version.runs {
		i := r.find(key)
		if i == len(r.slices) || bytes.Compare(key, r.slices[i].start) < 0 {
			continue
		}
		if hash%costSample == 0 {
			r.readCost.Add(costSample * probeCost)
		}
		var found bool
		if value, found, err = c.get(r.slices[i].table, key, hash); found || err != nil {
			break
		}
	}
	c.reset()
	tableCursors.Put(c)
	return value, err
}
