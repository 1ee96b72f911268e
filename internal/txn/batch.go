package txn

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/poison"
	"tidewater/internal/txn/admission"
)

// Run keeps a goroutine waiting for each transaction. One goroutine can instead start the calls of many sessions, and take
// their answers, without ever waiting. It does only what nearly every call needs. Whatever else comes of one is left to a Run
// that Resumes it, on the session's own goroutine.

// Batch carries such calls to the core and back. It belongs to one goroutine.
type Batch interface {
	// Submit sends the calls that have been started since the last time.
	Submit()
	// Deliver calls Done for each call whose fate has come. It returns how many are still on their way.
	Deliver() (pending int)
}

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

// Start says what StartCall has done.
type Start uint8

const (
	// NotStarted has left no trace. The transaction is for an ordinary Run.
	NotStarted Start = iota
	// Started is followed by Call.Done.
	Started
	// NotAdmitted must be resumed, to be refused or to wait its turn.
	NotAdmitted
)

// Caller is the part of a Session that makes calls. None of its methods waits.
type Caller interface {
	// Template returns that of the last Run, if the node keeps one.
	Template() *Template
	// StartCall begins a transaction, if its template is placed at the adjudicator.
	StartCall(Batch, *Call) Start
	// CallAnswer returns the answer of a call that is done. It reports false if the log has brought none.
	CallAnswer() (answer []byte, ok bool)
	// CallInDoubt reports whether a call that is done has no answer, and may have committed all the same.
	CallInDoubt() bool
	// EndCall ends a call that is done or not admitted, unless a Run has resumed it. Last then describes it, if it had an answer.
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
}

// startedCalls is the event that brings a round's calls to the core.
type startedCalls struct{ calls []*submitCall }

var startedPool = sync.Pool{New: func() any { return new(startedCalls) }}

// batchedCall is what a session keeps of a call from StartCall on. It is that call's Parker.
type batchedCall struct {
	// batch is nil if there is no such call.
	batch   *batch
	done    func()
	verdict gateVerdict
}

func (c *batchedCall) submitted() bool {
	return c.batch != nil && c.verdict.decision == admission.Admit
}

// NewBatch implements Database.
func (g *Gateway) NewBatch(wake func()) Batch { return &batch{g: g, wake: wake} }

func (b *batch) Submit() {
	if b.started != nil {
		b.g.env.Post(actor.Gateway, b.started)
		b.started = nil
	}
}

func (g *Gateway) submitStarted(m *startedCalls) {
	for _, call := range m.calls {
		g.submit(call)
	}
	clear(m.calls)
	m.calls = m.calls[:0]
	startedPool.Put(m)
}

func (b *batch) Deliver() int {
	b.mu.Lock()
	b.delivering, b.settled = b.settled, b.delivering[:0]
	b.mu.Unlock()
	b.pending -= len(b.delivering)
	for _, c := range b.delivering {
		c.done()
	}
	clear(b.delivering)
	return b.pending
}

func (*batchedCall) Park(context.Context) bool { panic("nobody waits for a call of a batch") }

func (c *batchedCall) Unpark() {
	b := c.batch
	b.mu.Lock()
	b.settled = append(b.settled, c)
	first := len(b.settled) == 1
	b.mu.Unlock()
	if first {
		b.wake()
	}
}

// Template implements Caller.
func (s *session) Template() *Template { return s.template }

// StartCall implements Caller.
func (s *session) StartCall(in Batch, c *Call) Start {
	g, t, now := s.g, c.Template, s.g.env.Now()
	// A client that has conflicted has a place in line to keep or to lose.
	if s.place.tries > 0 || s.aside.tries > 0 || !s.mayCall(t) || g.trouble(true) != "" {
		return NotStarted
	}
	if !t.choosesCall(g.Placement, now) {
		s.toAttempt = t
		return NotStarted
	}
	b, verdict := in.(*batch), s.askGate(admission.Request{Class: t.class, Digest: c.Digest}, now)
	s.template, s.arrived, s.batched = t, now, batchedCall{batch: b, done: c.Done, verdict: verdict}
	if verdict.decision != admission.Admit {
		return NotAdmitted
	}
	verdict.ticket.Block()
	if s.submitting == nil {
		s.submitting = new(submitCall)
	}
	s.programBuffer = append(BeginArguments(poison.Reuse(s.programBuffer), ""), c.Arguments...)
	call := s.submitting
	*call = submitCall{
		Request:  adjudicator.Request{Ticket: s.id, Checked: g.frontier(), Accesses: call.Accesses[:0]},
		template: t.wire, arguments: s.programBuffer, size: len(s.programBuffer),
		parker: &s.batched, deadline: now + waitTimeout, due: now + waitTimeout,
		lockedCommit: lockedCommit{ctx: c.Context, ticket: verdict.ticket, lockDeadline: now + lockLimit(c.LockTimeout, 0)},
	}
	if c.StatementTimeout > 0 {
		call.timeoutAt = now + c.StatementTimeout
	}
	if b.started == nil {
		b.started = startedPool.Get().(*startedCalls)
	}
	b.started.calls = append(b.started.calls, call)
	b.pending++
	return Started
}

// CallAnswer implements Caller.
func (s *session) CallAnswer() ([]byte, bool) {
	if !s.batched.submitted() || s.submitting.commit == nil {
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
	if c.batch = nil; c.verdict.decision != admission.Admit {
		return
	}
	call, now := s.submitting, s.g.env.Now()
	if !call.metLock {
		call.ticket.Unblock()
	}
	call.ticket.Finish(s.template.usage())
	s.g.gate.NoteCommit(now - s.arrived)
	s.admitted, s.last = admitted{idleSince: now}, Summary{Start: call.Checked, Called: call.commit != nil}
	s.last.note(call.commit)
	call.commit, call.ctx = nil, nil
}

// takeBatched returns the gate's verdict on the transaction that Run is to resume, and counts its time from its start.
func (s *session) takeBatched() gateVerdict {
	s.batched.batch = nil
	s.waited, s.locks.waited = s.g.env.Now()-s.arrived, 0
	return s.batched.verdict
}

// resume takes up a call of a batch, as if its own submit had just waited for the fate.
func (r *runner) resume() outcome {
	call := r.submitting
	r.called, r.callsLeft, r.summary.Start = true, maxCalls-1, call.Checked
	// The program has been encoded anew, and its flags may have changed.
	if !r.callable() || r.g.templates.find(r.opts.Role, r.program[:r.opts.TemplateBytes]) != r.template {
		r.callsLeft = 0
	}
	if call.metLock {
		r.excuseWait(r.waited)
	} else {
		call.ticket.Unblock() // Run has counted it too.
	}
	o := r.afterFate(call)
	r.endSubmission(o)
	return o
}
