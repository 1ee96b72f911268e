// Package store keeps a node's share of its site's copy of the rows, and reads them at any recent
// timestamp.
//
// Time is cut into generations of about a second. A generation is a snapshot of the Engine at its start, plus
// the writes since then in memory. When a generation ends, the newest version of each key goes to the
// Engine under the plain key. So a row that is written a thousand times a second costs one write, a
// read is one point look-up, and old versions go away in compaction once no generation's snapshot holds
// them. journal/stores.md compares this with putting the timestamp in the key.
package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const (
	generationBytes = 16 << 20
	// Room is made at once for a commit of over manyWrites, since readers wait while it is applied.
	manyWrites = 1024
	// maxUnwritten is how much may wait for a slow disk before the store stops taking commits.
	maxUnwritten = 256 << 20

	// Old generations are kept while they take less than plentyBytes, and pinned ones up to maxPinnedSize.
	plentyBytes   = 32 << 20
	maxPinnedSize = 512 << 20
)

// generation serves reads at timestamps from start to end.
type generation struct {
	start, end clock.Timestamp
	// held is the buckets whose writes it has.
	held   keys.Set
	writes *recent.Writes
	// base is nil until the generation before has been written, which then serves in its place.
	base *base
	// dropped is the tables that were dropped in it.
	dropped        []keys.Table
	opened, closed time.Duration
}

// base is a snapshot of the Engine, closed when its generation and its last reader have let go. The
// zero value has no buckets, and needs no closing.
type base struct {
	Snapshot
	checkpoint
	refs       atomic.Int32
	users      *atomic.Int32
	graveyards graveyards
	pages      pages
}

func (s *Store) newBase(snapshot Snapshot, p checkpoint) *base {
	b := &base{Snapshot: snapshot, checkpoint: p, users: &s.users}
	b.refs.Store(1)
	s.users.Add(1)
	return b
}

func (b *base) release() {
	if b.refs.Add(-1) == 0 && b.Snapshot != nil {
		b.Close()
		b.users.Add(-1)
	}
}

// Store is a node's rows. Any goroutine may Get and Scan. All else belongs to the frontier's core.
type Store struct {
	env    actor.Env
	writer writer
	// born is when, by this process's monotonic clock, the store would have been begun had it never been closed.
	born time.Duration

	// mu guards the generations against readers. The core need not hold it to look at them.
	mu sync.RWMutex
	// generations are in order. The last is open, and ends at the frontier.
	generations []*generation

	// complete is the buckets that the next checkpoint will name.
	complete keys.Set
	// copied holds, for buckets whose copy has ended, the timestamp from which they are complete.
	copied map[keys.Bucket]clock.Timestamp
	// waitingCopies are other stores' requests that wait for a generation to be written.
	waitingCopies []waitingCopy
	// written is the last checkpoint in the Engine, and flushed the last that is surely on disk.
	written, flushed checkpoint
	// A flush is wanted as soon as flushThrough has been written.
	flushThrough clock.Timestamp
	flushing     bool
	flushedAt    time.Duration

	// damage is the first error that the Engine has given, and users counts its bases and background jobs.
	damage    atomic.Pointer[error]
	users     atomic.Int32
	condition condition
}

// Open returns the store in engine. nameAge is how long the rows of keys.NameTable live.
func Open(env actor.Env, engine Engine, nameAge time.Duration) (*Store, error) {
	snapshot := engine.Snapshot()
	p, err := readCheckpoint(snapshot)
	if err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	now := env.Now()
	s := &Store{
		env:      env,
		writer:   newWriter(engine, nameAge),
		born:     now - p.running,
		complete: p.complete,
		copied:   map[keys.Bucket]clock.Timestamp{},
		written:  p, flushed: p, flushedAt: now,
	}
	s.generations = []*generation{{start: p.at, end: p.at, held: p.complete, writes: recent.New(nil), base: s.newBase(snapshot, p), opened: now}}
	return s, nil
}

// Close lets go of the Engine's snapshots. All reads and background work must have ended.
func (s *Store) Close() { s.vacate(0) }

func (s *Store) open() *generation { return s.generations[len(s.generations)-1] }

// Frontier returns the timestamp up to which the store has every write to its buckets.
func (s *Store) Frontier() clock.Timestamp { return s.open().end }

// Held returns the buckets whose writes the store takes.
func (s *Store) Held() keys.Set { return s.open().held }

// Status returns what the store can tell its peers.
func (s *Store) Status() cluster.StoreStatus {
	return cluster.StoreStatus{
		Complete: s.written.complete.Intersect(s.complete), Frontier: s.Frontier(),
		Durable: s.flushed.complete.Intersect(s.complete), Flushed: s.flushed.at,
	}
}

// Backlogged reports whether the disk is so far behind that the store should be given no more.
func (s *Store) Backlogged() bool {
	size := 0
	for i := len(s.generations) - 1; s.generations[i].base == nil; i-- {
		size += s.generations[i-1].writes.Size()
	}
	return size > maxUnwritten
}

