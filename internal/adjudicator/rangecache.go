package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// When all transactions scan the end of one range, for the next number or the next job, each finds its
// span rewritten by every commit of the last round trip. To merge those writes in for each request costs
// the square of the rate. So such a span is cached here, and kept up to date write by write. Reruns share it.
//
// Only a lone adjudicator caches ranges. It has every write the moment that it is stamped, so a rerun
// that commits at once needs no check of what it saw in one. Any other rerun is made again.
//
// Nothing checks a cached range against the stores, and every client's rerun believes it. So it is made only of rows that
// this adjudicator has fetched itself, never of those that a request brought.

const (
	// A span is cached if it has had hotWrites since it was read, and dropped once it has
	// not been looked through for rangeIdle.
	hotWrites = 8
	rangeIdle = time.Second
	// A cached range that passes either of these is trimmed to the half that scans begin with.
	maxRangeRows  = 4096
	maxRangeBytes = 1 << 20
	// There are at most maxRanges in all, and maxPerScope that one write has to be tried against.
	maxRanges, maxPerScope = 256, 16
)

// cachedRange is the present content of a span, or those of its rows that match a filter.
type cachedRange struct {
	span    keys.Span
	filter  []byte
	match   Match
	reverse bool
	// rows are in order, and have their own memory, of which bytes is the size.
	rows  []recent.Row
	bytes int
	used  time.Duration
	// upkeep is the work of its filter since it was last used.
	upkeep time.Duration
}

// scope is all buckets of a table, or one of them. Cached ranges are filed by it, so that a write is tried
// against few.
type scope struct {
	table  keys.Table
	narrow bool
	bucket keys.Bucket
}

func scopeOf(span keys.Span) scope {
	if span.Narrow {
		return scope{span.Table, true, span.Bucket}
	}
	return scope{table: span.Table}
}

// scopesOf returns the two scopes that have a key.
func scopesOf(key keys.Key) [2]scope {
	return [2]scope{{key.Table(), true, key.Bucket()}, {table: key.Table()}}
}

// rangeCache has the cached ranges of all tables.
type rangeCache struct {
	byScope map[scope][]*cachedRange
	count   int
	// fetching says that the rows for a new range are being read.
	fetching bool
}

// around returns the cached ranges that may have a key.
func (c *rangeCache) around(key keys.Key) [2][]*cachedRange {
	if c.count == 0 {
		return [2][]*cachedRange{}
	}
	scopes := scopesOf(key)
	return [2][]*cachedRange{c.byScope[scopes[0]], c.byScope[scopes[1]]}
}

// apply brings the cached ranges up to date with a write that has been stamped. It drops those that cost more to keep than they
// can save a rerun, or a large commit would try each of its rows on each of their filters.
func (c *rangeCache) apply(w keys.Write) {
	for i, list := range c.around(w.Key) {
		for _, r := range list {
			if r.span.Contains(w.Key) {
				r.set(w.Key, w.Value)
				r.trim()
			}
		}
		if slices.ContainsFunc(list, (*cachedRange).costly) {
			c.drop(scopesOf(w.Key)[i], (*cachedRange).costly)
		}
	}
}

func (w *cachedRange) costly() bool { return w.upkeep > maxFilterWork/2 }

func (w *cachedRange) set(key keys.Key, value []byte) {
	at, found := recent.Search(w.rows, key.Columns())
	if found {
		w.bytes -= len(key) + len(w.rows[at].Value)
	}
	switch stays := value != nil && (w.match == nil || w.match(key, value)); {
	case stays:
		if !found {
			w.rows = slices.Insert(w.rows, at, recent.Row{})
		}
		own := slices.Concat(key, value)
		w.rows[at], w.bytes = recent.Row{Key: own[:len(key):len(key)], Value: slices.Clip(own[len(key):])}, w.bytes+len(own)
	case found && at < len(w.rows)/2: // A queue is taken from its front.
		copy(w.rows[1:], w.rows[:at])
		takeFirst(&w.rows)
	case found:
		w.rows = slices.Delete(w.rows, at, at+1)
	}
}

func (w *cachedRange) trim() {
	for len(w.rows) > 1 && (len(w.rows) > maxRangeRows || w.bytes > maxRangeBytes) {
		half := len(w.rows) / 2
		from, to, edge := half, len(w.rows), &w.span.End
		if w.reverse {
			from, to, edge = 0, half, &w.span.Start
		}
		*edge = w.rows[half].Key.Columns()
		for _, row := range w.rows[from:to] {
			w.bytes -= len(row.Key) + len(row.Value)
		}
		w.rows = slices.Delete(w.rows, from, to)
	}
}

// get returns a key's value, if a cached range shows it.
func (c *rangeCache) get(key keys.Key) (value []byte, shown bool) {
	for _, list := range c.around(key) {
		for _, w := range list {
			if !w.span.Contains(key) {
				continue
			}
			if row, found := recent.Find(w.rows, key); found || w.filter == nil {
				return row.Value, true
			}
		}
	}
	return nil, false
}

