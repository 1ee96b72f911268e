package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
)

// A call runs on the newest values and is stamped in the same step, so there is nothing to check, and nothing to repeat.
// Its writes go into the history like any others. It can end in four ways:
//
//   - Its routine finds all its rows in memory and nothing is in its way: it commits.
//   - It misses rows. It is set aside, holding nothing, until the misses of its whole batch have been fetched, and then starts over.
//   - It is costly, and waits for a turn that has the budget (postponed.go).
//   - Its routine gives it up, its answer or a row that it writes is large, or it meets a lock, a reservation or an intent. It then takes the ordinary way: it becomes
//     a request whose attempt has been aborted, and is run again, waits and is budgeted like one.
//   - The stores do not answer, or too many wait: it is SentBack.

const (
	// A call whose keys depend on its rows needs a fetch for each step. After maxCallFetches it takes the ordinary way.
	maxCallFetches = 8
	// callFetchTimeout is well within the time that a gateway keeps for a verdict to come back.
	callFetchTimeout = 700 * time.Millisecond
	// A routine whose runs keep asking for scans is tried ever more seldom, but for one call in longestRest at least.
	longestRest = 255
	// maxListed bounds the keys of one call that are looked at before it runs.
	maxListed = 64
)

// call is one that has yet to be decided.
type call struct {
	Call
	gateway *transport.Stream
	routine *routine
	// fetches counts the times that it has been set aside.
	fetches int
	// work is that of its last run, and flat says that a flat program has made that.
	work time.Duration
	flat bool
	// missedIn has where it missed keys the last time, for the first few tables.
	missedIn  []recent.Partition
	postponed postponement
	// listed are the keys that follow from its arguments, and hashes theirs. They last as long as its batch.
	listed []keys.Key
	hashes []uint64
}

func (c *call) client() reservation.Client {
	return reservation.Client{Gateway: c.gateway.Peer().Boot, Ticket: c.Ticket}
}

// calling is a term's part in calls.
type calling struct {
	routines routines
	callers  map[*transport.Stream]*templates
	// due are the calls to be run next, and aside counts those that wait for a store or for their routine.
	due   []call
	aside int
	// weight is that of the calls that are due.
	weight int
	// reading is the clock's during a batch, and otherwise 0.
	reading clock.Timestamp
	// typed and flat have yet to be added to the Counters.
	typed, flat uint64
	// schema is as in a Routine's Run.
	schema uint64
	// gathering is the fetch that the calls which miss will wait for, or nil.
	gathering *callFetch
}

// callFetch is one read of keys and some scans, and the calls that wait for them all.
type callFetch struct {
	store.Read
	scans  []store.Scan
	calls  []call
	wanted map[uint64]struct{}
	keys   recent.Arena
}

// keyList has the keys that follow from the arguments of a batch's calls.
type keyList struct {
	keys   []keys.Key
	hashes []uint64
	arena  recent.Arena
	// room is how many more the present call may list, and want is add as a function.
	room int
	want func(keys.Key)
}

func (l *keyList) add(key keys.Key) {
	if l.room--; l.room >= 0 {
		l.keys, l.hashes = append(l.keys, l.arena.Copy(key)), append(l.hashes, key.Hash())
	}
}

func (l *keyList) reset() {
	if l.want == nil {
		l.want = l.add
	}
	l.keys, l.hashes = l.keys[:0], l.hashes[:0]
	l.arena.Reuse()
}

// receiveCall reads a call that has come from a gateway, among some templates.
func (t *term) receiveCall(gateway *transport.Stream, known *templates, in *wire.Codec, ahead bool) {
	c, number := call{gateway: gateway}, 0
	c.fields(in, &number)
	if in.Require(uint(number) < uint(len(known.routines)) && len(c.Arguments) <= MaxArgumentBytes); in.Err() != nil {
		return
	}
	if (c.Carried || ahead) && !t.carries(gateway, c.ID, c.Sent) {
		return
	}
	if c.routine = known.routines[number]; c.routine == nil || t.rows == nil {
		t.sendBack(&c)
		return
	}
	if t.calls.add(&c); t.isFull(len(t.calls.due), t.calls.weight) {
		t.runCalls()
		t.appendIfDue(t.env.Now()) // A turn may last for longer than an entry should wait.
	}
}

