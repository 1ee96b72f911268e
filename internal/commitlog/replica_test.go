package commitlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/actor/actortest"
	"tidewater/internal/cluster"
)

// A leader's file is damaged under it, while its followers are further behind than its memory reaches.
func TestLeaderOutlivesDamageToItsOwnLog(t *testing.T) {
	env, fs := actortest.NewEnv(t), vfs.NewMem()
	voters := []cluster.Process{{Node: "a"}, {Node: "b"}, {Node: "c"}}
	r := &replica{env: env, files: &files{env: env, disk: Disk{FS: fs, SegmentBytes: 1 << 30}, first: firstIndex}}
	r.start(voters, 0)
	run := func() {
		r.replicate(env.Time)
		env.Settle()
		r.replicate(env.Time)
	}
	for run(); r.files.next() < 2*cachedEntries; run() {
		if err := r.raft.Propose(testEntry(r.files.next())); err != nil {
			t.Fatal(err)
		}
	}
	rewrite(t, fs, r.files.segments[0].path, func(data []byte) []byte { return make([]byte, len(data)) })

	last := r.files.next() - 1
	r.step(voters[1], &raftMessage{message: raftpb.Message{Type: raftpb.MsgAppResp, From: 2, To: 1, Term: appointedTerm, Index: last}})
	if run(); r.replicated != last || r.outran {
		t.Fatalf("one follower has all %d entries, yet %d count as replicated; the log is given up: %v", last, r.replicated, r.outran)
	}
	r.step(voters[2], &raftMessage{pass: r.flows[1].pass, message: raftpb.Message{
		Type: raftpb.MsgAppResp, From: 3, To: 1, Term: appointedTerm, Index: last, Reject: true, RejectHint: BirthIndex, LogTerm: birthTerm,
	}})
	if run(); !r.outran {
		t.Error("the other follower can never catch up, yet the log goes on")
	}
}
