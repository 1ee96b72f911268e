// Package recent keeps the writes of the last moments in memory, for adjudicators and stores.
package recent

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/wire"
)

// Row is one version of a key.
type Row struct {
	Key keys.Key
	// Version is the timestamp of the commit that wrote it, or 0 if the key was never written.
	Version clock.Timestamp
	// Value is nil if the row is absent or deleted.
	Value []byte
	// Changed is what the commit changed, where that is known. It is not encoded.
	Changed keys.ColumnMask
}

// Fields implements wire.Value.
func (r *Row) Fields(c *wire.Codec) {
	r.Key.Fields(c)
	wire.Fixed(c, &r.Version)
	wire.Bytes(c, &r.Value)
}

// Partition is the keys of one table in one bucket.
type Partition uint64

// PartitionOf returns the partition of a table in a bucket.
func PartitionOf(bucket keys.Bucket, table keys.Table) Partition {
	return Partition(table)<<8 | Partition(bucket)
}

// Table returns the partition's.
func (p Partition) Table() keys.Table { return keys.Table(p >> 8) }

// Writes is an append-only set of row versions. It is dropped as a whole, never trimmed.
//
// It holds no pointers, so the collector does not walk it: millions of linked rows would cost 100 ms
// at p99. Nor is it ordered, which would tax every write for the sake of scans. Each record is on
// two chains instead, one by the hash of its key and one by its partition, and a scan walks the second.
//
// Versions of one key must be added in order. Those of different keys need not be.
type Writes struct {
	// arena holds the records. Offset 0 is unused, and ends a chain.
	arena []byte
	// slots is an open-addressed table, at most half full, of the top half of a hash and the offset
	// of the newest record that has it. A look-up costs one cache miss, where Go's map costs three.
	slots  []slot
	used   int
	tables map[keys.Table]*partitions
	// lately spares most writes the map.
	lately [16]struct {
		id         keys.Table
		partitions *partitions
	}
	// unlinked are the records that AddLater has left off their chains by hash, oldest first.
	unlinked []slot
	// usualBytes and usualSlots are what arena and slots grow to at least. So it is whoever adds that waits for the memory, and not New's caller.
	usualBytes, usualSlots int
	// lent says that a Row has been given out, which may point into arena for as long as its taker likes.
	lent atomic.Bool
}

type slot struct{ tag, at uint32 }

// partitions has each bucket's head of one table. Its pieces are made as they are needed, since a commit may write
// one row in each of a million tables and indexes.
type partitions [keys.Buckets / partitionsAtOnce]*[partitionsAtOnce]head

const partitionsAtOnce = 16

// head is a partition's newest record, and its highest version.
type head struct {
	at     uint32
	newest clock.Timestamp
}

func (s *partitions) head(bucket keys.Bucket) head {
	if part := s[bucket/partitionsAtOnce]; part != nil {
		return part[bucket%partitionsAtOnce]
	}
	return head{}
}

func (s *partitions) claim(bucket keys.Bucket) *head {
	part := &s[bucket/partitionsAtOnce]
	if *part == nil {
		*part = new([partitionsAtOnce]head)
	}
	return &(*part)[bucket%partitionsAtOnce]
}

// The layout of a record. The key and the value follow.
const (
	atVersion         = 0
	atPartitionNewest = 8 // the highest version in the partition so far
	atNextByHash      = 16
	atNextInPartition = 20
	atKeyLen          = 24
	atValueLen        = 28 // 0 for a deletion, or the length plus 1
	atChanged         = 32
	atNextUnlike      = 40 // the next by hash that changed other columns
	atKey             = 44
)

const (
	minSlots, maxUnlinked = 16, 256
	// A commit whose records take more than usualCommit has room made for it at once.
	usualCommit = 256 << 10
	// A set larger than this came from a bulk load, and says nothing about the next.
	maxUsualSize = 32 << 20
)

var le = binary.LittleEndian

