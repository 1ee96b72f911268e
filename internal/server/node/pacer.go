package node

import (
	"slices"
	"time"

	"tidewater/internal/txn"
)

const (
	// A gateway with more requests than busyGateway in flight works in rounds.
	busyGateway = 100
	// stragglers is how long a round waits for the calls of the sessions that it has woken.
	stragglers = time.Millisecond
	// A request that needs the stores takes two short rounds: its reads leave in one, and it is submitted
	// in the next. If the stores answer within quickReads, one long round does both, and is no slower.
	shortRound, longRound = 3 * time.Millisecond, 6 * time.Millisecond
	quickReads            = 2500 * time.Microsecond
)

// poller is what a pacer needs of a nowait.Poller.
type poller interface {
	Poll() (woken int)
	Listen()
}

// pacer makes a busy gateway work in rounds, so that one wake-up serves many requests, and each hop to a
// store carries many reads. A round wakes the sessions whose clients have sent something since the last,
// gives the core their first calls together, and then those that the reads among them have led to.
//
// Its loop's lock guards it.
type pacer struct {
	poller   poller
	inFlight func() int
	stepOf   func(call any) txn.Step

	gathered []mail
	phase    phase
	// due is when the phase ends at the latest, and awaited how many more calls end it sooner.
	began, due time.Duration
	awaited    int
	// quick says that the last round's reads took less than quickReads.
	quick bool
}

type phase uint8

const (
	// While the gateway is not busy, calls go straight to it.
	unpaced phase = iota
	// A round is waking while it awaits the sessions' first calls, reading while it awaits those that
	// the reads lead to, and resting until the next is due.
	waking
	reading
	resting
)

// gather keeps a call, and reports whether that ends the phase.
func (p *pacer) gather(call mail) bool {
	p.gathered = append(p.gathered, call)
	if p.awaited == 0 || p.phase == reading && p.stepOf(call.message).After < p.began {
		return false
	}
	p.awaited--
	return p.awaited == 0
}

// step does what is due, and appends to inbox the calls that have gathered long enough.
func (p *pacer) step(now time.Duration, inbox []mail) []mail {
	complete := p.awaited == 0 && (p.phase == waking || p.phase == reading)
	switch {
	case now < p.due && !complete:
		return inbox
	case p.phase == waking:
		return p.read(inbox)
	case complete:
		p.rest(now < p.began+quickReads)
		return p.release(inbox)
	case p.inFlight() <= busyGateway:
		p.poller.Listen()
		p.phase, p.due, p.awaited = unpaced, 0, 0
		return p.release(inbox)
	}
	p.quick = p.quick && p.phase == resting
	p.phase, p.began, p.due, p.awaited = waking, now, now+stragglers, p.poller.Poll()
	if p.awaited == 0 {
		return p.read(inbox)
	}
	return inbox
}

// read releases the round's reads. If they are likely to be quick, the other calls wait for those that
// they will lead to, and all go to the adjudicator in one message.
func (p *pacer) read(inbox []mail) []mail {
	p.phase, p.due, p.awaited = reading, p.began+shortRound, 0
	for _, call := range p.gathered {
		if p.stepOf(call.message).Leads {
			p.awaited++
		}
	}
	if p.awaited == 0 {
		p.rest(false)
	}
	if !p.quick {
		return p.release(inbox)
	}
	p.gathered = slices.DeleteFunc(p.gathered, func(call mail) bool {
		read := p.stepOf(call.message).Read
		if read {
			inbox = append(inbox, call)
		}
		return read
	})
	return inbox
}

func (p *pacer) rest(quick bool) {
	p.phase, p.due, p.quick = resting, p.began+shortRound, quick
	if quick {
		p.due = p.began + longRound
	}
}

func (p *pacer) release(inbox []mail) []mail {
	inbox = append(inbox, p.gathered...)
	clear(p.gathered)
	p.gathered = p.gathered[:0]
	return inbox
}
