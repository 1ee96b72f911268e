package exec

import (
	"runtime/metrics"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// One call of a built-in function can take as long as millions of rows, and cannot be stopped. So it
// is paid for in Ticks beforehand, which lets an adjudicator give the attempt back before it is stalled.
const (
	// maxWork is in the units of builtin.Func.Work.
	maxWork    = 1 << 33
	maxTicks   = 1 << 16
	smallValue = 512

	// heapCheck is how many bytes of values a statement makes between looks at the heap.
	heapCheck = 128 << 20
	// largeValue is the least size that counts towards heapCheck.
	largeValue = 64 << 10
)

// Spend comes before a call that takes about this much work.
func (r *Run) Spend(work int) {
	if work > maxWork {
		fail.With(pgerr.LimitExceeded, "one call of a function could take %d steps, and the limit is %d; use smaller values", work, maxWork)
	}
	for range min(work/builtin.TickWork, maxTicks) {
		r.Tick()
	}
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
	if size < largeValue {
		return v
	}
	r.Spend(size)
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
