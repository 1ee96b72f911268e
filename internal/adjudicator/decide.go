package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/cacheline"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

const (
	// maxUndecided bounds the transactions that wait.
	maxUndecided = 100_000
	// smallTxn is how many keys an ordinary transaction has at most. Statistics do not go through more.
	smallTxn = 64
	// The room for up to maxReused keys, with those that reruns add, serves the next transaction. More would be kept for good.
	maxReused = 4 * smallTxn
)

// txn is a transaction that this adjudicator decides.
type txn struct {
	intent
	// These are as in its Request.
	gateway  *transport.Stream
	client   reservation.Client
	request  uint64
	bucket   keys.Bucket
	start    clock.Timestamp
	timeout  time.Duration
	program  []byte
	checked  clock.Timestamp
	reserved bool
	// tried are the rows that its first attempt locked without waiting.
	tried []lock.Lock
	// relies are the definitions that it used. The first expanded of them have been made items.
	relies   []keys.Definition
	expanded int
	// writes are those of its first attempt.
	writes []keys.Write
	deltas []commutativeWrite

	// indexed has the same writes, if they were preloaded.
	indexed *recent.Writes

	// asked are the other owners that have an intent for it, granted or not. current says that those
	// intents cover all that it now wants, and awaiting is how many are not yet granted.
	asked    []cluster.LogID
	current  bool
	awaiting int
	// minTS is the highest timestamp that its reads rest on, or that an owner has reported.
	minTS clock.Timestamp
	// Invariant: attempt never falls, and tooOld, which says that the history does not reach back to it, is never cleared.
	attempt attemptState
	tooOld  bool
	// changed says that something that it has read has been written since its last rerun.
	changed bool
	reruns  int

	// pessimistic says that it keeps this adjudicator's keys while it waits for other owners or for a store.
	// Normally it does not, so that a hot key is never locked across a network hop.
	pessimistic bool
	// extensions counts the times that a rerun has needed more keys, since it last let go.
	extensions int
	// fetching counts its reads of stores. wounded says that an older transaction waits meanwhile.
	fetching int
	wounded  bool
	// parks counts the times that it has waited for an intent, and wounds that it has had to let go.
	parks, wounds int

	cost    rerunState
	filters filterMeter
	// batched says that it is in a batch that has yet to be decided, and speculation is the rerun that a thread has made for that.
	batched     bool
	speculation *speculation

	// paced says that it has had to wait for its rerun of a schema change.
	paced bool

	// delayed is its place in the wait queue, once it has had to wait for a reservation.
	delayed *reservation.Request
	// deadline is when it gives up. It is 0 until it has had to wait. resumeAt is when it goes on after it
	// has stood back, or 0.
	deadline, resumeAt time.Duration
}

// attemptState says what has become of the attempt that a request brought.
type attemptState uint8

const (
	// An intact attempt can commit as it is.
	intact attemptState = iota
	// An outdated one has conflicted, but only on rows that it adds to.
	outdated
	// After an aborted one, only a rerun can commit the transaction.
	aborted
)

// admit takes in a request, and decides it at once or with its batch if nothing is in its way.
func (t *term) admit(gateway *transport.Stream, r *Request) {
	t.admitUnpacked(t.unpack(t.spare.take(t.usesThreads()), gateway, r))
}

// unpack makes x the transaction of a request. It changes nothing of the term, and so is safe for any thread.
func (t *term) unpack(x *txn, gateway *transport.Stream, r *Request) *txn {
	*x = txn{
		intent:  intent{rank: rank{age: r.Checked, coordinator: t.log}, items: slices.Grow(x.items[:0], roomForItems(len(r.Accesses))), txn: x},
		gateway: gateway, client: reservation.Client{Gateway: gateway.Peer().Boot, Ticket: r.Ticket}, request: r.ID, bucket: r.Bucket,
		start: r.Start, timeout: r.Timeout, reserved: r.Reserved, tried: r.Tried,
		checked: r.Checked, relies: append(x.relies[:0], r.Relies...), minTS: r.Checked,
		writes: x.writes[:0], deltas: x.deltas[:0],
	}
	if r.Aborted {
		x.attempt = aborted
	}
	if r.Program != nil {
		x.program, x.rerunnable, x.age = r.Program, true, r.Age
	}
	for i := range r.Accesses {
		a := &r.Accesses[i]
		item := t.addItem(x, a.Key, r.Checked)
		item.known, item.value, item.exclusive, item.used = a.Seen, a.Old, a.Op != 0, a.Used
		item.foreseen, item.next = a.Op != 0, a.New
		item.unchecked, item.own = a.Unchecked, item.own && !a.Unchecked
		item.placed = a.Placed
		if a.altersSchema() {
			x.age = schemaAge
		}
		if item.commutative = a.Delta != nil; item.commutative {
			x.deltas = append(x.deltas, commutativeWrite{len(x.items) - 1, len(x.writes), a.Delta, a.Old})
		}
		if a.Op != 0 {
			x.writes = append(x.writes, keys.Write{Op: a.Op, Key: a.Key, Value: a.New, Changed: a.Changed})
		}
	}
	for _, s := range r.Spans {
		t.addSpan(x, s, r.Checked)
	}
	if r.preloaded != nil {
		r.preloaded.handTo(x)
	}
	if len(r.Accesses) > maxReused {
		r.Accesses = nil
	}
	return x
}

