package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cacheline"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/recent"
)

// In a heavy batch, several threads make the reruns ahead of their time (speculate.go), each on the values that the
// transactions before it are expected to write (links.go). A thread changes nothing but the transaction that it has taken.
//
// The adjudicator's own thread decides the batch one by one, just as it would have anyway. Where it comes to a rerun, it
// takes the one that is ready if that read exactly what is there now, and otherwise makes it itself. So the log is that of one thread.
//
// Threads that each own a range of keys would not do: a fare's card and its account are in different ranges.

// Threads lets an adjudicator make reruns side by side. The zero value is one thread.
type Threads struct {
	Pool Pool
	// Unpacker, if not nil, has two threads for decoding (arrivals.go).
	Unpacker Pool
	// Helpers has a Runner for each thread but the adjudicator's own.
	Helpers []Runner
	// LeastWork is how much there must be for each thread that is woken, and LeastBytes how much to decode.
	LeastWork  time.Duration
	LeastBytes int
}

// Pool runs tasks on threads. Its caller is thread 0.
type Pool interface {
	// Start has do called once for each task, on at most so many threads. Task i begins when it has been
	// released and the tasks after[i], which are earlier ones, are done. Those that have not been awaited by the next Start may never be done.
	Start(threads int, after [][]int32, do func(thread, task int))
	// Release lets the first so many tasks begin.
	Release(tasks int)
	// Await does tasks until one is done. All must have been released.
	Await(task int)
}

// sharing is how the threads of a batch keep out of the way of the adjudicator's own.
type sharing uint8

const (
	// While the term is frozen, threads read its history and its cache. The batch is decided when they have finished.
	frozen sharing = iota
	// If they are overlapped, it is decided meanwhile. They then have only what requests brought along, which for most applications is all.
	overlapped
)

// A batch is overlapped if no more than one in rarely of the last one's reruns reached beyond its request.
const rarely = 32

type speculating struct {
	// tasks are those of the batch's transactions that threads take. Each has one of the speculations.
	tasks        []*txn
	speculations []speculation
	linker       linker
	threads      []thread
	sharing      sharing
	// speculatedAt is the term's last timestamp as the threads saw it.
	speculatedAt clock.Timestamp

	mostThreads     int
	threadsReported actor.Every
}

// thread is what one thread keeps to itself during a batch.
type thread struct {
	run Runner
	// Each has all that is left of this Flush's budget, since it delays the batch by its own work alone.
	budget, spent time.Duration
	// reachedOut counts its reruns that wanted more than their requests brought along.
	reachedOut int
	// arena has copies of what a Runner lends.
	arena   recent.Arena
	applied []byte
	_       [64]byte
}

// chooseThreads returns how many a batch can keep busy. If that is several, it has chosen and linked the tasks.
func (t *term) chooseThreads(batch []*txn) int {
	if !t.heavy() {
		return 1
	}
	worth := time.Duration(len(batch)) * t.meanWork() / t.reruns.Threads.LeastWork
	if worth < 2 {
		return 1
	}
	t.tasks = t.tasks[:0]
	for _, x := range batch {
		if t.maySpeculate(x) {
			t.tasks = append(t.tasks, x)
		}
	}
	// A chain of writers of one row goes no faster on several threads.
	chains := len(t.tasks) / max(t.linker.link(t.tasks), 1)
	return min(int(worth), chains, 1+len(t.reruns.Threads.Helpers))
}

// maySpeculate reports whether a transaction is likely to be decided with its batch, and asks nothing of the wait queue.
func (t *term) maySpeculate(x *txn) bool {
	switch {
	case x.state == ended, x.fetching > 0, !x.rerunnable:
		return false
	case x.altersSchema(), len(x.tried) > 0, len(x.items) > maxItems:
		return false
	case x.hasWaited() && t.sharing == overlapped:
		return false // Deciding another may wake it.
	}
	return len(t.peers) == 1 || !t.spansOwners(x)
}

