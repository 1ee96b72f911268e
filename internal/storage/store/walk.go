package store

import (
	"bytes"
	"errors"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// A walk takes about newerAtOnce versions from each layer at a time, since commits wait meanwhile, and it may end long before it needs them.
const newerAtOnce = 2048

// walk visits rows where they lie, with no copy of them, and leaves the cache to the rows that transactions want.
type walk struct {
	visit func(key keys.Key, version clock.Timestamp, value []byte) bool
	// left is how many more entries it may go through. edge is set once it has stopped, and is just past the last.
	left int
	edge []byte
}

// pass reports whether the walk goes on after a row, which may be a deletion.
func (w *walk) pass(key keys.Key, version clock.Timestamp, value []byte) bool {
	w.left--
	if more := value == nil || w.visit(key, version, value); more && w.left > 0 {
		return true
	}
	w.edge = successor(bytes.Clone(key.Columns()))
	return false
}

// walk goes through a span of one bucket, in order.
func (s *Store) walk(w *walk, bucket keys.Bucket, span keys.Span, at clock.Timestamp) Refusal {
	for {
		reached, refusal := s.walkPart(w, bucket, span, at)
		if refusal != Answered || w.edge != nil || reached == nil {
			return refusal
		}
		span.Start = reached
	}
}

// walkPart returns where the next part begins, or nil.
func (s *Store) walkPart(w *walk, bucket keys.Bucket, span keys.Span, at clock.Timestamp) (reached []byte, _ Refusal) {
	var buckets keys.Set
	buckets.Add(bucket)
	s.mu.RLock()
	layers, refusal := s.findFor(at, buckets, span.Table, span.Table)
	if refusal != Answered || len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0 {
		s.mu.RUnlock()
		return nil, refusal
	}
	for _, l := range layers {
		if end := l.writes.endOfFirst(newerAtOnce, span, bucket); end != nil {
			span.End, reached = end, end
		}
	}
	var newer []recent.Row
	for _, l := range layers {
		newer = l.writes.appendSpan(newer, span, bucket, at)
	}
	b := layers[0].base
	b.refs.Add(1)
	s.mu.RUnlock()
	defer b.release()

	it, err := b.uncached.Iterate(boundsIn(bucket, span))
	if err == nil {
		w.merge(it, recent.Newest(newer))
		err = errors.Join(it.Error(), it.Close())
	}
	if err != nil {
		s.fail(err)
		return nil, NotHere
	}
	if w.edge != nil {
		span.End = w.edge
	}
	if s.quarantine.meets(span, buckets) {
		return nil, NotHere
	}
	return reached, Answered
}

// merge passes the stored rows, with the newer ones in their places.
func (w *walk) merge(stored Iterator, newer []recent.Row) {
	for ok := stored.First(); ok || len(newer) > 0; {
		order := -1
		if !ok {
			order = 1
		} else if len(newer) > 0 {
			order = bytes.Compare(stored.Key(), newer[0].Key)
		}
		var more bool
		if order < 0 {
			version, value := parseValue(stored.Value())
			more = w.pass(stored.Key(), version, value)
		} else {
			more, newer = w.pass(newer[0].Key, newer[0].Version, newer[0].Value), newer[1:]
		}
		if !more {
			return
		}
		if order <= 0 {
			ok = stored.Next()
		}
	}
}
