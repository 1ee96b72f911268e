package txn

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
)

// A batch also makes the first attempts of simple transactions: those that get a few rows by their keys, and do little
// with them. Such an attempt never waits. If it lacks rows it goes on without them, as one beside an adjudicator does, and
// is made again once a trip to the stores has brought them. The last attempt has had all its rows from one snapshot, so its
// request is the very one that Run would have made. If anything else comes up, nothing has been sent, and Run starts over.
//
// Even this node's store is read by a trip, since that may wait for the disk. See journal/attempts-in-the-loop.md.

const (
	maxTrips = 4
	// These bound the rows, and the bytes of all that an attempt of a batch reads, writes and answers.
	maxSimpleRows, maxSimpleBytes = 2 * smallAttempt, 64 << 10
	// A batch keeps at most maxAttempters, and maxSpareFetches. A session keeps the buffer of an answer of up to keptAnswer bytes.
	maxAttempters, maxSpareFetches, keptAnswer = 256, 512, 2 << 10
)

// Attempter makes the attempts at one template's transactions, one at a time, and never waits.
type Attempter interface {
	// Keys names some keys that the attempt is likely to read. Each lasts only for its call of want.
	Keys(arguments []byte, want func(keys.Key))
	// Attempt appends the answer to buf. It reports false unless the transaction is to commit, and owes its session nothing else.
	Attempt(tx Tx, arguments, buf []byte) (answer []byte, ok bool)
}

var errNotSimple = errors.New("the attempt needs a goroutine of its own")

// isSimple reports whether a batch could have made the attempt, and submitted it.
func (a *attempt) isSimple() bool {
	switch {
	case len(a.spans) > 0, len(a.rows) > maxSimpleRows, a.steps > maxCallSteps, a.writeBytes+a.valueBytes > maxSimpleBytes:
		return false
	case a.log != nil, a.needsGateway, a.triesLocks, a.counted, a.drew():
		return false
	}
	return a.bareNotifications() == 0
}

// fetch is the backing of a batch's attempt, from its snapshot on.
type fetch struct {
	*session
	trip store.Read
	// known has the rows that trips have brought, which are the first brought, and then those that are missing. keyBytes has their keys.
	known    []recent.Row
	brought  int
	keyBytes []byte
	trips    int
	wanted   []keys.Key
	want     func(keys.Key)
}

func (b *batch) takeFetch(s *session) *fetch {
	if last := len(b.spareFetches) - 1; last >= 0 {
		f := b.spareFetches[last]
		b.spareFetches, f.session = b.spareFetches[:last], s
		return f
	}
	f := &fetch{session: s}
	f.trip.Done = func() { f.batched.Unpark() }
	f.want = func(key keys.Key) { f.wanted = append(f.wanted, f.copyKey(key)) }
	return f
}

func (b *batch) returnFetch(f *fetch) {
	clear(f.known)
	f.session, f.known, f.brought, f.keyBytes, f.trips, f.wanted = nil, f.known[:0], 0, poison.Reuse(f.keyBytes), 0, f.wanted[:0]
	if len(b.spareFetches) < maxSpareFetches && cap(f.keyBytes) <= keptAnswer {
		b.spareFetches = append(b.spareFetches, f)
	}
}

func (b *batch) attempter(c *Call) Attempter {
	a := b.attempters[c.Template]
	if a == nil {
		if b.attempters == nil || len(b.attempters) == maxAttempters {
			b.attempters = map[*Template]Attempter{}
		}
		a = c.OpenAttempter(c.Template.sql)
		b.attempters[c.Template] = a
	}
	return a
}

// mayAttempt reports whether the batch is to make a transaction's first attempt.
func (b *batch) mayAttempt(c *Call, now time.Duration) bool {
	return c.OpenAttempter != nil && c.Template.suitsBatch(now) && (c.OnlyReads || b.g.shortage.Load() == nil)
}

