package txn

import (
	"context"
	"sync"
	"time"
	"unsafe"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/storage/store"
	"tidewater/internal/txn/admission"
)

// Run keeps a goroutine waiting for each transaction. One goroutine can instead start the calls of many sessions, or make
// their simple attempts (batchattempt.go), and take their answers, without ever waiting. It does only what nearly every one needs.
// Whatever else comes of one is left to a Run or a Begin that Resumes it, on the session's own goroutine.

// Batch carries such calls to the core and back. It belongs to one goroutine.
type Batch interface {
	// Submit sends the calls that have been started since the last time.
	Submit()
	// Deliver calls Done for each call whose fate has come, and may leave more to Submit. It returns how many are still on their way.
	Deliver() (pending int)
}

// Round is how long a busy gateway lets requests gather, whatever its load. An idle one sends each at once. See journal/fixed-rounds.md.
const Round = time.Millisecond

// A goroutine whose Deliver has returned BusyBatch or more must call that again within a Round, woken or not.
// It is then woken for rows only when all have come, so that their requests leave in one message.
const BusyBatch = 48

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
	// OnlyReads makes it a transaction of Begin, on a fresh snapshot, whose answer needs no adjudicator.
	OnlyReads bool
	// OpenAttempter, if not nil, lets the batch make the first attempt. It is given SQL's part of the template.
	OpenAttempter func(template []byte) Attempter
}

// Start says what StartCall has done.
type Start uint8

const (
	// NotStarted has left no trace. The transaction is for an ordinary Run.
	NotStarted Start = iota
	// Started is followed by Call.Done.
	Started
	// NotAdmitted must be resumed, to wait its turn at the gate.
	NotAdmitted
)

// Caller is the part of a Session that makes calls. None of its methods waits.
type Caller interface {
	// Template returns that of the last Run, if the node keeps one.
	Template() *Template
	// NoteRead follows a ReadOnly transaction that was Simple. It returns the Template for others like it, or nil if a batch is not to make them.
	NoteRead(template []byte) *Template
	// PrefetchCall asks the processor for the memory that a call is about to need.
	PrefetchCall()
	// StartCall begins a transaction, if its template is placed at the adjudicator, or is simple.
	StartCall(Batch, *Call) Start
	// CallAnswer returns the answer of a call that is done. It reports false if the log has brought none.
	CallAnswer() (answer []byte, ok bool)
	// CallRefused reports whether a call that is done has ended with ErrRefused.
	CallRefused() bool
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
	started      *startedCalls
	pending      int
	delivering   []*batchedCall
	attempters   map[*Template]Attempter
	spareFetches []*fetch

	mu      sync.Mutex
	settled []*batchedCall
	// trips counts those to the stores that are on their way. woken says that wake has been called since the last Deliver, and busy
	// that this returned BusyBatch or more.
	trips       int
	woken, busy bool
	// answered says that something other than rows is among the settled.
	answered bool
}

// startedCalls is the event that brings a round's calls to the core.
type startedCalls struct {
	calls  []*submitCall
	reads  []*store.Read
	awaits []*awaitCall
	// refusals are those that are held back.
	refusals []*sleepCall
}

// IsBatch reports whether an event for a gateway brings the calls of a whole round, which have waited for each other already.
func IsBatch(event any) bool {
	_, is := event.(*startedCalls)
	return is
}

var startedPool = sync.Pool{New: func() any { return new(startedCalls) }}

// batchedCall is what a session keeps of a call from StartCall on. It is that call's Parker.
type batchedCall struct {
	session *session
	// batch is nil if there is no such call.
	batch   *batch
	done    func()
	verdict gateVerdict
	stage   batchStage
	// timeoutAt is 0 unless the statement has a timeout.
	timeoutAt time.Duration

	// These are of an attempt. arguments are the end of the session's program.
	attempter         Attempter
	fetch             *fetch
	arguments, answer []byte
}

type batchStage uint8

