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
	"tidewater/internal/base/recent"
)

// memtable is a layer's writes. There is no index to keep up, since most writes are never read from here.
// Any number of goroutines may read it while none adds.
//
// A feed has a write or two for each of some hundred partitions, which have left the processor's cache since the last. So writes
// first gather in their order of arrival, and go to their partitions when there are many, or when somebody reads.
type memtable struct {
	// arrivals are the records that are in no partition yet, and unsettled says that there are any. Readers hold settling to move them.
	arrivals  []byte
	unsettled atomic.Bool
	settling  sync.Mutex

	partitions map[recent.Partition]*partition
	// shortcuts spares most writes the map.
	shortcuts [shortcutTables * keys.Buckets]*partition
	// before is the previous layer's partitions, which say how much room to make. It is nil once this layer has ended.
	before map[recent.Partition]*partition
	size   int
}

const (
	shortcutTables = 8
	// maxArrivals bounds what a read may have to wait for, to about half a millisecond.
	maxArrivals = 1 << 20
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
	if m.before = nil; m.size < 2*layerBytes {
		next.before = m.partitions
	}
	return next
}

// Size returns the bytes that the writes take.
func (m *memtable) Size() int { return m.size }

// add copies in a version of a key, which is not older than any other.
func (m *memtable) add(key keys.Key, version clock.Timestamp, value []byte) {
	before := len(m.arrivals)
	if before == 0 {
		m.unsettled.Store(true)
	}
	m.arrivals = appendRecord(m.arrivals, key, version, value)
	if m.size += len(m.arrivals) - before + markSize; len(m.arrivals) > maxArrivals {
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
	for rest := m.arrivals; len(rest) > 0; {
		record, key := firstRecord(rest)
		m.partitionFor(key).add(record, key)
		rest = rest[len(record):]
	}
	if m.arrivals = m.arrivals[:0]; cap(m.arrivals) > 2*maxArrivals {
		m.arrivals = nil
	}
	m.unsettled.Store(false)
}

func (m *memtable) partitionFor(key keys.Key) *partition {
	table := key.Table()
	id := recent.PartitionOf(key.Bucket(), table)
	shortcut := &m.shortcuts[(int(table)+5*table.Place())%shortcutTables*keys.Buckets+int(key.Bucket())]
	if *shortcut == nil || (*shortcut).id != id {
		if *shortcut = m.partitions[id]; *shortcut == nil {
			*shortcut = newPartition(id, m.before[id])
			m.partitions[id] = *shortcut
		}
	}
	return *shortcut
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
		return p.appendSpan(rows, span, upTo)
	}
	return rows
}

// latest yields the newest version of every key, in the order of whole keys. Nothing may be added any more.
func (m *memtable) latest() iter.Seq[recent.Row] {
	return func(yield func(recent.Row) bool) {
		m.settle()
		bucketFirst := func(p *partition) uint64 { return bits.RotateLeft64(uint64(p.id), -8) }
		var scratch []mark
		for _, p := range slices.SortedFunc(maps.Values(m.partitions), func(a, b *partition) int { return cmp.Compare(bucketFirst(a), bucketFirst(b)) }) {
			p.mu.Lock()
			p.warm()
			scratch = p.sortTail(scratch)
			p.mu.Unlock()
			for i, mark := range p.marks {
				if (i+1 == len(p.marks) || p.compare(mark, p.marks[i+1]) != 0) && !yield(p.row(mark)) {
					return
				}
			}
		}
	}
}