// New returns an empty set, which will make room for about as much as like holds if that is not nil.
func New(like *Writes) *Writes {
	w := &Writes{arena: make([]byte, 1), slots: make([]slot, minSlots), tables: map[keys.Table]*partitions{}}
	if like != nil && like.Size() < maxUsualSize {
		w.usualBytes, w.usualSlots = like.Size()+like.Size()/8, 1<<bits.Len(uint(2*like.used+like.used/4))
	}
	return w
}

// Inherit gives an empty set the memory of one that will not be used again, if that is of about the right size and no Row points into it.
// A busy adjudicator's sets would otherwise be a third of its node's garbage.
func (w *Writes) Inherit(old *Writes) {
	if size := cap(old.arena); !old.lent.Load() && w.usualBytes/9*8 <= size && size <= 2*w.usualBytes {
		poison.Bytes(old.arena[1:])
		w.arena = old.arena[:1]
	}
	if w.usualSlots <= len(old.slots) && len(old.slots) <= 2*w.usualSlots {
		w.slots = old.slots
		clear(w.slots)
	}
	old.arena, old.slots = nil, nil
}

// Size returns the bytes that the records take.
func (w *Writes) Size() int { return len(w.arena) - 1 }

// slot returns the slot that has a tag, or the empty one where it belongs.
func (w *Writes) slot(tag uint32) *slot {
	for i, mask := tag, uint32(len(w.slots)-1); ; i++ {
		if s := &w.slots[i&mask]; s.at == 0 || s.tag == tag {
			return s
		}
	}
}

// Warm reads what look-ups of the hashes will. Its loops have no branch that depends on what they
// read, so the processor waits for many cache misses at once.
func (w *Writes) Warm(hashes []uint64) {
	mask, sum := uint32(len(w.slots)-1), uint32(0)
	for _, hash := range hashes {
		sum += w.slots[uint32(hash>>32)&mask].at
	}
	for _, hash := range hashes {
		s := w.slots[uint32(hash>>32)&mask]
		if s.tag != uint32(hash>>32) {
			s.at = 0
		}
		sum += uint32(w.arena[s.at]) + uint32(w.arena[min(int(s.at)+atKey+keys.HeaderLen, len(w.arena)-1)])
	}
	runtime.KeepAlive(sum) // The compiler would otherwise drop the reads.
}

// Expect makes room for a large commit. All later ones would otherwise wait while it is copied several times.
func (w *Writes) Expect(writes []keys.Write) {
	count, bytes := len(writes), 0
	for i := range writes {
		bytes += len(writes[i].Key) + len(writes[i].Value)
	}
	w.Reserve(count, bytes)
}

// Reserve is Expect for so many writes, whose keys and values have so many bytes.
func (w *Writes) Reserve(count, bytes int) {
	if bytes += count * atKey; bytes <= usualCommit {
		return
	}
	if 2*(w.used+count) >= len(w.slots) {
		w.resize(1 << bits.Len(uint(2*(w.used+count))))
	}
	w.arena = wire.Grow(w.arena, bytes)
}

func (w *Writes) resize(slots int) {
	old := w.slots
	w.slots = make([]slot, slots)
	for _, s := range old {
		if s.at != 0 {
			*w.slot(s.tag) = s
		}
	}
}

// Add copies in a version of the key, whose hash the caller has at hand.
func (w *Writes) Add(key keys.Key, hash uint64, version clock.Timestamp, value []byte) {
	w.AddChange(key, hash, version, value, keys.Whole)
}

// AddChange is Add for a version of which it is known what it changed.
func (w *Writes) AddChange(key keys.Key, hash uint64, version clock.Timestamp, value []byte, changed keys.ColumnMask) {
	w.Settle()
	w.link(slot{uint32(hash >> 32), w.appendRecord(key, version, value, changed)})
}

// AddLater is AddChange, but leaves the chain by hash to the next Settle, or to the next look-up of a key, which so changes the set.
func (w *Writes) AddLater(key keys.Key, hash uint64, version clock.Timestamp, value []byte, changed keys.ColumnMask) {
	if w.unlinked = append(w.unlinked, slot{uint32(hash >> 32), w.appendRecord(key, version, value, changed)}); len(w.unlinked) == maxUnlinked {
		w.linkAll()
	}
}

