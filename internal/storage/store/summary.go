package store

import (
	"bytes"
	"errors"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// maxSummarized bounds the stored entries, deleted ones too, that one request goes through.
const maxSummarized = 1 << 19

// Summary reduces rows to a few that stand for all of them. It is given them in no particular order.
type Summary interface {
	// Add takes a row whose bytes last only during the call. It reports whether there is room and time for more.
	Add(key keys.Key, value []byte) bool
	Rows() []recent.Row
}

// Summarize begins the Summary that a program describes.
type Summarize func(program []byte) Summary

// Part is some of a scan that is summarized: its span in each of the buckets.
type Part struct {
	Buckets keys.Set
	// From, if not nil, is where the span begins in that key's bucket.
	From keys.Key
}

// Rest returns what a page of a summary has left of its Part.
func (p *Page) Rest(table keys.Table) (rest Part) {
	place := 0
	for bucket := range p.Buckets.Each() {
		if place == p.Passed && p.More {
			rest.From = partitionKey(bucket, table, p.Edge)
		}
		if place++; place > p.Passed {
			rest.Buckets.Add(bucket)
		}
	}
	return rest
}

// summarize goes through a part's buckets one after the other, until the summary is full. The page has Passed so many
// of them, and reached Edge in the next.
func (s *Store) summarize(span keys.Span, part Part, at clock.Timestamp, summary Summary) (page Page, refusal Refusal) {
	w := walk{left: maxSummarized, visit: summary.Add}
	for bucket := range part.Buckets.Each() {
		rest := span
		if len(part.From) >= keys.HeaderLen && part.From.Bucket() == bucket {
			rest.Start = part.From.Columns()
		}
		if refusal := s.walk(&w, bucket, rest, at); refusal != Answered {
			return Page{}, refusal
		}
		if page.More, page.Edge = w.edge != nil, w.edge; page.More {
			break
		}
		page.Passed++
	}
	page.Rows = summary.Rows()
	return page, Answered
}

// walk visits rows where they lie, with no copy of them, and leaves the cache to the rows that transactions want.
type walk struct {
	visit func(key keys.Key, value []byte) bool
	// left is how many more entries it may go through. edge is set once it has stopped, and is just past the last.
	left int
	edge []byte
}

// pass reports whether the walk goes on after a row, which may be a deletion.
func (w *walk) pass(key keys.Key, value []byte) bool {
	w.left--
	if more := value == nil || w.visit(key, value); more && w.left > 0 {
		return true
	}
	w.edge = successor(bytes.Clone(key.Columns()))
	return false
}

// walk goes through a span of one bucket, in order.
func (s *Store) walk(w *walk, bucket keys.Bucket, span keys.Span, at clock.Timestamp) Refusal {
	var buckets keys.Set
	buckets.Add(bucket)
	s.mu.RLock()
	layers, refusal := s.findFor(at, buckets, span.Table, span.Table)
	if refusal != Answered || len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0 {
		s.mu.RUnlock()
		return refusal
	}
	var newer []recent.Row
	for _, l := range layers {
		newer = l.writes.appendSpan(newer, span, bucket, at)
	}
	b := layers[0].base
	b.refs.Add(1)
	s.mu.RUnlock()
	defer b.release()

	it, err := b.uncached.Iterate(boundsIn(bucket, span))
	if err == nil {
		w.merge(it, recent.Newest(newer))
		err = errors.Join(it.Error(), it.Close())
	}
	if err != nil {
		s.fail(err)
		return NotHere
	}
	if w.edge != nil {
		span.End = w.edge
	}
	if s.quarantine.meets(span, buckets) {
		return NotHere
	}
	return Answered
}

// merge passes the stored rows, with the newer ones in their places.
func (w *walk) merge(stored Iterator, newer []recent.Row) {
	for ok := stored.First(); ok || len(newer) > 0; {
		order := -1
		if !ok {
			order = 1
		} else if len(newer) > 0 {
			order = bytes.Compare(stored.Key(), newer[0].Key)
		}
		var row recent.Row
		if order < 0 {
			row = parseRow(stored.Key(), stored.Value())
		} else {
			row, newer = newer[0], newer[1:]
		}
		if !w.pass(row.Key, row.Value) {
			return
		}
		if order <= 0 {
			ok = stored.Next()
		}
	}
}

// boundsIn returns the bounds of a span's keys in a bucket.
func boundsIn(bucket keys.Bucket, span keys.Span) (start, end []byte) {
	if start = partitionKey(bucket, span.Table, span.Start); len(span.End) == 0 {
		return start, partitionKey(bucket, span.Table+1, nil)
	}
	return start, partitionKey(bucket, span.Table, span.End)
}
