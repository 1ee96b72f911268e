package control

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
)

// sealing ends an epoch's logs, and finds its cut. Anyone may seal at any time without harm to a
// promise, and any cut that it finds is a right one. The council only picks among them.
type sealing struct {
	began time.Duration
	// leaves is a site whose adjudicators are given up since it is silent or choked, or "".
	leaves cluster.Site
	// logs are the epoch's, and then those of the one before while its cut is in doubt.
	logs   []*logSeal
	resend actor.Every
	// open says that the cut is to be left open (opencut.go). The voters then go on for grace.
	open  bool
	grace time.Duration
}

// logSeal is the sealing of one log.
type logSeal struct {
	name  commitlog.Name
	epoch *cluster.Epoch
	*cluster.Log
	// reports has the last report of each process.
	reports []report
	// reach says which of its voters are asked.
	reach reach
	// copying says that a copy has been asked for since the last resend.
	copying bool
}

// reach is a choice of voters to seal. Either home or all the other sites are enough, and the log goes on for as long
// as the rest still vote.
type reach uint8

const (
	undecided reach = iota
	// homeFirst lets what has left home become durable, so that fewer requests wait for the next epoch.
	homeFirst
	// awayOnly gives up what is stuck at a home that is being left. A cut above that would have to wait for it.
	awayOnly
	everyVoter
)

type report struct {
	from cluster.Process
	commitlog.Sealed
}

func (c *Control) newSealing(leaves cluster.Site, now time.Duration) *sealing {
	s := &sealing{began: now, leaves: leaves}
	for epoch := c.epoch; epoch != nil; epoch = epoch.Ending {
		for id := range epoch.Logs {
			s.logs = append(s.logs, &logSeal{name: commitlog.Name{Epoch: epoch.Number, Log: cluster.LogID(id)}, epoch: epoch, Log: &epoch.Logs[id]})
		}
	}
	c.considerOpenCut(s, c.board.View.Load(), now)
	return s
}

func (s *sealing) add(from cluster.Process, m *commitlog.Sealed) {
	for _, log := range s.logs {
		if log.name == m.Name {
			log.reports = append(slices.DeleteFunc(log.reports, func(r report) bool { return r.from == from }), report{from, *m})
		}
	}
}

// end returns a timestamp that bounds all that any frontier can have seen of a log, if the reports are
// enough to tell.
//
// Every quorum that could have made an entry durable must have a member that has stopped, and that
// remembers its votes. A node that has restarted has stopped, but its disk may be old. That is so in one
// site at most, and nobody knows in which, so the reports must be enough whichever it is [R8].
func end(epoch *cluster.Epoch, log *cluster.Log, reports []report) (highest clock.Timestamp, ok bool) {
	for _, old := range epoch.Sites() {
		remembers := func(voter cluster.Process) bool {
			return slices.ContainsFunc(reports, func(r report) bool {
				return r.from == voter || r.from.Node == voter.Node && epoch.SiteOf(voter.Node) != old
			})
		}
		if !epoch.Blocks(log, remembers) {
			return 0, false
		}
	}
	return highestEnd(reports), true
}

func highestEnd(reports []report) (highest clock.Timestamp) {
	for _, r := range reports {
		highest = max(highest, r.End)
	}
	return highest
}

// ending is how an epoch is to end.
type ending struct {
	// past is all earlier epochs as they will be remembered, with this one last.
	past []cluster.Past
	open bool
}

func (e ending) cut() clock.Timestamp { return e.past[len(e.past)-1].Cut }

// seal asks for what is still missing, and reports whether the epoch can end. The cut is the least of the logs' ends:
// whatever lies above it, in any log, is void, and no frontier got there. Unless it is left open, every log must be in two sites that far.
func (c *Control) seal(view *cluster.View, now time.Duration) (ending, bool) {
	s := c.sealing
	if c.cutStands {
		s.logs = s.logs[:len(c.epoch.Logs)]
	}
	c.askVoters(view, now)
	cut, ok := c.leastEnd(view)
	if !ok || c.disproved(view, cut, now) {
		return ending{}, false
	}
	e := ending{past: append(slices.Clone(c.epoch.Past), c.epoch.Current()), open: s.open}
	// A cut below the epoch's start lowers the open one before it, and leaves this epoch empty [R12].
	for i := max(len(e.past)-2, 0); i < len(e.past); i++ {
		past := &e.past[i]
		past.Start, past.Cut, past.Holders = min(past.Start, cut), min(past.Cut, cut), slices.Clone(past.Holders)
	}
	if e.open {
		return e, true
	}
	for _, log := range s.logs {
		past := &e.past[len(e.past)-1-int(c.epoch.Number-log.name.Epoch)]
		copies, sites := c.copies(view, log, past.Cut), []cluster.Site(nil)
		for _, node := range copies {
			sites = appendNew(sites, c.epoch.SiteOf(node))
		}
		past.Holders[log.name.Log] = appendNew(slices.Clone(past.Holders[log.name.Log]), copies...)
		if len(sites) < 2 {
			ok = false
			c.secure(view, log, copies)
		}
	}
	return e, ok
}

// leastEnd returns the least of the logs' ends, if the reports are enough to tell.
func (c *Control) leastEnd(view *cluster.View) (least clock.Timestamp, ok bool) {
	least = cluster.Never
	for _, log := range c.sealing.logs {
		highest, ok := end(log.epoch, log.Log, c.usable(log, view))
		if shunned := c.shunned(); !ok && len(shunned) > 0 {
			highest, ok = endWithout(shunned, log.Log, log.reports)
		}
		if !ok {
			return 0, false
		}
		if log.epoch == c.epoch || highest < c.epoch.Start {
			least = min(least, highest)
		}
	}
	return least, true
}

