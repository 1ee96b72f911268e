package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/budget"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/lsm"
	"tidewater/internal/storage/oldstore"
)

const (
	// A table takes one part in tablesPerDisk, within bounds, so that a merge is small beside the disk's reserve: journal/disk-room.md.
	tablesPerDisk      = 1024
	minTable, maxTable = 512 << 10, 64 << 20

	// Rows that nobody reads would rot unseen, until the same one was bad everywhere. So every table's checksums
	// are checked in turn. That takes one part in scrubRest of the time, and scrubPause lies between two passes.
	scrubPause = time.Hour
	scrubRest  = 50

	// maxPrefix bounds how much of a key's columns PrefixOf looks at.
	maxPrefix = 48
)

// diskEngine is the real Engine: an lsm.DB, what looks after it, and the exchange for a replacement.
type diskEngine struct {
	fs         vfs.FS
	dir        string
	cacheBytes int64
	logger     *slog.Logger
	budget     *budget.Budget
	// damage and failedWrite are the first of each.
	damage, failedWrite atomic.Pointer[error]
	// censuses is shared with the replacement.
	censuses *atomic.Bool
	counters lsm.Counters
	// replacement is nil unless one has been begun.
	replacement *diskEngine

	// db is nil while it is closed.
	db        *lsm.DB
	reclaimer reclaimer
	chores    sync.WaitGroup
	endChores context.CancelFunc
}

// OpenEngine opens the Engine in dir, after converting it if Pebble wrote it. A cache of 0 bytes is one that suits the machine.
func OpenEngine(fs vfs.FS, dir string, cacheBytes int64, logger *slog.Logger) (Engine, error) {
	if err := installReplacement(fs, dir); err != nil {
		return nil, fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	e := &diskEngine{fs: fs, dir: dir, cacheBytes: cmp.Or(cacheBytes, cacheFor(governor.MachineMemory())), logger: logger, censuses: new(atomic.Bool)}
	switch err := e.open(); {
	case err == nil:
		return e, nil
	case e.failedWrite.Load() != nil:
		return nil, fmt.Errorf("%w: %w", errWriteFailed, err)
	case isRefusal(err):
		return nil, fmt.Errorf("the store cannot be opened: %w", err)
	default:
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
}

// cacheFor returns the cache's size on a machine of so much memory. A read takes several times as long once the filters do not fit.
func cacheFor(memory int64) int64 {
	const least, most = 512 << 20, 4 << 30
	if memory == math.MaxInt64 { // It is unknown.
		return least
	}
	return min(max(memory/16, least), most)
}

func (e *diskEngine) open() error {
	db, err := lsm.Open(lsm.Options{
		FS: watchingFS{e.fs, &e.failedWrite}, Dir: e.dir, TableBytes: tableSize(e.fs, e.dir), Prefix: PrefixOf, TombstoneBytes: headerLen,
		SectionBytes: keys.HeaderLen, Censuses: e.censuses, Counters: &e.counters, Report: e.report,
		// The cache is on the heap, where the collector lets as much garbage gather again.
		CacheBytes: min(e.cacheBytes/2, debug.SetMemoryLimit(-1)/4),
	})
	if err != nil {
		return err
	}
	if err := oldstore.Convert(db, isRefusal, e.logger); err != nil {
		return errors.Join(err, db.Close())
	}
	if err := db.Loss(); err != nil {
		e.report(err)
	}
	db.SetBudget(e.budget)
	ctx, cancel := context.WithCancel(context.Background())
	e.db, e.endChores = db, cancel
	e.chores.Go(func() { e.reclaimer.run(ctx, db) })
	e.chores.Go(func() { e.scrub(ctx, scrubPause) })
	return nil
}

func tableSize(fs vfs.FS, dir string) int64 {
	usage, err := fs.GetDiskUsage(fs.PathDir(dir))
	if err != nil {
		return maxTable
	}
	return int64(min(max(usage.TotalBytes/tablesPerDisk, minTable), maxTable))
}

// PrefixOf returns the length of a key up to the end of its first column, which is what a lookup by an index fixes. A key does not
// say where that ends, but its bucket is that column's hash. A shorter part that happens to have the same hash is shared by
// more keys, which only makes the filter pass more scans. The caller may know that it is longer than some length.
func PrefixOf(key []byte, longerThan int) int {
	if len(key) <= keys.HeaderLen {
		return 0
	}
	columns := key[keys.HeaderLen:min(len(key), keys.HeaderLen+maxPrefix)]
	if length := keys.Key(key).Bucket().ShortestIn(columns, max(longerThan-keys.HeaderLen, 0)); length > 0 {
		return keys.HeaderLen + length
	}
	if len(columns) == maxPrefix {
		return keys.HeaderLen + maxPrefix
	}
	return 0
}

// scrub goes on until it finds damage.
func (e *diskEngine) scrub(ctx context.Context, pause time.Duration) {
	for sleep(ctx, pause) {
		if err := e.db.Scrub(func(took time.Duration) bool { return sleep(ctx, scrubRest*took) }); err != nil {
			e.report(err)
			return
		}
	}
}

// sleep reports false if the context ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// report lets no failure pass. Unless the machine is to blame, it is damage.
func (e *diskEngine) report(err error) {
	if isRefusal(err) {
		e.failedWrite.CompareAndSwap(nil, &err)
	}
	e.damage.CompareAndSwap(nil, &err)
}

func (e *diskEngine) Damage() error {
	err := e.damage.Load()
	if err == nil {
		return nil
	}
	return e.blame(*err)
}

// blame says so if a failed write is behind an error.
func (e *diskEngine) blame(err error) error {
	if failure := e.failedWrite.Load(); err != nil && failure != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, *failure)
	}
	return err
}

