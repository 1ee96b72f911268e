package control

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// seatedMember returns member self of a new council of three.
func seatedMember(t *testing.T, self int) (*Control, *actortest.Env) {
	members := []cluster.Process{{Node: "a", Boot: 1}, {Node: "b", Boot: 1}, {Node: "c", Boot: 1}}
	env := actortest.NewEnv(t)
	epoch := &cluster.Epoch{Number: 1, Revision: 1, Council: members}
	c := newControl(&common{env: env, board: cluster.NewBoard(members[self-1], nil), fs: vfs.NewMem(), epoch: epoch}, nil)
	view := &cluster.View{Epoch: c.epoch}
	for _, member := range members {
		view.Peers = append(view.Peers, cluster.Peer{Process: member, Alive: true, Status: &cluster.Status{}})
	}
	c.board.View.Store(view)
	c.council = c.takeSeat(councilState{})
	return c, env
}

// The leader's heartbeat commits an entry that it has never sent.
func TestMemberThatLiesEndsNoOther(t *testing.T) {
	c, _ := seatedMember(t, 2)
	c.stepCouncil(c.epoch.Council[0], raftpb.Message{Type: raftpb.MsgHeartbeat, From: 1, To: 2, Term: appointedTerm, Commit: 100})
}

// No proposal here is a revision that could follow, so none may be adopted either.
func TestNoMessageOfTheCouncilEndsAMember(t *testing.T) {
	kinds := []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgVote, raftpb.MsgVoteResp}
	proposals := [][]byte{nil, []byte("x"), wire.Append(nil, &cluster.Epoch{Number: 1, Revision: 2})}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		number := func() uint64 {
			if random.IntN(20) == 0 {
				return math.MaxUint64 - random.Uint64N(2)
			}
			return random.Uint64N(5)
		}
		c, env := seatedMember(t, 1+random.IntN(2))
		for range 30 {
			m := raftpb.Message{
				Type: kinds[random.IntN(len(kinds))], From: 1 + random.Uint64N(3), To: number(), Term: c.council.state.term + number()/3,
				LogTerm: number(), Index: number(), Commit: number(), RejectHint: number(), Reject: random.IntN(4) == 0,
			}
			for i := range random.Uint64N(3) {
				m.Entries = append(m.Entries, raftpb.Entry{Term: m.Term - number()/4, Index: m.Index + 1 + i + number()/4, Data: proposals[random.IntN(3)]})
			}
			if c.stepCouncil(c.epoch.Council[m.From-1], m); random.IntN(10) == 0 {
				_ = c.council.raft.Campaign()
			}
			if c.runCouncil(env.Time); random.IntN(2) == 0 {
				env.Settle()
			}
		}
		if c.epoch.Revision != 1 {
			t.Fatalf("with seed %d it has adopted %+v", seed, c.epoch)
		}
	}
}
