package adjudicator

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/staged"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

const (
	// maxUndecided bounds the transactions that wait.
	maxUndecided = 100_000
	// smallTxn is how many keys an ordinary transaction has at most. The memory of a larger one is not
	// reused, which would keep it for good, and statistics do not go through all its keys.
	smallTxn = 64
)

// txn is a transaction that this adjudicator decides.
type txn struct {
	intent
	// These are as in its Request.
	gateway  *transport.Stream
	client   reservation.Client
	request  uint64
	start    clock.Timestamp
	timeout  time.Duration
	program  []byte
	checked  clock.Timestamp
	drewAt   clock.Timestamp
	reserved bool
	// drewUnderLocks and wasCall are too.
	drewUnderLocks, wasCall bool
	announced               Announcement
	// tried are the rows that its first attempt locked without waiting.
	tried []lock.Lock
	// locked are the other rows that it locked without asking, and metLock when it first had to wait for an explicit lock, or 0.
	locked  []lock.Lock
	metLock time.Duration
	// relies are the definitions that it used. The first expanded of them have been made items.
	relies   []keys.Definition
	expanded int
	// writes are those of its first attempt.
	writes []keys.Write
	deltas []commutativeWrite

	// asked are the other owners that have an intent for it, granted or not. current says that those
	// intents cover all that it now wants, and awaiting is how many are not yet granted.
	asked    []cluster.LogID
	current  bool
	awaiting int
	// floor is the highest timestamp that its reads rest on, or that an owner has reported.
	floor clock.Timestamp
	// earlyReading is a reading of the clock that floor is yet to be raised to, or 0.
	earlyReading clock.Timestamp
	// rerunStart is the start of its last rerun, if that has read the clock. Other logs' later commits may have read a later time.
	rerunStart clock.Timestamp
	// Invariant: attempt never falls, and tooOld, which says that the history does not reach back to it, is never cleared.
	attempt attemptState
	tooOld  bool
	// changed says that something that it has read has been written since its last rerun.
	changed bool

	// retains says that it keeps this adjudicator's keys while it waits for other owners or for a store.
	// Normally it does not, so that a hot key is never held across a network hop.
	retains bool
	// extensions counts the times that a rerun has needed more keys, since it last let go.
	extensions int
	// fetching counts its reads of stores. wounded says that an older transaction waits meanwhile.
	fetching int
	wounded  bool
	// parks counts the times that it has waited for an intent, and wounds that it has had to let go.
	parks, wounds int

	cost    rerunState
	filters filterMeter

	// paced says that it has had to wait for its rerun of a schema change.
	paced    bool
	roomWait roomWait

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
	// One that commutes has conflicted, but only on rows that it adds to.
	commutes
	// After an aborted one, only a rerun can commit the transaction.
	aborted
)

// admit takes in a request, and decides it at once or with its batch if nothing is in its way.
func (t *term) admit(gateway *transport.Stream, r *Request) {
	var x *txn
	if n := len(t.spare); n > 0 {
		x, t.spare = t.spare[n-1], t.spare[:n-1]
	} else {
		x = new(txn)
	}
	t.nextID++
	count := len(r.Accesses)
	*x = txn{
		intent:  intent{rank: rank{r.Checked, t.log, t.nextID}, items: slices.Grow(x.items[:0], count+min(count/2, len(r.Relies)+smallTxn)), txn: x},
		gateway: gateway, client: reservation.Client{Gateway: gateway.Peer().Boot, Ticket: r.Ticket}, request: r.ID,
		start: r.Start, drewAt: r.DrewAt, drewUnderLocks: r.DrewUnderLocks, timeout: r.Timeout, reserved: r.Reserved, tried: r.Tried, locked: r.Locked,
		checked: r.Checked, relies: append(x.relies[:0], r.Relies...), earlyReading: t.earlyReading(r), floor: t.floorOf(r),
		writes: slices.Grow(x.writes[:0], len(r.Accesses)), deltas: x.deltas[:0], cost: rerunState{class: r.Class}, announced: r.Announced, wasCall: r.wasCall,
	}
	if r.Aborted {
		x.attempt = aborted
	}
	if r.ClockRead != 0 {
		t.orderReading(x, r)
	}
	if r.Program != nil {
		x.program, x.rerunnable, x.age = r.Program, true, r.Age
	}
	for i := range r.Accesses {
		a := &r.Accesses[i]
		item := t.addAccess(x, a)
		if item.commutative = a.Delta != nil; item.commutative {
			x.deltas = append(x.deltas, commutativeWrite{len(x.items) - 1, len(x.writes), a.Delta, a.Old})
		}
		if a.Op != 0 {
			x.writes = append(x.writes, a.write())
		}
	}
	for _, s := range r.Spans {
		t.addSpan(x, s)
	}
	if len(r.Accesses) > smallTxn {
		r.Accesses = nil
	}
	switch {
	case len(t.undecided) >= maxUndecided:
		t.refuse(x, Busy)
	case x.earlyReading == 0 && t.joinBatch(x):
		return
	default:
		t.noteRequest(x)
		t.advance(x)
	}
	t.keep(x)
}

