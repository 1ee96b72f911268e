package adjudicator

import (
	"bytes"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/rangecache"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// A one-message transaction that conflicts is run again here, on the newest accepted values. So a
// hot key is busy for one execution rather than for a wide-area round trip. Its request brings along
// what its first attempt read, which is nearly always all that the next one needs.

// Reruns is what an adjudicator is handed in place of a knowledge of SQL.
type Reruns struct {
	Run        Runner
	Threads    Threads
	ApplyDelta ApplyDelta
	// Compile makes sense of a span's filter, or returns nil. Each match adds its work to spent, unless that is nil.
	Compile func(filter []byte, spent *time.Duration) Match
}

// Source is what a rerun reads. It never waits: for a row that it does not know, it makes a note
// and says that there is none. The result of such a rerun is thrown away, but it has shown in one go
// what has to be fetched.
type Source interface {
	Get(key keys.Key) []byte
	// Peek is Get for a key that need not be checked. It may give what the first attempt read.
	Peek(key keys.Key) []byte
	// Scan may leave out rows that do not match the filter.
	Scan(q *store.Scan, filter []byte) store.Page
	Rely(definitions []keys.Definition)
	// Missed reports whether it has had to say that of some row.
	Missed() bool
	// Taken reports whether another client has a row locked, so that it could not be locked at once.
	Taken(key keys.Key, mode lock.Mode) bool
	// Owns reports whether a key is in this adjudicator's range.
	Owns(key keys.Key) bool
}

// Runner runs a request's program.
type Runner func(source Source, program []byte, allowed Allowance) Result

// Result is what came of a rerun. It lasts until the next.
type Result struct {
	Ending Ending
	Writes []keys.Write
	Answer []byte
	// Work is how much it used. Client is whose share of the time that is.
	Work   time.Duration
	Client uint16
	// Prepare comes with Unprepared. It is slow, and safe for any goroutine.
	Prepare func()
}

// Ending says why a rerun ended.
type Ending uint8

// Only a rerun that has Finished has writes and an answer.
const (
	Finished Ending = iota
	// NeedsGateway says that no rerun can finish.
	NeedsGateway
	// OutOfWork and Stopped say that it passed the Work, or the Time, of its Allowance.
	OutOfWork
	Stopped
	// Unprepared says that it needs something that has not been compiled on this node.
	Unprepared
)

const (
	// A transaction that still needs more after this many extensions goes back to its gateway.
	maxExtensions = 16
	maxItems      = 2048
	// A scan fetches fetchRows, or mostRows where that is evidently too few. One that expects a row or two
	// fetches fewestRows, since the stores may still have some that have been taken meanwhile.
	fewestRows, fetchRows, mostRows = 16, 64, 1024
)

// source implements Source, for one rerun.
type source struct {
	t *term
	x *txn
	// grew says that the transaction has got an item that its intents may not cover.
	grew bool
	// unsure says that it has read what has yet to be checked, and lost what cannot be had here.
	unsure, lost bool
	// scanned is the last cached range that it has read, and missedAfter what that was when it first missed a key.
	scanned, missedAfter *rangecache.Range
	missingKeys          []recent.Row
	missingScans         []store.Scan

	// readOnly says that other threads are reading the term, which must therefore stay as it is. Then touched has the cached
	// ranges that it has read, and needsTerm says that it wanted more of the term than it may have.
	readOnly, needsTerm bool
	touched             []*rangecache.Range
}

// rerun makes another attempt at a transaction that has all its intents. It reports whether the
// transaction should be advanced again at once.
func (t *term) rerun(x *txn) bool {
	s, allowed, result := t.attemptAgain(x)
	keepsChanging, changed := x.changed && x.extensions > 0, x.changed
	x.changed = false
	t.Counters.Reruns.Add(1)
	t.noteRerun(&result)
	if t.suspends(x, allowed, &result) {
		x.changed = changed
		return true
	}
	writes, answer := result.Writes, result.Answer

	s.unsure = t.expand(x) || s.unsure
	complete := !s.unsure && !s.Missed()
	if s.lost || result.failedForGood(complete) || t.evadesReservations(writes) {
		x.stopReruns()
		return true
	}
	// The rows of a new table get new keys with every schema change that goes first. So such a change
	// keeps the catalog, and asks for all its intents in one round trip.
	alters := x.altersSchema()
	for i := 0; i < len(writes) && (complete || alters); i++ {
		s.lockForWriting(writes[i].Key, writes[i].Value)
	}
	if complete && s.intentsSuffice() {
		if !t.yields(x, writes) {
			x.reruns++
			t.commit(x, writes, answer)
		}
		return false
	}
	if x.extensions++; x.extensions > maxExtensions || len(x.items) > maxItems {
		x.stopReruns()
		return true
	}
	// If its keys depend on a value that keeps changing, it gets nowhere unless it keeps that value.
	x.pessimistic = x.pessimistic || alters || keepsChanging
	if x.pessimistic && !t.blocked(x) {
		t.lockLocally(x)
	}
	t.fetch(x, s)
	return true
}

// attemptAgain runs the transaction's program, unless another thread has done so on the same values.
func (t *term) attemptAgain(x *txn) (*source, Allowance, Result) {
	if ready := t.takeSpeculation(x); ready != nil {
		return &ready.source, ready.allowed, ready.result
	}
	t.source = source{t: t, x: x}
	allowed := allowance(x, t.budget.left(x.cost.place != 0) > 0)
	result := t.reruns.Run(&t.source, x.program, allowed)
	t.budget.spent += result.costlyWork()
	return &t.source, allowed, result
}

// failedForGood reports whether no later rerun will do better. One that lacked some rows may have failed for that.
func (r *Result) failedForGood(hadAllRows bool) bool {
	return r.Ending == Stopped || hadAllRows && r.Ending != Finished
}

// intentsSuffice reports whether all that the rerun touched is checked and locked. New keys need new intents [R1],
// but this adjudicator's own are to be had on the spot.
func (s *source) intentsSuffice() bool {
	switch {
	case s.unsure:
		return false
	case s.grew:
		return s.x.current && !s.t.blocked(s.x)
	}
	return true
}

func (t *term) blocked(x *txn) bool {
	_, blocked := t.obstacle(x)
	return blocked
}

// Peek implements Source.
func (s *source) Peek(key keys.Key) []byte {
	if item := s.x.item(key); item != nil && item.known {
		return item.value
	}
	return s.Get(key)
}

// Taken implements Source.
func (s *source) Taken(key keys.Key, mode lock.Mode) bool {
	return s.t.queue.Taken(s.x.client, &lock.Lock{Mode: mode, Key: key})
}

// Owns implements Source.
func (s *source) Owns(key keys.Key) bool { return s.t.owns(key) }

// Missed implements Source.
func (s *source) Missed() bool { return len(s.missingKeys)+len(s.missingScans) > 0 }

// startChecking makes an ordinary item of one that was only brought along.
func (s *source) startChecking(item *item) {
	if item != nil && item.unchecked {
		item.unchecked, item.own, s.unsure = false, s.t.owns(item.key), true
		s.x.current = s.x.current && !s.t.needsOwner(item)
	}
}

// Get implements Source.
func (s *source) Get(key keys.Key) []byte {
	item := s.x.item(key)
	s.startChecking(item)
	if item != nil && item.known {
		return item.value
	}
	for i := range s.x.spans {
		if span := &s.x.spans[i]; !span.bare && span.Span.Contains(key) {
			if value, known := s.t.valueInSpan(span, key); known {
				return value
			}
		}
	}
	hit, cached := s.t.cached(key)
	if hit.AsOf == rangecache.Current {
		return hit.Value
	}
	if item == nil && s.t.owns(key) {
		if row, ok := s.t.history.Newer(key, key.Hash(), hit.AsOf); ok {
			return s.learn(row.Key, row.Value, row.Version)
		}
	}
	if item == nil && cached {
		s.t.Counters.CacheHits.Add(1)
		s.x.minTS = max(s.x.minTS, hit.AsOf)
		return s.learn(bytes.Clone(key), hit.Value, hit.AsOf)
	}
	if len(s.missingKeys) == 0 {
		s.missedAfter = s.scanned
	}
	s.missingKeys = append(s.missingKeys, recent.Row{Key: bytes.Clone(key)})
	return nil
}

// learn makes an item of a key whose value is known as of a timestamp, from which it is then checked [R1].
func (s *source) learn(key keys.Key, value []byte, asOf clock.Timestamp) []byte {
	item := s.t.addItem(s.x, key, asOf)
	item.known, item.value, s.grew = true, value, true
	s.x.current = s.x.current && !s.t.needsOwner(item)
	return value
}

// Scan implements Source. It answers from the cached range, or else the transaction's own span, that covers
// the most of q's beginning.
func (s *source) Scan(q *store.Scan, filter []byte) store.Page {
	if r := s.t.cachedRange(q, filter); r != nil {
		if s.readOnly {
			s.touched = append(s.touched, r)
		} else {
			s.t.cache.Touch(r, s.t.env.Now())
		}
		s.scanned = r
		return pageOf(r.Rows, r.Span, q)
	}
	var best *spanItem
	refiltered, long := false, s.scanned != nil || s.x.extensions > 0
	for i := range s.x.spans {
		switch span := &s.x.spans[i]; {
		case !coversFirst(span.Span, q) || s.t.cheaperToFetch(s.x, span):
		case span.bare:
			long = true
		case span.filter != nil && !bytes.Equal(span.filter, filter):
			refiltered = true
		case best == nil || reachesFurther(span.Span, best.Span, q.Reverse):
			best = span
		}
	}
	if best == nil {
		// A whole table is too much to fetch a page at a time.
		wholeTable := !q.Span.Narrow && len(q.Span.Start)+len(q.Span.End) == 0
		s.lost = s.lost || refiltered && wholeTable
		missing := *q
		missing.Span.Start, missing.Span.End = bytes.Clone(q.Span.Start), bytes.Clone(q.Span.End)
		missing.Limit = min(max(2*q.Limit, fewestRows), fetchRows)
		if long {
			missing.Limit = mostRows
		}
		s.missingScans = append(s.missingScans, missing)
		return store.Page{}
	}
	newer, ok := s.t.catchUp(best)
	if !ok {
		s.lost = true
		return store.Page{}
	}
	if newer >= hotWrites || s.x.extensions > 0 && len(best.Matched) > fetchRows {
		s.cacheSpan(best, q, filter)
	}
	return pageOf(best.rows, best.Span, q)
}

// lockForWriting makes sure that the transaction wants a key to itself.
func (s *source) lockForWriting(key keys.Key, value []byte) {
	item := s.x.item(key)
	s.startChecking(item)
	if item == nil {
		// Either it did not read the key, or a span covers that. So there is nothing to check.
		item = s.t.addItem(s.x, bytes.Clone(key), max(s.t.last, s.x.minTS))
	}
	if !item.exclusive {
		item.exclusive, s.grew = true, true
		if s.t.intents.index.Len() > 0 {
			// Without the value it would wait for every filter on its table.
			item.foreseen, item.next = true, bytes.Clone(value)
		}
		s.x.current = s.x.current && !s.t.needsOwner(item)
	}
}

// fetch reads what a rerun missed from the stores, and then advances the transaction.
func (t *term) fetch(x *txn, s *source) {
	// Memory has every write above this timestamp, and the stores every write up to it.
	at := max(t.board.Store.Load().Frontier, t.history.Horizon())
	start := func(read *store.Read, learn func()) {
		read.At, read.Deadline = at, t.env.Now()+fetchTimeout
		read.Done = func() {
			x.fetching--
			if x.state == ended || t.term != t {
				return
			}
			x.tooOld = x.tooOld || read.Err != nil
			if read.Err == nil {
				learn()
			}
			x.minTS, x.current = max(x.minTS, at), false
			t.fetched(x)
		}
		x.fetching++
		t.Counters.Fetches.Add(1)
		t.stores.Start(read)
	}
	if rows := s.missingKeys; len(rows) > 0 {
		if s.missedAfter != nil {
			t.fetchFollowing(s.missedAfter, rows[0].Key, at)
		}
		start(&store.Read{Rows: rows}, func() {
			for _, row := range rows {
				item := x.item(row.Key)
				if item == nil {
					item = t.addItem(x, row.Key, at)
				}
				if !item.known {
					item.known, item.value, item.asOf, item.version = true, row.Value, at, at
				}
			}
			t.probeAbsent(x, rows, at)
		})
	}
	for _, q := range s.missingScans {
		read := &store.Read{Scan: &q}
		start(read, func() {
			page, span := q.Merge(read.Pages), q.Span
			if page.More {
				span, _ = q.Split(page.Edge)
			}
			t.addSpan(x, SpanRead{Span: span, Rows: recent.Newest(page.Rows)}, at)
		})
	}
}
