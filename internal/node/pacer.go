package node

import (
	"time"

	"tidewater/internal/nowait"
)

const (
	// A gateway with more requests than busyGateway in flight works in rounds of gatherFor.
	busyGateway = 100
	gatherFor   = 3 * time.Millisecond
	// stragglers is how long a round waits for the calls of the sessions that it has woken.
	stragglers = time.Millisecond
)

// pacer makes a busy gateway work in rounds. A round wakes the sessions whose clients have sent
// something since the last, waits for their first calls, and gives the core these with all others that
// have gathered. One wake-up thus serves many requests, and each hop to a store carries many reads.
//
// Its loop's lock guards it.
type pacer struct {
	poller   *nowait.Poller
	inFlight func() int

	gathered []mail
	// due is when the next step is, or 0 while the gateway is not busy and calls go straight to it.
	due time.Duration
	// began is when the last round began, and awaited how many calls it still waits for.
	began   time.Duration
	awaited int
}

// gather keeps a call, and reports whether the round is now complete.
func (p *pacer) gather(call mail) (complete bool) {
	p.gathered = append(p.gathered, call)
	if p.awaited == 0 {
		return false
	}
	if p.awaited > 1 {
		p.awaited--
		return false
	}
	p.due = p.began
	return true
}

// step does what is due, and appends to inbox the calls that have gathered long enough.
func (p *pacer) step(now time.Duration, inbox []mail) []mail {
	if now < p.due {
		return inbox
	}
	switch {
	case p.awaited > 0:
		p.awaited, p.due = 0, p.began+gatherFor
	case p.inFlight() <= busyGateway:
		p.poller.Listen()
		p.due = 0
	default:
		p.began, p.due = now, now+gatherFor
		if p.awaited = p.poller.Poll(); p.awaited > 0 {
			p.due = now + stragglers
			return inbox
		}
	}
	inbox = append(inbox, p.gathered...)
	clear(p.gathered)
	p.gathered = p.gathered[:0]
	return inbox
}
