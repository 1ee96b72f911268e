package control

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// A node can tell that its disk is slow, but not that another would do better. Disks that share a device, or have the same load, are
// found slow and well again one after another. Roles that ran ahead of that news would never rest, and each move costs more syncs.
// So a slow disk costs a node its roles only if it is outpaced: another has been clearly better over the same time.

// findOutpaced adds the time that has passed to each disk's record, and marks those that are outpaced.
func (p *placement) findOutpaced(view *cluster.View, passed, now time.Duration) {
	var records []time.Duration
	for i := range view.Peers {
		peer := &view.Peers[i]
		record := &p.detector.peer(peer.Node).diskTrouble
		*record -= *record / (diskMemory / time.Millisecond) * passed / time.Millisecond
		if peer.Alive {
			if peer.Status.SlowDisk || peer.Status.DiskInDoubt {
				*record += passed
				p.detector.peer(peer.Node).diskTroubled = now
			}
			records = append(records, *record)
		}
	}
	if slices.Sort(records); len(records) > 0 {
		p.usualDiskTrouble = records[(len(records)-1)/3]
	}
	for i := range view.Peers {
		view.Peers[i].Outpaced = p.isOutpaced(view, &view.Peers[i], now)
	}
}

func (p *placement) isOutpaced(view *cluster.View, slow *cluster.Peer, now time.Duration) bool {
	if !slow.Status.SlowDisk || slow.Status.DiskFails() {
		return slow.Status.SlowDisk
	}
	betterElsewhere, siteWorks := false, false
	for i := range view.Peers {
		other := &view.Peers[i]
		switch better := p.outpaces(other, slow, now); {
		case other.Site != slow.Site:
			betterElsewhere = betterElsewhere || better
		case better:
			return true
		case other.Alive && !other.Status.SlowDisk:
			siteWorks = true
		}
	}
	// Roles leave a site only once none of its disks is well. Until then they would go to a neighbour that is no better.
	return betterElsewhere && !siteWorks
}

// outpaces reports whether a node's disk is clearly better than a slow one.
func (p *placement) outpaces(other, slow *cluster.Peer, now time.Duration) bool {
	switch {
	case !other.Alive || other.Status.SlowDisk:
		return false
	case !other.Status.DiskInDoubt && (slow.Status.DiskFails() || now > p.moved+stuckAfter):
		return true // It takes no write, or commits stand still, so any disk that works now is better.
	case now > p.detector.peer(other.Node).diskTroubled+settleTime && p.detector.peer(slow.Node).diskTrouble > stuckAfter:
		return true
	}
	// Where most disks have trouble, one that has had none may only have been lucky.
	good, bad := max(p.detector.peer(other.Node).diskTrouble, p.usualDiskTrouble), p.detector.peer(slow.Node).diskTrouble
	return bad > min(clearFactor*good, good+diskMemory/2)
}

// tradesSlowDisks reports whether a plan moves a lone adjudicator only for its slow disk, and to a disk that may be as slow.
func (c *Control) tradesSlowDisks(planned change, view *cluster.View, now time.Duration) bool {
	if len(c.epoch.Logs) != 1 || len(planned.next.Logs) != 1 || c.proposer.sealing != nil {
		return false
	}
	old, heir := c.epoch.Logs[0].Adjudicator(), planned.next.Logs[0].Adjudicator()
	peer := view.Peer(old.Node)
	if old == heir || !view.Running(old) || !peer.Outpaced {
		return false
	}
	if s := peer.Status; s.Fenced || s.Stuck || s.Draining || peer.Sluggish || peer.Congested || planned.next.IsLeaving(old.Node) {
		return false
	}
	return !c.placement.outpaces(view.Peer(heir.Node), peer, now)
}