// Settle completes what AddLater has begun.
func (w *Writes) Settle() {
	if len(w.unlinked) > 0 {
		w.linkAll()
	}
}

// linkAll first takes all the cache misses at once: those of the slots, and then those of the keys' last records.
func (w *Writes) linkAll() {
	mask := uint32(len(w.slots) - 1)
	for _, s := range w.unlinked {
		prefetch.Line(&w.slots[s.tag&mask])
	}
	for _, s := range w.unlinked {
		if last := w.slots[s.tag&mask]; last.tag == s.tag && last.at != 0 {
			prefetch.Line(&w.arena[last.at+atChanged])
		}
	}
	for _, s := range w.unlinked {
		w.link(s)
	}
	w.unlinked = w.unlinked[:0]
}

// link puts a record on the chain of its hash.
func (w *Writes) link(added slot) {
	if 2*w.used >= len(w.slots) {
		w.resize(max(2*len(w.slots), w.usualSlots))
	}
	s, record := w.slot(added.tag), w.arena[added.at:]
	if s.at == 0 {
		w.used++
	}
	le.PutUint32(record[atNextByHash:], s.at)
	if changed := le.Uint64(record[atChanged:]); keys.ColumnMask(changed) != keys.Whole {
		unlike := s.at
		if unlike != 0 && le.Uint64(w.arena[unlike+atChanged:]) == changed {
			unlike = le.Uint32(w.arena[unlike+atNextUnlike:])
		}
		le.PutUint32(record[atNextUnlike:], unlike)
	}
	*s = added
}

// appendRecord puts one on the chain of its partition, and returns its offset.
func (w *Writes) appendRecord(key keys.Key, version clock.Timestamp, value []byte, changed keys.ColumnMask) uint32 {
	at, size := len(w.arena), atKey+len(key)+len(value)
	if cap(w.arena)-at < size {
		more := size
		if at < maxUsualSize/2 {
			more += at // append would copy a large commit's rows five times over.
		}
		w.arena = slices.Grow(w.arena, max(more, w.usualBytes-at))
	}
	w.arena = w.arena[:at+size]
	record, partition := w.arena[at:], w.partitionsOf(key.Table()).claim(key.Bucket())
	header := (*[atKey]byte)(record)
	*header, partition.newest = [atKey]byte{}, max(partition.newest, version)
	le.PutUint64(header[atVersion:], uint64(version))
	le.PutUint64(header[atPartitionNewest:], uint64(partition.newest))
	le.PutUint32(header[atNextInPartition:], partition.at)
	le.PutUint32(header[atKeyLen:], uint32(len(key)))
	le.PutUint64(header[atChanged:], uint64(changed))
	if copy(record[atKey:], key); value != nil {
		le.PutUint32(header[atValueLen:], uint32(len(value))+1)
		copy(record[atKey+len(key):], value)
	}
	partition.at = uint32(at)
	return partition.at
}

// partitionsOf makes those of a table if need be.
func (w *Writes) partitionsOf(id keys.Table) *partitions {
	lately := &w.lately[(int(id)+5*id.Place())%len(w.lately)]
	if lately.partitions == nil || lately.id != id {
		if w.tables[id] == nil {
			w.tables[id] = new(partitions)
		}
		lately.id, lately.partitions = id, w.tables[id]
	}
	return lately.partitions
}

func (w *Writes) partitionNewest(at uint32) clock.Timestamp {
	if at == 0 {
		return 0
	}
	return clock.Timestamp(le.Uint64(w.arena[at+atPartitionNewest:]))
}

func (w *Writes) row(at uint32) Row {
	record := w.arena[at:]
	keyEnd := atKey + le.Uint32(record[atKeyLen:])
	row := Row{Key: record[atKey:keyEnd:keyEnd], Version: clock.Timestamp(le.Uint64(record[atVersion:]))}
	row.Changed = keys.ColumnMask(le.Uint64(record[atChanged:]))
	if n := le.Uint32(record[atValueLen:]); n > 0 {
		row.Value = record[keyEnd : keyEnd+n-1 : keyEnd+n-1]
	}
	return row
}

