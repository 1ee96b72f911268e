package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/order"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/storage/store"
)

const (
	// A call whose attempts have lost maxLosses times is left to the core, where nobody can get in its way.
	maxLosses = 3
	// A thread orders up to maxPending light attempts at a time, since the order's memory must pass to its processor for that. But they
	// are open to loss for longer. So after a loss it begins again with one, and takes one more for each winsPerPending.
	maxPending, winsPerPending = 16, 8
)

// thread is all that one thread changes while it runs calls. The first is the core's own, and is also used outside rounds.
type thread struct {
	// wideBytes is what it has taken of the window for wide results since the last flushWide.
	wideBytes int
	t         *term
	number    int
	// busy is the time that it has worked in rounds. hits has yet to be added to the counters.
	busy   time.Duration
	hits   uint64
	sample sample
	cursor rowtable.Cursor

	// These are reused from one attempt, or batch, to the next.
	listed     keys.List
	grouped    keys.List
	lines      prefetch.Queue
	inBatch    listedSource
	hashes     []uint64
	callSource *callSource

	share
	_ cacheLine
}

// share is a thread's part in a round.
type share struct {
	inRound bool
	overlay overlay
	// group has the calls that it has taken and has yet to run, and lost those that it is to run again first.
	group, lost []int32
	// pending are the attempts that have yet to be ordered, and firsts the hashes of their first keys. due says that no more are to join them.
	pending []*order.Attempt
	firsts  []uint64
	due     bool
	// wins counts its commits since its last loss.
	wins int
	// sums has the values that deltas have made.
	sums []byte
	// spent is as in a budget.
	spent time.Duration
	// The core calls deferred while the term is still as the threads saw it, and left once that has the round's commits.
	deferred, left []func()
}

func (th *thread) beginRound() {
	th.inRound, th.sums = true, poison.Reuse(th.sums)
	th.listed.Reset()
	th.overlay.view.Reset(&th.t.round.order)
}

func (th *thread) endRound() {
	if th.inRound, th.spent = false, 0; len(th.sums) > 0 {
		th.t.Counters.Summed.Add(1)
	}
	for _, change := range th.deferred {
		change()
	}
	th.deferred, th.left = nil, nil
}

// change makes a change to the term, or if that is frozen has it made after the threads have ended.
func (th *thread) change(do func()) {
	if th.inRound {
		th.deferred = append(th.deferred, do)
	} else {
		do()
	}
}

// last returns the timestamp of the newest state that the thread reads.
func (th *thread) last() clock.Timestamp {
	if th.inRound {
		return th.overlay.view.AsOf
	}
	return th.t.last
}

// taken is that of the wait queue, whose filters are for one thread at a time.
func (th *thread) taken(by reservation.Client, l *lock.Lock) bool {
	th.t.round.lock()
	defer th.t.round.ordering.Unlock()
	return th.t.queue.Taken(by, l)
}

// lock tries for a few microseconds before it sleeps, since the lock is held for far less time than it takes to wake a thread.
func (r *round) lock() {
	const tries = 1 << 14
	for range tries {
		if r.ordering.TryLock() {
			return
		}
	}
	r.ordering.Lock()
}

// step is one of a round's runs, or the ordering of some. The simulator puts other threads' steps between them.
func (th *thread) step() bool {
	switch {
	case len(th.pending) > 0 && (th.due || len(th.group) == 0 || th.meetsPending(th.group[0])):
		th.orderPending()
	case len(th.lost) > 0:
		th.attempt(takeFirst(&th.lost))
		th.due = true
	case len(th.group) > 0:
		th.attempt(th.group[0])
		th.group = th.group[1:]
	default:
		if th.group = th.t.round.nextGroup(th.number); th.group == nil {
			return false
		}
		th.warmGroup()
	}
	return true
}

func (th *thread) warmGroup() {
	t, group := th.t, &th.grouped
	group.Reset()
	for _, i := range th.group { // Other threads have decoded and listed them.
		prefetch.Slice(t.round.calls[i : i+1])
	}
	for _, i := range th.group {
		c := &t.round.calls[i]
		prefetch.Slice(c.Arguments)
		prefetch.Slice(c.listed)
		prefetch.Slice(c.hashes)
		prefetch.Slice(c.notes)
	}
	for _, i := range th.group {
		c := &t.round.calls[i]
		for _, key := range c.listed {
			prefetch.Slice(key)
		}
		group.Keys, group.Hashes, group.Notes = append(group.Keys, c.listed...), append(group.Hashes, c.hashes...), append(group.Notes, c.notes...)
	}
	for i, key := range group.Keys {
		th.overlay.view.Warm(key, group.Hashes[i])
	}
	th.warm(group)
}

