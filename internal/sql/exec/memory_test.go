package exec

import (
	"runtime"
	"testing"
	"unsafe"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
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
	err := fail.Try(func() {
		for range looksPerCollection {
			look()
		}
	})
	if err != nil {
		t.Error(err)
	}
	runtime.KeepAlive(others)
}

func TestStatementAnswersForWhatItKeepsAlive(t *testing.T) {
	const size = 60 << 20
	for name, test := range map[string]struct {
		// keep returns what stays of a text that has just been made.
		keep func(r *Run, text string) string
		want pgerr.Code
	}{
		"a byte of each value": {func(r *Run, text string) string {
			r.noteMade(types.NewText(text), size)
			return text[size-1:]
		}, pgerr.LimitExceeded},
		"a member of each array": {func(r *Run, text string) string {
			r.noteMade(types.NewArray([]types.Value{types.Null, types.NewText(text)}), size)
			return text
		}, pgerr.LimitExceeded},
		"what no sample sees": {func(_ *Run, text string) string { return text }, pgerr.Overloaded},
	} {
		r := NewRun(governor.NewBudget(NodeMemory, "statements"))
		var kept []string
		runtime.GC()
		err := fail.Try(func() {
			for len(kept)*size < 2*maxUnclaimedGrowth {
				kept = append(kept, test.keep(r, unsafe.String(&make([]byte, size)[0], size)))
				r.memory.sinceHeap += size
				r.checkHeapGrowth()
			}
		})
		if err == nil || pgerr.From(err).Code != test.want {
			t.Errorf("keeping %s gave %v after %d values, want %s", name, err, len(kept), test.want)
		}
	}
}
