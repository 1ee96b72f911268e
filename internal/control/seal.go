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
	// reports has, for each log, the last report of each process.
	reports [][]report
	resend  actor.Every
	// copying says for which logs a copy has been asked since the last resend.
	copying []bool
	// leaves is the choked site for whose sake the epoch ends, or "".
	leaves cluster.Site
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
	reports := slices.DeleteFunc(s.reports[m.Name.Log], func(r report) bool { return r.from == from })
	s.reports[m.Name.Log] = append(reports, report{from, *m})
}

// end returns a timestamp that bounds all that any frontier can have seen of a log, if the reports are
// enough to tell.
//
// Every quorum that could have made an entry durable must have a member that has stopped, and that
// remembers its votes. A node that has restarted has stopped, but its disk may be old. That is so in one
// site at most, and nobody knows in which, so the reports must be enough whichever it is [R8].
//
// A node whose log goes on after a gap, and beyond that timestamp, is known to have lost entries. So is one whose
// log is damaged at its end. It never counts as one that remembers, and unless the others are enough it must first get all that they have.
// Its site is then the one with an old disk, and a blank disk elsewhere is a second, which must not count either.
// Nor must one that its entries show to be old.
func end(epoch *cluster.Epoch, log *cluster.Log, reports []report) (highest clock.Timestamp, ok bool) {
	isSilent := func(voter cluster.Process) bool {
		return !slices.ContainsFunc(reports, func(r report) bool { return r.from.Node == voter.Node })
	}
	// A node may have answered from an empty disk, and since from its own.
	isBlank := func(voter cluster.Process) bool {
		return !isSilent(voter) && !slices.ContainsFunc(reports, func(r report) bool { return r.from.Node == voter.Node && !r.Blank })
	}
	if mayHaveCommittedAlone(epoch, log, isBlank, isSilent) {
		return 0, false
	}
	reports = slices.Concat(reports, wipedReports(epoch, log, reports))
	highest = highestEnd(reports)
	whole := slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return max(r.Beyond, r.Lost) > highest })
	if enough(epoch, log, whole) {
		return highest, true
	}
	outdated := provenOld(epoch, log, reports, whole)
	isWhole := func(voter cluster.Process) bool {
		return slices.ContainsFunc(whole, func(r report) bool {
			return r.from == voter || r.from.Node == voter.Node && !r.Blank && epoch.SiteOf(voter.Node) != outdated
		})
	}
	return highest, !mending(reports) && enough(epoch, log, reports) && epoch.Blocks(log, isWhole)
}

// mayHaveCommittedAlone reports whether voters whose disks are known not to be their own make a quorum, together with those that are
// absent. More than one site's disks are then old, and the right ones may yet come back. The abandoned have been given up.
func mayHaveCommittedAlone(epoch *cluster.Epoch, log *cluster.Log, blank, absent func(cluster.Process) bool) bool {
	mayTestify := func(voter cluster.Process) bool {
		member := epoch.Member(voter.Node)
		return !blank(voter) && !absent(voter) || member != nil && member.Abandoned
	}
	return slices.ContainsFunc(slices.Concat(log.VoterSets()...), blank) && !epoch.Blocks(log, mayTestify)
}

// LacksVotes reports whether some log cannot be ended, since too many of its voters have empty or old disks.
func LacksVotes(view *cluster.View) bool {
	absent := func(voter cluster.Process) bool { return !view.Peer(voter.Node).Alive }
	blank := func(voter cluster.Process) bool { return !absent(voter) && view.Peer(voter.Node).Status.Blank }
	return slices.ContainsFunc(view.Epoch.Logs, func(l cluster.Log) bool { return mayHaveCommittedAlone(view.Epoch, &l, blank, absent) })
}

// isBlank is as in cluster.Status.
func (c *Control) isBlank() bool {
	elsewhere := func(voter cluster.Process) bool {
		return voter.Node == c.board.Self.Node && !slices.Contains(c.boots, voter.Boot)
	}
	return !c.found.OtherLogBoots && slices.ContainsFunc(c.epoch.Logs, func(l cluster.Log) bool {
		return slices.ContainsFunc(slices.Concat(l.VoterSets()...), elsewhere)
	})
}

