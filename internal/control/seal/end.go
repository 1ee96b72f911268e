package seal

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// end returns a timestamp that bounds all that any frontier can have seen of a log, or why the reports do not tell.
func (f *Facts) end(id cluster.LogID, reports []Report) (clock.Timestamp, Obstacle) {
	log := &f.Epoch.Logs[id]
	if f.Leaving != "" {
		// A cut above the entries that are stuck in that site would have to wait for them.
		others := where(reports, func(r Report) bool { return f.Epoch.SiteOf(r.From.Node) != f.Leaving })
		if end, obstacle := endOf(f.Epoch, log, others); obstacle.Reason == None {
			return end, obstacle
		}
	}
	end, obstacle := endOf(f.Epoch, log, reports)
	if obstacle.Reason != None && f.isVouchedFor(log, reports) {
		return highestEnd(reports), Obstacle{}
	}
	return end, obstacle
}

// isVouchedFor reports whether an operator's word ends a log: all voters that are left have reported, and no disk is old.
func (f *Facts) isVouchedFor(log *cluster.Log, reports []Report) bool {
	awaited := func(voter cluster.Process) bool {
		return !answered(reports, voter) && !slices.Contains(f.Abandoning, voter.Node)
	}
	return len(f.Abandoning) > 0 && len(reports) > 0 && !mending(reports) && !slices.ContainsFunc(voters(log), awaited)
}

// endOf ends a log at the highest that any report has, if every quorum has a voter that denies having voted beyond that.
// It asks so twice, since a disk can be bad in two ways.
//
// A disk may be old and not know it. That is so in one site at most, and nobody knows in which, so the question
// is put once for each site, without the word of its restarted nodes [R8].
//
// And a disk may be known to be bad: it is Unknown, or Damaged beyond the end, or shown to be old by another. There may be any
// number of those, in any sites. So the question is put once more without the word of them all.
func endOf(epoch *cluster.Epoch, log *cluster.Log, reports []Report) (clock.Timestamp, Obstacle) {
	reports = slices.Concat(reports, wipedReports(epoch, log, reports))
	end := highestEnd(reports)
	if !blockWhicheverSiteIsOld(epoch, log, reports) {
		return 0, Obstacle{Reason: TooFewReports}
	}
	deniers := where(reports, func(r Report) bool { return r.Had <= end })
	obstacle := Obstacle{Reason: UnknownDisks}
	if i := slices.IndexFunc(reports, func(r Report) bool { return r.Had > end }); i >= 0 {
		obstacle = Obstacle{DamagedLog, reports[i].From.Node}
	}
	old := provenOld(epoch, log, reports, end)
	denies := func(voter cluster.Process) bool {
		// What only the abandoned had is given up. That does not make them witnesses against entries that another disk has had.
		return remembers(epoch, known(deniers), voter, old) || isAbandoned(epoch, voter) && obstacle.Reason != DamagedLog
	}
	// A gap that is being filled will raise the end. That is awaited, unless the other disks are enough by themselves.
	if !epoch.Blocks(log, denies) || mending(reports) && !blockWhicheverSiteIsOld(epoch, log, deniers) {
		return 0, obstacle
	}
	return end, Obstacle{}
}

// remembers reports whether some report speaks for a voter's votes, although the disks of one site, or of none, are old.
// The voter's own process always does. A node may have more than one report, as from an empty disk and then from its own.
func remembers(epoch *cluster.Epoch, reports []Report, voter cluster.Process, old cluster.Site) bool {
	return slices.ContainsFunc(reports, func(r Report) bool {
		return r.From == voter || r.From.Node == voter.Node && (old == "" || epoch.SiteOf(voter.Node) != old)
	})
}

func blockWhicheverSiteIsOld(epoch *cluster.Epoch, log *cluster.Log, reports []Report) bool {
	return !slices.ContainsFunc(epoch.Sites(), func(old cluster.Site) bool {
		return !epoch.Blocks(log, func(voter cluster.Process) bool { return remembers(epoch, reports, voter, old) })
	})
}

// provenOld returns the log's home if every voter there denies an entry that another site has had, and otherwise "".
// An entry leaves home only once it is synced there.
func provenOld(epoch *cluster.Epoch, log *cluster.Log, reports []Report, end clock.Timestamp) cluster.Site {
	home := epoch.SiteOf(log.Adjudicator().Node)
	for _, voter := range voters(log) {
		denies := func(r Report) bool { return r.From.Node == voter.Node && r.Had <= end }
		if epoch.SiteOf(voter.Node) == home && !slices.ContainsFunc(reports, denies) {
			return ""
		}
	}
	// Damage without a bound does not show that there was any entry.
	hadMore := func(r Report) bool {
		return end < r.Kept && r.Kept != cluster.Never || end < r.Had && r.Had != cluster.Never
	}
	if slices.ContainsFunc(reports, func(r Report) bool { return epoch.SiteOf(r.From.Node) != home && hadMore(r) }) {
		return home
	}
	return ""
}