// startAttempt follows the admission of a transaction that is no call.
func (s *session) startAttempt(c *Call) {
	t, batched := c.Template, &s.batched
	_ = s.obey(batched.verdict) // It admits.
	s.ctx, s.oneMessage, s.fresh, s.place, s.waited, s.locks.waited = c.Context, !c.OnlyReads, false, place{}, 0, 0
	s.opts = Options{Role: t.class.Role, Fingerprint: t.class.Statement, ReadOnly: c.OnlyReads, LockTimeout: c.LockTimeout}
	s.began = s.arrived
	s.programBuffer = append(s.wrapped(t.sql), c.Arguments...)
	batched.arguments, batched.attempter = s.programBuffer[len(s.programBuffer)-len(c.Arguments):], batched.batch.attempter(c)
	if !c.OnlyReads {
		s.ticket.Block()
		s.beginFetching()
		return
	}
	if s.awaiting == nil {
		s.awaiting = new(awaitCall)
	}
	*s.awaiting = awaitCall{parker: batched, ctx: s.ctx, deadline: s.batchedDeadline(waitTimeout), due: s.arrived + waitTimeout, ask: true}
	started := batched.batch.starting()
	batched.stage, started.awaits = awaitingSnapshot, append(started.awaits, s.awaiting)
}

// batchedDeadline returns when a wait before the attempt is left to Run, which knows what to tell the client.
func (s *session) batchedDeadline(limit time.Duration) time.Duration {
	if at := s.batched.timeoutAt; at != 0 {
		return min(at, s.began+limit)
	}
	return s.began + limit
}

// beginFetching takes the snapshot, and sends for the rows that the arguments name. That trip may have none to bring.
func (s *session) beginFetching() {
	c := &s.batched
	s.readAt(s.g.frontier())
	f := c.batch.takeFetch(s)
	c.fetch, f.trip.Context = f, s.ctx
	s.survive(func() { c.attempter.Keys(c.arguments, f.want) })
	for _, key := range s.extendPrefetch(f.wanted) {
		if len(f.known) < maxSimpleRows && s.g.cache.find(key, s.at) == nil && f.indexOf(key) < 0 {
			f.known = append(f.known, recent.Row{Key: key})
		}
	}
	s.prefetcher.note(nil)
	f.send()
}

// survive leaves a transaction that meets a bug to its session, which will meet it too, and can report it.
func (s *session) survive(run func()) {
	defer func() {
		if recover() != nil {
			delete(s.batched.batch.attempters, s.template)
		}
	}()
	run()
}

// send begins a trip for the rows that are missing.
func (f *fetch) send() {
	f.trips++
	f.trip.At, f.trip.Rows, f.trip.MaxBytes, f.trip.Deadline = f.at, f.known[f.brought:], maxSimpleBytes, f.batchedDeadline(leastStep)
	started := f.batched.batch.starting()
	f.batched.stage, started.reads = fetching, append(started.reads, &f.trip)
}

// advanceBatched follows a wait of a batch's transaction, and reports whether the batch has done all that it can for that.
func (s *session) advanceBatched() (done bool) {
	switch c := &s.batched; c.stage {
	case awaitingSnapshot:
		if s.fresh = s.awaiting.err == nil; s.fresh {
			s.beginFetching()
			return false
		}
		c.stage = leftToRun
	case fetching:
		f := c.fetch
		if c.stage = f.attemptWithRows(); c.stage == fetching {
			s.prefetcher.note(f.known[f.brought].Key)
			f.send()
			return false
		}
		s.backing, c.fetch = s, nil
		s.prefetcher.reset()
		if c.batch.returnFetch(f); c.stage == requested {
			s.request(Serializable, s.programBuffer)
			s.submitting.size = s.requestBytes()
			s.submitBatched(s.ctx, s.opts.LockTimeout)
			return false
		}
	}
	return true
}

