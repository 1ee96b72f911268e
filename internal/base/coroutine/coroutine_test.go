package coroutine

import (
	"context"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// rig is a sharing Scheduler whose clock stands still until a test moves it.
type rig struct {
	*Scheduler
	clock atomic.Int64
}

func newRig() *rig {
	r := new(rig)
	r.Scheduler = NewScheduler(func() time.Duration { return time.Duration(r.clock.Load()) })
	r.Share()
	return r
}

// parked returns a coroutine that has parked, and will then run step.
func (r *rig) parked(next Step, step func()) *Coroutine {
	made := make(chan *Coroutine, 1)
	r.Go(func(c *Coroutine) {
		made <- c
		c.Park(next)
		step()
	})
	c := <-made
	for c.state.Load() != parked {
		runtime.Gosched()
	}
	return c
}

// block has a Short step block its worker until the test ends.
func (r *rig) block(t *testing.T) {
	blocked := make(chan struct{})
	r.parked(Short, func() { close(blocked); <-t.Context().Done() }).Unpark()
	<-blocked
}

func (r *rig) queued() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.queue) - r.head
}

func TestStepsBehindOneThatBlocks(t *testing.T) {
	for name, release := range map[string]func(*rig){
		"have waited enough": func(r *rig) { r.clock.Add(int64(maxWait) + 1); r.Share() },
		"sharing stops":      (*rig).StopSharing,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			r.block(t)
			// Each of these blocks too, until all have begun.
			var begun sync.WaitGroup
			begun.Add(share)
			for range share {
				r.parked(Short, func() { begun.Done(); begun.Wait() }).Unpark()
			}
			if r.Share(); r.queued() != share {
				t.Fatalf("%d of %d steps wait for the worker", r.queued(), share)
			}
			release(r)
			begun.Wait()
		})
	}
}

func TestNobodyWaitsForAWorkerThatIsKnownToBeStuck(t *testing.T) {
	r, ran := newRig(), make(chan struct{})
	r.block(t)
	r.clock.Add(int64(longStep) + 1)
	r.parked(Short, func() { close(ran) }).Unpark()
	<-ran
}

func TestErrandIsRunWhateverBecomesOfTheWorker(t *testing.T) {
	r, ran := newRig(), make(chan struct{})
	errand := func() { ran <- struct{}{} }
	if r.Next(errand) {
		t.Fatal("it took an errand with no worker to run it")
	}
	r.parked(Short, func() { r.Next(errand) }).Unpark()
	<-ran
	r.block(t)
	r.Next(errand)
	r.StopSharing()
	<-ran
}

func TestLongStepTakesNoPlaceInTheQueue(t *testing.T) {
	r, ran := newRig(), make(chan struct{})
	r.block(t)
	r.parked(Long, func() { close(ran) }).Unpark()
	<-ran
}

// Unparks race with parking, with each other, and with every change of the Scheduler. A lost one hangs the test.
func TestNoUnparkIsLost(t *testing.T) {
	r := newRig()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for i := 0; ctx.Err() == nil; i++ {
			if r.clock.Add(int64(longStep / 2)); i%64 == 0 {
				r.StopSharing()
			}
			r.Share()
			runtime.Gosched()
		}
	}()
	var all sync.WaitGroup
	for range 100 {
		all.Add(1)
		r.Go(func(c *Coroutine) {
			defer all.Done()
			for i := range 500 {
				var owed atomic.Int32
				owed.Store(2)
				for range 2 {
					go func() { owed.Add(-1); c.Unpark() }()
				}
				for owed.Load() > 0 {
					c.Park(Step(min(i%8, 1)))
				}
			}
		})
	}
	all.Wait()
}

func TestEndOfAContextUnparks(t *testing.T) {
	ended := make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	newRig().Go(func(c *Coroutine) {
		c.Watch(t.Context())
		c.Watch(ctx)
		time.AfterFunc(time.Millisecond, cancel)
		for ctx.Err() == nil {
			c.Park(Short)
		}
		close(ended)
	})
	<-ended
}

// A suspended portal is an iterator of its own, and waits for the stores from inside that.
func TestParkInsideAnIterator(t *testing.T) {
	sum := make(chan int)
	newRig().Go(func(c *Coroutine) {
		next, stop := iter.Pull(func(yield func(int) bool) {
			for i := 1; ; i++ {
				time.AfterFunc(time.Millisecond, c.Unpark)
				if c.Park(Short); !yield(i) {
					return
				}
			}
		})
		defer stop()
		first, _ := next()
		second, _ := next()
		sum <- first + second
	})
	if got := <-sum; got != 3 {
		t.Errorf("the sum is %d", got)
	}
}
