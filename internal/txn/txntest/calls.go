package txntest

import (
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/txn/spill"
)

// calls is what a Database keeps under Options.Calls.
type calls struct {
	mu        sync.Mutex
	templates map[string]*txn.Template
	bytes     map[*txn.Template][]byte
}

func (c *calls) template(bytes []byte) *txn.Template {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.templates == nil {
		c.templates, c.bytes = map[string]*txn.Template{}, map[*txn.Template][]byte{}
	}
	t := c.templates[string(bytes)]
	if t == nil {
		t = new(txn.Template)
		c.templates[string(bytes)], c.bytes[t] = t, slices.Clone(bytes)
	}
	return t
}

func (c *calls) program(call *txn.Call) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Concat(c.bytes[call.Template], call.Arguments)
}

// Overload has every one-message transaction refused, or no longer.
func (db *Database) Overload(refusing bool) { db.refusing.Store(refusing) }

// StartedCalls counts those of StartCall.
func (db *Database) StartedCalls() int64 { return db.startedCalls.Load() }

// call decides a program by Options.Rerun alone.
func (s *session) call(ctx context.Context, opts txn.Options, program []byte) ([]byte, error) {
	answer, err := s.run(ctx, opts, program, func(txn.Tx) ([]byte, bool, error) { return nil, false, nil })
	s.last.Attempts, s.last.Called = s.last.Attempts-1, err == nil
	return answer, err
}

// fate is that of a call of a batch.
type fate struct {
	answer []byte
	err    error
}

type batch struct {
	wake    func()
	started []func()
	pending int

	mu      sync.Mutex
	settled []func()
}

// NewBatch implements txn.Database.
func (db *Database) NewBatch(wake func()) txn.Batch { return &batch{wake: wake} }

func (b *batch) Submit() {
	for _, run := range b.started {
		go run()
	}
	b.started = nil
}

func (b *batch) Deliver() int {
	b.mu.Lock()
	settled := b.settled
	b.settled = nil
	b.mu.Unlock()
	b.pending -= len(settled)
	for _, done := range settled {
		done()
	}
	return b.pending
}

func (s *session) Template() *txn.Template { return s.template }

func (*session) PrefetchCall(txn.CallStep)          {}
func (*session) NoteRead(_, _ []byte) *txn.Template { return nil }

func (s *session) StartCall(in txn.Batch, c *txn.Call) bool {
	b, program, ctx, done := in.(*batch), s.db.calls.program(c), c.Context, c.Done
	s.template = c.Template
	s.db.startedCalls.Add(1)
	b.pending++
	b.started = append(b.started, func() {
		s.fate.answer, s.fate.err = s.call(ctx, txn.Options{}, program)
		b.mu.Lock()
		b.settled = append(b.settled, done)
		b.mu.Unlock()
		b.wake()
	})
	return true
}

func (s *session) CallAnswer() ([]byte, bool) { return s.fate.answer, s.fate.err == nil }
func (s *session) CallRefused() bool          { return s.fate.err == txn.ErrRefused }
func (s *session) EndCall()                   { s.fate = fate{} }

func (s *session) CallInDoubt() bool {
	return s.fate.err != nil && pgerr.From(s.fate.err).Code == pgerr.CompletionUnknown
}

// OpenScratch implements txn.Database.
func (db *Database) OpenScratch() (spill.File, error) {
	f, err := spill.InMemory()
	db.scratch.Add(1)
	return countedFile{f, sync.OnceFunc(func() { db.scratch.Add(-1) })}, err
}

// OpenScratchFiles returns how many have not been closed.
func (db *Database) OpenScratchFiles() int64 { return db.scratch.Load() }

type countedFile struct {
	spill.File
	closed func()
}

func (f countedFile) Close() error {
	f.closed()
	return f.File.Close()
}
