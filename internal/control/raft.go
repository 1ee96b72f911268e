package control

import (
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/wire"
)

// Every council is born with an imaginary entry of term 1 at index 1, and with all its votes in term
// 2 cast for member 1. That vote is the revision's record, so it takes no round trip.
const (
	birthIndex    = 1
	birthTerm     = 1
	appointedTerm = 2
)

// maxTerm is beyond a billion recoveries of a seat, and leaves room for as many more.
const maxTerm = 1 << 62

// birthState returns the state with which member self of a new group starts. Members count from 1.
//
// The others are born with the empty entry that member 1 appends on taking office. One that was out of reach
// just then would otherwise have a shorter log than the rest for good, and stand for election in vain.
func birthState(self uint64) councilState {
	if self == 1 {
		return councilState{term: birthTerm}
	}
	return councilState{term: appointedTerm, vote: 1, entries: []raftpb.Entry{{Term: appointedTerm, Index: birthIndex + 1}}}
}

// birthSnapshot returns the imaginary entry of a group with so many members.
func birthSnapshot(members int) raftpb.Snapshot {
	metadata := raftpb.SnapshotMetadata{Index: birthIndex, Term: birthTerm}
	for id := range uint64(members) {
		metadata.ConfState.Voters = append(metadata.ConfState.Voters, id+1)
	}
	return raftpb.Snapshot{Metadata: metadata}
}

// newRaft returns a member of a group that never starts an election by itself. Each Tick makes a
// leader send heartbeats, which is how it finds out about lost messages.
func newRaft(self uint64, storage raft.Storage) *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: self, Storage: storage, Applied: birthIndex,
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 8192, MaxInflightBytes: 16 << 20,
		MaxCommittedSizePerReady: 16 << 20,
		Logger:                   &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err) // The configuration is constant.
	}
	return node
}

// appoint makes member 1 of a new group its leader, ready to stream entries to the others.
func appoint(node *raft.RawNode, members int) {
	_ = node.Campaign()
	node.Advance(node.Ready()) // Counts its own vote, and discards the requests for the others'.
	pretend(node, members, raftpb.MsgVoteResp, 0)
	skipProbes(node, members)
}

// skipProbes lets a new leader stream entries at once. Raft would first spend a round trip finding out
// where each member's log matches its own, but all of them match at the birth.
func skipProbes(node *raft.RawNode, members int) {
	pretend(node, members, raftpb.MsgAppResp, birthIndex)
}

// pretend gives a member an answer from each of the others.
func pretend(node *raft.RawNode, members int, kind raftpb.MessageType, index uint64) {
	self := node.BasicStatus()
	for id := uint64(1); id <= uint64(members); id++ {
		if id != self.ID {
			_ = node.Step(raftpb.Message{Type: kind, From: id, To: self.ID, Term: self.Term, Index: index})
		}
	}
}

// entriesFollow reports whether a leader's entries go on from the place that it names, in terms that rise to its own at most.
func entriesFollow(m *raftpb.Message) bool {
	index, term := m.Index, m.LogTerm
	for _, entry := range m.Entries {
		if entry.Index != index+1 || entry.Term < term {
			return false
		}
		index, term = entry.Index, entry.Term
	}
	return m.LogTerm >= birthTerm && term <= m.Term
}

// raftFields codes what a council uses of a Raft message, without copying its entries.
func raftFields(c *wire.Codec, m *raftpb.Message) {
	wire.Int(c, &m.Type)
	for _, field := range [...]*uint64{&m.To, &m.From, &m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint} {
		wire.Int(c, field)
	}
	wire.Bool(c, &m.Reject)
	wire.Each(c, &m.Entries, entryFields)
	switch m.Type {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		c.Require(false)
	}
}

// entryFields codes a Raft entry.
func entryFields(c *wire.Codec, e *raftpb.Entry) {
	wire.Int(c, &e.Term)
	wire.Int(c, &e.Index)
	wire.Bytes(c, &e.Data)
}
