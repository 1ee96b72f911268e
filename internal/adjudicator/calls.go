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
//   - Its routine gives it up, or it meets a lock, a reservation or an intent. It then takes the ordinary way: it becomes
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
	// fetches counts the times that it has been set aside. listed is where its keys end among those of its batch.
	fetches, listed int
}

// calling is a term's part in calls.
type calling struct {
	routines routines
	callers  map[*transport.Stream]*templates
	// due are the calls to be run next, and aside counts those that wait for a store or for their routine.
	due   []call
	aside int
	// schema is as in a Routine's Run.
	schema uint64
	// cold says that a call of this batch has missed. The others' listed keys are then looked up first, which costs less than a run in vain.
	cold bool
	// gathering is the fetch that the calls which miss will wait for, or nil.
	gathering *callFetch

	// These are reused from one batch to the next.
	listed     keyList
	callSource callSource
}

// callFetch is one read of the stores, and the calls that wait for it.
type callFetch struct {
	store.Read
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
	if t.calls.due = append(t.calls.due, c); len(t.calls.due) >= maxBatch {
		t.runCalls()
		t.appendIfDue(t.env.Now()) // A backlog puts off Flush for long.
	}
}

// runCalls runs those that are due, a batch at a time.
func (t *term) runCalls() {
	if len(t.calls.due) == 0 {
		return
	}
	defer t.chargeCalls(t.env.Now())
	for rest := t.calls.due; len(rest) > 0; {
		batch := rest[:min(len(rest), maxBatch)]
		rest = rest[t.runBatch(batch):]
	}
	clear(t.calls.due)
	t.calls.due = t.calls.due[:0]
}

func (t *term) chargeCalls(since time.Duration) { t.room.onCalls += t.env.Now() - since }

// runBatch returns how many of the calls it has dealt with. That is fewer than all if a routine has panicked.
func (t *term) runBatch(batch []call) (done int) {
	defer t.surviveRoutine()
	t.warmCalls(batch)
	listed := 0
	t.calls.cold = false
	for ; done < len(batch); done++ {
		c := &batch[done]
		t.runCall(c, t.calls.listed.keys[listed:c.listed])
		listed = c.listed
	}
	return done
}

// warmCalls lists the keys that follow from the calls' arguments, and takes their cache misses together.
func (t *term) warmCalls(batch []call) {
	l := &t.calls.listed
	if l.want == nil {
		l.want = l.add
	}
	l.keys, l.hashes = l.keys[:0], l.hashes[:0]
	l.arena.Reuse()
	for i := range batch {
		c := &batch[i]
		if l.room = maxListed; c.routine.state == runs {
			t.calls.routines.running = c.routine
			c.routine.Keys(c.Arguments, l.want)
			t.calls.routines.running = nil
		}
		c.listed = len(l.keys)
	}
	t.rows.Warm(l.hashes)
	for _, key := range l.keys {
		t.rows.WarmFilter(key)
	}
	t.history.Warm(l.hashes, t.last)
}

func (t *term) runCall(c *call, listed []keys.Key) {
	r := c.routine
	switch {
	case c.Timeout < 0:
		t.sendBack(c)
		return
	case c.fetches > maxCallFetches, r.state == broken, r.costly && !t.budget.hasRoom():
		t.takeOrdinaryWay(c)
		return
	case r.rests > 0:
		r.rests--
		t.takeOrdinaryWay(c)
		return
	case r.state == preparing:
		t.setAside(c, &r.waiting)
		return
	case t.calls.cold && c.fetches == 0 && slices.ContainsFunc(listed, t.canFetch):
		t.awaitRows(c, nil, listed)
		return
	}
	s := t.calls.callSource.begin(t)
	t.calls.routines.running = r
	result := r.Run(s, t.calls.schema, c.Arguments)
	t.calls.routines.running = nil
	if result != nil {
		t.budget.spent, r.costly = t.budget.spent+max(result.Work-cheapWork, 0), result.Work > cheapWork
	}
	switch {
	case s.needsMore:
		r.rests, r.nextRest = r.nextRest, min(2*r.nextRest+1, longestRest)
		t.takeOrdinaryWay(c)
	case s.Missed():
		t.calls.cold = true
		t.awaitRows(c, s.missing, listed)
	case result != nil && result.Ending == Unprepared:
		t.prepare(r, result.Prepare)
		t.setAside(c, &r.waiting)
	case result == nil || result.Ending != Finished || t.mustYield(c, result):
		t.takeOrdinaryWay(c)
	default:
		r.nextRest = 0
		t.commitCall(c, result, s.floor)
	}
}

