package governor

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/pgerr"
)

func (s *slots) awaitWaiters(n int) {
	for waiting := -1; waiting != n; runtime.Gosched() {
		s.mu.Lock()
		waiting = len(s.waiting)
		s.mu.Unlock()
	}
}

// fill takes every slot until the test ends.
func fill(t *testing.T) []Task {
	holders := make([]Task, Slots)
	for i := range holders {
		_ = holders[i].Spend(longAfter)
		t.Cleanup(holders[i].End)
	}
	return holders
}

func TestLongTasksLeaveProcessorsFree(t *testing.T) {
	var running, most atomic.Int64
	var tasks sync.WaitGroup
	for range 4 * runtime.GOMAXPROCS(0) {
		tasks.Go(func() {
			var task Task
			defer task.End()
			for range 200 {
				_ = task.Spend(slice)
				if now := running.Add(1); now > int64(Slots) {
					most.Store(now)
				}
				runtime.Gosched()
				running.Add(-1)
			}
		})
	}
	if tasks.Wait(); most.Load() > 0 || sliced.free != Slots {
		t.Errorf("%d tasks ran in %d slots, and %d are free", most.Load(), Slots, sliced.free)
	}
}

func TestSmallAndCancelledTasksNeverWait(t *testing.T) {
	fill(t)
	var task Task
	for range 3 {
		_ = task.Spend(longAfter - 1)
		task.End()
	}
	ctx, cancel := context.WithCancel(context.Background())
	task.Attach(ctx)
	go func() {
		sliced.awaitWaiters(1)
		cancel()
	}()
	if _ = task.Spend(longAfter); task.in != nil {
		t.Error("a cancelled task has a slot")
	}
}

func TestACallThatCannotBeInterruptedKeepsNoSlot(t *testing.T) {
	holders := fill(t)
	_ = holders[0].Spend(time.Second)
	var other Task
	defer other.End()
	_ = other.Spend(longAfter)
}

func TestTasksThatHaveDoneLessGoFirst(t *testing.T) {
	holders := fill(t)
	var order []time.Duration
	var tasks sync.WaitGroup
	for i, done := range []time.Duration{time.Hour, veteran, 5 * slice, slice} {
		tasks.Go(func() {
			task := Task{done: done}
			_ = task.Spend(slice)
			order = append(order, done)
			task.End()
		})
		sliced.awaitWaiters(i + 1)
	}
	Pause(holders[0].Attach(context.Background()))
	if tasks.Wait(); !slices.Equal(order, []time.Duration{slice, 5 * slice, time.Hour, veteran}) {
		t.Errorf("they ran in the order %v", order)
	}
}

func TestMemoryThatNobodyCountsStopsOnlyWhatIsLarge(t *testing.T) {
	const forgotten = 64 << 20
	runtime.GC()
	heapLimit.Store(int64(LiveHeap() + forgotten/2))
	defer heapLimit.Store(0)
	kept := make([]byte, forgotten)
	runtime.GC()

	var task Task
	defer task.End()
	account := NewBudget(1<<30, "tests").Account()
	if task.Spend(longAfter) != nil || account.Set("a", Free) != nil {
		t.Error("a small request was refused")
	}
	for _, err := range []error{task.Spend(checkHeapEvery), account.Set("a", 2*Free)} {
		if err == nil || pgerr.From(err).Code != pgerr.Overloaded {
			t.Errorf("a large request got %v", err)
		}
	}
	runtime.KeepAlive(kept)
	for account.Set("a", 2*Free) != nil {
		runtime.Gosched()
	}
}

func TestPagesAreAskedForInTurnUnlessTheStoresHaveStalled(t *testing.T) {
	answer, asked := make(chan struct{}), make(chan time.Time)
	var scans sync.WaitGroup
	began := time.Now()
	for range cap(pagesInFlight) + 1 {
		scans.Go(func() {
			_ = ReadPage(new(Task).Attach(context.Background()), func() error {
				asked <- time.Now()
				<-answer
				return nil
			})
		})
	}
	var last time.Time
	for range cap(pagesInFlight) + 1 {
		if at := <-asked; at.After(last) {
			last = at
		}
	}
	close(answer)
	if scans.Wait(); last.Sub(began) < stalledAfter || len(pagesInFlight) > 0 {
		t.Errorf("the last page was asked for after %v, and %d are still in flight", last.Sub(began), len(pagesInFlight))
	}
}
