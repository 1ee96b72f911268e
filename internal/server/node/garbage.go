package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Each collection follows the pointers of every connection, and commits wait longer while it runs. So the garbage that may gather
// between two grows with the connections, each of which has a goroutine.
const (
	leastSlack, slackPerGoroutine = 384 << 20, 256 << 10
	// What they add is at most one part in slackPart of the heap's limit.
	slackPart = 10
	// A small heap may grow fast before the next look, so the slack is at most mostGrowth times what is live.
	mostGrowth = 5
)

// paceCollector keeps that slack in force, unless the operator has set GOGC. journal/deciding-thread.md has what it gains.
//
// A higher GOGC trades memory for fewer collections, but has shown no gain: at 150,000 a second, GOGC=1000 took the sites' p99
// from 113/115/152 ms to 184/369/210 (7f44ec1, journal/runs/machines.md). So leave it unset, but to experiment. See journal/full-size.md.
func paceCollector(ctx context.Context) {
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for os.Getenv("GOGC") == "" {
		metrics.Read(sizes)
		live := sizes[0].Value.Uint64() + sizes[1].Value.Uint64()
		debug.SetGCPercent(collectorPercent(live, uint64(runtime.NumGoroutine()), uint64(debug.SetMemoryLimit(-1))))
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}

// collectorPercent returns the GOGC for a heap of which so many bytes are live.
func collectorPercent(live, goroutines, limit uint64) int {
	slack := leastSlack + min(slackPerGoroutine*goroutines, limit/slackPart)
	return int(min(max(100*slack/(live+1), 100), 100*mostGrowth))
}
