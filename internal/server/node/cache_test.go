package node

import (
	"math"
	"testing"

	"tidewater/internal/base/config"
)

func TestCacheIsSizedByTheMachine(t *testing.T) {
	const GiB = 1 << 30
	for _, c := range []struct {
		what          string
		setting       int
		neighbour     string
		memory, wants int64
	}{
		{"a machine of its own", 0, "10.0.0.2:1", 40 * GiB, 10 * GiB},
		{"half of one", 0, "127.0.0.2:1", 80 * GiB, 10 * GiB},
		{"a small one", 0, "10.0.0.2:1", 2 * GiB, GiB / 2},
		{"one that does not tell", 0, "10.0.0.2:1", math.MaxInt64, GiB / 2},
		{"a setting", 1024, "10.0.0.2:1", 40 * GiB, GiB},
	} {
		nodes := []config.Node{{Name: "a", Peer: "localhost:1"}, {Name: "b", Peer: c.neighbour}}
		options := Options{Name: "a", Cluster: config.Cluster{CacheMiB: c.setting, Nodes: nodes}}
		if got := options.cacheBytes(c.memory); got != c.wants {
			t.Errorf("with %s it takes %d bytes, not %d", c.what, got, c.wants)
		}
	}
}
