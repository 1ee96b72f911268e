package control

import (
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/control/balance"
)

// forLoad begins the Reason of an epoch whose ranges were changed to suit the load.
const forLoad = "new ranges, since "

// ChangedForLoad reports whether a revision is the first of such an epoch.
func ChangedForLoad(e *cluster.Epoch) bool { return strings.HasPrefix(e.Reason, forLoad) }

// balancing joins the policy for ranges to the planner. Every node keeps it up, and only the council's leader acts on it.
type balancing struct {
	policy balance.Policy
	// seen is the last load of the first adjudicator that the policy was shown.
	seen struct {
		epoch  cluster.EpochNumber
		serial uint64
	}
	// wanted was decided in the epoch that was seen.
	wanted balance.Change
}

// watchLoad shows the policy the adjudicators' load, whenever there is a new one.
func (c *Control) watchLoad(view *cluster.View, now time.Duration) {
	b, home := &c.balancing, c.epoch.HomeSite()
	if home == "" || c.settings.Placement == "spread" || c.sealing != nil {
		return
	}
	first := view.DecidingIn(&c.epoch.Logs[0])
	if first == nil || first.Epoch == b.seen.epoch && first.Serial == b.seen.serial {
		return
	}
	b.seen.epoch, b.seen.serial, b.wanted = first.Epoch, first.Serial, balance.Change{}
	// The first of an epoch is mostly the backlog of its beginning.
	if load, known := loadOf(view); known && first.Serial > 1 {
		b.wanted = b.policy.Observe(now, load, c.limits(view, home))
	}
}

func (c *Control) limits(view *cluster.View, home cluster.Site) balance.Limits {
	if c.settings.Adjudicators > 0 {
		return balance.Limits{Least: len(c.epoch.Logs), Most: len(c.epoch.Logs)}
	}
	limits := balance.Limits{Least: 1}
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.Alive && peer.Site == home && peer.Status.Commits() {
			limits.Most++
		}
	}
	return limits
}

// oneOfSeveral reports whether a node adjudicates beside others, all in this node's site, which has a third node to confirm its loss.
func (c *Control) oneOfSeveral(id cluster.NodeID) bool {
	if len(c.epoch.Logs) < 2 || !c.epoch.Adjudicates(cluster.Process{Node: id, Boot: c.peer(id).boot}) {
		return false
	}
	home := c.epoch.HomeSite()
	return home == c.epoch.SiteOf(c.board.Self.Node) && len(c.epoch.Quorum(c.epoch.Logs[0].Voters).Home()) == fullSite
}

// loadOf adds up what the adjudicators have posted, if all have.
func loadOf(view *cluster.View) (l balance.Load, known bool) {
	for i := range view.Epoch.Logs {
		log := &view.Epoch.Logs[i]
		d := view.DecidingIn(log)
		if d == nil {
			return l, false
		}
		commits := float64(d.Commits)
		l.Ranges, l.Busy = append(l.Ranges, log.Buckets), append(l.Busy, d.Busy.Ratio())
		l.Commits, l.Scattered = l.Commits+commits, l.Scattered+commits*d.Scattered.Ratio()
		total := 0
		for _, work := range d.Work {
			total += int(work)
		}
		for bucket, work := range d.Work {
			l.Work[bucket] += d.Busy.Ratio() * float64(work) / float64(max(total, 1))
		}
	}
	l.Scattered /= max(l.Commits, 1)
	return l, true
}

// rangeChange returns the change of ranges that this node should bring about, if any.
func (p *planner) rangeChange() balance.Change {
	leads := p.council != nil && p.council.leads()
	if !leads || p.scope == keepLogs || p.balancing.seen.epoch != p.epoch.Number {
		return balance.Change{}
	}
	if p.sealing == nil && !p.calm() {
		return balance.Change{}
	}
	return p.balancing.wanted
}

// calm reports whether the cluster is in no fault, nor just out of one. A hand-off then would take longer,
// and add its pause to that of the same clients. The load of such a time says little, too.
func (p *planner) calm() bool {
	lately := func(at time.Duration) bool { return p.now < at+calmTime }
	if p.betterSince != 0 || lately(p.adopted) && !ChangedForLoad(p.epoch) {
		return false
	}
	return !slices.ContainsFunc(p.view.Peers[1:], func(peer cluster.Peer) bool { return peer.Alive && peer.Quiet || lately(peer.Since) })
}

// adjudicatorCount returns how many machines of the home site should adjudicate.
func (p *planner) adjudicatorCount() int {
	switch wanted := p.rangeChange(); {
	case p.settings.Adjudicators > 0:
		return p.settings.Adjudicators
	case wanted.Count > 0:
		return wanted.Count
	}
	return max(len(p.epoch.Logs), 1)
}

// divideBuckets returns the ranges of so many adjudicators. They stay as they are unless there is a reason.
func (p *planner) divideBuckets(count int) []keys.Set {
	wanted, present := p.rangeChange(), rangesOf(p.epoch)
	if count == len(present) && wanted.Count != count {
		return present
	}
	ranges := p.balancing.policy.Ranges(count)
	if wanted.Count > 0 && !slices.Equal(ranges, present) {
		p.reason = forLoad + wanted.Reason // It says more than that some node can adjudicate.
	}
	return ranges
}

func rangesOf(epoch *cluster.Epoch) (ranges []keys.Set) {
	for i := range epoch.Logs {
		ranges = append(ranges, epoch.Logs[i].Buckets)
	}
	return ranges
}
