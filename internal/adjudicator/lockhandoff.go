package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// An epoch can end with no fault, and a client that has its rows is then still promised that it will not conflict. Its
// gateway reasserts the reservation, but a writer from a nearer site would get in first. So the last home adjudicator
// tells the new adjudicators what it had granted, and they decide nothing before they have heard, if it is well.

func init() {
	transport.Register[passedOn](48, transport.Normal)
	transport.Register[reserving](49, transport.Normal)
	transport.Register[NoLocks](47, transport.Normal)
}

const (
	// ReassertGrace is how long the gateways are given, in a new epoch, to say which rows their clients have reserved.
	ReassertGrace = maxUsualRTT + maxUsualRTT/2
	// maxPassedOn bounds the locks in the message.
	maxPassedOn = 4 * lock.MaxExact
	// The last home hears of the epoch up to a round trip after the others, and its message takes half of one.
	passOnTimeout = maxUsualRTT + maxUsualRTT/2
	// A reservation that was passed on lasts until its gateway's word can have come, through home to the others.
	passedOnLease = 2 * maxUsualRTT
	// Home says every reservingEvery that it has reservations, and the others remember that for reservingFor.
	reservingEvery, reservingFor = time.Second, 3 * time.Second
)

// passedOn has the reservations that were in force at the cut below an epoch, or were granted with no later write.
type passedOn struct {
	epoch        cluster.EpochNumber
	reservations []passedReservation
}

// reserving tells any node that may succeed home that there will be something to pass on. It leaves with the first
// grant, since a node's status would come too late for an epoch that ends just then.
type reserving struct{}

// NoLocks tells a new epoch's home that a gateway has nothing to reassert. It is not sent on the gateway's stream, which
// would count as blocked while a slow disk keeps that adjudicator from beginning. Its loss only makes home wait.
type NoLocks struct{ Epoch cluster.EpochNumber }

// Fields implements wire.Value.
func (m *NoLocks) Fields(c *wire.Codec) { wire.Int(c, &m.Epoch) }

type passedReservation struct {
	client   reservation.Client
	explicit bool
	locks    []lock.Lock
}

// lockHandOff is what an adjudicator keeps of reservations from one term to the next.
type lockHandOff struct {
	// newest is the last epoch of which it has heard, and lastHome the home adjudicator of the one before, if known.
	newest   *cluster.Epoch
	lastHome cluster.Process
	// awaitUntil is 0 unless newest is held back for the message, which is kept in passed until a term takes it.
	awaitUntil time.Duration
	passed     *passedOn
	// reservingUntil is until when the last word that home has reservations holds.
	reservingUntil time.Duration
}

// hearOf takes the news of an epoch, and goes on to it once the reservations have been passed on.
func (a *Adjudicator) hearOf(epoch *cluster.Epoch) {
	h := &a.lockHandOff
	if before := h.newest; before == nil || before.Number < epoch.Number {
		h.lastHome, h.awaitUntil = cluster.Process{}, a.env.Now()+passOnTimeout
		if before != nil && before.Number+1 == epoch.Number && len(before.Logs) > 0 {
			h.lastHome = before.Logs[before.Home].Adjudicator()
		}
		if h.lastHome == a.board.Self {
			a.passLeasesOn(epoch)
		}
	}
	if a.term != nil {
		a.term.leaveRows(epoch)
	}
	h.newest, a.term = epoch, nil
	a.awaitPassedOn()
}

// awaitPassedOn goes on to the newest epoch, unless it is worth waiting. It reports whether it still waits.
func (a *Adjudicator) awaitPassedOn() bool {
	if h := &a.lockHandOff; !a.expectsPassedOn() {
		h.awaitUntil = 0
		a.learn(h.newest)
	}
	return a.lockHandOff.awaitUntil != 0
}

func (a *Adjudicator) expectsPassedOn() bool {
	h, view := &a.lockHandOff, a.board.View.Load()
	if a.env.Now() >= h.awaitUntil || h.passed != nil && h.passed.epoch == h.newest.Number {
		return false
	}
	if !slices.ContainsFunc(h.newest.Logs, func(l cluster.Log) bool { return l.Adjudicator() == a.board.Self }) {
		return false
	}
	// A fault may lose reservations, and a fail-over must not wait for the machine that it leaves.
	last := view.Peer(h.lastHome.Node)
	if h.newest.FailOver || last.Quiet || !view.Running(h.lastHome) {
		return false
	}
	// The wait lengthens the pause in which a lone adjudicator moves to another site, so there it needs a reason.
	return a.env.Now() < h.reservingUntil || last.Site == view.Self().Site || len(h.newest.Logs) > 1
}

