package adjudicator

import (
	"testing"
	"time"
)

// inTurn is a Pool that deals tasks to its threads in turn.
type inTurn struct {
	threads, next int
	do            func(thread, task int)
}

func (p *inTurn) Start(threads int, _ [][]int32, do func(thread, task int)) {
	*p = inTurn{threads: threads, do: do}
}

func (p *inTurn) Release(int) {}

func (p *inTurn) Await(task int) {
	for ; p.next <= task; p.next++ {
		p.do(p.next%p.threads, p.next)
	}
}

// withThreads gives the bench four threads, has it see that reruns are heavy, and returns the work that each thread does from then on.
func (b *bench) withThreads(cost func(n int) Result) *[4]time.Duration {
	b.costing(cost)
	run, work := b.reruns.Run, new([4]time.Duration)
	var runners []Runner
	for thread := range work {
		runners = append(runners, func(source Source, program []byte, allowed Allowance) Result {
			result := run(source, program, allowed)
			work[thread] += result.Work
			return result
		})
	}
	b.reruns.Run, b.reruns.Threads = runners[0], Threads{Pool: new(inTurn), Helpers: runners[1:], LeastWork: time.Microsecond}
	b.term.rerunWork = workMemory * 10 * time.Microsecond
	return work
}

func TestEachThreadKeepsToTheBudget(t *testing.T) {
	const crowd = 40
	for _, mode := range []sharing{frozen, overlapped} {
		b := newBench(t)
		work := b.withThreads(func(int) Result { return Result{Work: MaxWork} })
		b.term.sharing = mode
		for n := range crowd {
			b.send(ownRow(n))
		}
		b.Flush()
		for thread, took := range work {
			if took < MaxWork || took > flushWork+MaxWork+crowd/4*cheapWork {
				t.Errorf("thread %d took %v of the first turn", thread, took)
			}
		}
		if b.runFor(time.Second); b.Counters.Commits.Load() != crowd {
			t.Errorf("%d of %d committed", b.Counters.Commits.Load(), crowd)
		}
	}
}

func TestARerunThatWasStoppedOnAThreadIsNotRepeatedAtOnce(t *testing.T) {
	b := newBench(t)
	work := b.withThreads(func(n int) Result {
		if n == 1 {
			return Result{Ending: Stopped, Work: maxTime}
		}
		return Result{}
	})
	for n := range 8 {
		b.send(ownRow(n))
	}
	if b.Flush(); work[0] != 0 || work[1] != maxTime || b.Counters.Commits.Load() != 7 {
		t.Errorf("the threads took %v, and %d committed", *work, b.Counters.Commits.Load())
	}
	if b.runFor(time.Second); b.Counters.Conflicts.Load() != 1 || b.Counters.Stopped.Load() != maxStops {
		t.Errorf("it was stopped %d times, and sent back %d", b.Counters.Stopped.Load(), b.Counters.Conflicts.Load())
	}
}
