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
	// Bystanders are spared as long as the others still do this share of the work.
	leastCulpritShare = 0.1
)

// suspicion is what points to a class as the cause of an overload.
type suspicion struct {
	// baseline is its rate before any overload, and growth how far it has since risen above that.
	baseline  average
	growth    float64
	bystander bool
}

// followGrowth keeps the baseline and the highest growth while there is trouble, so that its cause stays known.
func (c *class) followGrowth(trouble bool, interval time.Duration) {
	span := 3 * time.Second
	if trouble {
		span = 5 * time.Minute
	}
	c.baseline.add(float64(c.arrivals), interval, span)
	growth := min(float64(c.arrivals/max(c.baseline, leastOffered)), mostGrowth)
	c.growth = max(growth, c.growth*(1-float64(interval)/float64(span)))
}

// weight is how much one request of the class is to blame for an overload. A queue's mean wait goes with the square of its
// jobs' length, so one costly transaction does more harm than the same work in cheap ones. And what has changed is a
// likelier cause than what the cluster has been serving all along.
func (c *class) weight() float64 { return math.Pow(c.work()*max(c.growth, 1), 2) }

func (c *class) blame() float64 { return float64(c.arrivals) * c.weight() }

// markBystanders finds the classes that are hardly to blame. It reports whether there are enough of them to matter, and
// whether refusing the others could still help them.
func markBystanders(classes []*class) (present, spared bool) {
	if len(classes) == 0 {
		return false, false
	}
	worst := slices.MaxFunc(classes, byBlame).weight()
	var rate, work, culpritsWork average
	for _, c := range classes {
		work += c.rowRate
		if c.bystander = bystanderRatio*c.weight() < worst; c.bystander {
			rate += c.arrivals
		} else {
			culpritsWork += c.rowRate
		}
	}
	return rate >= leastOffered, culpritsWork >= leastCulpritShare*work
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
