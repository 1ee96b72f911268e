package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
)

// A job whose attempts have been spoiled maxLosses times is left to the core, where nobody can get in its way.
const maxLosses = 3

// thread is all that one thread changes while it makes attempts. The first is the core's own, and is also used outside stretches.
type thread struct {
	// wideBytes is what it has taken of the window for wide results since the last flushWide.
	wideBytes int
	t         *term
	number    int
	// busy is the time that it has worked in stretches. hits has yet to be added to the counters.
	busy   time.Duration
	hits   uint64
	sample sample
	cursor rowtable.Cursor
	// meters has one for each class of requests that it has run again.
	meters map[uint16]*costMeter
	// cold says that a call of its batch has missed. The others' listed keys are then looked up first, which costs less than a run in vain.
	cold bool
	// rowCopies has the rows that reruns took from the table lately. Its memory is never used again.
	rowCopies recent.Arena

	// These are reused from one attempt, or batch, to the next.
	listed      keyList
	hashes      []uint64
	callSource  *callSource
	source      source
	deltaValues []byte
	deltaWrites []keys.Write

	share
	_ cacheLine
}

// share is a thread's part in a stretch.
type share struct {
	inStretch bool
	overlay   overlay
	// group has the jobs that it has taken, the first of which has had so many losses.
	group  []int32
	losses int
	// ready is the attempt that is about to be stamped above floor, or nil. effects are that attempt's.
	ready   *decided
	floor   clock.Timestamp
	effects []effect
	// spent is as in a budget. attempted is the weight of its attempts, and done that of those which were not in vain.
	spent           time.Duration
	attempted, done int
	// The core calls deferred while the term is still as the threads saw it, and left once that has the stretch's commits.
	deferred, left []func()

	// These have the memory of its commits.
	commits []decided
	writes  []keys.Write
	copies  recent.Arena
}

func (th *thread) beginStretch() {
	th.inStretch, th.cold, th.attempted, th.done = true, false, 0, 0
	th.commits, th.writes = th.commits[:0], th.writes[:0]
	th.copies.Reuse()
	th.overlay.reset(th.t.last)
}

func (th *thread) endStretch() {
	th.inStretch, th.spent = false, 0
	for _, change := range th.deferred {
		change()
	}
	th.deferred, th.left = nil, nil
}

// change makes a change to the term, or if that is frozen has it made after the threads have ended.
func (th *thread) change(do func()) {
	if th.inStretch {
		th.deferred = append(th.deferred, do)
	} else {
		do()
	}
}

// last returns the timestamp of the newest state that the thread reads.
func (th *thread) last() clock.Timestamp {
	if th.inStretch {
		return th.overlay.last
	}
	return th.t.last
}

// taken is that of the wait queue, whose filters are for one thread at a time.
func (th *thread) taken(by reservation.Client, l *lock.Lock) bool {
	o := &th.t.stretch.order
	o.lock()
	defer o.mu.Unlock()
	return th.t.queue.Taken(by, l)
}

// step is one of the second phase. An attempt and its commit are two steps, so that the simulator can put others' between them.
func (th *thread) step() bool {
	s := &th.t.stretch
	switch {
	case th.ready != nil:
		th.commit()
	case len(th.group) > 0:
		th.attempted += s.weights[th.group[0]]
		if j := s.jobs[th.group[0]]; j.call != nil {
			th.attemptCall(j.call)
		} else {
			th.attemptRequest(j.txn)
		}
	default:
		if th.group = s.nextGroup(th.number); th.group == nil {
			return false
		}
		th.warmGroup()
		s.order.lock()
		th.overlay.see(&s.order)
		s.order.mu.Unlock()
	}
	return true
}

func (th *thread) warmGroup() {
	t, oldest := th.t, th.t.last
	th.hashes = th.hashes[:0]
	for _, i := range th.group {
		if j := t.stretch.jobs[i]; j.call != nil {
			th.hashes = append(th.hashes, j.call.hashes...)
		} else {
			th.hashes, oldest = j.txn.appendWritten(th.hashes), min(oldest, j.txn.checked)
		}
	}
	if t.rows.Warm(th.hashes); oldest < t.last {
		t.history.Warm(th.hashes, oldest)
	}
	for _, i := range th.group {
		if c := t.stretch.jobs[i].call; c != nil {
			t.warmFilters(c.listed)
		}
	}
}

// next ends the thread's work on a job, which may have been of use.
func (th *thread) next(useful bool) {
	if useful {
		th.done += th.t.stretch.weights[th.group[0]]
	}
	th.group, th.losses = th.group[1:], 0
}

// nextUnfinished ends the thread's work on a job that must wait. To postpone one takes no time, and is no gain of the stretch.
func (th *thread) nextUnfinished(postponed bool) {
	if postponed {
		th.attempted -= th.t.stretch.weights[th.group[0]]
	}
	th.next(!postponed)
}

// leave has the core begin anew with a job.
func (th *thread) leave(j job) {
	t := th.t
	th.left = append(th.left, func() {
		if j.call != nil {
			t.runCall(j.call)
		} else {
			t.decide(j.txn)
		}
	})
	th.next(false)
}

// lose follows an attempt in vain, after which the thread makes another, or gives the job up.
// A costly call is given up at once: the cheap ones that have spoiled it would do so again.
func (th *thread) lose(j job) {
	if th.losses++; th.losses == maxLosses || j.call != nil && j.call.work >= cheapWork {
		th.leave(j)
	}
}