func (s *calling) add(c *call) { s.due, s.weight = append(s.due, *c), s.weight+c.routine.weight }

// runCalls runs those that are due, a batch at a time. It returns what stretches have spent, which is not in the turn's budget.
func (t *term) runCalls() (spent time.Duration) {
	if len(t.calls.due) == 0 {
		return 0
	}
	for rest := t.calls.due; len(rest) > 0; {
		count, weight := 0, 0
		for ; count < len(rest) && !t.isFull(count, weight); count++ {
			weight += rest[count].routine.weight
		}
		if threads := t.threadsFor(count, weight); threads > 1 {
			spent += t.shareCalls(rest[:count], threads)
		} else {
			for batch := range slices.Chunk(rest[:count], maxBatch) {
				t.runBatch(batch)
			}
		}
		if rest = rest[count:]; len(rest) > 0 {
			t.appendIfDue(t.env.Now()) // Many are resumed at once.
		}
	}
	clear(t.calls.due)
	t.calls.due, t.calls.weight = t.calls.due[:0], 0
	return spent
}

// shareCalls runs a batch as a stretch.
func (t *term) shareCalls(batch []call, threads int) (spent time.Duration) {
	var unfit []*call
	for i := range batch {
		if c := &batch[i]; c.isFit() {
			t.stretch.add(job{call: c}, c.routine.weight, 0)
		} else {
			unfit = append(unfit, c)
		}
	}
	spent = t.runStretch(threads)
	for _, c := range unfit {
		c.listed = nil
		t.runCall(c)
	}
	t.countCalls()
	return spent
}

// runBatch runs one on the core's own thread. It first takes the cache misses of all the keys that follow from the arguments.
func (t *term) runBatch(batch []call) {
	th := t.threads[0]
	th.listed.reset()
	for i := range batch {
		t.ranges.note(th.list(&batch[i]), batch[i].routine.weight)
	}
	t.rows.Warm(th.listed.hashes)
	t.warmFilters(th.listed.keys)
	th.warmIndexedRows()
	th.cold, t.calls.reading = false, t.board.Clock.Now()
	for i := range batch {
		if t.runCall(&batch[i]); !batch[i].routine.light {
			t.calls.reading = t.board.Clock.Now()
		}
	}
	t.calls.reading = 0
	t.history.Settle()
	t.countCalls()
}

// now returns the time by which a commit is stamped. Light calls share one reading, which was made after all of them had come.
func (t *term) now() clock.Timestamp {
	if t.calls.reading != 0 {
		return t.calls.reading
	}
	return t.board.Clock.Now()
}

func (t *term) countCalls() {
	t.Counters.TypedCalls.Add(t.calls.typed)
	t.Counters.FlatCalls.Add(t.calls.flat)
	t.calls.typed, t.calls.flat = 0, 0
}

func (t *term) warmFilters(listed []keys.Key) {
	for _, key := range listed {
		t.rows.WarmFilter(key)
	}
}

// warmIndexedRows is a second wave, for the rows to which the listed entries of unique indexes lead.
func (th *thread) warmIndexedRows() {
	th.hashes = th.hashes[:0]
	for i, key := range th.listed.keys {
		if key.Table().Place() == 0 {
			continue
		}
		if row := th.t.rows.Glance(key, th.listed.hashes[i]); row != nil {
			th.hashes = append(th.hashes, keys.Key(row).Hash())
		}
	}
	th.t.rows.Warm(th.hashes)
}

