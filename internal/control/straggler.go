package control

import (
	"math/bits"
	"time"

	"tidewater/internal/base/cluster"
)

// A node knows best that it stalls: its core does not run, or its pings take long to all of its neighbours. It cannot know whether
// another would do better. So each tells the others in which periods it has stalled, and a node is a straggler only beside calm neighbours.

// stalls are the periods in which this node has stalled.
type stalls struct {
	// periods is as in cluster.Status, at the time of the period newest.
	periods uint64
	newest  int64
}

func (s *stalls) note(now time.Duration) {
	s.periods, s.newest = s.asOf(now)|1, int64(now/stallPeriod)
}

func (s *stalls) asOf(now time.Duration) uint64 {
	return s.periods << max(int64(now/stallPeriod)-s.newest, 0)
}

// ownStalls returns this node's Status.Stalls.
func (d *failureDetector) ownStalls(now time.Duration) uint64 {
	neighbours, quickest := 0, maxTrip
	for i := range d.epoch.Members {
		id := d.epoch.Members[i].ID
		if p := d.peers[id]; p != nil && p.heardWithin(quietAfter, now) && !d.isFar(id) {
			neighbours, quickest = neighbours+1, min(quickest, p.latest[0])
		}
	}
	// With one neighbour, either end may be the slow one: see partner.go.
	if neighbours >= 2 && quickest > nearTrip {
		d.stalls.note(now)
	}
	return d.stalls.asOf(now)
}

func recentStalls(peer *cluster.Peer) int {
	return bits.OnesCount64(peer.Status.Stalls & (1<<recentPeriods - 1))
}

// straggles reports whether a node keeps stalling, while at least half of its neighbours hardly have.
func straggles(view *cluster.View, suspect *cluster.Peer) bool {
	if !suspect.Alive || recentStalls(suspect) < stragglerStalls {
		return false
	}
	neighbours, calm := 0, 0
	for i := range view.Peers {
		if other := &view.Peers[i]; other.Alive && other.Site == suspect.Site && other.Node != suspect.Node {
			neighbours++
			if recentStalls(other) <= 1 && bits.OnesCount64(other.Status.Stalls) <= calmStalls {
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
