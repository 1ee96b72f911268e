package rowtable

import (
	"bytes"
	"iter"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
)

// Whoever inserts a row must first learn that its key has none, and a cache of rows cannot say that. So a table or an index
// can be given a Bloom filter. That has the keys of all writes since it was begun, and learns of the older keys from the stores:
// by their outline (stored.go), or by a scan. It grows by layers (layers.go). When memory runs out, the oldest are retired, and only their outline stays.

const (
	maxFilters = 1024
	// A table that has maxPerTable filters gets no more of prefixes, since each insert pays for all.
	maxPerTable = 8
	// One insert in doubtOneIn is held against the outline. Each that it covers is a doubt, and each other takes back doubtsForgiven.
	// So a filter reaches maxDoubts, and is given up, only if it fails nine new keys in ten.
	doubtOneIn, doubtsForgiven, maxDoubts = 64, 9, 1 << 16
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
	// added counts the keys that all filters have been given, and serves as their clock.
	added uint64
	// some counts the filters by the low bits of their tables' ids, which spares most other keys the map.
	some [256]uint16
	// latest has, by those bits, the list that was last changed. That spares most of the rest the map.
	latest [256][]*filter
}

// filter knows keys that have no row. Invariant: it has every key that has a row in a bucket that is complete.
// In one that is outlined, it has those that stored does not cover.
type filter struct {
	FilterID
	// since is when it was begun, and scannedAt the latest timestamp of any page that it was shown.
	since, scannedAt   clock.Timestamp
	complete, outlined keys.Set
	// stored is nil, or covers the keys that the stores had. tooMany says that those would not fit in the layers.
	stored  *outline.Outline
	tooMany bool
	layers  []layer
	// highest is the greatest columns that it has been given. It answers for the next value of a sequence with no false alarm,
	// each of which would stop all who draw from that sequence for a read of the stores.
	highest []byte
	// next is empty, or a layer that is to follow those.
	next layer
	// retired is nil, or covers the keys of the layers that are gone.
	retired *outline.Outline
	// newest is nil, or the last outline that a layer was given.
	newest *outline.Outline
	doubts int
	// addedAt is when it was last given a key, and grownAt when it began its last layer, by filters.added.
	addedAt, grownAt uint64
	// inLast is how many keys the last layer has. The filter's size is next looked at when that is reviewAt.
	inLast, reviewAt int
}

// layerWith returns one that may have a key, or nil. A layer's outline rules out most of its false alarms for keys that rise.
func (f *filter) layerWith(key keys.Key, hash uint64) *layer {
	first, second, third, fourth := pattern(hash)
	for i := range f.layers {
		l := &f.layers[i]
		if b := l.block(hash); first&^b[0]|second&^b[1]|third&^b[2]|fourth&^b[3] == 0 && (l.outline == nil || f.isIn(l.outline, key)) {
			return l
		}
	}
	return nil
}

func (f *filter) mayHave(key keys.Key) bool {
	return f.layers == nil || f.isIn(f.retired, key) || f.layerWith(key, f.hashOf(key)) != nil
}

// isIn takes an outline of the filter's own keys, or nil.
func (f *filter) isIn(o *outline.Outline, key keys.Key) bool {
	return o != nil && o.Covers(f.partOf(key).Columns())
}

// of returns the filters of a table.
func (s *filters) of(table keys.Table) []*filter {
	if s.some[uint8(table)] == 0 {
		return nil
	}
	if list := s.latest[uint8(table)]; len(list) > 0 && list[0].Table == table {
		return list
	}
	return s.byTable[table]
}

// each yields all filters, in no order.
func (s *filters) each() iter.Seq[*filter] {
	return func(yield func(*filter) bool) {
		for _, list := range s.byTable {
			for _, f := range list {
				if !yield(f) {
					return
				}
			}
		}
	}
}

func (s *filters) find(id FilterID) *filter {
	for _, f := range s.of(id.Table) {
		if f.Prefix == id.Prefix {
			return f
		}
	}
	return nil
}

// partOf returns as much of a key as the filter has.
func (f *filter) partOf(key keys.Key) keys.Key {
	if f.Prefix > 0 {
		return key[:min(keys.HeaderLen+f.Prefix, len(key))]
	}
	return key
}

func (f *filter) hashOf(key keys.Key) uint64 { return f.partOf(key).StableHash() }

func (f *filter) isBelow(key keys.Key) bool { return bytes.Compare(f.highest, key.Columns()) < 0 }

// denies reports whether a filter, which may be nil, shows that a key has no row.
func (f *filter) denies(key keys.Key) bool {
	return f != nil && f.lacksOlder(key) && (f.isBelow(key) || !f.mayHave(key))
}

// lack reports whether a key is known to have no row.
func (s *filters) lack(key keys.Key) bool { return s.find(FilterID{Table: key.Table()}).denies(key) }

