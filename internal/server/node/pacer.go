package node

import (
	"time"

	"tidewater/internal/txn"
)

const (
	// A gateway with more requests than busyGateway in flight works in rounds.
	busyGateway = 100
	// But the clients' loops have rounds of their own. So sessions must also make a call in each round on average, over roundsCounted.
	roundsCounted = 25
)

// poller is what a pacer needs of a nowait.Poller.
type poller interface {
	Poll() (woken int)
	Listen()
}

// pacer makes a busy gateway work in rounds, so that one wake-up serves many requests, and each hop to a store carries many reads.
// A round gives the core the calls that sessions have made since the last, and wakes those whose clients have sent something.
//
// Its loop's lock guards it.
type pacer struct {
	poller   poller
	inFlight func() int

	gathered []mail
	// due is when the next round is, or 0 while the gateway is not busy. Calls then go straight to it.
	due time.Duration
	// calls are those of sessions since countedFrom, and callsBefore those of the span before.
	calls, callsBefore int
	countedFrom        time.Duration
}

// gather keeps a call for the next round, and reports false if there are no rounds.
func (p *pacer) gather(call mail) bool {
	if p.calls++; p.due != 0 {
		p.gathered = append(p.gathered, call)
	}
	return p.due != 0
}

// step makes a round if one is due, and appends its calls to inbox.
func (p *pacer) step(now time.Duration, inbox []mail) []mail {
	if now < p.due {
		return inbox
	}
	if now >= p.countedFrom+roundsCounted*txn.Round {
		p.calls, p.callsBefore, p.countedFrom = 0, p.calls, now
	}
	if p.inFlight() > busyGateway && max(p.calls, p.callsBefore) >= roundsCounted {
		p.poller.Poll()
		p.due = now + txn.Round
	} else {
		p.poller.Listen()
		p.due = 0
	}
	inbox = append(inbox, p.gathered...)
	clear(p.gathered)
	p.gathered = p.gathered[:0]
	return inbox
}
