package node

import (
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/hugepage"
)

// hugeHeap is how much of the heap gets huge pages. That of a node at full load is smaller.
const hugeHeap = 1 << 30

// PrepareProcess tunes a process that is to run a node and nothing else. It must come before all other work, since
// it may start the program again, under the same process ID.
func PrepareProcess() {
	relaxTimers()
	heap := hugepage.ReserveHeap(int(min(hugeHeap, governor.MachineMemory()/4)))
	go func() {
		for range time.Tick(tendHeapEvery) {
			heap.Tend()
		}
	}()
}
