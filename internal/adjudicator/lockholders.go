package adjudicator

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

// An explicit lock has no lease of its own, but its node has one. A gateway renews that while any of its clients has a lock, and lets
// them go on only while it runs. Home gives a node's locks to others only once it has run out. So two clients
// never both go on in the belief that they have a row: by the time that the second is granted it, the first one's next
// statement must ask, and learns that it has lost the row.
//
// The same lease covers a hand-off. A new home grants no lock until every node has said which its clients have, or has lost its lease.

const (
	// LockLease is how long a Renewal keeps a node's locks.
	LockLease = 500 * time.Millisecond
	// leaseMargin is for clocks that run at different rates.
	leaseMargin = LockLease / 20
	// What a gateway's clients are waiting for is dropped when it has been away for abandonAfter.
	abandonAfter = 2 * time.Second
)

// holders is what home knows of the nodes whose clients may have locks.
type holders struct {
	// reasserted has the gateways that have said what their clients have, and heardFrom their nodes.
	reasserted map[cluster.Boot]bool
	heardFrom  map[cluster.NodeID]bool
	// hadLocks has those whose clients' locks the last home has passed on.
	hadLocks map[cluster.Boot]bool
	// locksKnown says that every lock of the last epoch has been reasserted or lost, which is so at knownBy, unless a holder's word is on its way.
	// Until then, requests for locks are heldBack. Each connection has at most one.
	locksKnown bool
	knownBy    time.Duration
	heldBack   []heldBackLock
	overdue    overdueLocks

	leases map[*transport.Stream]nodeLease
	// revokedAt is the timestamp of the last revocation. No later lock is shown to its client before the frontier is there,
	// so a gateway can tell from an epoch's cut whether anybody can have had its rows.
	revokedAt clock.Timestamp
	swept     time.Duration
}

// overdueLocks keeps a node whose word is late from holding up the locks on other rows than its own.
type overdueLocks struct {
	// awaited says that the last epoch's leases have run out, and home waits only for nodes that are known to have locks.
	awaited bool
	// passedOn has those locks, by their gateways. cutShort says that the last home had more than it could tell of.
	passedOn lock.Index[cluster.Boot]
	cutShort bool
	// admitted has what others have been let ask for meanwhile. Invariant: no lock that one of them excludes is reasserted.
	admitted lock.Index[cluster.Boot]
}

type heldBackLock struct {
	from *transport.Stream
	*LockRequest
}

// nodeLease ends when both until and through have passed.
type nodeLease struct {
	until   time.Duration
	through clock.Timestamp
	// seen is when the gateway was last known to run.
	seen time.Duration
}

func newHolders(now time.Duration) holders {
	return holders{
		reasserted: map[cluster.Boot]bool{}, heardFrom: map[cluster.NodeID]bool{}, knownBy: now + LockLease + leaseMargin,
		leases: map[*transport.Stream]nodeLease{}, swept: now, hadLocks: map[cluster.Boot]bool{},
	}
}

func (t *term) renew(gateway *transport.Stream, m Renewal) {
	now := t.env.Now()
	m.Through = max(t.last, t.board.Clock.Now()).Add(LockLease)
	t.leases[gateway] = nodeLease{until: now + LockLease + leaseMargin, through: m.Through, seen: now}
	write(gateway, renewalRecord, &m)
}

// isAway reports whether the pings of a gateway's node are late.
func (t *term) isAway(gateway *transport.Stream) bool {
	view := t.board.View.Load()
	return !view.Running(gateway.Peer()) || view.Peer(gateway.Peer().Node).Quiet
}

// isSilent reports whether a gateway's locks may be revoked. Renewals can be stuck behind a large request, so its pings must be late too.
func (t *term) isSilent(gateway *transport.Stream) bool {
	lease := t.leases[gateway]
	return t.env.Now() > lease.until && t.last > lease.through && t.isAway(gateway)
}

