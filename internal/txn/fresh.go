package txn

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

const (
	// askEvery is the least time between questions, which all reads that have arrived then share.
	askEvery = 4 * time.Millisecond
	// A question is put this often even if no read has arrived. That replaces any that was lost, and
	// dates the frontier for stale reads.
	probeEvery = 50 * time.Millisecond
)

// grace is how long clients wait out a node's trouble before they are refused at once. Catching up
// usually ends soon. Being cut off may not, and the clients are better off at another site.
var grace = map[cluster.Trouble]time.Duration{cluster.CatchingUp: 3 * time.Second, cluster.CutOff: 500 * time.Millisecond}

// awaits is the part of the gateway's core that makes sessions wait for a snapshot.
//
// A fresh snapshot is had by asking an adjudicator for a timestamp that it has yet to close, and waiting for
// the frontier to get there. That takes as long as a commit, and trusts no clock.
type awaits struct {
	// A call is gated while the node has trouble, then waits to ask, then for its round, and
	// lastly for the frontier.
	gated, unasked, answered []*awaitCall
	// rounds are the open questions, oldest first.
	rounds    []*round
	lastRound uint64
	// lastAsked is when a question was last put for some read.
	lastAsked time.Duration
	probe     actor.Every
	// asOf is when the last complete round was asked, or 0. The frontier has every commit that was known
	// anywhere then. Any goroutine may read it.
	asOf atomic.Int64
	// asOfWall is the same moment by this machine's wall clock.
	asOfWall atomic.Int64
}

type awaitCall struct {
	parker                Parker
	deadline, due, maxLag time.Duration
	floor                 clock.Timestamp
	ask, toCommit         bool
	err                   error
}

type round struct {
	id        uint64
	asked     time.Duration
	askedWall clock.Timestamp
	calls     []*awaitCall
	// floor is the answer, or 0, and epoch that of the adjudicator that gave it.
	floor clock.Timestamp
	epoch cluster.EpochNumber
}

// flushAwaits moves calls along, and returns how long it is until another question may be put.
func (g *Gateway) flushAwaits(view *cluster.View, now time.Duration) time.Duration {
	g.gated = slices.DeleteFunc(g.gated, func(call *awaitCall) bool {
		switch {
		case g.trouble(call.toCommit) != "" || g.lagsBeyond(call.maxLag):
			return g.refuseAwait(call, view, now)
		case call.ask:
			g.unasked = append(g.unasked, call)
		default:
			g.answered = append(g.answered, call)
		}
		return true
	})
	frontier := g.frontier()
	g.completeRounds(frontier)
	g.answered = slices.DeleteFunc(g.answered, func(call *awaitCall) bool {
		reached := call.floor <= frontier
		if reached {
			call.parker.Unpark()
		}
		return reached
	})
	switch {
	case len(g.epoch.Logs) == 0:
	case len(g.unasked) > 0 && now < g.lastAsked+askEvery:
		return g.lastAsked + askEvery - now
	case len(g.unasked) > 0 || now >= g.lastAsked+probeEvery && g.probe.Due(now, probeEvery):
		g.ask(view, now)
	}
	return probeEvery
}

// askAgain puts the open questions to an adjudicator of a new epoch.
func (g *Gateway) askAgain() {
	if len(g.rounds) > 0 {
		g.ask(g.board.View.Load(), g.env.Now())
	}
}

func (g *Gateway) ask(view *cluster.View, now time.Duration) {
	// Any adjudicator will do.
	nearest := slices.MinFunc(g.epoch.Logs, func(a, b cluster.Log) int {
		return cmp.Compare(view.Peer(a.Adjudicator().Node).RTT, view.Peer(b.Adjudicator().Node).RTT)
	})
	g.lastRound++
	if len(g.unasked) > 0 {
		g.lastAsked = now
	}
	r := &round{id: g.lastRound, asked: now, askedWall: g.board.Clock.Wall(), calls: g.unasked}
	g.rounds, g.unasked = append(g.rounds, r), nil
	g.Counters.FreshReads.Add(uint64(len(r.calls)))
	g.env.Send(nearest.Adjudicator().Node, actor.Adjudicator, &adjudicator.AskFloor{Epoch: g.epoch.Number, Round: r.id, Urgent: g.readsWait()})
}

func (g *Gateway) readsWait() bool {
	return slices.ContainsFunc(g.rounds, func(r *round) bool { return len(r.calls) > 0 })
}

func (g *Gateway) receiveFloor(m *adjudicator.Floor) {
	i := slices.IndexFunc(g.rounds, func(r *round) bool { return r.id == m.Round })
	if i >= 0 && m.Asker == g.board.Self.Boot && m.Epoch > g.rounds[i].epoch {
		g.rounds[i].floor, g.rounds[i].epoch = m.Timestamp, m.Epoch
	}
}

// completeRounds ends the last round whose answer the frontier has reached, and with it all earlier ones.
func (g *Gateway) completeRounds(frontier clock.Timestamp) {
	for i, r := range slices.Backward(g.rounds) {
		if r.floor == 0 || r.floor > frontier || !g.isWithin(r.epoch, r.floor) {
			continue
		}
		for _, earlier := range g.rounds[:i+1] {
			g.answered = append(g.answered, earlier.calls...)
		}
		g.asOf.Store(int64(r.asked))
		g.asOfWall.Store(int64(r.askedWall))
		g.rounds = slices.Delete(g.rounds, 0, i+1)
		return
	}
}

// isWithin reports whether a timestamp that the frontier has reached is one of an epoch. If not, it came from an adjudicator that had already been replaced.
func (g *Gateway) isWithin(epoch cluster.EpochNumber, at clock.Timestamp) bool {
	// Control posts a view before it tells the frontier of an epoch, so this one has any cut below the frontier.
	cut, known := g.board.View.Load().Epoch.CutOf(epoch)
	return known && at <= cut
}

func (g *Gateway) expireAwaits(view *cluster.View, now time.Duration) {
	well := g.trouble(true) == "" && !g.stopped
	refuse := func(call *awaitCall) bool { return !(well && call.isPatient(now)) && g.refuseAwait(call, view, now) }
	g.unasked, g.answered = slices.DeleteFunc(g.unasked, refuse), slices.DeleteFunc(g.answered, refuse)
	for _, r := range g.rounds {
		r.calls = slices.DeleteFunc(r.calls, refuse)
	}
	// A round without calls still serves those before it, and dates the frontier.
	for len(g.rounds) > 0 && len(g.rounds[0].calls) == 0 && now > g.rounds[0].asked+maxLag {
		g.rounds = slices.Delete(g.rounds, 0, 1)
	}
}

// isPatient reports whether only the node's trouble could end the call now.
func (call *awaitCall) isPatient(now time.Duration) bool {
	return now <= min(call.deadline, call.due) && call.maxLag == 0
}

// refuseAwait ends a call that has waited enough, or that the node's trouble makes hopeless.
func (g *Gateway) refuseAwait(call *awaitCall, view *cluster.View, now time.Duration) bool {
	switch trouble := g.trouble(call.toCommit); {
	case now > call.deadline, g.overdue(call.due, now):
	case g.stopped, g.lagsBeyond(call.maxLag):
	case trouble == "":
		return false
	case trouble == view.Trouble && now < view.TroubleSince+grace[trouble]:
		return false
	}
	what := "serve a fresh read"
	if call.toCommit {
		what = "take commits"
	}
	call.err = g.unavailable(what)
	call.parker.Unpark()
	return true
}
