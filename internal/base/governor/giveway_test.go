package governor

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	_ "unsafe" // for go:linkname
)

// One processor stands for those of the slots, while the collector has the rest. Nothing here is timed: input is late
// if it is still unread after several turns at each of which a look at the network was due.
func TestInputIsReadWhileSlotsHaveAllProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer func(usual *Pool) { sliced = usual }(sliced)
	sliced = NewPool("run", 1, 1, 0)
	const trials, patience = 40, 3
	for name, tasks := range map[string]int{"a slot that is kept": 1, "a slot that is handed on": 5} {
		in, out, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		var unread atomic.Bool
		var reader, workers sync.WaitGroup
		reader.Go(func() {
			defer in.Close()
			for _, err := in.Read([]byte{0}); err == nil; _, err = in.Read([]byte{0}) {
				unread.Store(false)
			}
		})
		// The slot guards these.
		sent, waited, late := 0, 0, 0
		for range tasks {
			workers.Go(func() {
				var task Task
				defer task.End()
				for task.Spend(slice) == nil && sent < trials {
					if !unread.Swap(true) {
						sent, waited = sent+1, 0
						_, _ = out.Write([]byte{0})
					} else if waited++; waited == patience {
						late++
					}
					for began := time.Now(); time.Since(began) < pollEvery; {
					}
				}
			})
		}
		workers.Wait()
		out.Close()
		reader.Wait()
		if sent < trials || late > trials/2 {
			t.Errorf("beside %s, %d of %d messages waited for over %d turns", name, late, sent, patience)
		}
	}
}

// The runtime promises to keep these two: see go.dev/issue/67401.

//go:linkname procPin runtime.procPin
func procPin() int

//go:linkname procUnpin runtime.procUnpin
func procUnpin()

// A pinned goroutine stands for the collector's worker, and a slot has the other processor. Nothing here is timed: a timer is late
// if it has not fired after many turns at each of which a rest was due.
func TestTimersFireWhileTheCollectorHasTheirProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would wait for the pin.
	const trials, patience = 10, 20
	var turns atomic.Int64
	var ended atomic.Bool
	var holder sync.WaitGroup
	holder.Go(func() {
		var task Task
		defer task.End()
		for ; !ended.Load() && task.Spend(slice) == nil; turns.Add(1) {
			for began := time.Now(); time.Since(began) < restEvery; {
			}
		}
	})
	late := 0
	for range trials {
		var fired atomic.Bool
		procPin()
		time.AfterFunc(restEvery, func() { fired.Store(true) })
		// The clock only ends a pin for which something else is waiting.
		for last, limit := turns.Load()+patience, time.Now().Add(time.Second); !fired.Load() && time.Now().Before(limit); {
			if turns.Load() >= last {
				late++
				break
			}
		}
		procUnpin()
	}
	ended.Store(true)
	if holder.Wait(); late > trials/2 {
		t.Errorf("%d of %d timers have waited for their own processor", late, trials)
	}
}
