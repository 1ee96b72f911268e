package adjudicator

import (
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
	extensionRecord
	renewalRecord
	withdrawalRecord
	templateRecord
	callRecord
	valveRecord
	answerKeyRecord
	answersRecord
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
	// Age is when the client first tried.
	Age clock.Timestamp
	// Reserved says that the client has reservations, which end when the request is decided.
	Reserved bool
	// Timeout is how long it may wait for its keys.
	Timeout time.Duration
	// Start is its snapshot. It is 0 if every read is checked and the client has seen none, so that
	// any timestamp at which the reads hold will do.
	Start clock.Timestamp
	// Checked is the timestamp up to which its keys and spans are known to be unchanged.
	Checked clock.Timestamp
	// ClockRead is the last reading of the clock that the attempt has seen, or 0.
	ClockRead clock.Timestamp
	// DrewAt is the snapshot of a one-message attempt that has read the clock or used claimed values, and otherwise 0.
	// The attempt is aborted if a row that it locks or writes has had another holder since.
	DrewAt clock.Timestamp
	// DrewUnderLocks says that the attempt has done either, and was granted explicit locks. It is aborted if those have been revoked.
	DrewUnderLocks bool
	// Aborted says that the attempt cannot commit: it has met a conflict, or must draw its values under its locks.
	Aborted  bool
	Accesses []Access
	Spans    []SpanRead
	// Relies are the parts of the schema that must be unchanged too.
	Relies []keys.Definition
	// Tried are the rows that it locked with NOWAIT or SKIP LOCKED. It is aborted if another client has one.
	Tried []lock.Lock
	// Locked are the other rows that it locked without asking, and did not write. It waits while another client has one.
	Locked []lock.Lock
	// Program, if not nil, lets the adjudicator run the transaction again.
	Program []byte
	// Class is a hash of the Program's role and first statement. It only schedules.
	Class uint16
	// Announced comes with pieces, from wire.Format10 on. It only schedules.
	Announced Announcement
	// wasCall says that the adjudicator has made it of a call. It is never sent.
	wasCall bool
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
	Used keys.ColumnMask
	// Op is 0 if it wrote nothing. Changed is where New differs from what it read.
	Op      keys.Op
	New     []byte
	Changed keys.ColumnMask
	// Delta, if not nil, says that Old went into New and nowhere else, and how: see ApplyDelta.
	Delta []byte
}

func (a *Access) write() keys.Write {
	return keys.Write{Op: a.Op, Key: a.Key, Value: a.New, Changed: a.Changed}
}

// SpanRead is a span that a transaction read, or with a Filter those of its rows that match. Rows
// are sent with a Program. Without one, a Filter comes with just their keys.
type SpanRead struct {
	Span   keys.Span
	Used   keys.ColumnMask
	Filter []byte
	Rows   []recent.Row
	// Bare says that Rows are not the span's content: they were too many, or the scan broke off. A rerun fetches them.
	Bare bool
	// These are as in a conflict.Predicate.
	Presence bool
	Skipping *conflict.Skipping
}

// Submit writes a request to the stream to its coordinator.
func Submit(s *transport.Stream, r *Request) { write(s, requestRecord, r) }

// ReadReplies calls one of five functions for each reply in what a gateway has received.
func ReadReplies(format wire.Format, data []byte, onVerdict func(*Verdict), onLockReply func(*LockReply), onRenewal func(*Renewal), onValve func(Valve), onAnswers func(*Answers)) {
	for c := format.Decoder(data); c.More(); {
		var kind record
		switch wire.Int(&c, &kind); kind {
		case verdictRecord:
			var m Verdict
			if m.Fields(&c); c.Err() == nil {
				onVerdict(&m)
			}
		case lockReplyRecord:
			var m LockReply
			if m.Fields(&c); c.Err() == nil {
				onLockReply(&m)
			}
		case renewalRecord:
			var m Renewal
			if m.Fields(&c); c.Err() == nil {
				onRenewal(&m)
			}
		case valveRecord:
			var m Valve
			if m.Fields(&c); c.Err() == nil {
				onValve(m)
			}
		case answersRecord:
			var m Answers
			if m.Fields(&c); c.Err() == nil {
				onAnswers(&m)
			}
		default:
			c.Require(false)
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
	// NeedsHome means that its rerun has tried a lock, or that it must wait for one. Only the home adjudicator knows all who wait.
	NeedsHome
	// Locked means that it has waited for another client's explicit lock, until it was withdrawn or about to be TooOld.
	Locked
	// Waiting is no ruling yet. It says that the request has met such a lock, so that its gateway must bound the wait.
	Waiting
	// SentBack means that a call was not run, and that its gateway is to make the attempt.
	SentBack
)

// Verdict tells a gateway that a request has not committed, and never will.
type Verdict struct {
	ID     uint64
	Ruling Ruling
	// Floor is the least snapshot at which another try makes sense.
	Floor clock.Timestamp
}

// intentRequest asks an owner to check and hold its share of a transaction's keys. It replaces any earlier
// intent of the transaction there.
type intentRequest struct{ intent *intent }

// grant answers an intent.
type grant struct {
	id    uint64
	round int
	// floor is at or above every read and write of the keys that the owner has allowed.
	floor clock.Timestamp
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
	wire.Fixed(c, &r.Age)
	announces := r.Announced != Announcement{}
	wire.Flags(c, &r.Reserved, &r.Aborted, &r.DrewUnderLocks, &announces)
	wire.Int(c, &r.Timeout)
	wire.Int(c, &r.Start)
	wire.Fixed(c, &r.Checked)
	wire.Int(c, &r.ClockRead)
	wire.Int(c, &r.DrewAt)
	wire.Len(c, &r.Accesses)
	for i := range r.Accesses {
		a := &r.Accesses[i]
		a.Key.Fields(c)
		wire.Flags(c, &a.Seen, &a.Unchecked)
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
	wire.Len(c, &r.Spans)
	for i := range r.Spans {
		r.Spans[i].fields(c)
	}
	wire.Len(c, &r.Relies)
	for i := range r.Relies {
		wire.Int(c, &r.Relies[i])
	}
	if c.Decoding() {
		r.Tried, r.Locked = nil, nil
	}
	wire.Slice(c, &r.Tried)
	wire.Slice(c, &r.Locked)
	wire.Bytes(c, &r.Program)
	wire.Int(c, &r.Class)
	if announces {
		wire.Int(c, &r.Announced.Room)
		wire.Bool(c, &r.Announced.Frees)
	} else if c.Decoding() {
		r.Announced = Announcement{}
	}
}

func (s *SpanRead) fields(c *wire.Codec) {
	s.Span.Fields(c)
	wire.Int(c, &s.Used)
	if c.Decoding() {
		s.Rows, s.Skipping = nil, nil // An earlier request may still be using them.
	}
	wire.Bytes(c, &s.Filter)
	wire.Slice(c, &s.Rows)
	skips := s.Skipping != nil
	if wire.Flags(c, &s.Bare, &skips, &s.Presence); !skips {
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
	wire.Fixed(c, &v.Floor)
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
	wire.Fixed(c, &g.floor)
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
