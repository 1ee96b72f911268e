// Package threads runs the tasks of a batch side by side, each after those that it depends on.
//
// A batch lasts a millisecond or two, and a thread takes tens of microseconds to wake. So helpers join in as they
// can, and nobody waits for one that has not begun a task. On a machine with no core to spare, the owner simply does them all.
package threads

import (
	"runtime"
	"sync/atomic"
)

// Pool is some helpers, and belongs to one goroutine at a time.
type Pool struct {
	wake    []chan struct{}
	current atomic.Pointer[job]
}

type job struct {
	threads int
	after   [][]int32
	do      func(thread, task int)
	done    []atomic.Bool
	// Tasks below released may begin, and those below next have been taken. Each has a cache line to itself.
	_        [64]byte
	released atomic.Int32
	_        [64]byte
	next     atomic.Int32
	_        [64]byte
}

// NewPool starts the helpers for so many threads, of which its owner is one.
func NewPool(threads int) *Pool {
	p := &Pool{wake: make([]chan struct{}, threads-1)}
	for i := range p.wake {
		p.wake[i] = make(chan struct{}, 1)
		go func() {
			for range p.wake[i] {
				if j := p.current.Load(); i+1 < j.threads {
					for j.runNext(i + 1) {
					}
				}
			}
		}()
	}
	return p
}

// Close ends the helpers. The pool must not be used again.
func (p *Pool) Close() {
	for _, wake := range p.wake {
		close(wake)
	}
}

// Start implements adjudicator.Pool.
func (p *Pool) Start(threads int, after [][]int32, do func(thread, task int)) {
	p.current.Store(&job{threads: threads, after: after, do: do, done: make([]atomic.Bool, len(after))})
	for _, wake := range p.wake[:threads-1] {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// Release implements adjudicator.Pool.
func (p *Pool) Release(tasks int) { p.current.Load().released.Store(int32(tasks)) }

// Await implements adjudicator.Pool.
func (p *Pool) Await(task int) {
	j := p.current.Load()
	for !j.done[task].Load() && j.runNext(0) {
	}
	spinUntil(j.done[task].Load)
}

// runNext reports false if all tasks have been taken. They are taken in order, so whatever one depends on will be done soon.
func (j *job) runNext(thread int) bool {
	task := j.next.Add(1) - 1
	if int(task) >= len(j.done) {
		return false
	}
	spinUntil(func() bool { return task < j.released.Load() })
	for _, earlier := range j.after[task] {
		spinUntil(j.done[earlier].Load)
	}
	j.do(thread, int(task))
	j.done[task].Store(true)
	return true
}

// spinUntil keeps its processor for longer than an ordinary task takes. After that, the thread that it waits for may be in want of one.
func spinUntil(happened func() bool) {
	const spins = 200_000
	for i := 0; !happened(); i++ {
		if i > spins {
			runtime.Gosched()
		}
	}
}
