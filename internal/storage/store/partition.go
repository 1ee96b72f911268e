package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

const (
	// A record is its version, its key's length, its value's length plus 1 or else 0, the key and the value.
	recordHeader = 16
	markSize     = 16
	// Sorting a mark into place costs about as much as looking at sortCost of them.
	sortCost = 8
	// Fewer than leastRadix marks are sorted by comparing them.
	leastRadix = 12
	radixBits  = 9
)

var le = binary.LittleEndian

// partition is a memtable's writes to one table in one bucket. They lie together, so that sorting them stays within the processor's cache.
type partition struct {
	id      recent.Partition
	records []byte
	// marks has one for each record. Those before sorted are in the order of their keys and then their versions,
	// and the tail is in the order of arrival.
	marks []mark

	// mu is for readers, since one of them sorts the tail once they have spent as much on looking through it.
	mu             sync.Mutex
	sorted, looked int
	// warmed keeps the compiler from dropping warm's reads.
	warmed byte
}

// mark is the first 12 bytes of a key's columns, which decide most comparisons, and the offset of its record.
type mark struct {
	high    uint64
	low, at uint32
}

func markOf(columns []byte) mark {
	if len(columns) >= 12 {
		return mark{high: binary.BigEndian.Uint64(columns), low: binary.BigEndian.Uint32(columns[8:])}
	}
	var m mark
	for i, b := range columns {
		if i < 8 {
			m.high |= uint64(b) << (56 - 8*i)
		} else {
			m.low |= uint32(b) << (88 - 8*i)
		}
	}
	return m
}

// compare returns the order of two marks' keys, or 0 if they do not show it.
func (m mark) compare(other mark) int {
	if m.high != other.high {
		return cmp.Compare(m.high, other.high)
	}
	return cmp.Compare(m.low, other.low)
}

func newPartition(id recent.Partition, like *partition) *partition {
	p := &partition{id: id}
	if like != nil {
		p.records, p.marks = make([]byte, 0, len(like.records)*5/4), make([]mark, 0, len(like.marks)*5/4)
	}
	return p
}

func appendRecord(records []byte, key keys.Key, version clock.Timestamp, value []byte) []byte {
	lengths := uint64(len(key))
	if value != nil {
		lengths |= uint64(len(value)+1) << 32
	}
	return append(append(le.AppendUint64(le.AppendUint64(records, uint64(version)), lengths), key...), value...)
}

// firstRecord returns the first of some records, and its key.
func firstRecord(records []byte) (record []byte, key keys.Key) {
	keyEnd, valueLength := recordHeader+le.Uint32(records[8:]), max(le.Uint32(records[12:]), 1)-1
	return records[:keyEnd+valueLength], records[recordHeader:keyEnd]
}

func (p *partition) add(record []byte, key keys.Key) {
	if cap(p.records)-len(p.records) < len(record) {
		p.records = wire.Grow(p.records, len(record)+min(len(p.records), max(layerBytes, len(p.records)/4)))
	}
	m := markOf(key.Columns())
	m.at = uint32(len(p.records))
	p.marks, p.records = append(p.marks, m), append(p.records, record...)
}

func (p *partition) version(m mark) clock.Timestamp {
	return clock.Timestamp(le.Uint64(p.records[m.at:]))
}

func (p *partition) columns(m mark) []byte {
	record := p.records[m.at:]
	return record[recordHeader+keys.HeaderLen : recordHeader+le.Uint32(record[8:])]
}

func (p *partition) row(m mark) recent.Row {
	record := p.records[m.at:]
	end := recordHeader + le.Uint32(record[8:])
	row := recent.Row{Key: record[recordHeader:end:end], Version: p.version(m)}
	if n := le.Uint32(record[12:]); n > 0 {
		row.Value = record[end : end+n-1 : end+n-1]
	}
	return row
}

func (p *partition) compare(a, b mark) int {
	if order := a.compare(b); order != 0 {
		return order
	}
	return bytes.Compare(p.columns(a), p.columns(b))
}

// compareTo compares a record's key with some columns, whose mark is wanted.
func (p *partition) compareTo(m, wanted mark, columns []byte) int {
	if order := m.compare(wanted); order != 0 {
		return order
	}
	return bytes.Compare(p.columns(m), columns)
}

// split returns the sorted marks and the tail, to a reader that holds mu.
func (p *partition) split() (sorted, tail []mark) {
	unsorted := len(p.marks) - p.sorted
	if p.looked += unsorted; unsorted > leastRadix && p.looked > p.sorted+sortCost*unsorted {
		p.sortTail(nil)
	}
	return p.marks[:p.sorted], p.marks[p.sorted:]
}

