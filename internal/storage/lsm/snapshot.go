package lsm

import (
	"runtime"
	"sync"
)

// What reads cost, in bytes that a merge gets through in the same time.
const (
	probeCost    = 64
	seekCost     = 1024
	deletionCost = 16
	// Only one Get in costSample is counted, since all readers share the counters.
	costSample = 64
)

// Snapshot is the content at one moment. It is safe for concurrent use, and keeps its tables on disk until it is closed.
type Snapshot struct {
	db      *DB
	version *version
	// uncached is for its iterators' cursors.
	uncached bool
}

// Snapshot returns the content as it is now.
func (db *DB) Snapshot() *Snapshot {
	db.snapshots.Add(1)
	return &Snapshot{db: db, version: db.acquire()}
}

// Uncached returns a view whose iterators read rows from the files, and leave the cache of rows as it is. It lasts as long
// as the snapshot, and is not closed.
func (s *Snapshot) Uncached() *Snapshot {
	return &Snapshot{db: s.db, version: s.version, uncached: true}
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
	spared := screen(s.version.runs, span{key, key}, hash)
	for i, found := 0, false; i < len(s.version.runs) && !found && err == nil; i++ {
		r := s.version.runs[i]
		if hash%costSample == 0 {
			r.readCost.Add(costSample * probeCost)
		}
		if spared.has(i) {
			continue
		}
		if slice := r.around(span{key, key}); slice != nil {
			value, found, err = c.get(slice.table, key, hash)
		}
	}
	c.reset()
	tableCursors.Put(c)
	return value, err
}

// runSet is some of the first maxScreened runs of a version.
type runSet uint32

const maxScreened = 32

func (s runSet) has(run int) bool { return s>>run&1 != 0 }

// screen returns the runs whose cached filters show that they have nothing in a span, all of whose keys have one hash or one
// prefix's. Each filter costs a miss in the processor's cache. Finding all their lines first lets it wait for them at once.
func screen(runs []*run, keys span, hash uint64) (spared runSet) {
	var filters [maxScreened]*page
	runs = runs[:min(len(runs), maxScreened)]
	for i, r := range runs {
		if s := r.around(keys); s != nil {
			filters[i] = s.table.cachedFilter(keys.start)
		}
	}
	var lines [maxScreened]*[lineBytes]byte
	for i := range runs {
		if p := filters[i]; p != nil {
			p.use()
			lines[i] = lineOf(p.data, hash)
		}
	}
	// Copies of the lines would double the stack of each session that reads.
	var touched byte
	for i := range runs {
		if lines[i] != nil {
			touched += lines[i][0] + lines[i][lineBytes-1]
		}
	}
	runtime.KeepAlive(touched)
	for i := range runs {
		if lines[i] != nil && lineLacks(lines[i], hash) {
			spared |= 1 << i
		}
	}
	return spared
}

// cachedFilter returns that of a key's group, or nil.
func (t *table) cachedFilter(key []byte) *page {
	if s := t.summary.Load(); s != nil {
		if i := s.find(key); i < len(s.groups) {
			return s.groups[i].filter.cached.Load()
		}
	}
	return nil
}
