package store

import (
	"cmp"
	"iter"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
)

// memtable is a layer's writes. There is no index to keep up, since most writes are never read from here.
// Any number of goroutines may read it while none adds.
//
// A feed has a write or two for each of some hundred partitions, which have left the processor's cache since the last. So the writes' marks
// first gather in their order of arrival, and go to their partitions when there are many, or when somebody reads.
type memtable struct {
	records records
	// arrivals are the marks that are in no partition yet, and unsettled says that there are any. Readers hold settling to move them.
	arrivals  []arrival
	unsettled atomic.Bool
	settling  sync.Mutex

	partitions map[recent.Partition]*partition
	// shortcuts spares most writes the map.
	shortcuts [shortcutTables * keys.Buckets]*partition
	// before is the previous layer's partitions, which say how much room to make. It is nil once this layer has ended.
	before map[recent.Partition]*partition
	size   int
	// count is that of its writes, and scanned that of the versions which scans have gone through.
	count   int
	scanned atomic.Int64
}

type arrival struct {
	mark
	table  keys.Table
	bucket keys.Bucket
}

const (
	shortcutTables = 8
	// maxArrivals bounds what a read may have to wait for, to about a quarter of a millisecond.
	maxArrivals = 16 << 10
	// latest asks for the record that lies so many ahead.
	recordsAhead = 8
	// A line of the processor's cache has marksAhead marks.
	marksAhead = 64 / markSize
)

func newMemtable() *memtable { return &memtable{partitions: map[recent.Partition]*partition{}} }

// successor returns an empty one for the next layer. Nothing may be added any more.
func (m *memtable) successor() *memtable {
	m.settle()
	next := newMemtable()
	m.settling.Lock()
	next.arrivals, m.arrivals = m.arrivals, nil
	m.settling.Unlock()
	// A larger one came from a single commit, and says nothing about the next.
	if m.before = nil; m.size < (mostLong+1)*layerBytes {
		next.before = m.partitions
	}
	return next
}

// Size returns the bytes that the writes take.
func (m *memtable) Size() int { return m.size }

// burdensScans reports whether scans have spent about as much on it as a merge would. It is for the one who adds.
func (m *memtable) burdensScans() bool { return m.scanned.Load() > int64(m.count) }

// add copies in a version of a key, which is not older than any other.
func (m *memtable) add(key keys.Key, version clock.Timestamp, value []byte) {
	if len(m.arrivals) == 0 {
		m.unsettled.Store(true)
	}
	// Each field is stored by itself: a struct that is put together first must be read back before the processor can forward it.
	m.arrivals = append(m.arrivals, arrival{})
	a := &m.arrivals[len(m.arrivals)-1]
	a.mark, a.table, a.bucket = markOf(key), key.Table(), key.Bucket()
	a.at = m.records.add(key, version, value)
	m.count++
	m.size += recordOverhead + len(key) + len(value) + markSize
	if len(m.arrivals) == maxArrivals {
		m.settle()
	}
}

// settle puts every write in its partition. Until the next add, no partition then gets another.
func (m *memtable) settle() {
	if !m.unsettled.Load() {
		return
	}
	m.settling.Lock()
	defer m.settling.Unlock()
	for i := range m.arrivals {
		a := &m.arrivals[i]
		p := m.shortcuts[shortcutFor(a.bucket, a.table)]
		if p == nil || p.id != recent.PartitionOf(a.bucket, a.table) {
			p = m.partitionFor(a.bucket, a.table)
		}
		if len(p.marks) == cap(p.marks) {
			p.grow()
		}
		// The processor foresees only a few streams of writes, and here are hundreds.
		if p.marks = append(p.marks, a.mark); len(p.marks)+marksAhead < cap(p.marks) {
			prefetch.Line(&p.marks[:cap(p.marks)][len(p.marks)+marksAhead])
		}
	}
	m.arrivals = m.arrivals[:0]
	m.unsettled.Store(false)
}

func shortcutFor(bucket keys.Bucket, table keys.Table) uint {
	return uint(int(table)+5*table.Place())%shortcutTables*keys.Buckets + uint(bucket)
}

// partitionFor finds or makes one, and gives it its shortcut.
func (m *memtable) partitionFor(bucket keys.Bucket, table keys.Table) *partition {
	id := recent.PartitionOf(bucket, table)
	p := m.partitions[id]
	if p == nil {
		p = newPartition(id, &m.records, m.before[id])
		m.partitions[id] = p
	}
	m.shortcuts[shortcutFor(bucket, table)] = p
	return p
}

// written yields the partitions that have any write.
func (m *memtable) written() iter.Seq[recent.Partition] {
	m.settle()
	return maps.Keys(m.partitions)
}

// get returns the key's newest version that is not above upTo.
func (m *memtable) get(key keys.Key, upTo clock.Timestamp) (recent.Row, bool) {
	m.settle()
	if p := m.partitions[recent.PartitionOf(key.Bucket(), key.Table())]; p != nil {
		return p.get(key, upTo)
	}
	return recent.Row{}, false
}

// appendSpan appends versions of a span's keys in a bucket, in no order. The newest of each that is not above upTo is among them.
func (m *memtable) appendSpan(rows []recent.Row, span keys.Span, bucket keys.Bucket, upTo clock.Timestamp) []recent.Row {
	m.settle()
	if p := m.partitions[recent.PartitionOf(bucket, span.Table)]; p != nil {
		var versions int
		if rows, versions = p.appendSpan(rows, span, upTo); versions > 0 {
			m.scanned.Add(int64(versions))
		}
	}
	return rows
}

// endOfFirst is that of a span's partition.
func (m *memtable) endOfFirst(versions int, span keys.Span, bucket keys.Bucket) []byte {
	m.settle()
	if p := m.partitions[recent.PartitionOf(bucket, span.Table)]; p != nil {
		return p.endOfFirst(versions, span)
	}
	return nil
}

// latest yields the newest version of every key, in the order of whole keys. Nothing may be added any more.
func (m *memtable) latest() iter.Seq[record] {
	return func(yield func(record) bool) {
		m.settle()
		bucketFirst := func(p *partition) uint64 { return bits.RotateLeft64(uint64(p.id), -8) }
		var scratch []mark
		var newest []recordPlace
		for _, p := range slices.SortedFunc(maps.Values(m.partitions), func(a, b *partition) int { return cmp.Compare(bucketFirst(a), bucketFirst(b)) }) {
			p.mu.Lock()
			scratch, newest = p.sortTail(scratch), newest[:0]
			p.mu.Unlock()
			for i, mark := range p.marks {
				if i+1 == len(p.marks) || mark.high != p.marks[i+1].high || p.compare(mark, p.marks[i+1]) != 0 {
					newest = append(newest, mark.at)
				}
			}
			for i := -recordsAhead; i < len(newest); i++ {
				if i+recordsAhead < len(newest) {
					m.records.prefetch(newest[i+recordsAhead])
				}
				if i >= 0 && !yield(m.records.from(newest[i])) {
					return
				}
			}
		}
	}
}
