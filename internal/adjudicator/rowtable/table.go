// Package rowtable keeps the newest values of rows in memory, for an adjudicator and its heirs.
//
// A Table is shown every write in order, so a row that it has once had stays exact at no cost. It is a cache all the same: it
// evicts, and for a key that it knows nothing of it says so. Bloom filters let it tell that most new keys have no row (filter.go),
// and directories let it answer short scans (spans.go).
//
// Rows lie in segments outside Go's heap, where the collector neither walks them nor doubles its goal for them. Segments
// form three queues, by which rows that are only written never push out those that are read (queues.go).
// Several threads may look up and warm keys at once, while nothing changes the Table.
package rowtable

import (
	"iter"
	"runtime"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
)

const (
	// MinBytes and MaxBytes bound the memory that a Table can be given.
	MinBytes, MaxBytes = 4 << 10, 512 << 30
	// The memory is divided so that records of smallRecord bytes, such as a number by a number, fill the segments and the index together.
	smallRecord, indexPerRecord = 40, 11
	// maxRowBytes is the most that a key and its value may take to be kept.
	maxRowBytes = 8 << 10
	// A commit of more than bulkWrites is a load, whose rows are kept while there is memory to spare.
	bulkWrites = 256
	// One of fewWrites has too few cache misses to take them together.
	fewWrites = 3
	// warmAtOnce is how many keys have their cache misses taken together.
	warmAtOnce = 128
)

// Table has some of the database's rows as of one timestamp.
type Table struct {
	// Invariant: each record is its key's state from the record's asOf up to through.
	through clock.Timestamp
	// Invariant: each key that was written above horizon has a record, unless the key is too long for any.
	horizon clock.Timestamp
	// Invariant: each record above filledAt was made by a write. So Rewind finds them all by the keys that were written.
	filledAt clock.Timestamp
	// breach is nil while the invariants hold (invariants.go).
	breach atomic.Pointer[error]

	index index
	segments
	// The padding keeps apart what the two halves of an Apply write.
	_       [64]byte
	filters filters
	_       [64]byte
	// forFilters has the keys that JoinHalves is to show them.
	forFilters  []keys.Key
	directories directories
	// voided are oldest first. The invariants hold of the records that are not void.
	voided []voided

	evicted uint64
	// recycled counts the segments that have been emptied (places.go).
	recycled keys.Place
	lines    prefetch.Queue
	hashes   []uint64
}

// New returns a table that will be shown every write above a timestamp, and takes at most so many bytes. It takes them as it fills.
func New(through clock.Timestamp, limit int) *Table {
	t := &Table{through: through, horizon: through, filledAt: through}
	t.memory = new(memory)
	runtime.AddCleanup(t, (*memory).releaseAll, t.memory)
	limit = min(max(limit, MinBytes), MaxBytes)
	forRows := limit - limit/8
	t.index = newIndex(t.memory, forRows/(smallRecord+indexPerRecord)*indexPerRecord)
	arena := take[byte](t.memory, forRows-t.index.lastBytes)
	if arena == nil {
		return New(through, limit/2) // The system has no address space for that much.
	}
	t.segments = newSegments(t.memory, arena, t.index.lastBytes/2)
	t.filters = filters{memory: t.memory, limit: limit / 8, byTable: map[keys.Table][]*filter{}}
	return t
}

// Close gives the memory back without waiting for the collector. Nothing may use the table afterwards.
func (t *Table) Close() { t.memory.releaseAll() }

// Through returns the timestamp as of which the table is exact.
func (t *Table) Through() clock.Timestamp { return t.through }

// Advance says that the table has been shown every write up to a timestamp.
func (t *Table) Advance(through clock.Timestamp) { t.through = max(t.through, through) }

// find returns a key's record and its place, or nil if it has none that may be believed.
func (t *Table) find(key keys.Key, hash uint64) (record, int) {
	r, place := t.locate(key, hash)
	if r == nil || !t.require(r.asOf() <= t.through, &errAhead) || !t.isSound() || t.isVoid(key, r.asOf()) {
		return nil, 0
	}
	return r, place
}

