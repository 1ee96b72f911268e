package txn

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

// reservations is the part of the gateway's core that sees lock requests through, and keeps what they were granted.
//
// An adjudicator begins each epoch with an empty queue, and an epoch can end with no fault at all. So every gateway
// then reasserts its clients' reservations, and holds back new requests until the other gateways have had time to.
type reservations struct {
	// clients has the connections that have made lock requests and not released them, by ticket.
	clients map[uint64]*lockHolder
	// lockCalls are those under way, oldest first. None is sent before sendLocksFrom.
	lockCalls     []*lockCall
	sendLocksFrom time.Duration
	// answeredLocks are those among them that wait for the frontier.
	answeredLocks []*lockCall
	// heldBack are commit requests that ask which rows are locked, and so must not be sent before sendLocksFrom either.
	heldBack  []*submitCall
	lease     lockLease
	wideLocks lockWindow
	// releasing are the sessions that wait for their rows to be free.
	releasing []*releaseCall
}

const (
	// No lease is renewed in a new epoch once it has been over for handOffTakes.
	handOffTakes = time.Second
	// A client's time begins when it has its snapshot, up to snapshotTakes after the grant.
	snapshotTakes = 200 * time.Millisecond
)

type lockHolder struct {
	waiting *lockCall
	granted []grant
	// firstID is that of the transaction's first request, and lost that of its explicit ones.
	firstID uint64
	lost    *atomic.Bool
	// unclaimed says that its last call has ended while its session still waits for something else, such as a fresh snapshot.
	unclaimed bool
}

type grant struct {
	adjudicator.LockRequest
	at time.Duration
}

type lockCall struct {
	adjudicator.LockRequest
	// The wait in line may outlast its statement's deadline, but only on a node that is well.
	deadline, statementDeadline time.Duration
	state                       lockCallState
	sentAt                      time.Duration
	// wideBytes is as in a width. It was last put in line at queuedAt.
	wideBytes int
	queuedAt  time.Duration
	// lost is the transaction's, if it has asked for explicit locks.
	lost *atomic.Bool
	// parker is nil until the session waits.
	parker Parker

	// If it has ended with neither of these, its time ran out.
	reply adjudicator.LockReply
	err   error
}

type lockCallState uint8

const (
	lockUnsent lockCallState = iota
	// lockQueued waits for room in the lockWindow.
	lockQueued
	lockSent
	// lockAnswered waits for the frontier to reach the reply's floor.
	lockAnswered
	lockEnded
)

func (call *lockCall) granted() bool { return call.reply.Outcome == adjudicator.Granted }

// lockWait blocks a session until a call that it has made before has ended.
type lockWait struct {
	call   *lockCall
	parker Parker
}

// home returns the stream to the adjudicator that has the wait queue.
func (g *Gateway) home() *transport.Stream { return g.streams[g.epoch.Home] }

func (g *Gateway) startLock(call *lockCall) {
	if g.clients[call.Ticket] == nil {
		g.clients[call.Ticket] = &lockHolder{firstID: call.ID}
	}
	client, now := g.clients[call.Ticket], g.env.Now()
	client.waiting, client.lost, g.lockCalls = call, call.lost, append(g.lockCalls, call)
	if call.lost != nil && call.lost.Load() {
		g.revoke(client)
	}
	g.sendLock(call, now)
}

func (g *Gateway) sendLock(call *lockCall, now time.Duration) {
	switch {
	case call.state != lockUnsent || !g.maySendLocks(now):
	case call.wideBytes > 0:
		call.state, call.queuedAt, g.wideLocks.line = lockQueued, now, append(g.wideLocks.line, call)
	default:
		g.writeLock(call, now)
	}
}

func (g *Gateway) maySendLocks(now time.Duration) bool {
	return now >= g.sendLocksFrom && len(g.streams) > 0
}

