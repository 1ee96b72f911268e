package control

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/wire"
)

type crashingEnv struct {
	*actortest.Env
	crashed bool
}

func (e *crashingEnv) Crash(error) { e.crashed = true }

// A node may be put back to its old program between its last ping and the council's decision.
func TestRevisionOfAnotherVersionIsNotAdopted(t *testing.T) {
	for version, crashes := range map[wire.Version]bool{wire.Spoken.Newest + 1: true, wire.Spoken.Oldest - 1: false} {
		env, board := &crashingEnv{Env: actortest.NewEnv(t)}, cluster.NewBlackboard(cluster.Process{Node: "a", Boot: 1}, clock.System())
		c, err := Open(env, board, clock.System(), vfs.NewMem(), "", config.Cluster{Nodes: []config.Node{{Name: "a", Site: "east"}, {Name: "b", Site: "west"}}})
		if err != nil {
			t.Fatal(err)
		}
		decided := new(cluster.Epoch)
		if !decodeProposal(encodeProposal(c.epoch.Version, &cluster.Epoch{Number: 1, Revision: 1, Version: version}), decided) {
			t.Fatalf("a proposal of version %d cannot be read", version)
		}
		c.Handle(cluster.Process{Node: "b", Boot: 2}, &announcement{decided})
		if c.epoch.Revision != 0 || env.crashed != crashes {
			t.Errorf("given version %d, the node is in revision %d, and has crashed: %v", version, c.epoch.Revision, env.crashed)
		}
	}
}
