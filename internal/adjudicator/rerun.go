package adjudicator

import (
	"bytes"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/rowtable"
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
	ApplyDelta ApplyDelta
	// Open returns the routine for a template, or nil if its calls are to be sent back. Without Open, all are.
	Open func(template []byte) Routine
	// Compile makes sense of a span's filter, or returns nil. Each match adds its work to spent.
	Compile func(filter []byte, spent *time.Duration) Match
}

// Source is what a rerun reads. It never waits: for a row that it does not know, it makes a note
// and says that there is none. The result of such a rerun is thrown away, but it has shown in one go
// what has to be fetched.
type Source interface {
	Get(key keys.Key) []byte
	// Find is Get for a caller that has the key's Hash, and keeps no part of the value in its Result.
	Find(key keys.Key, hash uint64) []byte
	// Peek is Get for a key that need not be checked. It may give what the first attempt read.
	Peek(key keys.Key) []byte
	// Scan may leave out rows that do not match the filter.
	Scan(q *store.Scan, filter []byte) store.Page
	Rely(d keys.Definition)
	// Missed reports whether it has had to say that of some row.
	Missed() bool
	// Taken reports whether another client has a row locked, so that it could not be locked at once.
	Taken(l lock.Lock) bool
	// Clock returns the time of day, which is later than any that an earlier commit has seen, and not before began.
	Clock(began int64) int64
}

// Runner runs a request's program.
type Runner func(source Source, program []byte, allowed Allowance) Result

// Result is what came of a rerun. It lasts until the next.
type Result struct {
	Ending Ending
	Writes []keys.Write
	// Flat says that a flat program has run it. Hashes then has those of the written keys.
	// Fused says that the program was a fused one too.
	Flat, Fused bool
	Hashes      []uint64
	// Places has those of the first few written keys, as a Listing gave them.
	Places []keys.Place
	// Locked is as in a Request.
	Locked []lock.Lock
	// Deltas are only of a call, and in the order of Writes.
	Deltas []Delta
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
	maxItems      = 4096
	// A scan fetches fetchRows, or manyRows where that is evidently too few. One that expects a row or two
	// fetches fewestRows, since the stores may still have some that have been taken meanwhile.
	fewestRows, fetchRows, manyRows = 16, 64, 1024
	fetchTimeout                    = 3 * time.Second
)

// source implements Source, for one rerun.
type source struct {
	t *term
	x *txn
	// grew says that the transaction has got an item that its intents may not cover.
	grew bool
	// unsure says that it has read what has yet to be checked, and lost what cannot be had here.
	unsure, lost bool
	// triedLock says that it has asked whether a row is locked.
	triedLock bool
	// lastRange is the last cached range that it has looked through, and missedAfter what that was when it first missed a key.
	lastRange, missedAfter *cachedRange
	missingKeys            []recent.Row
	missingScans           []store.Scan
}

// rerunning is the memory of a term's reruns and deltas.
type rerunning struct {
	// meters has one for each class of requests that has been run again.
	meters map[uint16]*costMeter
	// rowCopies has the rows that reruns took from the table lately. Its memory is never used again.
	rowCopies recent.Arena

	// These are reused from one attempt to the next.
	source      source
	deltaValues []byte
	deltaWrites []keys.Write
}

// Find implements Source.
func (s *source) Find(key keys.Key, _ uint64) []byte { return s.Get(key) }