func (t *term) addAccess(x *txn, a *Access) *item {
	item := t.addItem(x, a.Key, x.checked)
	item.known, item.value, item.exclusive, item.used = a.Seen, a.Old, a.Op != 0, a.Used
	item.foreseen, item.next = a.Op != 0, a.New
	item.unchecked, item.own = a.Unchecked, item.own && !a.Unchecked
	// A schema change that has found nothing to do still reads the catalog, and stands in the same line.
	if table := a.Key.Table(); a.Op != 0 && table == keys.SchemaTable || !a.Unchecked && table == keys.CatalogTable {
		x.age = schemaAge
	}
	return item
}

// keep puts a transaction that has had its first chance among those that wait, or else reuses it.
func (t *term) keep(x *txn) {
	if x.deadline != 0 {
		return // It has had an earlier one.
	}
	if x.state != ended {
		t.undecided[x.id], t.waiting = x, append(t.waiting, x)
		x.deadline = t.env.Now() + x.timeout
	} else if !x.scheduled && x.delayed == nil && cap(x.items) <= smallTxn && len(t.spare) < maxBatch {
		if poison.On() {
			x.spoil()
		}
		t.spare = append(t.spare, x)
	}
}

// sweepWaiting acts on the deadlines of the transactions that wait.
func (t *term) sweepWaiting(now time.Duration) {
	var due []*txn
	t.waiting = slices.DeleteFunc(t.waiting, func(x *txn) bool {
		switch {
		case x.state == ended:
		case x.metLock != 0 && now > x.metLock+longestLockWait:
			t.refuse(x, Locked)
		case x.metLock == 0 && now > x.deadline:
			t.refuse(x, Busy)
		case x.metLock == 0 && x.delayed != nil && x.onlyGatewayRetries() && t.queue.WaitsBehindARival(x.delayed, now):
			// It is bound to conflict. If the line for its retry is too long, it must learn that while it is still at the door.
			t.refuse(x, Conflict)
		case x.resumeAt != 0 && now >= x.resumeAt:
			x.resumeAt, due = 0, append(due, x)
		}
		return x.state == ended
	})
	slices.SortFunc(due, func(a, b *txn) int { return a.compare(b.rank) })
	for _, x := range due {
		t.schedule(&x.intent)
	}
	t.Counters.Waiting.Store(int64(len(t.waiting) + t.budget.queue.calls))
	t.Counters.BrieflyPostponed.Store(int64(t.budget.queue.prompt(now - briefWait)))
}

// onlyGatewayRetries reports whether a conflict would be hidden from its client, but not made up for here.
func (x *txn) onlyGatewayRetries() bool {
	return x.start == 0 && x.program == nil && len(x.deltas) == 0
}

// owns reports whether the key is checked here. Every adjudicator checks the schema.
func (t *term) owns(key keys.Key) bool {
	return t.owners.Of(key) == t.log || key.Table() == keys.SchemaTable
}

func (t *term) addItem(x *txn, key keys.Key, asOf clock.Timestamp) *item {
	x.items = append(x.items, item{key: key, hash: key.Hash(), asOf: asOf, version: asOf, own: t.owns(key)})
	return &x.items[len(x.items)-1]
}

