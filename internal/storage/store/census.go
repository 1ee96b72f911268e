package store

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

// Form is that of a scan's pages. Any but Rows needs format 12, and puts all of a page in the value of its only row.
type Form uint8

const (
	Rows Form = iota
	// Packed is for loading a table into memory. Its scan has one bucket and goes forward. The store passes by its cache, and makes no garbage.
	Packed
	// Outlined asks for the Census of the span's whole table. A page that has More has none, and the store is to be asked again.
	Outlined
	forms
)

// pageOf returns a page whose only row has these bytes.
func pageOf(table keys.Table, content []byte) Page {
	return Page{Rows: []recent.Row{{Key: partitionKey(0, table, nil), Value: content}}}
}

// Census returns that of an Outlined page, and reports whether the page has one.
func (p *Page) Census() (census *outline.Census, found bool) {
	census = new(outline.Census)
	return census, !p.More && len(p.Rows) == 1 && wire.Decode(p.Rows[0].Value, census) == nil
}

// census returns a page whose outline covers each key that has a row in some buckets of a table at a timestamp.
func (s *Store) census(table keys.Table, buckets keys.Set, at clock.Timestamp) (Page, Refusal) {
	b, layers, refusal := s.pinFor(at, buckets, table)
	if refusal != Answered {
		return Page{}, refusal
	}
	defer b.release()

	if b.isMoving(table) {
		return Page{More: true}, Answered // Some of its rows still lie in pieces.
	}
	census, whole, err := b.stored.Census(table, maxSummarized)
	if err != nil {
		s.fail(err)
	}
	span := keys.Span{Table: table}
	switch {
	case err != nil || s.quarantine.meets(span, buckets):
		return Page{}, NotHere
	case !whole:
		return Page{More: true}, Answered
	}
	census.Keys = census.Keys * buckets.Len() / max(b.complete.Len(), 1)
	var newer []recent.Row
	for bucket := range buckets.Each() {
		s.mu.RLock()
		for _, l := range layers {
			newer = l.writes.appendSpan(newer, span, bucket, at)
		}
		s.mu.RUnlock()
		for i := range newer {
			census.Add(newer[i].Key, outline.MostRanges)
		}
		census.Keys, newer = census.Keys+len(newer), newer[:0]
	}
	return pageOf(table, wire.Append(nil, &census)), Answered
}

// isMoving reports whether a large commit to a table has yet to be moved into place.
func (b *base) isMoving(table keys.Table) bool {
	return b.staging != nil && slices.ContainsFunc(b.staging.links, func(l link) bool { return l.Writes(table, table) })
}

// pack returns a Packed page.
func (s *Store) pack(q *Scan, at clock.Timestamp) (Page, Refusal) {
	const usualRow = 32
	out, count := wire.Encoder(make([]byte, 0, min(usualRow*q.Limit, maxPageBytes))), 0
	w := walk{left: maxSummarized, visit: func(key keys.Key, _ clock.Timestamp, value []byte) bool {
		key.Fields(&out)
		wire.Bytes(&out, &value)
		count++
		return count < q.Limit && len(out.Buffer()) < maxPageBytes
	}}
	if refusal := s.walk(&w, q.Span.Bucket, q.Span, at); refusal != Answered {
		return Page{}, refusal
	}
	page := pageOf(q.Span.Table, out.Buffer())
	page.More, page.Edge = w.edge != nil, w.edge
	return page, Answered
}

// Unpack appends the rows of a Packed page, which have no versions. It reports false if the page is malformed.
func (p *Page) Unpack(rows []recent.Row) ([]recent.Row, bool) {
	if len(p.Rows) != 1 {
		return rows, false
	}
	for data, at := p.Rows[0].Value, 0; at < len(data); {
		var key, value []byte
		key, at = wire.BytesAt(data, at)
		if value, at = wire.BytesAt(data, at); value == nil || len(key) < keys.HeaderLen {
			return rows, false
		}
		rows = append(rows, recent.Row{Key: key, Value: value})
	}
	return rows, true
}
