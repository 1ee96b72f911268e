package conflict

import (
	"iter"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// History is the writes of the last seconds that an adjudicator owns or has decided.
//
// It is kept in generations, so that forgetting is free. A check looks only in those that reach
// above the timestamp from which it checks, which are nearly always the last one or two.
type History struct {
	// generations are oldest first, and there is always one.
	generations []generation
	// next is the one to open, if it has been prepared. preparing says that it is being.
	next      *generation
	preparing bool
	// start is the epoch's. Nothing is known of the time before it.
	start clock.Timestamp
	// horizon is the highest timestamp that has been forgotten, and forgotten the same for each
	// partition. So a table that is seldom written can be checked from long ago.
	// Invariant: start <= horizon <= max(start, this node's frontier) [R4].
	horizon   clock.Timestamp
	forgotten map[recent.Partition]clock.Timestamp
	// written is when each table was last written, which spares most reads their look-up. Tables may
	// share an element.
	written [8][256]clock.Timestamp
}

// NewHistory returns a history that has every write above start, of which there is none yet.
func NewHistory(start clock.Timestamp, now time.Duration) *History {
	return &History{
		generations: []generation{{writes: recent.New(nil), newest: start, opened: now}},
		start:       start, horizon: start, forgotten: map[recent.Partition]clock.Timestamp{},
	}
}

// lastWrite keeps a table apart from its indexes, which are mostly read far more than written.
func (h *History) lastWrite(table keys.Table) *clock.Timestamp {
	return &h.written[table.Place()%len(h.written)][uint8(table)]
}

// Add remembers a write. The versions of one key must be added in order.
func (h *History) Add(w keys.Write, ts clock.Timestamp) {
	g := &h.generations[len(h.generations)-1]
	g.writes.AddChange(w.Key, w.Key.Hash(), ts, w.Value, w.Changed)
	written := h.lastWrite(w.Key.Table())
	g.newest, *written = max(g.newest, ts), max(*written, ts)
}

// Adopt remembers all the writes of one commit, which have been gathered apart. They become the open generation.
func (h *History) Adopt(writes *recent.Writes, ts clock.Timestamp) {
	writes.Stamp(ts)
	for table := range writes.Tables() {
		written := h.lastWrite(table)
		*written = max(*written, ts)
	}
	// It takes over the last one's age, or a run of such commits would keep Age from ever forgetting.
	last := h.generations[len(h.generations)-1]
	h.generations = append(h.generations, generation{writes: writes, newest: max(last.newest, ts), opened: last.opened, planned: last.planned, adopted: true})
}

// Reserve makes room for so many writes, whose keys and values have size bytes.
func (h *History) Reserve(count, size int) {
	h.generations[len(h.generations)-1].writes.Reserve(count, size)
}

// Newer returns the key's newest version, if that is above asOf.
func (h *History) Newer(key keys.Key, hash uint64, asOf clock.Timestamp) (recent.Row, bool) {
	if *h.lastWrite(key.Table()) <= asOf {
		return recent.Row{}, false
	}
	for i := len(h.generations) - 1; i >= 0 && h.generations[i].newest > asOf; i-- {
		if row, ok := h.generations[i].writes.Get(key, hash, cluster.Never); ok {
			return row, row.Version > asOf
		}
	}
	return recent.Row{}, false
}

// changes reports whether a version of the key above asOf has changed any of some columns, or may have.
func (h *History) changes(key keys.Key, hash uint64, asOf clock.Timestamp, columns keys.ColumnMask) bool {
	tried := 0
	for i := len(h.generations) - 1; i >= 0 && h.generations[i].newest > asOf; i-- {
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
	open := len(h.generations) - 1
	for i := open; i == open || i >= 0 && h.generations[i].newest > asOf; i-- {
		h.generations[i].writes.Warm(hashes)
	}
}

// NewerIn yields all versions above asOf of keys in the span and the buckets.
func (h *History) NewerIn(span keys.Span, buckets keys.Set, asOf clock.Timestamp) iter.Seq[recent.Row] {
	return func(yield func(recent.Row) bool) {
		for i := len(h.generations) - 1; i >= 0 && h.generations[i].newest > asOf; i-- {
			for row := range h.generations[i].writes.InSpan(span, buckets, asOf, cluster.Never) {
				if !yield(row) {
					return
				}
			}
		}
	}
}

// Covers reports whether every write to the partition above asOf is remembered.
func (h *History) Covers(bucket keys.Bucket, table keys.Table, asOf clock.Timestamp) bool {
	return asOf >= h.horizon || asOf >= h.start && asOf >= h.forgotten[recent.PartitionOf(bucket, table)]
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
