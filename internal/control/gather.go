package control

import (
	"cmp"
	"slices"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// gatherTables gives the tables that adjudicators report as contended to the one among them at which
// commits wait least. That is needed only where holds cross between sites.
func (p *planner) gatherTables() {
	if !p.wants.Spread {
		return
	}
	var contended []keys.Table
	for i := range p.epoch.Logs {
		if peer := p.view.Peer(p.epoch.Logs[i].Adjudicator().Node); peer.Alive && peer.Status.Epoch == p.epoch.Number {
			contended = append(contended, peer.Status.Contended...)
		}
	}
	// Adjudicators begin each epoch knowing nothing, so their silence counts only in an old one.
	for _, family := range p.epoch.Gathered {
		if p.now < p.began+cluster.GatherFor || slices.Contains(contended, family) {
			p.next.Gathered = append(p.next.Gathered, family)
		} else {
			p.because("table %d is no longer contended", family)
		}
	}
	for _, family := range contended {
		room := len(p.epoch.Gathered) < cluster.MaxGathered || family > p.epoch.Gathered[0]
		if p.free && room && !slices.Contains(p.next.Gathered, family) {
			p.next.Gathered = append(p.next.Gathered, family)
			p.because("table %d is contended, and is gathered at one adjudicator", family)
		}
	}
	// Where tables come and go, the earliest have mostly gone.
	slices.Sort(p.next.Gathered)
	p.next.Gathered = p.next.Gathered[max(len(p.next.Gathered)-cluster.MaxGathered, 0):]
	best := slices.MinFunc(p.next.Logs, func(a, b cluster.Log) int {
		return cmp.Compare(p.cost(p.next.SiteOf(a.Adjudicator().Node)), p.cost(p.next.SiteOf(b.Adjudicator().Node)))
	})
	p.next.Home = cluster.LogID(slices.IndexFunc(p.next.Logs, func(l cluster.Log) bool { return l.Adjudicator() == best.Adjudicator() }))
}
