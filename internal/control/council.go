package control

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// councilResend is how often a message of the council that has had no effect is sent again.
const councilResend = 150 * time.Millisecond

// council is this node's seat in the Raft group that decides the next revision. The first proposal
// that it commits is that revision, which names the next council. So there is exactly one successor
// [R7], and the group needs no snapshots and no changes of membership.
//
// Raft assumes that a disk never forgets, and a node that has restarted cannot tell whether its disk
// has. So it does not vote until it has heard from the other members [R8]: see recovery.go. Mostly the others decide
// without it, and it never has to.
type council struct {
	*common
	members []cluster.Process
	// self is this node's Raft id: its place among the members, from 1.
	self uint64
	// state is the last that was handed to the disk. It covers all that the others have been told.
	state councilState

	// raft is nil while the seat is in doubt.
	raft    *raft.RawNode
	storage *raft.MemoryStorage
	seatRecovery
	offering

	saving bool
	// proposedIn is the term in which this member last proposed.
	proposedIn uint64
	// lastCandidate is the other member that was last heard to campaign or to propose, and lastCampaign is when.
	lastCandidate cluster.Process
	lastCampaign  time.Duration
	// urged says that a candidate with a shorter log has been refused, and needs us to stand.
	urged bool
	// campaigned is about when this member last asked for votes, or 0.
	campaigned time.Duration
	// campaigns counts the terms in which it has stood.
	campaigns int
	// voteRequests has its requests for votes in the last of those, until one is refused.
	voteRequests []raftpb.Message
	refused      bool
	resend       actor.Every
}

type councilState struct {
	term, vote uint64
	entries    []raftpb.Entry
}

func (s *councilState) Fields(c *wire.Codec) {
	wire.Int(c, &s.term)
	wire.Int(c, &s.vote)
	wire.Each(c, &s.entries, entryFields)
	for i := range s.entries {
		c.Require(s.entries[i].Index == birthIndex+1+uint64(i))
	}
}

// compareLogs orders states by how complete Raft takes their logs to be.
func compareLogs(a, b councilState) int {
	last := func(s councilState) raftpb.Entry {
		if len(s.entries) == 0 {
			return raftpb.Entry{Term: birthTerm, Index: birthIndex}
		}
		return s.entries[len(s.entries)-1]
	}
	return cmp.Or(cmp.Compare(last(a).Term, last(b).Term), cmp.Compare(last(a).Index, last(b).Index))
}

// takeSeat returns this node's seat in the epoch's council, or nil. found is what its disk says.
func (c *Control) takeSeat(found councilState) *council {
	members := c.epoch.Council
	place := slices.IndexFunc(members, func(p cluster.Process) bool { return p.Node == c.board.Self.Node })
	if place < 0 {
		return nil
	}
	s := &council{common: c.common, members: members, self: uint64(place + 1), state: found}
	s.replies = map[cluster.NodeID]*recoveryReply{}
	if members[place] == c.board.Self {
		s.start(birthState(s.self))
		if place == 0 {
			appoint(s.raft, s.votes())
			s.state.term, s.state.vote = s.raft.BasicStatus().Term, s.self
		}
	}
	return s
}

func (s *council) start(state councilState) {
	s.state, s.storage = state, raft.NewMemoryStorage()
	// None of these can fail on a new MemoryStorage.
	_ = s.storage.ApplySnapshot(birthSnapshot(s.votes()))
	_ = s.storage.Append(slices.Clone(state.entries))
	_ = s.storage.SetHardState(raftpb.HardState{Term: state.term, Vote: state.vote, Commit: birthIndex})
	s.raft = newRaft(s.self, s.storage)
}

// canDecide reports whether the members within reach are enough: a majority that may vote, or
// else all, since then those in doubt can recover their seats. They must also if the majority
// needs a bad disk, which may never save its vote, or a slow link, over which each round takes seconds.
func (s *council) canDecide(view *cluster.View) (can, mustRecover bool) {
	isAwaited := func(member cluster.Process) bool {
		return !view.Peer(member.Node).Alive && !slices.Contains(s.without, member.Node)
	}
	seated := func(member cluster.Process) bool { return IsSeated(view, member) }
	well := func(member cluster.Process) bool { return seated(member) && isQuick(view.Peer(member.Node)) }
	return s.epoch.Decides(seated) || !slices.ContainsFunc(s.members, isAwaited), !s.epoch.Decides(well)
}