func (p *partition) get(key keys.Key, upTo clock.Timestamp) (recent.Row, bool) {
	columns := key.Columns()
	wanted := markOf(columns)
	p.mu.Lock()
	defer p.mu.Unlock()
	sorted, tail := p.split()
	for _, m := range slices.Backward(tail) {
		if m.high == wanted.high && p.compareTo(m, wanted, columns) == 0 && p.version(m) <= upTo {
			return p.row(m), true
		}
	}
	after := sort.Search(len(sorted), func(i int) bool {
		order := p.compareTo(sorted[i], wanted, columns)
		return order > 0 || order == 0 && p.version(sorted[i]) > upTo
	})
	if after > 0 && p.compareTo(sorted[after-1], wanted, columns) == 0 {
		return p.row(sorted[after-1]), true
	}
	return recent.Row{}, false
}

func (p *partition) appendSpan(rows []recent.Row, span keys.Span, upTo clock.Timestamp) []recent.Row {
	start, end := markOf(span.Start), markOf(span.End)
	if len(span.End) == 0 {
		end.high = ^uint64(0)
	}
	belowEnd := func(m mark) bool { return len(span.End) == 0 || p.compareTo(m, end, span.End) < 0 }
	p.mu.Lock()
	defer p.mu.Unlock()
	sorted, tail := p.split()
	first := sort.Search(len(sorted), func(i int) bool { return p.compareTo(sorted[i], start, span.Start) >= 0 })
	for i := first; i < len(sorted) && belowEnd(sorted[i]); i++ {
		overridden := i+1 < len(sorted) && p.compare(sorted[i], sorted[i+1]) == 0 && p.version(sorted[i+1]) <= upTo
		if !overridden && p.version(sorted[i]) <= upTo {
			rows = append(rows, p.row(sorted[i]))
		}
	}
	for _, m := range tail {
		if m.high-start.high <= end.high-start.high && p.compareTo(m, start, span.Start) >= 0 && belowEnd(m) && p.version(m) <= upTo {
			rows = append(rows, p.row(m))
		}
	}
	return rows
}

// warm reads the records in the order in which they lie, which the processor can foresee. In key order each would be a cache miss.
func (p *partition) warm() {
	const line = 64
	var sum byte
	for at := 0; at < len(p.records); at += line {
		sum += p.records[at]
	}
	p.warmed = sum
}

// sortTail makes all marks sorted. It returns scratch, which it may have enlarged.
func (p *partition) sortTail(scratch []mark) []mark {
	tail := p.marks[p.sorted:]
	scratch = slices.Grow(scratch[:0], len(tail))[:len(tail)]
	p.sort(tail, scratch)
	copy(scratch, tail)
	for end, left := p.sorted, len(tail); left > 0; left-- {
		m := scratch[left-1]
		place := sort.Search(end, func(i int) bool { return p.compare(p.marks[i], m) > 0 })
		copy(p.marks[place+left:], p.marks[place:end])
		p.marks[place+left-1], end = m, place
	}
	p.sorted, p.looked = len(p.marks), 0
	return scratch
}

// sort is a stable radix sort, by the highest bits in which the marks differ.
func (p *partition) sort(marks, scratch []mark) {
	var high, low uint64
	for _, m := range marks {
		high, low = high|(m.high^marks[0].high), low|uint64(m.low^marks[0].low)
	}
	if len(marks) < leastRadix || high|low == 0 {
		slices.SortStableFunc(marks, p.compare)
		return
	}
	width := min(bits.Len(uint(len(marks))), radixBits)
	shift := max(bits.Len64(cmp.Or(high, low))-width, 0)
	digit := func(m mark) uint64 {
		if high == 0 {
			m.high = uint64(m.low)
		}
		return m.high >> shift & (1<<width - 1)
	}
	var starts [1<<radixBits + 1]uint32
	for _, m := range marks {
		starts[digit(m)+1]++
	}
	for d := range 1 << width {
		starts[d+1] += starts[d]
	}
	for _, m := range scratch[:copy(scratch, marks)] {
		d := digit(m)
		marks[starts[d]] = m
		starts[d]++
	}
	from := uint32(0)
	for _, to := range starts[:1<<width] {
		if to-from > 1 {
			p.sort(marks[from:to], scratch)
		}
		from = to
	}
}