const (
	notAdmitted batchStage = iota
	// sentAsCall and requested have been submitted, without an attempt and with one.
	sentAsCall
	requested
	// A read is awaitingSnapshot, then fetching, and lastly answered. Any other attempt is fetching until it is requested.
	awaitingSnapshot
	fetching
	answered
	// leftToRun says that the batch has given up, and has submitted nothing.
	leftToRun
)

func (c *batchedCall) submitted() bool {
	return c.batch != nil && (c.stage == sentAsCall || c.stage == requested)
}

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
		b.mu.Lock()
		b.trips += len(b.started.reads)
		b.mu.Unlock()
		b.g.env.Post(actor.Gateway, b.started)
		b.started = nil
	}
}

func (g *Gateway) submitStarted(m *startedCalls) {
	for _, call := range m.calls {
		g.submit(call)
	}
	for _, read := range m.reads {
		g.stores.Start(read)
	}
	g.gated = append(g.gated, m.awaits...)
	g.sleepers = append(g.sleepers, m.refusals...)
	clear(m.refusals)
	clear(m.calls)
	clear(m.reads)
	clear(m.awaits)
	*m = startedCalls{m.calls[:0], m.reads[:0], m.awaits[:0], m.refusals[:0]}
	startedPool.Put(m)
}

func (b *batch) Deliver() int {
	b.mu.Lock()
	b.delivering, b.settled, b.woken, b.answered = b.settled, b.delivering[:0], false, false
	b.mu.Unlock()
	for _, c := range b.delivering {
		if c.session.advanceBatched() {
			b.pending--
			c.done()
		}
	}
	clear(b.delivering)
	b.mu.Lock()
	b.busy = b.pending >= BusyBatch
	b.unlockAndWake()
	return b.pending
}

func (*batchedCall) Park(context.Context) bool { panic("nobody waits for a call of a batch") }

func (c *batchedCall) Unpark() {
	b := c.batch
	b.mu.Lock()
	if b.settled = append(b.settled, c); c.stage == fetching {
		b.trips--
	}
	b.answered = b.answered || c.stage != fetching
	b.unlockAndWake()
}

func (b *batch) unlockAndWake() {
	due := !b.woken && len(b.settled) > 0 && (b.answered || b.trips == 0 || !b.busy)
	b.woken = b.woken || due
	b.mu.Unlock()
	if due {
		b.wake()
	}
}

// Template implements Caller.
func (s *session) Template() *Template { return s.template }

// NoteRead implements Caller.
func (s *session) NoteRead(template []byte) *Template {
	now := s.g.env.Now()
	t := s.g.templates.find(s.opts.Role, template)
	if t == nil {
		t = s.g.templates.add(s.class(), template, maxSimpleMemory, now)
	}
	if t == nil || !t.noteSimple(true, now) {
		return nil
	}
	return t
}

// PrefetchCall implements Caller.
func (s *session) PrefetchCall() {
	prefetch.Line(s)
	prefetch.Line(&s.arrived)
	prefetch.Whole(&s.admitted)
	prefetch.Line(&s.last)
	prefetch.Line(&s.place.tries)
	prefetch.Line(&s.aside.tries)
	prefetch.Whole(&s.batched)
	prefetch.Whole(s.submitting)
	prefetch.Whole(unsafe.SliceData(s.programBuffer))
}

