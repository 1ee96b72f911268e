package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

const (
	// maxNewerRows bounds the newer rows that are sent to another coordinator.
	maxNewerRows = conflict.MaxTried
	// maxCatchUp bounds those with which a transaction is run again.
	maxCatchUp   = 16 << 10
	refetchAfter = 300 * time.Millisecond
)

// Match reports whether a scan wants a row.
type Match = keys.Match

// spanItem is a span that a transaction read. Only the coordinator knows its filter. Other owners hold
// the whole span, and tell it what was written there.
type spanItem struct {
	conflict.Predicate
	asOf clock.Timestamp
	// own is those of its buckets that this adjudicator owns.
	own keys.Set
	// rows are its content in order, if the transaction can be run again. They include deletions,
	// and with a filter may leave out rows that do not match.
	rows []recent.Row
	// bare says that it is only to be checked, and has no rows.
	bare bool
	// fetched says that this adjudicator read the rows from the stores, and no gateway brought them.
	fetched bool
	// doubts is what the term had when they came.
	doubts int
	// current says that rows also have what this adjudicator remembers, as of the last check.
	current bool
	// scanned says that a rerun has read it.
	scanned bool
	// filter is what Match is made from.
	filter []byte
}

func (t *term) newSpan(read SpanRead, asOf clock.Timestamp) spanItem {
	return spanItem{
		Predicate: conflict.Predicate{Span: read.Span, Used: read.Used, Matched: read.Rows, Skipping: read.Skipping, Presence: read.Presence},
		asOf:      asOf, own: t.owners.Share(t.log, read.Span), rows: read.Rows, filter: read.Filter, bare: read.Bare,
	}
}

// addSpan adds a span that a request has brought.
func (t *term) addSpan(x *txn, read SpanRead) {
	s := t.newSpan(read, x.checked)
	if s.filter != nil {
		s.Match = t.compile(s.filter, &x.filters)
	}
	x.spans = append(x.spans, s)
}

// fetchedSpan returns as much of a scan's span as a read of the stores has covered.
func (t *term) fetchedSpan(read *store.Read) spanItem {
	page, span := read.Scan.Merge(read.Pages), read.Scan.Span
	if page.More {
		span, _ = read.Scan.Split(page.Edge)
	}
	s := t.newSpan(SpanRead{Span: span, Rows: recent.Newest(page.Rows)}, read.At)
	s.fetched, s.doubts = true, t.doubts
	return s
}

// take merges versions into the span's rows.
func (s *spanItem) take(newer []recent.Row) {
	if len(newer) > 0 {
		s.rows = recent.Newest(append(newer, s.rows...))
	}
}

// cheaperToFetch reports whether a span that came with the request is too old to bring up to date. To do that walks
// all newer writes of its bucket, so in a backlog each rerun would cost more, and the backlog would never drain.
func (t *term) cheaperToFetch(x *txn, s *spanItem) bool {
	return s.Span.Narrow && s.asOf == x.checked && t.board.Store.Load().Frontier.Sub(s.asOf) > refetchAfter
}

// catchUp makes a span current, and returns how many versions that took, or false if too many.
func (t *term) catchUp(s *spanItem) (int, bool) {
	if s.current {
		return 0, true
	}
	var newer []recent.Row
	for row := range t.history.NewerIn(s.Span, s.Span.Buckets(), s.asOf) {
		if newer = append(newer, row); len(newer) > maxCatchUp {
			return 0, false
		}
	}
	s.take(newer)
	s.current, s.scanned = true, true
	if len(t.peers) == 1 { // A lone adjudicator has every write that is stamped, and need not look at these again.
		s.asOf = max(s.asOf, t.last)
	}
	return len(newer), true
}

// catchUpAll is catchUp for many spans of a lone adjudicator. The history is not in key order, so each by itself would
// walk all newer writes of its partitions. This walks those once.
func (t *term) catchUpAll(spans []spanItem) {
	byTable, newer := map[keys.Table][]conflict.SpanRead{}, map[*conflict.Predicate][]recent.Row{}
	for i := range spans {
		s := &spans[i]
		byTable[s.Span.Table] = append(byTable[s.Span.Table], conflict.SpanRead{Predicate: &s.Predicate, AsOf: s.asOf})
	}
	for _, reads := range byTable {
		for p, row := range t.history.NewerInEach(reads) {
			if len(newer[p]) <= maxCatchUp {
				newer[p] = append(newer[p], row)
			}
		}
	}
	for i := range spans {
		if s := &spans[i]; len(newer[&s.Predicate]) <= maxCatchUp {
			s.take(newer[&s.Predicate])
			s.current, s.asOf = true, max(s.asOf, t.last)
		}
	}
}

// valueInSpan returns the value of a key in the span, unless the filter has left it out.
func (t *term) valueInSpan(s *spanItem, key keys.Key) (value []byte, known bool) {
	row, found := recent.Find(s.rows, key)
	if newer, ok := t.history.Newer(key, key.Hash(), max(s.asOf, row.Version)); ok {
		return newer.Value, true
	}
	return row.Value, found || s.filter == nil
}

// pageOf answers a scan from the rows of a span that covers its beginning.
func pageOf(rows []recent.Row, known keys.Span, q *store.Scan) store.Page {
	page := store.Page{More: reachesFurther(q.Span, known, q.Reverse), Edge: farEdge(known, q.Reverse)}
	from, _ := recent.Search(rows, q.Span.Start)
	rows = rows[from:]
	if len(q.Span.End) > 0 {
		to, _ := recent.Search(rows, q.Span.End)
		rows = rows[:to]
	}
	page.Rows = make([]recent.Row, 0, min(len(rows), q.Limit))
	inOrder := slices.All(rows)
	if q.Reverse {
		inOrder = slices.Backward(rows)
	}
	for _, row := range inOrder {
		if row.Value == nil || !q.Span.Contains(row.Key) {
			continue
		}
		if len(page.Rows) == q.Limit {
			page.More, page.Edge = true, q.EdgeAfter(page.Rows[q.Limit-1].Key)
			break
		}
		page.Rows = append(page.Rows, row)
	}
	return page
}

func farEdge(span keys.Span, reverse bool) []byte {
	if reverse {
		return span.Start
	}
	return span.End
}

// coversFirst reports whether a known span includes the keys with which a scan begins.
func coversFirst(known keys.Span, q *store.Scan) bool {
	want := q.Span
	if known.Table != want.Table || known.Narrow && (!want.Narrow || want.Bucket != known.Bucket) {
		return false
	}
	if q.Reverse {
		return !reachesFurther(want, known, false) && (len(want.End) == 0 || bytes.Compare(known.Start, want.End) < 0)
	}
	return !reachesFurther(want, known, true) && (len(known.End) == 0 || bytes.Compare(want.Start, known.End) < 0)
}

// reachesFurther reports whether a goes on beyond b, downward if reverse and otherwise upward.
func reachesFurther(a, b keys.Span, reverse bool) bool {
	if reverse {
		return bytes.Compare(a.Start, b.Start) < 0
	}
	return len(b.End) > 0 && (len(a.End) == 0 || bytes.Compare(a.End, b.End) > 0)
}