// provenOld returns the log's home if none of the voters there knows of an entry that another site has had, and otherwise "".
// An entry leaves home only once it is synced there.
func provenOld(epoch *cluster.Epoch, log *cluster.Log, reports, whole []report) cluster.Site {
	home, highest := epoch.SiteOf(log.Adjudicator().Node), highestEnd(reports)
	for _, voter := range slices.Concat(log.VoterSets()...) {
		if epoch.SiteOf(voter.Node) == home && !slices.ContainsFunc(whole, func(r report) bool { return r.from.Node == voter.Node }) {
			return ""
		}
	}
	had := func(through clock.Timestamp) bool { return highest < through && through != cluster.Never }
	if slices.ContainsFunc(reports, func(r report) bool { return epoch.SiteOf(r.from.Node) != home && (had(r.Beyond) || had(r.Lost)) }) {
		return home
	}
	return ""
}

// mending reports whether some node may get beyond all others, once it has what it is fetching.
func mending(reports []report) bool {
	highest := highestEnd(reports)
	return slices.ContainsFunc(reports, func(r report) bool { return highest < r.Beyond && (r.End < highest || r.Mending) })
}

// enough reports whether every quorum has a member that remembers, whichever one site's disks are old.
func enough(epoch *cluster.Epoch, log *cluster.Log, reports []report) bool {
	for _, old := range epoch.Sites() {
		remembers := func(voter cluster.Process) bool {
			return slices.ContainsFunc(reports, func(r report) bool {
				return r.from == voter || r.from.Node == voter.Node && epoch.SiteOf(voter.Node) != old
			})
		}
		if !epoch.Blocks(log, remembers) {
			return false
		}
	}
	return true
}

func highestEnd(reports []report) (highest clock.Timestamp) {
	for _, r := range reports {
		highest = max(highest, r.End)
	}
	return highest
}

// seal asks for what is still missing. Once every log is sealed and in two sites, it returns the
// epoch as it will be remembered. The cut is the least of the logs' ends: whatever lies above it, in
// any log, is void, and no frontier got there.
func (c *Control) seal(view *cluster.View, now time.Duration) (cluster.Past, bool) {
	s, epoch := c.sealing, c.epoch
	past := cluster.Past{Number: epoch.Number, Founder: epoch.Founder, Start: epoch.Start, Cut: cluster.Never}
	if c.lacksStart(view, now) || c.lacksCheckpoint(view, now) {
		clear(s.reports) // They may be from the very disks that are to be replaced.
		return past, false
	}
	resends := s.resend.Due(now, sealResend)
	if resends {
		clear(s.copying)
		c.sendSeals()
	}
	for id := range epoch.Logs {
		if mending(s.reports[id]) {
			// One that has gone can neither get entries nor give them.
			s.reports[id] = slices.DeleteFunc(s.reports[id], func(r report) bool { return !view.Running(r.from) })
		}
		highest, ok := c.endOf(cluster.LogID(id))
		if shunned := c.shunned(); !ok && len(shunned) > 0 && !mending(s.reports[id]) {
			highest, ok = endWithout(shunned, &epoch.Logs[id], s.reports[id])
		}
		if !ok {
			return past, false
		}
		if witnesses := c.mayHaveMore(view, cluster.LogID(id), highest, now); len(witnesses) > 0 {
			for i := 0; resends && i < len(witnesses); i++ {
				c.env.Send(witnesses[i], actor.CommitLog, c.sealOf(cluster.LogID(id)))
			}
			return past, false
		}
		if c.endsTooSoon(view, cluster.LogID(id), highest, now) {
			// They may be from the very disks that are being replaced.
			s.reports[id] = slices.DeleteFunc(s.reports[id], func(r report) bool { return !view.Running(r.from) })
			return past, false
		}
		past.Cut = min(past.Cut, highest)
	}
	if past.Cut < c.leastCut() {
		return past, false // Some node lists more than has been reported. It is asked once it is well.
	}
	if c.disproved(view, past.Cut, now) || c.hasLostSuccessor(view, now) {
		return past, false
	}
	sealed := true
	for id := range epoch.Logs {
		holders, sites := slices.Clone(epoch.Logs[id].Holders), []cluster.Site(nil)
		copies := c.copies(view, cluster.LogID(id), past.Cut)
		for _, node := range copies {
			holders, sites = appendNew(holders, node), appendNew(sites, epoch.SiteOf(node))
		}
		past.Holders = append(past.Holders, holders)
		if len(sites) < 2 {
			sealed = false
			c.secure(view, cluster.LogID(id), copies)
		}
	}
	return past, sealed
}