// Advance moves the frontier to through. It calls commits, which must pass apply every write up to
// there, in timestamp order.
func (s *Store) Advance(through clock.Timestamp, commits func(apply func(clock.Timestamp, []keys.Write))) {
	l := s.open()
	s.mu.Lock()
	adder := l.writes.Adder()
	commits(func(ts clock.Timestamp, writes []keys.Write) {
		if len(writes) > manyWrites {
			l.writes.Reserve(len(writes), keys.SizeOf(writes))
		}
		for _, w := range writes {
			if l.held.Has(w.Key.Bucket()) {
				adder.Add(w.Key, ts, w.Value)
			}
			if table, ok := w.Key.DroppedTable(); ok {
				l.dropped = append(l.dropped, table)
			}
		}
	})
	adder.Flush()
	l.end = through
	s.mu.Unlock()
	if l.writes.Size() > generationBytes {
		s.cut(through, l.held)
	}
}

// Hold changes the buckets that the store keeps. New ones are empty until they have been copied.
func (s *Store) Hold(buckets keys.Set) { s.cut(s.Frontier(), buckets) }

// Restart discards every row, and moves the frontier ahead to at.
func (s *Store) Restart(at clock.Timestamp) { s.cut(at, keys.Set{}) }

// FlushSoon has everything up to the frontier put on disk, without waiting for the usual time.
func (s *Store) FlushSoon() {
	s.flushThrough = s.Frontier()
	s.cut(s.Frontier(), s.Held())
}

// cut ends the open generation, has it written, and opens one that holds these buckets from start on.
func (s *Store) cut(start clock.Timestamp, held keys.Set) {
	if !s.Sound() {
		s.vacate(start)
		return
	}
	old, now := s.open(), s.env.Now()
	old.closed = now
	for bucket, from := range s.copied {
		if from <= old.end {
			s.complete.Add(bucket)
		}
		if from <= old.end || !held.Has(bucket) {
			delete(s.copied, bucket)
		}
	}
	s.complete = s.complete.Intersect(held)
	next := &generation{start: start, end: start, held: held, writes: recent.New(old.writes), opened: now}
	s.mu.Lock()
	s.generations = append(s.generations, next)
	s.mu.Unlock()

	p := checkpoint{at: start, complete: s.complete, running: s.running()}
	cleared := held.Without(old.held).Union(old.held.Without(held))
	var snapshot Snapshot
	s.background(actor.StoreWrites, func() (err error) {
		snapshot, err = s.writer.writeGeneration(old, cleared, p)
		return err
	}, func(ok bool) {
		if ok {
			s.mu.Lock()
			next.base, s.written = s.newBase(snapshot, p), p
			s.mu.Unlock()
		} else if snapshot != nil {
			snapshot.Close()
		}
		s.serveWaitingCopies()
	})
}

// background runs work on the Engine, and then tells done whether the store is still undamaged. Any
// error is damage, and no work begins after that, or a checkpoint could cover a generation that is missing.
func (s *Store) background(pool actor.Pool, work func() error, done func(ok bool)) {
	s.users.Add(1)
	s.env.Background(pool, func() {
		if s.failed() {
			return
		}
		if err := work(); err != nil {
			s.fail(err)
		}
	}, func() {
		done(!s.failed())
		s.users.Add(-1)
	})
}

func (s *Store) running() time.Duration { return s.env.Now() - s.born }

// Tend does what time has made due. The view's pins say which snapshots are still being read.
func (s *Store) Tend(view *cluster.View) {
	if !s.Sound() {
		return
	}
	l, now := s.open(), s.env.Now()
	if l.base != nil && s.endIsDue(l, now) {
		s.cut(l.end, l.held)
	}
	s.forget(view, now)

	if p := s.written; !s.flushing && p != s.flushed && s.flushIsDue(now) {
		s.flushing = true
		s.background(actor.StoreFlushes, s.writer.engine.Flush, func(ok bool) {
			if ok {
				s.flushing, s.flushed, s.flushedAt = false, p, s.env.Now()
			}
		})
	}
}

// endIsDue reports whether the open generation has gathered for long enough.
func (s *Store) endIsDue(open *generation, now time.Duration) bool {
	switch age := now - open.opened; {
	case len(s.copied) > 0 && age > copyPace:
		return true // A copied bucket is complete only from the next generation on.
	case open.writes.Size() > 0 && age > generationAge:
		return true
	default:
		return open.end > open.start && age > idleGenerationAge
	}
}

// flushIsDue reports whether what has been written should now be put on disk.
func (s *Store) flushIsDue(now time.Duration) bool {
	asked := s.flushed.at < s.flushThrough && s.flushThrough <= s.written.at
	repaired := !s.written.complete.Without(s.flushed.complete).Empty() && s.written.complete == s.Held()
	return asked || repaired || now > s.flushedAt+flushOverdue
}
