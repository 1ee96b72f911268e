package node

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

func TestMarkingIsSeenOnlyDuringACollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var seen atomic.Bool
	var collecting sync.WaitGroup
	collecting.Go(func() {
		for i := 0; i < 10_000 && !seen.Load(); i++ {
			runtime.GC()
		}
		if !seen.Swap(true) {
			t.Error("no collection was seen")
		}
	})
	for !seen.Load() && !collectorIsMarking() {
		runtime.Gosched()
	}
	seen.Store(true)
	if collecting.Wait(); collectorIsMarking() {
		t.Error("the collector seems to mark after it has ended")
	}
}
