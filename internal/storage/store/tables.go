package store

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// scanTables is Scan for a span that other tables follow. So a bucket's small tables take one round trip, and not one each.
func (s *Store) scanTables(q *Scan, at clock.Timestamp) (Page, Refusal) {
	var page Page
	one := *q
	one.Then = nil
	for size := 0; ; page.Passed++ {
		part, refusal := s.Scan(&one, at)
		if refusal != Answered {
			return Page{}, refusal
		}
		page.Rows, size = append(page.Rows, part.Rows...), size+part.Size()
		if part.More || page.Passed == len(q.Then) {
			page.More, page.Edge = part.More, part.Edge
			return page, Answered
		}
		if len(page.Rows) >= q.Limit || size >= maxPageBytes {
			page.More, page.Passed = true, page.Passed+1
			return page, Answered
		}
		one.Span, one.Limit = keys.Span{Table: q.Then[page.Passed]}, q.Limit-len(page.Rows)
	}
}

// Rest returns what is left of a scan of several tables, in the bucket of a page that has More.
func (q *Scan) Rest(page *Page) *Scan {
	rest := Scan{Span: keys.Span{Table: q.Span.Table, Start: page.Edge}, Buckets: page.Buckets, Limit: q.Limit, Then: q.Then[page.Passed:]}
	if page.Passed > 0 {
		rest.Span.Table = q.Then[page.Passed-1]
	}
	return &rest
}
