package node

import (
	"slices"
	"sync"
)

// lane runs jobs in order, on up to width goroutines. They stay, since a new one would have to grow
// its stack again for every read of the store.
type lane struct {
	workers *sync.WaitGroup
	width   int

	mu            sync.Mutex
	more          sync.Cond
	jobs          []func()
	running, idle int
	// occupied says that a syncer is doing a job, for which the others wait.
	occupied, stopped bool
}

func (l *lane) add(job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return
	}
	l.jobs = append(l.jobs, job)
	l.dispatch()
}

// occupy reports whether the lane was idle, and if so keeps it until vacate.
func (l *lane) occupy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped || l.occupied || len(l.jobs) > 0 || l.running > l.idle {
		return false
	}
	l.occupied = true
	l.workers.Add(1)
	return true
}

// vacate lets the jobs go on, beginning with first if that is not nil.
func (l *lane) vacate(first func()) {
	defer l.workers.Done()
	l.mu.Lock()
	defer l.mu.Unlock()
	if first != nil {
		l.jobs = slices.Insert(l.jobs, 0, first)
	}
	l.occupied = false
	l.dispatch()
}

// dispatch finds a goroutine for the next job. The caller holds mu.
func (l *lane) dispatch() {
	if l.stopped || l.occupied || len(l.jobs) == 0 {
		return
	}
	if l.idle > 0 {
		l.idle--
		l.more.Signal()
	} else if l.running < l.width {
		l.running++
		l.workers.Go(l.work)
	}
}

func (l *lane) work() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for !l.stopped {
		if len(l.jobs) == 0 {
			l.idle++
			l.more.Wait()
			continue
		}
		job := l.jobs[0]
		l.jobs[0], l.jobs = nil, l.jobs[1:]
		l.mu.Unlock()
		job()
		l.mu.Lock()
	}
}
