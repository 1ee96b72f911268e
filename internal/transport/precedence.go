package transport

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/transport/datagram"
)

// A stream that can wait slows down when its own packets queue. But a router that shares a link fairly among
// machines gives each a queue of its own, and a copy would then take half while commits wait. So nodes also tell
// their site how long their commits queue, and above crowdedAt all that can wait gives way.
const crowdedAt = 25 * time.Millisecond

// A fair router starves no machine that sends under leastStarved bytes a second, unless every copy meets a queue of its own too.
// What delays so light a stream is a stall of its machine.
const leastStarved = 32 << 10

// canWait reports whether no commit depends on what is sent to a peer in that class. A node that is
// catching up can wait too, while its site has a voter that is not.
func canWait(view *cluster.View, peer cluster.NodeID, class Class) bool {
	if class != Normal {
		return class == Pages || class == Bulk
	}
	to := view.Peer(peer)
	if to.Status.Ready || len(view.Epoch.Logs) == 0 {
		return false
	}
	return slices.ContainsFunc(view.Epoch.Logs[0].Voters, func(voter cluster.Process) bool {
		other := view.Peer(voter.Node)
		return other.Site == to.Site && other.Alive && other.Status.Ready
	})
}

// pressureBySite returns how this site's commits are faring on their way to each other site.
func pressureBySite(view *cluster.View) map[cluster.Site]datagram.Pressure {
	sites, siteOf := view.Epoch.Sites(), view.Epoch.SitesByNode()
	// lead is by how many the full links outnumber the others. One slow machine must not slow its whole site.
	sums, lead := make([]datagram.Pressure, len(sites)), make([]int, len(sites))
	for _, peer := range view.Peers {
		if peer.Site != view.Self().Site || !peer.Alive {
			continue
		}
		for i := range peer.Status.Links {
			link := &peer.Status.Links[i]
			if link.Delivery == (cluster.Delivery{}) || link.Sparse && link.CommitRate == 0 && !link.Full {
				continue // It sends too little to find a link full.
			}
			site := slices.Index(sites, siteOf[link.Node])
			if site < 0 {
				continue
			}
			sum := &sums[site]
			if link.CommitRate >= leastStarved {
				sum.Queueing, sum.Slowed = sum.Queueing || link.Queue > crowdedAt, sum.Slowed || link.Narrow
			}
			sum.Rate += link.CommitRate
			if link.Full {
				lead[site]++
			} else {
				lead[site]--
			}
			sum.Full = lead[site] > 0
		}
	}
	bySite := map[cluster.Site]datagram.Pressure{}
	for i, site := range sites {
		sums[i].Queueing = sums[i].Queueing || sums[i].Full // Commits may have been cut to less than leastStarved.
		bySite[site] = sums[i]
	}
	return bySite
}
