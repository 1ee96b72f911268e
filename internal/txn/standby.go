package txn

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// When an epoch inherits from the last, the gateway carries its pending requests over, and their new coordinators
// tell which of them have committed already. But news of that takes half a round trip to get here, and the
// requests as long to get back. So they are sent ahead: to the standby as soon as the log falls silent, and to
// the successor as soon as one has been proposed.
//
// A request that may still commit in one place must not be given up on the word of another [R6]. So a verdict
// waits until every other copy of its request is known to be void.

// Requests that are larger than maxCarried wait for the cut.
const maxCarried = 64 << 10

// hedging is the part of the gateway's core that sends requests ahead.
type hedging struct {
	// advanced is when the frontier last moved, and pace the usual time between that.
	advanced, pace         time.Duration
	toStandby, toElsewhere sentAhead
	// notice is the last hand-off that has been proposed.
	notice      adjudicator.Notice
	toSuccessor sentAhead
	// withheld are the pending requests that have a verdict.
	withheld []uint64
	// reached is the frontier of which the core has had all outcomes.
	reached clock.Timestamp
}

// sentAhead says how much a successor has been sent in this silence: the requests before one, and the rounds up to one.
type sentAhead struct{ request, round uint64 }

// portable reports whether another adjudicator could decide the request as it is. One that has to do with
// reservations must wait until those have been reasserted.
func (call *submitCall) portable() bool {
	if call.size > maxCarried || call.Preload.Number != 0 {
		return false
	}
	return !call.Reserved && !call.atHome
}

func (call *submitCall) carriable() bool { return call.sent && call.portable() }

func (g *Gateway) takeNotice(m *adjudicator.Notice) {
	if m.Epoch != g.epoch.Number || *m == g.notice {
		return
	}
	g.notice, g.toSuccessor = *m, sentAhead{}
	if standby, _ := g.epoch.Successors(); standby == m.Successor && m.Cut <= g.reached.Add(aheadFor) {
		g.toSuccessor = g.toStandby
	}
}

// notePace records that the frontier has moved.
func (g *Gateway) notePace(now time.Duration) {
	g.pace += (min(now-g.advanced, longestGap) - g.pace) / 8
	g.advanced, g.toStandby, g.toElsewhere = now, sentAhead{}, sentAhead{}
}

// hedge sends requests ahead if the epoch may be about to end, and returns how long it is until that could be so.
func (g *Gateway) hedge(now time.Duration) time.Duration {
	frontier := g.frontier()
	noticed := g.notice.Epoch == g.epoch.Number && frontier <= g.notice.Cut
	if noticed {
		g.sendAhead(g.notice.Successor, g.notice.Cut, &g.toSuccessor)
	}
	if wait := g.advanced + max(leastSilence, 3*g.pace) - now; wait > 0 {
		return wait
	}
	standby, elsewhere := g.epoch.Successors()
	if !noticed || standby != g.notice.Successor {
		g.sendAhead(standby, frontier.Add(aheadFor), &g.toStandby)
	}
	if now > g.advanced+awayAfter && elsewhere != standby {
		g.sendAhead(elsewhere, frontier.Add(aheadFor), &g.toElsewhere)
	}
	return sweepEvery
}

// sendAhead sends a successor what it has yet to get, for any cut up to until.
func (g *Gateway) sendAhead(successor cluster.Process, until clock.Timestamp, sent *sentAhead) {
	if successor.Node == "" || g.following != g.epoch.Number {
		return
	}
	m := &adjudicator.Ahead{Gateway: g.board.Self, Epoch: g.epoch.Number, Until: until}
	var out wire.Codec
	for _, call := range g.pending[max(sent.request, g.firstID)-g.firstID:] {
		undecided := call != nil && call.verdict.Ruling == 0
		if undecided && call.carriable() && call.coordinator.epoch == g.epoch.Number {
			call.Request.Fields(&out)
			call.aheadUntil = max(call.aheadUntil, until)
		}
	}
	sent.request, m.Requests = g.firstID+uint64(len(g.pending)), out.Buffer()
	if g.lastRound > sent.round && g.readsWait() {
		m.Round, sent.round = g.lastRound, g.lastRound
	}
	if len(m.Requests) > 0 || m.Round != 0 {
		g.env.Send(successor.Node, actor.Adjudicator, m)
	}
}

// carryOver submits the pending requests of the former epoch to this one, where that can tell which have committed.
func (g *Gateway) carryOver(former *cluster.Epoch) {
	next := g.epoch.Number == former.Number+1
	carries := next && g.epoch.Inherits()
	for _, call := range g.pending {
		switch {
		case call == nil || call.coordinator.epoch != former.Number:
		case carries && call.carriable():
			call.coordinator, call.verdict, call.aheadUntil = coordinator{g.epoch.Number, call.Coordinator(g.owners)}, adjudicator.Verdict{}, 0
			adjudicator.Carry(g.streams[call.coordinator.log], &call.Request)
		case call.aheadUntil != 0 && !next:
			// The epoch in between may have had its copy.
			call.coordinator, call.verdict, call.aheadUntil = coordinator{epoch: former.Number + 1}, adjudicator.Verdict{}, 0
		}
	}
}

// isFinal reports whether a verdict is the last word on a request: the frontier has left the epochs in which it was
// submitted before, and has passed the cuts at which a copy would count.
func (g *Gateway) isFinal(call *submitCall) bool {
	return g.following == call.coordinator.epoch && (call.aheadUntil == 0 || g.reached > call.aheadUntil)
}

// releaseVerdicts settles the requests whose verdicts have become final. The frontier is at reached, in g.following.
func (g *Gateway) releaseVerdicts(reached clock.Timestamp) {
	g.reached = reached
	g.withheld = slices.DeleteFunc(g.withheld, func(id uint64) bool {
		call := g.find(id)
		if call == nil || call.verdict.Ruling == 0 {
			return true
		}
		if g.isFinal(call) {
			g.take(id).parker.Unpark()
			return true
		}
		return false
	})
}
