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

func (d *debt) note(slow bool, passed, price time.Duration) {
	if slow {
		d.owed = min(d.owed+passed, price)
	} else {
		d.owed = max(d.owed-passed/2, 0)
	}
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
		debt, straggling := &p.detector.peer(suspect.Node).debt, straggles(view, suspect)
		if straggling && price < priceOfLoadedMove {
			debt.owed = price // The stalls that made it a straggler have already cost more than so cheap a move.
		}
		was := debt.sluggish
		debt.note(straggling || accusers >= 2 || accusers == 1 && p.detector.partner(suspect.Node) != "", passed, price)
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
