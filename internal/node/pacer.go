package node

import (
	"time"
"os"
"cmp"

	"tidewater/internal/nowait"
)

const (
	// A gateway with more requests than busyGateway in flight works in rounds of gatherFor.
	busyGateway = 100
	// stragglers is how long a round waits for the calls of the sessions that it has woken.
	stragglers = time.Millisecond
)

var gatherFor, second = envd("R", "3ms"), envd("B", "1ms")
var chases = int(envd("N", "0ns"))
var coalesce = true
func envd(n, d string) time.Duration { v, _ := time.ParseDuration(cmp.Or(os.Getenv(n), d)); return v }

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
left int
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
	case p.left > 0:
		p.due = p.began+gatherFor
		p.left--
	case p.inFlight() <= busyGateway:
		p.poller.Listen()
		p.due = 0
	default:
		p.began, p.due, p.left = now, now+gatherFor, chases
		if p.awaited = p.poller.Poll(); p.awaited > 0 {
			p.due = now + stragglers
			return inbox
		}
	}
	if p.left > 0 {
		p.due = now+second
	}
	inbox = append(inbox, p.gathered...)
	clear(p.gathered)
	p.gathered = p.gathered[:0]
	return inbox
}