// IsSeated reports whether a member of the council is within reach, may vote, and is listened to.
func IsSeated(view *cluster.View, member cluster.Process) bool {
	if isIgnored(view, member.Node) {
		return false
	}
	peer := view.Peer(member.Node)
	if peer.Status.Revision == view.Epoch.Revision {
		return peer.Alive && peer.Status.Seated
	}
	return view.Running(member) // It takes its seat as soon as it hears of the revision.
}

func isIgnored(view *cluster.View, node cluster.NodeID) bool {
	return slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool {
		return p.Alive && p.Status.Revision == view.Epoch.Revision && p.Status.Ignores == node
	})
}

// hearsMajority reports whether most members are not only alive but prompt. A node that is being cut
// off gives up its peers one by one, and must not end the epoch for the sake of the first.
func (s *council) hearsMajority(view *cluster.View) bool {
	return s.epoch.Decides(func(member cluster.Process) bool {
		peer := view.Peer(member.Node)
		return peer.Alive && !peer.Quiet || s.standIn != 0 && member == s.members[s.standIn-1]
	})
}

// ignores reports whether no Raft message may pass between this member and another, in either direction.
// Our reply may have left out what the absent member acknowledges. And the stand-in would be told to
// commit entries that it is only taken to have, and would decide whatever it has in their place.
func (s *council) ignores(node cluster.NodeID) bool {
	return node == s.deaf || s.standIn != 0 && slices.Contains(s.without, node)
}

func (c *Control) stepCouncil(from cluster.Process, m raftpb.Message) {
	s := c.council
	if s == nil || s.raft == nil || m.From-1 >= uint64(len(s.members)) || s.members[m.From-1].Node != from.Node {
		return
	}
	if s.ignores(from.Node) || !c.plausible(&m) {
		return
	}
	before := s.raft.BasicStatus()
	if m.Type == raftpb.MsgVote {
		// Of two candidates, the one with the shorter log gives way, since it may be unable to win. Otherwise the later in the council does,
		// unless the request is of a past term: its sender may have given its vote since, and each would wait for the other.
		theirs := councilState{entries: []raftpb.Entry{{Term: m.LogTerm, Index: m.Index}}}
		switch order := compareLogs(theirs, s.state); {
		case order < 0:
			// All that are urged stand at once. A slow member gives no cause for that, since the first quick one acts anyway.
			view := c.board.View.Load()
			s.urged = s.urged || !s.standsAside(view, view.Peer(from.Node))
		case order > 0, m.From < s.self && m.Term >= before.Term:
			s.lastCandidate, s.lastCampaign = from, c.env.Now()
		}
	}
	if m.Term < before.Term {
		// Raft would ignore it, and leave the sender to climb to our term one election at a time.
		// A term that is not on our disk must not depose anyone: with a stuck disk we could never lead in it.
		saved := !s.saving && s.state.term == before.Term
		if saved && (m.Type == raftpb.MsgVote || m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat) {
			rebuff := raftpb.Message{Type: raftpb.MsgVoteResp, From: s.self, To: m.From, Term: before.Term, Reject: true}
			c.env.Send(from.Node, actor.Control, &councilMessage{c.epoch.Revision, rebuff})
		}
		return
	}
	if m.Type == raftpb.MsgVoteResp && m.Reject {
		s.voteRequests, s.refused = nil, true
	}
	_ = s.raft.Step(m) // It fails only for a sender outside the group.
	s.countSpareVotes(from.Node, m)
	// Every leader appends an empty entry, even the first member at birth, which shows no wish to act.
	proposes := m.Type == raftpb.MsgApp && slices.ContainsFunc(m.Entries, func(e raftpb.Entry) bool { return len(e.Data) > 0 })
	switch after := s.raft.BasicStatus(); {
	case before.RaftState != raft.StateLeader && after.RaftState == raft.StateLeader:
		skipProbes(s.raft, s.votes())
	case m.Type == raftpb.MsgVote && after.Vote == m.From, proposes:
		s.lastCandidate, s.lastCampaign = from, c.env.Now()
	}
}

