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
)

const (
	markBytes, markSize = 12, 16
	// Sorting a mark into place costs about as much as looking at sortCost of them.
	sortCost = 8
	// Fewer than leastRadix marks are sorted by comparing them.
	leastRadix = 12
	radixBits  = 9
)

// partition is a memtable's writes to one table in one bucket. Their marks lie together, so that sorting them stays within the processor's cache.
type partition struct {
	id      recent.Partition
	records *records
	// marks has one for each record. Those before sorted are in the order of their keys and then their versions,
	// and the tail is in the order of arrival.
	marks    []mark
	expected int

	// mu is for readers, since one of them sorts the tail once they have spent as much on looking through it.
	mu             sync.Mutex
	sorted, looked int
}

// mark is the first markBytes-1 bytes of a key's columns and then their length, up to markBytes, and the place of its record. That decides
// most comparisons, also of a hot row's versions with each other.
type mark struct {
	high uint64
	low  uint32
	at   recordPlace
}

// markOf returns a key's, without a place. A word that would reach beyond a short key is read from further back, where the header lies.
func markOf(key keys.Key) mark {
	columns := min(len(key)-keys.HeaderLen, markBytes)
	if len(key) < 8 {
		var padded [8]byte
		copy(padded[:], key.Columns())
		return mark{high: binary.BigEndian.Uint64(padded[:]), low: uint32(columns)}
	}
	lacksHigh, lacksLow := max(8-columns, 0), markBytes-columns
	return mark{
		high: binary.BigEndian.Uint64(key[keys.HeaderLen-lacksHigh:]) << uint(8*lacksHigh),
		low:  binary.BigEndian.Uint32(key[keys.HeaderLen+8-lacksLow:])<<uint(8*lacksLow)&^0xff | uint32(columns),
	}
}

// markFor is markOf for columns that have no header.
func markFor(columns []byte) mark {
	var key [keys.HeaderLen + markBytes]byte
	return markOf(key[:keys.HeaderLen+copy(key[keys.HeaderLen:], columns)])
}

// isWhole reports whether the mark has all of its key.
func (m mark) isWhole() bool { return byte(m.low) < markBytes }

// compare returns the order of two marks' keys, or 0 if they do not show it.
func (m mark) compare(other mark) int {
	if m.high != other.high {
		return cmp.Compare(m.high, other.high)
	}
	return cmp.Compare(m.low, other.low)
}

// newPartition makes room for only the first of the marks that it expects, and each bucket for another part of them.
// If all took theirs at once, commits would wait some milliseconds for that memory at the start of each layer.
func newPartition(id recent.Partition, records *records, like *partition) *partition {
	p := &partition{id: id, records: records}
	if like != nil {
		p.expected = len(like.marks) * 5 / 4
		p.marks = make([]mark, 0, p.expected*int(keys.Bucket(id)%32)/128)
	}
	return p
}

// grow makes room for another mark.
func (p *partition) grow() { p.marks = slices.Grow(p.marks, max(p.expected-len(p.marks), 1)) }

func (p *partition) version(m mark) clock.Timestamp {
	version, _ := parseValue(p.records.from(m.at).stored())
	return version
}

func (p *partition) columns(m mark) []byte { return p.records.from(m.at).key().Columns() }
func (p *partition) row(m mark) recent.Row { return p.records.from(m.at).row() }

func (p *partition) compare(a, b mark) int {
	if order := a.compare(b); order != 0 || a.isWhole() {
		return order
	}
	return bytes.Compare(p.columns(a), p.columns(b))
}

// compareTo compares a record's key with some columns, whose mark is wanted.
func (p *partition) compareTo(m, wanted mark, columns []byte) int {
	if order := m.compare(wanted); order != 0 || m.isWhole() {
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
	wanted := markOf(key)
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

// appendSpan also returns how many versions it has gone through.
func (p *partition) appendSpan(rows []recent.Row, span keys.Span, upTo clock.Timestamp) (_ []recent.Row, versions int) {
	start, end := markFor(span.Start), markFor(span.End)
	if len(span.End) == 0 {
		end.high = ^uint64(0)
	}
	belowEnd := func(m mark) bool { return len(span.End) == 0 || p.compareTo(m, end, span.End) < 0 }
	p.mu.Lock()
	defer p.mu.Unlock()
	sorted, tail := p.split()
	first := sort.Search(len(sorted), func(i int) bool { return p.compareTo(sorted[i], start, span.Start) >= 0 })
	for i := first; i < len(sorted) && belowEnd(sorted[i]); i++ {
		versions++
		overridden := i+1 < len(sorted) && p.compare(sorted[i], sorted[i+1]) == 0 && p.version(sorted[i+1]) <= upTo
		if !overridden && p.version(sorted[i]) <= upTo {
			rows = append(rows, p.row(sorted[i]))
		}
	}
	for _, m := range tail {
		if m.high-start.high <= end.high-start.high && p.compareTo(m, start, span.Start) >= 0 && belowEnd(m) && p.version(m) <= upTo {
			rows, versions = append(rows, p.row(m)), versions+1
		}
	}
	return rows, versions
}

// endOfFirst returns an End within a span, before which it has about so many versions, or nil if it has no more in all.
func (p *partition) endOfFirst(versions int, span keys.Span) []byte {
	if len(p.marks) <= versions {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sortTail(nil)
	start := markFor(span.Start)
	last := versions + sort.Search(len(p.marks), func(i int) bool { return p.compareTo(p.marks[i], start, span.Start) >= 0 })
	if last >= len(p.marks) {
		return nil
	}
	if end := successor(p.columns(p.marks[last])); len(span.End) == 0 || bytes.Compare(end, span.End) < 0 {
		return end
	}
	return nil
}

// sortTail makes all marks sorted. It returns scratch, which it may have enlarged.
func (p *partition) sortTail(scratch []mark) []mark {
	tail := p.marks[p.sorted:]
	scratch = slices.Grow(scratch[:0], len(tail))[:len(tail)]
	p.sort(tail, scratch)
	left := 0
	if p.sorted > 0 {
		left = copy(scratch, tail)
	}
	for end := p.sorted; left > 0; left-- {
		m := scratch[left-1]
		place := sort.Search(end, func(i int) bool { return p.compare(p.marks[i], m) > 0 })
		copy(p.marks[place+left:], p.marks[place:end])
		p.marks[place+left-1], end = m, place
	}
	p.sorted, p.looked = len(p.marks), 0
	return scratch
}

// sortFew is a stable insertion sort.
func (p *partition) sortFew(marks []mark) {
	for i := 1; i < len(marks); i++ {
		m, place := marks[i], i
		for ; place > 0 && (marks[place-1].high > m.high || marks[place-1].high == m.high && p.compare(marks[place-1], m) > 0); place-- {
			marks[place] = marks[place-1]
		}
		marks[place] = m
	}
}

// sort is a stable radix sort, by the highest bits in which the marks differ.
func (p *partition) sort(marks, scratch []mark) {
	if len(marks) < leastRadix {
		p.sortFew(marks)
		return
	}
	var high, low uint64
	for _, m := range marks {
		high, low = high|(m.high^marks[0].high), low|uint64(m.low^marks[0].low)
	}
	if high|low == 0 {
		if !marks[0].isWhole() {
			slices.SortStableFunc(marks, p.compare)
		}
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