// list finds the keys that follow from a call's arguments, and returns the bucket in which the call is taken to begin.
func (th *thread) list(c *call) keys.Bucket {
	l, first := &th.listed, len(th.listed.keys)
	if l.room = maxListed; !c.routine.preparing {
		th.instance(c.routine).keys(c.Arguments, l.want)
	}
	if c.listed, c.hashes = l.keys[first:], l.hashes[first:]; len(c.listed) == 0 {
		return keys.Bucket(c.ID * spread)
	}
	return c.listed[0].Bucket()
}

// isFit reports whether the call's routine is to be tried.
func (c *call) isFit() bool {
	return c.Timeout >= 0 && c.fetches <= maxCallFetches && c.routine.rests == 0 && !c.routine.preparing
}

// runCall takes a call as far as it can go, on the core's own thread.
func (t *term) runCall(c *call) {
	switch r, th := c.routine, t.threads[0]; {
	case c.isFit():
		s := th.callSource.begin(th, c)
		if result, outcome := th.tryCall(c, s); outcome == callFinished && !t.mustYield(job{call: c}, result.Writes, result.Locked) {
			t.commitCall(c, result, s.floor)
		} else {
			t.divert(c, s, outcome)
		}
	case c.Timeout < 0:
		t.sendBack(c)
	case c.fetches > maxCallFetches:
		t.takeOrdinaryWay(c)
	case r.rests > 0:
		r.rests--
		t.takeOrdinaryWay(c)
	default:
		t.setAside(c, &r.waiting)
	}
}

// callOutcome is what has come of trying a call's routine.
type callOutcome uint8

const (
	callFinished callOutcome = iota
	callMissed
	callUnprepared
	callPostponed
	callGivenUp
)

// tryCall runs a call's routine on a source, which is the thread's callSource or lies over that. It changes nothing but the thread.
func (th *thread) tryCall(c *call, source Source) (*Result, callOutcome) {
	t, s, r := th.t, th.callSource, th.instance(c.routine)
	allowed := th.allowedWork(job{call: c}, &r.meter)
	if r.broken {
		return nil, callGivenUp
	}
	if allowed == 0 || r.costly && allowed < MaxWork {
		return nil, callPostponed
	}
	if th.cold && c.fetches == 0 && t.lacksListed(c) {
		return nil, callMissed
	}
	result := th.runMetered(c, r, source, allowed)
	switch {
	case s.needsMore:
	case s.Missed():
		th.cold = true
		return nil, callMissed
	case result == nil:
	case result.Ending == OutOfWork && allowed < MaxWork:
		return nil, callPostponed
	case result.Ending == Unprepared:
		s.prepare = result.Prepare
		return nil, callUnprepared
	case result.Ending == Finished && th.affordsCall(result):
		return result, callFinished
	}
	return nil, callGivenUp
}

// runMetered runs a routine, and charges for that. Of flat programs that have been quick, it times only one run in timedOneIn.
func (th *thread) runMetered(c *call, r *instance, source Source, allowed time.Duration) *Result {
	const timedOneIn = 8
	var began time.Duration
	timed := r.untimed == 0
	if timed {
		began = th.t.env.Now()
	}
	result := r.run(source, th.t.calls.schema, c.Arguments, allowed)
	if result == nil {
		return nil
	}
	c.work, c.flat, r.costly = result.Work, result.Flat, result.Work >= cheapWork
	quick := result.Flat && !r.costly
	if !timed && quick {
		r.untimed--
		return result
	}
	if !timed {
		began = th.t.env.Now() // It is charged by its count.
	}
	th.noteRun(job{call: c}, &r.meter, began, result)
	if r.untimed = 0; quick && r.meter.meanTime < slowRun/4 {
		r.untimed = timedOneIn - 1
	}
	return result
}

