package control

import (
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/cluster"
	"tidewater/internal/knownbug"
)

// The leader's heartbeat commits an entry that it has never sent.
func TestMemberThatLiesEndsNoOther(t *testing.T) {
	members := []cluster.Process{{Node: "a", Boot: 1}, {Node: "b", Boot: 1}, {Node: "c", Boot: 1}}
	c := &Control{council: &council{members: members, self: 2}}
	c.council.start(birthState(2))
	defer func() {
		var evidence error
		if failure := recover(); failure != nil {
			if evidence = fmt.Errorf("the node panics: %v", failure); !strings.Contains(evidence.Error(), "out of range") {
				t.Fatal(evidence)
			}
		}
		knownbug.Always(t, "lying-peer-ends-a-node", evidence)
	}()
	c.stepCouncil(members[0], raftpb.Message{Type: raftpb.MsgHeartbeat, From: 1, To: 2, Term: appointedTerm, Commit: 100})
}