func (g *Gateway) writeLock(call *lockCall, now time.Duration) {
	call.state, call.sentAt = lockSent, now
	if g.lease.sent+renewEvery <= now {
		g.renewLease(now) // Its promise then comes before the grant.
	}
	adjudicator.Lock(g.home(), &call.LockRequest)
}

func (g *Gateway) waitForLock(w *lockWait) {
	if client := g.clients[w.call.Ticket]; client != nil {
		client.unclaimed = false
	}
	if w.call.parker = w.parker; w.call.state == lockEnded {
		w.parker.Unpark()
	}
}

func (g *Gateway) receiveLockReply(reply *adjudicator.LockReply) {
	client := g.clients[reply.Ticket]
	if client != nil && reply.Outcome == adjudicator.Revoked && reply.ID >= client.firstID {
		g.revoke(client)
		return
	}
	if client == nil || client.waiting == nil || client.waiting.ID != reply.ID {
		return
	}
	call := client.waiting
	if reply.Outcome == adjudicator.BehindLock {
		return // Only the last release's gateways wait longer for that.
	}
	if call.reply, call.state = *reply, lockAnswered; call.granted() {
		kept := call.LockRequest
		if kept.Kind == adjudicator.TryRows {
			kept.Locks = nil
			for i, outcome := range reply.Rows {
				if outcome == adjudicator.RowGranted {
					kept.Locks = append(kept.Locks, call.Locks[i])
				}
			}
		}
		kept.Kind, kept.Firm = adjudicator.Reassert, nil
		client.granted = append(client.granted, grant{kept, g.env.Now()})
	}
	g.answeredLocks = append(g.answeredLocks, call)
}

// revoke follows the loss of all that a client had at the adjudicator. If it has yet to be told of a lock, it just asks again.
func (g *Gateway) revoke(client *lockHolder) {
	call := client.waiting
	told := func(kept grant) bool {
		return kept.Explicit && len(kept.Locks) > 0 && (call == nil || kept.ID != call.ID)
	}
	if slices.ContainsFunc(client.granted, told) {
		client.lost.Store(true)
	}
	if client.granted = nil; call == nil {
		return
	}
	if call.reply = (adjudicator.LockReply{}); client.lost != nil && client.lost.Load() {
		call.err = errLocksLost
		g.endLock(call)
		return
	}
	// The revocation may have left before the request arrived, which must then not be in the queue twice.
	adjudicator.Release(g.home(), &adjudicator.Unlock{ID: call.ID, Ticket: call.Ticket})
	call.state = lockUnsent
}

// flushLocks ends the calls that have been answered, and whose snapshot is there.
func (g *Gateway) flushLocks(now time.Duration) {
	if len(g.answeredLocks) == 0 || g.board.View.Load().Epoch.Number > g.epoch.Number {
		return // The frontier may be in an epoch of which this core has yet to hear.
	}
	g.answeredLocks = slices.DeleteFunc(g.answeredLocks, func(call *lockCall) bool {
		if call.state == lockAnswered && call.reply.Floor <= g.frontier() && (!call.Explicit || g.lease.keptSince(call.sentAt, now)) {
			g.endLock(call)
		}
		return call.state != lockAnswered
	})
}

func (g *Gateway) endLock(call *lockCall) {
	client := g.clients[call.Ticket]
	client.waiting, client.unclaimed, call.state = nil, call.parker == nil, lockEnded
	if call.parker != nil {
		call.parker.Unpark()
	}
}

func (g *Gateway) sweepLocks(view *cluster.View, now time.Duration) {
	if now >= g.sendLocksFrom {
		for _, call := range g.heldBack {
			g.submit(call)
		}
		g.heldBack = nil
	}
	hopeless := g.stopped || view.Trouble == cluster.CutOff && now > view.TroubleSince+doubtAfter
	g.lockCalls = slices.DeleteFunc(g.lockCalls, func(call *lockCall) bool {
		expired := now > call.deadline || g.overdue(call.statementDeadline, now)
		if g.sendLock(call, now); call.state != lockEnded && (hopeless || expired) {
			stalled := now <= call.deadline || g.trouble(false) != "" // Only one that has had all its time in line may blame its rivals.
			if call.reply = (adjudicator.LockReply{}); hopeless || stalled {
				call.err = g.unavailable("lock the rows")
			} else if call.state == lockQueued {
				call.err = errNoRoomOnLinks
			}
			g.unlock(&adjudicator.Unlock{ID: call.ID, Ticket: call.Ticket})
		}
		return call.state == lockEnded
	})
}