// StartCall implements Caller.
func (s *session) StartCall(in Batch, c *Call) Start {
	b, g, t, now := in.(*batch), s.g, c.Template, s.g.env.Now()
	// A client that has conflicted has a place in line to keep or to lose.
	if s.place.tries > 0 || s.aside.tries > 0 || g.trouble(!c.OnlyReads) != "" {
		return NotStarted
	}
	mayCall := !c.OnlyReads && s.mayCall(t)
	calls := mayCall && t.choosesCall(g.board.Shortcuts, now)
	if !calls && !b.mayAttempt(c, now) {
		if mayCall {
			s.toAttempt = t
		}
		return NotStarted
	}
	verdict := s.askGate(admission.Request{Class: t.class, Digest: c.Digest, Interactive: c.OnlyReads}, now)
	s.template, s.arrived = t, now
	s.batched = batchedCall{session: s, batch: b, done: c.Done, verdict: verdict, answer: s.batched.answer}
	switch verdict.decision {
	case admission.Queue:
		return NotAdmitted
	case admission.Refuse:
		b.refuse(&s.batched, now)
		return Started
	}
	if b.pending++; c.StatementTimeout > 0 {
		s.batched.timeoutAt = now + c.StatementTimeout
	}
	if !calls {
		s.startAttempt(c)
		return Started
	}
	verdict.ticket.Block()
	if s.submitting == nil {
		s.submitting = new(submitCall)
	}
	s.programBuffer = append(BeginArguments(poison.Reuse(s.programBuffer), ""), c.Arguments...)
	*s.submitting = submitCall{
		Request:  adjudicator.Request{Ticket: s.id, Checked: g.frontier(), Accesses: s.submitting.Accesses[:0]},
		template: t.wire, arguments: s.programBuffer, size: len(s.programBuffer),
	}
	s.batched.stage = sentAsCall
	s.submitBatched(c.Context, c.LockTimeout)
	return Started
}

// refuse has a call be done as soon as its refusal is due. Under overload most calls end so, and each must cost less than a commit.
func (b *batch) refuse(c *batchedCall, now time.Duration) {
	b.pending++
	if c.verdict.delay == 0 {
		c.Unpark()
		return
	}
	started := b.starting()
	started.refusals, c.verdict.delay = append(started.refusals, &sleepCall{c, now + c.verdict.delay}), 0
}

// CallRefused implements Caller.
func (s *session) CallRefused() bool {
	return s.batched.batch != nil && s.batched.verdict.decision == admission.Refuse
}

// submitBatched has the session's request leave with the batch's next Submit.
func (s *session) submitBatched(ctx context.Context, lockTimeout time.Duration) {
	c, call := &s.batched, s.submitting
	call.parker, call.deadline, call.due = c, s.arrived+waitTimeout, s.arrived+waitTimeout
	call.lockedCommit = lockedCommit{ctx: ctx, ticket: c.verdict.ticket, lockDeadline: s.arrived + lockLimit(lockTimeout, 0), timeoutAt: c.timeoutAt}
	started := c.batch.starting()
	started.calls = append(started.calls, call)
}

// CallAnswer implements Caller.
func (s *session) CallAnswer() ([]byte, bool) {
	switch c := &s.batched; {
	case c.batch != nil && c.stage == answered:
		return c.answer, true
	case !c.submitted() || s.submitting.commit == nil:
		return nil, false
	}
	return answerOf(s.submitting.commit, s.batched.answer), true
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
	if c.batch = nil; c.stage == notAdmitted {
		if c.verdict.decision == admission.Refuse {
			s.noteRefusal(s.template.class.Statement, 0)
			s.last = Summary{Start: s.g.frontier()}
		}
		return
	}
	if c.stage != sentAsCall {
		s.endAttempt()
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
	switch r.batched.stage {
	case leftToRun:
		r.ticket.Unblock() // Run has counted it too.
		return r.try()
	case requested:
		r.summary.Attempts, r.answer, r.batched.answer = 1, r.batched.answer, nil
	default:
		// The program has been encoded anew, and its flags may have changed.
		if r.called = true; r.callable() && r.g.templates.find(r.opts.Role, r.program[:r.opts.TemplateBytes]) == r.template {
			r.callsLeft = maxCalls - 1
		}
	}
	if r.summary.Start = call.Checked; call.metLock {
		r.excuseWait(r.waited)
	} else {
		call.ticket.Unblock() // Run has counted it too.
	}
	o := r.afterFate(call)
	if o.kind != due { // That one is to be sent again.
		r.endSubmission(o)
	}
	return o
}