// rerun makes another attempt at a transaction that has all its intents. It reports whether the
// transaction should be advanced again at once.
func (t *term) rerun(x *txn) bool {
	s, meter, changed := &t.source, t.meter(x.cost.class), x.changed
	allowed, result := t.allowance(x, meter), &Result{Ending: OutOfWork, Client: meter.client}
	*s, x.changed, x.rerunStart = source{t: t, x: x}, false, 0
	if allowed.Work > 0 {
		t.Counters.Reruns.Add(1)
		began := t.env.Now()
		*result = t.reruns.Run(s, x.program, allowed)
		t.own.noteRun(job{txn: x}, meter, began, result)
	}
	// Its keys may depend on a hot value, which it may then have to retain.
	keepsChanging := changed && x.extensions > 0
	if t.suspends(x, allowed, result) {
		x.changed = changed
		return true
	}
	// A gateway sends a request to where and when the locks are known only if its own attempt has tried one, and a rerun may
	// take another course. That is no conflict: a retry after one would lock rows, and make the other workers skip them.
	switch {
	case s.triedLock && !t.isHome():
		t.refuse(x, NeedsHome)
		return false
	case s.triedLock && t.awaitsLocks(x):
		x.changed = changed
		return false
	case x.earlyReading != 0:
		x.changed = changed
		return !t.awaitsClock(x)
	}
	writes, answer, ok := result.Writes, result.Answer, result.Ending == Finished

	s.unsure = t.expand(x) || s.unsure
	complete := !s.unsure && !s.Missed()
	if s.lost || result.Ending == Stopped || complete && (!ok || t.leavesToHome(writes, result.Locked)) {
		x.stopReruns()
		return true
	}
	// The rows of a new table get new keys with every schema change that goes first. So such a change
	// keeps the catalog, and asks for all its intents in one round trip.
	alters := x.altersSchema()
	for i := 0; i < len(writes) && (complete || alters); i++ {
		s.wantExclusive(writes[i].Key, writes[i].Value)
	}
	// New keys need new intents [R1], but this adjudicator's own are to be had on the spot.
	if complete && !s.unsure && (!s.grew || x.current && !t.blocked(x)) {
		if t.yields(x, writes, result.Locked) {
			return false
		}
		if !t.affords(x, result) {
			return true
		}
		t.commit(x, writes, result.Locked, answer)
		return false
	}
	if x.extensions++; x.extensions > maxExtensions || len(x.items) > maxItems {
		x.stopReruns()
		return true
	}
	// If its keys depend on a value that keeps changing, it gets nowhere unless it keeps that value.
	for i := 0; i < len(writes) && keepsChanging; i++ {
		if item := x.item(writes[i].Key); item != nil && item.contended {
			s.wantExclusive(item.key, writes[i].Value) // A former call has brought no writes, and would share the value with its rivals.
		}
	}
	if x.retains = x.retains || alters || keepsChanging; x.retains && !t.blocked(x) {
		t.retainKeys(x)
	}
	t.fetch(x, s)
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
func (s *source) Taken(l lock.Lock) bool {
	s.triedLock = true
	return s.t.queue.Taken(s.x.client, &l)
}

// Missed implements Source.
func (s *source) Missed() bool { return len(s.missingKeys)+len(s.missingScans) > 0 }

// startChecking makes an ordinary item of one that was only brought along.
func (s *source) startChecking(item *item) {
	if item != nil && item.unchecked {
		item.unchecked, item.own, s.unsure = false, s.t.owns(item.key), true
		s.x.current = s.x.current && item.own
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
	if value, shown := s.t.rangeCache.get(key); shown {
		return value
	}
	if value, known := s.t.own.lookUp(key, key.Hash(), 0); known {
		return s.keep(item, key, value)
	}
	vacantAt, knownAbsent := s.t.knownAbsent(key)
	if item == nil && s.t.owns(key) {
		if row, ok := s.t.history.Newer(key, key.Hash(), vacantAt); ok {
			item = s.t.addItem(s.x, row.Key, row.Version)
			item.known, item.value, s.grew = true, row.Value, true
			return row.Value
		}
	}
	if at := vacantAt; knownAbsent && item == nil {
		s.t.Counters.KnownAbsent.Add(1)
		item = s.t.addItem(s.x, bytes.Clone(key), at)
		item.known, s.grew = true, true
		s.x.floor, s.x.current = max(s.x.floor, at), s.x.current && item.own
		return nil
	}
	if len(s.missingKeys) == 0 {
		s.missedAfter = s.lastRange
	}
	s.missingKeys = append(s.missingKeys, recent.Row{Key: bytes.Clone(key)})
	return nil
}

// keep gives the transaction a row of the table, for which it may have an item already. If it has to wait, the row is checked from now.
func (s *source) keep(item *item, key keys.Key, value []byte) []byte {
	if item == nil {
		item, s.grew = s.t.addItem(s.x, s.t.rowCopies.Copy(key), s.t.last), true
	}
	if item.known, item.value = true, nil; value != nil {
		item.value = s.t.rowCopies.Copy(value)
	}
	return item.value
}

// Scan implements Source. It answers from the cached range, or else the transaction's own span, that covers
// the most of q's beginning.
func (s *source) Scan(q *store.Scan, filter []byte) store.Page {
	if w := s.t.own.useRange(q, filter); w != nil {
		s.lastRange = w
		return pageOf(w.rows, w.span, q)
	}
	if page, knowledge := s.t.own.scanRows(q, &s.t.rowCopies); knowledge >= rowtable.Vacant {
		return page
	}
	var best *spanItem
	refiltered, long := false, s.lastRange != nil || s.x.extensions > 0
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
		s.lost = s.lost || refiltered && !q.Span.Narrow && len(q.Span.Start)+len(q.Span.End) == 0
		missing := *q
		missing.Span.Start, missing.Span.End = bytes.Clone(q.Span.Start), bytes.Clone(q.Span.End)
		missing.Limit = min(max(2*q.Limit, fewestRows), fetchRows)
		if long {
			missing.Limit = manyRows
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
		s.t.cacheSpan(best, q, filter)
	}
	return pageOf(best.rows, best.Span, q)
}

// wantExclusive makes sure that the transaction wants a key to itself.
func (s *source) wantExclusive(key keys.Key, value []byte) {
	item := s.x.item(key)
	s.startChecking(item)
	if item == nil {
		// Either it did not read the key, or a span covers that. So there is nothing to check.
		item = s.t.addItem(s.x, bytes.Clone(key), max(s.t.last, s.x.floor))
	}
	if !item.exclusive {
		item.exclusive, s.grew = true, true
		if s.t.intents.index.Len() > 0 {
			// Without the value it would wait for every filter on its table.
			item.foreseen, item.next = true, bytes.Clone(value)
		}
		s.x.current = s.x.current && (len(s.t.peers) == 1 || item.own && key.Table() != keys.SchemaTable)
	}
}

// fetchAt returns a timestamp such that memory has every write above it, and the stores every write up to it.
func (t *term) fetchAt() clock.Timestamp {
	return max(t.board.Store.Load().Frontier, t.history.Horizon())
}

// fetch reads what a rerun missed from the stores, and then advances the transaction.
func (t *term) fetch(x *txn, s *source) {
	at := t.fetchAt()
	start := func(read *store.Read, learn func()) {
		read.At, read.Deadline = at, t.env.Now()+fetchTimeout
		x.fetching++
		t.Counters.Fetches.Add(1)
		t.readStores(read, func() {
			defer t.resume(x)
			if x.state == ended {
				return
			}
			x.tooOld = x.tooOld || read.Err != nil
			if read.Err == nil {
				learn()
			}
			x.floor, x.current = max(x.floor, at), false
		})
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
			t.keepFetched(rows, at)
			t.probeAbsent(x, rows, at)
		})
	}
	for _, q := range s.missingScans {
		read := &store.Read{Scan: &q}
		start(read, func() { x.spans = append(x.spans, t.fetchedSpan(read)) })
	}
}
