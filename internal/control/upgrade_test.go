package control

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// The council commits a revision of a format that this member cannot read, and then another. The first is the decision.
func TestProposalOfALaterFormatIsNotSkipped(t *testing.T) {
	c, env := seatedMember(t, 2)
	members := c.epoch.Council
	next := cluster.Epoch{Number: 2, Revision: 2, Format: wire.Spoken.Newest, Council: members, Logs: []cluster.Log{{Voters: members}}}
	readable := wire.Append(nil, &next)
	next.Format++
	later := append(wire.Append(nil, &next), "a field of that format"...)

	m := raftpb.Message{Type: raftpb.MsgApp, From: 1, To: 2, Term: appointedTerm, Index: birthIndex + 1, LogTerm: appointedTerm, Commit: birthIndex + 3}
	for i, data := range [][]byte{later, readable} {
		m.Entries = append(m.Entries, raftpb.Entry{Term: appointedTerm, Index: birthIndex + 2 + uint64(i), Data: data})
	}
	c.stepCouncil(members[0], m)
	for range 3 {
		c.runCouncil(env.Time)
		env.Settle()
	}
	if c.epoch.Revision != 1 || c.council != nil {
		t.Errorf("the member is in revision %d, and has the seat %v", c.epoch.Revision, c.council)
	}
}
