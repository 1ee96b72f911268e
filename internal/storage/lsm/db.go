// Package lsm is an ordered map on disk, for batches that are large and mostly sorted.
//
// Each batch becomes a run: a sorted list of entries, in tables that never change. There is no memtable and no write-ahead
// log, since the caller has both. Runs are merged in tiers, so a row is rewritten a few times however its keys are spread.
// A filter spares a read most runs, also if it is of a short range. A manifest lists the runs as of the last Flush.
// journal/sorted-runs.md says why this is not left to a library.
package lsm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/budget"
)

// Options are those of a DB. All but TombstoneBytes, SectionBytes, Censuses, Counters and Inline must be set.
type Options struct {
	FS  vfs.FS
	Dir string
	// CacheBytes bounds the filters, indexes and blocks that are kept on the heap.
	CacheBytes int64
	// TableBytes is the size at which a table ends, and so the step by which merges take and free room. It is at most 1 GiB.
	TableBytes int64
	// Prefix returns the length of the part of a key that short ranges fix, up to 255, or 0. It must give the same for all keys
	// that begin with that part, and is part of the format. It is told of a length that the part, if there is one, exceeds.
	Prefix func(key []byte, longerThan int) int
	// TombstoneBytes is the length of the values by which the caller records a deletion. It only schedules.
	TombstoneBytes int
	// SectionBytes is how many of a key's first bytes, at most 8, say to which section it belongs. A merge gives a large section tables of
	// its own, which later merges need not rewrite once it is no longer written. It only schedules.
	SectionBytes int
	// Censuses, while it is true, has new files written with theirs. That needs format 12.
	Censuses *atomic.Bool
	// Report is told of corruption that anyone meets, and of each error in writing or merging.
	Report func(error)
	// Counters may outlast the DB.
	Counters *Counters
	// Inline has each Commit take one step of merging, and no goroutine any. That is slower, and for tests that must be replayed.
	Inline bool
}

// DB is the map. It is safe for concurrent use. A crash loses some of the newest batches, each as a whole, but none from before a Flush.
type DB struct {
	Options
	files     *files
	lock      io.Closer
	lastTable atomic.Uint64
	snapshots atomic.Int64
	closing   chan struct{}
	workers   sync.WaitGroup
	// compacting counts the calls of Compact, which wait for all merges, and stepping the merges that wait for neither room nor their turn.
	compacting, stepping atomic.Int32
	budget               atomic.Pointer[budget.Budget]
	// spareBatch has been committed, and lends its memory to the next.
	spareBatch atomic.Pointer[Batch]

	// editing is held while the next version is made, which may read the disk.
	editing sync.Mutex

	mu      sync.Mutex
	current *version
	merges  []*merge
	// settledBatches counts those since the last that made much garbage, and sinceRange those since the last that deleted a range.
	settledBatches, sinceRange int
	// measuredAt is the least size since overwrites were last measured.
	measuredAt int64
	// fanOffset is added to fanIn for the next merge.
	fanOffset int64

	// flushing guards the rest.
	flushing sync.Mutex
	// saved is the version that the manifest lists, whose tables must stay. sequence counts the manifests.
	saved    *version
	sequence uint64
	// flushErr is final: after a sync has failed, the kernel may have dropped the pages.
	flushErr error
}

// Open returns the DB in a folder, which it creates if need be.
func Open(o Options) (*DB, error) {
	if err := o.FS.MkdirAll(o.Dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := o.FS.Lock(o.FS.PathJoin(o.Dir, "INUSE"))
	if err != nil {
		return nil, err
	}
	o.Counters = cmp.Or(o.Counters, new(Counters))
	db := &DB{Options: o, files: newFiles(o.FS, o.Dir, o.CacheBytes, o.Report), lock: lock, closing: make(chan struct{})}
	db.drawFan()
	if err := db.recover(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return db, nil
}

// Close gives up the merges that are under way, and whatever has not been flushed.
func (db *DB) Close() error {
	db.mu.Lock()
	close(db.closing)
	db.mu.Unlock()
	db.workers.Wait()
	db.files.close()
	err := db.lock.Close()
	if open := db.snapshots.Load(); open != 0 {
		err = errors.Join(err, fmt.Errorf("%d snapshots are still open", open))
	}
	return err
}

// acquire returns the current version, which the caller must release.
func (db *DB) acquire() *version {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.current.refs.Add(1)
	return db.current
}

// edit replaces the current version by what change makes of a copy of its runs. deleted are the spans that it takes out of all.
func (db *DB) edit(change func([]*run) []*run, deleted []span) {
	db.editing.Lock()
	defer db.editing.Unlock()
	old := db.current
	runs := change(slices.Clone(old.runs))
	db.mu.Lock()
	db.current = newVersion(slices.DeleteFunc(runs, func(r *run) bool { return len(r.slices) == 0 && !r.merging }))
	db.Counters.Runs.Store(int64(len(db.current.runs)))
	for _, m := range db.merges {
		if len(deleted) > 0 {
			m.deleted = append(m.deleted, deleted)
		}
	}
	db.mu.Unlock()
	old.release()
}

// Flush puts all batches that have been committed on disk.
func (db *DB) Flush() error {
	db.flushing.Lock()
	defer db.flushing.Unlock()
	if db.flushErr != nil {
		return db.flushErr
	}
	v := db.acquire()
	if v != db.saved {
		// After a failure either version may be the one on disk, so both keep their tables.
		if db.flushErr = db.save(v); db.flushErr != nil {
			db.Report(db.flushErr)
			return db.flushErr
		}
	}
	db.saved.release()
	db.saved = v
	return nil
}

// Scrub checks every table's checksums. After each it calls rest with the time that it took, and stops if that says no.
func (db *DB) Scrub(rest func(took time.Duration) bool) error {
	// Only one table is held at a time, since a pass takes hours.
	for done, last := uint64(0), db.lastTable.Load(); ; {
		v, start := db.acquire(), time.Now()
		left := slices.DeleteFunc(v.tables(), func(t *table) bool { return t.number <= done || t.number > last })
		if len(left) == 0 {
			v.release()
			return nil
		}
		t := slices.MinFunc(left, func(a, b *table) int { return cmp.Compare(a.number, b.number) })
		t.refs.Add(1)
		v.release()
		err := t.check()
		if t.release(); err != nil || !rest(time.Since(start)) {
			return err
		}
		done = t.number
	}
}

// End returns the least key above all entries and lost spans, or nil if there are none.
func (db *DB) End() (end []byte) {
	v := db.acquire()
	defer v.release()
	for _, r := range v.runs {
		if last := len(r.slices) - 1; last >= 0 && bytes.Compare(r.slices[last].end, end) > 0 {
			end = r.slices[last].end
		}
	}
	return end
}

// Loss returns an error if any span is left that a batch has lost.
func (db *DB) Loss() error {
	v := db.acquire()
	defer v.release()
	if slices.ContainsFunc(v.tables(), func(t *table) bool { return t.size == 0 }) {
		return ErrLost
	}
	return nil
}

// Sizes returns the bytes of each run, newest first.
func (db *DB) Sizes() (sizes []int64) {
	v := db.acquire()
	defer v.release()
	for _, r := range v.runs {
		sizes = append(sizes, r.size)
	}
	return sizes
}

// sleep reports false if the DB is being closed.
func (db *DB) sleep(d time.Duration) bool {
	select {
	case <-db.closing:
		return false
	case <-time.After(d):
		return true
	}
}

func (db *DB) isClosing() bool {
	select {
	case <-db.closing:
		return true
	default:
		return false
	}
}