func (th *thread) attemptCall(c *call) {
	s := th.callSource.begin(th, c)
	result, outcome := th.tryCall(c, th.overlay.begin(s))
	if outcome == callFinished {
		th.propose(job{call: c}, c.commit(result), result.Locked, s.floor)
		return
	}
	th.callSource = new(callSource) // The old one has what the call missed.
	th.left = append(th.left, func() { th.t.divert(c, s, outcome) })
	th.nextUnfinished(outcome == callPostponed)
}

// attemptRequest is advance, for a request that nothing has stopped so far.
func (th *thread) attemptRequest(x *txn) {
	t, j := th.t, job{txn: x}
	x.thread = th
	defer func() { x.thread = t.threads[0] }()
	if t.expand(x); !t.check(x) || x.hopeless() != 0 || x.keepsChanging(x.changed) {
		th.leave(j)
		return
	}
	if x.attempt != aborted && !th.checkInStretch(x) {
		th.leave(j)
		return
	}
	writes := x.writes
	if x.attempt == commutes {
		writes = t.withDeltas(x)
	}
	if x.attempt != aborted {
		th.propose(j, x.commit(writes, nil), x.locked, x.floor)
		return
	}
	s := th.source.begin(x)
	result := th.rerun(th.overlay.begin(s))
	switch s.unsure = t.expand(x) || s.unsure; {
	case s.triedLock && !t.locksKnown, s.Missed() && x.keepsChanging(th.overlay.reads.overlaid):
		th.leave(j)
	case result.Ending != Finished || s.lost || s.Missed():
		kept, ended := *s, Result{Ending: result.Ending, Client: result.Client, Prepare: result.Prepare}
		th.left = append(th.left, func() {
			t.concludeRerun(&kept, &ended)
			t.decide(x)
		})
		th.nextUnfinished(result.Ending == OutOfWork)
	case s.unsure:
		th.lose(j)
	case !th.affordsRerun(x, &result):
		th.leave(j)
	default:
		th.propose(j, x.commit(result.Writes, result.Answer), result.Locked, x.floor)
	}
}

// checkInStretch brings a request's first attempt up to date with the commits that the thread has seen. It reports false if only the core can tell.
func (th *thread) checkInStretch(x *txn) bool {
	v := th.overlay.begin(nil)
	for i := range x.items {
		item := &x.items[i]
		if item.unchecked {
			continue
		}
		v.reads.add(item.hash)
		for e := range v.versions(item.key, item.hash) {
			row := e.row()
			if row.Version > item.version && row.Value != nil {
				row.Value = th.rowCopies.Copy(row.Value) // The request may outlast the stretch.
			}
			if x.update(item, row); item.used.Meets(row.Changed) {
				break
			}
		}
	}
	for i := 0; i < len(x.spans) && x.attempt != aborted; i++ {
		if len(v.readSpan(x.spans[i].Span)) > 0 {
			return false
		}
	}
	v.reads.clock = x.drewAt != 0
	return x.attempt == aborted || !v.reads.clock || !slices.ContainsFunc(v.seen, func(e effect) bool { return e.write == nil })
}

// propose readies the commit of an attempt, with copies of all that the thread's next attempt would overwrite.
func (th *thread) propose(j job, c commitlog.Commit, locked []lock.Lock, floor clock.Timestamp) {
	first := len(th.writes)
	for _, w := range c.Writes {
		if w.Key.Table() == keys.SchemaTable {
			th.leave(j) // The other threads take the schema as given [R9].
			return
		}
		if w.Key = th.copies.Copy(w.Key); w.Value != nil {
			w.Value = th.copies.Copy(w.Value)
		}
		th.writes = append(th.writes, w)
	}
	if c.Writes = th.writes[first:]; c.Answer != nil {
		c.Answer = th.copies.Copy(c.Answer)
	}
	if locked = slices.Clone(locked); j.txn != nil {
		locked = append(locked, j.txn.tried...)
	}
	for i := range locked {
		locked[i].Key = bytes.Clone(locked[i].Key)
	}
	if th.t.label(&c); th.overlay.reads.clock && c.Reruns > 0 && !c.Commuted {
		c.Start = th.overlay.last // Commits that it has not seen may have read a later time.
	}
	th.commits = append(th.commits, decided{c, locked, j})
	th.ready, th.floor = &th.commits[len(th.commits)-1], max(floor, th.t.board.Clock.Now())
	th.effects = appendEffects(th.effects[:0], th.ready)
	for i := range th.effects {
		th.overlay.reads.add(th.effects[i].hash) // A write says what it has changed, and a lock whom it follows.
	}
}

// commit puts the attempt that is ready in the order, if it still holds and nothing is in its way.
func (th *thread) commit() {
	t, o, v, d := th.t, &th.t.stretch.order, &th.overlay, th.ready
	o.lock()
	spoiled := v.reads.spoiledBy(o.effects[len(v.seen):])
	yields := !spoiled && t.mustYield(d.job, d.Writes, d.locked)
	if !spoiled && !yields {
		o.last = stampCommit(&d.Commit, t.leaveRoom(&d.Commit, max(o.last, th.floor)), t.log)
		o.commits, o.effects = append(o.commits, d), append(o.effects, th.effects...)
	}
	v.see(o)
	o.mu.Unlock()
	switch th.ready = nil; {
	case spoiled:
		t.Counters.Spoiled.Add(1)
		th.lose(d.job)
	case yields:
		th.leave(d.job)
	default:
		th.next(true)
	}
}

func (j job) client() reservation.Client {
	if j.call != nil {
		return j.call.client()
	}
	return j.txn.client
}
