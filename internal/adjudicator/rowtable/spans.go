package rowtable

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// The index has no order, so it cannot say which keys lie in a span. But nearly every scan of a short transaction fixes the
// leading columns of a key, and finds a few rows: an order's lines, a wallet's last posting. So the table keeps directories.
// Each lists the keys that begin with one prefix, or those of them that lie in one stretch. The rows have their own records.
// A directory is a record too, and is evicted like any other.

const (
	// MaxSpanRows is the most rows that the table gives a scan at once.
	MaxSpanRows = 128
	// A directory that passes maxListed keys keeps the MaxSpanRows that its scans begin with.
	maxListed = MaxSpanRows * 3 / 2
	// Neither a prefix nor the rest of a key may be longer than maxPart, since one byte gives a length.
	maxPart = 250
	// Each length that a table's prefixes have costs each of its inserts a look-up. A table has at most maxLengths,
	// and loses all its directories once they have cost maxUpkeep look-ups since one was last of use.
	maxLengths, maxUpkeep = 24, 64 << 10
	maxListedTables       = 1024
	// directoryTable is in the keys of directories, and of no row.
	directoryTable keys.Table = 0
)

// Span is a narrow span, all of whose keys have the first Fixed bytes of their columns in common.
type Span struct {
	keys.Span
	Fixed   int
	Reverse bool
}

// Listable reports whether the table can ever know the span.
func (s *Span) Listable() bool {
	return s.Narrow && 0 < s.Fixed && s.Fixed <= min(len(s.Start), maxPart) && s.Table >= keys.FirstUserTable &&
		max(len(s.Start), len(s.End)) <= s.Fixed+maxPart &&
		(len(s.End) > s.Fixed && bytes.HasPrefix(s.End, s.prefix()) || keys.IsPrefixEnd(s.End, s.prefix()))
}

func (s *Span) prefix() []byte { return s.Start[:s.Fixed:s.Fixed] }

// bounds returns the span's without the prefix. An empty one is no bound.
func (s *Span) bounds() (start, end []byte) {
	return s.Start[s.Fixed:], s.End[min(s.Fixed, len(s.End)):]
}

// directories is what the table knows of its directories, beside their records.
type directories struct {
	byTable map[keys.Table]*listedTable
	// some counts those tables by the low bits of their ids, which spares most other writes the map.
	some       [256]uint16
	generation uint64

	// These are the writer's.
	Cursor
	encodings []byte
}

// listedTable is a table that has directories.
type listedTable struct {
	// generation is in their keys in place of the table's id. So they are all given up at once, and left to be evicted.
	generation uint64
	// Invariant: lengths has that of each one's prefix.
	lengths []int
	upkeep  atomic.Int64
}

// directory is the decoded value of a record. Invariant: it lists exactly the keys in [start, end) that have rows. All are without the prefix.
type directory struct {
	// reverse says that its scans begin at the end.
	reverse    bool
	start, end []byte
	listed     [][]byte
}

func (d *directory) decode(value []byte) {
	next := func() (part []byte) {
		part, value = value[1:1+int(value[0])], value[1+int(value[0]):]
		return part
	}
	d.reverse, value = value[0] != 0, value[1:]
	for d.start, d.end, d.listed = next(), next(), d.listed[:0]; len(value) > 0; {
		d.listed = append(d.listed, next())
	}
}

func (d *directory) encode(dst []byte) []byte {
	add := func(part []byte) { dst = append(append(dst, byte(len(part))), part...) }
	if dst = append(dst, 0); d.reverse {
		dst[len(dst)-1] = 1
	}
	add(d.start)
	add(d.end)
	for _, rest := range d.listed {
		add(rest)
	}
	return dst
}

func (d *directory) search(rest []byte) (int, bool) {
	return slices.BinarySearchFunc(d.listed, rest, bytes.Compare)
}

func below(rest, end []byte) bool { return len(end) == 0 || bytes.Compare(rest, end) < 0 }

