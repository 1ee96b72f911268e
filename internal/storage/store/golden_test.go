package store

import (
	"testing"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/wire/wiretest"
)

func TestGoldenRecords(t *testing.T) {
	wiretest.Golden(t, "checkpoint", wire.Format4, func(wire.Format) wire.Value {
		return &checkpoint{at: 1, complete: keys.All, running: 2, owner: cluster.Owner{Cluster: 3, Generation: 4, Node: "a"}, boot: 5, epoch: 6, founder: 7}
	})
}
