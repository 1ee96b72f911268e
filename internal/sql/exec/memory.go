package exec

import (
	"runtime"
	"unsafe"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A statement's memory is of three kinds. Operators charge for what they keep. Values in slots come and go
// unannounced, so the frames are measured now and then, whatever code has filled them. What is left, such as
// the operands of a half-evaluated expression, shows in the growth of the heap, and a sample tells whose that is.

const (
	// StatementMemory bounds the first two kinds together.
	StatementMemory = 512 << 20
	// NodeMemory bounds the same for all of a node's statements, with the calls and the rows that they are making.
	NodeMemory = 4 << 30

	// heapCheck is how many bytes of values a statement handles between looks at the heap.
	heapCheck          = 128 << 20
	maxHeapGrowth      = 2 * StatementMemory
	looksPerCollection = maxHeapGrowth / heapCheck
	// A statement answers for that growth if its sample shows ownGrowth. The sample may miss something, so any growth has a bound.
	ownGrowth, maxUnclaimedGrowth = maxHeapGrowth * 3 / 4, 2 * maxHeapGrowth
	// stackPerHeight is about how many bytes of Go's stack a unit of Layout.Height takes.
	stackPerHeight = 256
	// maxCalls bounds the depth of Go's stack, whose own limit is fatal, should a Height be wrong.
	maxCalls = 2 * maxStack
)

// usage is the memory of a Run's statement.
type usage struct {
	account governor.Account
	// charged is what operators keep, and measured what the frames had when they were last measured.
	charged, measured int
	// spilled is what they have in scratch files.
	spilled int64
	// passing is for the call or the row that is being made.
	passing int
	// sinceMeasured and sinceHeap count the bytes of values that it has handled.
	sinceMeasured, sinceHeap int
	// heapBefore is the live heap at the first of its looks.
	heapBefore, looks int
	// made is of the values since then.
	made sample
}

// NewRun returns a Run whose statements share a budget with others'.
func NewRun(budget *governor.Budget) *Run {
	return &Run{Shortcuts: &usualShortcuts, memory: usage{account: budget.Account()}}
}

// charge counts bytes that an operator keeps, or gives them back if negative.
func (r *Run) charge(bytes int) {
	m := &r.memory
	if m.charged += bytes; bytes > 0 && !m.account.Covers(m.charged+m.measured+m.passing) {
		r.settle()
	}
}

// Passing claims the node's memory for something that is made and soon dropped, in place of the last such.
func (r *Run) Passing(bytes int) {
	if bytes != r.memory.passing {
		r.memory.passing = bytes
		r.settle()
	}
}

func (r *Run) settle() {
	m := &r.memory
	if m.charged+m.measured > StatementMemory {
		r.measure() // The frames may have shrunk.
	}
	if m.charged+m.measured > StatementMemory {
		fail.With(pgerr.LimitExceeded, "the statement needs more than its memory budget of %d MiB for its values, or to sort, group or join; "+
			"work on a range of keys at a time, or add an index", StatementMemory>>20)
	}
	fail.If(m.account.Set(r.Env.User(), m.charged+m.measured+m.passing))
}

// grow notes bytes that may have come to stay in a frame. To measure takes time in proportion to what is
// found, so it is done each time that this could have grown by a part of itself.
func (r *Run) grow(bytes int) {
	m := &r.memory
	if m.sinceMeasured += bytes; m.sinceMeasured > max(m.measured/4, governor.Free) {
		m.sinceHeap += m.sinceMeasured
		r.measure()
		r.settle()
		r.checkHeapGrowth()
	}
}

func (r *Run) measure() {
	// A large value is often in several slots, as it is passed from query to query or call to call.
	const worthFinding = 4 << 10
	var seen map[unsafe.Pointer]int
	bytes := r.eventBytes
	for _, f := range r.frames[:r.depth] {
		bytes += f.resultBytes
		for _, v := range f.Slots {
			if v.Kind() == types.KindArray && seen[v.Address()] > 0 {
				continue // which spares going through its elements
			}
			size := v.Size()
			if size > worthFinding {
				if seen == nil {
					seen = map[unsafe.Pointer]int{}
				}
				counted := seen[v.Address()]
				seen[v.Address()], size = max(size, counted), max(size-counted, 0)
			}
			bytes += size
		}
	}
	if r.depth > 0 {
		bytes += r.frames[r.depth-1].stack * stackPerHeight
	}
	r.memory.measured, r.memory.sinceMeasured = bytes, 0
}

// checkHeapGrowth holds a statement that handles many large values to answer for the growth of the live heap,
// as far as no budget explains that, and its own values do.
func (r *Run) checkHeapGrowth() {
	m := &r.memory
	if m.sinceHeap < heapCheck {
		return
	}
	growth := func(heap int) int { return max(heap-m.account.OthersHave(), 0) - m.heapBefore }
	m.sinceHeap = 0
	if m.looks++; m.looks == 1 {
		m.heapBefore = growth(governor.LiveHeap())
	}
	// Only a collection tells what is live, and the next may be gigabytes away.
	if m.looks%looksPerCollection == 0 && growth(governor.AllocatedHeap()) > maxHeapGrowth {
		runtime.GC()
	}
	switch grown, own := growth(governor.LiveHeap()), m.made.alive(); {
	case m.looks < looksPerCollection, grown <= maxHeapGrowth:
	case own > ownGrowth && m.holdsTooMuch():
		fail.With(pgerr.LimitExceeded, "the statement holds more than %d MiB of large values at once", maxHeapGrowth>>20)
	case grown > maxUnclaimedGrowth:
		fail.With(pgerr.Overloaded, "this node's memory has grown by more than %d MiB during the statement; retry after a pause, or at another node", maxUnclaimedGrowth>>20)
	}
}

// holdsTooMuch asks the sample after a collection, before which its garbage would count.
func (m *usage) holdsTooMuch() bool {
	runtime.GC()
	return m.made.alive() > ownGrowth
}

// noteMade follows the making or the decoding of a value. Only a statement that has looked at the heap pays for that.
func (r *Run) noteMade(v types.Value, size int) {
	if r.memory.looks > 0 && size > smallValue {
		r.memory.made.add(v, size)
	}
}

// StackNeeded returns about how many bytes of stack the running statement's calls have needed so far.
func (r *Run) StackNeeded() int { return r.tallest * stackPerHeight }

// stackGrownBy resumes a coroutine that runs on top of a frame, and returns about how many bytes of stack its calls have
// needed. It keeps those while it is suspended, since a collection takes back only half.
func (r *Run) stackGrownBy(base *Frame, resume func()) (bytes int) {
	defer func(outer int) { r.tallest = outer }(r.tallest)
	r.tallest = base.stack
	resume()
	return (r.tallest - base.stack) * stackPerHeight
}

// checkStack takes as long as the stack is deep, which is seldom more than a few dozen calls.
func checkStack() {
	var one [1]uintptr
	if runtime.Callers(maxCalls, one[:]) > 0 {
		fail.With("54001", "stack depth limit exceeded: the statement's queries and expressions are nested too deeply")
	}
}

// RequireSize refuses a value, or a call's arguments together, that has grown too large.
func RequireSize(bytes int) {
	if bytes > types.MaxSize {
		fail.Raise(types.ErrTooLarge)
	}
}
