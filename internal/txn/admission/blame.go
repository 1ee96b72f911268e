package admission

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

const (
	// A class is used to a rate after a few times baselineSpan, and has one once it has been served in time for settling.
	baselineSpan, settling = 1500 * time.Millisecond, time.Second
	// A class has surged if its rate has grown by leastSurgeGrowth times. An application's own classes drift apart by less under overload.
	leastSurgeGrowth = 2
	// A surge's crest is forgotten once it is served at under leastUsual of its usual rate.
	leastUsual = 0.7
	// Growth is counted from at least leastBaseline, below which a rate swings too much.
	leastBaseline = 10
	// A bystander's growth is under half of the culprit's and under its square root, or if that has not surged, its transactions do under
	// 1/workRatio of the work.
	workRatio = 2
	// Nobody gives way to fewer than leastBystanders a second, and less work than leastHarm a second gives way to nobody.
	leastBystanders, leastHarm = 40, 100
	// Bystanders are spared until the culprit is down to this share of the work.
	leastCulpritShare = 0.1
	// A class that begins beside settled traffic has the narrow window until its first answers tell its cost, or for probation.
	probation = 250 * time.Millisecond
)

// A baseline is how a class behaved before the present trouble, if there is any.
type baseline struct {
	arrears
	// served is for how long it has been served in time.
	served time.Duration
	// founder says that it has yet to settle, and has found no other traffic that had. So it has grown no more than any other.
	founder bool
	// crest is its highest rate while it is kept waiting in the narrow window. A surge seems to ebb once its clients' connections are all waiting.
	crest average
}

// counts reports whether there is enough of it for others to give way to. Logins and the preparing of statements come in a burst
// just before an application's first transactions, which are no surge beside them.
func (c *class) counts() bool {
	return c.id.Statement != noStatement && min(c.arrivals, c.recent) >= leastBystanders && c.throughput > 0
}

func (c *class) isSettled() bool {
	return c.served >= settling && c.counts() && c.traffic().Growth < leastSurgeGrowth
}

func (c *class) isOnProbation() bool { return !c.founder && c.throughput == 0 && c.age < probation }

// followBaseline keeps the baseline nearly still while the class is behind, so that a surge stays known for one.
func (c *class) followBaseline(behind bool, interval time.Duration) {
	span := 5 * time.Minute
	if behind && c.owed > 0 {
		return // Its arrears are counted by this rate.
	}
	if !behind {
		span, c.served = baselineSpan, c.served+interval
	}
	if c.usual.add(float64(c.arrivals), interval, span); c.founder {
		c.usual, c.founder = c.arrivals, c.served < settling
	}
}

// traffic describes the class as a suspect, for which a rise counts at once.
func (c *class) traffic() cluster.Traffic { return c.trafficAt(max(c.recent, c.arrivals)) }

// witness describes the class as a bystander, which a swing of chance must not hide. But only one that was there before can show that
// another has surged. When a node's clients come back, all classes rise together, and each would seem to outgrow the smaller ones.
func (c *class) witness() cluster.Traffic {
	t := c.traffic()
	switch {
	case c.founder || c.usual < leastBystanders:
		t.Growth = math.Inf(1)
	case t.Growth < leastSurgeGrowth:
		t = c.trafficAt(c.recent)
	}
	return t
}

func (c *class) trafficAt(rate average) cluster.Traffic {
	t := cluster.Traffic{Rate: float64(rate), Work: c.work(), Growth: 1}
	if !c.founder {
		t.Growth = max(float64(max(rate, c.crest)/max(c.usual, leastBaseline)), 1)
	}
	return t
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
// and so stand in one line, which keeps their mix.
func standsBy(t, culprit cluster.Traffic) bool {
	cheap := workRatio*t.Work < culprit.Work
	switch {
	case culprit.Growth < leastSurgeGrowth:
		return cheap
	case leastSurgeGrowth*t.Growth <= culprit.Growth && t.Growth < leastSurgeGrowth && cheap:
		return true
	}
	return t.Growth < min(math.Sqrt(culprit.Growth), culprit.Growth/leastSurgeGrowth) && t.Work < workRatio*culprit.Work
}

// sortClasses gives each class its window, which is the narrow one if others stand by it.
func (g *Gate) sortClasses() {
	var others []cluster.Traffic
	for _, c := range g.classes {
		if c.counts() {
			others = append(others, c.witness())
		}
	}
	g.ordinary.members, g.narrow.members = members{}, members{}
	for _, c := range g.classes {
		c.founder = c.founder || !g.settled && c.served < settling && c.age < settling
		t, stays := c.traffic(), c.window == &g.narrow && c.isHeld()
		// A backlog that is being worked off is no surge.
		suspect := stays || t.Rate*t.Work >= leastHarm && !c.isOwed()
		window := &g.ordinary
		if c.crest = max(c.crest, c.arrivals); !stays || c.throughput < leastUsual*c.usual {
			c.crest = 0
		}
		if c.isOnProbation() || suspect && slices.ContainsFunc(others, func(other cluster.Traffic) bool { return standsBy(other, t) }) {
			window = &g.narrow
		}
		if c.window != window {
			c.window, c.inWindow = window, 0
		}
		c.window.add(c)
	}
}

// worst returns the traffic that is most to blame, of some classes.
func (g *Gate) worst(among func(*class) bool) (t cluster.Traffic) {
	for _, c := range g.classes {
		if among(c) {
			t = moreToBlame(t, c.traffic())
		}
	}
	return t
}
