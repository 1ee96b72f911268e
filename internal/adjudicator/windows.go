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
// the square of the rate. So a copy of such a span, a window, is kept up to date here, write by write,
// and reruns share it.
//
// Only a lone adjudicator keeps windows. It has every write the moment that it is stamped, so a rerun
// that commits at once needs no check of what it saw in one. Any other rerun is made again.
//
// Nothing checks a window against the stores, and every client's rerun believes it. So it is made only of rows that
// this adjudicator has fetched itself, never of those that a request brought.

const (
	// A window is opened on a span that has had hotWrites since it was read, and closed once it has
	// not been looked through for windowIdle.
	hotWrites  = 8
	windowIdle = time.Second
	// A window that passes either of these is trimmed to the half that scans begin with.
	maxWindowRows  = 4096
	maxWindowBytes = 1 << 20
	// There are at most maxWindows in all, and maxPerScope that one write has to be tried against.
	maxWindows, maxPerScope = 256, 16
)

// window is the present content of a span, or those of its rows that match a filter.
type window struct {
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

// scope is all buckets of a table, or one of them. Windows are filed by it, so that a write is tried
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

type windows struct {
	byScope map[scope][]*window
	count   int
	// fetching says that the rows for a new one are being read.
	fetching bool
}

// around returns the windows that may have a key.
func (ws *windows) around(key keys.Key) [2][]*window {
	if ws.count == 0 {
		return [2][]*window{}
	}
	scopes := scopesOf(key)
	return [2][]*window{ws.byScope[scopes[0]], ws.byScope[scopes[1]]}
}

// apply brings the windows up to date with a write that has been stamped. It closes those that cost more to keep than they
// can save a rerun, or a large commit would try each of its rows on each of their filters.
func (ws *windows) apply(w keys.Write) {
	for i, list := range ws.around(w.Key) {
		for _, window := range list {
			if window.span.Contains(w.Key) {
				window.set(w.Key, w.Value)
				window.trim()
			}
		}
		if slices.ContainsFunc(list, (*window).costly) {
			ws.close(scopesOf(w.Key)[i], (*window).costly)
		}
	}
}

func (w *window) costly() bool { return w.upkeep > MaxWork }

func (w *window) set(key keys.Key, value []byte) {
	at, found := recent.Search(w.rows, key.Columns())
	if found {
		w.bytes -= len(key) + len(w.rows[at].Value)
		w.rows = slices.Delete(w.rows, at, at+1)
	}
	if value != nil && (w.match == nil || w.match(key, value)) {
		w.bytes += len(key) + len(value)
		w.rows = slices.Insert(w.rows, at, recent.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}
}

func (w *window) trim() {
	for len(w.rows) > 1 && (len(w.rows) > maxWindowRows || w.bytes > maxWindowBytes) {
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

// get returns a key's value, if a window shows it.
func (ws *windows) get(key keys.Key) (value []byte, shown bool) {
	for _, list := range ws.around(key) {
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

// find returns the window that shows the most of a scan's beginning, or nil.
func (ws *windows) find(q *store.Scan, filter []byte) (best *window) {
	for _, w := range ws.byScope[scopeOf(q.Span)] {
		if bytes.Equal(w.filter, filter) && coversFirst(w.span, q) && (best == nil || reachesFurther(w.span, best.span, q.Reverse)) {
			best = w
		}
	}
	return best
}

func (t *tenure) hasRoomForWindow(span keys.Span) bool {
	return len(t.peers) == 1 && t.windows.count < maxWindows && len(t.windows.byScope[scopeOf(span)]) < maxPerScope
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

// wantWindow has a window opened on a hot span that is up to date, from where a scan begins in it. If a request
// brought the span, it is read again from the stores. No one waits for that.
func (t *tenure) wantWindow(hot *spanItem, q *store.Scan, filter []byte) {
	if hot.fetched {
		t.openWindow(hot, q, filter)
		return
	}
	if t.windows.fetching || !t.hasRoomForWindow(q.Span) {
		return
	}
	span, filter := knownPart(q, hot.Span), bytes.Clone(filter)
	again := &store.Scan{Span: span, Buckets: span.Buckets(), Reverse: q.Reverse, Limit: readAhead}
	read := &store.Read{Scan: again, At: t.fetchAt(), Deadline: t.env.Now() + fetchTimeout}
	read.Done = func() {
		t.windows.fetching = false
		if read.Err != nil || t.tenure != t || t.windows.find(again, filter) != nil {
			return
		}
		if !t.history.CoversAll(span.Buckets(), span.Table, read.At) {
			return // [R4]
		}
		fetched := t.fetchedSpan(read)
		if _, ok := t.catchUp(&fetched); ok {
			t.openWindow(&fetched, again, filter)
		}
	}
	t.windows.fetching = true
	t.stores.Start(read)
}

func (t *tenure) openWindow(known *spanItem, q *store.Scan, filter []byte) {
	if !known.fetched || !known.current {
		panic("adjudicator: a window must be made of the stores' rows and all newer writes")
	}
	if !t.hasRoomForWindow(q.Span) {
		return
	}
	ws, span := &t.windows, knownPart(q, known.Span)
	w := &window{span: span, filter: bytes.Clone(filter), reverse: q.Reverse, used: t.env.Now()}
	if filter != nil {
		w.match = t.reruns.Compile(w.filter, &w.upkeep)
	}
	for _, row := range known.rows {
		if span.Contains(row.Key) {
			w.set(row.Key, row.Value)
		}
	}
	w.trim()
	t.budget.spent, w.upkeep = t.budget.spent+w.upkeep, 0
	ws.byScope[scopeOf(span)] = append(ws.byScope[scopeOf(span)], w)
	ws.count++
	t.Counters.Windows.Add(1)
}

func (ws *windows) closeIdle(now time.Duration) {
	for scope := range ws.byScope {
		ws.close(scope, func(w *window) bool { return now > w.used+windowIdle })
	}
}

func (ws *windows) close(in scope, picks func(*window) bool) {
	list := ws.byScope[in]
	open := slices.DeleteFunc(list, picks)
	ws.byScope[in], ws.count = open, ws.count-len(list)+len(open)
	if len(open) == 0 {
		delete(ws.byScope, in)
	}
}
