package adjudicator

import (
	"bytes"
	"slices"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// A call's scan is answered by a cached range, or else by the table of rows if it fixes the leading columns of its keys.
// Both have every write the moment that it is stamped, so neither needs a check [R12]. What they lack is fetched like a missing row:
// into the table if that can take it, and otherwise into a cached range.

const (
	// MaxCallScan is how many rows a call's scan can go through, unless its span is a cached range.
	MaxCallScan = rowtable.MaxSpanRows
	// maxMissedScans bounds those that one run of a call asks for.
	maxMissedScans = 64
)

func tableSpan(q *store.Scan) rowtable.Span {
	return rowtable.Span{Span: q.Span, Fixed: q.Fixed, Reverse: q.Reverse}
}

// scanRows answers a scan from the table of rows. The page counts from rowtable.Vacant on, and its rows lie in copies.
func (th *thread) scanRows(q *store.Scan, copies *recent.Arena) (page store.Page, _ rowtable.Knowledge) {
	t := th.t
	if t.rows == nil {
		return page, rowtable.Unfit
	}
	span := tableSpan(q)
	knowledge := t.rows.Scan(&th.cursor, &span, q.Limit, func(key keys.Key, value []byte) {
		page.Rows = append(page.Rows, recent.Row{Key: copies.Copy(key), Value: copies.Copy(value)})
	})
	switch knowledge {
	case rowtable.Partial:
		page.More, page.Edge = true, q.EdgeAfter(page.Rows[len(page.Rows)-1].Key)
	case rowtable.Vacant:
		th.sample.noteFilter(rowtable.FilterID{Table: q.Span.Table, Prefix: q.Fixed}, t.RowLimits.SampleOneIn)
	}
	return page, knowledge
}

// Scan implements Source.
func (s *callSource) Scan(q *store.Scan, filter []byte) store.Page {
	if len(s.missing) > 0 && filter != nil && len(q.Span.Start)+len(q.Span.End) == 0 {
		// The run is void, and a row that only seems absent may be why it searches a whole table, as for the children of a lost parent.
		return store.Page{}
	}
	w := s.th.useRange(q, filter)
	if w == nil && filter != nil {
		w = s.th.useRange(q, nil)
	}
	if w != nil {
		return pageOf(w.rows, w.span, q)
	}
	page, knowledge := s.th.scanRows(q, &s.copies)
	switch {
	case knowledge >= rowtable.Vacant:
		return page
	case len(s.missingScans) == maxMissedScans:
		s.needsMore = true
	case knowledge != rowtable.Unfit:
		s.missingScans = append(s.missingScans, widened(q, knowledge))
	case s.t.hasRoomForRange(q.Span) || s.t.rangeCache.before(q, nil) != nil:
		span := knownPart(q, q.Span)
		s.missingScans = append(s.missingScans, store.Scan{Span: span, Buckets: span.Buckets(), Reverse: q.Reverse, Limit: manyRows})
	default:
		s.needsMore = true
	}
	return store.Page{}
}

// widened returns what to fetch for a scan. Most prefixes have few rows, and all of those serve every later scan.
// If that has been tried, the fetch begins where the scan does, and is as long as can be of use.
func widened(q *store.Scan, had rowtable.Knowledge) store.Scan {
	wide, prefix := *q, bytes.Clone(q.Span.Start[:q.Fixed])
	wide.Span.Start, wide.Span.End, wide.Limit = prefix, keys.PrefixEnd(prefix), rowtable.MaxSpanRows
	switch {
	case had == rowtable.Unlisted:
		wide.Limit = min(max(2*q.Limit, fewestRows), wide.Limit)
	case q.Reverse:
		wide.Span.End = bytes.Clone(q.Span.End)
	default:
		wide.Span.Start = bytes.Clone(q.Span.Start)
	}
	return wide
}

// Taken implements Source.
func (s *callSource) Taken(l lock.Lock) bool {
	s.needsMore = s.needsMore || !s.t.locksKnown
	return s.th.taken(s.client, &l)
}

// wantScan adds a scan to the fetch, unless that has one for the same prefix, or else from the same place.
func (f *callFetch) wantScan(q store.Scan) {
	hash := ^keys.Key(q.Span.Start[:q.Fixed]).Hash() + uint64(q.Span.Table)
	if q.Fixed == 0 {
		hash += keys.Key(farEdge(q.Span, !q.Reverse)).Hash()
	}
	if _, wanted := f.wanted[hash]; !wanted {
		f.wanted[hash], f.scans = struct{}{}, append(f.scans, q)
	}
}

// keepScans is keepFetched for pages of scans.
func (t *term) keepScans(reads []*store.Read) {
	reads = slices.DeleteFunc(reads, func(read *store.Read) bool {
		return t.rows == nil || read.At > t.last || !t.history.CoversSpan(read.Scan.Span, read.At)
	})
	spans := make([]spanItem, len(reads))
	for i, read := range reads {
		spans[i] = t.fetchedSpan(read)
	}
	t.catchUpAll(spans)
	for i, read := range reads {
		t.keepScanned(read, spans[i])
	}
}

func (t *term) keepScanned(read *store.Read, fetched spanItem) {
	r, span := t.rows, tableSpan(read.Scan)
	if t.Counters.Rows.Misses.Add(1); !span.Listable() {
		if t.rangeCache.find(read.Scan, nil) != nil {
			return
		}
		if _, ok := t.catchUp(&fetched); ok {
			t.addRange(&fetched, read.Scan, nil)
		}
		return
	}
	if len(fetched.rows) == 0 && max(len(fetched.Span.Start), len(fetched.Span.End)) == span.Fixed {
		prefix := append(keys.Key{byte(span.Bucket), 0, 0, 0, 0}.In(span.Table), span.Start[:span.Fixed]...)
		t.payForFilter(rowtable.FilterID{Table: span.Table, Prefix: span.Fixed}, prefix, 1)
	}
	span.Span = fetched.Span
	if _, ok := t.catchUp(&fetched); ok && span.Listable() {
		r.Advance(t.last)
		r.readAt = max(r.readAt, read.At)
		r.FillSpan(span, fetched.rows, read.At)
	}
}