// mustYield reports whether a call's writes or locks meet another's lock or reservation, or the keys that a request retains.
// What it only reads spoils none of those.
func (t *term) mustYield(c *call, result *Result) bool {
	client := reservation.Client{Gateway: c.gateway.Peer().Boot, Ticket: c.Ticket}
	if _, found := t.queue.Obstacle(client, result.Writes, result.Locked); found {
		return true
	}
	for i := 0; i < len(result.Writes) && t.intents.index.Len() > 0; i++ {
		l := lock.ForWrite(result.Writes[i])
		if t.intents.index.Find(&l, lock.Last, func(*lock.Entry[*intent]) bool { return true }) != nil {
			return true
		}
	}
	return false
}

func (t *term) commitCall(c *call, result *Result, floor clock.Timestamp) {
	if t.Hot.picks(len(result.Writes)) {
		t.Hot.note(t.rewritten(result.Writes, c.Sent))
	}
	commit := commitlog.Commit{Origin: c.gateway.Peer().Boot, Request: c.ID, Reruns: 1, Answer: result.Answer, Writes: result.Writes}
	commit.Start, commit.Timestamp = t.stamp(floor)
	t.record(&commit)
	t.noteLocks(result.Locked, commit.Timestamp, commit.Wrote)
	t.Counters.TypedCalls.Add(1)
}

// takeOrdinaryWay makes a call a request that has read nothing so far, and is to be run again.
func (t *term) takeOrdinaryWay(c *call) {
	t.Counters.OrdinaryCalls.Add(1)
	t.calls.routines.running = c.routine
	program := t.calls.routines.program(c.routine, c.Arguments)
	t.calls.routines.running = nil
	if program == nil {
		t.sendBack(c)
		return
	}
	t.admit(c.gateway, &Request{ID: c.ID, Ticket: c.Ticket, Age: max(c.Sent, schemaAge+1), Timeout: c.Timeout, Checked: t.last, Aborted: true, Program: program})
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
	t.calls.aside, t.calls.due = t.calls.aside-len(calls), append(t.calls.due, calls...)
}

// awaitRows sets a call aside until the rows that it has missed are fetched, and those that it has listed and not come to.
func (t *term) awaitRows(c *call, missing, listed []keys.Key) {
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
	if !t.setAside(c, &f.calls) {
		return
	}
	for _, key := range missing {
		f.want(key)
	}
	for _, key := range listed {
		if t.canFetch(key) {
			f.want(key)
		}
	}
}

// canFetch reports whether the table of rows lacks a key, and would keep it.
func (t *term) canFetch(key keys.Key) bool {
	_, known := t.rows.Peek(key)
	return !known && t.rows.Keeps(key)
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
	t.calls.gathering, f.At, f.Deadline = nil, t.fetchAt(), now+callFetchTimeout
	f.Done = func() {
		if t.term != t {
			return
		}
		defer t.chargeCalls(t.env.Now())
		if f.Err == nil {
			t.keepFetched(f.Rows, f.At)
		}
		for i, waited := 0, t.env.Now()-now; i < len(f.calls); i++ {
			if f.calls[i].Timeout -= waited; f.Err != nil {
				f.calls[i].Timeout = -1
			}
		}
		t.resumeCalls(f.calls)
	}
	t.Counters.Fetches.Add(1)
	t.stores.Start(&f.Read)
}

// callSource implements Source for one run of a routine.
type callSource struct {
	t *term
	// copies has the values that were given out, since the routine's writes may point into them while those change the table.
	copies  recent.Arena
	missing []keys.Key
	// needsMore says that the routine has asked for what only a request can have.
	needsMore bool
	// floor is what the commit must be stamped above, or 0 if the clock has not been read.
	floor clock.Timestamp
}

func (s *callSource) begin(t *term) *callSource {
	s.t, s.missing, s.needsMore, s.floor = t, s.missing[:0], false, 0
	s.copies.Reuse()
	return s
}

func (s *callSource) Get(key keys.Key) []byte {
	value, known := s.t.lookUp(key)
	if !known {
		s.missing = append(s.missing, s.copies.Copy(key))
	}
	if value == nil {
		return nil
	}
	return s.copies.Copy(value)
}

func (s *callSource) Peek(key keys.Key) []byte { return s.Get(key) }
func (s *callSource) Missed() bool             { return len(s.missing) > 0 }
func (s *callSource) Rely(keys.Definition)     {}

func (s *callSource) Scan(*store.Scan, []byte) store.Page {
	s.needsMore = true
	return store.Page{}
}

func (s *callSource) Taken(lock.Lock) bool {
	s.needsMore = true
	return false
}

func (s *callSource) Clock(began int64) int64 { return s.t.readClock(&s.floor, s.floor == 0, began) }