// mending reports whether some node may get beyond all others, once it has what it is fetching.
func mending(reports []Report) bool {
	end := highestEnd(reports)
	return slices.ContainsFunc(reports, func(r Report) bool { return end < r.Kept && (r.End < end || r.Mending) })
}

// wipedReports returns what a log's abandoned voters would say, since they can only come back on empty disks. They stay former
// voters until the new ones have taken over. It returns none until all others have answered: one that an operator
// has failed to stop could still complete a quorum with those.
func wipedReports(epoch *cluster.Epoch, log *cluster.Log, reports []Report) (wiped []Report) {
	for _, voter := range voters(log) {
		switch {
		case answered(reports, voter):
		case !isAbandoned(epoch, voter):
			return nil
		default:
			wiped = append(wiped, Report{From: cluster.Process{Node: voter.Node}, State: Unknown})
		}
	}
	return wiped
}

// formerVoters returns the nodes that the revision does not name as voters, and whose word is awaited all the same. One may have voted
// under a later revision that two sites have forgotten, which cannot be while the adjudicator runs. Any entry may be kept, so its report does no harm if it has not.
//
// If the log's end rests on the disks of its site, it is waited for as a voter would be. Otherwise it is asked only if it lists more, and is quick.
func (f *Facts) formerVoters(id cluster.LogID, reports []Report, end clock.Timestamp) (nodes []cluster.NodeID, obstacle Obstacle) {
	log := &f.Epoch.Logs[id]
	if f.running(log.Adjudicator()) {
		return nil, Obstacle{}
	}
	for _, node := range f.Nodes {
		if log.HasVoterAt(node.Node) {
			continue
		}
		needed, reason := f.restsOn(f.Epoch.SiteOf(node.Node), log, reports), TooFewReports
		switch i := slices.IndexFunc(reports, func(r Report) bool { return r.From == node.Process }); {
		case i >= 0 && needed && reports[i].Had > end:
			reason = DamagedLog
		case i >= 0:
			continue
		case needed && node.Stuck:
			reason = StuckWitness
		case !needed && (node.Disk.has(f.Epoch, id) <= end || f.wouldDelay(node, log)):
			continue
		}
		nodes, obstacle = append(nodes, node.Node), graver(obstacle, Obstacle{reason, node.Node})
	}
	return nodes, obstacle
}

// restsOn reports whether a log cannot be ended without the disks of a site, since others are Unknown. An operator may have vouched for those.
func (f *Facts) restsOn(site cluster.Site, log *cluster.Log, reports []Report) bool {
	denies := func(voter cluster.Process) bool {
		itself := slices.ContainsFunc(reports, func(r Report) bool { return r.From == voter })
		return itself || remembers(f.Epoch, known(reports), voter, site) || isAbandoned(f.Epoch, voter)
	}
	return len(f.Abandoning) == 0 && !f.Epoch.Blocks(log, denies)
}

// wouldDelay reports whether an ordinary fail-over should do without a node that is no voter. A slow disk does not hinder
// a report, but only the copy after it. That is spared while enough voters run, since those have forgotten nothing.
func (f *Facts) wouldDelay(node Node, log *cluster.Log) bool {
	if node.Late || node.Stuck || f.Epoch.SiteOf(node.Node) == f.Leaving {
		return true
	}
	return node.SlowDisk && f.Epoch.Blocks(log, f.running)
}

// voters returns the processes of every list that may be in force.
func voters(log *cluster.Log) []cluster.Process { return slices.Concat(log.VoterSets()...) }

func answered(reports []Report, voter cluster.Process) bool {
	return slices.ContainsFunc(reports, func(r Report) bool { return r.From.Node == voter.Node })
}

func known(reports []Report) []Report {
	return where(reports, func(r Report) bool { return r.State != Unknown })
}

func isAbandoned(epoch *cluster.Epoch, voter cluster.Process) bool {
	member := epoch.Member(voter.Node)
	return member != nil && member.Abandoned
}

func highestEnd(reports []Report) (highest clock.Timestamp) {
	for _, r := range reports {
		highest = max(highest, r.End)
	}
	return highest
}