// attemptWithRows follows a trip, and returns the transaction's next stage.
func (f *fetch) attemptWithRows() batchStage {
	s, c := f.session, &f.batched
	if f.trip.Err != nil || s.ctx.Err() != nil || c.timeoutAt != 0 && s.g.env.Now() >= c.timeoutAt {
		return leftToRun
	}
	for ; f.brought < len(f.known); f.brought++ {
		s.g.cache.put(f.known[f.brought], s.at)
	}
	s.attempt.reset(f)
	var ok bool
	s.survive(func() { c.answer, ok = c.attempter.Attempt(&s.attempt, c.arguments, poison.Reuse(c.answer)) })
	switch {
	case f.missed() && f.trips < maxTrips && len(f.known) < maxSimpleRows:
		return fetching
	case f.missed() || !ok || !s.isSimple() || len(c.answer) > maxSimpleBytes, s.opts.ReadOnly && (s.writes > 0 || s.locked):
		s.template.noteLeftToRun(s.g.env.Now())
		return leftToRun
	case s.opts.ReadOnly:
		return answered
	case !s.rerunnable(s.programBuffer, c.answer) || s.weight() > bulkWeight || s.g.shortage.Load() != nil || s.g.trouble(true) != "":
		return leftToRun
	case s.g.mustReserve(s.writeBytes):
		return leftToRun
	}
	return requested
}

// endAttempt is EndCall for a transaction that was no call.
func (s *session) endAttempt() {
	c, now := &s.batched, s.g.env.Now()
	summary := Summary{Start: s.at, Attempts: 1}
	var commit *commitlog.Commit
	if !s.opts.ReadOnly && (c.stage != requested || !s.submitting.metLock) {
		s.ticket.Unblock()
	}
	if c.stage == requested {
		commit = s.submitting.commit
		summary.note(commit)
		s.g.gate.NoteCommit(now - s.arrived)
		s.endSubmission(outcome{})
	}
	if commit != nil || c.stage == answered {
		conflicted := summary.Attempts > 1
		s.template.learn(&s.attempt, conflicted, conflicted && !commit.Commuted, now)
		s.template.noteBatched()
		s.g.Counters.Batched.Add(1)
	}
	if cap(c.answer) > keptAnswer {
		c.answer = nil
	}
	s.finish(summary, false)
}

func (f *fetch) missed() bool { return f.brought < len(f.known) }

func (f *fetch) indexOf(key keys.Key) int {
	return slices.IndexFunc(f.known, func(r recent.Row) bool { return bytes.Equal(r.Key, key) })
}

func (f *fetch) copyKey(key keys.Key) keys.Key {
	f.keyBytes = append(f.keyBytes, key...)
	return slices.Clip(f.keyBytes[len(f.keyBytes)-len(key):])
}

func (f *fetch) fill(rows []recent.Row) error {
	for i := range rows {
		r := &rows[i]
		switch at := f.indexOf(r.Key); {
		case at >= 0:
			r.Version, r.Value = f.known[at].Version, f.known[at].Value
		case f.g.cache.get(r, f.at):
		case len(f.known) == maxSimpleRows:
			return errNotSimple
		default:
			f.known = append(f.known, recent.Row{Key: f.copyKey(r.Key)})
			if r.Key.Table() == keys.SchemaTable {
				return errNotSimple // To go on would be to run under another schema.
			}
		}
	}
	return nil
}

func (f *fetch) proceed(steps int) error {
	if steps > maxCallSteps {
		return errNotSimple
	}
	return nil
}

// The rest of the backing is the session's, but for what could wait.

func (f *fetch) fillWithin(rows []recent.Row, _ int) error    { return f.fill(rows) }
func (f *fetch) peek(rows []recent.Row) error                 { return f.fill(rows) }
func (*fetch) Prefetches() bool                               { return false }
func (*fetch) MayCount() bool                                 { return false }
func (*fetch) scan(*store.Scan, []byte) (store.Page, error)   { return store.Page{}, errNotSimple }
func (*fetch) Changes(clock.Timestamp, int) ([]Commit, error) { return nil, errNotSimple }
func (*fetch) Version(keys.Key) (clock.Timestamp, error)      { return 0, errNotSimple }
func (*fetch) Outcomes(...string) (Committed, error)          { return nil, errNotSimple }
