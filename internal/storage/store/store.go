// Package store keeps a node's share of its site's copy of the rows, and reads them at any recent
// timestamp.
//
// Time is cut into layers of a second or a few. A layer is a snapshot of the Engine at its start, plus
// the writes since then in memory. When a layer ends, the newest version of each key goes to the
// Engine under the plain key. So a row that is written a thousand times a second costs one write, a
// read is one point look-up, and old versions go away in compaction once no layer's snapshot holds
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
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/staged"
)

const (
	// maxUnwritten is how much may wait for a slow disk before the store stops taking commits.
	maxUnwritten = 256 << 20

	// Every layer is kept for minKept, which is time enough for a gateway's pin to arrive. After that
	// it is kept while memory and disk are plenty, or while it is pinned and memory is not short.
	minKept       = 3 * time.Second
	maxUnpinned   = 30 * time.Second
	plentyBytes   = 32 << 20
	maxPinnedSize = 512 << 20

	// FlushEvery bounds the log that a restart has to replay.
	FlushEvery = 30 * time.Second
	// The logs keep whatever has not been flushed, so a disk that is short of room is flushed more often.
	shortFlushEvery = 3 * time.Second
)

// layer serves reads at timestamps from start to end.
type layer struct {
	start, end clock.Timestamp
	// held is the buckets whose writes it has.
	held   keys.Set
	writes *memtable
	// base is nil until the layer before has been written, which then serves in its place.
	base *base
	// dropped is the tables that were dropped in it.
	dropped []keys.Table
	// abandoned is the stages that were. link, if not nil, is the large commit that comes just after its end.
	abandoned []staged.ID
	link      *link
	// staged says that it has some commit of a stage, and longer by how many usual lengths it may go on beyond the first.
	staged         bool
	longer         float64
	opened, closed time.Duration
}

// base is a snapshot of the Engine, closed when its layer and its last reader have let go. The
// zero value has no buckets, and needs no closing.
type base struct {
	// Snapshot shows the writes of large commits in their places, where stored may still have pieces.
	Snapshot
	stored Snapshot
	// uncached is like Snapshot, but its iterators read the files.
	uncached Snapshot
	checkpoint
	refs       atomic.Int32
	users      *atomic.Int32
	graveyards graveyards
	pages      pages
}

func (s *Store) newBase(snapshot Snapshot, p checkpoint) *base {
	b := &base{Snapshot: withLinks(snapshot, p.staging, &s.patches), stored: snapshot, checkpoint: p, users: &s.users}
	b.uncached = withLinks(uncachedView(snapshot), p.staging, &s.patches)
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
	// Shortcuts may be set before the first Advance. Gathered counts those that have left writes unsorted.
	Shortcuts *shortcut.Switches
	Gathered  atomic.Uint64

	env    actor.Env
	writer *writer
	age    runningTime
	// owner, boot, epoch and its founder are what the next checkpoint will name.
	owner   cluster.Owner
	boot    cluster.Boot
	epoch   cluster.EpochNumber
	founder cluster.Boot

	// mu guards the layers against readers. The core need not hold it to look at them.
	mu sync.RWMutex
	// layers are in order. The last is open, and ends at the frontier.
	layers []*layer

	// complete is the buckets that the next checkpoint will name. While the store is damaged that is the
	// replacement's, and salvage those of the damaged Engine.
	complete, salvage keys.Set
	// fillings counts the replacements that have been begun.
	fillings int
	// copied holds, for buckets whose copy has ended, the timestamp from which they are complete.
	copied map[keys.Bucket]clock.Timestamp
	// unproven and copies are as in Unproven and Copies.
	unproven keys.Set
	copies   int
	// asked are the chunks that other stores want, beyond the batch that is being prepared, if one is.
	asked     []askedChunk
	preparing bool
	// written is the last checkpoint in the Engine, and flushed the last that is surely on disk.
	written, flushed checkpoint
	// A flush is wanted as soon as flushThrough has been written.
	flushThrough clock.Timestamp
	flushing     bool
	flushedAt    time.Duration
	// unflushed is the size of the layers that have ended since the last flush began.
	unflushed int
	// keepsForPins says that some layer is kept only for its pins.
	keepsForPins bool

	// replacement is nil unless the store is damaged. It belongs to the lane that writes.
	replacement *writer
	// users counts the Engine's bases and background jobs. broken says that one of those has failed.
	users     atomic.Int32
	broken    atomic.Bool
	condition condition

	quarantine quarantine
	stages     stageWatch
	patches    patches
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
		age:      runningTime{total: p.running, monotonic: now, frontier: p.at},
		owner:    p.owner,
		boot:     p.boot,
		epoch:    p.epoch,
		founder:  p.founder,
		complete: p.complete,
		unproven: p.unproven,
		copied:   map[keys.Bucket]clock.Timestamp{},
		written:  p, flushed: p, flushedAt: now,
	}
	s.layers = []*layer{{start: p.at, end: p.at, held: p.complete, writes: newMemtable(), base: s.newBase(snapshot, p), opened: now}}
	s.writer.staging, s.writer.unproven = copyOf(p.staging), p.unproven
	s.stages = stageWatch{recent: map[staged.ID]stageEnd{}, after: cluster.Never, idle: p.links() == 0}
	s.resumeQuarantine()
	return s, nil
}