// lackPrefix reports whether it is known that no row's key begins with some bytes.
func (s *filters) lackPrefix(prefix keys.Key) bool {
	return s.find(FilterID{prefix.Table(), len(prefix.Columns())}).denies(prefix)
}

// warm asks for what a look-up will read, or else add, which for a whole key is only the last layer.
func (s *filters) warm(key keys.Key, toAdd bool, lines *prefetch.Queue) {
	for _, f := range s.of(key.Table()) {
		hash, first := f.hashOf(key), 0
		if toAdd && f.Prefix == 0 {
			first = max(len(f.layers)-1, 0)
		}
		for i := first; i < len(f.layers); i++ {
			prefetch.Add(lines, f.layers[i].block(hash))
		}
	}
}

// add puts a key in its table's filters. A whole key that is likely to be new is not looked for first.
func (s *filters) add(key keys.Key, likelyNew bool) {
	for _, f := range s.of(key.Table()) {
		if s.addTo(f, key, likelyNew) && likelyNew && (f.retired != nil || f.tooMany) && f.inLast%doubtOneIn == 0 {
			s.judge(f, key)
		}
	}
}

// judge gives up a filter whose outlines cover nearly all new keys. A small one is judged sooner.
func (s *filters) judge(f *filter, key keys.Key) {
	if !f.isIn(f.retired, key) && !(f.tooMany && f.isStored(key)) {
		f.doubts = max(f.doubts-doubtsForgiven, 0)
	} else if f.doubts++; f.doubts > min(maxDoubts, s.limit/blockBytes/doubtOneIn) {
		s.giveUp(f)
	}
}

// giveUp frees the memory of a filter that is of no more use. It reports false if the filter has been dropped.
func (s *filters) giveUp(f *filter) bool {
	if f.complete == keys.All {
		s.releaseLayers(f) // The highest key still serves, and a later scan may find that few rows are left.
		return true
	}
	s.drop(f)
	return false
}

// addTo reports false if the filter was full, and has been dropped.
func (s *filters) addTo(f *filter, key keys.Key, likelyNew bool) bool {
	if f.isBelow(key) {
		f.highest = append(f.highest[:0], key.Columns()...)
	}
	if f.layers == nil {
		return true
	}
	s.added++
	f.addedAt = s.added
	hash := f.hashOf(key)
	if likelyNew && f.Prefix == 0 || f.layerWith(key, hash) == nil {
		if f.inLast >= f.reviewAt && !s.review(f, key) {
			return s.giveUp(f)
		}
		l := f.last()
		l.add(hash)
		f.inLast++
		if l.outline != nil {
			l.outline.Add(f.partOf(key), s.maxRanges())
		}
	}
	return true
}

func (s *filters) dropAll(table keys.Table) {
	for _, f := range s.of(table) {
		s.drop(f)
	}
}

// drop leaves the table's list as it is, since a caller may be going through that.
func (s *filters) drop(f *filter) {
	s.releaseLayers(f)
	others := slices.DeleteFunc(slices.Clone(s.byTable[f.Table]), func(other *filter) bool { return other == f })
	if s.byTable[f.Table] = others; len(others) == 0 {
		delete(s.byTable, f.Table)
	}
	s.latest[uint8(f.Table)] = others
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
	first := s.newLayer(0, firstLayer)
	for first.blocks == nil && s.makeRoom(f, nil, false) {
		first = s.newLayer(0, firstLayer)
	}
	if first.blocks != nil {
		s.grow(f, first)
		s.byTable[id.Table] = append(s.byTable[id.Table], f)
		s.latest[uint8(id.Table)] = s.byTable[id.Table]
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

// ShowKeys adds the next page of a scan to a filter. With that page, it has been shown all of the buckets that have ended.
// Each page may have a timestamp of its own. It reports false if the filter is gone, and the scan in vain.
func (t *Table) ShowKeys(id FilterID, rows []recent.Row, at clock.Timestamp, ended keys.Set) bool {
	f := t.filterToShow(id, at)
	if f == nil {
		return false
	}
	for i := range rows {
		if !t.filters.addTo(f, rows[i].Key, true) {
			return false
		}
	}
	if f.complete = f.complete.Union(ended); f.complete == keys.All {
		t.filters.forgetStored(f)
	}
	return true
}

// filterToShow returns a filter that is about to be shown what the stores had at a timestamp, or nil if it is gone.
func (t *Table) filterToShow(id FilterID, at clock.Timestamp) *filter {
	f := t.filters.find(id)
	if f == nil {
		return nil
	}
	if at < f.since || at > t.through {
		t.filters.drop(f) // The stores may lack a key that no write has added.
		return nil
	}
	f.scannedAt, t.filledAt = max(f.scannedAt, at), max(t.filledAt, at)
	return f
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
