package exec

import (
	"runtime"
	"testing"

	"tidewater/internal/governor"
	"tidewater/internal/knownbug"
	"tidewater/internal/sql/fail"
)

func TestStatementDoesNotAnswerForTheHeapOfOthers(t *testing.T) {
	r := NewRun(governor.NewBudget(NodeMemory, "statements"))
	look := func() {
		r.memory.sinceHeap = heapCheck
		r.checkHeapGrowth()
	}
	runtime.GC()
	look()
	others := make([]byte, maxHeapGrowth+heapCheck) // It is never touched, and so takes only addresses.
	runtime.GC()
	knownbug.Always(t, "refused-for-anothers-heap", fail.Try(func() {
		for range looksPerCollection {
			look()
		}
	}))
	runtime.KeepAlive(others)
}
