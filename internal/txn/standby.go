package txn

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// When one lone adjudicator succeeds another, the gateway carries its pending requests over, and the new one
// tells which of them have committed already. But news of that takes half a round trip to get here, and the
// requests as long to get back. So as soon as the log falls silent, they are sent ahead to the standby.
//
// A request that may still commit in one place must not be given up on the word of another [R6]. So a verdict
// waits until every other copy of its request is known to be void.

const (
	// The log counts as silent after leastSilence, or after three times the usual gap between its entries.
	leastSilence = 20 * time.Millisecond
	longestGap   = 100 * time.Millisecond
	// After awayAfter, the standby would have taken over. So the whole site may be lost.
	awayAfter = 200 * time.Millisecond
	// A copy counts if the cut is no more than aheadFor above the frontier at which the log fell silent.
	// In a planned move, the old adjudicator goes on for about a round trip after the new home has stopped voting.
	aheadFor = 90 * time.Millisecond
	// Larger requests wait for the cut.
	maxCarried = 64 << 10
	// A message has aheadAtOnce at most, so that the heir can take the oldest of all gateways first.
	aheadAtOnce = 128
)

// hedging is the part of the gateway's core that sends requests ahead.
type hedging struct {
	// advanced is when the frontier last moved, and pace the usual time between that.
	advanced, pace         time.Duration
	toStandby, toElsewhere sentAhead
	// moving is the last epoch that was said to be ending, which is believed until movingUntil.
	moving      cluster.EpochNumber
	movingUntil time.Duration
	// withheld are the pending requests that have a verdict.
	withheld []uint64
	// reached is the frontier of which the core has had all outcomes.
	reached clock.Timestamp
}

// sentAhead says how much an heir has been sent in this silence: the requests before one, and the rounds up to one.
type sentAhead struct{ request, round uint64 }

// carriable reports whether another adjudicator could decide the request as it is. One that has to do with
// reservations must wait until those have been reasserted.
func (call *submitCall) carriable() bool {
	return call.sent && !call.Reserved && !call.atHome && call.size <= maxCarried
}

// notePace records that the frontier has moved.
func (g *Gateway) notePace(now time.Duration) {
	g.pace += (min(now-g.advanced, longestGap) - g.pace) / 8
	if g.advanced = now; !g.isMoving(now) {
		g.toStandby, g.toElsewhere = sentAhead{}, sentAhead{}
	}
}

// hearOfMove has the log count as silent for a while, although its last entries are still coming.
func (g *Gateway) hearOfMove(m *adjudicator.Moving) {
	if m.Epoch == g.epoch.Number {
		g.moving, g.movingUntil = m.Epoch, g.env.Now()+awayAfter
	}
}

func (g *Gateway) isMoving(now time.Duration) bool {
	return g.moving == g.epoch.Number && now < g.movingUntil
}

// hedge sends requests ahead if the log is silent, and returns how long it is until that could be so.
func (g *Gateway) hedge(now time.Duration) time.Duration {
	if wait := g.advanced + max(leastSilence, 3*g.pace) - now; wait > 0 && !g.isMoving(now) {
		return wait
	}
	standby, elsewhere := g.epoch.Heirs()
	g.sendAhead(standby, &g.toStandby)
	if now > g.advanced+awayAfter && elsewhere != standby {
		g.sendAhead(elsewhere, &g.toElsewhere)
	}
	return sweepEvery
}

// sendAhead sends an heir what it has yet to get.
func (g *Gateway) sendAhead(heir cluster.Process, sent *sentAhead) {
	if heir.Node == "" || g.following != g.epoch.Number {
		return
	}
	var calls []*submitCall
	for _, call := range g.pending[max(sent.request, g.firstID)-g.firstID:] {
		if call != nil && call.carriable() && call.coordinator.epoch == g.epoch.Number && call.verdict.Ruling == 0 {
			calls = append(calls, call)
		}
	}
	var round uint64
	if sent.request = g.firstID + uint64(len(g.pending)); g.lastRound > sent.round && g.readsWait() {
		round, sent.round = g.lastRound, g.lastRound
	}
	for ; len(calls) > 0 || round != 0; round = 0 {
		count := min(len(calls), aheadAtOnce)
		g.env.Send(heir.Node, actor.Adjudicator, g.copyAhead(calls[:count], round))
		calls = calls[count:]
	}
}

// copyAhead returns the message for some requests, and notes in each that it has a copy.
func (g *Gateway) copyAhead(pending []*submitCall, round uint64) *adjudicator.Ahead {
	m := &adjudicator.Ahead{Epoch: g.epoch.Number, Until: g.frontier().Add(aheadFor), Format: g.epoch.ActiveFormat(), Round: round}
	if m.Format >= wire.Format12 {
		m.AnswerKey = g.answers.key
	}
	out := m.Format.Encoder(nil)
	calls, encoder := out, adjudicator.CallEncoder{}
	for _, call := range pending {
		if call.isCall() {
			call.appendCall(&encoder, &calls, true)
		} else {
			call.Request.Fields(&out)
		}
		// The frontier has stood still, and further back at some sites than at others. All of their requests would otherwise go first.
		call.aheadUntil, m.Sent = m.Until, cmp.Or(m.Sent, call.Checked.Add(max(call.submitted-g.advanced, 0)))
	}
	m.Requests, m.Calls = out.Buffer(), calls.Buffer()
	return m
}

// carryOver submits the pending requests of the former epoch to this one, where that can tell which have committed.
func (g *Gateway) carryOver(former *cluster.Epoch) {
	heir := g.epoch.Logs[0].Adjudicator()
	next := g.epoch.Number == former.Number+1
	carries := next && g.epoch.Succeeds(heir) && slices.Contains(g.epoch.Past[len(g.epoch.Past)-1].Holders[0], heir.Node)
	for _, call := range g.pending {
		switch {
		case call == nil || call.coordinator.epoch != former.Number:
		case next && g.epoch.Succeeds(heir) && (call.aheadUntil != 0 || carries && call.carriable()):
			call.coordinator, call.verdict, call.aheadUntil = coordinator{epoch: g.epoch.Number}, adjudicator.Verdict{}, 0
			g.carry(call)
		case call.aheadUntil != 0 && !next:
			// The epoch in between may have had its copy.
			call.coordinator, call.verdict, call.aheadUntil = coordinator{epoch: former.Number + 1}, adjudicator.Verdict{}, 0
		}
	}
}

func (g *Gateway) carry(call *submitCall) {
	if stream := g.streamForRequests(0); call.isCall() {
		call.appendCall(&g.calls, &stream.Out, true)
	} else {
		adjudicator.Carry(stream, &call.Request)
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
