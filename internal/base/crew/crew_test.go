package crew

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestRunOutlastsAllWhoBegan(t *testing.T) {
	var c Crew
	defer c.Stop()
	for round := range 5000 {
		const pieces = 64
		var taken atomic.Int32
		threads, done := 1+round%5, make([]int, 5)
		c.Run(threads, time.Duration(round%3)*20*time.Microsecond, func(thread int) {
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
		c.Run(4, 0, func(int) {
			all.Done()
			all.Wait()
		})
	}
}
