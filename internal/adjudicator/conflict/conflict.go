// Package conflict is the optimistic check: has anything that a transaction read been written since?
//
// It knows keys, timestamps and the writes of the last seconds. It makes nobody wait, and knows
// nothing of those who do, so no mistake in scheduling can make it pass what it should not.
package conflict

import (
	"iter"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Verdict is what the check says of a read.
type Verdict uint8

const (
	// Commit means that the read still holds.
	Commit Verdict = iota
	// Conflict means that a later write may have changed it.
	Conflict
	// TooOld means that the history does not reach back to the read, so nothing is known [R4].
	TooOld
)

func (v Verdict) String() string { return [...]string{"commit", "conflict", "too old"}[v] }

// MaxTried bounds the writes that are tried against one predicate. More than that are a conflict.
// One that changed none of the columns that were used is much cheaper to pass, and maxPassed bounds those.
const MaxTried, maxPassed = 2048, 32 << 10

// Predicate is what a scan read: the rows of a span, or those of them that match a filter.
//
// With a filter, a write conflicts only if the row matched when it was read, or matches now. Otherwise
// one scan with no index would conflict with every write to its table.
type Predicate struct {
	Span keys.Span
	// Used is what it used of each row, which includes all that Match looks at.
	Used keys.ColumnMask
	// Match is nil if the scan wanted every row. If it is not, Matched has the rows that it found, in order.
	Match   keys.Match
	Matched []recent.Row
	// Skipping is nil unless the scan was for SKIP LOCKED.
	Skipping *Skipping
	// Presence says that it is no scan, but stands for very many rows that were found to be there. Only a deletion changes that.
	Presence bool
}

// Skipping narrows the check of a scan for SKIP LOCKED. The rows that it locked are checked as keys, and it would not
// miss any other. So only a row that matches after a write can change its answer, and only one that it watches.
type Skipping struct {
	// It watches all but the Rows, which are in order, or Only those.
	Rows []recent.Row
	Only bool
}

// Watches reports whether a write of a key can matter.
func (s *Skipping) Watches(key keys.Key) bool {
	_, listed := recent.Find(s.Rows, key)
	return listed == s.Only
}

// ChangedBy reports whether a write of a key in the span changes what was read. A deletion has no value.
func (p *Predicate) ChangedBy(key keys.Key, value []byte, changed keys.ColumnMask) bool {
	if !p.Used.Meets(changed) {
		return false
	}
	if p.Presence {
		return value == nil
	}
	if p.Skipping != nil {
		return p.Skipping.Watches(key) && value != nil && (p.Match == nil || p.Match(key, value))
	}
	if p.Match == nil {
		return true
	}
	if _, matched := recent.Find(p.Matched, key); matched {
		return true
	}
	return value != nil && p.Match(key, value)
}

// Check tries the predicate against versions of keys in its span, all of which are newer than the read.
func (p *Predicate) Check(newer iter.Seq[recent.Row]) Verdict {
	tried, passed := 0, 0
	for row := range newer {
		if p.Used.Meets(row.Changed) {
			tried++
		} else {
			passed++
		}
		if tried > MaxTried || passed > maxPassed || p.ChangedBy(row.Key, row.Value, row.Changed) {
			return Conflict
		}
	}
	return Commit
}

// CheckKey checks the columns of a row that were used as of a timestamp, which for a writer are the Whole.
//
// It also returns the row's newest version, if that is above asOf, even with a Commit: another attempt
// may use other columns. That version's Changed meets the columns if, and only if, the verdict is a Conflict.
func (h *History) CheckKey(key keys.Key, hash uint64, asOf clock.Timestamp, used keys.ColumnMask) (recent.Row, Verdict) {
	newest, written := h.Newer(key, hash, asOf)
	if written && (used.Meets(newest.Changed) || h.changes(key, hash, asOf, used)) {
		newest.Changed = keys.Whole
		return newest, Conflict
	}
	switch {
	case !h.CoversKey(key, asOf):
		return recent.Row{}, TooOld
	case !written:
		return recent.Row{}, Commit
	}
	return newest, Commit
}

// CheckSpan checks a scan that was made as of a timestamp.
func (h *History) CheckSpan(p *Predicate, asOf clock.Timestamp) Verdict {
	if h.stillPresent(p, asOf) {
		return Commit
	}
	buckets := p.Span.Buckets()
	if !h.CoversSpan(p.Span, asOf) {
		return TooOld
	}
	return p.Check(h.NewerIn(p.Span, buckets, asOf))
}

// stillPresent reports whether a predicate is of Presence, in a table that is known to have no deletion above asOf.
func (h *History) stillPresent(p *Predicate, asOf clock.Timestamp) bool {
	return p.Presence && asOf >= h.start && *h.deleted.of(p.Span.Table) <= asOf
}
