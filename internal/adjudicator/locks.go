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
	// longestLine is the longest wait to which a fail-fast request is admitted. Its statement has twice as long.
	longestLine = 5 * time.Second
	// A commit that has waited for a lock for longestLockWait is sent back to be checked anew, before the history forgets its reads.
	longestLockWait = 7300 * time.Millisecond
	// A grant to a node that lags is put off by lagPause at a time.
	lagPause = 500 * time.Millisecond
)

// locking is a term's part in lock requests.
type locking struct {
	queue reservation.Queue
	// copied has the reservations that are at several adjudicators, by the number that home gave them.
	copied   map[uint64]*lockRequest
	lastCopy uint64
	// leased are the reservations that home has granted, until their end is durable.
	leased []*lockRequest
	// announceLeasesAt is when the other sites are next to be told that there are any.
	announceLeasesAt time.Duration
	// lockWaiters are the commits that have met an explicit lock.
	lockWaiters map[requestID]*txn
	// commitsInTurn has, in order, the recent timestamps of the commits whose clients had locks or reservations.
	commitsInTurn []clock.Timestamp
	holders
	trail frontierTrail
}

func newLocking(now time.Duration) locking {
	return locking{copied: map[uint64]*lockRequest{}, lockWaiters: map[requestID]*txn{}, holders: newHolders(now)}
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
	// announced says that its client has been told of its grant.
	announced bool
}

func (t *term) isHome() bool { return t.log == t.epoch.Home }

func (t *term) admitLock(gateway *transport.Stream, m *LockRequest) {
	if m.Explicit && m.Kind != Reassert && !t.locksKnown && !t.passOverdueLocks(gateway.Peer().Boot, m.Locks) {
		t.heldBack = append(t.heldBack, heldBackLock{gateway, m})
		return
	}
	r := &lockRequest{from: gateway, kind: m.Kind, snapshot: m.Snapshot, reply: LockReply{ID: m.ID, Ticket: m.Ticket}}
	r.Client, r.Age = reservation.Client{Gateway: gateway.Peer().Boot, Ticket: m.Ticket}, m.Age
	r.Locks, r.Explicit, r.Subject = m.Locks, m.Explicit, r
	r.Slow, r.FailFast, r.Turn = m.Slow, m.FailFast, m.Turn+t.farthest()
	if !m.Explicit {
		r.Lease, r.YieldsToCommits = min(m.Lease, MaxLease), m.KeepsPlace
	}
	if m.Kind == TryRows {
		t.pickRows(r, m)
	}
	t.adopt(r.Locks)
	switch now := t.env.Now(); {
	case m.Kind == Reassert && m.Explicit && !t.mayReassert(r):
		t.revoke(gateway, r.Client, m.ID)
	case m.Kind == Reassert:
		t.queue.Seize(&r.Request, now)
	case !t.queue.HasRoom(r.Client, len(r.Locks)):
		r.answer(NoRoom)
	case m.Kind == TryRows:
		t.queue.Try(&r.Request, now)
	case r.FailFast && t.queue.ExpectedWait(&r.Request, now) > longestLine:
		r.answer(LineTooLong)
	default:
		t.queue.Enqueue(&r.Request, now)
	}
}

// adopt makes decoded locks ready for use. A key may be kept for minutes, and must not keep its whole packet.
func (t *term) adopt(locks []lock.Lock) {
	for i := range locks {
		l := &locks[i]
		if l.Key = bytes.Clone(l.Key); l.Filter != nil {
			l.Span.Match = t.compile(l.Filter, nil)
		}
	}
}