// lend comes before a Row is given out. Several readers may call it at once.
func (w *Writes) lend(row Row) Row {
	if !w.lent.Load() {
		w.lent.Store(true)
	}
	return row
}

// Get returns the key's newest version that is not above upTo.
func (w *Writes) Get(key keys.Key, hash uint64, upTo clock.Timestamp) (Row, bool) {
	w.Settle()
	for at := w.slot(uint32(hash >> 32)).at; at != 0; at = le.Uint32(w.arena[at+atNextByHash:]) {
		if row := w.row(at); row.Version <= upTo && bytes.Equal(row.Key, key) {
			return w.lend(row), true
		}
	}
	return Row{}, false
}

// Changes yields what the key's versions above after have changed. A hot row's versions mostly change
// the same columns, and such a run takes one step.
func (w *Writes) Changes(key keys.Key, hash uint64, after clock.Timestamp) iter.Seq[keys.ColumnMask] {
	return func(yield func(keys.ColumnMask) bool) {
		w.Settle()
		for at := w.slot(uint32(hash >> 32)).at; at != 0; {
			row, next := w.row(at), uint32(atNextByHash)
			if bytes.Equal(row.Key, key) {
				if row.Version <= after || !yield(row.Changed) {
					return
				}
				if row.Changed != keys.Whole {
					next = atNextUnlike
				}
			}
			at = le.Uint32(w.arena[at+next:])
		}
	}
}

// InSpan yields every version in (after, upTo] of the span's keys in the buckets, unordered.
func (w *Writes) InSpan(span keys.Span, buckets keys.Set, after, upTo clock.Timestamp) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		table := w.tables[span.Table]
		if table == nil {
			return
		}
		for bucket := range buckets.Each() {
			for at := table.head(bucket).at; w.partitionNewest(at) > after; at = le.Uint32(w.arena[at+atNextInPartition:]) {
				if row := w.row(at); after < row.Version && row.Version <= upTo && span.Contains(row.Key) && !yield(w.lend(row)) {
					return
				}
			}
		}
	}
}

// All yields every version, in the order in which they were added.
func (w *Writes) All() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for at := 1; at < len(w.arena); {
			row := w.row(uint32(at))
			if at += atKey + len(row.Key) + len(row.Value); !yield(w.lend(row)) {
				return
			}
		}
	}
}

// Partitions yields each partition that has a write, with its highest version, in no fixed order.
func (w *Writes) Partitions() iter.Seq2[Partition, clock.Timestamp] {
	return func(yield func(Partition, clock.Timestamp) bool) {
		for id, table := range w.tables {
			for bucket := range keys.All.Each() {
				if partition := table.head(bucket); partition.at != 0 && !yield(PartitionOf(bucket, id), partition.newest) {
					return
				}
			}
		}
	}
}

// Newest sorts rows of one table by their columns, and keeps each key's highest version, with what
// all its versions changed.
func Newest(rows []Row) []Row {
	slices.SortFunc(rows, func(a, b Row) int {
		if order := bytes.Compare(a.Key.Columns(), b.Key.Columns()); order != 0 {
			return order
		}
		return int(min(max(b.Version-a.Version, -1), 1))
	})
	for i := len(rows) - 1; i > 0; i-- {
		if newer := &rows[i-1]; newer.Changed != keys.Whole && bytes.Equal(newer.Key, rows[i].Key) {
			newer.Changed = newer.Changed.Union(rows[i].Changed)
		}
	}
	return slices.CompactFunc(rows, func(a, b Row) bool { return bytes.Equal(a.Key, b.Key) })
}

// Search returns where some columns belong among rows of one table that are in order, and whether they are there.
func Search(rows []Row, columns []byte) (int, bool) {
	return slices.BinarySearchFunc(rows, columns, func(row Row, columns []byte) int {
		return bytes.Compare(row.Key.Columns(), columns)
	})
}

// Find returns a key's row among rows of its table that are in order.
func Find(rows []Row, key keys.Key) (Row, bool) {
	if at, found := Search(rows, key.Columns()); found {
		return rows[at], true
	}
	return Row{}, false
}
