package recent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"tidewater/internal/base/keys"
)

// sortable stands for a record while its partition is sorted, so that most comparisons need not look at it.
type sortable struct {
	// prefix has the first bytes of the key's columns.
	prefix [2]uint64
	at     uint32
	// partition is the rank of its bucket and table.
	partition uint32
}

// Latest yields the newest version of every key, in the order of whole keys.
//
// It reads the records as they lie, since every step along a chain would be a cache miss.
func (w *Writes) Latest() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		all, spare, ends := w.byPartition()
		start := uint32(0)
		for _, end := range ends {
			partition := all[start:end]
			w.sort(partition, spare)
			for i, s := range partition {
				row := w.row(s.at)
				older := i > 0 && s.prefix == partition[i-1].prefix && bytes.Equal(row.Key, w.key(partition[i-1].at))
				if !older && !yield(row) {
					return
				}
			}
			start = end
		}
	}
}

// sort orders records of one partition. It deals them out by the first bits in which their prefixes differ, since
// every other comparison of random keys is a branch that the processor guesses wrong.
func (w *Writes) sort(records, spare []sortable) {
	const few, maxBits = 6, 8
	if len(records) <= few {
		slices.SortFunc(records, w.compare)
		return
	}
	var differ [2]uint64
	for _, r := range records {
		differ[0] |= r.prefix[0] ^ records[0].prefix[0]
		differ[1] |= r.prefix[1] ^ records[0].prefix[1]
	}
	word := slices.IndexFunc(differ[:], func(d uint64) bool { return d != 0 })
	if word < 0 {
		slices.SortFunc(records, w.compare)
		return
	}
	width := min(bits.Len(uint(len(records))), maxBits)
	same := bits.LeadingZeros64(differ[word])
	digit := func(r *sortable) uint8 { return uint8(r.prefix[word] << same >> (64 - width)) }

	var ends [1 << maxBits]uint32
	for i := range records {
		ends[digit(&records[i])]++
	}
	toStarts(ends[:1<<width])
	for i := range records {
		end := &ends[digit(&records[i])]
		spare[*end] = records[i]
		*end++
	}
	copy(records, spare)
	start := uint32(0)
	for _, end := range ends[:1<<width] {
		if end-start > 1 {
			w.sort(records[start:end], spare)
		}
		start = end
	}
}

// toStarts turns the sizes of groups into their starts. Each moves on to its group's end as that is filled.
func toStarts(sizes []uint32) {
	total := uint32(0)
	for i, size := range sizes {
		sizes[i], total = total, total+size
	}
}

// compare orders the records of a partition by key, and a key's newest first.
func (w *Writes) compare(a, b sortable) int {
	if a.prefix[0] != b.prefix[0] {
		return cmp.Compare(a.prefix[0], b.prefix[0])
	}
	if a.prefix[1] != b.prefix[1] {
		return cmp.Compare(a.prefix[1], b.prefix[1])
	}
	return cmp.Or(bytes.Compare(w.key(a.at), w.key(b.at)), cmp.Compare(b.at, a.at))
}

// byPartition returns the records that may be their keys' newest, partition by partition, as much room again, and where
// each partition ends.
func (w *Writes) byPartition() (sorted, spare []sortable, ends []uint32) {
	tables := slices.Sorted(maps.Keys(w.tables))
	replaced := w.replaced()
	found := make([]sortable, 0, w.used)
	ends = make([]uint32, keys.Buckets*len(tables))
	for at := range w.records() {
		if replaced.has(at) {
			continue
		}
		key := w.key(at)
		rank, _ := slices.BinarySearch(tables, key.Table())
		var prefix [16]byte
		copy(prefix[:], key.Columns())
		s := sortable{at: at, partition: uint32(int(key.Bucket())*len(tables) + rank)}
		s.prefix = [2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])}
		found = append(found, s)
		ends[s.partition]++
	}
	toStarts(ends)
	sorted = make([]sortable, len(found))
	for _, s := range found {
		sorted[ends[s.partition]] = s
		ends[s.partition]++
	}
	return sorted, found, ends
}

// recordSet has a bit for each record. No two begin within atKey bytes of each other.
type recordSet []uint64

func (s recordSet) add(at uint32)      { s[at/atKey/64] |= 1 << (at / atKey % 64) }
func (s recordSet) has(at uint32) bool { return s[at/atKey/64]&(1<<(at/atKey%64)) != 0 }

// replaced returns nearly all records that have a newer version. It misses one only if another key with the same
// hash was written between the two.
func (w *Writes) replaced() recordSet {
	set := make(recordSet, len(w.arena)/atKey/64+1)
	for at := range w.records() {
		if before := le.Uint32(w.arena[at+atNextByHash:]); before != 0 && bytes.Equal(w.key(before), w.key(at)) {
			set.add(before)
		}
	}
	return set
}

// records yields the offsets of all records, oldest first.
func (w *Writes) records() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for at := uint32(1); int(at) < len(w.arena) && yield(at); {
			at += atKey + le.Uint32(w.arena[at+atKeyLen:]) + max(le.Uint32(w.arena[at+atValueLen:]), 1) - 1
		}
	}
}

func (w *Writes) key(at uint32) keys.Key {
	return w.arena[at+atKey:][:le.Uint32(w.arena[at+atKeyLen:])]
}
