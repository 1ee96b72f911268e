package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Engine is an ordered map on disk. A crash loses some of the newest batches, each as a whole, but
// none from before a Flush. Pebble is the real one; the simulator has one that it can replay.
type Engine interface {
	NewBatch() Batch
	Snapshot() Snapshot
	Flush() error
	// SetShortOfRoom says whether the room of deleted and overwritten rows is wanted back at once.
	SetShortOfRoom(bool)
	// Damage returns the first damage that it has met, also in work of its own, or nil. It is
	// errWriteFailed if a failed write may be all that is wrong.
	Damage() error
	// BeginReplacement returns a second Engine, which is empty. A crash loses it, and Close closes it too.
	BeginReplacement() (Engine, error)
	// Replace puts the replacement's content on disk, and in the place of its own, which it sets aside.
	// Nothing of either may be in use.
	Replace() error
	Close() error
}

// Batch is a set of changes, of which the later override the earlier. It copies its arguments.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(start, end []byte)
	Commit() error
}

// Snapshot is an Engine's content at one moment. It is safe for concurrent use.
type Snapshot interface {
	// Get returns a copy of the value, or nil.
	Get(key []byte) ([]byte, error)
	Iterate(start, end []byte) (Iterator, error)
	Close() error
}

// Iterator walks a Snapshot. Key and Value last until it moves. Close reports any error.
type Iterator interface {
	First() bool
	Last() bool
	Next() bool
	Prev() bool
	Key() []byte
	Value() []byte
	// SetBounds makes it as if it had just been opened on other bounds.
	SetBounds(start, end []byte)
	Error() error
	Close() error
}

// refusals are errors of the machine, which say nothing against a store.
var refusals = []error{
	os.ErrPermission, syscall.EROFS, syscall.ENOMEM, syscall.ENOBUFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOSPC, syscall.EDQUOT,
	// A disk that is reached over a network gives these.
	syscall.EINTR, syscall.EAGAIN, syscall.ETIMEDOUT, syscall.ENOTCONN, syscall.ESTALE,
}

func isRefusal(err error) bool {
	return slices.ContainsFunc(refusals, func(kind error) bool { return errors.Is(err, kind) })
}

// OpenPebble opens the Engine in dir. Half of cacheBytes are for blocks, and the rest for rows and the
// Bloom filter.
func OpenPebble(fs vfs.FS, dir string, cacheBytes int64, logger *slog.Logger) (Engine, error) {
	if err := installReplacement(fs, dir); err != nil {
		return nil, fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	e := &pebbleEngine{fs: fs, dir: dir, cacheBytes: cacheBytes, logger: logger}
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

func (e *pebbleEngine) open() (err error) {
	// Pebble panics at some manifests that it cannot make sense of.
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%v", failure)
		}
	}()
	if err := inspect(e.fs, e.dir); err != nil {
		return err
	}
	e.stuck = make(chan struct{})
	e.failures.Store(0)
	memTable := memTableSize(e.fs, e.dir)
	opts := &pebble.Options{
		FS:                 checkingFS{yieldingFS{sparingFS{watchingFS{e.fs, &e.failedWrite}}}},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// The commit log is the write-ahead log.
		DisableWAL: true,
		// Pebble charges its memtables to the cache.
		CacheSize:                   e.cacheBytes/2 + 2*memTable,
		MemTableSize:                uint64(memTable),
		MemTableStopWritesThreshold: 4,
		// Keys are hashed, so each flush overlaps all of the next level. Merging several at once
		// rewrites that level less often.
		L0CompactionThreshold: 10,
		// A damaged Engine may be unable to compact, and must take writes until it has been replaced.
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              8 * memTable,
		CompactionConcurrencyRange: e.compactionsAtOnce,
		// Clients may take all but 1,024 of the process's files.
		MaxOpenFiles: 700,
		Logger:       pebbleLogger{e.logger},
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { e.damage.CompareAndSwap(nil, &info.Details) },
			BackgroundError: e.backgroundError,
		},
	}
	opts.TargetFileSizes[0] = memTable / 4
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	opts.Experimental.ReadSamplingMultiplier = -1
	e.wide = new(wideRows)
	opts.Experimental.SpanPolicyFunc = e.wide.endOfTable
	// Rows are already compact, and a block that needs no decompression makes a cache miss cheap.
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(e.dir, opts)
	if err != nil {
		return err
	}
	e.wide.find(db)
	words := int(e.cacheBytes / 16 / 8)
	memory, free := allocate(8 * 8 * words)
	keys := unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory[0])), words)
	slots := unsafe.Slice((*uint64)(unsafe.Pointer(&memory[8*words])), words)
	e.db, e.free, e.settled = db, free, newSettled(db, e.reclaimer.begin())
	e.reclaimer.start(db, uint64(opts.LBaseMaxBytes))
	e.scrubber = startScrubber(db, checkingFS{e.fs}, e.dir, scrubPause, e.backgroundError)
	e.allKeys, e.rows = loadAllKeys(db.NewSnapshot(), keys), newRowCache(memory[2*8*words:], slots)
	return nil
}

