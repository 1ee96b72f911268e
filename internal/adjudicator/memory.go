package adjudicator

import (
	"iter"
	"slices"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/keys"
	"tidewater/internal/recent"
)

const (
	generationAge   = 500 * time.Millisecond
	generationBytes = 16 << 20
	// Writes are remembered for rememberFor, or for less if they pass rememberBytes.
	rememberFor   = 8 * time.Second
	rememberBytes = 256 << 20
)

// memory is the writes of the last seconds that an adjudicator owns or has decided.
//
// It is kept in generations, so that forgetting is free. A check looks only in those that reach
// above the timestamp from which it checks, which are nearly always the last one or two.
type memory struct {
	// generations are oldest first, and there is always one.
	generations []generation
	// start is the epoch's. Nothing is known of the time before it.
	start clock.Timestamp
	// horizon is the highest timestamp that has been forgotten, and forgotten the same for each
	// shelf. So a table that is seldom written can be checked from long ago.
	// Invariant: start <= horizon <= max(start, this node's frontier) [R4].
	horizon   clock.Timestamp
	forgotten map[recent.Shelf]clock.Timestamp
	// written is when each table was last written, which spares most reads their look-up. Tables may
	// share an element.
	written [8][256]clock.Timestamp
	// hashes is reused by warm.
	hashes []uint64
}

type generation struct {
	writes *recent.Writes
	// newest is the highest timestamp in this and all earlier generations.
	newest clock.Timestamp
	opened time.Duration
}

func newMemory(start clock.Timestamp, now time.Duration) memory {
	return memory{
		generations: []generation{{recent.New(nil), start, now}},
		start:       start, horizon: start, forgotten: map[recent.Shelf]clock.Timestamp{},
	}
}

// lastWrite keeps a table apart from its indexes, which are mostly read far more than written.
func (m *memory) lastWrite(table keys.Table) *clock.Timestamp {
	return &m.written[table.Place()%len(m.written)][uint8(table)]
}

func (m *memory) add(w keys.Write, ts clock.Timestamp) {
	g := &m.generations[len(m.generations)-1]
	g.writes.Add(w.Key, w.Key.Hash(), ts, w.Value)
	written := m.lastWrite(w.Key.Table())
	g.newest, *written = max(g.newest, ts), max(*written, ts)
}

// newer returns the key's newest version, if that is above asOf.
func (m *memory) newer(key keys.Key, hash uint64, asOf clock.Timestamp) (recent.Row, bool) {
	if *m.lastWrite(key.Table()) <= asOf {
		return recent.Row{}, false
	}
	for i := len(m.generations) - 1; i >= 0 && m.generations[i].newest > asOf; i-- {
		if row, ok := m.generations[i].writes.Get(key, hash, cluster.Never); ok {
			return row, row.Version > asOf
		}
	}
	return recent.Row{}, false
}

// warm brings into the processor's cache what checking and committing the transactions will read.
func (m *memory) warm(txns []*txn) {
	for at, g := range slices.Backward(m.generations) {
		hashes, open := m.hashes[:0], at == len(m.generations)-1
		for _, x := range txns {
			for i := range x.items {
				if item := &x.items[i]; item.exclusive && (open || g.newest > item.version) {
					hashes = append(hashes, item.hash)
				}
			}
		}
		m.hashes = hashes
		if len(hashes) == 0 {
			return
		}
		g.writes.Warm(hashes)
	}
}

// newerIn yields all versions above asOf of keys in the span and the buckets.
func (m *memory) newerIn(span keys.Span, buckets keys.Set, asOf clock.Timestamp) iter.Seq[recent.Row] {
	return func(yield func(recent.Row) bool) {
		for i := len(m.generations) - 1; i >= 0 && m.generations[i].newest > asOf; i-- {
			for row := range m.generations[i].writes.InSpan(span, buckets, asOf, cluster.Never) {
				if !yield(row) {
					return
				}
			}
		}
	}
}

// covers reports whether every write to the shelf above asOf is remembered.
func (m *memory) covers(bucket keys.Bucket, table keys.Table, asOf clock.Timestamp) bool {
	return asOf >= m.horizon || asOf >= m.start && asOf >= m.forgotten[recent.ShelfOf(bucket, table)]
}

// untouched reports whether a table is known to have no write above asOf.
func (m *memory) untouched(table keys.Table, asOf clock.Timestamp) bool {
	return asOf >= m.start && *m.lastWrite(table) <= asOf
}

// age starts a new generation when it is time, and forgets old ones up to the frontier.
func (m *memory) age(now time.Duration, frontier clock.Timestamp) {
	last := m.generations[len(m.generations)-1]
	if size := last.writes.Size(); size == 0 || now < last.opened+generationAge && size < generationBytes {
		return
	}
	m.generations = append(m.generations, generation{recent.New(last.writes), last.newest, now})
	size := 0
	for _, g := range m.generations {
		size += g.writes.Size()
	}
	for len(m.generations) > 2 && m.generations[0].newest <= frontier &&
		(size > rememberBytes || now > m.generations[1].opened+rememberFor) {
		oldest := m.generations[0]
		for shelf, newest := range oldest.writes.Shelves() {
			m.forgotten[shelf] = max(m.forgotten[shelf], newest)
		}
		m.horizon, size = oldest.newest, size-oldest.writes.Size()
		m.generations = slices.Delete(m.generations, 0, 1)
	}
}