// trim keeps so many keys, which must be at least one and fewer than all.
func (d *directory) trim(count int) {
	if d.reverse {
		d.listed = slices.Delete(d.listed, 0, len(d.listed)-count)
		d.start = d.listed[0]
	} else {
		d.listed, d.end = d.listed[:count], d.listed[count]
	}
}

func (s *directories) of(table keys.Table) *listedTable {
	if s.some[uint8(table)] == 0 {
		return nil
	}
	return s.byTable[table]
}

func (l *listedTable) admits(length int) bool {
	return len(l.lengths) < maxLengths || slices.Contains(l.lengths, length)
}

// admit returns the table, which now has prefixes of a length, or nil if there is no room for that.
func (s *directories) admit(table keys.Table, length int) *listedTable {
	l := s.of(table)
	if l == nil {
		if s.byTable == nil || len(s.byTable) == maxListedTables {
			s.byTable, s.some = map[keys.Table]*listedTable{}, [256]uint16{}
		}
		s.generation++
		l = &listedTable{generation: s.generation}
		s.byTable[table] = l
		s.some[uint8(table)]++
	}
	if !l.admits(length) {
		return nil
	}
	if !slices.Contains(l.lengths, length) {
		l.lengths = append(l.lengths, length)
	}
	return l
}

func (s *directories) drop(table keys.Table) {
	if s.of(table) != nil {
		delete(s.byTable, table)
		s.some[uint8(table)]--
	}
}

// Cursor is the memory that one reader's scans reuse. The zero value is ready.
type Cursor struct {
	open        directory
	key, rowKey []byte
}

// keyOf returns the key of a directory's record, which lasts until the next call.
func (s *Cursor) keyOf(l *listedTable, bucket keys.Bucket, prefix []byte) keys.Key {
	s.key = binary.BigEndian.AppendUint32(append(s.key[:0], byte(bucket)), uint32(directoryTable))
	s.key = append(binary.AppendUvarint(s.key, l.generation), prefix...)
	return s.key
}

// eachDirectory visits those whose prefix a key has, and gives the rest of the key. The record's key is in t.directories.key meanwhile.
func (t *Table) eachDirectory(key keys.Key, visit func(r record, hash uint64, place int, rest []byte)) {
	l, columns := t.directories.of(key.Table()), key.Columns()
	if l == nil {
		return
	}
	if l.upkeep.Add(int64(len(l.lengths))) > maxUpkeep {
		t.directories.drop(key.Table())
		return
	}
	for _, length := range l.lengths {
		if length > len(columns) {
			continue
		}
		own := t.directories.keyOf(l, key.Bucket(), columns[:length])
		hash := own.Hash()
		if r, place := t.find(own, hash); r != nil {
			visit(r, hash, place, columns[length:])
		}
	}
}

// relist brings the directories up to date with a write that may have given a key a row, or taken it away.
func (t *Table) relist(key keys.Key, exists bool) {
	t.eachDirectory(key, func(r record, hash uint64, place int, rest []byte) {
		d := &t.directories.open
		d.decode(r.value())
		switch at, listed := d.search(rest); {
		case listed == exists || bytes.Compare(rest, d.start) < 0 || !below(rest, d.end):
			return
		case listed:
			d.listed = slices.Delete(d.listed, at, at+1)
		default:
			d.listed = slices.Insert(d.listed, at, rest)
		}
		t.storeDirectory(r, hash, place)
	})
}

// storeDirectory puts the open directory in the place of a record, which may be nil. One that is too large is dropped.
func (t *Table) storeDirectory(old record, hash uint64, place int) {
	s, uses := &t.directories, uint8(0)
	if len(s.open.listed) > maxListed {
		s.open.trim(MaxSpanRows)
	}
	tooLong := func(part []byte) bool { return len(part) > maxPart }
	s.encodings = s.open.encode(s.encodings[:0])
	keeps := len(s.key)+len(s.encodings) <= t.maxRow && !slices.ContainsFunc(s.open.listed, tooLong) && !tooLong(s.open.end)
	if old != nil && keeps && old.fits(len(s.encodings)) {
		old.set(0, present, s.encodings)
		return
	}
	if old != nil {
		uses = old.uses()
		t.remove(hash, place)
	}
	if keeps { // It has no timestamp, since its eviction says nothing of any row.
		t.insert(used, hash, recent.Row{Key: s.key, Value: s.encodings}, uses)
	}
}

