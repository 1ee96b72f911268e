package store

import (
	"bytes"
	"sync"

	"tidewater/internal/base/keys"
)

const (
	// A run of deleted rows is noted from minGraves on, and counts as a row at maxGraves, so that a
	// page takes a bounded time.
	minGraves, maxGraves = 8, 64 << 10
	maxGraveyards        = 4096
	// Behind a live row it takes minInnerGraves, since a scan may pass many such runs, and each look-up takes a lock.
	minInnerGraves = 32
	// A graveyard is forgotten once no scan has passed it in so many layers.
	graveyardLife = 64
)

// graveyards notes where scans of a snapshot have met a long run of deleted rows. Tombstones are kept for minutes, and every
// taker from a queue would walk over all of them. Invariant: no live row lies between a graveyard's gate and its end.
type graveyards struct {
	mu   sync.Mutex
	ends map[gate]*graveyard
}

// gate is where scans begin.
type gate struct {
	from    string
	reverse bool
}

type graveyard struct {
	// end is the first key that a scan must look at.
	end keys.Key
	// life is for how many more layers it is kept.
	life int
}

func (g *graveyards) find(from []byte, q *Scan) keys.Key {
	if q.Since != 0 {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if y := g.ends[gate{string(from), q.Reverse}]; y != nil {
		y.life = graveyardLife
		return y.end
	}
	return nil
}

// add notes a graveyard, or a further end for one. Most small ones are never passed again, so they must soon make room.
func (g *graveyards) add(from []byte, q *Scan, end keys.Key, graves, places int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ends == nil {
		g.ends = map[gate]*graveyard{}
	}
	if y := g.ends[gate{string(from), q.Reverse}]; y != nil {
		y.end = bytes.Clone(end)
	} else if len(g.ends) < places {
		g.ends[gate{string(from), q.Reverse}] = &graveyard{bytes.Clone(end), min(graves/minGraves, graveyardLife)}
	}
}

// inherit gives a base that nobody reads yet the graveyards of the layer that led to it, as far as that has put no row in them.
// Rows that are copied in are in no layer, but their bucket is not complete until they all are.
func (b *base) inherit(l *layer) {
	if l.link != nil {
		return // Its rows are in no layer either.
	}
	before := &l.base.graveyards
	before.mu.Lock()
	defer before.mu.Unlock()
	b.graveyards.ends = make(map[gate]*graveyard, len(before.ends))
	for gate, y := range before.ends {
		if bucket := y.end.Bucket(); y.life > 0 && l.base.complete.Has(bucket) && b.complete.Has(bucket) {
			b.graveyards.ends[gate] = &graveyard{gate.endAfter(l, y.end), y.life - 1}
		}
	}
}

// endAfter returns the first key from the gate to end that a layer has given a row, or else end.
func (g gate) endAfter(l *layer, end keys.Key) keys.Key {
	from, q := keys.Key(g.from), Scan{Reverse: g.reverse}
	span := keys.Span{Table: end.Table(), Start: from.Columns(), End: end.Columns()}
	if g.reverse {
		span.Start, span.End = span.End, span.Start // A gate at the end of a table has no columns, and so is no bound.
	}
	for _, row := range l.writes.appendSpan(nil, span, end.Bucket(), l.end) {
		if row.Value != nil && q.compare(row.Key, end) < 0 {
			end = row.Key
		}
	}
	return bytes.Clone(end)
}