// sweepHolders takes from the clients of the nodes that are away what would keep others waiting.
func (t *term) sweepHolders(now time.Duration) {
	if !t.isHome() {
		return
	}
	t.grantIfLocksAreKnown(now)
	// If this adjudicator has stood still itself, the renewals may be waiting to be read.
	stoodStill := now > t.swept+LockLease/2
	t.swept = now
	revoked := false
	for _, gateway := range t.gateways {
		lease := t.leases[gateway]
		if lease.seen == 0 || t.board.View.Load().Running(gateway.Peer()) {
			lease.seen = now
		}
		if stoodStill {
			lease.until = max(lease.until, now+LockLease/2)
		}
		if t.leases[gateway] = lease; !t.isAway(gateway) {
			continue
		}
		silent := t.isSilent(gateway)
		for _, client := range t.queue.Clients(gateway.Peer().Boot) {
			t.queue.Lapse(client, now) // It will not use its reservations, and each would stop a row's writers for a second.
			if requests := t.queue.Of(client); silent && (now > lease.seen+abandonAfter || slices.ContainsFunc(requests, isGrantedLock)) {
				t.revoke(gateway, client, 0)
				revoked = true
			}
		}
	}
	if revoked {
		t.appendEntry(now) // The next holders wait for the frontier to get here, and an idle log would take its time.
	}
}

func isGrantedLock(r *reservation.Request) bool {
	return r.Explicit && r.State() == reservation.Granted
}

// revoke ends all of a client's requests, and one with the id that is not in the queue.
func (t *term) revoke(gateway *transport.Stream, client reservation.Client, id uint64) {
	for _, r := range t.queue.Of(client) {
		id = max(id, r.Subject.(*lockRequest).reply.ID)
	}
	t.revokedAt = t.last
	t.queue.Release(client, t.env.Now())
	write(gateway, lockReplyRecord, &LockReply{ID: id, Ticket: client.Ticket, Outcome: Revoked})
}

// mayReassert reports whether a lock of the last epoch is still good: nobody can have been granted its rows since, and no commit has locked or written them.
// A fail-over does not keep commits waiting for the gateways' word.
func (t *term) mayReassert(r *lockRequest) bool {
	return !t.locksKnown && !slices.ContainsFunc(r.Locks, func(l lock.Lock) bool {
		if t.overdue.admitted.Find(&l, lock.Last, func(*lock.Entry[cluster.Boot]) bool { return true }) != nil {
			return true
		}
		return t.queue.Held(r.Client, &l) || t.changedAt(&l, t.epoch.Start) != 0 || t.lastHolders.lastRival(l) != 0
	})
}

// grantIfLocksAreKnown takes up the requests that were held back, once no node can still have locks that it has not reasserted.
// Those for other rows are taken up as soon as only locks that were passed on are missing.
func (t *term) grantIfLocksAreKnown(now time.Duration) {
	unheard := func(m cluster.Member) bool { return !t.heardFrom[m.ID] }
	// A node's word may have come in time, and still be in the backlog.
	if t.locksKnown || now-t.backlog.delay(now) < t.knownBy && slices.ContainsFunc(t.epoch.Members, unheard) {
		return
	}
	switch owed := now < t.knownBy+abandonAfter && slices.ContainsFunc(t.board.View.Load().Peers, t.owesLocks); {
	case !owed:
		t.locksKnown, t.overdue = true, overdueLocks{}
	case t.overdue.awaited:
		return
	default:
		t.overdue.awaited = true
	}
	held := t.heldBack
	t.heldBack = nil
	slices.SortStableFunc(held, func(a, b heldBackLock) int { return cmp.Compare(a.Age, b.Age) })
	for _, m := range held {
		t.admitLock(m.from, m.LockRequest)
		t.advanceAll()
	}
}

// passOverdueLocks reports whether a request for locks need not wait until all of the last epoch's are known, and notes it if so.
func (t *term) passOverdueLocks(gateway cluster.Boot, wanted []lock.Lock) bool {
	o := &t.overdue
	if !o.awaited || o.cutShort {
		return false
	}
	wanted = slices.Clone(wanted)
	t.adopt(wanted)
	owed := func(e *lock.Entry[cluster.Boot]) bool { return !t.reasserted[e.Owner] }
	if slices.ContainsFunc(wanted, func(l lock.Lock) bool { return o.passedOn.Find(&l, lock.Last, owed) != nil }) {
		return false
	}
	o.admitted.Insert(wanted, lock.Rank{}, gateway)
	return true
}

// owesLocks reports whether a node is known to have locks, and has yet to reassert them although its pings are prompt.
// Its word may be behind other traffic, as when this node is copying rows.
func (t *term) owesLocks(peer cluster.Peer) bool {
	return t.hadLocks[peer.Boot] && !t.reasserted[peer.Boot] && peer.Alive && !peer.Quiet
}

// awaitsLocks reports whether a transaction that asks which rows are locked must wait until that is known. It then looks again soon.
func (t *term) awaitsLocks(x *txn) bool {
	if t.locksKnown || !t.isHome() {
		return false
	}
	t.letGo(x)
	x.resumeAt = t.env.Now()
	return true
}