// meetsPending reports whether a call begins with the same key as an attempt whose writes it would not see.
func (th *thread) meetsPending(number int32) bool {
	hashes := th.t.round.calls[number].hashes
	return len(hashes) > 0 && slices.Contains(th.firsts, hashes[0])
}

func (th *thread) attempt(number int32) {
	t, v := th.t, &th.overlay.view
	c, weight := &t.round.calls[number], int(t.round.places[number].weight)
	if !c.isFit() {
		th.leave(c)
		return
	}
	if len(th.pending) == 0 {
		v.CatchUp()
		th.due = false
	}
	v.MayCatchUp = weight > lightWeight || t.Threads.Run == nil && t.env.Rand().IntN(2) == 0
	s := th.callSource.begin(th, c)
	result, outcome := th.tryCall(c, th.overlay.begin(s))
	switch {
	case outcome != callFinished:
		th.callSource = new(callSource) // The old one has what the call missed.
		th.left = append(th.left, func() { t.divert(c, s, outcome) })
	case needsTheCore(result):
		th.leave(c)
	default:
		deltas := result.Deltas
		if !t.board.Shortcuts.Allows(shortcut.Deltas) {
			deltas = nil
		}
		a := v.End(c.commit(result), result.Hashes, result.Locked, deltas)
		a.Call, a.Floor = number, s.floor
		t.label(&a.Commit)
		if th.pending = append(th.pending, a); len(c.hashes) > 0 {
			th.firsts = append(th.firsts, c.hashes[0])
		}
		th.due = weight > lightWeight || len(th.pending) >= min(1+th.wins/winsPerPending, maxPending)
		if t.Threads.Run == nil {
			th.due = t.env.Rand().IntN(2) == 0
		}
	}
}

// needsTheCore reports whether a run has locked a span, or written the schema, which the other threads take as given [R9].
func needsTheCore(result *Result) bool {
	return slices.ContainsFunc(result.Writes, func(w keys.Write) bool { return w.Key.Table() == keys.SchemaTable }) ||
		slices.ContainsFunc(result.Locked, func(l lock.Lock) bool { return l.Key == nil })
}

// leave has the core begin anew with a call.
func (th *thread) leave(c *call) {
	th.left = append(th.left, func() { th.t.runCall(c, th.t.own.callSource) })
}

// orderPending commits the pending attempts that still hold, and that nothing is in the way of.
func (th *thread) orderPending() {
	t, r := th.t, &th.t.round
	now := t.board.Clock.Now()
	r.lock()
	for _, a := range th.pending {
		c := &r.calls[a.Call]
		switch {
		case !r.order.Holds(a, t.reruns.ApplyDelta, &th.sums):
			th.lose(a.Call)
		case t.mustYield(c.client(), a.Writes, a.Locked):
			th.leave(c)
		default:
			t.stampAfter(&a.Commit, max(r.order.Last(), a.Floor), now)
			r.order.Add(a)
			th.wins++
		}
	}
	r.ordering.Unlock()
	th.pending, th.firsts = th.pending[:0], th.firsts[:0]
}

// lose follows an attempt in vain. A costly call is given up at once: the cheap ones that have spoiled it would do so again.
func (th *thread) lose(number int32) {
	c, p := &th.t.round.calls[number], &th.t.round.places[number]
	th.t.Counters.Spoiled.Add(1)
	if th.wins, p.losses = 0, p.losses+1; p.losses == maxLosses || c.work >= cheapWork {
		th.leave(c)
	} else {
		th.lost = append(th.lost, number)
	}
}

// overlay is the Source of a thread's runs in a round.
type overlay struct {
	// The callSource has the state from before the round.
	*callSource
	view order.View
}

func (o *overlay) begin(before *callSource) *overlay {
	o.callSource = before
	o.view.Begin()
	return o
}

// These implement Source. A round's writes are copied, so its reads need not be.
func (o *overlay) Find(key keys.Key, hash uint64) []byte { return o.view.Find(key, hash, o.callSource) }
func (o *overlay) Get(key keys.Key) []byte               { return o.Find(key, key.Hash()) }
func (o *overlay) Peek(key keys.Key) []byte              { return o.Get(key) }

// Scan implements Source.
func (o *overlay) Scan(q *store.Scan, filter []byte) store.Page {
	page, covered := o.callSource.Scan(q, filter), q.Span
	if page.More {
		covered, _ = q.Split(page.Edge)
	}
	if newer := o.view.Scan(covered); len(newer) > 0 {
		page.Rows = slices.DeleteFunc(q.Overlay(page.Rows, q.Sort(newer)), func(row recent.Row) bool { return row.Value == nil })
	}
	return page
}

// Clock implements Source.
func (o *overlay) Clock(began int64) int64 {
	o.view.ReadClock()
	return o.callSource.Clock(began)
}
