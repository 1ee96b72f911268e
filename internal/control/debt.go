package control

import (
	"time"

	"tidewater/internal/base/cluster"
)

// debt is the harm that a node's slowness has lately done: the time for which it was found slow, less half of that for which it was not.
//
// Under a heavy load, to move a role costs a backlog and a scan. Every machine has a bad second now and then, which is over before the move is.
// So findings only add to the debt, and the node is sluggish once that would pay for the move.
type debt struct {
	owed time.Duration
	// sluggish is true from when it owes the price until it has paid half of that back.
	sluggish bool
}

// note takes the time that has passed, and how much of it the node was slow for.
func (d *debt) note(slow, passed, price time.Duration) {
	d.owed = min(max(d.owed+slow-(passed-slow)/2, 0), price)
	d.sluggish = d.owed >= price || d.sluggish && d.owed > price/2
}

// findSluggish charges the stragglers, and the nodes that two of their neighbours, or their only one, accuse. No threshold
// could tell a slow machine from a busy cluster, but its neighbours have the same load.
func (p *placement) findSluggish(view *cluster.View, passed, now time.Duration) {
	accused := map[cluster.NodeID]int{}
	for i := range view.Peers {
		if other := &view.Peers[i]; other.Alive && other.Status.Accuses != "" {
			accused[other.Status.Accuses]++
		}
	}
	price := p.priceOfMove(now)
	for i := range view.Peers {
		suspect, accusers := &view.Peers[i], accused[view.Peers[i].Node]
		debt, slow := &p.detector.peer(suspect.Node).debt, time.Duration(0)
		switch stalling := keepsStalling(view, suspect); {
		case stalling && price < priceOfLoadedMove:
			debt.owed, slow = price, passed // What made it a straggler has already cost more than so cheap a move.
		case stalling, accusers >= 2, accusers == 1 && p.detector.partner(suspect.Node) != "":
			slow = passed
		case now < p.busyUntil && starves(view, suspect):
			// A quiet cluster's commits need next to no processor. And on shared hosts any machine is short of them for half of some seconds.
			slow = passed * time.Duration(suspect.Status.Starvation-stragglerStalls) / (recentPeriods - stragglerStalls)
		}
		was := debt.sluggish
		debt.note(slow, passed, price)
		if suspect.Sluggish = debt.sluggish; debt.sluggish && !was && suspect == view.Self() {
			p.env.Logger().Info("this node is slower than its neighbours",
				"tenths_stalled", suspect.Status.Stalls, "tenths_starved", suspect.Status.Starvation, "accusers", accusers)
		}
	}
}

func (p *placement) priceOfMove(now time.Duration) time.Duration {
	switch {
	case p.settings.Placement == "spread" && now < p.busyUntil:
		return priceOfRetreat
	case p.isLoaded(now):
		return priceOfLoadedMove
	}
	return priceOfLightMove
}
