package adjudicator

import (
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/keys"
	"tidewater/internal/recent"
	"tidewater/internal/transport"
	"tidewater/internal/wire"
)

func init() { transport.Register[stamped](40, transport.Normal) }

// record tags what is written to a stream.
type record uint8

const (
	requestRecord record = iota
	yieldRecord
	holdRecord
	grantRecord
	releaseRecord
	woundRecord
	reserveRecord
)

func write(s *transport.Stream, kind record, v wire.Value) {
	wire.Int(&s.Out, &kind)
	v.Fields(&s.Out)
}

// Request asks an adjudicator to decide a transaction. A commit comes back through the commit log,
// and anything else as a Verdict.
type Request struct {
	// ID numbers the gateway's requests, and Ticket its client connections.
	ID, Ticket uint64
	// Age is when the client first tried, and gives its place in line. Tries counts its failures.
	Age   clock.Timestamp
	Tries int
	// OneMessage says that its client cannot be told to try again.
	OneMessage bool
	// Lease is how long to reserve its keys for a retry, should it conflict.
	Lease time.Duration
	// Patience is how long it may wait for its keys.
	Patience time.Duration
	// Start is its snapshot. It is 0 if every read is checked and the client has seen none, so that
	// any timestamp at which the reads hold will do.
	Start clock.Timestamp
	// Checked is the timestamp up to which its keys and spans are known to be unchanged.
	Checked clock.Timestamp
	// Stale says that the attempt cannot commit: it has met a conflict, or was left unfinished.
	Stale    bool
	Accesses []Access
	Spans    []SpanRead
	// Relies are the parts of the schema that must be unchanged too.
	Relies []keys.Definition
	// Program, if not nil, lets the adjudicator run the transaction again.
	Program []byte
}

// Access is a key that a transaction read, wrote, or both.
type Access struct {
	Key keys.Key
	// Seen says that Old is what it read. That is sent only with a Program.
	Seen bool
	Old  []byte
	// Unchecked says that a later write to the key does not matter.
	Unchecked bool
	// Used is what it used of a row that it only read. A writer uses the Whole.
	Used keys.Parts
	// Op is 0 if it wrote nothing. Changed is where New differs from what it read.
	Op      keys.Op
	New     []byte
	Changed keys.Parts
	// Recipe, if not nil, says that Old went into New and nowhere else, and how: see Amend.
	Recipe []byte
}

// SpanRead is a span that a transaction read, or with a Filter those of its rows that match. Rows
// are sent with a Program. Without one, a Filter comes with just their keys.
type SpanRead struct {
	Span   keys.Span
	Used   keys.Parts
	Filter []byte
	Rows   []recent.Row
	// Bare says that the rows were too many to send. A rerun fetches them.
	Bare bool
}

// Submit writes a request to the stream to its decider.
func Submit(s *transport.Stream, r *Request) { write(s, requestRecord, r) }

// Yield gives up the keys that are reserved for a connection.
func Yield(s *transport.Stream, ticket uint64) { write(s, yieldRecord, &number{ticket}) }

// Ruling is why a request was not committed.
type Ruling uint8

const (
	// Conflict means that something it touched has been written since.
	Conflict Ruling = iota + 1
	// Reserved is a Conflict, after which its keys are kept for its retry.
	Reserved
	// TooOld means that it was checked only to below what the adjudicator remembers [R4].
	TooOld
	// Busy means that its turn did not come in time.
	Busy
	// Doomed means that it has conflicted, and that another verdict will follow when its turn comes.
	// Should that one be lost in a fault, the gateway still knows that nothing was committed.
	Doomed
)

// Verdict tells a gateway that a request has not committed, and never will.
type Verdict struct {
	ID     uint64
	Ruling Ruling
	// Floor is the least snapshot at which another try makes sense.
	Floor clock.Timestamp
}

// hold asks an owner to check and hold its share of a transaction's keys. It replaces any earlier
// hold of the transaction there.
type hold struct{ claim *claim }

// grant answers a hold.
type grant struct {
	id    uint64
	round int
	// floor is at or above every read and write of the keys that the owner has allowed.
	floor clock.Timestamp
	// stale says that something was written since it was checked, and newer has those rows if the
	// transaction can be run again or may have a filter, and they are not too many.
	stale, tooOld bool
	newer         []recent.Row
}

// release is the decider's final word on a hold, and the only thing that ends it [R2].
type release struct {
	id uint64
	// timestamp is 0 if the transaction did not commit.
	timestamp clock.Timestamp
	writes    []keys.Write
}

// wound asks a decider to let go of a transaction's holds, since an older one waits for them.
type wound struct {
	id    uint64
	round int
}

