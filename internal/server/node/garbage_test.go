package node

import "testing"

func TestRoomForGarbageGrowsWithConnectionsWithinBounds(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		live, goroutines, limit uint64
		percent                 int
	}{
		"no connections":        {192 * mib, 0, 10240 * mib, 200},
		"many":                  {384 * mib, 3072, 10240 * mib, 300},
		"many in a small limit": {256 * mib, 100_000, 1280 * mib, 200},
		"a heap that is new":    {mib, 3072, 10240 * mib, 100 * mostGrowth},
		"a heap that is large":  {8192 * mib, 3072, 10240 * mib, 100},
	} {
		if percent := collectorPercent(c.live-1, c.goroutines, c.limit); percent != c.percent {
			t.Errorf("%s: GOGC is %d, and should be %d", name, percent, c.percent)
		}
	}
}