// compactionsAtOnce returns the least and the most. Each takes room while it runs.
func (e *pebbleEngine) compactionsAtOnce() (int, int) {
	if e.reclaimer.short.Load() {
		return 1, 1
	}
	return 1, 2
}

func (e *pebbleEngine) SetShortOfRoom(short bool) { e.reclaimer.short.Store(short) }

// backgroundError lets no failure pass, since Pebble would try the flush or the compaction for ever. Unless
// the machine is to blame, it is damage.
func (e *pebbleEngine) backgroundError(err error) {
	if isRefusal(err) {
		e.failedWrite.CompareAndSwap(nil, &err)
	}
	e.damage.CompareAndSwap(nil, &err)
	if e.failedWrite.Load() != nil && e.failures.Add(1) == maxFailures {
		close(e.stuck)
	}
}

func (e *pebbleEngine) Damage() error {
	err := e.damage.Load()
	if err == nil {
		return nil
	}
	if failure := e.failedWrite.Load(); failure != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, *failure)
	}
	return *err
}

func (e *pebbleEngine) BeginReplacement() (Engine, error) {
	const cacheBytes = 1 << 20 // Only the copy reads it.
	next := &pebbleEngine{fs: e.fs, dir: e.dir + unfinishedSuffix, cacheBytes: cacheBytes, logger: e.logger}
	if err := next.open(); err != nil {
		return nil, fmt.Errorf("beginning the replacement of a damaged store: %w", err)
	}
	e.replacement = next
	return next, nil
}

func (e *pebbleEngine) Replace() error {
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

// allocate returns zeroed memory outside the heap if it can. The collector would count it as live, and
// so let as much garbage gather again.
func allocate(size int) (memory []byte, free func() error) {
	memory, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return make([]byte, size), func() error { return nil }
	}
	return memory, func() error { return syscall.Munmap(memory) }
}

// maxFailures is how often Pebble may try a write again before a Flush stops waiting for it.
const maxFailures = 10

type pebbleEngine struct {
	fs         vfs.FS
	dir        string
	cacheBytes int64
	logger     *slog.Logger
	// damage and failedWrite are the first of each.
	damage, failedWrite atomic.Pointer[error]
	// failures counts the errors since a failed write, and stuck is closed at maxFailures.
	failures atomic.Int32
	stuck    chan struct{}
	// replacement is nil unless one has been begun.
	replacement *pebbleEngine

	// db is nil while it is closed.
	db        *pebble.DB
	allKeys   *allKeys
	scrubber  *scrubber
	reclaimer reclaimer
	rows      *rowCache
	// free releases their memory.
	free func() error
	wide *wideRows

	// mu keeps snapshots from being taken, and settled from being replaced, between a batch's entering
	// the filters and the cache and its being committed.
	mu      sync.Mutex
	settled *settled
	batches batchNumber
}

