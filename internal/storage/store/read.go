package store

import (
	"bytes"
	"slices"
	"sort"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

// Refusal is why a store does not answer a read. Another store may.
type Refusal uint8

// The refusals. The zero value is an answer.
const (
	Answered Refusal = iota
	// NotHere means that the store lacks the bucket.
	NotHere
	// Behind means that its frontier has not reached the timestamp.
	Behind
	// TooOld means that it no longer has the timestamp's layer, or all the deletions that a scan asks for.
	TooOld
	// noRoom means that the reply was full before this key. The same store will answer if it is asked again.
	noRoom
)

// find returns the layers that a read must look in, oldest first. The first has a base, which the
// caller may use while it holds s.mu.
func (s *Store) find(at clock.Timestamp, buckets keys.Set) ([]*layer, Refusal) {
	if at > s.open().end {
		return nil, Behind
	}
	last := len(s.layers) - 1
	if at < s.layers[last].start {
		last = sort.Search(last, func(i int) bool { return s.layers[i].start > at }) - 1
	}
	if last < 0 || at > s.layers[last].end {
		return nil, TooOld
	}
	for first := last; ; first-- {
		switch l := s.layers[first]; {
		case !buckets.Without(l.held).Empty():
			return nil, NotHere
		case l.base == nil:
		case !buckets.Without(l.base.complete).Empty():
			return nil, NotHere
		default:
			return s.layers[first : last+1], Answered
		}
	}
}

// Get returns a key's row as of a timestamp.
func (s *Store) Get(key keys.Key, at clock.Timestamp) (recent.Row, Refusal) {
	if s.quarantine.has(key) {
		return recent.Row{}, NotHere
	}
	var bucket keys.Set
	bucket.Add(key.Bucket())
	s.mu.RLock()
	layers, refusal := s.findFor(at, bucket, key.Table(), key.Table())
	if refusal != Answered {
		s.mu.RUnlock()
		return recent.Row{}, refusal
	}
	for _, l := range slices.Backward(layers) {
		if row, ok := l.writes.get(key, at); ok {
			s.mu.RUnlock()
			return row, Answered
		}
	}
	b := layers[0].base
	b.refs.Add(1)
	s.mu.RUnlock()
	defer b.release()
	value, err := b.Get(key)
	if err != nil {
		s.fail(err)
		return recent.Row{}, NotHere
	}
	if value == nil {
		return Unknown(key, at), Answered
	}
	return parseRow(key, value), Answered
}

// Scan asks for the first rows of a span.
type Scan struct {
	Span    keys.Span
	Buckets keys.Set
	Reverse bool
	// Limit is how many stored rows to look at.
	Limit int
	// Since, if not 0, asks only for the rows that were written after it, deletions included.
	Since clock.Timestamp
	// Then are tables that follow the span, whole, while the page has room. They need a single bucket, and a forward scan.
	Then []keys.Table

	// Fixed, if not 0, says that equalities give the first so many bytes of the columns of all the span's keys. It is not sent.
	Fixed int
	// ahead is the caller's, and is not sent.
	ahead readAhead
	// uncached is set by those who measure tables, and is not sent.
	uncached bool
}

// Ever is the Since that asks for all that Get would find: every row, and the deletions that are still known.
const Ever clock.Timestamp = 1

// Unknown returns the row of a key of which nothing is known. It may have been deleted as late as the horizon, so that is its version.
func Unknown(key keys.Key, at clock.Timestamp) recent.Row {
	return recent.Row{Key: key, Version: horizon(at)}
}

// Long reports whether the scan has gone far already, or is going to. Its pages give way to other reads.
func (q *Scan) Long() bool { return q.Limit > 1024 }

// short reports whether the scan costs about as little as a get, like most lookups by an index. It then travels among gets.
func (q *Scan) short() bool {
	return q.Span.Narrow && q.Limit <= 128 && q.Buckets.Len() == 1 && len(q.Then) == 0
}

// Page is the answer to a Scan.
type Page struct {
	// Rows are in the order of the scan.
	Rows []recent.Row
	// More says that the page covers the span only as far as Edge, which is the End of the part
	// covered, or its Start in a reverse scan.
	More bool
	Edge []byte
	// Passed is how many of Then the page has reached. Edge lies in the last of them. A summary's page counts buckets instead.
	Passed int
	// Buckets are those that the page is for. The Client sets them.
	Buckets keys.Set
}

// maxPageBytes ends a page of wide rows early.
const maxPageBytes = 1 << 20

// EdgeAfter returns the edge of a page whose last key is this one.
func (q *Scan) EdgeAfter(key keys.Key) []byte {
	if q.Reverse {
		return key.Columns()
	}
	return successor(key.Columns())
}

// Split returns the part of the scan's span up to an edge, and the rest.
func (q *Scan) Split(edge []byte) (done, rest keys.Span) {
	done, rest = q.Span, q.Span
	if q.Reverse {
		done.Start, rest.End = edge, edge
	} else {
		done.End, rest.Start = edge, edge
	}
	return done, rest
}

// Before returns those of the rows, which are in the scan's order, that lie before an edge.
func (q *Scan) Before(rows []recent.Row, edge []byte) []recent.Row {
	return rows[:sort.Search(len(rows), func(i int) bool {
		return bytes.Compare(rows[i].Key.Columns(), edge) >= 0 != q.Reverse
	})]
}

// Merge joins the pages that different stores gave for their buckets, as far as all of them reach.
func (q *Scan) Merge(pages []Page) Page {
	if len(pages) == 1 {
		return pages[0]
	}
	var merged Page
	for _, page := range pages {
		if page.More && (!merged.More || q.compare(page.Edge, merged.Edge) < 0) {
			merged.More, merged.Edge = true, page.Edge
		}
		merged.Rows = q.Overlay(merged.Rows, page.Rows)
	}
	if merged.More {
		merged.Rows = q.Before(merged.Rows, merged.Edge)
	}
	return merged
}

// Overlay merges two lists that are in the scan's order. Where both have a key, over's row wins.
func (q *Scan) Overlay(under, over []recent.Row) []recent.Row {
	if len(over) == 0 {
		return under
	}
	rows := make([]recent.Row, 0, len(under)+len(over))
	for len(under) > 0 && len(over) > 0 {
		order := q.compare(under[0].Key.Columns(), over[0].Key.Columns())
		if order < 0 {
			rows = append(rows, under[0])
		} else {
			rows, over = append(rows, over[0]), over[1:]
		}
		if order <= 0 {
			under = under[1:]
		}
	}
	return append(append(rows, under...), over...)
}

// Sort puts versions in the scan's order, and keeps the newest of each key.
func (q *Scan) Sort(rows []recent.Row) []recent.Row {
	rows = recent.Newest(rows)
	if q.Reverse {
		slices.Reverse(rows)
	}
	return rows
}

func (q *Scan) compare(a, b []byte) int {
	if q.Reverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// Scan returns a page of rows as of a timestamp.
func (s *Store) Scan(q *Scan, at clock.Timestamp) (Page, Refusal) {
	if q.Since > Ever && q.Since < horizon(at) {
		return Page{}, TooOld
	}
	if len(q.Then) > 0 {
		return s.scanTables(q, at)
	}
	// At the head of a queue, all that the Engine has may have been deleted in the last second.
	const maxEmpty = 1024
	for rest := *q; ; rest.Limit *= 8 {
		page, refusal := s.scan(&rest, at)
		if len(page.Rows) > 0 || !page.More || rest.Limit >= maxEmpty || refusal != Answered {
			return page.cut(q), refusal
		}
		_, rest.Span = rest.Split(page.Edge)
	}
}

// cut keeps a page from being much longer than was asked.
func (p Page) cut(q *Scan) Page {
	size := 0
	for i := 1; i < len(p.Rows); i++ {
		last := &p.Rows[i-1]
		if size += len(last.Key) + len(last.Value); i == 2*q.Limit || size >= 2*maxPageBytes {
			return Page{Rows: p.Rows[:i], More: true, Edge: q.EdgeAfter(last.Key)}
		}
	}
	return p
}

// Size returns the bytes of the page's keys and values.
func (p *Page) Size() (size int) {
	for i := range p.Rows {
		size += len(p.Rows[i].Key) + len(p.Rows[i].Value)
	}
	return size
}

// pinFor is findFor for one who reads a table without the lock. If it is answered, the caller must release the base.
func (s *Store) pinFor(at clock.Timestamp, buckets keys.Set, table keys.Table) (*base, []*layer, Refusal) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	layers, refusal := s.findFor(at, buckets, table, table)
	if refusal != Answered {
		return nil, nil, refusal
	}
	layers[0].base.refs.Add(1)
	return layers[0].base, layers, Answered
}

func (s *Store) scan(q *Scan, at clock.Timestamp) (Page, Refusal) {
	b, layers, refusal := s.pinFor(at, q.Buckets, q.Span.Table)
	if refusal != Answered {
		return Page{}, refusal
	}
	defer b.release()

	page, err := b.scan(q)
	if err != nil {
		s.fail(err)
		return Page{}, NotHere
	}
	span := q.Span
	if page.More {
		span, _ = q.Split(page.Edge)
	}
	if s.quarantine.meets(span, q.Buckets) {
		return Page{}, NotHere
	}
	var newer []recent.Row
	for bucket := range q.Buckets.Each() {
		// One bucket at a time, so that a wide scan does not keep commits waiting for the lock.
		s.mu.RLock()
		for _, l := range layers {
			newer = l.writes.appendSpan(newer, span, bucket, at)
		}
		s.mu.RUnlock()
	}
	page.Rows = q.Overlay(page.Rows, q.Sort(newer))
	page.Rows = slices.DeleteFunc(page.Rows, func(row recent.Row) bool {
		return row.Version <= q.Since && q.Since != Ever || q.Since == 0 && row.Value == nil
	})
	return page, Answered
}

// Fields implements wire.Value.
func (q *Scan) Fields(c *wire.Codec) {
	q.Span.Fields(c)
	q.Buckets.Fields(c)
	wire.Bool(c, &q.Reverse)
	wire.Int(c, &q.Limit)
	wire.Int(c, &q.Since)
	wire.Len(c, &q.Then)
	for i := range q.Then {
		wire.Int(c, &q.Then[i])
	}
	c.Require(0 < q.Limit && q.Limit <= 1<<20)
}

// Fields implements wire.Value.
func (p *Page) Fields(c *wire.Codec) {
	wire.Slice(c, &p.Rows)
	wire.Bool(c, &p.More)
	wire.Bytes(c, &p.Edge)
	wire.Int(c, &p.Passed)
}