// askVoters sends the seals that are due.
func (c *Control) askVoters(view *cluster.View, now time.Duration) {
	s := c.sealing
	resend := s.resend.Due(now, sealResend)
	if s.open && c.mustCloseCut(view, now) {
		s.open, s.grace = false, 0
		for _, log := range s.logs {
			log.reports, log.reach = nil, undecided // Their ends may lie where the log never gets.
		}
	}
	for _, log := range s.logs {
		log.copying = log.copying && !resend
		if next := c.nextReach(log, view, now); resend || next != log.reach {
			log.reach = next
			c.sendSeals(log)
		}
	}
}

// prompt reports whether a voter can be counted on in a hand-off.
func (c *Control) prompt(view *cluster.View, voter cluster.Process) bool {
	return view.Running(voter) && !c.lost(view.Peer(voter.Node))
}

// homeOverdue reports whether the voters at a log's home should have answered by now.
func (s *sealing) homeOverdue(log *logSeal, view *cluster.View, now time.Duration) bool {
	return now >= s.began+sealResend+min(view.Peer(log.Adjudicator().Node).RTT, sealResend)
}

func (c *Control) nextReach(log *logSeal, view *cluster.View, now time.Duration) reach {
	s, home := c.sealing, log.epoch.Quorum(log.Voters).Home()
	if s.open {
		return homeFirst // The other sites have yet to vote.
	}
	_, enough := end(log.epoch, log.Log, log.reports)
	switch log.reach {
	case undecided:
		if log.epoch.SiteOf(home[0].Node) == s.leaves {
			return awayOnly
		} else if cluster.Majority(home, func(voter cluster.Process) bool { return c.prompt(view, voter) }) {
			return homeFirst
		}
	case homeFirst:
		if enough {
			return awayOnly // They are asked for their copies.
		} else if !s.homeOverdue(log, view, now) {
			return homeFirst
		}
	case awayOnly:
		if now < s.began+farRoundTrip || enough && s.leaves != "" {
			return awayOnly
		}
	}
	return everyVoter
}

func (c *Control) sendSeals(log *logSeal) {
	var asked []cluster.NodeID
	if log.reach == homeFirst && c.canSealAround(log) {
		asked = append(asked, log.Adjudicator().Node)
	}
	for _, voter := range slices.Concat(log.VoterSets()...) {
		atHome := log.epoch.SiteOf(voter.Node) == log.epoch.SiteOf(log.Adjudicator().Node)
		spared := log.reach == homeFirst
		if atHome {
			spared = log.reach == awayOnly
		}
		if !spared && !slices.Contains(asked, voter.Node) {
			asked = append(asked, voter.Node)
			c.env.Send(voter.Node, actor.CommitLog, c.sealOf(log))
		}
	}
}

// canSealAround reports whether a log's adjudicator is a straggler that the other voters at home can do without. Its
// last entries would raise the cut, and be slow to reach a second site.
func (c *Control) canSealAround(log *logSeal) bool {
	view, others := c.board.View.Load(), log.epoch.Quorum(log.Voters).Home()[1:]
	absent := func(voter cluster.Process) bool { return !view.Running(voter) || view.Peer(voter.Node).Quiet }
	return view.Peer(log.Adjudicator().Node).Straggling && len(others) == fullSite-1 && !slices.ContainsFunc(others, absent)
}

func (c *Control) sealOf(log *logSeal) *commitlog.Seal {
	return &commitlog.Seal{Name: log.name, Revision: c.epoch.Revision, Proposer: c.board.Self.Node, Grace: c.sealing.grace}
}

// copies returns the nodes within reach that have a log on disk as far as the cut, nearest first. The
// voters at home go on hearing from the other sites, so mostly this needs no question to those.
func (c *Control) copies(view *cluster.View, log *logSeal, cut clock.Timestamp) []cluster.NodeID {
	var nodes []cluster.NodeID
	for _, r := range log.reports {
		for _, copy := range r.Copies {
			if copy.Synced >= cut && c.prompt(view, copy.Process) {
				nodes = appendNew(nodes, copy.Node)
			}
		}
	}
	return view.Nearest(nodes)
}

// lost reports whether a peer should be counted out of a hand-off, although it may not yet be given up.
func (c *Control) lost(peer *cluster.Peer) bool {
	switch {
	case peer.Quiet:
		return true
	case !c.confirmed || peer.Node == c.board.Self.Node:
		return false
	case peer.Process == c.heartbeats.from:
		return c.heartbeats.overdue()
	}
	return !c.peer(peer.Node).heardWithin(siteSilence, c.looked)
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
func (c *Control) secure(view *cluster.View, log *logSeal, copies []cluster.NodeID) {
	if len(copies) == 0 {
		// The only copy has gone away. The other reports may be enough for a lower cut.
		log.reports = slices.DeleteFunc(log.reports, func(r report) bool { return !view.Running(r.from) })
		return
	}
	if log.copying {
		return
	}
	log.copying = true
	m := c.sealOf(log)
	m.CopyFrom = copies[0]
	// Every voter that is alive is asked, since any of them may be slow. Another node of a second
	// site stands in if there is no such voter, or its disk is bad.
	fit := func(peer *cluster.Peer) bool { return peer.Alive && peer.Site != c.epoch.SiteOf(m.CopyFrom) }
	covered := false
	for _, voter := range log.Voters {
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