// findToChange is find for the writer. It removes a record that find would pass over, so that the key can be given another.
func (t *Table) findToChange(key keys.Key, hash uint64) (record, int) {
	r, place := t.locate(key, hash)
	if r != nil && (!t.require(r.asOf() <= t.through, &errAhead) || t.isVoid(key, r.asOf())) {
		t.remove(hash, place)
		return nil, 0
	}
	return r, place
}

// locate returns a key's record, even if that is void.
func (t *Table) locate(key keys.Key, hash uint64) (record, int) {
	slots, tag := t.index.part(hash).slots, tagOf(hash)
	for i, mask := tag, uint64(len(slots)-1); ; i++ {
		s := slots[i&mask]
		if s == 0 {
			return nil, 0
		}
		if s.tag() == tag && t.record(s.place()).hasKey(key) {
			return t.record(s.place()), s.place()
		}
	}
}

// Get returns a key's value, which is nil if it has no row, or false if that is not in memory. hash is the key's Hash.
// The value lasts until the table is next changed.
func (t *Table) Get(key keys.Key, hash uint64) (value []byte, known bool) {
	return t.GetAt(key, hash, 0)
}

// GetAt is Get for a key that may have a Place. If it had no record, its filter is asked first.
func (t *Table) GetAt(key keys.Key, hash uint64, hint keys.Place) (value []byte, known bool) {
	if hint == noRecord && t.lacks(key) {
		return nil, true
	}
	r, _ := t.find(key, hash)
	if r == nil {
		return nil, hint != noRecord && t.lacks(key)
	}
	r.use()
	return r.value(), r.kind() != opaque
}

// Peek is Get that counts as no use of the row.
func (t *Table) Peek(key keys.Key) (value []byte, known bool) {
	if r, _ := t.find(key, key.Hash()); r != nil {
		return r.value(), r.kind() != opaque
	}
	return nil, t.lacks(key)
}

// AsOf returns when a key was last written or filled, or 0 if it has no record, for a hint.
func (t *Table) AsOf(key keys.Key) clock.Timestamp {
	if r, _ := t.locate(key, key.Hash()); r != nil {
		return r.asOf()
	}
	return 0
}

// Horizon returns the least timestamp as of which Fill takes rows.
func (t *Table) Horizon() clock.Timestamp { return t.horizon }

func (t *Table) lacks(key keys.Key) bool { return t.isSound() && t.filters.lack(key) }

// Keeps reports whether it may help to Fill a key: it is not known to be one whose value the table leaves to the stores.
func (t *Table) Keeps(key keys.Key) bool {
	r, _ := t.find(key, key.Hash())
	return len(key) <= t.maxRow && (r == nil || r.kind() != opaque)
}

// Wants reports whether the table knows nothing of a key, and Keeps it.
func (t *Table) Wants(key keys.Key, hash uint64) bool {
	r, _ := t.find(key, hash)
	return r == nil && len(key) <= t.maxRow && !t.lacks(key)
}

// WarmInsert is Warm for what applying a write reads of its table's filters.
func (t *Table) WarmInsert(w *keys.Write, lines *prefetch.Queue) {
	if w.Op == keys.Insert {
		t.filters.warm(w.Key, true, lines)
	}
}

// Expect asks for what applying some writes will read, given the hashes of their keys. A transaction has seldom read the index entries that it adds.
func (t *Table) Expect(writes []keys.Write, hashes []uint64) {
	if len(writes) <= fewWrites {
		return
	}
	for i := range writes {
		if w := &writes[i]; w.Op != keys.Update {
			prefetch.Add(&t.lines, t.index.home(hashes[i]))
			t.WarmInsert(w, &t.lines)
		}
	}
	t.lines.Flush()
}

// Apply shows the table the next commit.
func (t *Table) Apply(writes []keys.Write, ts clock.Timestamp) { t.ApplyHashed(writes, nil, nil, ts) }

