package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator/rangecache"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// A rerun that has to ask a store is run once more, and keeps its hot rows for a local round trip. That allows a few hundred
// commits a second. But reruns that follow each other mostly read what lies just beyond the last one's keys. So the
// range cache is filled ahead of them, in three cases.
//
//   - A counter keys the rows that are inserted. Such keys rise into an empty part of their table, so one look at how
//     far that reaches makes a negative entry for all that follow.
//   - All scan the end of one range, for the next number or the next job. To merge the last round trip's writes into each
//     request's own copy would cost the square of the rate, so they share a write-through range.
//   - That range is an index. Then the rows of its next entries are read ahead.

const (
	// A span is made write-through when it has had hotWrites since it was read.
	hotWrites = 8
	// rowsAhead is how many of an index's rows are read at a time.
	rowsAhead = 256
)

// readAhead bounds the reads of stores for which no transaction waits.
type readAhead struct {
	wide actor.Every
	// narrowAt is how far ahead of their rate the narrow probes have got. A rerun asks for several at once.
	narrowAt time.Duration
	// fetchingRows says that an index's rows are on their way.
	fetchingRows bool
}

func (r *readAhead) allowNarrow(now time.Duration) bool {
	const burst = 256 * narrowProbeEvery
	if r.narrowAt > now+burst {
		return false
	}
	r.narrowAt = max(r.narrowAt, now) + narrowProbeEvery
	return true
}

// cached returns what the range cache knows of a key, if the history has every later write [R4].
func (t *term) cached(key keys.Key) (rangecache.Hit, bool) {
	hit, found := t.cache.Get(key, t.env.Now())
	if hit.AsOf == rangecache.Current && !t.hasAllWritesTo(key) {
		return rangecache.Hit{}, false
	}
	if found && t.history.Covers(key.Bucket(), key.Table(), hit.AsOf) {
		return hit, true
	}
	return rangecache.Hit{}, false
}

// cachedRange returns the write-through range that has the most of a scan's beginning, or nil.
// A rerun that commits at once needs no check of what it saw there. Any other rerun is made again.
func (t *term) cachedRange(q *store.Scan, filter []byte) (best *rangecache.Range) {
	for _, r := range t.cache.CurrentIn(q.Span) {
		if !bytes.Equal(r.Filter, filter) || !coversFirst(r.Span, q) {
			continue
		}
		if best == nil || reachesFurther(r.Span, best.Span, q.Reverse) {
			best = r
		}
	}
	if best == nil || !t.hasAllWrites(best.Span) {
		return nil
	}
	return best
}

// cacheSpan makes a write-through range of a span that is up to date, from where a scan begins in it.
func (s *source) cacheSpan(known *spanItem, q *store.Scan, filter []byte) {
	t, span := s.t, q.Span
	if !t.hasAllWrites(span) || !t.cache.HasRoom(span) {
		return
	}
	if s.readOnly {
		s.needsTerm = true
		return
	}
	if reachesFurther(span, known.Span, q.Reverse) {
		span, _ = q.Split(farEdge(known.Span, q.Reverse))
	}
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	r := &rangecache.Range{Span: span, Filter: bytes.Clone(filter), Reverse: q.Reverse}
	if filter != nil {
		r.Match = t.reruns.Compile(r.Filter, nil)
	}
	t.cache.AddCurrent(r, known.rows, t.env.Now())
	t.Counters.CachedRanges.Add(1)
}

// probeAbsent makes negative entries from those of a rerun's keys that had no rows at a timestamp.
//
// If the first attempt inserted into the same bucket, the counter is in a later column of the key, and
// the keys that follow will be in that bucket too. Otherwise they may be in any, and only a counter that is so
// hot that the transaction has had to lock it is worth the search.
func (t *term) probeAbsent(x *txn, fetched []recent.Row, at clock.Timestamp) {
	var probed []keys.Table
	for _, row := range fetched {
		key := row.Key
		if row.Value != nil || len(key.Columns()) == 0 || slices.Contains(probed, key.Table()) {
			continue
		}
		if _, known := t.cached(key); known {
			continue
		}
		probed = append(probed, key.Table())
		span := keys.Span{Table: key.Table(), Start: bytes.Clone(key.Columns())}
		if x.insertedBeside(key) {
			span.Narrow, span.Bucket = true, key.Bucket()
		}
		if t.mayProbe(x, span) {
			t.probe(span, at)
		}
	}
}

func (t *term) mayProbe(x *txn, span keys.Span) bool {
	if span.Narrow && t.readAhead.allowNarrow(t.env.Now()) {
		return true
	}
	return x.pessimistic && t.readAhead.wide.Due(t.env.Now(), wideProbeEvery)
}

// insertedBeside reports whether the first attempt inserted a key that begins as this one does. One whose
// first column is the counter is in the same bucket only by chance, and then its probe is merely wasted.
func (x *txn) insertedBeside(key keys.Key) bool {
	return slices.ContainsFunc(x.writes, func(w keys.Write) bool {
		return w.Op == keys.Insert && w.Key.Table() == key.Table() && w.Key.Bucket() == key.Bucket()
	})
}

// probe looks how far a span has no rows at a timestamp.
func (t *term) probe(span keys.Span, at clock.Timestamp) {
	now, q := t.env.Now(), &store.Scan{Span: span, Buckets: span.Buckets(), Limit: 1}
	read := &store.Read{Scan: q, At: at, Deadline: now + fetchTimeout}
	read.Done = func() {
		if read.Err != nil {
			return
		}
		if page := q.Merge(read.Pages); len(page.Rows) > 0 {
			span.End = bytes.Clone(page.Rows[0].Key.Columns())
		} else if page.More {
			span.End = bytes.Clone(page.Edge)
		}
		t.cache.AddEmpty(span, at, now)
	}
	t.stores.Start(read)
}

// fetchFollowing reads the rows that an index has after one that a rerun missed.
func (t *term) fetchFollowing(index *rangecache.Range, missing keys.Key, at clock.Timestamp) {
	if t.readAhead.fetchingRows {
		return
	}
	rows, now := index.Following(missing, rowsAhead), t.env.Now()
	if len(rows) == 0 {
		return
	}
	read := &store.Read{Rows: rows, At: at, Deadline: now + fetchTimeout}
	read.Done = func() {
		if t.readAhead.fetchingRows = false; read.Err == nil {
			t.cache.AddRows(rows, at, now)
		}
	}
	t.readAhead.fetchingRows = true
	t.stores.Start(read)
}
