package seal

import (
	"slices"

	"tidewater/internal/base/cluster"
)

// Only the node that seals has reports. Any node can guess at them from the heartbeats, to tell an operator what the
// cluster waits for. No cut rests on such a guess.

// Forecast returns what would be in the way of a seal even if all nodes within reach reported. It does not read f.Reports.
func Forecast(f Facts) Obstacle {
	gravest := graver(f.unreachable(), f.successor())
	for _, node := range f.Nodes {
		if node.Disk.Asked && node.Disk.Damaged {
			gravest = graver(gravest, Obstacle{DamagedLog, node.Node})
		}
	}
	for i := range f.Epoch.Logs {
		id, log := cluster.LogID(i), &f.Epoch.Logs[i]
		if f.lacksVotes(log) {
			return Obstacle{Reason: UnknownDisks}
		}
		if f.Epoch.Blocks(log, f.running) {
			continue // While voters run, heartbeats tell of different moments.
		}
		end := f.Epoch.Start
		for _, node := range f.Nodes {
			end = max(end, node.Disk.has(f.Epoch, id))
		}
		gravest = graver(gravest, f.disproof(id, end))
	}
	return gravest
}

// lacksVotes reports whether some voters' disks are not their own, and those are a quorum together with the absent.
func (f *Facts) lacksVotes(log *cluster.Log) bool {
	isBlank := func(voter cluster.Process) bool { return f.node(voter.Node) != nil && f.node(voter.Node).Disk.Blank }
	denies := func(voter cluster.Process) bool {
		return f.node(voter.Node) != nil && !isBlank(voter) || isAbandoned(f.Epoch, voter)
	}
	return slices.ContainsFunc(voters(log), isBlank) && !f.Epoch.Blocks(log, denies)
}

// Enough reports whether the reports of some nodes would end a log, if none of their disks is empty or old.
func Enough(epoch *cluster.Epoch, log *cluster.Log, nodes []Node) bool {
	var reports []Report
	for _, node := range nodes {
		var e cluster.LogEvidence
		if node.Disk.Damaged && !slices.Contains(log.Voters, node.Process) {
			e.Lost = cluster.Never
		}
		reports = append(reports, Read(node.Process, e))
	}
	_, obstacle := endOf(epoch, log, reports)
	return obstacle.Reason == None
}