// advance takes a transaction as far as it can go. It is called again whenever what it waits for
// may have come.
func (t *term) advance(x *txn) {
	if t.stillWaits(x) || x.earlyReading != 0 && t.awaitsClock(x) {
		return
	}
	if len(x.tried) > 0 && t.awaitsLocks(x) {
		return
	}
	for x.fetching == 0 {
		t.expand(x)
		if !t.check(x) {
			t.postpone(x, checkingClient)
			return
		}
		if x.attempt != intact {
			t.noteConflict(x)
		}
		if ruling := cmp.Or(x.hopeless(), t.checkStaged(x)); ruling != 0 {
			t.refuse(x, ruling)
			return
		}
		// What a rerun will write is not known yet, so it looks for reservations itself.
		if x.attempt != aborted && t.yields(x, t.writesInTheWay(x), x.locked) {
			return
		}
		if !t.acquire(x) {
			return
		}
		switch {
		case x.attempt == intact:
			t.commit(x, x.writes, x.locked, nil)
			return
		case x.attempt == commutes:
			if writes := t.withDeltas(x); x.attempt == commutes {
				t.commit(x, writes, x.locked, nil)
				return
			}
		case x.altersSchema() && t.pace(x), !t.rerun(x):
			return
		}
	}
}

// hopeless returns why no attempt that is made here can commit the transaction, or 0. Its gateway hears
// that at once, and has the retry wait for its turn.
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
// It reports false if the check is too costly to finish in this turn.
func (t *term) check(x *txn) bool {
	for i := range x.items {
		item := &x.items[i]
		if item.unchecked {
			continue
		}
		newest, verdict := t.history.CheckKey(item.key, item.hash, max(item.version, item.checked), item.used)
		x.update(item, newest)
		x.tooOld = x.tooOld || verdict == conflict.TooOld
		if len(t.peers) == 1 && item.known {
			item.checked = t.last
		}
	}
	for i := range x.tried {
		if t.queue.Taken(x.client, &x.tried[i]) {
			x.attempt = aborted
		}
	}
	if x.attempt != aborted && (x.drewAt != 0 && t.drewTooEarly(x) || x.drewUnderLocks && t.hasLostLocks(x)) {
		x.attempt = aborted
	}
	return len(x.spans) == 0 || t.checkSpans(x)
}

