package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/transport"
)

// This file joins the wait queue to the rest of the adjudicator. All lock requests go to one adjudicator, the
// epoch's home, so there is one order and no distributed deadlock.

const (
	// MaxLease is the longest that a client may need. Those who wait meanwhile can still be answered in time.
	MaxLease = 6 * time.Second
	// MaxSlowLease is the longest for a Slow one, whose rows' writers are refused instead. It has room for any transaction.
	MaxSlowLease = 330 * time.Second
	// longestLine is the longest wait to which an impatient request is admitted. Its statement has a third more.
	longestLine = 5 * time.Second
	// The locks of a gateway's clients are dropped when it has been away for abandonAfter.
	abandonAfter = 2 * time.Second
)

// locking is a tenure's part in lock requests.
type locking struct {
	queue reservation.Queue
	// copied has the reservations that are at several adjudicators, by the number that home gave them.
	copied   map[uint64]*lockRequest
	lastCopy uint64
	// leased are the reservations that home has granted, until their end is durable.
	leased []*lockRequest
	// announceLeasesAt is when the other sites are next to be told that there are any.
	announceLeasesAt time.Duration
	// reasserted has the gateways that have said which reservations their clients have.
	reasserted map[cluster.Boot]bool
	// reassertedBy is when all have had the time to. One whose clients have none says nothing.
	reassertedBy time.Duration
	// lastSeen is when each gateway was last known to run.
	lastSeen map[*transport.Stream]time.Duration
	trail    frontierTrail
}

func newLocking(now time.Duration) locking {
	return locking{
		copied: map[uint64]*lockRequest{}, reasserted: map[cluster.Boot]bool{}, reassertedBy: now + ReassertGrace,
		lastSeen: map[*transport.Stream]time.Duration{},
	}
}

// lockRequest is one that is in the queue.
type lockRequest struct {
	reservation.Request
	// from is its gateway, or for a copy the home adjudicator. It is nil if the last epoch passed it on.
	from     *transport.Stream
	kind     LockKind
	snapshot clock.Timestamp
	reply    LockReply
	// endedAt is the last timestamp before its lease ended, or cluster.Never until then.
	endedAt clock.Timestamp
	// lookedAt is the timestamp up to which stillWritten has looked, or 0.
	lookedAt clock.Timestamp
	// number is its key in copied, or 0. awaiting counts the copies that are not yet in force.
	number   uint64
	awaiting int
}

func (t *tenure) isHome() bool { return t.log == t.epoch.Home }

func (t *tenure) admitLock(gateway *transport.Stream, m *LockRequest) {
	r := &lockRequest{from: gateway, kind: m.Kind, snapshot: m.Snapshot, reply: LockReply{ID: m.ID, Ticket: m.Ticket}}
	r.Client, r.Age = reservation.Client{Gateway: gateway.Peer().Boot, Ticket: m.Ticket}, m.Age
	r.Locks, r.OutlastsLease, r.Subject = m.Locks, m.ForUpdate, r
	r.Slow, r.Impatient, r.Turn = m.Slow, m.Impatient, m.Turn+t.farthest()
	r.YieldsToCommits = m.KeepsPlace
	if r.Lease = min(m.Lease, MaxLease); m.Slow {
		r.Lease = min(m.Lease, MaxSlowLease)
	}
	if m.Kind == TryRows {
		t.pickRows(r, m)
	}
	t.adopt(r.Locks)
	switch now := t.env.Now(); {
	case !t.queue.HasRoom(r.Client, len(r.Locks)):
		r.answer(NoRoom)
	case m.Kind == Reassert:
		t.queue.Seize(&r.Request, now)
	case m.Kind == TryRows:
		r.YieldsToCommits = t.queue.Overdrawn(&r.Request, now)
		t.queue.Try(&r.Request, now)
	case r.Impatient && t.queue.ExpectedWait(&r.Request, now) > longestLine:
		r.answer(LineTooLong)
	default:
		t.queue.Enqueue(&r.Request, now)
	}
}

// adopt makes decoded locks ready for use. A key may be kept for minutes, and must not keep its whole packet.
func (t *tenure) adopt(locks []lock.Lock) {
	for i := range locks {
		l := &locks[i]
		if l.Key = bytes.Clone(l.Key); l.Filter != nil {
			l.Span.Match = t.compile(l.Filter, nil)
		}
	}
}

