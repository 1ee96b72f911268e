package control

import (
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/commitlog"
)

const sealResend = 150 * time.Millisecond

// sealing ends an epoch's logs, and finds its cut. Anyone may seal at any time without harm to a
// promise, and any cut that it finds is a right one. The council only picks among them.
type sealing struct {
	began time.Duration
	// reports has, for each log, the highest report of each node.
	reports [][]report
	resend  actor.Every
	// copying says for which logs a copy has been asked since the last resend.
	copying []bool
}

type report struct {
	from cluster.Process
	commitlog.Sealed
}

func newSealing(epoch *cluster.Epoch, now time.Duration) *sealing {
	return &sealing{began: now, reports: make([][]report, len(epoch.Logs)), copying: make([]bool, len(epoch.Logs))}
}

func (s *sealing) add(from cluster.Process, m *commitlog.Sealed) {
	if int(m.Name.Log) >= len(s.reports) {
		return
	}
	reports := &s.reports[m.Name.Log]
	i := slices.IndexFunc(*reports, func(r report) bool { return r.from == from })
	if i < 0 {
		*reports = append(*reports, report{from, *m})
	} else if m.Closed >= (*reports)[i].Closed {
		(*reports)[i].Sealed = *m
	}
}

// end returns the report that bounds all that any frontier can have seen of a log, if the reports
// are enough to tell.
//
// An entry counts once it is on the leader and one follower. So each such pair must be stopped, and
// must be known about: through a member of it that has not restarted, or else through both, since
// at most one site's disks are old. When that is in doubt, the cluster waits for the site that knows.
// Also no two voters may be left that could call a snapshot fresh.
func end(log *cluster.Log, reports []report) (highest report, ok bool) {
	heard := func(voter cluster.Process) (answered, trusted bool) {
		for _, r := range reports {
			if r.from.Node == voter.Node {
				answered, trusted = true, trusted || r.from == voter
				if highest.from.Node == "" || r.Closed > highest.Closed {
					highest = r
				}
			}
		}
		return answered, trusted
	}
	leaderAnswered, leaderTrusted := heard(log.Voters[0])
	silent := 0
	if !leaderAnswered {
		silent++
	}
	for _, follower := range log.Voters[1:] {
		answered, trusted := heard(follower)
		if !answered {
			silent++
		}
		if !leaderTrusted && !trusted && !(leaderAnswered && answered) {
			return report{}, false
		}
	}
	return highest, silent <= 1
}

// seal asks for what is still missing. Once every log is sealed and in two sites, it returns the
// epoch as it will be remembered. The cut is the least of the logs' ends: whatever lies above it, in
// any log, is void, and no frontier got there.
func (c *Control) seal(view *cluster.View, now time.Duration) (cluster.Past, bool) {
	s, epoch := c.sealing, c.epoch
	past := cluster.Past{Number: epoch.Number, Start: epoch.Start, Cut: cluster.Never}
	resend := s.resend.Due(now, sealResend)
	ends, sealed := make([]report, len(epoch.Logs)), true
	for id := range epoch.Logs {
		var ok bool
		ends[id], ok = end(&epoch.Logs[id], s.reports[id])
		past.Cut, sealed = min(past.Cut, ends[id].Closed), sealed && ok
		if resend {
			s.copying[id] = false
			for _, voter := range epoch.Logs[id].Voters {
				c.env.Send(voter.Node, actor.CommitLog, &commitlog.Seal{Name: commitlog.Name{Epoch: epoch.Number, Log: cluster.LogID(id)}})
			}
		}
	}
	if !sealed || c.disproved(view, past.Cut, now) {
		return past, false
	}
	for id := range epoch.Logs {
		holders, sites := epoch.Logs[id].Nodes(), []cluster.Site(nil)
		for _, r := range s.reports[id] {
			if r.Closed >= past.Cut {
				holders, sites = appendNew(holders, r.from.Node), appendNew(sites, epoch.SiteOf(r.from.Node))
			}
		}
		past.Holders = append(past.Holders, holders)
		if len(sites) < 2 {
			sealed = false
			c.secure(view, cluster.LogID(id), past.Cut)
		}
	}
	return past, sealed
}

// disproved reports whether some frontier has passed the cut, which takes bad disks in two sites. To go
// on would give that node's part of some commits without the rest. The right disks may yet come back.
func (c *Control) disproved(view *cluster.View, cut clock.Timestamp, now time.Duration) bool {
	i := slices.IndexFunc(view.Peers, func(p cluster.Peer) bool {
		return p.Alive && p.Status.Epoch <= c.epoch.Number && p.Status.Store.Frontier > cut
	})
	if i >= 0 && c.complain.Due(now, complainEvery) {
		c.env.Logger().Error("commits are missing from every copy of a log, so disks in two sites are old or empty; "+
			"put the right disks back, or restore a backup into a new cluster",
			"witness", view.Peers[i].Node, "missing", view.Peers[i].Status.Store.Frontier.Sub(cut).Round(time.Millisecond))
	}
	return i >= 0
}

// secure has a log's last entries copied to a second site, since the cut will make them exist.
func (c *Control) secure(view *cluster.View, id cluster.LogID, cut clock.Timestamp) {
	s := c.sealing
	has := slices.IndexFunc(s.reports[id], func(r report) bool { return r.Closed >= cut && view.Running(r.from) })
	if has < 0 {
		// The only copy has gone away. The other reports may be enough for a lower cut.
		s.reports[id] = slices.DeleteFunc(s.reports[id], func(r report) bool { return !view.Running(r.from) })
		return
	}
	if s.copying[id] {
		return
	}
	s.copying[id] = true
	source := s.reports[id][has]
	// A node that has nothing begins with an entry that exists, or it would have no end to report.
	m := &commitlog.Seal{Name: source.Name, CopyFrom: source.from.Node, First: source.Replicated}
	// Every voter that is alive is asked, since any of them may be slow. Another node of a second
	// site stands in if there is no such voter, or its disk is bad.
	fit := func(peer *cluster.Peer) bool { return peer.Alive && peer.Site != c.epoch.SiteOf(source.from.Node) }
	covered := false
	for _, voter := range c.epoch.Logs[id].Voters {
		if peer := view.Peer(voter.Node); fit(peer) {
			covered = covered || !peer.Status.SlowDisk && peer.RTT < farRoundTrip
			c.env.Send(voter.Node, actor.CommitLog, m)
		}
	}
	for i := 0; !covered && i < len(view.Peers); i++ {
		if peer := &view.Peers[i]; fit(peer) && !peer.Status.SlowDisk {
			covered = true
			c.env.Send(peer.Node, actor.CommitLog, m)
		}
	}
}
