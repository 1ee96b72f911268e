package adjudicator

import (
	"bytes"
	"slices"

	"tidewater/internal/clock"
	"tidewater/internal/keys"
	"tidewater/internal/recent"
)

// maxNewerRows bounds the newer rows that are tried against a filter, or with which a transaction is
// run again.
const maxNewerRows = 2048

// Match reports whether a scan wants a row.
type Match func(key keys.Key, value []byte) bool

// spanItem is a span that a transaction read.
//
// With a filter it stands for a predicate: a write conflicts only if the row matched when it was
// read, or matches now. Otherwise one scan with no index would conflict with every write to its
// table, and have to stop them all to get its turn. Only the decider knows the filter. Other owners
// hold the whole span, and tell it what was written there.
type spanItem struct {
	span keys.Span
	asOf clock.Timestamp
	// own is those of its buckets that this adjudicator owns.
	own keys.Set
	// rows are its content in order, if the transaction can be run again. They include deletions,
	// and with a filter may leave out rows that do not match. first are those that the first attempt read.
	rows, first []recent.Row
	// match is made from filter. Both are nil if the scan wanted every row.
	filter []byte
	match  Match
}

func (t *tenure) addSpan(x *txn, read SpanRead, asOf clock.Timestamp) {
	s := spanItem{span: read.Span, asOf: asOf, own: t.owners.Share(t.log, read.Span), rows: read.Rows, first: read.Rows, filter: read.Filter}
	if s.filter != nil {
		s.match = t.reruns.Compile(s.filter)
	}
	x.spans = append(x.spans, s)
}

func findRow(rows []recent.Row, key keys.Key) (recent.Row, bool) {
	at, found := slices.BinarySearchFunc(rows, key.Columns(), func(row recent.Row, columns []byte) int {
		return bytes.Compare(row.Key.Columns(), columns)
	})
	if !found {
		return recent.Row{}, false
	}
	return rows[at], true
}

// feels reports whether a write of a key in the span changes what was read. A deletion has no value.
func (s *spanItem) feels(key keys.Key, value []byte) bool {
	if s.match == nil {
		return true
	}
	_, read := findRow(s.first, key)
	return read || value != nil && s.match(key, value)
}

// meets reports whether an item that its transaction means to write conflicts with the span.
func (s *spanItem) meets(written *item) bool {
	return s.span.Contains(written.key) && (!written.foreseen || s.feels(written.key, written.next))
}

func (t *tenure) coversSpan(s *spanItem, buckets keys.Set) bool {
	for bucket := range buckets.Each() {
		if !t.memory.covers(bucket, s.span.Table, s.asOf) {
			return false
		}
	}
	return true
}

// updateSpan takes in the versions of a span's keys that were written since it was read.
func (x *txn) updateSpan(span *spanItem, newer []recent.Row) {
	if len(newer) > maxNewerRows {
		x.stopReruns()
	}
	if len(newer) > maxNewerRows || slices.ContainsFunc(newer, func(row recent.Row) bool { return span.feels(row.Key, row.Value) }) {
		x.stale, x.changed = true, true
	}
	// A rerun needs those that do not match too: they may supersede one that is reported later.
	if x.program != nil && len(newer) > 0 {
		span.rows = recent.Newest(append(newer, span.rows...))
	}
}
