package recent

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// A scan of a few rows walks all of its partition's records. Where one warehouse takes thousands of writes
// and hundreds of scans a second, that is a tenth of a cluster's time. Writes must not pay for it, since most
// tables are never scanned. So scans sort a partition themselves, once they have wasted as much as that costs.

const (
	// A partition of fewer records than leastSorted is always walked. No scan sorts more than mostSorted.
	leastSorted, mostSorted = 32, 8 << 10
	// To sort a record in costs about as much as sortCost steps of a walk.
	sortCost = 12
)

// orders has the sorted part of each partition that has one. Scans may run side by side.
type orders struct {
	mu sync.Mutex
	of map[*partition]order
}

type order struct {
	// sorted has the offsets of the partition's records up to the one at last, by key. It never changes.
	sorted []uint32
	last   uint32
	// wasted counts the later records that scans have passed over.
	wasted int
}

// scan yields the versions in (after, upTo] of a partition's keys that lie in a span, and reports whether to go on.
func (w *Writes) scan(p *partition, span keys.Span, after, upTo clock.Timestamp, yield func(Row) bool) bool {
	if p.newest <= after {
		return true
	}
	var o order
	if p.count >= leastSorted {
		o = w.orderOf(p, 0)
	}
	wanted := func(row Row) bool { return after < row.Version && row.Version <= upTo }
	at, wasted := p.at, 0
	for ; at > o.last && w.partitionNewest(at) > after; at = w.nextOnPartition(at) {
		if row := w.row(at); !span.Contains(row.Key) {
			wasted++
		} else if wanted(row) && !yield(row) {
			return false
		}
	}
	if p.count >= leastSorted && wasted > 0 {
		w.orderOf(p, wasted)
	}
	if w.partitionNewest(at) <= after {
		return true
	}
	// The span may have more records than the rest of the walk, which is therefore given as many steps.
	within := w.within(o.sorted, span)
	for range len(within) {
		if row := w.row(at); wanted(row) && span.Contains(row.Key) && !yield(row) {
			return false
		}
		if at = w.nextOnPartition(at); w.partitionNewest(at) <= after {
			return true
		}
	}
	for _, record := range within {
		if row := w.row(record); record <= at && wanted(row) && span.Contains(row.Key) && !yield(row) {
			return false
		}
	}
	return true
}

func (w *Writes) nextOnPartition(at uint32) uint32 { return le.Uint32(w.arena[at+atNextOnPartition:]) }

func (w *Writes) columns(at uint32) []byte { return w.row(at).Key.Columns() }

// from returns the place of the first of some sorted records whose key is not below some columns.
func (w *Writes) from(sorted []uint32, columns []byte) int {
	return sort.Search(len(sorted), func(i int) bool { return bytes.Compare(w.columns(sorted[i]), columns) >= 0 })
}

func (w *Writes) within(sorted []uint32, span keys.Span) []uint32 {
	if sorted = sorted[w.from(sorted, span.Start):]; len(span.End) > 0 {
		return sorted[:w.from(sorted, span.End)]
	}
	return sorted
}

// orderOf returns a partition's order, after noting some wasted steps.
func (w *Writes) orderOf(p *partition, wasted int) order {
	w.orders.mu.Lock()
	defer w.orders.mu.Unlock()
	o := w.orders.of[p]
	if wasted == 0 {
		return o
	}
	o.wasted += wasted
	if unsorted := int(p.count) - len(o.sorted); unsorted <= mostSorted && o.wasted >= sortCost*unsorted+len(o.sorted)/sortCost {
		o = order{sorted: w.sortIn(o, p), last: p.at}
	}
	if w.orders.of == nil {
		w.orders.of = map[*partition]order{}
	}
	w.orders.of[p] = o
	return o
}

// sortIn returns all of a partition's records by key.
func (w *Writes) sortIn(o order, p *partition) []uint32 {
	var later []uint32
	for at := p.at; at > o.last; at = w.nextOnPartition(at) {
		later = append(later, at)
	}
	slices.SortFunc(later, func(a, b uint32) int { return bytes.Compare(w.columns(a), w.columns(b)) })
	all, rest := make([]uint32, 0, p.count), o.sorted
	for _, at := range later {
		below := w.from(rest, w.columns(at))
		all, rest = append(append(all, rest[:below]...), at), rest[below:]
	}
	return append(all, rest...)
}
