package governor

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
