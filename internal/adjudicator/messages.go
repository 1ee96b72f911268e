package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

func init() { transport.Register[stamped](40, transport.Normal) }

// record tags what is written to a stream.
type record uint8

const (
	requestRecord record = iota
	verdictRecord
	lockRecord
	lockReplyRecord
	unlockRecord
	intentRecord
	grantRecord
	releaseRecord
	woundRecord
	copyRecord
	copiedRecord
	endCopyRecord
	carriedRecord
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
	// Bucket is that of its hottest key, as far as its gateway can tell.
	Bucket keys.Bucket
	// Age is when the client first tried.
	Age clock.Timestamp
	// Reserved says that the client has reservations, which end when the request is decided.
	Reserved bool
	// Timeout is how long it may wait for its keys.
	Timeout time.Duration
	// Start is its snapshot. It is 0 if every read is checked and the client has seen none, so that
	// any timestamp at which the reads intent will do.
	Start clock.Timestamp
	// Checked is the timestamp up to which its keys and spans are known to be unchanged.
	Checked clock.Timestamp
	// Aborted says that the attempt cannot commit: it has met a conflict, or was left unfinished.
	Aborted  bool
	Accesses []Access
	// Preload, if set, has brought the Accesses ahead, and they are left out.
	Preload   transport.PreloadID
	preloaded *preloaded
	Spans     []SpanRead
	// Relies are the parts of the schema that must be unchanged too.
	Relies []keys.Definition
	// Tried are the rows that it locked with NOWAIT or SKIP LOCKED. It is aborted if another client has one.
	Tried []lock.Lock
	// Program, if not nil, lets the adjudicator run the transaction again.
	Program []byte
}

// Coordinator returns the adjudicator that should decide the request: the owner of its hottest key. Schema changes all
// conflict with each other, so they meet at one, and so does all that touches a table with one owner.
func (r *Request) Coordinator(owners *cluster.Owners) cluster.LogID {
	owner := owners.OfBucket(r.Bucket)
	if owner == owners.Home() {
		return owner
	}
	atHome := func(a Access) bool {
		return owners.Unsplit(a.Key.Table()) || a.Op != 0 && a.Key.Table() == keys.SchemaTable
	}
	if slices.ContainsFunc(r.Accesses, atHome) || slices.ContainsFunc(r.Spans, func(s SpanRead) bool { return owners.Unsplit(s.Span.Table) }) {
		return owners.Home()
	}
	return owner
}

// Access is a key that a transaction read, wrote, or both.
type Access struct {
	Key keys.Key
	// Seen says that Old is what it read. That is sent only with a Program.
	Seen bool
	Old  []byte
	// Unchecked says that a later write to the key does not matter.
	Unchecked bool
	// Placed says that the key was chosen to suit the ranges, and would have been another under other ranges.
	Placed bool
	// Used is what it used of a row that it only read. A writer uses the Whole.
	Used keys.ColumnMask
	// Op is 0 if it wrote nothing. Changed is where New differs from what it read.
	Op      keys.Op
	New     []byte
	Changed keys.ColumnMask
	// Delta, if not nil, says that Old went into New and nowhere else, and how: see ApplyDelta.
	Delta []byte
}

// SpanRead is a span that a transaction read, or with a Filter those of its rows that match. Rows
// are sent with a Program. Without one, a Filter comes with just their keys.
type SpanRead struct {
	Span   keys.Span
	Used   keys.ColumnMask
	Filter []byte
	Rows   []recent.Row
	// Bare says that the rows were too many to send. A rerun fetches them.
	Bare bool
	// Skipping is as in a conflict.Predicate.
	Skipping *conflict.Skipping
}

// Submit writes a request to the stream to its coordinator.
func Submit(s *transport.Stream, r *Request) { write(s, requestRecord, r) }

// ReadReplies calls one of two functions for each reply in what a gateway has received.
func ReadReplies(data []byte, onVerdict func(*Verdict), onLockReply func(*LockReply)) {
	for c := wire.Decoder(data); c.More(); {
		var kind record
		if wire.Int(&c, &kind); kind == verdictRecord {
			var m Verdict
			if m.Fields(&c); c.Err() == nil {
				onVerdict(&m)
			}
			continue
		}
		var m LockReply
		c.Require(kind == lockReplyRecord)
		if m.Fields(&c); c.Err() == nil {
			onLockReply(&m)
		}
	}
}

// Ruling is why a request was not committed.
type Ruling uint8

const (
	// Conflict means that something it touched has been written since.
	Conflict Ruling = iota + 1
	// SchemaChanged is a Conflict on a definition, so that its gateway must plan it anew.
	SchemaChanged
	// TooOld means that it was checked only to below what the adjudicator remembers [R4].
	TooOld
	// Busy means that it could not have its keys in time.
	Busy
)

// Verdict tells a gateway that a request has not committed, and never will.
type Verdict struct {
	ID     uint64
	Ruling Ruling
	// MinTS is the least snapshot at which another try makes sense.
	MinTS clock.Timestamp
}

// intentRequest asks an owner to check and lock its share of a transaction's keys. It replaces any earlier
// intent of the transaction there.
type intentRequest struct{ intent *intent }