func (t *term) decideInParallel(batch []*txn, count int) {
	tasks, links, pool := t.tasks, t.linker.links, t.reruns.Threads.Pool
	threads, speculations := t.readyThreads(count), slices.Grow(t.speculations[:0], len(tasks))[:len(tasks)]
	t.speculations, t.speculatedAt = speculations, t.last
	pool.Start(count, t.linker.after, func(thread, task int) { speculations[task].prepare(t, tasks[task], links[task], &threads[thread]) })
	if t.sharing == overlapped {
		t.decideOverlapped(batch)
		t.chargeThreads(threads)
	} else {
		pool.Release(len(tasks))
		for task := range tasks {
			pool.Await(task)
		}
		t.chargeThreads(threads)
		t.decideAfterThreads(batch)
	}

	reachedOut := 0
	for i := range threads {
		reachedOut += threads[i].reachedOut
	}
	if t.sharing = overlapped; reachedOut*rarely > len(tasks) {
		t.sharing = frozen
	}
	t.Counters.ParallelBatches.Add(1)
	t.mostThreads = max(t.mostThreads, count)
}

// decideOverlapped checks the batch for the threads, and decides it while they work.
func (t *term) decideOverlapped(batch []*txn) {
	const atOnce = 16
	pool := t.reruns.Threads.Pool
	task := 0
	for part := range slices.Chunk(batch, atOnce) {
		t.warm(part)
		for _, x := range part {
			if t.isTask(x, task) {
				t.check(x, cheapWork)
				task++
			}
		}
		pool.Release(task)
	}
	t.decideAfterThreads(batch)
}

func (t *term) isTask(x *txn, task int) bool { return task < len(t.tasks) && t.tasks[task] == x }

// decideAfterThreads decides each transaction as soon as the threads have done with it.
func (t *term) decideAfterThreads(batch []*txn) {
	task := 0
	for _, x := range batch {
		if t.isTask(x, task) {
			t.reruns.Threads.Pool.Await(task)
			task++
			t.lookAhead(task)
		}
		t.decideBatched(x)
	}
}

// What another thread has touched is in that one's cache, and takes as long to get as from memory.
// So lookAhead asks for the result of the next task, and for what leads to the results of later ones.
func (t *term) lookAhead(task int) {
	const far = 3
	if task+far < len(t.tasks) {
		cacheline.Prefetch(&t.speculations[task+far])
		cacheline.ReclaimOne(t.tasks[task+far])
	}
	if task < len(t.tasks) {
		t.reruns.Threads.Pool.Await(task)
		s := &t.speculations[task]
		cacheline.Reclaim(t.tasks[task].items)
		cacheline.PrefetchSlice(s.given, len(s.given))
		cacheline.PrefetchSlice(s.writes, len(s.writes))
		cacheline.PrefetchSlice(s.kept, len(s.kept))
	}
	if t.sharing == frozen { // Then a thread has made the first check too.
		x := t.tasks[task-1]
		for i := range min(len(x.items), smallTxn) {
			cacheline.PrefetchSlice(x.items[i].key, 1)
		}
		t.warm(t.tasks[task-1 : task])
	}
}

func (t *term) readyThreads(count int) []thread {
	if t.threads == nil {
		t.threads = make([]thread, 1+len(t.reruns.Threads.Helpers))
	}
	for i := range count {
		th := &t.threads[i]
		if th.run = t.reruns.Run; i > 0 {
			th.run = t.reruns.Threads.Helpers[i-1]
		}
		th.budget, th.spent, th.reachedOut = t.budget.left(false), 0, 0
		th.arena.Reuse()
	}
	return t.threads[:count]
}

func (t *term) chargeThreads(threads []thread) {
	var most time.Duration
	for i := range threads {
		most = max(most, threads[i].spent)
	}
	t.budget.spent += most
}

func (t *term) usesThreads() bool { return t.mostThreads > 1 }

// reportThreads tells operators the most threads that a batch has had in the last second.
func (t *term) reportThreads(now time.Duration) {
	if t.threadsReported.Due(now, time.Second) {
		t.Counters.Threads.Store(int64(max(t.mostThreads, 1)))
		t.mostThreads = 0
	}
}