// checkSpans is check for the spans. It charges for their filters as for a rerun.
func (t *term) checkSpans(x *txn) bool {
	x.filters = filterMeter{allowed: cheapWork}
	if t.own.hasRoom(job{txn: x}) {
		x.filters.allowed = maxFilterWork
	}
	defer func() {
		if x.filters.spent > cheapWork {
			t.own.charge(job{txn: x}, x.filters.spent)
		}
		x.filters.allowed = 0
	}()
	var many []conflict.SpanRead
	for i := range x.spans {
		span := &x.spans[i]
		span.current = false
		switch {
		case x.attempt == aborted && !span.scanned:
			// Once the first attempt is lost, a span matters only if a rerun reads it, which brings it up to date.
			x.tooOld = x.tooOld || !t.history.CoversSpan(span.Span, span.asOf)
		case len(x.spans) <= conflict.FewSpans:
			verdict := t.history.CheckSpan(&span.Predicate, span.asOf)
			if x.filters.needsMore() {
				return false
			}
			x.noteSpan(verdict)
		default:
			many = append(many, conflict.SpanRead{Predicate: &span.Predicate, AsOf: span.asOf})
		}
	}
	if many != nil {
		verdict := t.history.CheckSpans(many)
		if x.filters.needsMore() {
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
func (t *term) commit(x *txn, writes []keys.Write, locked []lock.Lock, answer []byte) {
	c := commitlog.Commit{Origin: x.client.Gateway, Request: x.request, Commuted: x.attempt == commutes, Answer: answer, Writes: writes}
	if x.attempt == intact {
		c.Start = x.start
	} else {
		c.Start, c.Reruns = x.rerunStart, 1
	}
	t.record(&c, locked, x.floor)
	t.noteHolder(x, c.Timestamp, c.Wrote)
	if c.Commuted {
		t.Counters.Commuted.Add(1)
	}
	if t.Hot.picks(len(x.items), t.last) {
		t.Hot.note(x.rewritten)
	}
	t.end(x, c.Timestamp, c.Writes)
	t.leaveQueue(x, 0)
}

// record stamps a commit above floor, and puts it in the log and in all that must see every write. It had some rows locked without asking.
// A round does the last three steps side by side, so they must share nothing that any of them changes.
func (t *term) record(c *commitlog.Commit, locked []lock.Lock, floor clock.Timestamp) {
	t.recordHashed(c, nil, nil, locked, floor)
	t.Counters.Commits.Add(1)
}

// recordHashed is record, given the hashes and places of the written keys, or nil. It leaves the commit uncounted.
func (t *term) recordHashed(c *commitlog.Commit, hashes []uint64, places []keys.Place, locked []lock.Lock, floor clock.Timestamp) {
	if len(hashes) > 0 && t.rows != nil {
		t.rows.Expect(c.Writes, hashes)
	}
	t.label(c)
	t.stamp(c, floor)
	encoded := t.logCommit(c, locked)
	role := staged.RoleOf(c.Writes)
	if role == staged.Stages {
		t.recordPieces(c)
		return
	}
	if role == staged.Ordinary && t.board.Shortcuts.Takes(shortcut.Trailing, t.history.GainsByTrailing()) && t.history.Trail(c, encoded) {
		t.noteWrites(c.Writes)
	} else {
		t.remember(c, hashes)
	}
	if t.applyToRows(c, hashes, places); role != staged.Ordinary {
		t.endStage(c)
	}
}

// label fills in what follows from a commit's writes.
func (t *term) label(c *commitlog.Commit) {
	c.Format = t.epoch.ActiveFormat()
	c.Wrote, c.OnlyName = summarize(c.Writes)
}

// logCommit returns the commit's encoding, or nil for a read.
func (t *term) logCommit(c *commitlog.Commit, locked []lock.Lock) (encoded []byte) {
	if err := t.logged.Add(c); err != nil {
		t.stopLogging(err)
	}
	if isRead(c) {
		t.holdAnswer(c)
		return nil
	}
	start := len(t.entry.Buffer())
	t.answerKeys.encrypt(c)
	prefetch.Ahead(t.entry.Buffer(), start)
	t.entry.Print(c.AppendTo)
	// A full entry leaves at once. The voters then have it while its writes are being remembered.
	if encoded = t.entry.Buffer()[start:]; len(t.entry.Buffer()) > entryBytes {
		t.closeEntry(c.Timestamp, t.env.Now())
	}
	t.noteUnwrittenLocks(locked, c)
	return encoded
}

func (t *term) remember(c *commitlog.Commit, hashes []uint64) {
	t.history.Expect(c.Writes)
	for i := range c.Writes {
		t.history.AddHashed(&c.Writes[i], keys.HashAt(c.Writes, hashes, i), c.Timestamp)
	}
	t.noteWrites(c.Writes)
}

// noteWrites is all of remember but the history.
func (t *term) noteWrites(writes []keys.Write) {
	t.stages.spoil(writes)
	for i := range writes {
		w := &writes[i]
		if t.rangeCache.count > 0 {
			t.rangeCache.apply(*w)
		}
		if w.Key.Table() == keys.SchemaTable {
			t.calls.schema++ // [R9]
		}
	}
}

// ageHistory also has the commits that trail indexed in the background.
func (t *term) ageHistory(now time.Duration) {
	t.history.Age(now, t.board.Store.Load().Frontier)
	least := conflict.WorthHandingOff
	if t.board.Shortcuts.Takes(shortcut.Trailing, false) {
		least = 0
	}
	if work := t.history.HandOff(least); work != nil {
		t.Counters.HandedOff.Add(1)
		t.env.Background(actor.History, work, nil)
	}
}

func (t *term) applyToRows(c *commitlog.Commit, hashes []uint64, places []keys.Place) {
	if t.rows != nil {
		t.rows.ApplyHashed(c.Writes, hashes, places, c.Timestamp)
	}
}

// summarize reports whether a transaction has written anything of its own, and whether that is only its name.
func summarize(writes []keys.Write) (wrote, onlyName bool) {
	for i := range writes {
		switch table := writes[i].Key.Table(); {
		case table.Counts():
		case table == keys.NameTable && !wrote:
			wrote = true
		default:
			return true, false
		}
	}
	return wrote, wrote
}

func (t *term) refuse(x *txn, ruling Ruling) {
	if ruling == Conflict && x.checked < t.epoch.Start {
		ruling = TooOld // The last epoch's log may not say which columns a write changed, and the stores can tell.
	}
	verdict := Verdict{ID: x.request, Ruling: ruling, Floor: max(t.last, x.floor)}
	if ruling == TooOld {
		verdict.Floor = max(x.floor+1, t.history.LastLink())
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
