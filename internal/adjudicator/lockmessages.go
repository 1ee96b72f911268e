package adjudicator

import (
	"slices"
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
	// Explicit says that the locks are on rows that the transaction reads for update, and last until they are released.
	// Otherwise they are a reservation of all that its last attempt touched.
	Explicit bool
	// Lease is how long a retry needs from the reply to its commit. The adjudicator adds the round trips.
	Lease time.Duration
	// Slow says that the client takes longer than the contract allows for. FailFast has the request refused at once if
	// its turn is far off. Turn is how long the client expects to take, which may be much less than the Lease.
	Slow, FailFast bool
	Turn           time.Duration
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
	// Reassert states what the client has been granted before, and gets no reply unless that is Revoked.
	Reassert
)

// LockReply answers a LockRequest.
type LockReply struct {
	ID, Ticket uint64
	Outcome    LockOutcome
	// Floor is the least snapshot that has all earlier writes of what was granted.
	Floor clock.Timestamp
	// LastHolder is no higher. A snapshot below it may lack what an earlier holder of these locks has written elsewhere.
	LastHolder clock.Timestamp
	// Rows says what became of the first so many of a TryRows' locks.
	Rows []RowOutcome
}

// LockOutcome says how a lock request ended.
type LockOutcome uint8

const (
	// Granted means that the locks are in force.
	Granted LockOutcome = iota + 1
	// Deadlock means that it would have waited for a client that waits for this one.
	Deadlock
	// NoRoom means that the adjudicator keeps too many locks already.
	NoRoom
	// LineTooLong refuses one that has FailFast.
	LineTooLong
	// BehindLock is no answer yet. It says that a retry waits for a long-held lock, and not for its turn.
	BehindLock
	// Revoked means that the client has lost all that it had, or was waiting for, up to the request with this ID.
	Revoked
)

// RowOutcome is what a TryRows found of one row.
type RowOutcome uint8

// A row is granted, or another client has it, or it was passed over for having changed.
const (
	RowGranted RowOutcome = iota + 1
	RowTaken
	RowChanged
)

// Unlock ends some of a client's locks. If it Narrows, it ends those on Rows and puts Weaker ones in the place of others.
// Otherwise it ends the request that has the ID, or else all.
type Unlock struct {
	ID, Ticket uint64
	Rows       []keys.Key
	Weaker     []lock.Lock
}

// Narrows reports whether it is about single rows.
func (u *Unlock) Narrows() bool { return len(u.Rows)+len(u.Weaker) > 0 }

// Narrowing returns the function that applies an Unlock of single rows to a request's locks, and reports whether that changes them.
func (u *Unlock) Narrowing() func([]lock.Lock) ([]lock.Lock, bool) {
	replaced := make(map[string]*lock.Lock, len(u.Rows)+len(u.Weaker))
	for _, key := range u.Rows {
		replaced[string(key)] = nil
	}
	for i := range u.Weaker {
		replaced[string(u.Weaker[i].Key)] = &u.Weaker[i]
	}
	return func(locks []lock.Lock) (left []lock.Lock, changed bool) {
		if !slices.ContainsFunc(locks, func(l lock.Lock) bool { _, named := replaced[string(l.Key)]; return named }) {
			return locks, false
		}
		for _, l := range locks {
			if weaker, named := replaced[string(l.Key)]; !named {
				left = append(left, l)
			} else if weaker != nil {
				left = append(left, *weaker)
			}
		}
		return left, true
	}
}

// Renewal asks the home adjudicator to keep the locks of a gateway's clients for LockLease more, and comes back as its promise.
type Renewal struct {
	// Sent is by the gateway's monotonic clock.
	Sent time.Duration
	// Through, in the promise, is a timestamp up to which nothing of the epoch rests on those locks having been revoked.
	Through clock.Timestamp
}

// Renew writes a Renewal to the stream to the home adjudicator.
func Renew(s *transport.Stream, m *Renewal) { write(s, renewalRecord, m) }

// Fields implements wire.Value.
func (m *Renewal) Fields(c *wire.Codec) {
	wire.Int(c, &m.Sent)
	wire.Fixed(c, &m.Through)
}

// withdrawal asks a coordinator to refuse a request that waits for a lock.
type withdrawal struct{ id uint64 }

// Withdraw has a request that has been told Waiting refused as Locked, unless it has been decided meanwhile.
func Withdraw(s *transport.Stream, id uint64) { write(s, withdrawalRecord, &withdrawal{id}) }

func (m *withdrawal) Fields(c *wire.Codec) { wire.Int(c, &m.id) }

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
	number          uint64
	client          reservation.Client
	waits, explicit bool
	lease           time.Duration
	snapshot        clock.Timestamp
	locks           []lock.Lock
}

// copyNote says of a copy that it is in force, with the timestamps that its adjudicator knows of, or that it is to end.
type copyNote struct {
	number            uint64
	floor, lastHolder clock.Timestamp
}

// Fields implements wire.Value.
func (r *LockRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.Ticket)
	wire.Int(c, &r.Kind)
	wire.Fixed(c, &r.Age)
	wire.Slice(c, &r.Locks)
	wire.Flags(c, &r.Explicit, &r.Slow, &r.FailFast, &r.KeepsPlace)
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
	wire.Fixed(c, &r.LastHolder)
	wire.Each(c, &r.Rows, wire.Int)
}

// Fields implements wire.Value.
func (u *Unlock) Fields(c *wire.Codec) {
	wire.Int(c, &u.ID)
	wire.Int(c, &u.Ticket)
	wire.Slice(c, &u.Rows)
	wire.Slice(c, &u.Weaker)
}

func (r *copyRequest) Fields(c *wire.Codec) {
	wire.Int(c, &r.number)
	wire.Fixed(c, &r.client.Gateway)
	wire.Int(c, &r.client.Ticket)
	wire.Flags(c, &r.waits, &r.explicit)
	wire.Int(c, &r.lease)
	wire.Fixed(c, &r.snapshot)
	wire.Slice(c, &r.locks)
}

func (n *copyNote) Fields(c *wire.Codec) {
	wire.Int(c, &n.number)
	wire.Fixed(c, &n.floor)
	wire.Fixed(c, &n.lastHolder)
}