// divert goes on with a call that has been tried on a source, and cannot commit now.
func (t *term) divert(c *call, s *callSource, outcome callOutcome) {
	switch r := c.routine; {
	case s.needsMore, len(s.missingScans) > 0 && c.fetches == maxCallFetches:
		r.rests, r.nextRest = r.nextRest, min(2*r.nextRest+1, longestRest)
		t.takeOrdinaryWay(c)
	case outcome == callMissed:
		t.awaitRows(c, s.missing, s.missingScans)
	case outcome == callPostponed:
		t.postponeCall(c, s.th.instance(r).meter.client)
	case outcome == callUnprepared:
		t.prepare(r, s.prepare)
		t.setAside(c, &r.waiting)
	default:
		t.takeOrdinaryWay(c)
	}
}

// mustYield reports whether a job's writes or locks meet another's lock or reservation, or the keys that a request retains.
// What it only reads spoils none of those.
func (t *term) mustYield(j job, writes []keys.Write, locked []lock.Lock) bool {
	client := j.client()
	if _, found := t.queue.Obstacle(client, writes, locked); found {
		return true
	}
	for i := 0; i < len(writes) && t.intents.index.Len() > 0; i++ {
		l := lock.ForWrite(writes[i])
		if t.intents.index.Find(&l, lock.Last, func(*lock.Entry[*intent]) bool { return true }) != nil {
			return true
		}
	}
	return false
}

// commit returns that of a result, which has yet to be stamped.
func (c *call) commit(result *Result) commitlog.Commit {
	return commitlog.Commit{Origin: c.gateway.Peer().Boot, Request: c.ID, Reruns: 1, Answer: result.Answer, Writes: result.Writes}
}

func (t *term) commitCall(c *call, result *Result, floor clock.Timestamp) {
	t.sampleCall(c, result.Writes)
	commit := c.commit(result)
	t.recordHashed(&commit, result.Hashes, result.Locked, floor)
	t.noteCommit(c, &commit)
}

// sampleCall comes before the history has a call's writes.
func (t *term) sampleCall(c *call, writes []keys.Write) {
	if t.Hot.picks(len(writes)) {
		t.Hot.note(t.rewritten(writes, c.Sent))
	}
}

// takeOrdinaryWay makes a call a request that has read nothing so far, and is to be run again.
func (t *term) takeOrdinaryWay(c *call) {
	t.Counters.OrdinaryCalls.Add(1)
	program := t.calls.routines.program(t.threads[0].instance(c.routine), c.Arguments)
	if program == nil {
		t.sendBack(c)
		return
	}
	t.admit(c.gateway, &Request{ID: c.ID, Ticket: c.Ticket, Age: max(c.Sent, schemaAge+1), Timeout: c.Timeout, Checked: t.last, Aborted: true, Program: program, Class: c.routine.class, wasCall: true})
	t.advanceAll()
}

func (t *term) sendBack(c *call) {
	t.Counters.CallsSentBack.Add(1)
	write(c.gateway, verdictRecord, &Verdict{ID: c.ID, Ruling: SentBack, Floor: t.epoch.Start})
}

// setAside has a call wait among others, and reports whether there was room for that.
func (t *term) setAside(c *call, among *[]call) bool {
	if t.calls.aside >= maxUndecided {
		t.sendBack(c)
		return false
	}
	t.calls.aside++
	c.fetches++
	*among = append(*among, *c)
	return true
}

// resumeCalls has calls that were set aside run at the end of the turn.
func (t *term) resumeCalls(calls []call) {
	t.calls.aside -= len(calls)
	for i := range calls {
		t.calls.add(&calls[i])
	}
}

// awaitRows sets a call aside until the rows that it has missed are fetched, and those that it has listed and not come to.
func (t *term) awaitRows(c *call, missing []keys.Key, scans []store.Scan) {
	for _, key := range missing {
		if !t.rows.Keeps(key) {
			t.takeOrdinaryWay(c) // A request keeps its rows itself.
			return
		}
	}
	if t.calls.gathering == nil {
		t.calls.gathering = &callFetch{wanted: map[uint64]struct{}{}}
	}
	f := t.calls.gathering
	if t.probeMoving(c, f, missing); !t.setAside(c, &f.calls) {
		return
	}
	for _, key := range missing {
		f.want(key)
	}
	for _, q := range scans {
		f.wantScan(q)
	}
	for i, key := range c.listed {
		if t.rows.Wants(key, c.hashes[i]) {
			f.want(key)
		}
	}
}