// plausible reports false of a message that no member could have sent. Raft would take it as proof that this node's
// own log is corrupt, and panic.
func (c *Control) plausible(m *raftpb.Message) bool {
	s := c.council
	if m.From == s.self || m.Term > maxTerm {
		return false
	}
	if m.Term < s.raft.BasicStatus().Term {
		return true // Raft never sees it.
	}
	// A member is told of its own entries only once they are on its disk.
	last := birthIndex + uint64(len(s.state.entries))
	switch m.Type {
	case raftpb.MsgHeartbeat:
		return m.Commit <= last
	case raftpb.MsgAppResp:
		return m.Index <= last
	case raftpb.MsgApp:
		return entriesFollow(m)
	}
	return true
}

// proposal returns the revision in an entry, or nil if it has none that could follow the present one.
func (c *Control) proposal(entry raftpb.Entry) *cluster.Epoch {
	var proposed announcement
	// Only the first fields of a later format can be read. To skip such an entry would make the next one a second successor [R7].
	unreadable := wire.Decode(entry.Data, &proposed) != nil && proposed.epoch.Format <= c.board.Formats.Newest
	if unreadable || proposed.epoch.Revision != c.epoch.Revision+1 {
		return nil
	}
	return proposed.epoch
}

// anotherActs reports whether a member that is still running has lately campaigned or proposed, and may yet bring about a decision.
func (c *Control) anotherActs(view *cluster.View, now time.Duration) bool {
	s := c.council
	other := view.Peer(s.lastCandidate.Node)
	if !view.Running(s.lastCandidate) {
		return s.lastCandidate.Node != "" && now < other.Since+c.stagger(view)
	} else if s.standsAside(view, other) {
		return false
	}
	// A neighbour is as far from a majority as this member is. After a split vote it stands again, and that must be heard here in time.
	_, roundTrip := c.turn(view)
	wait := max(turnLength, 2*s.backOff(electionTime(max(roundTrip, other.RTT))))
	if stutters(other) && !view.Self().Sluggish {
		wait = roundTrip + lookEvery // It may have been stopped with its proposal half made.
	}
	savesSoon := func(p cluster.Process) bool { return IsSeated(view, p) && !view.Peer(p.Node).Status.SlowDisk }
	hasSlowDisk := func(p cluster.Process) bool { return IsSeated(view, p) && view.Peer(p.Node).Status.SlowDisk }
	if other.Status.SlowDisk || slices.ContainsFunc(s.members, hasSlowDisk) && !s.epoch.Decides(savesSoon) {
		wait += slowElection // It saves each new term before it asks for votes, and a majority saves those and its proposal.
	}
	return now < s.lastCampaign+wait+c.stagger(view)
}

// stagger returns how long this member leaves to those before it, once all have given up on another. If they stood
// at one moment they would split the vote, and on slow disks each further election takes seconds.
func (c *Control) stagger(view *cluster.View) time.Duration {
	if !view.Self().Status.SlowDisk {
		return 0
	}
	turn, _ := c.turn(view)
	return turn - turnLength // The first of them need not wait for anybody.
}

// standsAside reports whether a member is slow, and the quick ones are a majority. One of them can then win
// without it. If it stood too, its late votes would depose that one again and again, just before a decision.
func (s *council) standsAside(view *cluster.View, member *cluster.Peer) bool {
	return !isQuick(member) && s.epoch.Decides(func(p cluster.Process) bool { return IsSeated(view, p) && isQuick(view.Peer(p.Node)) })
}

// isQuick reports whether a peer's vote can be expected soon.
func isQuick(peer *cluster.Peer) bool {
	return !peer.Status.SlowDisk && !peer.Congested && peer.RTT < farRoundTrip
}

// electionTime returns how long an election and a decision take, on quick disks.
func electionTime(roundTrip time.Duration) time.Duration { return 3*roundTrip + councilResend }

// backOff doubles a timeout for each election that this member has held in vain. Round trips do not show how long
// disks and seals take, and two members that give each other too little time would depose each other for ever.
//
// The earlier its place in the council, the less of that it waits. Members that have split a vote would otherwise
// all stand again at one moment, and split it again.
func (s *council) backOff(timeout time.Duration) time.Duration {
	longest := max(timeout, min(timeout<<min(max(s.campaigns-1, 0), maxDoublings), maxBackOff))
	members := time.Duration(len(s.members))
	return longest - (longest-timeout)*(members-time.Duration(s.self))/(3*members)
}

// leads reports whether this member may propose.
func (s *council) leads() bool {
	return s.raft != nil && s.raft.BasicStatus().RaftState == raft.StateLeader
}

