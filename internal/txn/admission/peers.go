package admission

import (
	"time"

	"tidewater/internal/base/cluster"
)

// peerLoad sums up the nodes that this one's requests need: those of its own site, and the adjudicators.
type peerLoad struct {
	// share is what they have the time for.
	share float64
	// delay is the longest standing queue at a core. parked is of the adjudicators alone.
	delay  time.Duration
	parked int64
	// culprit is the worst that any other node is refusing.
	culprit cluster.Traffic
	// floor is what the links make a commit wait.
	floor time.Duration
}

func survey(view *cluster.View) (p peerLoad) {
	self := view.Self()
	var mostAnywhere, mostNeeded uint16
	need := func(peer *cluster.Peer) {
		mostNeeded, p.delay = max(mostNeeded, peer.Status.Load.Refusing), max(p.delay, peer.Status.Load.Delay)
	}
	for i := range view.Peers {
		peer := &view.Peers[i]
		if !peer.Alive {
			continue
		}
		mostAnywhere = max(mostAnywhere, peer.Status.Load.Refusing)
		if peer != self {
			p.culprit = moreToBlame(p.culprit, peer.Status.Load.Culprit)
		}
		if peer.Site == self.Site {
			need(peer)
		} else if p.floor == 0 {
			p.floor = peer.RTT // The nearest come first.
		}
	}
	for i := range view.Epoch.Logs {
		if peer := view.Peer(view.Epoch.Logs[i].Adjudicator().Node); peer.Alive {
			need(peer)
			p.floor, p.parked = max(p.floor, peer.RTT), p.parked+peer.Status.Load.Parked
		}
	}
	// Every site stores what any site commits, so those that are short of time refuse alike. The square lets a site be
	// drawn into another's shortage only as far as it has one of its own.
	least, needed := 1-float64(mostAnywhere)/thousand, 1-float64(mostNeeded)/thousand
	p.share = max(least, needed*needed)
	return p
}
