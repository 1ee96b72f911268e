package governor

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

func (s *Pool) awaitWaiters(n int) {
	for waiting := -1; waiting != n; runtime.Gosched() {
		s.mu.Lock()
		waiting = 0
		for _, r := range s.turns {
			waiting += len(r.waiting)
		}
		s.mu.Unlock()
	}
}

// fill takes every slot until the test ends. They are all of one role, to which no lease that runs out gives another.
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
	if tasks.Wait(); most.Load() > 0 || len(sliced.leased) > 0 {
		t.Errorf("%d tasks ran in %d slots, and %d are free", most.Load(), Slots, Slots-len(sliced.leased))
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
	if _ = task.Spend(longAfter); task.slot != nil {
		t.Error("a cancelled task has a slot")
	}
}

func TestTaskThatOverrunsKeepsOnlyItsOwnRoleWaiting(t *testing.T) {
	holders := fill(t)
	var own, other Task
	other.SetRole("other")
	if err := other.Spend(longAfter); err != nil {
		t.Errorf("another role got %v", err)
	}
	other.End()

	defer func(was time.Duration) { maxSlotWait = was }(maxSlotWait)
	maxSlotWait = 100 * time.Millisecond
	if err := own.Spend(longAfter); err == nil || pgerr.From(err).Code != pgerr.Overloaded {
		t.Errorf("their own role got %v", err)
	}
	holders[0].End()
	if err := own.Spend(longAfter); err != nil {
		t.Errorf("once one had ended, their own role got %v", err)
	}
	own.End()
}

func TestASimulationIsNeverRefusedASlot(t *testing.T) {
	defer func(was time.Duration) { maxSlotWait = was }(maxSlotWait)
	defer waitsForEver.Store(false)
	maxSlotWait = time.Millisecond
	WaitForEver()
	pool := NewPool("test", 1, 1, 0)
	held, _ := pool.Take(Caller{}, 0)
	time.AfterFunc(200*maxSlotWait, held.Give)
	if _, err := pool.Take(Caller{}, 0); err != nil {
		t.Error(err)
	}
}

func TestRolesTakeTurnsAtAPool(t *testing.T) {
	pool := NewPool("test", 1, 1, 0)
	held, _ := pool.Take(Caller{Role: "a"}, 0)
	var order []string
	var callers sync.WaitGroup
	for i, role := range []string{"a", "a", "a", "b", "b"} {
		callers.Go(func() {
			slot, _ := pool.Take(Caller{Role: role}, 0)
			order = append(order, role)
			slot.Give()
		})
		pool.awaitWaiters(i + 1)
	}
	held.Give()
	if callers.Wait(); !slices.Equal(order, []string{"a", "b", "a", "b", "a"}) || len(pool.roles) > 0 {
		t.Errorf("they ran in the order %v, and %d roles are remembered", order, len(pool.roles))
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
