package monitor

import (
	"sync"
	"sync/atomic"

	"tidewater/internal/base/wire"
)

// Phase is the kind of bulk work that a statement is doing.
type Phase uint8

// The phases.
const (
	NoBulkWork Phase = iota
	Receiving
	Loading
	Sending
	Indexing
	Repairing
	Rewriting
	Validating
	phases
)

func (p Phase) String() string {
	return [phases]string{"", "receiving data", "loading rows", "sending rows", "building index", "index validation: scanning index", "rewriting table", "validating constraint"}[p]
}

// Counts say how much has been done.
type Counts struct{ Rows, Bytes, Buckets int }

// Progress is how far a connection's bulk work has come.
type Progress struct {
	Phase Phase
	// Command is the statement's tag, and Table an OID. Either may be unknown.
	Command string
	Table   uint32
	Counts
	// A build has a part for each partition, or for each index of a REINDEX.
	Parts, PartsDone int
}

// Fields implements wire.Value.
func (p *Progress) Fields(c *wire.Codec) {
	wire.Int(c, &p.Phase)
	if c.Require(p.Phase < phases); p.Phase == NoBulkWork {
		return
	}
	wire.String(c, &p.Command)
	wire.Int(c, &p.Table)
	for _, n := range [...]*int{&p.Rows, &p.Bytes, &p.Buckets, &p.Parts, &p.PartsDone} {
		wire.Int(c, n)
	}
}

// Meter keeps a connection's Progress until its statement ends. It is safe for concurrent use, and a nil one does nothing.
type Meter struct{ work atomic.Pointer[meteredWork] }

// meteredWork is apart from its Meter, so that a Connection stays small.
type meteredWork struct {
	sync.Mutex
	Progress
}

// Begin replaces whatever was shown.
func (m *Meter) Begin(p Progress) {
	if m != nil {
		m.work.Store(&meteredWork{Progress: p})
	}
}

// Enter changes the phase, and keeps the counts.
func (m *Meter) Enter(phase Phase) { m.with(func(p *Progress) { p.Phase = phase }) }

// Add counts work that has been done.
func (m *Meter) Add(c Counts) {
	m.with(func(p *Progress) { p.Counts = Counts{p.Rows + c.Rows, p.Bytes + c.Bytes, p.Buckets + c.Buckets} })
}

// Reading returns what it shows.
func (m *Meter) Reading() (shown Progress) {
	m.with(func(p *Progress) { shown = *p })
	return shown
}

func (m *Meter) with(use func(*Progress)) {
	if m == nil {
		return
	}
	if w := m.work.Load(); w != nil {
		w.Lock()
		defer w.Unlock()
		use(&w.Progress)
	}
}

func (m *Meter) end() {
	if m.work.Load() != nil {
		m.work.Store(nil)
	}
}