// seekLead asks for votes, unless this member leads, has lately asked, or leaves that to others.
//
// A candidate whom nobody has refused asks again in the same term. In a new one, the votes that are still on a
// slow disk or link would be worthless, however often it tried.
func (c *Control) seekLead(now, roundTrip time.Duration) {
	s, view := c.council, c.board.View.Load()
	if s.raft == nil || s.saving || s.leads() || c.anotherActs(view, now) || s.standsAside(view, view.Self()) {
		return
	}
	wait := electionTime(roundTrip)
	undecided := s.raft.BasicStatus().RaftState == raft.StateCandidate && len(s.voteRequests) > 0
	if !undecided {
		wait = s.backOff(wait)
	}
	if s.campaigned != 0 && !s.refusedOnce() && now <= s.campaigned+wait {
		return
	}
	s.urged, s.campaigned = false, now+time.Duration(c.env.Rand().Int64N(int64(councilResend)))
	if undecided {
		c.sendCouncil(s.voteRequests)
		return
	}
	s.campaigns, s.voteRequests = s.campaigns+1, nil
	_ = s.raft.Campaign()
}

// refusedOnce reports whether this member's first election has met a refusal. It need not sit that one out: a site that was cut off
// has spent its votes of that term on its own first member. A rival that still stands shows in anotherActs.
func (s *council) refusedOnce() bool { return s.campaigns == 1 && s.refused }

// mayPropose reports whether this member leads, and has yet to propose in its term.
func (s *council) mayPropose() bool { return s.leads() && s.proposedIn != s.raft.BasicStatus().Term }

func (s *council) propose(next *cluster.Epoch) {
	s.proposedIn = s.raft.BasicStatus().Term
	_ = s.raft.Propose(wire.Append(nil, next)) // A leader without limits drops nothing.
}

// runCouncil carries out what Raft wants done: the disk, then the network, then the decision.
func (c *Control) runCouncil(now time.Duration) {
	s := c.council
	if s == nil || s.raft == nil {
		return
	}
	if s.leads() && s.raft.BasicStatus().Commit < birthIndex+uint64(len(s.state.entries)) && s.resend.Due(now, councilResend) {
		s.raft.Tick()
	}
	for c.council == s && !c.identity.refused && !s.saving && s.raft.HasReady() {
		ready := s.raft.Ready()
		unsent := ready.Messages
		if c.placement.isLoaded(now) && c.leadsOnDisk() {
			// A save now takes up to 20 ms. It decides nothing before its own copy of an entry is saved, so the others may save theirs meanwhile.
			c.sendCouncil(unsent)
			unsent = nil
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			s.state.term, s.state.vote = ready.Term, ready.Vote
		}
		if len(ready.Entries) > 0 {
			_ = s.storage.Append(ready.Entries) // Raft hands over only entries that join up.
			kept := s.state.entries[:ready.Entries[0].Index-birthIndex-1]
			s.state.entries = slices.Concat(kept, ready.Entries)
		}
		if s.saving = ready.MustSync; s.saving {
			c.save(s.state, func() { c.finishReady(s, ready, unsent) })
		} else {
			c.finishReady(s, ready, unsent)
		}
	}
}

// leadsOnDisk reports whether this member leads in a term that it has saved, and can expect to save more soon. The others
// would wait in vain for one that has proposed and then cannot decide.
func (c *Control) leadsOnDisk() bool {
	s := c.council
	return s.leads() && s.raft.BasicStatus().Term == s.state.term && !c.saves.writing && !c.probe.slow
}

func (c *Control) finishReady(s *council, ready raft.Ready, unsent []raftpb.Message) {
	s.saving = false
	if c.council != s {
		return
	}
	for _, m := range ready.Messages {
		if m.Type == raftpb.MsgVote {
			s.voteRequests = append(s.voteRequests, m)
		}
	}
	c.sendCouncil(unsent)
	for _, entry := range ready.CommittedEntries {
		if next := c.proposal(entry); next != nil {
			c.announce(next)
			return
		}
		if s.offerIn(entry) != nil {
			s.offerAgreed, c.look = true, actor.Every{}
		}
	}
	s.raft.Advance(ready)
	s.answerAsStandIn(ready.Messages)
}

func (c *Control) sendCouncil(messages []raftpb.Message) {
	for _, m := range messages {
		if c.council.isSpareVote(m.To) {
			continue
		}
		if to := c.council.members[m.To-1].Node; !c.council.ignores(to) {
			c.env.Send(to, actor.Control, &councilMessage{c.epoch.Revision, m})
		}
	}
}
