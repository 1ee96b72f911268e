package control

import (
	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/cluster"
)

// Raft has no weights. So the council's Proxy has two more ids, after those of the members. Nothing is sent to them,
// and they vote for and accept just what the proxy has on its disk.

// votes returns how many ids the Raft group has.
func (s *council) votes() int {
	if _, ok := s.epoch.Proxy(); ok {
		return len(s.members) + fullSite - 1
	}
	return len(s.members)
}

func (s *council) isProxy(node cluster.NodeID) bool {
	proxy, ok := s.epoch.Proxy()
	return ok && proxy.Node == node
}

func (s *council) isSpareVote(id uint64) bool { return id > uint64(len(s.members)) }

// countSpareVotes repeats another member's answer for the spare votes, if they are that member's.
func (s *council) countSpareVotes(from cluster.NodeID, m raftpb.Message) {
	if s.isProxy(from) && (m.Type == raftpb.MsgVoteResp || m.Type == raftpb.MsgAppResp && !m.Reject) {
		for m.From = uint64(s.votes()); s.isSpareVote(m.From); m.From-- {
			_ = s.raft.Step(m)
		}
	}
}
