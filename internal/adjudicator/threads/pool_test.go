package threads

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// run releases the tasks one by one.
func run(p *Pool, threads int, after [][]int32, do func(thread, task int)) {
	released := make([]bool, len(after))
	p.Start(threads, after, func(thread, task int) {
		if released[task] {
			do(thread, task)
		}
	})
	for task := range after {
		released[task] = true
		p.Release(task + 1)
	}
	for task := range after {
		p.Await(task)
	}
}

// The tasks share memory without locks, so the race detector objects if one begins too early.
func TestTasksFollowThoseTheyDependOn(t *testing.T) {
	p, random := NewPool(4), rand.New(rand.NewPCG(1, 2))
	defer p.Close()
	for range 300 {
		threads, after := 1+random.IntN(4), make([][]int32, 1+random.IntN(200))
		for task := 1; task < len(after); task++ {
			for range random.IntN(3) {
				after[task] = append(after[task], random.Int32N(int32(task)))
			}
		}
		depths := func(schedule func(do func(thread, task int))) []int {
			depth, tasksOf := make([]int, len(after)), make([]int, threads)
			schedule(func(thread, task int) {
				tasksOf[thread]++
				for _, earlier := range after[task] {
					depth[task] = max(depth[task], depth[earlier])
				}
				depth[task]++
			})
			return depth
		}
		want := depths(func(do func(thread, task int)) {
			for task := range after {
				do(0, task)
			}
		})
		if got := depths(func(do func(thread, task int)) { run(p, threads, after, do) }); !slices.Equal(got, want) {
			t.Fatalf("on %d threads the depths are %v, and in order %v", threads, got, want)
		}
	}
}

func TestAllThreadsWorkAtOnce(t *testing.T) {
	p := NewPool(4)
	defer p.Close()
	var begun sync.WaitGroup
	begun.Add(4)
	run(p, 4, make([][]int32, 4), func(int, int) {
		begun.Done()
		begun.Wait()
	})
}