// mayHaveMore returns the nodes that are no voters, and may have had a log beyond its end. One may have voted under a revision that two
// sites have forgotten. Any entry may be kept, so its report does no harm if it has not.
//
// Its status lists only whole stretches. So if another site's disks are blank it is asked in any case, however unwell, and is waited for as a voter
// would be while its log is damaged beyond the end.
func (c *Control) mayHaveMore(view *cluster.View, id cluster.LogID, end clock.Timestamp, now time.Duration) (nodes []cluster.NodeID) {
	s, log := c.sealing, &c.epoch.Logs[id]
	if view.Running(log.Adjudicator()) {
		return nil
	}
	goesOn := func(has cluster.Stretch) bool {
		return has.Epoch == c.epoch.Number && has.Log == id && has.Through > end
	}
	for i := range view.Peers {
		peer := &view.Peers[i]
		if !peer.Alive || log.HasVoterAt(peer.Node) {
			continue
		}
		needed := c.needsWordOf(peer.Site, id)
		if !needed && c.wouldDelay(view, peer, log) {
			continue
		}
		switch j := slices.IndexFunc(s.reports[id], func(r report) bool { return r.from == peer.Process }); {
		case j < 0 && (needed || slices.ContainsFunc(peer.Status.Logged, goesOn)):
			if peer.Status.Stuck && c.complain.Due(now, complainEvery) {
				c.env.Logger().Error("a disk is empty or old, and a node that may have its commits is stuck; restart that node", "witness", peer.Node)
			}
			nodes = append(nodes, peer.Node)
		case j >= 0 && needed && max(s.reports[id][j].Beyond, s.reports[id][j].Lost) > end:
			if c.complain.Due(now, complainEvery) {
				c.env.Logger().Error("a node's log is damaged beyond what the voters have, and a disk in another site is empty or old; "+
					`put the right disks back, or see "A bad disk" in docs/runbook.md`, "witness", peer.Node)
			}
			nodes = append(nodes, peer.Node)
		}
	}
	return nodes
}

// wouldDelay reports whether an ordinary fail-over should do without a node that is no voter. A slow disk does not hinder
// a report, but only the copy after it. That is spared while enough voters run, since those have forgotten nothing.
func (c *Control) wouldDelay(view *cluster.View, peer *cluster.Peer, log *cluster.Log) bool {
	if c.lost(peer) || peer.Status.Stuck || peer.Site == c.sealing.leaves {
		return true
	}
	return peer.Status.SlowDisk && c.epoch.Blocks(log, view.Running)
}

// needsWordOf reports whether a log's end rests on the disks of a site, since others are blank. An operator may have vouched for those.
func (c *Control) needsWordOf(site cluster.Site, id cluster.LogID) bool {
	remembers := func(voter cluster.Process) bool {
		member := c.epoch.Member(voter.Node)
		return member != nil && member.Abandoned || slices.ContainsFunc(c.sealing.reports[id], func(r report) bool {
			return r.from == voter || r.from.Node == voter.Node && !r.Blank && c.epoch.SiteOf(voter.Node) != site
		})
	}
	return len(c.shunned()) == 0 && !c.epoch.Blocks(&c.epoch.Logs[id], remembers)
}

// endOf is end for the reports so far. It does without those of a choked site if it can, since a cut above the
// entries that are stuck there would have to wait for them.
func (c *Control) endOf(id cluster.LogID) (highest clock.Timestamp, ok bool) {
	s, log := c.sealing, &c.epoch.Logs[id]
	if s.leaves != "" {
		others := slices.DeleteFunc(slices.Clone(s.reports[id]), func(r report) bool { return c.epoch.SiteOf(r.from.Node) == s.leaves })
		if highest, ok = end(c.epoch, log, others); ok {
			return highest, true
		}
	}
	return end(c.epoch, log, s.reports[id])
}

