package adjudicator

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
)

// This file has all that the safety of several threads rests on [R15]. An attempt in a stretch reads the state from before the
// stretch, overlaid with the commits that its thread has seen of it. Those are always the first so many of the order. The attempt
// joins the order only if no later one has written what it read. So it has read what it would have read had it run alone at that place.

// order has the commits of a stretch. Its lists only grow, so a thread may go on reading what it has once seen of them under the lock.
type order struct {
	mu      sync.Mutex
	last    clock.Timestamp
	commits []*decided
	effects []effect
}

// decided is a commit of a stretch, with memory of its own.
type decided struct {
	commitlog.Commit
	locked []lock.Lock
	job
}

// effect is a write of a commit, or else a lock that the commit had.
type effect struct {
	// hash is that of the key, or 0 for the lock of a span.
	hash      uint64
	partition recent.Partition
	// write is nil for a lock.
	write  *keys.Write
	commit *decided
}

func (e *effect) row() recent.Row {
	return recent.Row{Key: e.write.Key, Version: e.commit.Timestamp, Value: e.write.Value, Changed: e.write.Changed}
}

func appendEffects(effects []effect, d *decided) []effect {
	for i := range d.Writes {
		w := &d.Writes[i]
		effects = append(effects, effect{w.Key.Hash(), recent.PartitionOf(w.Key.Bucket(), w.Key.Table()), w, d})
	}
	for _, l := range d.locked {
		e := effect{commit: d}
		if l.Key != nil {
			e.hash = l.Key.Hash()
		}
		effects = append(effects, e)
	}
	return effects
}

// lock spins before it sleeps, since the lock is held for far less time than it takes to wake a thread.
func (o *order) lock() {
	const spins = 1 << 14
	for range spins {
		if o.mu.TryLock() {
			return
		}
	}
	o.mu.Lock()
}

// overlay is the Source of one thread's attempts in a stretch. Each thread has its own index of the effects, since the cache lines
// of a shared one would pass from core to core at every commit.
type overlay struct {
	// Source has the state from before the stretch.
	Source
	// seen are the effects of the commits up to last.
	seen               []effect
	last               clock.Timestamp
	byKey, byPartition chains
	reads              readSet
}

func (v *overlay) reset(last clock.Timestamp) {
	v.seen, v.last = nil, last
	v.byKey.reset()
	v.byPartition.reset()
}

// see takes in all commits so far. The caller has the order's lock.
func (v *overlay) see(o *order) { v.seen, v.last = o.effects, o.last }

// begin starts an attempt.
func (v *overlay) begin(under Source) *overlay {
	v.Source = under
	v.reads.reset()
	for i := v.byKey.len(); i < len(v.seen); i++ {
		v.byKey.add(v.seen[i].hash)
	}
	return v
}

// versions yields the writes of a key that the thread has seen, newest first.
func (v *overlay) versions(key keys.Key, hash uint64) iter.Seq[*effect] {
	return func(yield func(*effect) bool) {
		for i := v.byKey.newest(hash); i >= 0; i = v.byKey.before(i) {
			if e := &v.seen[i]; e.hash == hash && e.write != nil && bytes.Equal(e.write.Key, key) && !yield(e) {
				return
			}
		}
	}
}

// read notes that the attempt depends on a key, and returns the key's newest write in the stretch, or nil.
func (v *overlay) read(key keys.Key, hash uint64) *keys.Write {
	v.reads.add(hash)
	for e := range v.versions(key, hash) {
		v.reads.overlaid = true
		return e.write
	}
	return nil
}

// Get implements Source.
func (v *overlay) Get(key keys.Key) []byte {
	if w := v.read(key, key.Hash()); w != nil {
		return w.Value
	}
	return v.Source.Get(key)
}

// Find implements Source.
func (v *overlay) Find(key keys.Key, hash uint64) []byte {
	if w := v.read(key, hash); w != nil {
		return w.Value
	}
	return v.Source.Find(key, hash)
}

// Peek implements Source.
func (v *overlay) Peek(key keys.Key) []byte {
	if w := v.read(key, key.Hash()); w != nil {
		return w.Value
	}
	return v.Source.Peek(key)
}

