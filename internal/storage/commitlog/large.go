package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

// One entry can take a narrow link many seconds, and all commits wait behind it. Meanwhile the receivers hear nothing,
// or only what overtakes it by a relay, and ask for it again. Each copy would add as much to the wait, and to the asking.
// So a large entry goes to a site once, by the primary lane if that works, and the voters there get it from each other.

const (
	// largeEntry is more than the adjudicator gathers of small commits.
	largeEntry = 2 << 20
	// It counts as lost once it has had the time to arrive at narrowestRate, in bytes a second. That time doubles maxDoublings times.
	narrowestRate, maxDoublings = 1 << 20, 3
	// Mostly the transport shows that sooner, when no link on its way has hauled anything for haulGap. Before and
	// after the haul it is encoded, handed to a relay and checked, at handlingRate.
	haulGap, handlingRate = 500 * time.Millisecond, 50 << 20
)

// shipment is the large entries that were last sent to a site.
type shipment struct {
	site cluster.Site
	to   cluster.Process
	// hop is the node that they were handed to: the receiver, or a relay.
	hop cluster.NodeID
	// through is the index of the newest, and due is when that should have arrived.
	through uint64
	due     time.Duration
	// moved is when they may last have been on their way.
	moved   time.Duration
	repeats int
}

// watchShipments notes which may still be on their way. It reports whether one is, for the first time and within its time.
func (r *replica) watchShipments(view *cluster.View, now time.Duration) (shipping bool) {
	for i := range r.shipments {
		s := &r.shipments[i]
		arrived := r.hasArrived(s)
		if arrived || !s.looksLost(view) {
			s.moved = now
		}
		shipping = shipping || !arrived && s.repeats == 0 && now < s.due
	}
	return shipping
}

func (r *replica) hasArrived(s *shipment) bool {
	if r.voter == nil {
		return false
	}
	p := r.voter.peer(s.to)
	return p != nil && p.heard.taken > s.through
}

// looksLost reports whether every link between sites on a shipment's way is known to be hauling nothing.
func (s *shipment) looksLost(view *cluster.View) bool {
	idle := func(from, to *cluster.Peer) bool {
		link, known := from.Status.Link(to.Node)
		return from.Site == to.Site || known && !link.Hauling
	}
	hop := view.Peer(s.hop)
	return !hop.Alive || idle(view.Self(), hop) && idle(hop, view.Peer(s.to.Node))
}

// overdue reports whether a shipment counts as lost. size is that of an entry in it.
func (s *shipment) overdue(size int, view *cluster.View, now time.Duration) bool {
	gap := haulGap + 2*view.Peer(s.to.Node).RTT + time.Duration(size)*time.Second/handlingRate
	return now >= min(s.due, s.moved+gap<<s.repeats)
}

// sizeOf returns the size of the entry at an index, from the head's first on and before next.
func (r *replica) sizeOf(index uint64) int {
	head := r.head()
	if index >= head.next() {
		return len(r.pending[index-head.next()])
	}
	return int(head.places[index-head.first].size)
}

// mayShip reports whether the entry at an index may be sent to a process now, and if so takes it for sent. primary
// says that it would go by the primary lane.
func (r *replica) mayShip(index uint64, to cluster.Process, primary bool, view *cluster.View) bool {
	size := r.sizeOf(index)
	if size <= largeEntry {
		return true
	}
	site, now := view.Peer(to.Node).Site, r.env.Now()
	if site == view.Self().Site {
		return true
	}
	// A cut can lie above all votes, where the disk of a node that has restarted reaches. No lane takes those entries.
	byLane := r.voter != nil && r.closedBefore(index+1) <= r.voter.released()
	if !primary && byLane && r.voter.hasPrimary(site, view) {
		return false
	}
	i := slices.IndexFunc(r.shipments, func(s shipment) bool { return s.site == site })
	if i < 0 {
		i, r.shipments = len(r.shipments), append(r.shipments, shipment{site: site})
	}
	s := &r.shipments[i]
	switch {
	case index > s.through || !works(s.to, view):
		s.repeats = 0
	case !s.overdue(size, view, now):
		return false
	default:
		s.repeats = min(s.repeats+1, maxDoublings)
	}
	s.to, s.hop = to, transport.NextHop(view, to.Node, transport.Normal)
	s.through, s.moved, s.due = index, now, now+transit(size)<<s.repeats
	return true
}

func transit(bytes int) time.Duration { return time.Duration(bytes) * time.Second / narrowestRate }

// hasPrimary reports whether the primary lane to a site works.
func (v *voter) hasPrimary(site cluster.Site, view *cluster.View) bool {
	return slices.ContainsFunc(v.primaries, func(l cluster.Lane) bool {
		crosses := view.Peer(l.To.Node).Site == site && view.Peer(l.From.Node).Site != site
		return crosses && works(l.From, view) && works(l.To, view)
	})
}

// works reports whether a process can be counted on to sync entries and pass them on.
func works(p cluster.Process, view *cluster.View) bool {
	status := view.Peer(p.Node).Status
	return view.Running(p) && !status.SlowDisk && !status.Stuck
}
