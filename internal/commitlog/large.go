package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/cluster"
)

// One entry can take a narrow link many seconds, and all commits wait behind it. Meanwhile the receivers hear nothing,
// or only what overtakes it by a relay, and ask for it again. Each copy would add as much to the wait, and to the asking.
// So a large entry goes to a site once, by the primary lane if that works, and the voters there get it from each other.

const (
	// largeEntry is more than the adjudicator gathers of small commits.
	largeEntry = 2 << 20
	// It counts as lost once it has had the time to arrive at narrowestRate, in bytes a second. That time doubles maxDoublings times.
	narrowestRate, maxDoublings = 1 << 20, 3
)

// shipment is the large entries that were last sent to a site.
type shipment struct {
	site cluster.Site
	to   cluster.Process
	// through is the index of the newest, and due is when that should have arrived.
	through uint64
	due     time.Duration
	repeats int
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
	switch s := &r.shipments[i]; {
	case index > s.through || !works(s.to, view):
		*s = shipment{site: site, to: to, through: index, due: now + transit(size)}
	case now < s.due:
		return false
	default:
		s.repeats = min(s.repeats+1, maxDoublings)
		s.to, s.through, s.due = to, index, now+transit(size)<<s.repeats
	}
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