// admitUnpacked is the rest of admit.
func (t *term) admitUnpacked(x *txn) {
	t.nextID++
	x.id = t.nextID
	switch {
	case len(t.undecided) >= maxUndecided:
		t.refuse(x, Busy)
	case t.joinBatch(x):
		return
	default:
		t.advance(x)
	}
	t.keep(x)
}

// altersSchema reports whether only a schema change makes such an access.
func (a *Access) altersSchema() bool {
	switch a.Key.Table() {
	case keys.SchemaTable:
		return a.Op != 0
	case keys.CatalogTable:
		// One that has found nothing to do still reads the catalog, and queues with the others.
		return !a.Unchecked
	}
	return false
}

// keep puts a transaction that has had its first chance among those that wait, or else reuses it.
func (t *term) keep(x *txn) {
	t.noteRequest()
	if x.state != ended {
		t.undecided[x.id], t.waiting = x, append(t.waiting, x)
		x.deadline = t.env.Now() + x.timeout
	} else if x.reusable() && len(t.spare) < maxSpare {
		t.spare = append(t.spare, x)
	}
}

// reusable reports whether the memory of a transaction that has ended can serve another.
func (x *txn) reusable() bool {
	referred := x.scheduled || x.delayed != nil
	return !referred && cap(x.items) <= maxReused
}

// sweepWaiting acts on the deadlines of the transactions that wait.
func (t *term) sweepWaiting(now time.Duration) {
	var due []*txn
	t.waiting = slices.DeleteFunc(t.waiting, func(x *txn) bool {
		switch {
		case x.state == ended:
		case now > x.deadline:
			t.refuse(x, Busy)
		case x.resumeAt != 0 && now >= x.resumeAt:
			x.resumeAt, due = 0, append(due, x)
		}
		return x.state == ended
	})
	slices.SortFunc(due, func(a, b *txn) int { return a.compare(b.rank) })
	for _, x := range due {
		t.schedule(&x.intent)
	}
	t.Counters.Waiting.Store(int64(len(t.waiting)))
}

// owns reports whether the key is checked here. Every adjudicator checks the schema.
func (t *term) owns(key keys.Key) bool {
	return t.owners.Of(key) == t.log || key.Table() == keys.SchemaTable
}

func (t *term) addItem(x *txn, key keys.Key, asOf clock.Timestamp) *item {
	x.items = append(x.items, item{})
	item := &x.items[len(x.items)-1]
	item.key, item.hash, item.asOf, item.version, item.own = key, key.Hash(), asOf, asOf, t.owns(key)
	return item
}

// advance takes a transaction as far as it can go. It is called again whenever what it waits for
// may have come.
func (t *term) advance(x *txn) {
	// One that was both scheduled and in a batch comes here twice, and may have yielded the first time.
	if x.isBlocked() || t.stillWaits(x) {
		return
	}
	for x.fetching == 0 {
		t.expand(x)
		if !t.checkOnBudget(x) {
			return
		}
		if x.attempt != intact {
			t.noteConflict(x)
		}
		if ruling := x.hopeless(); ruling != 0 {
			t.refuse(x, ruling)
			return
		}
		// What a rerun will write is not known yet, so it looks for reservations itself.
		if x.attempt != aborted && t.yields(x, x.writes) {
			return
		}
		if !t.acquire(x) {
			return
		}
		switch {
		case x.attempt == intact:
			t.commit(x, x.writes, nil)
			return
		case x.attempt == outdated:
			if t.applyDeltas(x) {
				return
			}
		case x.altersSchema() && t.pace(x):
			return
		default:
			if !t.rerun(x) {
				return
			}
		}
	}
}

// hopeless returns why no attempt that is made here can commit the transaction, or 0. Its gateway hears
// that at once, and has the retry reserve its rows.
func (x *txn) hopeless() Ruling {
	if x.attempt == aborted && x.schemaChanged() && !x.replans() {
		return SchemaChanged
	}
	if x.attempt == aborted && x.program == nil {
		return Conflict
	}
	if x.tooOld {
		return TooOld
	}
	return 0
}