// CountersOf returns those of an Engine that OpenEngine has made.
func CountersOf(e Engine) *lsm.Counters { return &e.(*diskEngine).counters }

func (e *diskEngine) SetBudget(b *budget.Budget) {
	e.budget = b
	e.db.SetBudget(b)
}

func (e *diskEngine) SetShortOfRoom(short bool) { e.reclaimer.short.Store(short) }

func (e *diskEngine) SetFormat(f wire.Format) { e.censuses.Store(f >= wire.Format12) }

func (e *diskEngine) Reclaiming() bool   { return e.reclaimer.working.Load() }
func (e *diskEngine) NewBatch() Batch    { return &diskBatch{Batch: e.db.NewBatch(), engine: e} }
func (e *diskEngine) Snapshot() Snapshot { return diskSnapshot{e.db.Snapshot()} }
func (e *diskEngine) Flush() error       { return e.blame(e.db.Flush()) }

func (e *diskEngine) BeginReplacement() (Engine, error) {
	const cacheBytes = 1 << 20 // Only the copy reads it.
	next := &diskEngine{fs: e.fs, dir: e.dir + unfinishedSuffix, cacheBytes: cacheBytes, logger: e.logger, budget: e.budget, censuses: e.censuses}
	if err := next.open(); err != nil {
		return nil, fmt.Errorf("beginning the replacement of a damaged store: %w", err)
	}
	e.replacement = next
	return next, nil
}

func (e *diskEngine) Replace() error {
	next := e.replacement
	e.replacement = nil
	if err := errors.Join(next.Flush(), next.Damage(), next.Close()); err != nil {
		return err
	}
	if err := e.Close(); err != nil {
		e.logger.Warn("the damaged store did not close cleanly", "error", err)
	}
	e.damage.Store(nil)
	e.failedWrite.Store(nil)
	if err := rename(e.fs, next.dir, e.dir+finishedSuffix); err != nil {
		return err
	}
	if err := installReplacement(e.fs, e.dir); err != nil {
		return err
	}
	return e.open()
}

func (e *diskEngine) Close() error {
	if e.db == nil {
		return nil
	}
	e.endChores()
	e.chores.Wait()
	err := e.db.Close()
	if e.db = nil; e.replacement != nil {
		err = errors.Join(err, e.replacement.Close())
	}
	return err
}

type diskSnapshot struct{ *lsm.Snapshot }

// uncachedView returns a view of a snapshot whose iterators pass by the cache, if its Engine has one. It is not closed.
func uncachedView(s Snapshot) Snapshot {
	if disk, ok := s.(diskSnapshot); ok {
		return diskSnapshot{disk.Uncached()}
	}
	return s
}

func (s diskSnapshot) Iterate(start, end []byte) (Iterator, error) {
	return s.Snapshot.Iterate(start, end), nil
}
