package adjudicator

import (
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// LockRequest asks the epoch's home adjudicator for a reservation.
type LockRequest struct {
	// ID numbers the lock requests of the connection that has the Ticket.
	ID, Ticket uint64
	Kind       LockKind
	// Age is when the client first tried, and gives its place in line.
	Age   clock.Timestamp
	Locks []lock.Lock
	// ForUpdate says that the locks are on rows that the transaction reads for update. Otherwise they are on
	// all that its last attempt touched.
	ForUpdate bool
	// Lease is how long the client needs from the reply to its commit. The adjudicator adds the round trips.
	Lease time.Duration
	// Slow says that the client takes longer than the contract allows for. Impatient has the request refused at once if
	// its turn is far off. Turn is how long the client expects to take, which may be much less than the Lease.
	Slow, Impatient bool
	Turn            time.Duration
	// KeepsPlace says that no attempt will be made under it. It keeps the client's turn from other lock requests, and lets commits pass.
	KeepsPlace bool
	// Snapshot is the gateway's. The reply says whether a newer one is needed.
	Snapshot clock.Timestamp

	// A request of the kind TryRows wants the first Want of its Locks that are free. A row that has been
	// written since the Snapshot is probably wanted no more, and is passed over unless it is Firm.
	Want int
	Firm []bool
}

// LockKind says how a LockRequest waits.
type LockKind uint8

const (
	// WaitInLine is granted all its locks together, when their turn comes.
	WaitInLine LockKind = iota
	// TryRows is granted what nobody else has.
	TryRows
	// Reassert states what the client has been granted before, and gets no reply.
	Reassert
)

// LockReply answers a LockRequest.
type LockReply struct {
	ID, Ticket uint64
	Outcome    LockOutcome
	// Floor is the least snapshot that has all earlier writes of what was granted.
	Floor clock.Timestamp
	// Rows says what became of the first so many of a TryRows' locks.
	Rows []RowOutcome
}

// LockOutcome says how a lock request ended.
type LockOutcome uint8

const (
	// Granted means that the lease has begun.
	Granted LockOutcome = iota + 1
	// Deadlock means that it would have waited for a client that waits for this one.
	Deadlock
	// NoRoom means that the adjudicator keeps too many locks already.
	NoRoom
	// LineTooLong refuses one that is Impatient.
	LineTooLong
)

// RowOutcome is what a TryRows found of one row.
type RowOutcome uint8

// A row is granted, or another client has it, or it was passed over for having changed.
const (
	RowGranted RowOutcome = iota + 1
	RowTaken
	RowChanged
)

// Unlock ends some of a client's locks: those on Rows, or else the request that has the ID, or else all.
type Unlock struct {
	ID, Ticket uint64
	Rows       []keys.Key
}

// Lock writes a lock request to the stream to the home adjudicator.
func Lock(s *transport.Stream, r *LockRequest) { write(s, lockRecord, r) }

// Release writes an Unlock to the same.
func Release(s *transport.Stream, m *Unlock) { write(s, unlockRecord, m) }

// Extension makes the leases that a client still has so long, counted from their grant, unless they are longer.
type Extension struct {
	Ticket uint64
	Lease  time.Duration
}

// Extend writes an Extension to the stream to the home adjudicator.
func Extend(s *transport.Stream, m *Extension) { write(s, extensionRecord, m) }

// Fields implements wire.Value.
func (m *Extension) Fields(c *wire.Codec) {
	wire.Int(c, &m.Ticket)
	wire.Int(c, &m.Lease)
}

// copyRequest has another adjudicator enforce a reservation too.
type copyRequest struct {
	number   uint64
	client   reservation.Client
	waits    bool
	lease    time.Duration
	snapshot clock.Timestamp
	locks    []lock.Lock
}

// copyNote says of a copy that it is in force, with the floor that its adjudicator knows of, or that it is to end.
type copyNote struct {
	number uint64
	floor  clock.Timestamp
}

// Fields implements wire.Value.
func (r *LockRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.Ticket)
	wire.Int(c, &r.Kind)
	wire.Fixed(c, &r.Age)
	wire.Slice(c, &r.Locks)
	wire.Flags(c, &r.ForUpdate, &r.Slow, &r.Impatient, &r.KeepsPlace)
	wire.Int(c, &r.Lease)
	wire.Int(c, &r.Turn)
	wire.Fixed(c, &r.Snapshot)
	wire.Int(c, &r.Want)
	wire.Each(c, &r.Firm, wire.Bool)
	c.Require(r.Kind <= Reassert && (r.Kind != TryRows || len(r.Firm) == len(r.Locks)))
}

// Fields implements wire.Value.
func (r *LockReply) Fields(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.Ticket)
	wire.Int(c, &r.Outcome)
	wire.Fixed(c, &r.Floor)
	wire.Each(c, &r.Rows, wire.Int)
}

// Fields implements wire.Value.
func (u *Unlock) Fields(c *wire.Codec) {
	wire.Int(c, &u.ID)
	wire.Int(c, &u.Ticket)
	wire.Slice(c, &u.Rows)
}

func (r *copyRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.number)
	wire.Fixed(c, &r.client.Gateway)
	wire.Int(c, &r.client.Ticket)
	wire.Bool(c, &r.waits)
	wire.Int(c, &r.lease)
	wire.Fixed(c, &r.snapshot)
	wire.Slice(c, &r.locks)
}

func (n *copyNote) Fields(c *wire.Codec) {
	wire.Int(c, &n.number)
	wire.Fixed(c, &n.floor)
}
