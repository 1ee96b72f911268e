package admission

import (
	"math"
	"slices"

	"tidewater/internal/base/cluster"
)

const (
	// A class has surged if its rate has grown by leastSurgeGrowth times.
	leastSurgeGrowth = 1.5
	// Growth is counted from at least leastBaseline, below which a rate swings too much.
	leastBaseline = 10
	// A bystander's growth is under the square root of the culprit's, or if that has not surged, its transactions do under
	// 1/workRatio of the work.
	workRatio = 2
	// Bystanders are spared until the others are down to this share of the work.
	leastCulpritShare = 0.05
)

// traffic describes the class.
func (c *class) traffic() cluster.Traffic {
	return cluster.Traffic{Rate: float64(c.recent), Work: c.work(), Growth: max(float64(max(c.recent, c.crest)/max(c.usual, leastBaseline)), 1)}
}

// blame is how likely some traffic is to be the cause of an overload. A queue's mean wait goes with the rate of its jobs
// times the square of their length, so one costly transaction does more harm than the same work in cheap ones. And what has
// changed is a likelier cause than what the cluster has been serving all along.
func blame(t cluster.Traffic) float64 { return t.Rate * t.Work * t.Work * t.Growth * t.Growth }

func moreToBlame(a, b cluster.Traffic) cluster.Traffic {
	if blame(b) > blame(a) {
		return b
	}
	return a
}

// standsBy reports whether some traffic has no part in what a culprit does. An application's transactions surge together,
// and so are refused alike, which keeps their mix.
func standsBy(t, culprit cluster.Traffic) bool {
	cheap := workRatio*t.Work < culprit.Work
	switch {
	case culprit.Growth < leastSurgeGrowth:
		return cheap
	case t.Growth < leastSurgeGrowth && cheap:
		return true
	}
	return t.Growth < math.Sqrt(culprit.Growth) && t.Work < workRatio*culprit.Work
}

// A tier is some classes that are refused alike.
type tier struct {
	// worst is the one of them that is most to blame.
	worst cluster.Traffic
	// requests and offered are what comes in a second, and served is in rows.
	requests, offered, served float64
	admitted                  float64
}

// maxTiers bounds the work of a tick. The last takes all classes that are left.
const maxTiers = 4

// rank puts each class in a tier. The first has the culprit and those like it, the second the same among its bystanders, and so
// on. A node may have none of the traffic that causes an overload and see it all the same, so the first culprit may be one that
// another node is refusing, and its tier empty.
func rank(classes []*class, elsewhere cluster.Traffic) (tiers []tier) {
	left := slices.Clone(classes)
	for ; len(left) > 0; elsewhere = (cluster.Traffic{}) {
		var t tier
		for _, c := range left {
			t.worst = moreToBlame(t.worst, c.traffic())
		}
		culprit := moreToBlame(t.worst, elsewhere)
		left = slices.DeleteFunc(left, func(c *class) bool {
			if len(tiers) < maxTiers-1 && standsBy(c.traffic(), culprit) {
				return false
			}
			c.tier = len(tiers)
			t.requests, t.offered, t.served = t.requests+float64(c.arrivals), t.offered+float64(c.arrivals)*c.work(), t.served+float64(c.rowRate)
			return true
		})
		tiers = append(tiers, t)
	}
	return tiers
}

func total(tiers []tier) (sum tier) {
	for _, t := range tiers {
		sum.requests, sum.offered, sum.served = sum.requests+t.requests, sum.offered+t.offered, sum.served+t.served
	}
	return sum
}

// apportion sets the share of each tier's requests that is admitted, so that they add up to a share of all the work. It returns
// the traffic of which it would refuse more, if that could spare bystanders at any node.
//
// A cut takes a while to show, and the share swings meanwhile. So a tier is touched only when those before it really do next to nothing.
func apportion(tiers []tier, share float64) (culprit cluster.Traffic) {
	for i := range tiers {
		tiers[i].admitted = 1
	}
	if share >= 1 || len(tiers) == 0 || tiers[0].offered == 0 {
		return culprit
	}
	all := total(tiers)
	excess := (1 - share) * all.offered
	for i := range tiers {
		t := &tiers[i]
		// A few always get in, so that their cost stays known and none starves.
		least := min(t.offered, share*all.offered*leastCulpritShare/2)
		cut := min(excess, t.offered-least)
		t.admitted, excess = 1-cut/max(t.offered, 1), excess-cut
		if t.served >= leastCulpritShare*all.served {
			return t.worst
		}
	}
	return culprit
}
