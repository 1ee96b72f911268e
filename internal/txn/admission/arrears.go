package admission

import "time"

// arrears estimates the requests that a stall has left unanswered. Once a pool's connections are all in use, the rest
// of its backlog waits at the client, where no node sees it. That part is inferred from the rate before the stall.
type arrears struct {
	// usual is the requests a second of the last Normal time.
	usual average
	// unsent is by how many requests clients have since fallen short of that. waiting have been sent.
	unsent  float64
	waiting average
	// marked is an earlier size.
	marked float64
}

func (a *arrears) observe(s sample, state State) {
	a.waiting.add(s.waiting, s.interval, 400*time.Millisecond)
	switch {
	case state == Shedding:
	case state == Normal && !s.Stalled:
		a.usual.addRate(s.requests, s.interval, 2*time.Second)
		a.unsent = 0
	default:
		a.unsent += float64(a.usual)*s.interval.Seconds() - s.requests
	}
}

func (a *arrears) size() float64 { return max(a.unsent, 0) + float64(a.waiting) }
func (a *arrears) mark()         { a.marked = a.size() }

// haveShrunk is asked a drainPeriod after mark.
func (a *arrears) haveShrunk() bool {
	return a.size() < a.marked-leastDrain*float64(a.usual)*drainPeriod.Seconds()
}
