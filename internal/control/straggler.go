package control

import (
	"math/bits"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/cpuwait"
)

// A node knows best that it stalls: its core does not run, or its pings take long to all of its neighbours. It cannot know whether
// another would do better. So each tells the others how often it has stalled, and a node is a straggler only beside calm neighbours.

// periods marks some of the last 64 stallPeriods.
type periods struct {
	// marks has a bit for each. The lowest is for the period newest.
	marks  uint64
	newest int64
}

// note moves on to the present period, and marks it if so is true.
func (p *periods) note(so bool, now time.Duration) {
	passed := max(int64(now/stallPeriod)-p.newest, 0)
	if p.marks, p.newest = p.marks<<passed, p.newest+passed; so {
		p.marks |= 1
	}
}

func (p *periods) recent() int { return bits.OnesCount64(p.marks & (1<<recentPeriods - 1)) }

// stalls has the periods in which this node was held up. A hiccup is less than a stall, so that machines which are all
// just at the threshold do not count as one straggler and its calm neighbours.
type stalls struct{ stalled, hiccuped periods }

func (s *stalls) note(stalled, hiccuped bool, now time.Duration) {
	s.stalled.note(stalled, now)
	s.hiccuped.note(hiccuped, now)
}

// noteGap notes a time for which the core has not run. A long one counts for each period that it took, but never makes a straggler by itself.
func (s *stalls) noteGap(gap, now time.Duration) {
	for earlier := min(gap/stallPeriod, stragglerStalls-2) - 1; earlier > 0; earlier-- {
		s.stalled.note(true, now-earlier*stallPeriod)
	}
	s.note(gap > stallGap, gap > hiccupGap, now)
}

// ownSupply returns what this node's status says of its processors.
func (d *failureDetector) ownSupply(now time.Duration) (starved, served int) {
	supply := cpuwait.Supply(d.board.Supply.Load())
	d.starved.note(supply == cpuwait.Starved, now)
	// An idle node cannot know whether it would be served. It gets its chance: planner.sluggish keeps a role from moving on and on.
	d.served.note(supply == cpuwait.Ample || supply == cpuwait.Unknown, now)
	if bits.OnesCount64(d.starved.marks) > calmHiccups {
		return d.starved.recent(), 0 // It is only between two bad spells.
	}
	return d.starved.recent(), d.served.recent()
}

// ownStalls returns what this node's status says of them.
func (d *failureDetector) ownStalls(now time.Duration) (stalled, hiccuped int) {
	neighbours, quickest := 0, maxTrip
	for i := range d.epoch.Members {
		id := d.epoch.Members[i].ID
		if p := d.peers[id]; p != nil && p.heardWithin(quietAfter, now) && !d.isFar(id) {
			neighbours, quickest = neighbours+1, min(quickest, p.latest[0])
		}
	}
	// With one neighbour, either end may be the slow one: see partner.go.
	if neighbours >= 2 {
		d.stalls.note(quickest > nearTrip, quickest > nearTrip/2, now)
	}
	return d.stalls.stalled.recent(), bits.OnesCount64(d.stalls.hiccuped.marks)
}

// keepsStalling reports whether a node does, while at least half of its neighbours are far from that.
func keepsStalling(view *cluster.View, suspect *cluster.Peer) bool {
	steady := func(s *cluster.Status) bool { return s.Stalls <= 1 && s.Hiccups <= calmHiccups }
	return suspect.Alive && suspect.Status.Stalls >= stragglerStalls && hasCalmNeighbours(view, suspect, steady)
}

// starves is the same for a lack of processors.
func starves(view *cluster.View, suspect *cluster.Peer) bool {
	served := func(s *cluster.Status) bool { return s.Plenty >= stragglerStalls && s.Starvation == 0 }
	return suspect.Alive && suspect.Status.Starvation >= stragglerStalls && hasCalmNeighbours(view, suspect, served)
}

func hasCalmNeighbours(view *cluster.View, suspect *cluster.Peer, isCalm func(*cluster.Status) bool) bool {
	neighbours, calm := 0, 0
	for i := range view.Peers {
		if other := &view.Peers[i]; other.Alive && other.Site == suspect.Site && other.Node != suspect.Node {
			neighbours++
			if isCalm(other.Status) {
				calm++
			}
		}
	}
	return calm > 0 && 2*calm >= neighbours
}

// stutters reports whether a sluggish node has lately been stopped for longer than a decision takes.
func stutters(peer *cluster.Peer) bool { return peer.Sluggish && peer.Status.Starved }