func (g *Gateway) unlock(m *adjudicator.Unlock) {
	client := g.clients[m.Ticket]
	if client == nil {
		return
	}
	if len(g.streams) > 0 {
		adjudicator.Release(g.home(), m)
	}
	if m.Narrows() {
		client.narrow(m)
		return
	}
	if call := client.waiting; call != nil && (m.ID == 0 || m.ID == call.ID) {
		g.endLock(call)
	}
	client.granted = slices.DeleteFunc(client.granted, func(kept grant) bool { return kept.ID == m.ID })
	if m.ID == 0 {
		delete(g.clients, m.Ticket)
	}
}

func (c *lockHolder) narrow(m *adjudicator.Unlock) {
	narrowing := m.Narrowing()
	for i := range c.granted {
		if kept := &c.granted[i]; kept.Explicit {
			kept.Locks, _ = narrowing(kept.Locks)
		}
	}
	c.granted = slices.DeleteFunc(c.granted, func(kept grant) bool { return len(kept.Locks) == 0 })
}

// reassertLocks tells a new epoch's adjudicator what the old one had granted.
func (g *Gateway) reassertLocks() {
	now := g.env.Now()
	if g.sendLocksFrom = now + adjudicator.ReassertGrace; len(g.streams) == 0 {
		return
	}
	if len(g.clients) == 0 {
		g.env.Send(g.home().Peer().Node, actor.Adjudicator, &adjudicator.NoLocks{Epoch: g.epoch.Number})
		return
	}
	defer g.renewLease(now) // That also tells home that it has heard all.
	committing := map[uint64]bool{}
	for _, call := range slices.Concat(g.pending, slices.Concat(g.wide.lines...)) {
		if call != nil && call.Reserved {
			committing[call.Ticket] = true
		}
	}
	for ticket := range g.window.tickets() {
		committing[ticket] = true
	}
	for _, ticket := range slices.Sorted(maps.Keys(g.clients)) {
		client := g.clients[ticket]
		heldUp := committing[ticket] || client.waiting != nil || client.unclaimed
		// A grant whose snapshot has not come may have followed a commit that is now void, and that must go first again.
		if call := client.waiting; call != nil {
			call.state, call.reply = lockUnsent, adjudicator.LockReply{}
			client.granted = slices.DeleteFunc(client.granted, func(kept grant) bool { return kept.ID == call.ID })
		}
		if !g.lease.outlasted(g.epoch.Number, g.epoch.Start) && slices.ContainsFunc(client.granted, func(kept grant) bool { return kept.Explicit }) {
			g.revoke(client)
		}
		for i := range client.granted {
			kept := client.granted[i].LockRequest
			if !kept.Explicit {
				kept.Lease = client.granted[i].leaseAfterHandOff(heldUp, now)
			}
			if len(kept.Locks) > 0 && (kept.Explicit || kept.Lease > 0) {
				adjudicator.Lock(g.home(), &kept)
			}
		}
	}
}

// leaseAfterHandOff returns the lease that a new epoch is to give. A client that the hand-off has held up gets a whole one. Any other
// has had its time meanwhile, and gets the rest: writers that have waited for one lease must not wait for a second.
func (kept *grant) leaseAfterHandOff(heldUp bool, now time.Duration) time.Duration {
	switch end := kept.at + kept.Lease; {
	case now > end+handOffTakes:
		return 0
	case heldUp:
		return kept.Lease
	default:
		return min(max(end+snapshotTakes-now, 0), kept.Lease)
	}
}