// lacksListed reports whether the table of rows lacks one of a call's listed keys, and would keep it.
func (t *term) lacksListed(c *call) bool {
	for i, key := range c.listed {
		if t.rows.Wants(key, c.hashes[i]) {
			return true
		}
	}
	return false
}

func (f *callFetch) want(key keys.Key) {
	hash := key.Hash()
	if _, wanted := f.wanted[hash]; !wanted {
		f.wanted[hash], f.Rows = struct{}{}, append(f.Rows, recent.Row{Key: f.keys.Copy(key)})
	}
}

// fetchForCalls reads from the stores all that the turn's calls have missed.
func (t *term) fetchForCalls(now time.Duration) {
	f := t.calls.gathering
	if f == nil {
		return
	}
	t.calls.gathering = nil
	pending, failed, doubts := 1+len(f.scans), false, t.doubts
	var scanned []*store.Read
	start := func(read *store.Read) {
		read.At, read.Deadline = t.fetchAt(), now+callFetchTimeout
		t.readStores(read, func() {
			switch {
			case read.Err != nil:
				failed = true
			case read.Scan != nil:
				scanned = append(scanned, read)
			default:
				t.keepFetched(read.Rows, read.At)
			}
			if pending--; pending > 0 {
				return
			}
			if t.doubts == doubts { // Some of them have waited for the others.
				t.keepScans(scanned)
			}
			for i, waited := 0, t.env.Now()-now; i < len(f.calls); i++ {
				if f.calls[i].Timeout -= waited; failed {
					f.calls[i].Timeout = -1
				}
			}
			t.resumeCalls(f.calls)
		})
	}
	t.Counters.Fetches.Add(1)
	t.valve.missed += len(f.calls)
	start(&f.Read)
	for i := range f.scans {
		start(&store.Read{Scan: &f.scans[i]})
	}
}

// callSource implements Source for one run of a routine.
type callSource struct {
	t  *term
	th *thread
	// copies has the values that were given out, since the routine's writes may point into them while those change the table.
	copies       recent.Arena
	missing      []keys.Key
	missingScans []store.Scan
	client       reservation.Client
	// needsMore says that the routine has asked for what only a request can have.
	needsMore bool
	// floor is what the commit must be stamped above, or 0 if the clock has not been read.
	floor clock.Timestamp
	// prepare is what the routine has asked for, if it was Unprepared.
	prepare func()
}

func (s *callSource) begin(th *thread, c *call) *callSource {
	s.t, s.th, s.missing, s.needsMore, s.floor = th.t, th, s.missing[:0], false, 0
	s.client, s.missingScans = c.client(), s.missingScans[:0]
	s.copies.Reuse()
	return s
}

func (s *callSource) Find(key keys.Key, hash uint64) []byte {
	value, known := s.th.lookUp(key, hash)
	if !known {
		value, known = s.t.valueInEmptyRange(key)
	}
	if !known {
		s.missing = append(s.missing, s.copies.Copy(key))
	}
	return value
}

func (s *callSource) Get(key keys.Key) []byte {
	value := s.Find(key, key.Hash())
	if value == nil {
		return nil
	}
	return s.copies.Copy(value)
}

func (s *callSource) Peek(key keys.Key) []byte { return s.Get(key) }
func (s *callSource) Missed() bool             { return len(s.missing)+len(s.missingScans) > 0 }
func (s *callSource) Rely(keys.Definition)     {}

func (s *callSource) Clock(began int64) int64 {
	timeOfDay, early := s.th.readClock(&s.floor, s.floor == 0, began)
	s.needsMore = s.needsMore || early != 0
	return timeOfDay
}
