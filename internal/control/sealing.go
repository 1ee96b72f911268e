package control

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/control/seal"
	"tidewater/internal/storage/commitlog"
)

// sealing is one attempt to end an epoch's logs. It gathers reports and sends requests. Package seal makes every decision.
type sealing struct {
	began time.Duration
	// reports is as in seal.Facts.
	reports [][]seal.Report
	resend  actor.Every
	// copying says for which logs a copy has been asked since the last resend.
	copying []bool
	// leaves is the congested site for whose sake the epoch ends, or "".
	leaves cluster.Site
}

func newSealing(epoch *cluster.Epoch, now time.Duration) *sealing {
	return &sealing{began: now, reports: make([][]seal.Report, len(epoch.Logs)), copying: make([]bool, len(epoch.Logs))}
}

func (s *sealing) add(from cluster.Process, m *commitlog.Sealed) {
	if int(m.Name.Log) >= len(s.reports) {
		return
	}
	reports := slices.DeleteFunc(s.reports[m.Name.Log], func(r seal.Report) bool { return r.From == from })
	s.reports[m.Name.Log] = append(reports, seal.Read(from, m.LogEvidence))
}

// due returns those of a verdict's requests that are to be sent now. A copy is asked for at once, and everything again after sealResend.
func (s *sealing) due(requests []seal.Request, now time.Duration) (due []seal.Request) {
	resends := len(requests) > 0 && s.resend.Due(now, sealResend)
	if resends {
		clear(s.copying)
	}
	for _, r := range requests {
		if resends || r.CopyFrom != "" && !s.copying[r.Log] {
			due = append(due, r)
		}
	}
	for _, r := range due {
		s.copying[r.Log] = s.copying[r.Log] || r.CopyFrom != ""
	}
	return due
}

// seal asks for what is still missing, and returns how far it has come. offer is the one in the council's log, or nil.
func (c *Control) seal(view *cluster.View, offer *cluster.Epoch, now time.Duration) seal.Verdict {
	s, epoch := c.proposer.sealing, c.epoch
	facts := seal.Facts{Epoch: epoch, Nodes: sealNodes(view, anyPeer), Reports: s.reports, Abandoning: c.placement.abandoning(), Leaving: s.leaves}
	for i := range facts.Nodes {
		facts.Nodes[i].Late = c.detector.lost(view.Peer(facts.Nodes[i].Node))
	}
	if offer != nil {
		facts.Offered = offer.Start
	}
	verdict := seal.Decide(facts)
	s.reports = verdict.Reports
	if now < s.began+sealResend && s.leaves == "" && c.homeCanSeal(view) {
		// The other sites are left to vote for the last entries, which are on their way there. Their clients wait for that, and so does an offer.
		verdict.Ask = slices.DeleteFunc(verdict.Ask, func(r seal.Request) bool { return c.detector.isFar(r.To) && !c.detector.isAtHome(r.To) })
	}
	for _, r := range s.due(verdict.Ask, now) {
		m := c.sealOf(r.Log)
		m.CopyFrom = r.CopyFrom
		c.env.Send(r.To, actor.CommitLog, m)
	}
	if why := verdict.Obstacle.Explain(epoch.Number); why != "" && now > s.began+sealLimit && c.complain.Due(now, complainEvery) {
		c.env.Logger().Error("the epoch cannot be ended", "epoch", epoch.Number, "why", why)
	}
	return verdict
}

// homeCanSeal reports whether the voters at a lone adjudicator's site are well enough to end the log by themselves.
func (c *Control) homeCanSeal(view *cluster.View) bool {
	d := c.detector
	answers := func(voter cluster.Process) bool {
		peer := view.Peer(voter.Node)
		return d.isAtHome(voter.Node) && view.Running(voter) && !d.lost(peer) && !peer.Status.Stuck
	}
	return len(d.home) > 0 && c.epoch.Blocks(&c.epoch.Logs[0], answers)
}

func (c *Control) sealOf(id cluster.LogID) *commitlog.Seal {
	return &commitlog.Seal{Name: commitlog.Name{Epoch: c.epoch.Number, Log: id}, Revision: c.epoch.Revision, Proposer: c.board.Self.Node}
}

// sealNodes returns some of the peers within reach, as a seal sees them.
func sealNodes(view *cluster.View, counts func(*cluster.Peer) bool) (nodes []seal.Node) {
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.Alive && counts(peer) {
			disk := seal.Examine(view.Epoch, peer.Node, peer.Status)
			if peer.Twin {
				disk.NoteTwin(peer.Node)
			}
			nodes = append(nodes, seal.Node{
				Process: peer.Process, Disk: disk,
				Stuck: peer.Status.Stuck, SlowDisk: peer.Status.SlowDisk, Far: peer.RTT >= farRoundTrip,
			})
		}
	}
	return nodes
}

func anyPeer(*cluster.Peer) bool { return true }

// sealable reports whether the answers of some of the nodes within reach would be enough to end a log.
func sealable(view *cluster.View, log *cluster.Log, answers func(*cluster.Peer) bool) bool {
	return seal.Enough(view.Epoch, log, sealNodes(view, answers))
}

// SealObstacle returns what the disks within reach put in the way of a seal, as far as heartbeats show.
func SealObstacle(view *cluster.View) seal.Obstacle {
	return seal.Forecast(seal.Facts{Epoch: view.Epoch, Nodes: sealNodes(view, anyPeer)})
}
