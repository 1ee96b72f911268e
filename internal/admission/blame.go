package admission

import (
	"math"

	"tidewater/internal/cluster"
)

const (
	// A class has surged if its rate has grown by leastSurgeGrowth times.
	leastSurgeGrowth = 1.5
	// Growth is counted from at least leastBaseline, below which a rate swings too much.
	leastBaseline = 10
	// A bystander's growth is under the cube root of the culprit's, or if that has not surged, its transactions do under
	// 1/workRatio of the work.
	workRatio = 2
	// Bystanders are spared until the others are down to this share of the work.
	leastCulpritShare = 0.05
)

// traffic describes the class.
func (c *class) traffic() cluster.Traffic {
	return cluster.Traffic{Rate: float64(c.recent), Work: c.work(), Growth: max(float64(c.recent/max(c.usual, leastBaseline)), 1)}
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
	if culprit.Growth < leastSurgeGrowth {
		return workRatio*t.Work < culprit.Work
	}
	return t.Growth < math.Cbrt(culprit.Growth) && t.Work < workRatio*culprit.Work
}

// A split divides a node's traffic into bystanders and culprits.
type split struct {
	// worst is the node's own class that is most to blame.
	worst cluster.Traffic
	// bystanders counts requests a second. The others are the offered work.
	bystanders, bystandersWork, culpritsWork float64
	// spared says that refusing culprits can still help.
	spared bool
}

// splitClasses marks the bystanders. A node may have none of the traffic that causes an overload and see it all the same, so
// the culprit may be one that another node is refusing.
func splitClasses(classes []*class, elsewhere cluster.Traffic) (s split) {
	for _, c := range classes {
		s.worst = moreToBlame(s.worst, c.traffic())
	}
	culprit := moreToBlame(s.worst, elsewhere)
	var served, servedToCulprits average
	for _, c := range classes {
		served += c.rowRate
		offered := float64(c.arrivals) * c.work()
		if c.bystander = standsBy(c.traffic(), culprit); c.bystander {
			s.bystanders, s.bystandersWork = s.bystanders+float64(c.arrivals), s.bystandersWork+offered
		} else {
			s.culpritsWork, servedToCulprits = s.culpritsWork+offered, servedToCulprits+c.rowRate
		}
	}
	s.spared = servedToCulprits >= leastCulpritShare*served || s.culpritsWork == 0
	return s
}

// apportion returns the shares of bystanders' and culprits' requests that add up to a share of all the work.
func (s split) apportion(share float64) (bystanders, culprits float64) {
	if share >= 1 {
		return 1, 1
	}
	allowed := share * (s.bystandersWork + s.culpritsWork)
	// A few culprits always get in, so that their cost stays known and none starves.
	forCulprits := max(allowed-s.bystandersWork, allowed*leastCulpritShare/2)
	bystanders, culprits = 1, min(forCulprits/max(s.culpritsWork, 1), 1)
	if !s.spared {
		bystanders = min((allowed-forCulprits)/max(s.bystandersWork, 1), 1)
	}
	return bystanders, culprits
}