// ApplyHashed is Apply for a caller who may have the hashes of the keys, and the Places of the first few.
func (t *Table) ApplyHashed(writes []keys.Write, known []uint64, places []keys.Place, ts clock.Timestamp) {
	t.ApplyToFilters(writes)
	t.ApplyToRecords(writes, known, places, ts)
	t.JoinHalves()
}

// ApplyToFilters is one half of ApplyHashed. One thread may do it for some commits while another does ApplyToRecords. JoinHalves must follow.
func (t *Table) ApplyToFilters(writes []keys.Write) {
	for i := range writes {
		if w := &writes[i]; w.Op == keys.Insert && w.Value != nil {
			t.filters.add(w.Key, true)
		}
	}
}

// JoinHalves shows the filters the few writes of which only the records could tell that they matter.
func (t *Table) JoinHalves() {
	if len(t.forFilters) == 0 {
		return
	}
	for _, key := range t.forFilters {
		if table, dropped := key.DroppedTable(); dropped {
			t.filters.dropAll(table) // Its rows are left to be evicted, since its id is never used again.
		}
		t.filters.add(key, false)
	}
	t.forFilters = slices.Delete(t.forFilters, 0, len(t.forFilters))
}

// ApplyToRecords is the other half. The keys must last until JoinHalves.
func (t *Table) ApplyToRecords(writes []keys.Write, known []uint64, places []keys.Place, ts clock.Timestamp) {
	t.require(ts > t.through, &errTimeFalls)
	t.through = ts
	if len(writes) <= bulkWrites {
		for i := range writes {
			w, hash, hint := &writes[i], keys.HashAt(writes, known, i), keys.Place(0)
			if i < len(places) {
				hint = places[i]
			}
			switch {
			case t.applyQuickly(w, hash, hint):
			case w.Op == keys.Update:
				t.apply(w, hash, used)
			default:
				t.apply(w, hash, written)
			}
		}
		return
	}
	for ; len(writes) > 0; writes = writes[min(warmAtOnce, len(writes)):] {
		var room [warmAtOnce]uint64
		hashes := room[:min(warmAtOnce, len(writes))]
		for i := range hashes {
			hashes[i] = writes[i].Key.Hash()
		}
		t.Warm(hashes)
		for i, hash := range hashes {
			t.apply(&writes[i], hash, spare)
		}
	}
}

func (t *Table) apply(w *keys.Write, hash uint64, to queueID) {
	if table, dropped := w.Key.DroppedTable(); dropped {
		t.directories.drop(table)
		t.forFilters = append(t.forFilters, w.Key)
	}
	if t.directories.of(w.Key.Table()) != nil {
		if old, _ := t.find(w.Key, hash); old == nil || (old.kind() == absent) != (w.Value == nil) {
			t.relist(w.Key, w.Value != nil)
		}
	}
	if w.Key.Table() == keys.EndingTable {
		return // No store keeps it.
	}
	old, place := t.findToChange(w.Key, hash)
	existed := old != nil && old.kind() == present
	if w.Value != nil && !existed && w.Op != keys.Insert {
		t.forFilters = append(t.forFilters, w.Key)
	}
	kind, value := t.kindOf(w.Key, w.Value)
	if existed && kind == present && old.fits(len(value)) {
		old.set(t.through, kind, value)
		old.use()
		return
	}
	uses := uint8(0)
	if to == used {
		uses = usesOfOneVisit
	}
	if old != nil {
		if existed && kind == present && old.uses() > 0 {
			to, uses = used, max(uses, old.uses())
		}
		t.remove(hash, place)
	}
	t.insert(to, hash, recent.Row{Key: w.Key, Version: t.through, Value: w.Value}, uses)
}

// kindOf returns how a row is kept. Stores forget names with no write, so only a store can tell whether one is still there.
func (t *Table) kindOf(key keys.Key, value []byte) (kind, []byte) {
	switch {
	case value == nil:
		return absent, nil
	case len(key)+len(value) > t.maxRow || key.Table() == keys.NameTable:
		return opaque, nil
	}
	return present, value
}