// pickRows narrows a TryRows to the rows that it gets.
func (t *term) pickRows(r *lockRequest, m *LockRequest) {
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

// pickAgain takes from a TryRows the rows that others have locked while it waited.
func (t *term) pickAgain(r *lockRequest) {
	var free []lock.Lock
	picked := r.Locks
	for i, outcome := range r.reply.Rows {
		if outcome != RowGranted {
			continue
		}
		if t.queue.Held(r.Client, &picked[0]) {
			r.reply.Rows[i] = RowTaken
		} else {
			free = append(free, picked[0])
		}
		picked = picked[1:]
	}
	if len(free) < len(r.Locks) {
		t.queue.Narrow(&r.Request, free)
	}
}

// changedAt returns a timestamp at or above every write that a snapshot lacks of what a lock is on, or 0 if
// it lacks none that this adjudicator owns or has decided.
func (t *term) changedAt(l *lock.Lock, snapshot clock.Timestamp) clock.Timestamp {
	if l.Key == nil {
		if t.history.CheckSpan(l.Span, snapshot) == conflict.Commit {
			return 0
		}
		return t.last
	}
	newest, verdict := t.history.CheckKey(l.Key, l.Key.Hash(), snapshot, keys.Whole)
	if verdict == conflict.TooOld {
		return t.history.CoveredFrom()
	}
	return newest.Version
}

func (r *lockRequest) answer(outcome LockOutcome) {
	if r.reply.Outcome = outcome; r.kind != Reassert {
		write(r.from, lockReplyRecord, &r.reply)
	}
}

func (t *term) unlock(gateway *transport.Stream, m *Unlock) {
	client, now := reservation.Client{Gateway: gateway.Peer().Boot, Ticket: m.Ticket}, t.env.Now()
	if m.Narrows() {
		t.narrow(client, m)
		return
	}
	t.heldBack = slices.DeleteFunc(t.heldBack, func(held heldBackLock) bool {
		return held.from == gateway && held.Ticket == m.Ticket && (m.ID == 0 || held.ID == m.ID)
	})
	if m.ID == 0 {
		t.queue.Release(client, now)
	} else {
		t.queue.Cancel(client, now, func(r *reservation.Request) bool { return r.Subject.(*lockRequest).reply.ID == m.ID })
	}
}

// narrow gives up or weakens some of a client's explicit locks.
func (t *term) narrow(client reservation.Client, m *Unlock) {
	t.adopt(m.Weaker)
	narrowing := m.Narrowing()
	for _, r := range t.queue.Of(client) {
		if !r.Explicit || r.State() != reservation.Granted {
			continue
		}
		if left, changed := narrowing(r.Locks); changed {
			if t.queue.Narrow(r, left); len(left) > 0 {
				t.copyAgain(r.Subject.(*lockRequest))
			}
		}
	}
	t.queue.Cancel(client, t.env.Now(), func(r *reservation.Request) bool { return r.State() == reservation.Granted && len(r.Locks) == 0 })
}

func (t *term) extendLeases(gateway *transport.Stream, m *Extension) {
	t.queue.Extend(reservation.Client{Gateway: gateway.Peer().Boot, Ticket: m.Ticket}, min(m.Lease, MaxLease))
}

// serveQueue acts on the next news from the wait queue.
func (t *term) serveQueue() {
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

func (t *term) serveCommit(x *txn) {
	switch x.delayed.State() {
	case reservation.Passing:
		t.schedule(&x.intent)
	case reservation.Deadlocked:
		t.refuse(x, Conflict)
	}
}

func (t *term) serveLock(r *lockRequest) {
	switch r.State() {
	case reservation.Granted:
		t.grantLock(r)
	case reservation.Deadlocked:
		r.answer(Deadlock)
	case reservation.Aside:
		r.answer(BehindLock)
	default:
		r.endedAt = min(r.endedAt, t.last)
		t.endCopies(r)
	}
}

// grantLock follows a reservation's coming into force here. No commit that this adjudicator stamps from now on
// can spoil it, so a snapshot that has the earlier ones will still be good at the client's commit.
func (t *term) grantLock(r *lockRequest) {
	if r.from == nil {
		t.queue.StartLease(&r.Request, t.env.Now(), r.Lease)
		return
	}
	for i := range r.Locks {
		r.reply.Floor = max(r.reply.Floor, t.changedAt(&r.Locks[i], r.snapshot))
	}
	if r.Explicit {
		r.reply.LastHolder = t.writingHolders.lastRivalOfAny(r.Locks, r.snapshot)
		r.reply.Floor = max(r.reply.Floor, r.reply.LastHolder)
	}
	if !t.isHome() {
		write(r.from, copiedRecord, &copyNote{r.number, r.reply.Floor, r.reply.LastHolder})
		return
	}
	if r.Explicit && r.kind == WaitInLine && t.wouldHoldUpOthers(r) {
		r.lookedAt = t.last
		t.queue.Postpone(&r.Request, t.env.Now()+lagPause)
		return
	}
	if r.Explicit && r.kind != Reassert {
		r.reply.Floor = max(r.reply.Floor, t.revokedAt)
	}
	for i := 0; i < len(r.Locks) && t.lastHolders.newest > max(r.snapshot, r.reply.Floor); i++ {
		if r.Explicit || r.Locks[i].Key != nil {
			r.reply.Floor = max(r.reply.Floor, t.lastHolders.lastRival(r.Locks[i]))
		}
	}
	if r.Waited() {
		r.reply.Floor = max(r.reply.Floor, t.last) // The snapshot is to be from after the wait.
		t.blame(r.Locks[0].Table())
		if r.kind == TryRows {
			t.pickAgain(r)
		}
	}
	if !r.Explicit && t.lags(r.from.Peer()) {
		r.YieldsToCommits = true
	}
	if !r.YieldsToCommits && len(t.peers) > 1 && slices.ContainsFunc(r.Locks, t.decidedElsewhere) {
		t.sendCopies(r)
	} else {
		t.announceGrant(r)
	}
}

// wouldHoldUpOthers reports whether a lock is best not granted just now: its node is silent, or lags and wants rows that others are writing without taking turns.
// A lock cannot be made to yield, and a client that is seconds away would keep a busy row for that long at every turn.
func (t *term) wouldHoldUpOthers(r *lockRequest) bool {
	if t.isSilent(r.from) {
		return true
	}
	since := max(r.lookedAt, r.snapshot, t.epoch.Start)
	return t.lags(r.from.Peer()) && slices.ContainsFunc(r.Locks, func(l lock.Lock) bool {
		at := t.changedAt(&l, max(since, t.history.Horizon()))
		_, inTurn := slices.BinarySearch(t.commitsInTurn, at)
		return at != 0 && !inTurn
	})
}

// announceGrant answers a request that is in force at every adjudicator, and starts its lease if it has one.
func (t *term) announceGrant(r *lockRequest) {
	t.Counters.Reservations.Add(1)
	r.announced, r.endedAt, t.leased = true, cluster.Never, append(t.leased, r)
	t.announceLeases(t.env.Now())
	if r.answer(Granted); !r.Explicit {
		// The snapshot must become durable and reach the client's site, and the commit must come back and get its intents.
		t.queue.StartLease(&r.Request, t.env.Now(), r.Lease+2*t.farthest()+2*t.roundTrip())
	}
}

// farthest returns the longest round trip to a node that is in touch.
func (t *term) farthest() (rtt time.Duration) {
	for _, peer := range t.board.View.Load().Peers {
		if peer.Alive {
			rtt = max(rtt, peer.RTT)
		}
	}
	return min(rtt, maxUsualRTT)
}

// yields reports whether another client has locked or reserved rows that a transaction writes or locks. The transaction then waits for
// that to end, which takes a round trip to the client, so it holds nothing meanwhile.
func (t *term) yields(x *txn, writes []keys.Write, locked []lock.Lock) bool {
	obstacle, found := t.queue.Obstacle(x.client, writes, locked)
	if !found {
		return false
	}
	t.blame(obstacle.Key.Table())
	if obstacle.IsLock() && !t.isHome() {
		// Copies of later locks would wait for it here, and so close cycles that home cannot see.
		t.refuse(x, NeedsHome)
		return true
	}
	var set lock.Set
	for _, w := range writes {
		if x.attempt == aborted { // These are a rerun's, and last only until the next.
			w.Key, w.Value = bytes.Clone(w.Key), bytes.Clone(w.Value)
		}
		set.Add(lock.ForWrite(w))
	}
	for _, l := range locked {
		l.Key = bytes.Clone(l.Key)
		set.Add(l)
	}
	if x.delayed == nil {
		x.delayed = &reservation.Request{Client: x.client, Subject: x}
	}
	t.letGo(x)
	x.resumeAt = 0
	t.Counters.Delayed.Add(1)
	t.queue.Block(x.delayed, set.Locks, obstacle, t.env.Now())
	if x.metLock == 0 && x.delayed.BehindLock() {
		x.metLock, t.lockWaiters[requestID{x.client.Gateway, x.request}] = t.env.Now(), x
		write(x.gateway, verdictRecord, &Verdict{ID: x.request, Ruling: Waiting})
	}
	return true
}

// stopWaiting refuses a request that its gateway has withdrawn.
func (t *term) stopWaiting(gateway *transport.Stream, id uint64) {
	if x := t.lockWaiters[requestID{gateway.Peer().Boot, id}]; x != nil {
		t.refuse(x, Locked)
	}
}

// leaveQueue follows a transaction's commit, or the ruling with which it was refused.
func (t *term) leaveQueue(x *txn, ruling Ruling) {
	if x.delayed != nil {
		t.queue.Done(x.delayed, ruling == Conflict, t.env.Now())
		delete(t.lockWaiters, requestID{x.client.Gateway, x.request})
	}
	if x.reserved && ruling == 0 {
		t.commitsInTurn = append(t.commitsInTurn, t.last)
	}
	// The next in line need not wait for the gateway to say so. But what is TooOld or Locked may be submitted again.
	if x.reserved && ruling != TooOld && ruling != Locked {
		t.queue.Release(x.client, t.env.Now())
	}
}

// stillWritten reports whether the writers for whom a request is resting have been at work since the last call.
func (t *term) stillWritten(resting *reservation.Request, owing []*lock.Lock) bool {
	r := resting.Subject.(*lockRequest)
	since := max(r.lookedAt, r.snapshot, t.epoch.Start)
	r.lookedAt = t.last
	return slices.ContainsFunc(owing, func(l *lock.Lock) bool { return t.changedAt(l, since) != 0 })
}

func (t *term) sweepLocks(now time.Duration) {
	t.queue.Tick(now, t.stillWritten)
	frontier := t.board.Store.Load().Frontier
	t.forgetLeased(frontier)
	t.announceLeases(now)
	t.trail.extend(now, frontier)
	t.sweepHolders(now)
	forgotten, _ := slices.BinarySearch(t.commitsInTurn, t.history.Horizon())
	t.commitsInTurn = t.commitsInTurn[forgotten:]
	queued := t.queue.Count(reservation.Queued) + t.queue.Count(reservation.Resting) + t.queue.Count(reservation.Draining) + t.queue.Count(reservation.Aside)
	t.Counters.Queued.Store(int64(queued))
	t.Counters.BehindLocks.Store(int64(queued - t.queue.Retries() + len(t.lockWaiters)))
}
