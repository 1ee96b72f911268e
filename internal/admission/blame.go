package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A class's growth counts up to mostGrowth, and from a baseline of at least leastOffered.
	mostGrowth = 32
	// A bystander's requests each weigh under 1/bystanderRatio of those of the class that is most to blame.
	bystanderRatio = 10
)

// weight is how much one request of the class is to blame for an overload. A queue's mean wait goes with the square of its
// jobs' length, so one costly transaction does more harm than the same work in cheap ones. And what has changed is a
// likelier cause than what the cluster has been serving all along.
func (c *class) weight() float64 {
	growth := min(max(float64(c.arrivals/max(c.baseline, leastOffered)), 1), mostGrowth)
	return math.Pow(c.work()*growth, 2)
}

func (c *class) blame() float64 { return float64(c.arrivals) * c.weight() }

// followBaseline moves the baseline, but so slowly under overload that the cause stays known.
func (c *class) followBaseline(overloaded bool, interval time.Duration) {
	span := 10 * time.Second
	if overloaded {
		span = 5 * time.Minute
	}
	c.baseline.add(float64(c.arrivals), interval, span)
}

// hasBystanders reports whether a good part of the traffic is hardly to blame, beside the class that is most.
func hasBystanders(classes []*class) bool {
	if len(classes) == 0 {
		return false
	}
	worst := slices.MaxFunc(classes, byBlame).weight()
	var rate average
	for _, c := range classes {
		if bystanderRatio*c.weight() < worst {
			rate += c.arrivals
		}
	}
	return rate >= leastOffered
}

func byBlame(a, b *class) int { return cmp.Compare(a.blame(), b.blame()) }

// apportion returns the limit on each class's blame with which they add up to a share of the work that they offer. A class
// below the limit is not refused at all. It reorders classes.
func apportion(classes []*class, share float64) (limit float64) {
	slices.SortStableFunc(classes, byBlame)
	var left, workPerBlame float64
	for _, c := range classes {
		left += share * float64(c.arrivals) * c.work()
		workPerBlame += c.work() / c.weight()
	}
	for _, c := range classes {
		if limit = left / workPerBlame; limit < c.blame() {
			return limit
		}
		left -= float64(c.arrivals) * c.work()
		workPerBlame -= c.work() / c.weight()
	}
	return math.Inf(1)
}
