package control

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
)

// A member of the council that has restarted may have forgotten votes that it cast. It takes its seat again
// once it has a reply from all others, since one of them knows of each.
//
// Among nine votes, it can do without one, so that a machine which does not survive a power loss holds nothing up.
// If its own disk is old, those of the other sites are not. And its own site with one more is no majority, so every
// majority that it was part of has a witness. The absent one might still be counting votes that the former
// process cast, and complete a majority later. So whoever replies stops listening to it.
//
// Each ignores one member at most, and the next to be absent may be another. So a member that finds itself ignored
// gives up its seat, and with it all that it has counted. Whoever then sees it without a seat listens to it again: it can
// only come back by a recovery, in a new term, of which the former process has never heard.

// seatRecovery is a member's part in recovering seats, its own and others'.
type seatRecovery struct {
	// replies are what the others have said, while its own seat is in doubt.
	replies map[cluster.NodeID]*recoveryReply
	// without are the members whose reply it does without, and vouched says that this is on an operator's word.
	without []cluster.NodeID
	vouched bool
	// standIn is the Raft id of an abandoned member that is taken to agree to everything, or 0.
	standIn uint64
	// deaf is a member whose Raft messages it ignores, since another has recovered its seat without that one.
	// deafened is when it last promised that.
	deaf     cluster.NodeID
	deafened time.Duration
}

// dispensable returns the one absent member of the council, if the rest can recover their seats without it.
func dispensable(view *cluster.View) (*cluster.Peer, bool) {
	epoch := view.Epoch
	absent := slices.DeleteFunc(slices.Clone(epoch.Council), func(member cluster.Process) bool { return view.Peer(member.Node).Alive })
	couldOutvote := func(site []cluster.Process) bool {
		return epoch.Decides(func(member cluster.Process) bool { return member == absent[0] || slices.Contains(site, member) })
	}
	if len(absent) != 1 || slices.ContainsFunc(epoch.Quorum(epoch.Council), couldOutvote) {
		return nil, false
	}
	return view.Peer(absent[0].Node), true
}

// chooseWitnesses settles whose reply this member does without.
func (s *council) chooseWitnesses(view *cluster.View, abandoning []cluster.NodeID, inTouchSince, now time.Duration) {
	without := abandoning
	vouched := len(without) > 0
	if absent, ok := dispensable(view); ok && !vouched && now > max(absent.Since, inTouchSince)+awaitWitnessFor {
		without = []cluster.NodeID{absent.Node}
	}
	if slices.Equal(without, s.without) && vouched == s.vouched {
		return
	}
	lapsed := s.vouched && slices.ContainsFunc(s.without, func(node cluster.NodeID) bool { return !vouched || !slices.Contains(without, node) })
	// A seat that rests on an operator's word is in doubt once more.
	doubted := lapsed && s.members[s.self-1] != s.board.Self
	standIn := s.standInFor(without, vouched)
	switch {
	case !doubted && standIn == s.standIn:
	case s.saving:
		return
	case doubted:
		s.raft = nil
	case s.raft != nil:
		s.start(s.state) // What it has counted of the absent half must not be added to the stand-in's word.
	}
	s.without, s.vouched, s.standIn = without, vouched, standIn
	clear(s.replies)
}

// An operator may abandon just half of a council, as when one of the two sites that vote is lost. The rest are no
// majority, but every majority has one of them. So if all of them agree, that is as good. Raft is made to see it
// so by a stand-in: one abandoned member is taken to agree to everything. None of them is listened to, or told anything.

// standInFor returns the Raft id of the stand-in, or 0 unless exactly half of the members are abandoned.
func (s *council) standInFor(without []cluster.NodeID, vouched bool) (id uint64) {
	abandoned := 0
	for i, member := range s.members {
		if vouched && slices.Contains(without, member.Node) {
			abandoned, id = abandoned+1, uint64(i+1)
		}
	}
	if 2*abandoned != len(s.members) {
		return 0
	}
	return id
}