// pickRows narrows a TryRows to the rows that it gets.
func (t *tenure) pickRows(r *lockRequest, m *LockRequest) {
	r.Locks = nil
	for i := 0; i < len(m.Locks) && len(r.Locks) < m.Want; i++ {
		l, outcome := &m.Locks[i], RowGranted
		if t.queue.Taken(r.Client, l) || t.queue.Awaited(r.Client, l) {
			outcome = RowTaken
		} else if at := t.changedAt(l, r.snapshot); at != 0 && !m.Firm[i] {
			outcome, r.reply.Floor = RowChanged, max(r.reply.Floor, at)
		} else {
			r.Locks = append(r.Locks, *l)
		}
		r.reply.Rows = append(r.reply.Rows, outcome)
	}
}

// pickAgain takes from a TryRows the rows that a retry has locked while it waited.
func (t *tenure) pickAgain(r *lockRequest) {
	var taken []keys.Key
	picked := r.Locks
	for i, outcome := range r.reply.Rows {
		if outcome != RowGranted {
			continue
		}
		if t.queue.TakenMeanwhile(r.Client, &picked[0]) {
			r.reply.Rows[i], taken = RowTaken, append(taken, picked[0].Key)
		}
		picked = picked[1:]
	}
	t.queue.Narrow(&r.Request, taken)
}

// changedAt returns a timestamp at or above every write that a snapshot lacks of what a lock is on, or 0 if
// it lacks none that this adjudicator owns or has decided.
func (t *tenure) changedAt(l *lock.Lock, snapshot clock.Timestamp) clock.Timestamp {
	if l.Key == nil {
		if t.history.CheckSpan(l.Span, snapshot) == conflict.Commit {
			return 0
		}
		return t.last
	}
	newest, verdict := t.history.CheckKey(l.Key, l.Key.Hash(), snapshot, keys.Whole)
	if verdict == conflict.TooOld {
		return t.history.Horizon()
	}
	return newest.Version
}

func (r *lockRequest) answer(outcome LockOutcome) {
	if r.reply.Outcome = outcome; r.kind != Reassert {
		write(r.from, lockReplyRecord, &r.reply)
	}
}

func (t *tenure) unlock(gateway *transport.Stream, m *Unlock) {
	client, now := reservation.Client{Gateway: gateway.Peer().Boot, Ticket: m.Ticket}, t.env.Now()
	switch {
	case len(m.Rows) > 0:
		t.queue.Unlock(client, m.Rows)
	case m.ID != 0:
		t.queue.Cancel(client, now, func(r *reservation.Request) bool { return r.Subject.(*lockRequest).reply.ID == m.ID })
	default:
		t.queue.Release(client, now)
	}
}

func (t *tenure) extendLeases(gateway *transport.Stream, m *Extension) {
	t.queue.Extend(reservation.Client{Gateway: gateway.Peer().Boot, Ticket: m.Ticket}, min(m.Lease, MaxLease))
}

// serveQueue acts on the next news from the wait queue.
func (t *tenure) serveQueue() {
	next := t.queue.Next(t.env.Now())
	if next == nil {
		return
	}
	if next.State() == reservation.Deadlocked {
		t.Counters.Deadlocks.Add(1)
	}
	switch subject := next.Subject.(type) {
	case *txn:
		t.serveCommit(subject)
	case *lockRequest:
		t.serveLock(subject)
	}
}

func (t *tenure) serveCommit(x *txn) {
	switch x.delayed.State() {
	case reservation.Passing:
		t.schedule(&x.hold)
	case reservation.Deadlocked:
		t.refuse(x, Conflict)
	}
}

func (t *tenure) serveLock(r *lockRequest) {
	switch r.State() {
	case reservation.Granted:
		t.grantLock(r)
	case reservation.Deadlocked:
		r.answer(Deadlock)
	default:
		r.endedAt = min(r.endedAt, t.last)
		t.endCopies(r)
	}
}

// grantLock follows a reservation's coming into force here. No commit that this adjudicator stamps from now on
// can spoil it, so a snapshot that has the earlier ones will still be good at the client's commit.
func (t *tenure) grantLock(r *lockRequest) {
	if r.from == nil {
		t.queue.StartLease(&r.Request, t.env.Now(), r.Lease)
		return
	}
	for i := range r.Locks {
		r.reply.Floor = max(r.reply.Floor, t.changedAt(&r.Locks[i], r.snapshot))
	}
	if !t.isHome() {
		write(r.from, copiedRecord, &copyNote{r.number, r.reply.Floor})
		return
	}
	if r.Waited() {
		r.reply.Floor = max(r.reply.Floor, t.last) // The snapshot is to be from after the wait.
		t.blame(r.Locks[0].Table())
		if r.kind == TryRows {
			t.pickAgain(r)
		}
	}
	if t.lags(r.from.Peer()) {
		r.YieldsToCommits = true
	}
	if stopsCommits := r.Lease > 0 && !r.YieldsToCommits; stopsCommits && len(t.peers) > 1 && slices.ContainsFunc(r.Locks, t.decidedElsewhere) {
		t.sendCopies(r)
	} else {
		t.startLease(r)
	}
}

