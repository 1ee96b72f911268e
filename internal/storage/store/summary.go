package store

import (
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
	w := walk{left: maxSummarized, visit: func(key keys.Key, _ clock.Timestamp, value []byte) bool { return summary.Add(key, value) }}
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

// boundsIn returns the bounds of a span's keys in a bucket.
func boundsIn(bucket keys.Bucket, span keys.Span) (start, end []byte) {
	if start = partitionKey(bucket, span.Table, span.Start); len(span.End) == 0 {
		return start, partitionKey(bucket, span.Table+1, nil)
	}
	return start, partitionKey(bucket, span.Table, span.End)
}
