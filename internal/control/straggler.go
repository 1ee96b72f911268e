package control

import (
	"math/bits"
	"time"

	"tidewater/internal/base/cluster"
)

// A node knows best that it stalls: its core does not run, or its pings take long to all of its neighbours. It cannot know whether
// another would do better. So each tells the others how often it has stalled, and a node is a straggler only beside calm neighbours.

// stalls has the periods in which this node was held up. A hiccup is less than a stall, so that machines which are all
// just at the threshold do not count as one straggler and its calm neighbours.
type stalls struct {
	// These have a bit for each period. The lowest is for the period newest.
	stalled, hiccuped uint64
	newest            int64
}

func (s *stalls) note(stalled, hiccuped bool, now time.Duration) {
	passed := max(int64(now/stallPeriod)-s.newest, 0)
	s.stalled, s.hiccuped, s.newest = s.stalled<<passed, s.hiccuped<<passed, s.newest+passed
	if stalled {
		s.stalled |= 1
	}
	if hiccuped {
		s.hiccuped |= 1
	}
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
	return bits.OnesCount64(d.stalls.stalled & (1<<recentPeriods - 1)), bits.OnesCount64(d.stalls.hiccuped)
}

// straggles reports whether a node keeps stalling, while at least half of its neighbours hardly have.
func straggles(view *cluster.View, suspect *cluster.Peer) bool {
	if !suspect.Alive || suspect.Status.Stalls < stragglerStalls {
		return false
	}
	neighbours, calm := 0, 0
	for i := range view.Peers {
		if other := &view.Peers[i]; other.Alive && other.Site == suspect.Site && other.Node != suspect.Node {
			neighbours++
			if other.Status.Stalls <= 1 && other.Status.Hiccups <= calmHiccups {
				calm++
			}
		}
	}
	return calm > 0 && 2*calm >= neighbours
}

// tradesSlowDisks reports whether a plan moves a lone adjudicator only for its slow disk, and to a disk that may be as slow.
// Disks that become slow together, or well together, are found to be so one after another, and the role would run ahead of that news.
func (c *Control) tradesSlowDisks(planned change, view *cluster.View, now time.Duration) bool {
	if len(c.epoch.Logs) != 1 || len(planned.next.Logs) != 1 || c.proposer.sealing != nil {
		return false
	}
	old, heir := c.epoch.Logs[0].Adjudicator(), planned.next.Logs[0].Adjudicator()
	peer := view.Peer(old.Node)
	if old == heir || !view.Running(old) || !peer.Status.SlowDisk {
		return false
	}
	if s := peer.Status; s.Fenced || s.Stuck || s.Draining || peer.Sluggish || peer.Congested || isLeaving(planned.next, old.Node) {
		return false
	}
	if s := view.Peer(heir.Node).Status; !s.SlowDisk && !s.DiskInDoubt && now > c.placement.moved+stuckAfter {
		return false // Commits stand still, so any disk that works now is better.
	}
	return now < c.detector.peer(heir.Node).diskTrustedFrom
}

// noteDisks records from when each node's disk may be taken for a good one.
func (d *failureDetector) noteDisks(view *cluster.View, now time.Duration) {
	for i := range view.Peers {
		switch p, status := d.peer(view.Peers[i].Node), view.Peers[i].Status; {
		case status.SlowDisk:
			p.diskTrustedFrom = now + settleTime
		case status.DiskInDoubt:
			p.diskTrustedFrom = max(p.diskTrustedFrom, now+doubtMemory)
		}
	}
}
