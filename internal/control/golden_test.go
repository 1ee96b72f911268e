package control

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/wire/wiretest"
)

func TestGoldenRecords(t *testing.T) {
	wiretest.Golden(t, "control", wire.Format4, func(f wire.Format) wire.Value {
		return &saved{
			node: "a", epoch: cluster.Epoch{Cluster: 1, Format: max(f, wire.Format8)}, upgraded: true, writers: []cluster.Boot{2, 3}, forgotten: 4,
			council: councilState{term: 5, vote: 6, entries: []raftpb.Entry{{Term: 5, Index: birthIndex + 1, Data: []byte("next")}}},
		}
	})
}
