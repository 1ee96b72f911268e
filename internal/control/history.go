package control

import (
	"cmp"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// A revision says which ended epochs the cluster remembers, and who holds their logs. Every node
// removes the logs of an epoch that is forgotten, so no fact about the proposer's own disk may decide that.

// maxPast bounds the epochs that are remembered for a store that is behind, which can copy its rows instead.
// It does not bound those that are promised to readers.
const maxPast = 1000

// remembered returns the ended epochs that are still needed, and the last in any case.
func (c *common) remembered(epochs []cluster.Past, view *cluster.View) []cluster.Past {
	flushed, replayed := view.Flushed(), cluster.Never
	if slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Status.Room.Free > 0 }) {
		pieces := cmp.Or(clock.Timestamp(c.board.StagedAfter.Load()), cluster.Never)
		replayed = min(view.NeededAfter(0), pieces)
	}
	for ; len(epochs) > 1; epochs = epochs[1:] {
		// A large commit's pieces are in its own epoch, so a reader that has passed the cut needs none from before.
		cut := epochs[0].Cut
		if cut > flushed || !c.board.Expired(cut-1) {
			break
		}
		if cut > replayed && len(epochs) <= maxPast {
			break
		}
	}
	return epochs
}

// placeHistory gives each ended log a holder in each site that has none, or whose holder leaves. A site has none if it was
// away for the whole epoch. It returns a new list and one of the new holders, or else the same list and "".
func placeHistory(view *cluster.View, members []cluster.Member, epochs []cluster.Past) (_ []cluster.Past, heir cluster.NodeID) {
	next := cluster.Epoch{Members: members}
	for _, site := range next.Sites() {
		fit := stayingMates(view, members, &cluster.Member{Site: site})
		for e := 0; e < len(epochs) && len(fit) > 0; e++ {
			for log, holders := range epochs[e].Holders {
				if !needsHolder(&next, site, holders, fit) {
					continue
				}
				if heir == "" {
					epochs = slices.Clone(epochs)
				}
				heir, epochs[e].Holders = fit[0], slices.Clone(epochs[e].Holders)
				epochs[e].Holders[log] = append(slices.Clip(holders), heir)
			}
		}
	}
	return epochs, heir
}

// needsHolder reports whether one of a site's fit members is to join a log's holders. One that is only away is not replaced.
func needsHolder(next *cluster.Epoch, site cluster.Site, holders, fit []cluster.NodeID) bool {
	if slices.ContainsFunc(fit, func(id cluster.NodeID) bool { return slices.Contains(holders, id) }) {
		return false
	}
	own := slices.DeleteFunc(slices.Clone(holders), func(id cluster.NodeID) bool { return next.SiteOf(id) != site })
	return len(own) == 0 || slices.ContainsFunc(own, next.IsLeaving)
}

// SiteLacksHistory reports whether a node is fetching logs, of which no other holder in its site may have all.
func SiteLacksHistory(view *cluster.View, id cluster.NodeID) bool {
	lacks := func(peer *cluster.Peer) bool { return peer.Status.History == cluster.HistoryLacking }
	node := view.Peer(id)
	return lacks(node) && !handedOn(view.Epoch, id, func(other cluster.NodeID) bool {
		peer := view.Peer(other)
		return peer.Alive && peer.Site == node.Site && !lacks(peer)
	})
}

func anotherSiteLacksHistory(view *cluster.View) bool {
	return slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool {
		return p.Alive && p.Site != view.Self().Site && SiteLacksHistory(view, p.Node)
	})
}

// handedOn reports whether each log that a node holds has a holder of which has is true.
func handedOn(epoch *cluster.Epoch, id cluster.NodeID, has func(cluster.NodeID) bool) bool {
	for _, past := range epoch.Past {
		for _, holders := range past.Holders {
			if slices.Contains(holders, id) && !slices.ContainsFunc(holders, has) {
				return false
			}
		}
	}
	// Of a log that is still written, a former voter has only the beginning.
	return !slices.ContainsFunc(epoch.Logs, func(l cluster.Log) bool {
		return slices.Contains(l.Holders, id) && !slices.ContainsFunc(l.Nodes(), has)
	})
}