// Scan implements Source.
func (v *overlay) Scan(q *store.Scan, filter []byte) store.Page {
	page, covered := v.Source.Scan(q, filter), q.Span
	if page.More {
		covered, _ = q.Split(page.Edge)
	}
	if newer := v.readSpan(covered); len(newer) > 0 {
		page.Rows = slices.DeleteFunc(q.Overlay(page.Rows, q.Sort(newer)), func(row recent.Row) bool { return row.Value == nil })
	}
	return page
}

// readSpan notes that the attempt depends on a span, and returns all versions that the stretch has written there.
func (v *overlay) readSpan(span keys.Span) (newer []recent.Row) {
	v.reads.addSpan(span)
	try := func(e *effect) {
		if e.write != nil && e.partition.Table() == span.Table && span.Contains(e.write.Key) {
			newer = append(newer, e.row())
		}
	}
	if !span.Narrow {
		for i := range v.seen {
			try(&v.seen[i])
		}
		return newer
	}
	for i := v.byPartition.len(); i < len(v.seen); i++ {
		v.byPartition.add(uint64(v.seen[i].partition))
	}
	for i := v.byPartition.newest(uint64(recent.PartitionOf(span.Bucket, span.Table))); i >= 0; i = v.byPartition.before(i) {
		try(&v.seen[i])
	}
	return newer
}

// Clock implements Source.
func (v *overlay) Clock(began int64) int64 {
	v.reads.clock = true
	return v.Source.Clock(began)
}

// chains finds the elements of a list by their hashes, newest first. Places are kept plus one, so that 0 ends a chain.
type chains struct {
	heads [1 << chainBits]int32
	links []int32
}

const chainBits = 12

func (c *chains) head(hash uint64) *int32 {
	return &c.heads[hash*0x9e3779b97f4a7c15>>(64-chainBits)]
}

func (c *chains) len() int               { return len(c.links) }
func (c *chains) newest(hash uint64) int { return int(*c.head(hash)) - 1 }
func (c *chains) before(place int) int   { return int(c.links[place]) - 1 }

func (c *chains) add(hash uint64) {
	head := c.head(hash)
	c.links = append(c.links, *head)
	*head = int32(len(c.links))
}

func (c *chains) reset() {
	if len(c.links) > 0 {
		*c = chains{links: c.links[:0]}
	}
}

// readSet is what an attempt depends on.
type readSet struct {
	hashes []uint64
	// some has a bit for each of the hashes, which spares most others the search.
	some  [8]uint64
	spans []keys.Span
	edges recent.Arena
	// clock says that the attempt has read the clock. It must then have seen all earlier holders of its locks, as lastholders.go explains.
	clock bool
	// overlaid says that it has read a row which the stretch has written, and of which its own source thus knows nothing.
	overlaid bool
}

func (s *readSet) reset() {
	s.hashes, s.some, s.spans, s.clock, s.overlaid = s.hashes[:0], [8]uint64{}, s.spans[:0], false, false
	s.edges.Reuse()
}

func (s *readSet) add(hash uint64) {
	s.hashes = append(s.hashes, hash)
	s.some[hash>>6&7] |= 1 << (hash & 63)
}

func (s *readSet) has(hash uint64) bool {
	return s.some[hash>>6&7]&(1<<(hash&63)) != 0 && slices.Contains(s.hashes, hash)
}

func (s *readSet) addSpan(span keys.Span) {
	span.Start, span.End = s.edges.Copy(span.Start), s.edges.Copy(span.End)
	s.spans = append(s.spans, span)
}

// spoiledBy reports whether any of some effects, which the attempt has not seen, could have changed its course.
func (s *readSet) spoiledBy(unseen []effect) bool {
	for i := range unseen {
		e := &unseen[i]
		if e.write == nil {
			if s.clock && (e.hash == 0 || s.has(0) || s.has(e.hash)) {
				return true
			}
			continue
		}
		if s.has(e.hash) {
			return true
		}
		for j := range s.spans {
			if span := &s.spans[j]; span.Table == e.partition.Table() && span.Contains(e.write.Key) {
				return true
			}
		}
	}
	return false
}