// Close lets go of the Engine's snapshots. All reads and background work must have ended.
func (s *Store) Close() { s.vacate() }

func (s *Store) open() *layer { return s.layers[len(s.layers)-1] }

// Frontier returns the timestamp up to which the store has every write to its buckets.
func (s *Store) Frontier() clock.Timestamp { return s.open().end }

// Owner returns whose rows the store has, and which of that node's processes said so.
func (s *Store) Owner() (cluster.Owner, cluster.Boot) { return s.owner, s.boot }

// SetOwner says whose rows they are from now on.
func (s *Store) SetOwner(owner cluster.Owner, boot cluster.Boot) { s.owner, s.boot = owner, boot }

// Epoch returns the epoch whose logs brought the frontier to where it is, and its founder, or 0 if none is known to have.
func (s *Store) Epoch() (cluster.EpochNumber, cluster.Boot) { return s.epoch, s.founder }

// SetEpoch says from which epoch's logs the next Advance comes.
func (s *Store) SetEpoch(number cluster.EpochNumber, founder cluster.Boot) {
	s.epoch, s.founder = number, founder
}

// Held returns the buckets whose writes the store takes.
func (s *Store) Held() keys.Set { return s.open().held }

// Status returns what the store can tell its peers.
func (s *Store) Status() cluster.StoreStatus {
	if s.condition != sound {
		return cluster.StoreStatus{Damaged: true, Salvage: s.written.complete.Intersect(s.salvage), Frontier: s.Frontier(), Flushed: s.flushed.at, Quarantines: s.quarantine.count}
	}
	return cluster.StoreStatus{
		Complete: s.written.complete.Intersect(s.complete), Frontier: s.Frontier(),
		Durable: s.flushed.complete.Intersect(s.complete), Flushed: s.flushed.at,
		Quarantines: s.quarantine.count, Unmoved: s.written.links(),
	}
}

// Backlogged reports whether the disk is so far behind that the store should be given no more.
func (s *Store) Backlogged() bool {
	if !s.Steady() {
		return s.open().writes.Size() > maxGathered
	}
	size := 0
	for i := len(s.layers) - 1; s.layers[i].base == nil; i-- {
		size += s.layers[i-1].writes.Size()
	}
	return size > maxUnwritten || s.written.links() >= maxLinks && s.condition == sound
}

// Advance moves the frontier to through. It calls commits, which must pass apply every write up to
// there, in timestamp order. A commit that links a stage must be at through, and needs a store that is Steady.
func (s *Store) Advance(through clock.Timestamp, commits func(apply func(clock.Timestamp, []keys.Write))) {
	l := s.open()
	s.mu.Lock()
	commits(func(ts clock.Timestamp, writes []keys.Write) {
		if role := staged.RoleOf(writes); role != staged.Ordinary {
			if s.noteStage(ts, writes); role != staged.Stages {
				writes = writes[:len(writes)-1]
			}
		}
		for i := range writes {
			w := &writes[i]
			if l.held.HasKey(w.Key) {
				l.writes.add(w.Key, ts, w.Value)
			}
			if table, ok := w.Key.DroppedTable(); ok {
				l.dropped = append(l.dropped, table)
			}
		}
	})
	if l.end = through; !s.Shortcuts.Allows(shortcut.Gathering) {
		l.writes.settle()
	} else if l.writes.unsettled.Load() {
		s.Gathered.Add(1)
	}
	s.mu.Unlock()
	if l.link != nil || l.writes.Size() > l.mostBytes() && s.Steady() {
		s.cut(through, l.held)
	}
}

// Hold changes the buckets that the store keeps. New ones are empty until they have been copied.
func (s *Store) Hold(buckets keys.Set) { s.cut(s.Frontier(), buckets) }

// Restart discards every row, and moves the frontier ahead to at.
func (s *Store) Restart(at clock.Timestamp) {
	s.SetEpoch(0, 0)
	s.cut(at, keys.Set{})
}

// Unflushed returns about how many bytes a flush would put on disk.
func (s *Store) Unflushed() int { return s.unflushed }

// FlushSoon has everything up to the frontier put on disk, without waiting for the usual time.
func (s *Store) FlushSoon() {
	if s.flushThrough = s.Frontier(); s.Steady() {
		s.cut(s.Frontier(), s.Held())
	}
}

