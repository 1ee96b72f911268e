package crew

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestRunOutlastsAllWhoBegan(t *testing.T) {
	var c Crew
	defer c.Stop()
	for round := range 5000 {
		const pieces = 64
		var taken atomic.Int32
		threads, done := 1+round%5, make([]int, 5)
		c.Run(threads, round%100 == 0, func(thread int) {
			for taken.Add(1) <= pieces {
				done[thread]++
			}
		})
		total := 0
		for _, n := range done[:threads] {
			total += n
		}
		if total != pieces {
			t.Fatalf("%d threads did %v", threads, done)
		}
	}
}

func TestEveryHelperComesIfItIsWaitedFor(t *testing.T) {
	var c Crew
	defer c.Stop()
	for range 200 {
		var all sync.WaitGroup
		all.Add(4)
		c.Run(4, false, func(int) {
			all.Done()
			all.Wait()
		})
	}
}