func (t *tenure) startLease(r *lockRequest) {
	lease := r.Lease
	if lease > 0 {
		// The snapshot must become durable and reach the client's site, and the commit must come back and get its holds.
		lease += 2*t.farthest() + 2*t.roundTrip()
		t.Counters.Reservations.Add(1)
		r.endedAt, t.leased = cluster.Never, append(t.leased, r)
		t.announceLeases(t.env.Now())
	}
	r.answer(Granted)
	t.queue.StartLease(&r.Request, t.env.Now(), lease)
}

// farthest returns the longest round trip to a node that is in touch.
func (t *tenure) farthest() (rtt time.Duration) {
	for _, peer := range t.board.View.Load().Peers {
		if peer.Alive {
			rtt = max(rtt, peer.RTT)
		}
	}
	return min(rtt, maxUsualRTT)
}

// yields reports whether some writes would spoil another client's reservation. The transaction then waits for
// that to end, which takes a round trip to the client, so it holds nothing meanwhile.
func (t *tenure) yields(x *txn, writes []keys.Write) bool {
	obstacle, found := t.queue.Obstacle(x.client, writes)
	if !found {
		return false
	}
	var set lock.Set
	for _, w := range writes {
		if x.attempt == aborted { // These are a rerun's, and last only until the next.
			w.Key, w.Value = bytes.Clone(w.Key), bytes.Clone(w.Value)
		}
		set.Add(lock.ForWrite(w))
	}
	if x.delayed == nil {
		x.delayed = &reservation.Request{Client: x.client, Subject: x}
	}
	t.letGo(x)
	x.resumeAt = 0
	t.blame(obstacle.Key.Table())
	t.Counters.Delayed.Add(1)
	t.queue.Block(x.delayed, set.Locks, obstacle, t.env.Now())
	return true
}

// leaveQueue follows a transaction's commit, or the ruling with which it was refused.
func (t *tenure) leaveQueue(x *txn, ruling Ruling) {
	if x.delayed != nil {
		t.queue.Done(x.delayed, ruling == Conflict, t.env.Now())
	}
	// The next in line need not wait for the gateway to say so. But what is TooOld will be submitted again.
	if x.reserved && ruling != TooOld {
		t.queue.Release(x.client, t.env.Now())
	}
}

// stillWritten reports whether the writers for whom a request is resting have been at work since the last call.
func (t *tenure) stillWritten(resting *reservation.Request, owing []*lock.Lock) bool {
	r := resting.Subject.(*lockRequest)
	since := max(r.lookedAt, r.snapshot, t.epoch.Start)
	r.lookedAt = t.last
	return slices.ContainsFunc(owing, func(l *lock.Lock) bool { return t.changedAt(l, since) != 0 })
}

func (t *tenure) sweepLocks(now time.Duration) {
	t.queue.Tick(now, t.stillWritten)
	frontier := t.board.Store.Load().Frontier
	t.forgetLeased(frontier)
	t.announceLeases(now)
	t.trail.extend(now, frontier)
	view := t.board.View.Load()
	for _, gateway := range t.gateways {
		// A gateway that is silent will not use its leases, and each would stop a row's writers for a second.
		if t.isHome() && (!view.Running(gateway.Peer()) || view.Peer(gateway.Peer().Node).Quiet) {
			for _, client := range t.queue.Clients(gateway.Peer().Boot) {
				t.queue.Lapse(client, now)
			}
		}
		seen, known := t.lastSeen[gateway]
		if !known || view.Running(gateway.Peer()) {
			t.lastSeen[gateway] = now
		} else if now > seen+abandonAfter && t.isHome() {
			for _, client := range t.queue.Clients(gateway.Peer().Boot) {
				t.queue.Release(client, now)
			}
			t.lastSeen[gateway] = now
		}
	}
	t.Counters.Queued.Store(int64(t.queue.Count(reservation.Queued) + t.queue.Count(reservation.Resting) + t.queue.Count(reservation.Draining)))
}
