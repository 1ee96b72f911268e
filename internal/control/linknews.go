package control

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// If each ping listed each link, an idle cluster's traffic would grow with the cube of its size. So a ping has only the links
// that have changed since one that its receiver has echoed.

const (
	// All links are told every relistEvery, with the changes that were too small to tell sooner.
	relistEvery = 3 * time.Second
	// A round trip, a queue or a rate has changed if it has by a quarter, and by so much.
	leastTripNews, leastQueueNews, leastRateNews = moveGain, 5 * time.Millisecond, 16 << 10
)

// linkNews has this node's links as they were when each last changed.
type linkNews struct {
	told    []cluster.Link
	changed []time.Duration
	// relisted is when a link was last added or dropped.
	relisted time.Duration
}

// note takes the links of the pings that leave now. exact says of which every change must be told.
func (n *linkNews) note(links []cluster.Link, exact func(cluster.NodeID) bool, now time.Duration) {
	if !slices.EqualFunc(links, n.told, func(a, b cluster.Link) bool { return a.Node == b.Node }) {
		n.told, n.changed, n.relisted = slices.Clone(links), make([]time.Duration, len(links)), now
	}
	for i, link := range links {
		if link != n.told[i] && (exact(link.Node) || differs(link, n.told[i])) {
			n.told[i], n.changed[i] = link, now
		}
	}
}

// differs reports whether two states of a link differ by more than its figures do from one moment to the next.
func differs(a, b cluster.Link) bool {
	switch {
	case a.Congested() != b.Congested(), (a.RTT == 0) != (b.RTT == 0):
		return true
	case !a.Sparse && moved(a.RTT, b.RTT, leastTripNews), moved(a.Queue, b.Queue, leastQueueNews):
		return true
	case moved(a.Rate, b.Rate, leastRateNews), moved(a.CommitRate, b.CommitRate, leastRateNews):
		return true
	}
	a.RTT, a.Queue, a.Packets, a.Rate, a.CommitRate = b.RTT, b.Queue, b.Packets, b.Rate, b.CommitRate
	return a != b
}

func moved[T int | time.Duration](a, b, least T) bool {
	return max(a, b)-min(a, b) > max(least, min(a, b)/4)
}

// abridge returns the status, whose links were the last to be noted, as it is to be sent to a peer that has had the ping of that time.
func (n *linkNews) abridge(status *cluster.Status, acknowledged time.Duration) (_ *cluster.Status, partial bool) {
	if acknowledged == 0 || acknowledged < n.relisted {
		return status, false
	}
	short := *status
	short.Links = nil
	for i, changed := range n.changed {
		if changed > acknowledged {
			short.Links = append(short.Links, status.Links[i])
		}
	}
	return &short, true
}

// wholeStatus returns the ping's status with all links, given that of an earlier ping.
func (p *ping) wholeStatus(earlier *cluster.Status) *cluster.Status {
	if !p.partial {
		return p.status
	}
	whole := *p.status
	if whole.Links = earlier.Links; len(p.status.Links) > 0 {
		whole.Links = slices.Clone(earlier.Links)
	}
	// Both lists are in the same order.
	for i, changed := 0, p.status.Links; i < len(whole.Links) && len(changed) > 0; i++ {
		if whole.Links[i].Node == changed[0].Node {
			whole.Links[i], changed = changed[0], changed[1:]
		}
	}
	return &whole
}
