package txn

import (
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/commitlog"
)

const (
	// askEvery is the least time between questions, which all reads that have arrived then share.
	askEvery = 4 * time.Millisecond
	// A question is put this often even if no read has arrived. That replaces any that was lost, and
	// dates the frontier for stale reads.
	probeEvery = 100 * time.Millisecond
)

// grace is how long clients wait out a node's trouble before they are refused at once. Catching up
// usually ends soon. Being cut off may not, and the clients are better off at another site.
var grace = map[cluster.Trouble]time.Duration{cluster.CatchingUp: 3 * time.Second, cluster.CutOff: 500 * time.Millisecond}

// awaits is the part of the gateway's core that makes sessions wait for a snapshot.
//
// A fresh snapshot is had by asking the voters of one log how far it reaches, and waiting for the
// frontier to get there. That takes one round trip to the nearest site, and trusts no clock.
type awaits struct {
	// A call is gated while the node has trouble, then waits to ask, then for the answers, and
	// lastly for the frontier.
	gated, unasked, answered []*awaitCall
	// rounds are the open questions, oldest first.
	rounds    []*round
	lastRound uint64
	// lastAsked is when a question was last put for some read.
	lastAsked time.Duration
	probe     actor.Every
}

type awaitCall struct {
	parker           Parker
	deadline, maxLag time.Duration
	floor            clock.Timestamp
	ask, toCommit    bool
	err              error
}

type round struct {
	id    uint64
	name  commitlog.Name
	asked time.Duration
	calls []*awaitCall
	// first is the voter that answered first, and closed what it said.
	first  cluster.NodeID
	closed clock.Timestamp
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
	g.dating.reach(frontier)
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
		g.ask(now)
	}
	return probeEvery
}

// askAgain puts the open questions to the logs of a new epoch.
func (g *Gateway) askAgain() {
	if len(g.rounds) > 0 {
		g.ask(g.env.Now())
	}
}

func (g *Gateway) ask(now time.Duration) {
	// Any log will do. Gateways spread over them.
	log := cluster.LogID(uint64(g.board.Self.Boot) % uint64(len(g.epoch.Logs)))
	g.lastRound++
	if len(g.unasked) > 0 {
		g.lastAsked = now
	}
	r := &round{id: g.lastRound, name: commitlog.Name{Epoch: g.epoch.Number, Log: log}, asked: now, calls: g.unasked}
	g.rounds, g.unasked = append(g.rounds, r), nil
	g.Counters.FreshReads.Add(uint64(len(r.calls)))
	for _, voter := range g.epoch.Logs[log].Voters {
		g.env.Send(voter.Node, actor.CommitLog, &commitlog.AskClosed{Name: r.name, Round: r.id})
	}
}

// receiveClosed completes a round at its second answer, and with it all earlier ones.
func (g *Gateway) receiveClosed(from cluster.Process, m *commitlog.Closed) {
	i := slices.IndexFunc(g.rounds, func(r *round) bool { return r.id == m.Round && r.name == m.Name })
	if i < 0 || m.Asker != g.board.Self.Boot {
		return
	}
	r := g.rounds[i]
	r.closed = max(r.closed, m.Closed)
	if r.first == "" || r.first == from.Node {
		r.first = from.Node
		return
	}
	for _, earlier := range g.rounds[:i+1] {
		for _, call := range earlier.calls {
			call.floor = max(call.floor, r.closed)
			g.answered = append(g.answered, call)
		}
	}
	g.dating.add(r.asked, r.closed)
	g.rounds = slices.Delete(g.rounds, 0, i+1)
}

func (g *Gateway) expireAwaits(view *cluster.View, now time.Duration) {
	refuse := func(call *awaitCall) bool { return g.refuseAwait(call, view, now) }
	g.unasked, g.answered = slices.DeleteFunc(g.unasked, refuse), slices.DeleteFunc(g.answered, refuse)
	for _, r := range g.rounds {
		r.calls = slices.DeleteFunc(r.calls, refuse)
	}
	// A round without calls still serves those before it, and dates the frontier.
	for len(g.rounds) > 0 && len(g.rounds[0].calls) == 0 && now > g.rounds[0].asked+maxLag {
		g.rounds = slices.Delete(g.rounds, 0, 1)
	}
}

// refuseAwait ends a call that has waited enough, or that the node's trouble makes hopeless.
func (g *Gateway) refuseAwait(call *awaitCall, view *cluster.View, now time.Duration) bool {
	switch trouble := g.trouble(call.toCommit); {
	case now > call.deadline || g.stopped || g.lagsBeyond(call.maxLag):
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