func (c *Control) sendSeals() {
	for id := range c.epoch.Logs {
		var asked []cluster.NodeID
		for _, voter := range slices.Concat(c.epoch.Logs[id].VoterSets()...) {
			if !slices.Contains(asked, voter.Node) {
				asked = append(asked, voter.Node)
				c.env.Send(voter.Node, actor.CommitLog, c.sealOf(cluster.LogID(id)))
			}
		}
	}
}

func (c *Control) sealOf(id cluster.LogID) *commitlog.Seal {
	return &commitlog.Seal{Name: commitlog.Name{Epoch: c.epoch.Number, Log: id}, Revision: c.epoch.Revision, Steward: c.board.Self.Node}
}

// copies returns the nodes within reach that have a log on disk as far as the cut, nearest first. The
// voters at home go on hearing from the other sites, so mostly this needs no question to those.
func (c *Control) copies(view *cluster.View, id cluster.LogID, cut clock.Timestamp) []cluster.NodeID {
	var nodes []cluster.NodeID
	for _, r := range c.sealing.reports[id] {
		for _, copy := range r.Copies {
			if copy.Synced >= cut && view.Running(copy.Process) && !c.lost(view.Peer(copy.Node)) {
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
	case peer.Process == c.beats.from:
		return c.beats.overdue()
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

// lacksStart reports whether no disk within reach has the end of the epoch before. That was in two sites, so if those are here, both
// have old or empty disks, and a cut would void what their own have. To wait costs nothing: no successor could commit either
// until some frontier has passed that end, and a frontier needs no seal to get there.
func (c *Control) lacksStart(view *cluster.View, now time.Duration) bool {
	lacks := !view.ReachesStart()
	if lacks && now > c.sealing.began+sealLimit && c.complain.Due(now, complainEvery) {
		c.env.Logger().Error("no disk within reach has the commits that came before this epoch; "+
			"bring back the nodes that are away, put the right disks back, or restore a backup into a new cluster", "epoch", c.epoch.Number)
	}
	return lacks
}

// leastCut returns how far the revision proves the logs to have gone. An operator who abandons nodes gives up what only those have.
func (c *Control) leastCut() clock.Timestamp {
	if len(c.shunned()) > 0 {
		return c.epoch.Start
	}
	return c.epoch.Checkpoint
}

// lacksCheckpoint is lacksStart for this epoch's own commits, as far as a frontier had got when the voters last changed. A right
// cut lies above those, so no successor could commit without them either.
func (c *Control) lacksCheckpoint(view *cluster.View, now time.Duration) bool {
	lacks := c.leastCut() > c.epoch.Start && !view.ReachesCheckpoint()
	if lacks && now > c.sealing.began+sealLimit && c.complain.Due(now, complainEvery) {
		c.env.Logger().Error("no disk within reach has the logs as far as they were when their voters last changed; "+
			`bring back the nodes that are away, put the right disks back, or see "Two lost sites" in docs/runbook.md`, "epoch", c.epoch.Number)
	}
	return lacks
}

// endsTooSoon reports whether a log is known to have been durable beyond the end that was found. Some quorum had it that far, and an
// end bounds what any quorum had unless disks in two sites are bad. An operator who abandons nodes gives up what only those have.
func (c *Control) endsTooSoon(view *cluster.View, id cluster.LogID, end clock.Timestamp, now time.Duration) bool {
	witness := knowsOfMore(view, id, end)
	if witness == "" || len(c.shunned()) > 0 {
		return false
	}
	if now > c.sealing.began+sealLimit && c.complain.Due(now, complainEvery) {
		c.env.Logger().Error("a log was durable further than its voters now have it, so disks in two sites are old, empty or damaged; "+
			`put the right disks back, or see "Two lost sites" in docs/runbook.md`, "witness", witness)
	}
	return true
}

// knowsOfMore returns a node within reach that knows a log to be durable beyond a timestamp by other signs than its entries, or "".
func knowsOfMore(view *cluster.View, id cluster.LogID, end clock.Timestamp) cluster.NodeID {
	for _, peer := range view.Peers {
		known := max(furthest(peer.Status.Unreceived, view.Epoch, id), peer.Status.Remnant.In(view.Epoch))
		if peer.Alive && known > max(end, view.Epoch.Start) {
			return peer.Node
		}
	}
	return ""
}

// furthest returns how far some stretches take one of an epoch's logs.
func furthest(stretches []cluster.Stretch, epoch *cluster.Epoch, id cluster.LogID) clock.Timestamp {
	end := epoch.Start
	for _, s := range stretches {
		if s.Epoch == epoch.Number && s.Log == id {
			end = max(end, s.Through)
		}
	}
	return end
}

// furthestCopy returns how far any node within reach has a log.
func furthestCopy(view *cluster.View, id cluster.LogID) clock.Timestamp {
	end := view.Epoch.Start
	for _, peer := range view.Peers {
		if peer.Alive {
			end = max(end, furthest(peer.Status.Logged, view.Epoch, id))
		}
	}
	return end
}

// KnowsOfLostEnd returns a node that knows some log to be durable beyond every copy within reach, or "". See endsTooSoon.
func KnowsOfLostEnd(view *cluster.View) cluster.NodeID {
	for i := range view.Epoch.Logs {
		if view.Epoch.Blocks(&view.Epoch.Logs[i], view.Running) {
			continue // While voters run, pings tell of different moments.
		}
		id := cluster.LogID(i)
		if witness := knowsOfMore(view, id, furthestCopy(view, id)); witness != "" {
			return witness
		}
	}
	return ""
}

// SealedWithDamage returns a node within reach that has told a seal of a damaged log, or "". See end and mayHaveMore.
func SealedWithDamage(view *cluster.View) cluster.NodeID {
	for _, peer := range view.Peers {
		if peer.Alive && peer.Status.Sealed && peer.Status.LogDamaged {
			return peer.Node
		}
	}
	return ""
}

// AheadOfLogs returns a node whose store has got further than every copy of some log within reach, or "". See disproved.
func AheadOfLogs(view *cluster.View) cluster.NodeID {
	epoch := view.Epoch
	for id := range epoch.Logs {
		if epoch.Blocks(&epoch.Logs[id], view.Running) {
			continue // While voters run, pings tell of different moments.
		}
		end := furthestCopy(view, cluster.LogID(id))
		for _, peer := range view.Peers {
			if peer.Alive && peer.Status.Epoch <= epoch.Number && peer.Status.Store.Frontier > end {
				return peer.Node
			}
		}
	}
	return ""
}

// HasLostEpoch returns a node within reach that has a log or a watermark of a later epoch than the view's, and no revision of it, or "".
// A node counts too if its revision of a later epoch is no higher than the view's, which one history cannot have.
func HasLostEpoch(view *cluster.View) cluster.NodeID {
	for _, peer := range view.Peers {
		if !peer.Alive {
			continue
		}
		s, e := peer.Status, view.Epoch
		crossed := s.Generation == e.Generation && s.Epoch > e.Number && s.Revision <= e.Revision
		if crossed || s.LostEpoch > e.Number || s.Voted.Follows(e) {
			return peer.Node
		}
	}
	return ""
}

// hasLostSuccessor reports whether the epoch has ended before. If one site's disks are old, the council still has that
// decision, and needs no seal to make it again. Another successor would lack the commits of the first [R7].
func (c *Control) hasLostSuccessor(view *cluster.View, now time.Duration) bool {
	witness := HasLostEpoch(view)
	if witness != "" && c.complain.Due(now, complainEvery) {
		c.env.Logger().Error("a node has the log or the watermark of an epoch that no file `control` within reach tells of; "+
			"put the right disks back, or restore a backup into a new cluster", "witness", witness)
	}
	return witness != ""
}

// secure has a log's last entries copied to a second site, since the cut will make them exist.
func (c *Control) secure(view *cluster.View, id cluster.LogID, copies []cluster.NodeID) {
	s := c.sealing
	if len(copies) == 0 {
		// The only copy has gone away. The other reports may be enough for a lower cut.
		s.reports[id] = slices.DeleteFunc(s.reports[id], func(r report) bool { return !view.Running(r.from) })
		return
	}
	if s.copying[id] {
		return
	}
	s.copying[id] = true
	m := c.sealOf(id)
	m.CopyFrom = copies[0]
	// Every voter that is alive is asked, since any of them may be slow. Another node of a second
	// site stands in if there is no such voter, or its disk is bad.
	fit := func(peer *cluster.Peer) bool { return peer.Alive && peer.Site != c.epoch.SiteOf(m.CopyFrom) }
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