// check brings the transaction up to date with the recent writes: all those to this adjudicator's
// keys, and those to any key that it has decided itself, which the owner's grant may not have had.
//
// It reports false if its filters needed more work than is allowed, and so it must be checked again. More than MaxWork is a conflict.
func (t *term) check(x *txn, allowed time.Duration) bool {
	for i := range x.items {
		item := &x.items[i]
		if item.unchecked {
			continue
		}
		if from := max(item.version, item.checked); !t.history.Clear(item.key, item.hash, from) {
			newest, verdict := t.history.CheckKey(item.key, item.hash, from, item.used)
			x.update(item, newest)
			x.tooOld = x.tooOld || verdict == conflict.TooOld
		}
		if item.own && item.known && t.hasAllWritesTo(item.key) {
			item.checked = t.last
		}
	}
	for i := range x.tried {
		if t.queue.Taken(x.client, &x.tried[i]) {
			x.attempt = aborted
		}
	}
	return len(x.spans) == 0 || t.checkSpans(x, allowed)
}

// checkSpans is check for the spans.
func (t *term) checkSpans(x *txn, allowed time.Duration) bool {
	x.filters = filterMeter{allowed: allowed}
	defer func() { x.filters.allowed = 0 }()
	unfinished := func() bool { return x.filters.exhausted() && allowed < MaxWork }
	var many []conflict.SpanRead
	for i := range x.spans {
		span := &x.spans[i]
		span.current = false
		switch {
		case x.attempt == aborted && !span.scanned:
			// Once the first attempt is lost, a span matters only if a rerun reads it, which brings it up to date.
			x.tooOld = x.tooOld || !t.history.CoversAll(span.Span.Buckets(), span.Span.Table, span.asOf)
		case len(x.spans) <= conflict.FewSpans:
			verdict := t.history.CheckSpan(&span.Predicate, span.asOf)
			if unfinished() {
				return false
			}
			x.noteSpan(verdict)
		default:
			many = append(many, conflict.SpanRead{Predicate: &span.Predicate, AsOf: span.asOf})
		}
	}
	if many != nil {
		verdict := t.history.CheckSpans(many)
		if unfinished() {
			return false
		}
		x.noteSpan(verdict)
	}
	return true
}

// noteSpan takes the verdict on one of its spans. No delta can make up for a change in one.
func (x *txn) noteSpan(verdict conflict.Verdict) {
	switch verdict {
	case conflict.Conflict:
		x.attempt, x.changed = aborted, true
	case conflict.TooOld:
		x.tooOld = true
	}
}

// stopReruns leaves any further attempt to the transaction's gateway.
func (x *txn) stopReruns() { x.program, x.rerunnable = nil, false }

// commit stamps the transaction, and puts it in the log.
func (t *term) commit(x *txn, writes []keys.Write, answer []byte) {
	c := commitlog.Commit{
		Origin: x.client.Gateway, Request: x.request,
		Reruns: x.reruns, Commuted: x.attempt == outdated, Answer: answer, Wrote: len(writes) > 0, Writes: writes,
		OnlyName: len(writes) == 1 && writes[0].Key.Table() == keys.NameTable,
	}
	// All its keys are checked and locked up to this moment, so its reads are also a snapshot at this
	// moment. That start is above every version that it read or overwrote [R1].
	c.Start, c.Timestamp = t.stamp(x.minTS)
	if x.start != 0 && x.reruns == 0 {
		c.Start = x.start
	}
	if x.indexed != nil || len(writes) > smallTxn {
		t.logLarge(x, c)
	} else {
		c.Fields(&t.entry)
		cacheline.ReclaimBeyond(t.entry.Buffer())
		for _, w := range writes {
			t.history.Add(w, c.Timestamp)
		}
	}
	t.cache.Write(writes...)
	t.Counters.Commits.Add(1)
	t.Hot.note(x)
	t.noteLoad(x)
	t.end(x, c.Timestamp, writes)
	t.leaveQueue(x, 0)
	if len(t.entry.Buffer()) > entryBytes {
		t.appendEntry(t.env.Now())
	}
}

func (t *term) refuse(x *txn, ruling Ruling) {
	verdict := Verdict{ID: x.request, Ruling: ruling, MinTS: max(t.last, x.minTS)}
	if ruling == TooOld {
		verdict.MinTS = x.minTS + 1
	}
	write(x.gateway, verdictRecord, &verdict)
	t.Counters.Conflicts.Add(1)
	t.end(x, 0, nil)
	t.leaveQueue(x, ruling)
}

// end releases the transaction's intents. ts is 0 unless it has committed.
func (t *term) end(x *txn, ts clock.Timestamp, writes []keys.Write) {
	t.releaseOwners(x, ts, writes)
	t.withdraw(&x.intent)
	x.state = ended
	if x.deadline != 0 {
		delete(t.undecided, x.id)
	}
}