func (e *pebbleEngine) NewBatch() Batch { return &pebbleBatch{engine: e, b: e.db.NewBatch()} }

func (e *pebbleEngine) Snapshot() Snapshot {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.settled.refs.Add(1)
	return &pebbleSnapshot{e.db.NewSnapshot(), e, e.settled, e.batches}
}

func (e *pebbleEngine) Flush() error {
	e.mu.Lock()
	flushed, err := e.settle()
	e.mu.Unlock()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-e.stuck:
		return e.Damage()
	}
}

// settle begins a new memtable, and the flush of the old one. The caller holds mu.
func (e *pebbleEngine) settle() (flushed <-chan struct{}, err error) {
	e.settled.superseded.Store(true)
	e.settled.release()
	e.settled = newSettled(e.db, e.reclaimer.begin())
	return e.db.AsyncFlush()
}

func (e *pebbleEngine) Close() error {
	db := e.db
	if db == nil {
		return nil
	}
	e.db = nil
	e.settled.release()
	e.allKeys.close()
	e.scrubber.close()
	e.reclaimer.close()
	err := errors.Join(db.Close(), e.free())
	if e.replacement != nil {
		err = errors.Join(err, e.replacement.Close())
	}
	return err
}

// pebbleBatch drops errors that only an indexed batch can return.
type pebbleBatch struct {
	engine *pebbleEngine
	b      *pebble.Batch
}

func (b *pebbleBatch) Set(key, value []byte)         { _ = b.b.Set(key, value, nil) }
func (b *pebbleBatch) Delete(key []byte)             { _ = b.b.Delete(key, nil) }
func (b *pebbleBatch) DeleteRange(start, end []byte) { _ = b.b.DeleteRange(start, end, nil) }

func (b *pebbleBatch) Commit() error {
	e := b.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.note(b.b); err != nil {
		return err
	}
	err := errors.Join(b.b.Commit(pebble.NoSync), b.b.Close())
	if err == nil && e.settled.keys > maxUnsettled {
		_, err = e.settle()
	}
	return err
}

// note tells the filters and the cache of the next batch. The caller holds mu.
func (e *pebbleEngine) note(b *pebble.Batch) error {
	e.batches++
	for changes := b.Reader(); ; {
		kind, key, value, ok, err := changes.Next()
		if !ok {
			return err
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			e.wide.forget(key, value)
			e.settled.spoiled.Store(true)
			e.settled.replaced.Store(true)
			e.rows.clear(e.batches + 1) // The batch's own earlier writes may lie in the range.
			continue
		}
		e.wide.note(key, len(value))
		hash := hashOf(key)
		if !e.settled.replaced.Load() && isUserRow(key) && !e.allKeys.lacks(hash) {
			e.settled.replaced.Store(true)
		}
		e.allKeys.keys.add(hash)
		e.settled.add(hash)
		e.rows.update(key, hash, value, e.batches)
	}
}

type pebbleSnapshot struct {
	*pebble.Snapshot
	engine  *pebbleEngine
	settled *settled
	batches batchNumber
}

func (s *pebbleSnapshot) Close() error {
	s.settled.release()
	return s.Snapshot.Close()
}

func (s *pebbleSnapshot) Get(key []byte) ([]byte, error) {
	hash, rows := hashOf(key), s.engine.rows
	if s.engine.allKeys.lacks(hash) {
		return nil, nil
	}
	if value := rows.get(key, hash, s.batches); value != nil {
		return value, nil
	}
	snapshot := s.Snapshot
	if s.settled.unchanged(hash) {
		snapshot = s.settled.snapshot
	}
	value, closer, err := snapshot.Get(key)
	if err == pebble.ErrNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	rows.fill(key, hash, value, s.batches, func() bool { return s.settled.unchanged(hash) && !s.settled.superseded.Load() })
	return value, closer.Close()
}

func (s *pebbleSnapshot) Iterate(start, end []byte) (Iterator, error) {
	return s.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
