package conflict

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const (
	// Up to FewSpans are best checked one by one.
	FewSpans = 8
	// These are MaxTried and maxPassed for all of a transaction's spans together.
	maxTriedInAll, maxPassedInAll = FewSpans * MaxTried, FewSpans * maxPassed
)

// SpanRead is a scan that was made as of a timestamp.
type SpanRead struct {
	*Predicate
	AsOf clock.Timestamp
}

// CheckSpans is CheckSpan for many scans, whose order it changes.
//
// The history is not in key order, so each check walks all of a table's newer writes. Checked one by one,
// a thousand scans of a busy table would keep an adjudicator for seconds. This walks each table once.
func (h *History) CheckSpans(reads []SpanRead) Verdict {
	reads = slices.DeleteFunc(reads, func(r SpanRead) bool { return h.stillPresent(r.Predicate, r.AsOf) })
	for _, r := range reads {
		if !h.CoversSpan(r.Span, r.AsOf) {
			return TooOld
		}
	}
	for range h.NewerInAny(reads, keys.All) {
		return Conflict
	}
	return Commit
}

// NewerInAny yields the versions in some buckets that change what any of the scans read, each once. If there are too many
// to try, it yields the rest untried. It changes the order of the scans.
func (h *History) NewerInAny(reads []SpanRead, among keys.Set) iter.Seq[recent.Row] {
	reads = slices.DeleteFunc(reads, func(r SpanRead) bool { return h.Untouched(r.Span.Table, r.AsOf) })
	slices.SortFunc(reads, byStart)
	return func(yield func(recent.Row) bool) {
		var index spanIndex
		for rest := reads; len(rest) > 0; {
			table := rest[0].Span.Table
			count := sort.Search(len(rest), func(i int) bool { return rest[i].Span.Table > table })
			buckets, oldest := index.build(rest[:count])
			for row := range h.NewerIn(keys.Span{Table: table}, buckets.Intersect(among), oldest) {
				if index.changedBy(row) && !yield(row) {
					return
				}
			}
			rest = rest[count:]
		}
	}
}

// NewerInEach is NewerIn for some scans of one table, in one walk. It yields each version with its scan, and changes the order of the scans.
func (h *History) NewerInEach(reads []SpanRead) iter.Seq2[*Predicate, recent.Row] {
	return func(yield func(*Predicate, recent.Row) bool) {
		var x spanIndex
		slices.SortFunc(reads, byStart)
		buckets, oldest := x.build(reads)
		for row := range h.NewerIn(keys.Span{Table: reads[0].Span.Table}, buckets, oldest) {
			for r := range x.holding(row.Key) {
				if row.Version > r.AsOf && !yield(r.Predicate, row) {
					return
				}
			}
		}
	}
}

func byStart(a, b SpanRead) int {
	return cmp.Or(cmp.Compare(a.Span.Table, b.Span.Table), bytes.Compare(a.Span.Start, b.Span.Start))
}

// Holding returns a function that yields those of one table's scans whose span holds a key. It changes the order of the scans.
func Holding(reads []SpanRead) func(keys.Key) iter.Seq[*Predicate] {
	var x spanIndex
	if slices.SortFunc(reads, byStart); len(reads) > 0 {
		x.build(reads)
	}
	return func(key keys.Key) iter.Seq[*Predicate] {
		return func(yield func(*Predicate) bool) {
			for r := range x.holding(key) {
				if !yield(r.Predicate) {
					return
				}
			}
		}
	}
}

func (x *spanIndex) holding(key keys.Key) iter.Seq[*SpanRead] {
	return func(yield func(*SpanRead) bool) {
		columns := key.Columns()
		for i := x.begun(columns) - 1; i >= 0 && endsAfter(x.reach[i], columns); i-- {
			if r := &x.reads[i]; r.Span.Contains(key) && !yield(r) {
				return
			}
		}
	}
}

// spanIndex finds the spans of one table that hold a key.
type spanIndex struct {
	// reads are in the order of their starts.
	reads []SpanRead
	// reach[i] is the furthest end among reads[:i+1]. An empty one is no bound.
	reach         [][]byte
	tried, passed int
}

// build returns the buckets that the reads touch, and the oldest of their timestamps.
func (x *spanIndex) build(reads []SpanRead) (buckets keys.Set, oldest clock.Timestamp) {
	x.reads, x.reach, oldest = reads, x.reach[:0], reads[0].AsOf
	reach := reads[0].Span.End
	for _, r := range reads {
		if end := r.Span.End; len(end) == 0 || endsAfter(end, reach) && len(reach) > 0 {
			reach = end
		}
		x.reach, buckets, oldest = append(x.reach, reach), buckets.Union(r.Span.Buckets()), min(oldest, r.AsOf)
	}
	return buckets, oldest
}

func endsAfter(end, columns []byte) bool { return len(end) == 0 || bytes.Compare(end, columns) > 0 }

// begun returns how many of the spans start at or before some columns.
func (x *spanIndex) begun(columns []byte) int {
	return sort.Search(len(x.reads), func(i int) bool { return bytes.Compare(x.reads[i].Span.Start, columns) > 0 })
}

// changedBy reports whether a version changes what any of the scans read, or is one too many to try.
func (x *spanIndex) changedBy(row recent.Row) bool {
	columns := row.Key.Columns()
	for i := x.begun(columns) - 1; i >= 0 && endsAfter(x.reach[i], columns); i-- {
		r := &x.reads[i]
		if row.Version <= r.AsOf || !r.Used.Meets(row.Changed) || !r.Span.Contains(row.Key) {
			x.passed++
		} else if x.tried++; r.ChangedBy(row.Key, row.Value, row.Changed) {
			return true
		}
		if x.tried > maxTriedInAll || x.passed > maxPassedInAll {
			return true
		}
	}
	return false
}
