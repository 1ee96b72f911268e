package drill

import "time"

// The limits on what a fault of one machine may do to all clients, its own among them.
const (
	everyoneLongest, everyoneAgain = time.Second, 5 * time.Second
	// As many requests may be late as come in lateTraffic.
	lateTraffic = 250 * time.Millisecond
)

// Everyone is what all clients felt in a part.
type Everyone struct {
	// Late counts the requests that waited for longer than a gate can, or failed.
	Late    int           `json:"late"`
	Failed  int           `json:"failed"`
	Longest time.Duration `json:"longest_ns"`
	// Again is as in Part.
	Again time.Duration `json:"again_ns"`
}

func (e *Everyone) count(wait time.Duration, succeeded bool) {
	if e.Longest = max(e.Longest, wait); wait > gate {
		e.Late++
	}
	if !succeeded {
		e.Failed++
	}
}

// misses returns the limits that were passed, under a load of rate requests a second.
func (e *Everyone) misses(rate float64) (missed []string) {
	if e.Failed > 0 {
		missed = append(missed, "all: failed")
	}
	if e.Longest > everyoneLongest {
		missed = append(missed, "all: longest")
	}
	if float64(e.Late) > rate*lateTraffic.Seconds() {
		missed = append(missed, "all: late")
	}
	if e.Again > everyoneAgain {
		missed = append(missed, "all: on target again")
	}
	return missed
}
