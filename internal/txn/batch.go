package txn

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/txn/admission"
)

// Run keeps a goroutine waiting for each transaction. One goroutine can instead start the calls of many sessions, and take
// their answers, without ever waiting. It does only what nearly every one needs.
// Whatever else comes of one is left to a Run or a Begin that Resumes it, on the session's own goroutine.

// Batch carries such calls to the core and back. It belongs to one goroutine.
type Batch interface {
	// Submit sends the calls that have been started since the last time.
	Submit()
	// Deliver calls Done for each call whose fate has come, and may leave more to Submit. It returns how many are still on their way.
	Deliver() (pending int)
}

// Round is how long a busy gateway lets requests gather, whatever its load. An idle one sends each at once. See journal/fixed-rounds.md.
const Round = 2 * time.Millisecond

// Call is an unnamed one-message transaction for Caller.StartCall.
type Call struct {
	// Arguments are the rest of the program. They last only for StartCall.
	Template  *Template
	Arguments []byte
	// Digest and LockTimeout are as in Options.
	Digest      uint64
	LockTimeout time.Duration
	// A wait for a lock also ends with Context, or after StatementTimeout if that is not 0.
	Context          context.Context
	StatementTimeout time.Duration
	Done             func()
}

// CallStep is one of the two times at which a batch's goroutine attends to a call.
type CallStep uint8

// The steps.
const (
	Starting CallStep = iota
	Ending
)

// Caller is the part of a Session that makes calls. None of its methods waits.
type Caller interface {
	// Template returns that of the last Run, if the node keeps one.
	Template() *Template
	// NoteRead follows a ReadOnly transaction that was Simple. It returns the Template for others like it, or nil if those are no calls.
	NoteRead(template, answer []byte) *Template
	// PrefetchCall asks the processor for the memory that a step of a call is about to need.
	PrefetchCall(CallStep)
	// StartCall begins a transaction, if it is to be a call. One of a Template from NoteRead is resumed by Begin.
	// If it has started, Call.Done follows. Otherwise it has left no trace, and is for an ordinary Run.
	StartCall(Batch, *Call) (started bool)
	// CallAnswer returns the answer of a call that is done. It reports false if none has come.
	CallAnswer() (answer []byte, ok bool)
	// CallRefused reports whether a call that is done has ended with ErrRefused.
	CallRefused() bool
	// CallInDoubt reports whether a call that is done has no answer, and may have committed all the same.
	CallInDoubt() bool
	// EndCall ends a call that is done, unless a Run has resumed it. Last then describes it, if it had an answer.
	EndCall()
}

// batch implements Batch.
type batch struct {
	g    *Gateway
	wake func()
	// started is nil until it has a call. pending counts those that have been started and not delivered.
	started    *startedCalls
	pending    int
	delivering []*batchedCall

	mu      sync.Mutex
	settled []*batchedCall
	// woken says that wake has been called since the last Deliver.
	woken bool
}

// startedCalls is the event that brings a round's calls to the core.
type startedCalls struct{ calls []*submitCall }

// IsBatch reports whether an event for a gateway brings the calls of a whole round, which have waited for each other already.
func IsBatch(event any) bool {
	_, is := event.(*startedCalls)
	return is
}

var startedPool = sync.Pool{New: func() any { return new(startedCalls) }}

// batchedCall is what a session keeps of a call from StartCall on. It is that call's Parker.
type batchedCall struct {
	// batch is nil if there is no such call.
	batch   *batch
	session *session
	done    func()
	// sent is false while it is in line, and for good if it does not come out of that as a call.
	sent bool
}

func (c *batchedCall) submitted() bool { return c.batch != nil && c.sent }

// NewBatch implements Database.
func (g *Gateway) NewBatch(wake func()) Batch { return &batch{g: g, wake: wake} }

func (b *batch) starting() *startedCalls {
	if b.started == nil {
		b.started = startedPool.Get().(*startedCalls)
	}
	return b.started
}

func (b *batch) Submit() {
	if b.started != nil {
		b.g.env.Post(actor.Gateway, b.started)
		b.started = nil
	}
}

func (g *Gateway) submitStarted(m *startedCalls) {
	for _, call := range m.calls {
		call.prefetch()
	}
	for _, call := range m.calls {
		g.submit(call)
	}
	clear(m.calls)
	m.calls = m.calls[:0]
	startedPool.Put(m)
}

func (b *batch) Deliver() int {
	b.mu.Lock()
	b.delivering, b.settled, b.woken = b.settled, b.delivering[:0], false
	b.mu.Unlock()
	for _, c := range b.delivering {
		prefetch.Line(c)
	}
	for _, c := range b.delivering {
		prefetch.Func(c.done)
	}
	for _, c := range b.delivering {
		if s := c.session; !c.sent && s.entrant.decision == admission.Admit && b.g.trouble(true) == "" && b.g.takesCalls(s.template) {
			b.send(s)
		} else {
			b.pending--
			c.done()
		}
	}
	clear(b.delivering)
	return b.pending
}

func (*batchedCall) Park(context.Context) bool { panic("nobody waits for a call of a batch") }

func (c *batchedCall) Unpark() {
	b := c.batch
	b.mu.Lock()
	due := !b.woken
	b.settled, b.woken = append(b.settled, c), true
	b.mu.Unlock()
	if due {
		b.wake()
	}
}