// find returns the cached range that shows the most of a scan's beginning, or nil.
func (c *rangeCache) find(q *store.Scan, filter []byte) (best *cachedRange) {
	for _, w := range c.byScope[scopeOf(q.Span)] {
		if bytes.Equal(w.filter, filter) && coversFirst(w.span, q) && (best == nil || reachesFurther(w.span, best.span, q.Reverse)) {
			best = w
		}
	}
	return best
}

// useRange is find, for an attempt that is going to read the range.
func (th *thread) useRange(q *store.Scan, filter []byte) *cachedRange {
	w := th.t.rangeCache.find(q, filter)
	if w != nil {
		th.change(func() { w.used, w.upkeep = th.t.env.Now(), 0 })
	}
	return w
}

// before returns a cached range that ends just where a scan begins, and has room to grow, or nil.
func (c *rangeCache) before(q *store.Scan, filter []byte) *cachedRange {
	from := farEdge(q.Span, !q.Reverse)
	for _, w := range c.byScope[scopeOf(q.Span)] {
		hasRoom := len(w.rows) < maxRangeRows/2 && w.bytes < maxRangeBytes/2
		if hasRoom && len(from) > 0 && w.reverse == q.Reverse && bytes.Equal(farEdge(w.span, w.reverse), from) && bytes.Equal(w.filter, filter) {
			return w
		}
	}
	return nil
}

func (t *term) hasRoomForRange(span keys.Span) bool {
	return len(t.peers) == 1 && t.rangeCache.count < maxRanges && len(t.rangeCache.byScope[scopeOf(span)]) < maxPerScope
}

// knownPart returns a copy of a scan's span, up to where a span that covers its beginning ends.
func knownPart(q *store.Scan, known keys.Span) keys.Span {
	span := q.Span
	if reachesFurther(span, known, q.Reverse) {
		span, _ = q.Split(farEdge(known, q.Reverse))
	}
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	return span
}

// cacheSpan caches a hot span that is up to date, from where a scan begins in it. If a request
// brought the span, it is read again from the stores. No one waits for that.
func (t *term) cacheSpan(hot *spanItem, q *store.Scan, filter []byte) {
	if hot.fetched && hot.doubts == t.doubts {
		t.addRange(hot, q, filter)
		return
	}
	if t.rangeCache.fetching || !t.hasRoomForRange(q.Span) {
		return
	}
	span, filter := knownPart(q, hot.Span), bytes.Clone(filter)
	again := &store.Scan{Span: span, Buckets: span.Buckets(), Reverse: q.Reverse, Limit: manyRows}
	read := &store.Read{Scan: again, At: t.fetchAt(), Deadline: t.env.Now() + fetchTimeout}
	t.rangeCache.fetching = true
	t.readStores(read, func() {
		t.rangeCache.fetching = false
		if read.Err != nil || t.rangeCache.find(again, filter) != nil {
			return
		}
		if !t.history.CoversSpan(span, read.At) {
			return // [R4]
		}
		fetched := t.fetchedSpan(read)
		if _, ok := t.catchUp(&fetched); ok {
			t.addRange(&fetched, again, filter)
		}
	})
}

func (t *term) addRange(known *spanItem, q *store.Scan, filter []byte) {
	if !known.fetched || !known.current || known.doubts != t.doubts {
		panic("adjudicator: a cached range must be made of the stores' rows and all newer writes")
	}
	c, span := &t.rangeCache, knownPart(q, known.Span)
	// Each scan of a queue passes through all the ranges that have been emptied, so those would never fall idle, and soon fill the scope.
	w := c.before(q, filter)
	switch {
	case w != nil && w.reverse:
		w.span.Start = span.Start
	case w != nil:
		w.span.End = span.End
	case !t.hasRoomForRange(q.Span):
		return
	default:
		w = &cachedRange{span: span, filter: bytes.Clone(filter), reverse: q.Reverse, used: t.env.Now()}
		if filter != nil {
			w.match = t.reruns.Compile(w.filter, &w.upkeep)
		}
		c.byScope[scopeOf(span)] = append(c.byScope[scopeOf(span)], w)
		c.count++
	}
	for _, row := range known.rows {
		if span.Contains(row.Key) {
			w.set(row.Key, row.Value)
		}
	}
	w.trim()
	t.budget.spent, w.upkeep = t.budget.spent+w.upkeep, 0
	t.Counters.CachedRanges.Add(1)
}

func (c *rangeCache) dropIdle(now time.Duration) {
	for scope := range c.byScope {
		c.drop(scope, func(w *cachedRange) bool { return now > w.used+rangeIdle })
	}
}

func (c *rangeCache) drop(in scope, picks func(*cachedRange) bool) {
	list := c.byScope[in]
	kept := slices.DeleteFunc(list, picks)
	c.byScope[in], c.count = kept, c.count-len(list)+len(kept)
	if len(kept) == 0 {
		delete(c.byScope, in)
	}
}
