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
	// slotLease is by the clock. It ends the turn of a task whose estimate of its work was far too low.
	slotLease = 500 * time.Millisecond
	// checkHeapEvery is how much work is done between looks at the heap. No work fills a byte a nanosecond for long.
	checkHeapEvery = 8 * time.Millisecond
)

// Slots is how many tasks run at a time. A quarter of the processors, and at least one, is kept free.
var Slots = max(runtime.GOMAXPROCS(0)-max(runtime.GOMAXPROCS(0)/4, 1), 1)

var (
	sliced        = NewPool("run", Slots, Slots, slotLease)
	uninterrupted = NewPool("make a long call", max(Slots/2, 1), max(Slots/2, 1), slotLease)
)

// Task is the work of one request. It belongs to one goroutine at a time. A nil Task is not governed.
type Task struct {
	// done is all its work so far. At dueAt it must next get a slot, and at heapDueAt look at the heap.
	done, dueAt, heapDueAt time.Duration
	// slot is nil if it has none.
	slot   *Slot
	caller Caller
}

// Spend comes before some work. It waits for a slot if that is due, unless the request is cancelled. Its error
// says that the node is out of memory, or that no slot came in time.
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
	// The caller finds out for itself that it is cancelled, and why.
	if err := t.takeTurn(wanted, min(t.done-work, veteran)); err != nil && err != errCancelled {
		return err
	}
	if t.dueAt = t.done + slice; wanted == uninterrupted {
		t.dueAt = t.done
	}
	if t.done < max(t.heapDueAt, checkHeapEvery) {
		return nil
	}
	t.heapDueAt = t.done + checkHeapEvery
	return CheckHeap()
}

func (t *Task) takeTurn(wanted *Pool, rank time.Duration) (err error) {
	if t.slot == nil || t.slot.pool != wanted || !t.slot.renew(rank) {
		t.Pause()
		if t.slot, err = wanted.Take(t.caller, rank); err != nil {
			return err
		}
	}
	giveWay()
	return nil
}

// Caller returns whom the task is for.
func (t *Task) Caller() Caller {
	if t == nil {
		return Caller{}
	}
	return t.caller
}

// SetRole says whose share the task's slots count against.
func (t *Task) SetRole(role string) { t.caller.Role = role }

// Pause must come before the task waits for anything that may take long, such as a client or another node.
func (t *Task) Pause() {
	if t != nil && t.slot != nil {
		t.slot.Give()
		t.slot, t.dueAt = nil, t.done+resumeFree
	}
}

// End readies the Task for another request.
func (t *Task) End() {
	t.Pause()
	*t = Task{caller: t.caller}
}

type taskKey struct{}

// Attach returns a context in which Pause finds the task. Its end cancels the task's waits.
func (t *Task) Attach(ctx context.Context) context.Context {
	t.caller.Cancelled = ctx.Done()
	return context.WithValue(ctx, taskKey{}, t)
}

// Pause pauses the context's task, if it has one. Only the task's own goroutine may call it.
func Pause(ctx context.Context) { taskOf(ctx).Pause() }

func taskOf(ctx context.Context) *Task {
	t, _ := ctx.Value(taskKey{}).(*Task)
	return t
}
