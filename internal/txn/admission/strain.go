package admission

import (
	"time"

	"tidewater/internal/base/cluster"
)

// A long wait may be that of a slow link, a slow disk or a slow statement, and fewer requests in flight would not shorten it. So a
// window closes only under strain, which is work that waits for a core or a processor.
const (
	// A core's queue that never gets shorter than standingDelay is a standing one, and from longDelay a long one.
	standingDelay, longDelay = 10 * time.Millisecond, 35 * time.Millisecond
	// When processors are short, a request waits about shortOfProcessors at each of a dozen hops, and no one queue shows it.
	shortOfProcessors = 2 * time.Millisecond
	// A node that uses ownProcessors of them itself is short of them by its own load, and not by its host's.
	ownProcessors = 0.9
	// A node that handles fewer requests a second than leastLoad is not slow on their account.
	leastLoad = 500
	// A sample counts for at most longestDelay, so that a pause is soon forgotten.
	longestDelay = 75 * time.Millisecond
)

// A strain says how sure it is that the load is what makes requests wait.
type strain uint8

const (
	noStrain strain = iota
	// someStrain may also be that of a busy host, where fewer requests would wait as long.
	someStrain
	// A longQueue at some core, or for processors that the node keeps busy itself, shows that it has all the work that it can do.
	longQueue
)

func (g *gauges) strain(delayElsewhere time.Duration) strain {
	switch delay := max(g.delay(), delayElsewhere); {
	case delay >= longDelay, g.fillsProcessors():
		return longQueue
	case delay >= standingDelay || g.lacksProcessors():
		return someStrain
	}
	return noStrain
}

// Node is what a node has measured of itself since the last tick.
type Node struct {
	// Scheduling is a wait for a processor, and CoreDelay the least wait for the busiest core.
	Scheduling, CoreDelay time.Duration
	// Used is the share of its processors that the node has used itself.
	Used float64
	// Decided counts the requests that its adjudicator took, and Parked those that wait there now.
	Decided, Parked int64
	// Stalled says that its frontier has not moved.
	Stalled bool
}

// gauges smooths a node's measures.
type gauges struct {
	scheduling, used, coreDelay, load average
	// loadedFor is for how long it has had leastLoad.
	loadedFor time.Duration
}

func (g *gauges) observe(n Node, requests int64, interval time.Duration) {
	g.scheduling.add(float64(min(n.Scheduling, longestDelay)), interval, 400*time.Millisecond)
	g.coreDelay.add(float64(min(n.CoreDelay, longestDelay)), interval, 150*time.Millisecond)
	g.load.addRate(requests+n.Decided, interval, 400*time.Millisecond)
	g.used.add(n.Used, interval, 400*time.Millisecond)
	if g.loadedFor += interval; g.load < leastLoad {
		g.loadedFor = 0
	}
}

// delay returns the wait for this node's busiest core, if the load is to blame for it.
func (g *gauges) delay() time.Duration {
	if g.load < leastLoad {
		return 0
	}
	return time.Duration(g.coreDelay)
}

func (g *gauges) lacksProcessors() bool {
	return g.load >= leastLoad && time.Duration(g.scheduling) >= shortOfProcessors
}

// fillsProcessors is false during a start, whose work for new connections and plans no window would lessen.
func (g *gauges) fillsProcessors() bool {
	return g.lacksProcessors() && g.used >= ownProcessors && g.loadedFor >= warmUp
}

// surroundings sums up the nodes that this one's requests need: those of its own site, and the adjudicators.
type surroundings struct {
	// delay is the longest standing queue at a core. parked is of the adjudicators alone.
	delay  time.Duration
	parked int64
	// culprit is the worst that any other node keeps waiting.
	culprit cluster.Traffic
	// floor is what the links make a commit wait.
	floor time.Duration
}

func survey(view *cluster.View) (s surroundings) {
	self := view.Self()
	for i := range view.Peers {
		peer := &view.Peers[i]
		if !peer.Alive || peer == self {
			continue
		}
		if s.culprit = moreToBlame(s.culprit, peer.Status.Load.Culprit); peer.Site == self.Site {
			s.delay = max(s.delay, peer.Status.Load.Delay)
		} else if s.floor == 0 {
			s.floor = peer.RTT // The nearest come first.
		}
	}
	for i := range view.Epoch.Logs {
		if peer := view.Peer(view.Epoch.Logs[i].Adjudicator().Node); peer.Alive {
			s.floor, s.delay, s.parked = max(s.floor, peer.RTT), max(s.delay, peer.Status.Load.Delay), s.parked+peer.Status.Load.Parked
		}
	}
	return s
}
