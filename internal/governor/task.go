// Package governor keeps large statements from taking a process's processors and memory from small ones.
//
// Go's scheduler gives every goroutine that can run 10 ms in its turn, and looks at the network only when
// it has nothing else to do. So beside a few dozen long statements, each of the several goroutines through
// which a commit passes waits for all of them. Here long statements wait for a slot instead, where the
// scheduler does not see them, and some processors are always left without one.
package governor

import (
	"context"
	"runtime"
	"time"
)

// Work is as a statement counts it, which is within a few times of the clock.
const (
	// A request needs no slot for its first longAfter, nor for resumeFree after it has waited for something
	// else. It would otherwise queue again for each row that it gets from another node.
	longAfter, resumeFree = time.Millisecond, 100 * time.Microsecond
	// slice is how much work is done before others get their turn.
	slice = time.Millisecond
	// Tasks that have done less go first. Those that have done veteran take turns, so that none starves.
	veteran = 100 * time.Millisecond
	// unbroken is work that is too long to keep a slot for, if it cannot be interrupted.
	unbroken = 20 * time.Millisecond
	// checkHeapEvery is how much work is done between looks at the heap. No work fills a byte a nanosecond for long.
	checkHeapEvery = 8 * time.Millisecond
)

// Slots is how many tasks run at a time. A quarter of the processors, and at least one, is kept free.
var Slots = max(runtime.GOMAXPROCS(0)-max(runtime.GOMAXPROCS(0)/4, 1), 1)

var sliced, uninterrupted = &slots{free: Slots}, &slots{free: max(Slots/2, 1)}

// Task is the work of one request. It belongs to one goroutine at a time. A nil Task is not governed.
type Task struct {
	// done is all its work so far. At dueAt it must next get a slot, and at heapDueAt look at the heap.
	done, dueAt, heapDueAt time.Duration
	// in is where it has a slot, or nil.
	in *slots
	// cancelled ends any wait for one.
	cancelled <-chan struct{}
}

// Spend comes before some work. It waits for a slot if that is due, unless the request is cancelled. Its error
// says that the node is out of memory.
func (t *Task) Spend(work time.Duration) error {
	if t == nil {
		return nil
	}
	if t.done += work; t.done < max(t.dueAt, longAfter) {
		return nil
	}
	wanted := sliced
	if work > unbroken {
		wanted = uninterrupted
	}
	t.takeTurn(wanted, min(t.done-work, veteran))
	if t.dueAt = t.done + slice; wanted == uninterrupted {
		t.dueAt = t.done
	}
	if t.done < max(t.heapDueAt, checkHeapEvery) {
		return nil
	}
	t.heapDueAt = t.done + checkHeapEvery
	return CheckHeap()
}

func (t *Task) takeTurn(wanted *slots, rank time.Duration) {
	if t.in == wanted && !wanted.wantedBy(rank) {
		runtime.Gosched() // Small requests may be using the other processors, and waiting for this one.
		return
	}
	t.Pause()
	if wanted.take(t.cancelled, rank) {
		t.in = wanted
	}
}

// Pause must come before the task waits for anything that may take long, such as a client or another node.
func (t *Task) Pause() {
	if t != nil && t.in != nil {
		t.in.give()
		t.in, t.dueAt = nil, t.done+resumeFree
	}
}

// End readies the Task for another request.
func (t *Task) End() {
	t.Pause()
	*t = Task{cancelled: t.cancelled}
}

type taskKey struct{}

// Attach returns a context in which Pause finds the task. Its end cancels the task's waits.
func (t *Task) Attach(ctx context.Context) context.Context {
	t.cancelled = ctx.Done()
	return context.WithValue(ctx, taskKey{}, t)
}

// Pause pauses the context's task, if it has one. Only the task's own goroutine may call it.
func Pause(ctx context.Context) { taskOf(ctx).Pause() }

func taskOf(ctx context.Context) *Task {
	t, _ := ctx.Value(taskKey{}).(*Task)
	return t
}
