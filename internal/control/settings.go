package control

import (
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/wire"
)

// sharedSettings returns the part of a cluster file on which nodes must agree. Of the rest, nodes of different names do not
// talk, cache_mib and row_memory_mib are each node's own, and the list of nodes counts only at the founding.
func sharedSettings(file config.Cluster) cluster.Settings {
	return cluster.Settings{
		Spread: file.Placement == "spread", Adjudicators: file.Adjudicators, SecondCopies: file.SecondCopies,
		RepairAfter: file.RepairAfter, HistoryAge: file.HistoryAge, HistoryMiB: file.HistoryMiB, NameAge: file.NameAge,
	}
}

// recordSettings has the next revision remember what each member's cluster file says.
func (p *planner) recordSettings() {
	if p.epoch.Format == wire.Format8 {
		return // Its revisions have no room for them. The epoch that follows an upgrade has.
	}
	old, next := &p.epoch.Agreement, &p.next.Agreement
	for _, member := range p.next.Members {
		file := p.view.FileOf(member.ID)
		if file.Known() {
			next.Files = append(next.Files, cluster.File{Node: member.ID, Settings: file})
		}
		if file != old.Of(member.ID) {
			p.because("the settings of %s are new", member.ID)
		}
	}
	next.NamesSince = old.NamesSince
	if was := old.Safest(); was.Known() && next.Safest().NameAge > was.NameAge {
		next.NamesSince = max(old.NamesSince, p.board.Clock.Now().Add(-was.NameAge))
	}
}