// Template implements Caller.
func (s *session) Template() *Template { return s.template }

// PrefetchCall implements Caller.
func (s *session) PrefetchCall(step CallStep) {
	prefetch.Unread(s)
	call := &s.submitRoom
	if step == Starting {
		prefetch.FieldsToWrite(&s.idleSince, &call.ClockRead)
		return
	}
	prefetch.FieldsToWrite(&s.last, &s.arrived)
	prefetch.FieldsToWrite(&call.lockedCommit, &call.ClockRead)
}

// becomeCaller reports whether the session's transactions may be calls of a batch, until it runs another.
func (s *session) becomeCaller() bool {
	if s.place.tries > 0 || s.aside.tries > 0 {
		return false // A client that has conflicted has a place in line to keep or to lose.
	}
	if s.submitting == nil {
		s.submitting = &s.submitRoom
	}
	*s.submitting = submitCall{Request: adjudicator.Request{Ticket: s.id, Accesses: s.submitting.Accesses[:0]}}
	s.onlyCalled = true
	return true
}

// StartCall implements Caller.
func (s *session) StartCall(in Batch, c *Call) (started bool) {
	b, g, t, now := in.(*batch), s.g, c.Template, s.g.env.Now()
	if !s.onlyCalled && !s.becomeCaller() || g.trouble(true) != "" {
		return false
	}
	if !t.choosesCall(g.board.Shortcuts, now) {
		s.toAttempt = t
		return false
	}
	if !g.mayCall(t, len(c.Arguments), now) {
		return false
	}
	s.template, s.arrived, s.batched = t, now, batchedCall{batch: b, session: s, done: c.Done}
	s.programBuffer = append(BeginArguments(poison.Reuse(s.programBuffer), ""), c.Arguments...)
	call := s.submitting
	call.record = record{
		template: t.wire, arguments: s.programBuffer, onlyReads: t.onlyReads, size: len(s.programBuffer),
		parker: &s.batched, deadline: now + waitTimeout, due: now + waitTimeout,
		lockedCommit: lockedCommit{ctx: c.Context, lockDeadline: now + lockLimit(c.LockTimeout, 0)},
	}
	call.width = s.widthOf(s.bytesSent(call), t.class)
	if c.StatementTimeout > 0 {
		call.timeoutAt = now + c.StatementTimeout
	}
	b.pending++
	s.entrant = entrant{parker: &s.batched, ctx: c.Context, timeoutAt: call.timeoutAt}
	switch inLine := s.enterGate(admission.Request{Class: t.class, Digest: c.Digest}, now); {
	case inLine:
	case s.entrant.decision == admission.Admit:
		b.send(s)
	default:
		s.batched.Unpark()
	}
	return true
}

// send has a call that is admitted leave with the next Submit.
func (b *batch) send(s *session) {
	call, started := s.submitting, b.starting()
	call.Checked, call.ticket = b.g.frontier(), s.entrant.ticket
	started.calls, s.batched.sent = append(started.calls, call), true
}

// CallRefused implements Caller.
func (s *session) CallRefused() bool {
	return s.batched.batch != nil && s.entrant.decision == admission.Refuse
}

// CallAnswer implements Caller.
func (s *session) CallAnswer() ([]byte, bool) {
	if !s.batched.submitted() || s.submitting.commit == nil || s.submitting.isLeftRead() {
		return nil, false
	}
	return s.submitting.commit.Answer, true
}

// CallInDoubt implements Caller.
func (s *session) CallInDoubt() bool {
	return s.batched.submitted() && s.submitting.err != nil && s.submitting.sent
}

// EndCall implements Caller.
func (s *session) EndCall() {
	c := &s.batched
	if c.batch == nil {
		return
	}
	if c.batch = nil; !c.sent {
		switch s.entrant.decision {
		case admission.Admit:
			s.entrant.ticket.Unblock()
		case admission.Refuse:
			s.g.Counters.Refused.Add(1)
			s.last = Summary{Start: s.g.frontier()}
		}
		return
	}
	call, now := s.submitting, s.g.env.Now()
	if !call.metLock {
		call.ticket.Unblock()
	}
	call.ticket.Finish(s.template.usage())
	s.admitted, s.last = admitted{idleSince: now}, Summary{Start: call.Checked, Called: call.commit != nil}
	s.last.note(call.commit)
	call.commit, call.ctx = nil, nil
}

// takeBatched comes first when a transaction is resumed. Its time counts from its start, and it is in flight again if it has met a lock.
func (s *session) takeBatched() {
	s.batched.batch = nil
	s.waited, s.locks.waited = s.g.env.Now()-s.arrived, 0
	if call := s.submitting; s.batched.sent && call.metLock {
		call.ticket.Block()
	}
}

// resume takes up a call of a batch, as if its own submit had just waited for the fate.
func (r *runner) resume() outcome {
	call := r.submitting
	// The program has been encoded anew, and its flags may have changed.
	if r.called = true; r.callable() && r.findTemplate() == r.template {
		r.callsLeft = maxCalls - 1
	}
	if r.summary.Start = call.Checked; call.metLock {
		r.excuseWait(r.waited)
	}
	o := r.afterFate(call)
	if o.kind != due { // That one is to be sent again.
		r.endSubmission(o)
	}
	return o
}