// number is the body of a yield, which names a ticket, or of a reserve, which names a transaction.
type number struct{ value uint64 }

// stamped tells the other adjudicators that a log is in use, so that they must close theirs often.
type stamped struct {
	epoch     cluster.EpochNumber
	timestamp clock.Timestamp
}

// Fields implements wire.Value.
func (r *Request) Fields(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.Ticket)
	wire.Fixed(c, &r.Age)
	wire.Int(c, &r.Tries)
	wire.Flags(c, &r.OneMessage, &r.Stale)
	wire.Int(c, &r.Lease)
	wire.Int(c, &r.Patience)
	wire.Int(c, &r.Start)
	wire.Fixed(c, &r.Checked)
	wire.Len(c, &r.Accesses)
	for i := range r.Accesses {
		a := &r.Accesses[i]
		a.Key.Fields(c)
		wire.Flags(c, &a.Seen, &a.Unchecked)
		wire.Bytes(c, &a.Old)
		if wire.Int(c, &a.Op); a.Op != 0 {
			wire.Bytes(c, &a.New)
			wire.Bytes(c, &a.Recipe)
			wire.Int(c, &a.Changed)
			a.Used = keys.Whole
		} else if wire.Int(c, &a.Used); c.Decoding() {
			a.New, a.Recipe, a.Changed = nil, nil, keys.Whole
		}
		c.Require(a.Recipe == nil || a.Op == keys.Update)
		c.Require(a.Op <= keys.Delete && (a.Op == 0 || !a.Unchecked && (a.Op == keys.Delete) == (a.New == nil)))
	}
	wire.Len(c, &r.Spans)
	for i := range r.Spans {
		r.Spans[i].Span.Fields(c)
		wire.Int(c, &r.Spans[i].Used)
		if c.Decoding() {
			r.Spans[i].Rows = nil // An earlier request may still be using them.
		}
		wire.Bytes(c, &r.Spans[i].Filter)
		wire.Bool(c, &r.Spans[i].Bare)
		wire.Slice(c, &r.Spans[i].Rows)
	}
	wire.Len(c, &r.Relies)
	for i := range r.Relies {
		wire.Int(c, &r.Relies[i])
	}
	wire.Bytes(c, &r.Program)
}

// Fields implements wire.Value.
func (v *Verdict) Fields(c *wire.Codec) {
	wire.Int(c, &v.ID)
	wire.Int(c, &v.Ruling)
	wire.Fixed(c, &v.Floor)
}

func (h *hold) Fields(c *wire.Codec) {
	wire.Int(c, &h.claim.id)
	wire.Int(c, &h.claim.round)
	wire.Fixed(c, &h.claim.age)
	wire.Bool(c, &h.claim.rerunnable)
	wire.Fixed(c, &h.claim.seniority)
	wire.Bool(c, &h.claim.skipsLine)
	wire.Bool(c, &h.claim.pooled)
	wire.Len(c, &h.claim.items)
	for i := range h.claim.items {
		item := &h.claim.items[i]
		item.key.Fields(c)
		wire.Fixed(c, &item.asOf)
		wire.Bool(c, &item.exclusive)
		wire.Int(c, &item.used)
	}
	wire.Len(c, &h.claim.spans)
	for i := range h.claim.spans {
		h.claim.spans[i].Span.Fields(c)
		wire.Fixed(c, &h.claim.spans[i].asOf)
		wire.Int(c, &h.claim.spans[i].Used)
	}
}

func (g *grant) Fields(c *wire.Codec) {
	wire.Int(c, &g.id)
	wire.Int(c, &g.round)
	wire.Fixed(c, &g.floor)
	wire.Bool(c, &g.stale)
	wire.Bool(c, &g.tooOld)
	wire.Each(c, &g.newer, func(c *wire.Codec, row *recent.Row) {
		row.Fields(c)
		wire.Int(c, &row.Changed)
	})
}

func (r *release) Fields(c *wire.Codec) {
	wire.Int(c, &r.id)
	wire.Fixed(c, &r.timestamp)
	wire.Each(c, &r.writes, func(c *wire.Codec, w *keys.Write) {
		w.Fields(c)
		wire.Int(c, &w.Changed)
	})
}

func (w *wound) Fields(c *wire.Codec) {
	wire.Int(c, &w.id)
	wire.Int(c, &w.round)
}

func (n *number) Fields(c *wire.Codec) { wire.Int(c, &n.value) }

func (s *stamped) Fields(c *wire.Codec) {
	wire.Int(c, &s.epoch)
	wire.Fixed(c, &s.timestamp)
}