// cut ends the open layer, has it written, and opens one that holds these buckets from start on.
func (s *Store) cut(start clock.Timestamp, held keys.Set) {
	if !s.Steady() {
		panic("a layer is cut while the store changes its Engine")
	}
	old, now := s.open(), s.env.Now()
	old.closed, s.unflushed = now, s.unflushed+old.writes.Size()
	for bucket, from := range s.copied {
		// A chunk as of a link has rows in place of its pieces, and a bucket that is complete at a link must have all of those.
		exact := from < old.end || from == old.end && old.link == nil
		if exact {
			s.complete.Add(bucket)
		}
		if exact || !held.Has(bucket) {
			delete(s.copied, bucket)
		}
	}
	s.complete, s.salvage, s.unproven = s.complete.Intersect(held), s.salvage.Intersect(held), s.unproven.Intersect(held)
	next := &layer{start: start, end: start, held: held, writes: old.writes.successor(), opened: now}
	s.mu.Lock()
	if s.layers = append(s.layers, next); old.link != nil {
		old.end, s.stages.idle = start-1, false // It cannot show the link's writes.
	}
	s.mu.Unlock()

	p := checkpoint{at: start, complete: s.readable(), running: s.running(), owner: s.owner, boot: s.boot, epoch: s.epoch, founder: s.founder, unproven: s.unproven}
	replaced := p
	replaced.complete = s.complete
	cleared := held.Without(old.held).Union(old.held.Without(held))
	var snapshot Snapshot
	s.background(actor.StoreWrites, func() (err error) {
		s.filling().discards.setCopying(replaced.complete != held)
		if s.failed() {
			s.writer.discards.setCopying(true) // Those who copy from it must learn of dropped tables for as long as it lasts.
		}
		if err = s.writeReplacement(old, cleared, replaced); err == nil {
			snapshot, err = s.writer.writeLayer(old, cleared, &p)
		}
		return err
	}, func() {
		b := s.newBase(snapshot, p)
		b.inherit(old)
		s.mu.Lock()
		defer s.mu.Unlock()
		next.base, s.written = b, p
	})
}

// background runs work on the Engine, and then done. An error ends the process, and no work begins after
// it, or a checkpoint could cover a layer that is missing. Damage is no such error.
func (s *Store) background(lane actor.Lane, work func() error, done func()) {
	s.users.Add(1)
	var ran bool
	var err error
	s.env.Background(lane, func() {
		if ran = !s.broken.Load(); ran {
			if err = work(); err != nil {
				s.broken.Store(true)
			}
		}
	}, func() {
		if err != nil {
			s.env.Crash(err)
		} else if ran {
			done()
		}
		s.users.Add(-1)
	})
}

func (s *Store) running() time.Duration { return s.age.advance(s.env.Now(), s.Frontier()) }

func shortOfRoom(view *cluster.View) bool {
	return len(view.Peers) > 0 && view.Self().Status.Space.Level != cluster.SpaceAmple
}

// wantsRoom reports whether snapshots that nobody has pinned should go as soon as they may.
func (s *Store) wantsRoom(view *cluster.View) bool {
	return shortOfRoom(view) || s.writer.engine.Reclaiming()
}

// Tend does what time has made due. The view's pins say which snapshots are still being read.
func (s *Store) Tend(view *cluster.View) {
	if !s.Steady() {
		return
	}
	l, now := s.open(), s.env.Now()
	s.tendStages(view, now)
	changed := l.writes.Size() > 0 || len(l.abandoned) > 0 || s.written.links() > 0
	s.reviewLength(view)
	busy := changed && now > l.opened+l.mostAge() || len(s.copied) > 0 && now > l.opened+copyPace
	// FlushSoon could not cut a layer if it came during an exchange of Engines.
	awaited := l.start < s.flushThrough
	idleAge := idleLayerAge
	if s.writer.engine.Reclaiming() {
		idleAge = layerAge // The open layer's snapshot holds old files too.
	}
	if l.base != nil && (busy || awaited || l.end > l.start && now > l.opened+idleAge) {
		s.cut(l.end, l.held)
	}
	short, every := shortOfRoom(view), FlushEvery
	if short {
		every = shortFlushEvery
	}
	if s.writer.engine.SetShortOfRoom(short); view.Epoch != nil {
		s.writer.engine.SetFormat(view.Epoch.ActiveFormat())
	}
	s.forget(view, now)

	wanted := s.flushed.at < s.flushThrough && s.flushThrough <= s.written.at ||
		!s.written.complete.Without(s.flushed.complete).Empty() && s.written.complete == l.held
	// A damaged Engine may be unable to merge the files that flushes make, and nobody counts on it.
	due := now > s.flushedAt+every && s.condition == sound
	if p := s.written; !s.flushing && p != s.flushed && (wanted || due) {
		s.flushing, s.unflushed = true, 0
		s.background(actor.StoreFlushes, s.writer.engine.Flush, func() { s.flushing, s.flushed, s.flushedAt = false, p, s.env.Now() })
	}
}
