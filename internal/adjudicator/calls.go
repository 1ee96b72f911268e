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
)

// call is one that has yet to be decided.
type call struct {
	Call
	gateway *transport.Stream
	routine *routine
	// fetches counts the times that it has been set aside.
	fetches int
	// work is that of its last run, and flat and fused are as in the Result of that.
	work        time.Duration
	flat, fused bool
	// missedIn has where it missed keys the last time, for the first few tables.
	missedIn  []recent.Partition
	postponed postponement
	// listed are the keys that follow from its arguments, as in a keys.List. They last as long as its batch.
	listed []keys.Key
	hashes []uint64
	leads  []keys.Lead
}

func (c *call) client() reservation.Client {
	return reservation.Client{Gateway: c.gateway.Peer().Boot, Ticket: c.Ticket}
}

// calling is a term's part in calls.
type calling struct {
	routines routines
	callers  map[*transport.Stream]*templates
	// These spare all of a packet's calls but the first that map.
	lastCaller    *transport.Stream
	lastTemplates *templates
	// due are the calls to be run next, and aside counts those that wait for a store or for their routine.
	due   []call
	aside int
	// weight is that of the calls that are due.
	weight int
	// reading is the clock's during a batch, and otherwise 0.
	reading clock.Timestamp
	// typed, flat and fused have yet to be added to the Counters.
	typed, flat, fused uint64
	// schema is as in a Routine's Run.
	schema uint64
	fetching
	// inLastEntry is about how many committed in the last entry of the log, and beforeEntry the count of all up to its end.
	inLastEntry, beforeEntry uint64
	// rehearseAt is when the next call of any routine may be sent to the keepers.
	rehearseAt time.Duration
}

// receiveCall reads a call that has come from a gateway, among some templates.
func (t *term) receiveCall(gateway *transport.Stream, known *templates, in *wire.Codec, ahead bool) {
	s, number := &t.calls, 0
	s.due = append(s.due, call{}) // It is decoded in its place, since it is large.
	c := &s.due[len(s.due)-1]
	in.Scan(func(data []byte, at int) int { return c.decodeAt(data, at, &number) })
	in.Require(uint(number) < uint(len(known.routines)) && len(c.Arguments) <= MaxArgumentBytes)
	if c.gateway = gateway; in.Err() != nil || !t.takes(c, known.routines[number], ahead) {
		*c, s.due = call{}, s.due[:len(s.due)-1]
		return
	}
	if s.weight += c.routine.weight; t.isFull(len(s.due), s.weight) {
		t.runCalls()
		t.appendIfDue(t.env.Now()) // A turn may last for longer than an entry should wait.
	}
}

// takes gives a new call its routine, which may be nil, and reports whether it is to be run.
func (t *term) takes(c *call, r *routine, ahead bool) bool {
	if (c.Carried || ahead) && !t.carries(c.gateway, c.ID, c.Sent) {
		return false
	}
	if c.routine = r; r == nil || t.rows == nil {
		t.sendBack(c)
		return false
	}
	return true
}

func (s *calling) add(c *call) { s.due, s.weight = append(s.due, *c), s.weight+c.routine.weight }

// runCalls runs those that are due, a batch at a time. It returns what rounds have spent, which is not in the turn's budget.
func (t *term) runCalls() (spent time.Duration) {
	if len(t.calls.due) == 0 {
		return 0
	}
	for rest := t.screen(t.calls.due); len(rest) > 0; {
		count, weight := 0, 0
		for ; count < len(rest) && !t.isFull(count, weight); count++ {
			weight += rest[count].routine.weight
		}
		if threads := t.threadsFor(count, weight); threads > 1 {
			spent += t.runRound(rest[:count], weight, threads)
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

// runBatch runs one on the core's own thread. It first takes the cache misses of all the keys that follow from the arguments.
func (t *term) runBatch(batch []call) {
	th := t.own
	th.listed.Reset()
	for i := range batch {
		t.ranges.note(th.list(&batch[i]), batch[i].routine.weight)
	}
	th.warm(&th.listed)
	t.calls.reading = t.board.Clock.Now()
	for i := range batch {
		if t.runCall(&batch[i]); !batch[i].routine.light {
			t.calls.reading = t.board.Clock.Now()
		}
	}
	t.calls.reading = 0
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
	t.Counters.Commits.Add(t.calls.typed)
	t.Counters.TypedCalls.Add(t.calls.typed)
	t.Counters.FlatCalls.Add(t.calls.flat)
	t.Counters.FusedCalls.Add(t.calls.fused)
	t.calls.typed, t.calls.flat, t.calls.fused = 0, 0, 0
}

// isFit reports whether the call's routine is to be tried.
func (c *call) isFit() bool {
	return c.Timeout >= 0 && c.fetches <= maxCallFetches && c.routine.rests == 0 && !c.routine.preparing
}

// runCall takes a call as far as it can go, on the core's own thread.
func (t *term) runCall(c *call) {
	switch r, th := c.routine, t.own; {
	case c.isFit():
		s := th.callSource.begin(th, c)
		if result, outcome := th.tryCall(c, s); outcome == callFinished && !t.mustYield(c.client(), result.Writes, result.Locked) {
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
	s, r := th.callSource, th.instance(c.routine)
	allowed := th.allowedWork(job{call: c}, &r.meter)
	if r.broken || c.routine.onlyReads && !th.t.answersReads() {
		return nil, callGivenUp
	}
	if allowed == 0 || r.costly && allowed < MaxWork {
		return nil, callPostponed
	}
	result := th.runMetered(c, r, source, allowed)
	switch {
	case s.needsMore:
	case s.Missed():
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
	c.work, c.flat, c.fused, r.costly = result.Work, result.Flat, result.Fused, result.Work >= cheapWork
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

// mustYield reports whether a call's writes or locks meet another's lock or reservation, or the keys that a request retains.
// What it only reads spoils none of those.
func (t *term) mustYield(client reservation.Client, writes []keys.Write, locked []lock.Lock) bool {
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
	return commitlog.Commit{Origin: c.gateway.Peer().Boot, Request: c.request(), Reruns: 1, Answer: result.Answer, Writes: result.Writes}
}

func (t *term) commitCall(c *call, result *Result, floor clock.Timestamp) {
	t.sampleCall(c, result.Writes)
	commit := c.commit(result)
	t.recordHashed(&commit, result.Hashes, result.Locked, floor)
	t.noteCommit(c, &commit)
}

// sampleCall comes before the table of rows has a call's writes.
func (t *term) sampleCall(c *call, writes []keys.Write) {
	if t.Hot.picks(len(writes)) {
		t.Hot.note(t.rewritten(writes, c.Sent))
	}
}

// takeOrdinaryWay makes a call a request that has read nothing so far, and is to be run again.
func (t *term) takeOrdinaryWay(c *call) {
	t.Counters.OrdinaryCalls.Add(1)
	if c.routine.onlyReads && t.answersReads() {
		t.leaveRead(c)
		return
	}
	program := t.calls.routines.program(t.own.instance(c.routine), c.Arguments)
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
