package rowtable

import (
	"math"
	"math/bits"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Whoever inserts a row must first learn that its key has none, and a cache of rows cannot say that. So a table or an index
// can be given a Bloom filter. That has the keys of all writes since it was begun, and is shown the older keys by a scan.

const (
	// A block has keysPerBlock at 16 bits each, and then lets about one absent key in 700 through.
	blockBytes, keysPerBlock = 32, 16
	// Nobody knows how large a table will be, so a filter grows by layers. Each is four times the last, or sixteen times up to smallLayer blocks.
	firstLayer, smallLayer = 4, 4096
	// A filter that cannot grow fills its last layer up to overfill times, at which a third of absent keys get through. Then it is dropped.
	overfill   = 4
	maxFilters = 1024
)

type filters struct {
	memory       *memory
	byTable      map[keys.Table]*filter
	bytes, limit int
	// some counts the filters by the low bits of their tables' ids, which spares most other keys the map.
	some [256]uint16
}

// filter knows keys that have no row. Invariant: it has every key that has a row in a bucket that is complete.
type filter struct {
	// since is when it was begun, and scannedAt the latest timestamp of any page that it was shown.
	since, scannedAt clock.Timestamp
	complete         keys.Set
	layers           []layer
	// next is nil, or an empty layer that is to follow those.
	next layer
	// inLast is how many keys the last layer has. The filter's size is next looked at when that is reviewAt.
	inLast, reviewAt int
}

type (
	layer []block
	block [4]uint64
)

func (l layer) block(hash uint64) *block {
	i, _ := bits.Mul64(hash, uint64(len(l)))
	return &l[i]
}

// pattern returns the bits that stand for a hash in its block, two in each word.
func pattern(hash uint64) (p block) {
	high, low := bits.Mul64(hash, 0x9e3779b97f4a7c15)
	mixed := high ^ low
	for i := range p {
		p[i], mixed = 1<<(mixed&63)|1<<(mixed>>6&63), mixed>>12
	}
	return p
}

func (f *filter) has(hash uint64) bool {
	p := pattern(hash)
	for _, l := range f.layers {
		if b := l.block(hash); p[0]&^b[0]|p[1]&^b[1]|p[2]&^b[2]|p[3]&^b[3] == 0 {
			return true
		}
	}
	return false
}

func (s *filters) of(table keys.Table) *filter {
	if s.some[uint8(table)] == 0 {
		return nil
	}
	return s.byTable[table]
}

// lack reports whether a key is known to have no row.
func (s *filters) lack(key keys.Key) bool {
	f := s.of(key.Table())
	return f != nil && f.complete.Has(key.Bucket()) && !f.has(key.StableHash())
}

func (s *filters) warm(key keys.Key) (sum uint64) {
	if f := s.of(key.Table()); f != nil {
		hash := key.StableHash()
		for _, l := range f.layers {
			sum += l.block(hash)[0]
		}
	}
	return sum
}

// add puts a key in its table's filter, if that has one. A key that is likely to be new is not looked for first.
func (s *filters) add(key keys.Key, likelyNew bool) {
	f := s.of(key.Table())
	if f == nil {
		return
	}
	hash := key.StableHash()
	if !likelyNew && f.has(hash) {
		return
	}
	if f.inLast >= f.reviewAt && !s.review(f) {
		s.drop(key.Table())
		return
	}
	b := f.layers[len(f.layers)-1].block(hash)
	for i, word := range pattern(hash) {
		b[i] |= word
	}
	f.inLast++
}

// review readies a filter's next layer when the last is nearly full, and goes on to it when that is full. It reports false if the filter is of no more use.
func (s *filters) review(f *filter) bool {
	last := len(f.layers[len(f.layers)-1])
	if f.next == nil {
		f.next = s.newLayer(last)
	}
	if capacity := keysPerBlock * last; f.next == nil || f.inLast < capacity {
		f.reviewAt += capacity / 8
		return f.inLast < overfill*capacity
	}
	f.add(f.next)
	return true
}

func (f *filter) add(l layer) {
	f.layers, f.next, f.inLast, f.reviewAt = append(f.layers, l), nil, 0, keysPerBlock*len(l)/8*7
}

// newLayer returns the layer to follow one of so many blocks, or nil if there is no room for at least as large a one.
func (s *filters) newLayer(last int) layer {
	blocks := max(4*last, min(16*last, smallLayer), firstLayer)
	// A quarter of what is left stays for other tables.
	if blocks = min(blocks, (s.limit-s.bytes)/blockBytes*3/4); blocks < max(last, 1) {
		return nil
	}
	l := take[block](s.memory, blocks)
	if s.bytes += len(l) * blockBytes; l != nil {
		prepare(s.memory, l, 0, math.MaxInt)
	}
	return l
}

func (s *filters) drop(table keys.Table) {
	f := s.of(table)
	if f == nil {
		return
	}
	if f.next != nil {
		f.add(f.next)
	}
	for _, l := range f.layers {
		s.bytes -= len(l) * blockBytes
		release(s.memory, l)
	}
	delete(s.byTable, table)
	s.some[uint8(table)]--
}

// BeginFilter gives a table a filter, unless it has one or there is no room. That tells nothing until it is shown the table's keys.
func (t *Table) BeginFilter(table keys.Table) {
	s, f := &t.filters, &filter{since: t.through}
	if s.of(table) != nil || len(s.byTable) == maxFilters {
		return
	}
	if first := s.newLayer(0); first != nil {
		f.add(first)
		s.byTable[table] = f
		s.some[uint8(table)]++
	}
}

// FilterSince returns the least timestamp at which a table may be scanned for its filter, or false if it has none.
func (t *Table) FilterSince(table keys.Table) (clock.Timestamp, bool) {
	if f := t.filters.of(table); f != nil {
		return f.since, true
	}
	return 0, false
}

// ShowKeys adds the next page of a scan to a table's filter. With that page, it has been shown all of the buckets that have ended.
// Each page may have a timestamp of its own. It reports false if the filter is gone, and the scan in vain.
func (t *Table) ShowKeys(table keys.Table, rows []recent.Row, at clock.Timestamp, ended keys.Set) bool {
	if since, ok := t.FilterSince(table); ok && (at < since || at > t.through) {
		t.filters.drop(table) // The page may lack a key that no write has added.
	}
	for i := range rows {
		t.filters.add(rows[i].Key, true)
	}
	f := t.filters.of(table)
	if f != nil {
		f.complete = f.complete.Union(ended)
		f.scannedAt = max(f.scannedAt, at)
	}
	return f != nil
}

// NextFiltered returns the first table from one on that has a filter, if there is any.
func (t *Table) NextFiltered(from keys.Table) (next keys.Table, found bool) {
	for table := range t.filters.byTable {
		if table >= from && (!found || table < next) {
			next, found = table, true
		}
	}
	return next, found
}

// Denies reports whether a filter says that a key had no row at a timestamp. It cannot say so of a time before its
// last page was scanned, since it was never shown the keys that had been deleted by then.
func (t *Table) Denies(key keys.Key, at clock.Timestamp) bool {
	f := t.filters.of(key.Table())
	return f != nil && f.scannedAt <= at && at <= t.through && t.filters.lack(key)
}
