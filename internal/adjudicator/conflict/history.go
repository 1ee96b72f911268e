package conflict

import (
	"iter"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const (
	generationAge   = 500 * time.Millisecond
	generationBytes = 16 << 20
	// Writes are remembered for rememberFor, or for less if they pass rememberBytes.
	rememberFor   = 8 * time.Second
	rememberBytes = 256 << 20
	// maxForgotten bounds the partitions that are told apart. Tables come and go, and each has new ones.
	maxForgotten = 64 << 10
)

// History is the writes of the last seconds that an adjudicator owns or has decided.
//
// It is kept in generations, so that forgetting is free. A check looks only in those that reach
// above the timestamp from which it checks, which are nearly always the last one or two.
type History struct {
	// generations are oldest first, and there is always one. They lack what trails, so whoever reads them must use lookUp.
	generations []generation
	// start is the epoch's. Nothing is known of the time before it.
	start clock.Timestamp
	// horizon is the highest timestamp that has been forgotten, and forgotten the same for each
	// partition. So a table that is seldom written can be checked from long ago.
	// Invariant: start <= horizon <= max(start, this node's frontier) [R4].
	horizon   clock.Timestamp
	forgotten map[recent.Partition]clock.Timestamp
	// forgottenTables has, by table, the elements that were taken out of forgotten when that was full.
	forgottenTables tableStamps
	// written is when each table was last written, which spares most reads their look-up. Tables may
	// share an element.
	written tableStamps
	// deleted is the same for deletions.
	deleted tableStamps
	// linked are the large commits above the horizon, oldest first.
	linked []linked
	trail  trail
}

type generation struct {
	writes *recent.Writes
	// newest is the highest timestamp in this and all earlier generations.
	newest clock.Timestamp
	opened time.Duration
}

// NewHistory returns a history that has every write above start, of which there is none yet.
func NewHistory(start clock.Timestamp, now time.Duration) *History {
	return &History{
		generations: []generation{{recent.New(nil), start, now}},
		start:       start, horizon: start, forgotten: map[recent.Partition]clock.Timestamp{},
	}
}

type tableStamps [8][256]clock.Timestamp

// of keeps a table apart from its indexes, which are mostly read far more than written.
func (s *tableStamps) of(table keys.Table) *clock.Timestamp {
	return &s[table.Place()%len(s)][uint8(table)]
}

func (h *History) lastWrite(table keys.Table) *clock.Timestamp { return h.written.of(table) }

// Expect makes room for the writes of a commit.
func (h *History) Expect(writes []keys.Write) {
	h.catchUp()
	h.generations[len(h.generations)-1].writes.Expect(writes)
}

// Reserve makes room for so many writes, whose keys and values have so many bytes.
func (h *History) Reserve(count, bytes int) {
	h.generations[len(h.generations)-1].writes.Reserve(count, bytes)
}

// Add remembers a write. The versions of one key must be added in order.
func (h *History) Add(w keys.Write, ts clock.Timestamp) { h.AddHashed(&w, w.Key.Hash(), ts) }

// AddHashed is Add, given the hash of the key.
func (h *History) AddHashed(w *keys.Write, hash uint64, ts clock.Timestamp) {
	h.catchUp()
	g := &h.generations[len(h.generations)-1]
	g.writes.AddLater(w.Key, hash, ts, w.Value, w.Changed)
	g.newest = max(g.newest, ts)
	h.noteTable(w, ts)
}

func (h *History) noteTable(w *keys.Write, ts clock.Timestamp) {
	written := h.lastWrite(w.Key.Table())
	if *written = max(*written, ts); w.Value == nil {
		*h.deleted.of(w.Key.Table()) = *written
	}
}

// Settle indexes all writes. Any look-up would do so, so several goroutines may read only after this.
func (h *History) Settle() {
	h.catchUp()
	h.generations[len(h.generations)-1].writes.Settle()
}

// Newer returns the key's newest version, if that is above asOf.
func (h *History) Newer(key keys.Key, hash uint64, asOf clock.Timestamp) (recent.Row, bool) {
	if *h.lastWrite(key.Table()) <= asOf {
		return recent.Row{}, false
	}
	for i := len(h.lookUp()) - 1; i >= 0 && h.generations[i].newest > asOf; i-- {
		if row, ok := h.generations[i].writes.Get(key, hash, cluster.Never); ok {
			return row, row.Version > asOf && !h.keyLinkedAbove(key, row.Version)
		}
	}
	return recent.Row{}, false
}

// changes reports whether a version of the key above asOf has changed any of some columns, or may have.
func (h *History) changes(key keys.Key, hash uint64, asOf clock.Timestamp, columns keys.ColumnMask) bool {
	tried := 0
	for i := len(h.lookUp()) - 1; i >= 0 && h.generations[i].newest > asOf; i-- {
		for changed := range h.generations[i].writes.Changes(key, hash, asOf) {
			if tried++; tried > MaxTried || changed.Meets(columns) {
				return true
			}
		}
	}
	return false
}

// Warm brings into the processor's cache what checking and adding some keys will read. It is given
// their hashes, and the oldest timestamp from which one will be checked.
func (h *History) Warm(hashes []uint64, asOf clock.Timestamp) {
	if h.IsTrailing() {
		return
	}
	open := len(h.generations) - 1
	for i := open; i == open || i >= 0 && h.generations[i].newest > asOf; i-- {
		h.generations[i].writes.Warm(hashes)
	}
}

// NewerIn yields all versions above asOf of keys in the span and the buckets.
func (h *History) NewerIn(span keys.Span, buckets keys.Set, asOf clock.Timestamp) iter.Seq[recent.Row] {
	return func(yield func(recent.Row) bool) {
		if *h.lastWrite(span.Table) <= asOf {
			return
		}
		for i := len(h.lookUp()) - 1; i >= 0 && h.generations[i].newest > asOf; i-- {
			for row := range h.generations[i].writes.InSpan(span, buckets, asOf, cluster.Never) {
				if !yield(row) {
					return
				}
			}
		}
	}
}

// KeysAbove yields the key of every write above a timestamp, which must not be below the horizon.
func (h *History) KeysAbove(asOf clock.Timestamp) iter.Seq[keys.Key] {
	return func(yield func(keys.Key) bool) {
		for i := len(h.lookUp()) - 1; i >= 0 && h.generations[i].newest > asOf; i-- {
			for row := range h.generations[i].writes.All() {
				if row.Version > asOf && !yield(row.Key) {
					return
				}
			}
		}
	}
}

// Covers reports whether every write to the partition above asOf is remembered.
func (h *History) Covers(bucket keys.Bucket, table keys.Table, asOf clock.Timestamp) bool {
	return asOf >= h.horizon || asOf >= max(h.start, h.forgotten[recent.PartitionOf(bucket, table)], *h.forgottenTables.of(table))
}

// CoversAll is Covers for several buckets of a table.
func (h *History) CoversAll(buckets keys.Set, table keys.Table, asOf clock.Timestamp) bool {
	if asOf >= h.horizon {
		return true
	}
	for bucket := range buckets.Each() {
		if !h.Covers(bucket, table, asOf) {
			return false
		}
	}
	return true
}

// Horizon returns the timestamp above which every write is remembered.
func (h *History) Horizon() clock.Timestamp { return h.horizon }

// Untouched reports whether a table is known to have no write above asOf.
func (h *History) Untouched(table keys.Table, asOf clock.Timestamp) bool {
	return asOf >= h.start && *h.lastWrite(table) <= asOf
}

// Age starts a new generation when it is time, and forgets old ones up to the frontier.
func (h *History) Age(now time.Duration, frontier clock.Timestamp) {
	if h.trail.age(now); h.trail.isBeingIndexed() {
		return
	}
	h.takeBack()
	last := h.generations[len(h.generations)-1]
	if size := last.writes.Size(); size == 0 || now < last.opened+generationAge && size < generationBytes {
		return
	}
	last.writes.Settle()
	next := recent.New(last.writes)
	h.generations = append(h.generations, generation{next, last.newest, now})
	size := 0
	for _, g := range h.generations {
		size += g.writes.Size()
	}
	for len(h.generations) > 2 && h.generations[0].newest <= frontier &&
		(size > rememberBytes || now > h.generations[1].opened+rememberFor) {
		oldest := h.generations[0]
		for partition, newest := range oldest.writes.Partitions() {
			h.forgotten[partition] = max(h.forgotten[partition], newest)
		}
		h.horizon, size = oldest.newest, size-oldest.writes.Size()
		h.generations = slices.Delete(h.generations, 0, 1)
		next.Inherit(oldest.writes)
	}
	if h.forgetLinks(); len(h.forgotten) > maxForgotten {
		for partition, newest := range h.forgotten {
			stamp := h.forgottenTables.of(partition.Table())
			*stamp = max(*stamp, newest)
		}
		clear(h.forgotten)
	}
}
