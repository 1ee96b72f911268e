package control

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// sawColdStart reports whether allRestarted has held since the node was last out of touch.
func (c *Control) sawColdStart(view *cluster.View, now time.Duration) bool {
	if allRestarted(view) {
		c.coldStart = now
	}
	return c.coldStart > c.detector.inTouchSince
}

// allRestarted reports whether the whole cluster is back after all that had a role have ended. To hold off would then
// only prolong the outage: nothing commits, and no node is left to be mistaken for dead.
func allRestarted(view *cluster.View) bool {
	differs := func(p cluster.Peer) bool { return p.Status.Revision != view.Epoch.Revision }
	return allInTouch(view) && !view.Epoch.Names(view.Running) && !slices.ContainsFunc(view.Peers, differs)
}

// allInTouch reports whether every member has measured its round trip to every other.
func allInTouch(view *cluster.View) bool {
	return !slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool {
		return !p.Alive || len(p.Status.Links) < len(view.Peers)-1 || slices.ContainsFunc(p.Status.Links, func(l cluster.Link) bool { return l.RTT == 0 })
	})
}
