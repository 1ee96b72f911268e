package spill

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"tidewater/internal/base/keys"
)

// Cursor goes through the keys that a Log had in a span when the cursor was made, in the order of their columns.
type Cursor struct {
	log     *Log
	span    keys.Span
	reverse bool
	below   uint32
	// sources is a heap, with the one whose record comes first on top.
	sources []*source
	err     error
}

// source is the records of one bucket, in one run or in memory.
type source struct {
	Record
	head mark
	// data has the records at offsets, which are those that are left of it, from the last to the next.
	data    []byte
	offsets []uint32
	// The blocks from first up to end have yet to be read.
	first, end int
}

// Scan returns a cursor that sees the records with a command below one.
func (l *Log) Scan(span keys.Span, reverse bool, below uint32) *Cursor {
	c := &Cursor{log: l, span: span, reverse: reverse, below: below, err: l.err}
	header := binary.BigEndian.AppendUint32([]byte{0}, uint32(span.Table))
	start, end := slices.Concat(header, span.Start), slices.Concat(header, span.End)
	if len(span.End) == 0 {
		binary.BigEndian.PutUint32(end[1:], uint32(span.Table+1))
	}
	for bucket := range span.Buckets().Each() {
		start[0], end[0] = byte(bucket), byte(bucket)
		c.begin(c.inMemory(bucket))
		runStart := 0
		for _, runEnd := range l.runEnds {
			run := l.blocks[runStart:runEnd]
			reaching := func(key []byte) int {
				return sort.Search(len(run), func(i int) bool { return bytes.Compare(run[i].last, key) >= 0 })
			}
			first, last := reaching(start), reaching(end)
			if last < len(run) && run[last].last.Bucket() == bucket {
				last++
			}
			if first < last {
				c.begin(&source{first: runStart + first, end: runStart + last})
			}
			runStart = runEnd
		}
	}
	for i := len(c.sources)/2 - 1; i >= 0; i-- {
		c.sink(i)
	}
	return c
}

func (c *Cursor) inMemory(bucket keys.Bucket) *source {
	s := &source{data: c.log.newest}
	for _, m := range c.log.buckets[bucket].marks {
		if keys.Table(m.high>>32) == c.span.Table && c.span.Contains(keyAt(s.data[m.offset:])) {
			s.offsets = append(s.offsets, m.offset)
		}
	}
	slices.SortFunc(s.offsets, func(x, y uint32) int { return bytes.Compare(keyAt(s.data[x:]), keyAt(s.data[y:])) })
	if !c.reverse {
		slices.Reverse(s.offsets)
	}
	return s
}

func (c *Cursor) begin(s *source) {
	if c.advance(s) {
		c.sources = append(c.sources, s)
	}
}

// advance takes a source to its next record, and reports whether it has one.
func (c *Cursor) advance(s *source) bool {
	for len(s.offsets) == 0 {
		if s.first >= s.end || c.err != nil {
			return false
		}
		c.readBlock(s)
	}
	last := len(s.offsets) - 1
	s.parse(s.data[s.offsets[last]:])
	s.offsets, s.head = s.offsets[:last], markOf(s.Key[keys.HeaderLen-1:], 0)
	return true
}

func (c *Cursor) readBlock(s *source) {
	if c.reverse {
		s.end--
		s.data, c.err = c.log.read(s.end)
	} else {
		s.data, c.err = c.log.read(s.first)
		s.first++
	}
	for rest := s.data; len(rest) > 0; {
		offset := uint32(len(s.data) - len(rest))
		if rest = s.parse(rest); c.span.Contains(s.Key) {
			s.offsets = append(s.offsets, offset)
		}
	}
	if !c.reverse {
		slices.Reverse(s.offsets)
	}
}

func (c *Cursor) before(x, y *source) bool {
	switch {
	case x.head.high != y.head.high:
		return x.head.high < y.head.high != c.reverse
	case x.head.low != y.head.low:
		return x.head.low < y.head.low != c.reverse
	}
	return bytes.Compare(x.Key.Columns(), y.Key.Columns()) < 0 != c.reverse
}

func (c *Cursor) sink(i int) {
	for h := c.sources; 2*i+1 < len(h); {
		child := 2*i + 1
		if child+1 < len(h) && c.before(h[child+1], h[child]) {
			child++
		}
		if !c.before(h[child], h[i]) {
			return
		}
		h[i], h[child], i = h[child], h[i], child
	}
}

// Next returns the next key's last write that the cursor sees. If it sees none, the write has only the key, and seen is false.
// At the end, or after an error, it has no key either.
func (c *Cursor) Next() (w keys.Write, seen bool) {
	newest := -1
	for len(c.sources) > 0 && (w.Key == nil || bytes.Equal(c.sources[0].Key, w.Key)) {
		s := c.sources[0]
		if s.Number > newest && s.shows(c.below, c.log.undone) {
			w, newest = s.Write, s.Number
		} else if !c.log.forgotten.has(s.Number) {
			w.Key = s.Key
		}
		if last := len(c.sources) - 1; !c.advance(s) {
			c.sources[0], c.sources = c.sources[last], c.sources[:last]
		}
		c.sink(0)
	}
	if c.err != nil {
		return keys.Write{}, false
	}
	return w, newest >= 0
}

// Err returns the error that has ended the cursor early, if any.
func (c *Cursor) Err() error { return c.err }
