package commitlog

import (
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/wire"
)

// Every group is born with an imaginary entry of term 1 at index 1, and with all its votes in term
// 2 cast for member 1. That vote is the epoch's record, so it takes no round trip.
const (
	BirthIndex    = 1
	birthTerm     = 1
	appointedTerm = 2
)

// BirthState returns the state with which member self of a new group starts. Members count from 1.
func BirthState(self uint64) raftpb.HardState {
	if self == 1 {
		return raftpb.HardState{Term: birthTerm, Commit: BirthIndex}
	}
	return raftpb.HardState{Term: appointedTerm, Vote: 1, Commit: BirthIndex}
}

// BirthSnapshot returns the imaginary entry of a group with so many members.
func BirthSnapshot(members int) raftpb.Snapshot {
	metadata := raftpb.SnapshotMetadata{Index: BirthIndex, Term: birthTerm}
	for id := range uint64(members) {
		metadata.ConfState.Voters = append(metadata.ConfState.Voters, id+1)
	}
	return raftpb.Snapshot{Metadata: metadata}
}

// NewRaft returns a member of a group that never starts an election by itself. Each Tick makes a
// leader send heartbeats, which is how it finds out about lost messages.
func NewRaft(self uint64, storage raft.Storage) *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: self, Storage: storage, Applied: BirthIndex,
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		MaxSizePerMsg: messageBytes, MaxInflightMsgs: 8192, MaxInflightBytes: 16 << 20,
		MaxCommittedSizePerReady: 16 << 20,
		Logger:                   &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err) // The configuration is constant.
	}
	return node
}

// Appoint makes member 1 of a new group its leader, ready to stream entries to the others.
func Appoint(node *raft.RawNode, members int) {
	_ = node.Campaign()
	node.Advance(node.Ready()) // Counts its own vote, and discards the requests for the others'.
	pretend(node, members, raftpb.MsgVoteResp, 0)
	SkipProbes(node, members)
}

// SkipProbes lets a new leader stream entries at once. Raft would first spend a round trip finding out
// where each member's log matches its own, but all of them match at the birth.
func SkipProbes(node *raft.RawNode, members int) {
	pretend(node, members, raftpb.MsgAppResp, BirthIndex)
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

// RaftFields codes what our groups use of a Raft message, without copying its entries.
func RaftFields(c *wire.Codec, m *raftpb.Message) {
	wire.Int(c, &m.Type)
	for _, field := range [...]*uint64{&m.To, &m.From, &m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint} {
		wire.Int(c, field)
	}
	wire.Bool(c, &m.Reject)
	wire.Each(c, &m.Entries, EntryFields)
	switch m.Type {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		c.Require(false)
	}
}

// EntryFields codes a Raft entry.
func EntryFields(c *wire.Codec, e *raftpb.Entry) {
	wire.Int(c, &e.Term)
	wire.Int(c, &e.Index)
	wire.Bytes(c, &e.Data)
}

// storage shows a log's files to Raft. All entries have the appointed term.
type storage struct {
	files   *files
	self    uint64
	members int
	// applying is set while Raft gathers the committed entries. Nothing is done with those, and it would
	// panic if one could not be read, so it is given blanks.
	applying bool
	// unreadable says that an entry that a follower needs could not be read.
	unreadable bool
}

func (s *storage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return BirthState(s.self), BirthSnapshot(s.members).Metadata.ConfState, nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.files.first, nil }
func (s *storage) LastIndex() (uint64, error)  { return s.files.next() - 1, nil }

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.files.first-1:
		return 0, raft.ErrCompacted
	case index >= s.files.next():
		return 0, raft.ErrUnavailable
	case index == BirthIndex:
		return birthTerm, nil
	}
	return appointedTerm, nil
}

func (s *storage) Entries(first, end, maxBytes uint64) ([]raftpb.Entry, error) {
	var entries []Entry
	if s.applying {
		entries = make([]Entry, end-first)
	} else if entries = s.files.read(first, end, int(min(maxBytes, math.MaxInt32))); len(entries) == 0 {
		s.unreadable = true
		return nil, raft.ErrCompacted
	}
	wrapped := make([]raftpb.Entry, len(entries))
	for i, entry := range entries {
		wrapped[i] = raftpb.Entry{Term: appointedTerm, Index: first + uint64(i), Data: entry}
	}
	return wrapped, nil
}

// Snapshot is never available. A voter that has fallen behind what is kept waits for a new epoch.
func (s *storage) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{}, raft.ErrSnapshotTemporarilyUnavailable
}