// FillSpan offers the table all the rows that a Listable span has now, in the order of their keys. Those with no value are ignored.
// They are what the stores had at a timestamp, but for those that have been written since, which have that write's Version.
func (t *Table) FillSpan(span Span, rows []recent.Row, at clock.Timestamp) {
	l, d := t.directories.admit(span.Table, span.Fixed), &t.directories.open
	if l == nil {
		return
	}
	t.filledAt = max(t.filledAt, at)
	d.reverse, d.listed = span.Reverse, d.listed[:0]
	d.start, d.end = span.bounds()
	for _, row := range rows {
		if row.Value != nil {
			t.FillNewest(row.Key, row.Value, max(at, row.Version))
			d.listed = append(d.listed, row.Key.Columns()[span.Fixed:])
		}
	}
	key := t.directories.keyOf(l, span.Bucket, span.prefix())
	hash := key.Hash()
	old, place := t.find(key, hash)
	t.storeDirectory(old, hash, place)
}

// Knowledge is what the table can say of a span.
type Knowledge uint8

const (
	// Unlisted says that it has no directory for the span's prefix, and Lacking that it has one with too little.
	Unlisted Knowledge = iota
	Lacking
	// Unfit says that no FillSpan would help.
	Unfit
	// Vacant says that a filter shows the span to have no rows.
	Vacant
	// Whole says that it has given all of the span's rows, and Partial that it has given as many as were wanted.
	Whole
	Partial
)

// Scan gives the first rows of a span to take, up to a limit. They count only if it returns Whole or Partial. A key lasts until
// take returns, and a value until the table is next changed.
func (t *Table) Scan(s *Cursor, span *Span, limit int, take func(keys.Key, []byte)) Knowledge {
	if !span.Listable() || !t.isSound() {
		return Unfit
	}
	s.rowKey = append(binary.BigEndian.AppendUint32(append(s.rowKey[:0], byte(span.Bucket)), uint32(span.Table)), span.prefix()...)
	if t.filters.lackPrefix(s.rowKey) {
		return Vacant
	}
	var r record
	l := t.directories.of(span.Table)
	if l != nil {
		key := s.keyOf(l, span.Bucket, span.prefix())
		r, _ = t.find(key, key.Hash())
	}
	if r == nil && l != nil && !l.admits(span.Fixed) {
		return Unfit
	} else if r == nil {
		return Unlisted
	}
	r.use()
	s.open.decode(r.value())
	listed, knowledge := s.open.first(span, limit)
	for _, rest := range listed {
		s.rowKey = append(s.rowKey[:keys.HeaderLen+span.Fixed], rest...)
		row, _ := t.find(s.rowKey, keys.Key(s.rowKey).Hash())
		if row == nil {
			return Lacking
		} else if row.kind() != present {
			return Unfit
		}
		row.use()
		take(s.rowKey, row.value())
	}
	if l.upkeep.Load() != 0 {
		l.upkeep.Store(0)
	}
	return knowledge
}

// first returns the keys that answer a scan, in its order. It spoils the directory.
func (d *directory) first(span *Span, limit int) ([][]byte, Knowledge) {
	start, end := span.bounds()
	from, _ := d.search(start)
	to := len(d.listed)
	if len(end) > 0 {
		to, _ = d.search(end)
	}
	listed := d.listed[from:max(from, to)]
	hasNear, hasFar := bytes.Compare(d.start, start) <= 0, len(d.end) == 0 || !below(d.end, end)
	if span.Reverse {
		hasNear, hasFar = hasFar, hasNear
		slices.Reverse(listed)
	}
	switch {
	case hasNear && hasFar && len(listed) <= limit:
		return listed, Whole
	case hasNear && len(listed) >= limit:
		return listed[:limit], Partial
	case hasNear && len(listed) >= MaxSpanRows:
		return nil, Unfit
	}
	return nil, Lacking
}
