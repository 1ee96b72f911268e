package rowtable

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
)

// Whoever inserts a row must first learn that its key has none, and a cache of rows cannot say that. So a table or an index
// can be given a Bloom filter. That has the keys of all writes since it was begun, and is shown the older keys by a scan.

const (
	// A block has keysPerBlock at 16 bits each, and then lets about one absent key in 700 through.
	blockBytes, keysPerBlock = 32, 16
	// Nobody knows how large a table will be, so a filter grows by layers. Each is four times the last, or sixteen times up to smallLayer blocks.
	firstLayer, smallLayer = 4, 4096
	// A filter that cannot grow fills its last layer up to overfill times, at which a third of absent keys get through. Then it gives up its layers.
	overfill   = 4
	maxFilters = 1024
	// A table that has maxPerTable filters gets no more of prefixes, since each insert pays for all.
	maxPerTable = 8
)

// FilterID names a filter. It has a table's whole keys, or if Prefix is not 0 the first so many bytes of their columns.
// One of prefixes answers the commonest scan, that for the children of a row which has just been inserted.
type FilterID struct {
	Table  keys.Table
	Prefix int
}

type filters struct {
	memory              *memory
	byTable             map[keys.Table][]*filter
	count, bytes, limit int
	// some counts the filters by the low bits of their tables' ids, which spares most other keys the map.
	some [256]uint16
}

// filter knows keys that have no row. Invariant: it has every key that has a row in a bucket that is complete.
type filter struct {
	FilterID
	// since is when it was begun, and scannedAt the latest timestamp of any page that it was shown.
	since, scannedAt clock.Timestamp
	complete         keys.Set
	layers           []layer
	// highest is the greatest columns that it has been given. It answers for the next value of a sequence with no false alarm,
	// each of which would stop all who draw from that sequence for a read of the stores.
	highest []byte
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

// of returns the filters of a table.
func (s *filters) of(table keys.Table) []*filter {
	if s.some[uint8(table)] == 0 {
		return nil
	}
	return s.byTable[table]
}

func (s *filters) find(id FilterID) *filter {
	for _, f := range s.of(id.Table) {
		if f.Prefix == id.Prefix {
			return f
		}
	}
	return nil
}

func (f *filter) hashOf(key keys.Key) uint64 {
	if f.Prefix > 0 {
		key = key[:min(keys.HeaderLen+f.Prefix, len(key))]
	}
	return key.StableHash()
}

func (f *filter) isBelow(key keys.Key) bool { return bytes.Compare(f.highest, key.Columns()) < 0 }

// denies reports whether a filter, which may be nil, shows that a key has no row.
func (f *filter) denies(key keys.Key) bool {
	return f != nil && f.complete.Has(key.Bucket()) && (f.isBelow(key) || f.layers != nil && !f.has(f.hashOf(key)))
}

// lack reports whether a key is known to have no row.
func (s *filters) lack(key keys.Key) bool { return s.find(FilterID{Table: key.Table()}).denies(key) }

// lackPrefix reports whether it is known that no row's key begins with some bytes.
func (s *filters) lackPrefix(prefix keys.Key) bool {
	return s.find(FilterID{prefix.Table(), len(prefix.Columns())}).denies(prefix)
}

func (s *filters) warm(key keys.Key) {
	for _, f := range s.of(key.Table()) {
		hash := f.hashOf(key)
		for _, l := range f.layers {
			prefetch.Line(l.block(hash))
		}
	}
}

// add puts a key in its table's filters. A whole key that is likely to be new is not looked for first.
func (s *filters) add(key keys.Key, likelyNew bool) {
	for _, f := range s.of(key.Table()) {
		s.addTo(f, key, likelyNew)
	}
}

// addTo reports false if the filter was full, and has been dropped.
func (s *filters) addTo(f *filter, key keys.Key, likelyNew bool) bool {
	if f.isBelow(key) {
		f.highest = append(f.highest[:0], key.Columns()...)
	}
	hash := f.hashOf(key)
	if f.layers == nil || (!likelyNew || f.Prefix > 0) && f.has(hash) {
		return true
	}
	if f.inLast >= f.reviewAt && !s.review(f) {
		if f.complete == keys.All {
			s.releaseLayers(f) // A queue fills any filter in the end, and needs only the highest key.
			return true
		}
		s.drop(f)
		return false
	}
	b := f.layers[len(f.layers)-1].block(hash)
	for i, word := range pattern(hash) {
		b[i] |= word
	}
	f.inLast++
	return true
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

func (s *filters) dropAll(table keys.Table) {
	for _, f := range s.of(table) {
		s.drop(f)
	}
}

func (s *filters) releaseLayers(f *filter) {
	if f.next != nil {
		f.add(f.next)
	}
	for _, l := range f.layers {
		s.bytes -= len(l) * blockBytes
		release(s.memory, l)
	}
	f.layers = nil
}

// drop leaves the table's list as it is, since a caller may be going through that.
func (s *filters) drop(f *filter) {
	s.releaseLayers(f)
	others := slices.DeleteFunc(slices.Clone(s.byTable[f.Table]), func(other *filter) bool { return other == f })
	if s.byTable[f.Table] = others; len(others) == 0 {
		delete(s.byTable, f.Table)
	}
	s.some[uint8(f.Table)]--
	s.count--
}

// BeginFilter makes a filter, unless it exists or there is no room. That tells nothing until it is shown its table's keys.
func (t *Table) BeginFilter(id FilterID) {
	s, f := &t.filters, &filter{since: t.through}
	if old := s.find(id); old != nil && old.layers == nil {
		s.drop(old)
	}
	if f.FilterID = id; s.find(id) != nil || s.count == maxFilters || id.Prefix > 0 && len(s.of(id.Table)) >= maxPerTable {
		return
	}
	if first := s.newLayer(0); first != nil {
		f.add(first)
		s.byTable[id.Table] = append(s.byTable[id.Table], f)
		s.some[uint8(id.Table)]++
		s.count++
	}
}

// FilterSince returns the least timestamp at which a table may be scanned for a filter, or false if that does not exist.
func (t *Table) FilterSince(id FilterID) (clock.Timestamp, bool) {
	if f := t.filters.find(id); f != nil {
		return f.since, true
	}
	return 0, false
}

// FilterIsComplete reports whether a filter exists, and has been shown all of its table.
func (t *Table) FilterIsComplete(id FilterID) bool {
	f := t.filters.find(id)
	return f != nil && f.complete == keys.All
}

// ShowKeys adds the next page of a scan to a filter. With that page, it has been shown all of the buckets that have ended.
// Each page may have a timestamp of its own. It reports false if the filter is gone, and the scan in vain.
func (t *Table) ShowKeys(id FilterID, rows []recent.Row, at clock.Timestamp, ended keys.Set) bool {
	f := t.filters.find(id)
	if f == nil {
		return false
	}
	if at < f.since || at > t.through {
		t.filters.drop(f) // The page may lack a key that no write has added.
		return false
	}
	for i := range rows {
		if !t.filters.addTo(f, rows[i].Key, true) {
			return false
		}
	}
	f.complete, f.scannedAt = f.complete.Union(ended), max(f.scannedAt, at)
	return true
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
	return at <= t.through && slices.ContainsFunc(t.filters.of(key.Table()), func(f *filter) bool { return f.scannedAt <= at && f.denies(key) })
}