// insert adds a record for a key that has none.
func (t *Table) insert(to queueID, hash uint64, row recent.Row, uses uint8) {
	if len(row.Key) > t.maxRow {
		return
	}
	if old, _ := t.locate(row.Key, hash); !t.require(old == nil, &errTwice) || !t.require(!t.isVoid(row.Key, row.Version), &errBornVoid) {
		return
	}
	kind, value := t.kindOf(row.Key, row.Value)
	size := recordSize(len(row.Key), len(value))
	t.makeRoom(to, size)
	if !t.index.makeRoom(hash) {
		t.horizon = max(t.horizon, row.Version)
		return
	}
	place := t.claim(to, size)
	r := t.record(place)
	r.begin(size, row.Key, uses)
	r.set(row.Version, kind, value)
	if t.index.add(hash, place); t.index.hasMoved() {
		t.lent = 0
	}
}

// insertQuickly is insert for a key that turns out to have no record, and whose record fits in its queue's last segment. It does nothing
// for any other, and reports false. The timestamp must not be below the horizon, so the record is not void.
func (t *Table) insertQuickly(to queueID, hash uint64, key keys.Key, value []byte, at clock.Timestamp) bool {
	kind, value := t.kindOf(key, value)
	size, p := recordSize(len(key), len(value)), t.index.part(hash)
	if len(key) > t.maxRow || t.index.count == t.index.limit || !t.fits(to, size) {
		return false
	}
	free := p.vacancy(hash)
	if free == nil {
		return false
	}
	place := t.extend(to, size)
	r := t.record(place)
	r.begin(size, key, 0)
	r.set(at, kind, value)
	if t.index.put(p, free, slotOf(hash, place)); t.index.hasMoved() {
		t.lent = 0
	}
	if to == written {
		prefetch.Ahead(t.arena, place) // Much other work comes between these.
	}
	return true
}

func (t *Table) remove(hash uint64, place int) {
	t.index.remove(hash, place)
	t.vacate(place)
}

// Rewind takes the table back to an earlier timestamp, given the keys that were written above it. It reports false if
// the table was begun or filled above that timestamp. It cannot find what came that way, and must then be dropped.
func (t *Table) Rewind(to clock.Timestamp, void iter.Seq[keys.Key]) bool {
	if to < t.filledAt {
		return false
	}
	t.voided = slices.DeleteFunc(t.voided, func(v voided) bool { return v.at > to })
	for key := range void {
		hash := key.Hash()
		if r, place := t.locate(key, hash); r != nil {
			t.remove(hash, place)
		}
		t.eachDirectory(key, func(_ record, hash uint64, place int, _ []byte) { t.remove(hash, place) })
	}
	for f := range t.filters.each() {
		f.since = min(f.since, to) // No write is left between the two.
	}
	t.through, t.horizon = to, to
	return t.isSound()
}

// Pages returns how many pages a walk of the table has.
func (t *Table) Pages() int { return len(t.all) }

// Page yields the rows of one page that are known as of a timestamp, the absent ones too. Rows move when others
// are evicted, so a walk that lets the table change between its pages may meet some twice, and others not at all.
func (t *Table) Page(page int, at clock.Timestamp) iter.Seq[recent.Row] {
	return func(yield func(recent.Row) bool) {
		for _, r := range records(t.content(page)) {
			known := r.kind() != opaque && r.key().Table() != directoryTable && r.asOf() <= at && at <= t.through && !t.isVoid(r.key(), r.asOf())
			if known && !yield(recent.Row{Key: r.key(), Version: r.asOf(), Value: r.value()}) {
				return
			}
		}
	}
}

// Usage is what a Table holds.
type Usage struct {
	Rows, Bytes, Filters int
	Evicted              uint64
}

// Usage returns what the table holds.
func (t *Table) Usage() Usage {
	return Usage{t.index.count, len(t.all)*t.segmentBytes + t.index.bytes + t.filters.bytes, t.filters.count, t.evicted}
}
