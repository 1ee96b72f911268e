package adjudicator

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// A grant brings the versions that have been written since the transaction read. A transaction may have a million keys and
// thousands of spans, and all commits wait for both ends, so neither may take time by the product of those and the versions.

const (
	// An owner that finds more than maxGathered versions in a transaction's spans reports a conflict. So does a coordinator
	// that would have to try more than maxTriedInSpans of them.
	maxGathered, maxTriedInSpans = 128 * maxNewerRows, conflict.FewSpans * maxNewerRows
	// Up to fewNewer versions are each looked for among the items.
	fewNewer = 8
)

// newerInSpans returns the versions that another coordinator must try on an intent's spans, or false if they are too many.
func (t *term) newerInSpans(h *intent) (versions []recent.Row, complete bool) {
	for row := range t.versionsInSpans(h) {
		if versions = append(versions, row); len(versions) > maxGathered {
			return nil, false
		}
	}
	// A row may have matched a filter only for a while. That matters unless the commit takes a new start.
	if h.rerunnable && !h.keepsStart {
		versions = newestOfEach(versions)
	}
	return versions, true
}

// newestOfEach is recent.Newest for the rows of any number of tables.
func newestOfEach(rows []recent.Row) (newest []recent.Row) {
	slices.SortFunc(rows, func(a, b recent.Row) int { return cmp.Compare(a.Key.Table(), b.Key.Table()) })
	for len(rows) > 0 {
		count := sort.Search(len(rows), func(i int) bool { return rows[i].Key.Table() > rows[0].Key.Table() })
		newest, rows = append(newest, recent.Newest(rows[:count])...), rows[count:]
	}
	return newest
}

func (t *term) versionsInSpans(h *intent) iter.Seq[recent.Row] {
	used := func(s *spanItem) keys.ColumnMask {
		if h.rerunnable {
			return keys.Whole // A rerun may use other columns.
		}
		return s.Used
	}
	if len(h.spans) > conflict.FewSpans {
		var own keys.Set
		reads := make([]conflict.SpanRead, len(h.spans))
		for i := range h.spans {
			s := &h.spans[i]
			reads[i], own = conflict.SpanRead{Predicate: &conflict.Predicate{Span: s.Span, Used: used(s)}, AsOf: s.asOf}, own.Union(s.own)
		}
		return t.history.NewerInAny(reads, own)
	}
	return func(yield func(recent.Row) bool) {
		for i := range h.spans {
			s := &h.spans[i]
			for row := range t.history.NewerIn(s.Span, s.own, s.asOf) {
				if used(s).Meets(row.Changed) && !yield(row) {
					return
				}
			}
		}
	}
}

// updateItems gives the items the versions that an owner has reported.
func (x *txn) updateItems(newer []recent.Row) {
	if len(newer) <= fewNewer {
		for _, row := range newer {
			if item := x.item(row.Key); item != nil && !item.unchecked {
				x.update(item, row)
			}
		}
		return
	}
	byHash := make(map[uint64][]recent.Row, len(newer))
	for _, row := range newer {
		hash := row.Key.Hash()
		byHash[hash] = append(byHash[hash], row)
	}
	for i := range x.items {
		item := &x.items[i]
		for _, row := range byHash[item.hash] {
			if !item.unchecked && bytes.Equal(item.key, row.Key) {
				x.update(item, row)
			}
		}
	}
}

// updateSpans does that for the spans. It sorts the versions.
func (x *txn) updateSpans(newer []recent.Row) {
	order := func(key keys.Key, table keys.Table, columns []byte) int {
		return cmp.Or(cmp.Compare(key.Table(), table), bytes.Compare(key.Columns(), columns))
	}
	slices.SortFunc(newer, func(a, b recent.Row) int { return order(a.Key, b.Key.Table(), b.Key.Columns()) })
	x.filters = filterMeter{allowed: maxFilterWork}
	defer func() { x.filters.allowed = 0 }()
	tried := 0
	for i := range x.spans {
		span, bounds := &x.spans[i], x.spans[i].Span
		from := sort.Search(len(newer), func(i int) bool { return order(newer[i].Key, bounds.Table, bounds.Start) >= 0 })
		var within []recent.Row
		for _, row := range newer[from:] {
			if row.Key.Table() != bounds.Table || len(bounds.End) > 0 && bytes.Compare(row.Key.Columns(), bounds.End) >= 0 {
				break
			}
			if tried++; row.Version > span.asOf && bounds.Contains(row.Key) {
				within = append(within, row)
			}
		}
		if tried > maxTriedInSpans {
			x.attempt = aborted
			x.stopReruns()
			return
		}
		x.noteSpan(span.Check(slices.Values(within)))
		// A rerun needs those that do not match too: they may supersede one that it finds here.
		if x.program != nil && !span.bare {
			span.take(within)
		}
	}
}
