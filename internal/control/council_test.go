package control

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
)

// A round trip that was measured across a cut may be many seconds. It must not put off the next election once the link is well.
func TestTheNextElectionGoesByThePresentRoundTrip(t *testing.T) {
	env, board := actortest.NewEnv(t), cluster.NewBlackboard(cluster.Process{Node: "a", Boot: 1}, clock.System())
	c, err := Open(env, board, clock.System(), vfs.NewMem(), "", config.Cluster{Nodes: []config.Node{{Name: "a", Site: "east"}, {Name: "b", Site: "west"}}})
	if err != nil {
		t.Fatal(err)
	}
	c.council.start(birthState(c.council.self))
	campaigns := func(after, roundTrip time.Duration) bool {
		before := c.council.raft.BasicStatus().Term
		c.seekLead(env.Time+after, roundTrip)
		return c.council.raft.BasicStatus().Term > before
	}
	if !campaigns(0, 15*time.Second) {
		t.Fatal("it holds no first election")
	}
	if campaigns(time.Second, 15*time.Second) {
		t.Error("it stands again before any vote can have come")
	}
	if !campaigns(2*time.Second, 100*time.Millisecond) {
		t.Error("it still waits for the old round trip")
	}
}
