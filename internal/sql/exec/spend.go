package exec

import (
	"runtime/metrics"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// All work is counted, in about nanoseconds, so that a statement can be cancelled, and an adjudicator can give
// a rerun back before it is stalled. What cannot be stopped, such as one call of a built-in function, is
// paid for beforehand.
const (
	// maxWork bounds one call.
	maxWork = 1 << 33
	// reportEvery is how much work is done between calls of Tx.Step.
	reportEvery         = 64 * builtin.TickWork
	writeWork, scanWork = 256, 1024
	smallValue          = 512

	// heapCheck is how many bytes of values a statement makes between looks at the heap.
	heapCheck = 128 << 20
	// largeValue is the least size that counts towards heapCheck.
	largeValue = 64 << 10
)

// Tick is called in every turn of a loop, and for every row that is made or visited.
func (r *Run) Tick() { r.Spend(builtin.TickWork) }

// Spend comes before about this much work.
func (r *Run) Spend(work int) {
	if r.unreported += work; uint(r.unreported) >= reportEvery {
		r.report()
	}
}

func (r *Run) report() {
	// An estimate from arguments that the call will refuse may be negative.
	work := max(r.unreported, 0)
	r.unreported = 0
	if work > maxWork {
		fail.With(pgerr.LimitExceeded, "one call of a function could take %d steps, and the limit is %d; use smaller values", work, maxWork)
	}
	r.Check(r.Tx.Step(work / int(txn.StepWork)))
}

// Handle comes with decoding, comparing or keeping this many bytes. A row's own Tick pays for a small one.
func (r *Run) Handle(bytes int) {
	if bytes > smallValue {
		r.Spend(bytes)
	}
}

// Made follows a call, and returns its result.
//
// Values in slots and in half-evaluated expressions count against no budget, for nothing says when they
// die, and a thousand large ones could end the process. So a statement that makes many is held to
// answer for the growth of the live heap.
func (r *Run) Made(v types.Value) types.Value {
	size := v.Size()
	r.Handle(size)
	if size < largeValue {
		return v
	}
	if r.made += size; r.made >= heapCheck {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(live)
		now := int(live[0].Value.Uint64())
		r.made = 0
		if r.heapBefore == 0 {
			r.heapBefore = now + 1
		}
		if now-r.heapBefore > 2*StatementMemory {
			fail.With(pgerr.LimitExceeded, "the statement holds more than %d MiB of large values at once", 2*StatementMemory>>20)
		}
	}
	return v
}