// announceLeases tells the other sites that there are reservations, unless it has just done so.
func (t *term) announceLeases(now time.Duration) {
	if len(t.leased) == 0 || now < t.announceLeasesAt {
		return
	}
	t.announceLeasesAt = now + reservingEvery
	view := t.board.View.Load()
	for _, peer := range view.Peers {
		if peer.Alive && peer.Site != view.Self().Site {
			t.env.Send(peer.Node, actor.Adjudicator, &reserving{})
		}
	}
}

// passLeasesOn tells the adjudicators of the next epoch what has been granted in this one.
func (a *Adjudicator) passLeasesOn(next *cluster.Epoch) {
	m, locks := &passedOn{epoch: next.Number}, 0
	for i := 0; a.term != nil && i < len(a.term.leased) && locks < maxPassedOn; i++ {
		// One that ended above the cut may have done so by a commit that is void. One that followed such a commit is asked for again.
		if r := a.term.leased[i]; r.endedAt > next.Start && r.reply.Floor <= next.Start && !r.YieldsToCommits {
			m.reservations, locks = append(m.reservations, passedReservation{r.Client, r.Explicit, r.Locks}), locks+len(r.Locks)
		}
	}
	for _, log := range next.Logs {
		if to := log.Adjudicator(); to == a.board.Self {
			a.lockHandOff.passed = m
		} else {
			a.env.Send(to.Node, actor.Adjudicator, m)
		}
	}
}

func (a *Adjudicator) takePassedOn(m *passedOn) {
	if a.lockHandOff.passed = m; a.lockHandOff.awaitUntil != 0 {
		a.awaitPassedOn()
	} else if a.term != nil {
		a.term.reservePassedOn()
	}
}

// reservePassedOn puts in force what the last home had granted, if that has come.
func (t *term) reservePassedOn() {
	m := t.lockHandOff.passed
	if m == nil || m.epoch != t.epoch.Number {
		return
	}
	t.lockHandOff.passed = nil
	locks := 0
	for _, passed := range m.reservations {
		if locks += len(passed.locks); t.reasserted[passed.client.Gateway] {
			continue
		}
		r := &lockRequest{kind: Reassert}
		r.Client, r.Locks, r.Lease, r.Subject = passed.client, slices.Clone(passed.locks), passedOnLease, r
		t.adopt(r.Locks)
		if r.Explicit = passed.explicit; r.Explicit {
			t.hadLocks[passed.client.Gateway] = true
			t.overdue.passedOn.Insert(slices.Clone(r.Locks), lock.Rank{}, passed.client.Gateway)
		}
		t.queue.Seize(&r.Request, t.env.Now())
	}
	t.overdue.cutShort = locks >= maxPassedOn
	t.advanceAll()
}

// noteReasserted follows a gateway's first words to home, which begin with all that its clients still have. The rest of what
// was passed on for them has been given up, and would keep writers waiting for nobody just after a pause.
func (t *term) noteReasserted(from cluster.Process) {
	gateway := from.Boot
	if !t.isHome() || t.reasserted[gateway] {
		return
	}
	t.reasserted[gateway], t.heardFrom[from.Node] = true, true
	for _, client := range t.queue.Clients(gateway) {
		t.queue.Cancel(client, t.env.Now(), func(r *reservation.Request) bool { return r.Subject.(*lockRequest).from == nil })
	}
	t.grantIfLocksAreKnown(t.env.Now())
	t.advanceAll()
}

// forgetLeased drops the reservations that ended below any cut that may yet be made.
func (t *term) forgetLeased(durable clock.Timestamp) {
	t.leased = slices.DeleteFunc(t.leased, func(r *lockRequest) bool { return r.endedAt <= durable })
}

// Fields implements wire.Value.
func (*reserving) Fields(*wire.Codec) {}

// Fields implements wire.Value.
func (m *passedOn) Fields(c *wire.Codec) {
	wire.Int(c, &m.epoch)
	wire.Each(c, &m.reservations, func(c *wire.Codec, r *passedReservation) {
		wire.Fixed(c, &r.client.Gateway)
		wire.Int(c, &r.client.Ticket)
		wire.Bool(c, &r.explicit)
		wire.Slice(c, &r.locks)
	})
}
