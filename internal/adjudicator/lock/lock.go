// Package lock says which locks on keys and spans exclude each other, and finds them in an ordered index.
//
// It has no policy. Adjudicators use it for the holds that keep a transaction's keys between them, and
// the wait queue for reservations.
package lock

import (
	"bytes"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Mode says whether a lock excludes readers too.
type Mode uint8

// The modes, from the weaker to the stronger.
const (
	Shared Mode = iota
	Exclusive
)

// Lock is on one key, or on a span.
type Lock struct {
	Mode Mode
	// Key is nil if the lock is on Span. A shared one excludes only the writes that change its predicate.
	Key  keys.Key
	Span *conflict.Predicate
	// Filter is what the span's Match is compiled from.
	Filter []byte
	// Columns are those of Key's row that a reader uses, or that a writer changes.
	Columns keys.ColumnMask
	// Foreseen says that Value is what will be written to Key, so that predicates can be tried on it.
	Foreseen bool
	Value    []byte
}

// ForWrite returns the lock that a write needs.
func ForWrite(w keys.Write) Lock {
	return Lock{Mode: Exclusive, Key: w.Key, Columns: w.Changed, Foreseen: true, Value: w.Value}
}

// Table returns the table that the lock is in.
func (l *Lock) Table() keys.Table {
	if l.Key != nil {
		return l.Key.Table()
	}
	return l.Span.Span.Table
}

// Excludes reports whether two transactions cannot have the two locks at once.
func (l *Lock) Excludes(other *Lock) bool {
	switch {
	case l.Mode == Shared && other.Mode == Shared:
		return false
	case l.Key != nil && other.Key != nil:
		return bytes.Equal(l.Key, other.Key) && (l.Mode == other.Mode || l.Columns.Meets(other.Columns))
	case l.Key != nil:
		return other.spanExcludes(l)
	case other.Key != nil:
		return l.spanExcludes(other)
	}
	a, b := l.Span.Span, other.Span.Span
	return a.Table == b.Table && before(a.Start, b.End) && before(b.Start, a.End)
}

func before(start, end []byte) bool { return len(end) == 0 || bytes.Compare(start, end) < 0 }

func (l *Lock) spanExcludes(onKey *Lock) bool {
	if !l.Span.Span.Contains(onKey.Key) {
		return false
	}
	return l.Mode == Exclusive || !onKey.Foreseen || l.Span.ChangedBy(onKey.Key, onKey.Value, onKey.Columns)
}

// Fields implements wire.Value. Whoever decodes a lock with a Filter must compile it.
func (l *Lock) Fields(c *wire.Codec) {
	onSpan := l.Key == nil
	wire.Int(c, &l.Mode)
	wire.Flags(c, &onSpan, &l.Foreseen)
	c.Require(l.Mode <= Exclusive)
	if !onSpan {
		l.Key.Fields(c)
		wire.Int(c, &l.Columns)
		wire.Bytes(c, &l.Value)
		return
	}
	if c.Decoding() {
		l.Key, l.Span = nil, new(conflict.Predicate)
	}
	l.Span.Span.Fields(c)
	wire.Int(c, &l.Span.Used)
	wire.Bytes(c, &l.Filter)
	wire.Slice(c, &l.Span.Matched)
}

const (
	// MaxExact is how many locks a Set takes before it escalates. Each costs an index about a microsecond.
	MaxExact = 10_000
	// A table's locks of one mode are left as they are if there are fewer than minMerged.
	minMerged = 16
)

// Set gathers a transaction's locks. When they grow many it escalates: the locks of one mode in one table
// become a single span that covers them. That can only make others wait for no reason. The zero value is empty.
type Set struct {
	Locks []Lock
	// kept is how many were left by the last escalation.
	kept int
}

// Add adds a lock.
func (s *Set) Add(l Lock) {
	if s.Locks = append(s.Locks, l); len(s.Locks) > s.kept+MaxExact {
		s.escalate()
	}
}

func (s *Set) escalate() {
	counts, merged := map[tableMode]int{}, map[tableMode]*keys.Span{}
	for i := range s.Locks {
		counts[tableModeOf(&s.Locks[i])]++
	}
	kept := s.Locks[:0]
	for _, l := range s.Locks {
		at, span := tableModeOf(&l), l.cover()
		switch hull := merged[at]; {
		case counts[at] < minMerged:
			kept = append(kept, l)
		case hull == nil:
			p := &conflict.Predicate{Span: span}
			kept, merged[at] = append(kept, Lock{Mode: l.Mode, Span: p}), &p.Span
		default:
			widen(hull, span)
		}
	}
	clear(s.Locks[len(kept):])
	s.Locks, s.kept = kept, len(kept)
}

// cover returns a span of all buckets that includes what the lock is on.
func (l *Lock) cover() keys.Span {
	if l.Key == nil {
		return keys.Span{Table: l.Table(), Start: l.Span.Span.Start, End: l.Span.Span.End}
	}
	return keys.Span{Table: l.Table(), Start: l.Key.Columns(), End: keys.PrefixEnd(l.Key.Columns())}
}

func widen(hull *keys.Span, span keys.Span) {
	if bytes.Compare(span.Start, hull.Start) < 0 {
		hull.Start = span.Start
	}
	if len(hull.End) > 0 && before(hull.End, span.End) {
		hull.End = span.End
	}
}