// answerAsStandIn grants those of the messages that are for the stand-in, or for this member's own spare votes.
func (s *council) answerAsStandIn(messages []raftpb.Message) {
	for _, m := range messages {
		answer := raftpb.Message{From: m.To, To: m.From, Term: m.Term}
		switch {
		case m.To != s.standIn && !(s.isSpareVote(m.To) && s.isProxy(s.board.Self.Node)):
			continue
		case m.Type == raftpb.MsgVote:
			answer.Type = raftpb.MsgVoteResp
		case m.Type == raftpb.MsgApp:
			answer.Type, answer.Index = raftpb.MsgAppResp, m.Index+uint64(len(m.Entries))
		default:
			continue
		}
		led := s.leads()
		if _ = s.raft.Step(answer); !led && s.leads() {
			skipProbes(s.raft, s.votes())
		}
	}
}

// agreesTo reports whether this member stops listening to those that a recovery request leaves out. Short of an
// operator's word it does that for one at most, or the council could be left without a majority.
func (s *council) agreesTo(m *recoveryRequest, abandoning []cluster.NodeID) bool {
	switch {
	case m.vouched:
		return slices.Equal(m.without, abandoning)
	case len(m.without) == 0:
		return true
	case len(m.without) > 1, s.deaf != "" && s.deaf != m.without[0]:
		return false
	}
	s.deaf, s.deafened = m.without[0], s.env.Now()
	return true
}

// listenAgain stops ignoring a member whose ping shows that it has no seat. The echo proves that this was so
// after our last promise, and so after the end of every process for whose successor we have replied.
func (s *council) listenAgain(from cluster.NodeID, m *ping) {
	if s.deaf != from || m.status.Revision != s.epoch.Revision || m.status.Seated {
		return
	}
	if m.echoBoot == s.board.Self.Boot && m.echo > s.deafened {
		s.deaf = ""
	}
}

// leaveSeat puts the seat in doubt, as a restart would. It waits for a save in progress, which ends in the seat's Raft node.
func (s *council) leaveSeat() {
	if s.raft != nil && !s.saving {
		s.raft = nil
		clear(s.replies)
	}
}

// recoverSeat asks the other members for their states, and takes the seat once all have answered. It reports whether it has,
// and its state must then be saved. forgot is as in cluster.Status.
func (s *council) recoverSeat(abandoning []cluster.NodeID, forgot bool, now time.Duration) bool {
	m := &recoveryRequest{s.epoch.Revision, s.without, s.vouched}
	if !s.agreesTo(m, abandoning) {
		return false
	}
	unheard := slices.DeleteFunc(slices.Clone(s.members), func(member cluster.Process) bool {
		_, heard := s.replies[member.Node]
		return heard || member.Node == s.board.Self.Node || slices.Contains(s.without, member.Node)
	})
	if len(unheard) > 0 {
		if s.resend.Due(now, councilResend) {
			for _, member := range unheard {
				s.env.Send(member.Node, actor.Control, m)
			}
		}
		return false
	}
	// A member cannot tell if it has forgotten its votes, or is the one that is done without.
	cannotTell := func(member cluster.Process) bool {
		if member.Node == s.board.Self.Node {
			return forgot
		}
		said := s.replies[member.Node]
		return said == nil || said.forgot
	}
	if !s.vouched && s.epoch.Decides(cannotTell) {
		// They may have decided later revisions, and committed under those, without any of the rest. Their disks may yet come back.
		clear(s.replies)
		if s.complain.Due(now, complainEvery) {
			s.env.Logger().Error("most of the council has empty or old disks, and may have gone on without the rest; " +
				`put the right disks back, or see "Two lost sites" in docs/operate/recovery.md`)
		}
		return false
	}
	// Whatever this node promised or accepted, some other member knows of it. It takes the best log,
	// and counts as having voted in a term above all that it has heard of. The term is drawn at
	// random, so that a message of its former self, still on its way, cannot be in the same one.
	best, term := s.state, s.state.term
	for _, member := range s.members {
		if other, ok := s.replies[member.Node]; ok {
			term = max(term, other.state.term)
			if compareLogs(other.state, best) > 0 {
				best = other.state
			}
		}
	}
	s.start(councilState{term: term + 3 + uint64(s.env.Rand().Uint32()), vote: s.self, entries: best.entries})
	return true
}
