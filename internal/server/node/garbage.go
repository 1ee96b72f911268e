package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// heapSlack is the least garbage that may gather between collections. A node's live heap is small,
// but each collection scans the stack of every connection, and slows the adjudicator while it runs.
const heapSlack = 384 << 20

// paceCollector keeps heapSlack in force, unless the operator has set GOGC.
//
// A higher GOGC trades memory for fewer collections, but has shown no gain: at 150,000 a second, GOGC=1000 took the sites' p99
// from 113/115/152 ms to 184/369/210 (7f44ec1, journal/runs/machines.md). So leave it unset, but to experiment. See journal/full-size.md.
func paceCollector(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for os.Getenv("GOGC") == "" {
		metrics.Read(live)
		// A small heap may grow fast before this looks again, so the percentage is capped.
		debug.SetGCPercent(int(min(max(100*heapSlack/(live[0].Value.Uint64()+live[1].Value.Uint64()+1), 100), 500)))
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}