// grant answers an intent.
type grant struct {
	id    uint64
	round int
	// minTS is at or above every read and write of the keys that the owner has allowed.
	minTS clock.Timestamp
	// changed says that something was written since it was checked, and newer has those rows if the
	// transaction can be run again or may have a filter, and they are not too many.
	changed, tooOld bool
	newer           []recent.Row
}

// release is the coordinator's final word on an intent, and the only thing that ends it [R2].
type release struct {
	id uint64
	// timestamp is 0 if the transaction did not commit.
	timestamp clock.Timestamp
	writes    []keys.Write
}

// wound asks a coordinator to let go of a transaction's intents, since an older one waits for them.
type wound struct {
	id    uint64
	round int
}

// stamped tells the other adjudicators that a log is in use, so that they must close theirs often.
type stamped struct {
	epoch     cluster.EpochNumber
	timestamp clock.Timestamp
}

// Fields implements wire.Value.
func (r *Request) Fields(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.Ticket)
	wire.Int(c, &r.Bucket)
	wire.Fixed(c, &r.Age)
	wire.Flags(c, &r.Reserved, &r.Aborted)
	wire.Int(c, &r.Timeout)
	wire.Int(c, &r.Start)
	wire.Fixed(c, &r.Checked)
	if r.Preload.Fields(c); r.Preload.Number == 0 {
		wire.Len(c, &r.Accesses)
		for i := range r.Accesses {
			r.Accesses[i].Fields(c)
		}
	} else if c.Decoding() {
		r.Accesses = nil
	}
	wire.Slice(c, &r.Spans)
	wire.Len(c, &r.Relies)
	for i := range r.Relies {
		wire.Int(c, &r.Relies[i])
	}
	if c.Decoding() {
		r.Tried = nil
	}
	wire.Slice(c, &r.Tried)
	wire.Bytes(c, &r.Program)
}

// Fields implements wire.Value.
func (a *Access) Fields(c *wire.Codec) {
	a.Key.Fields(c)
	wire.Flags(c, &a.Seen, &a.Unchecked, &a.Placed)
	wire.Bytes(c, &a.Old)
	if wire.Int(c, &a.Op); a.Op != 0 {
		wire.Bytes(c, &a.New)
		wire.Bytes(c, &a.Delta)
		wire.Int(c, &a.Changed)
		a.Used = keys.Whole
	} else if wire.Int(c, &a.Used); c.Decoding() {
		a.New, a.Delta, a.Changed = nil, nil, keys.Whole
	}
	c.Require(a.Delta == nil || a.Op == keys.Update)
	c.Require(a.Op <= keys.Delete && (a.Op == 0 || !a.Unchecked && (a.Op == keys.Delete) == (a.New == nil)))
}

// Fields implements wire.Value.
func (s *SpanRead) Fields(c *wire.Codec) {
	if c.Decoding() {
		*s = SpanRead{} // An earlier request may still be using what it refers to.
	}
	s.Span.Fields(c)
	wire.Int(c, &s.Used)
	wire.Bytes(c, &s.Filter)
	wire.Slice(c, &s.Rows)
	skips := s.Skipping != nil
	if wire.Flags(c, &s.Bare, &skips); !skips {
		return
	}
	if c.Decoding() {
		s.Skipping = new(conflict.Skipping)
	}
	wire.Slice(c, &s.Skipping.Rows)
	wire.Bool(c, &s.Skipping.Only)
}

// Fields implements wire.Value.
func (v *Verdict) Fields(c *wire.Codec) {
	wire.Int(c, &v.ID)
	wire.Int(c, &v.Ruling)
	wire.Fixed(c, &v.MinTS)
}

func (h *intentRequest) Fields(c *wire.Codec) {
	wire.Int(c, &h.intent.id)
	wire.Int(c, &h.intent.round)
	wire.Fixed(c, &h.intent.age)
	wire.Flags(c, &h.intent.rerunnable, &h.intent.keepsStart)
	wire.Bool(c, &h.intent.pooled)
	wire.Len(c, &h.intent.items)
	for i := range h.intent.items {
		item := &h.intent.items[i]
		item.key.Fields(c)
		wire.Fixed(c, &item.asOf)
		wire.Bool(c, &item.exclusive)
		wire.Int(c, &item.used)
	}
	wire.Len(c, &h.intent.spans)
	for i := range h.intent.spans {
		h.intent.spans[i].Span.Fields(c)
		wire.Fixed(c, &h.intent.spans[i].asOf)
		wire.Int(c, &h.intent.spans[i].Used)
	}
}

func (g *grant) Fields(c *wire.Codec) {
	wire.Int(c, &g.id)
	wire.Int(c, &g.round)
	wire.Fixed(c, &g.minTS)
	wire.Bool(c, &g.changed)
	wire.Bool(c, &g.tooOld)
	wire.Each(c, &g.newer, func(c *wire.Codec, row *recent.Row) {
		row.Fields(c)
		wire.Int(c, &row.Changed)
	})
}

func (r *release) Fields(c *wire.Codec) {
	wire.Int(c, &r.id)
	wire.Fixed(c, &r.timestamp)
	wire.Slice(c, &r.writes)
}

func (w *wound) Fields(c *wire.Codec) {
	wire.Int(c, &w.id)
	wire.Int(c, &w.round)
}

func (s *stamped) Fields(c *wire.Codec) {
	wire.Int(c, &s.epoch)
	wire.Fixed(c, &s.timestamp)
}
