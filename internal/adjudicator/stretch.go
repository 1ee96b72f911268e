package adjudicator

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/keys"
)

// A lone adjudicator decides a long batch of calls, or of requests, on several threads at once. Such a stretch has three phases:
//
//  1. The threads list the keys of the calls, by which each job gets a bucket, and so a range (ranges.go).
//  2. Each thread decides the jobs of its range, and then helps with those of others (thread.go). All of the term is frozen meanwhile.
//     The commits gather in one order, and the threads read them from there (overlay.go).
//  3. The table of rows, the history and the log each take those commits, side by side.
//
// A thread only ever commits. A job that must wait, fetch or be refused is left to the core, which goes on with it after the stretch.
// So no other code of this package needs a latch.

// Work is weighed in keys, roughly. A fare weighs leastWeight, and takes 5 to 10 µs.
const (
	leastWeight = 4
	// A flat program of lightWeight writes up to seven rows and index entries.
	lightWeight = 3 * leastWeight
	// workPerWeight is for a transaction whose work a rerun has counted.
	workPerWeight = 1500 * time.Nanosecond
	// A thread is woken only for threadWeight. A stretch ends at stretchWeight, which keeps the next entry of the log on time.
	threadWeight, stretchWeight = 24 * leastWeight, 1024 * leastWeight
	// So much gathers only when the core is falling behind. The threads then stay awake for the next stretch.
	hurryWeight = stretchWeight / 2
	// A group has whole buckets until it has groupWeight. Only a bucket of more than maxGroupWeight is divided.
	groupWeight, maxGroupWeight = 8 * leastWeight, 48 * leastWeight
	// listAtOnce is how many calls a thread takes at a time in the first phase.
	listAtOnce = 16
)

// job is a call, or else a request.
type job struct {
	call *call
	txn  *txn
}

// stretch is the present one. Its memory is reused by the next.
type stretch struct {
	// jobs, weights and buckets go together. sorted has the jobs again, by their buckets.
	jobs    []job
	weights []int
	buckets []keys.Bucket
	sorted  []int32
	// weight is that of all.
	weight int
	// listed counts the jobs that the first phase has taken.
	listed atomic.Int32
	// queues has one for each range.
	queues []groupQueue
	// taken says which parts of the third phase have been begun.
	taken [3]atomic.Bool
	_     cacheLine
	order order
	_     cacheLine
}

// cacheLine keeps apart what different threads write.
type cacheLine [64]byte

// groupQueue has the jobs of one range, in groups whose cache misses are taken together. A group is a part of sorted.
type groupQueue struct {
	groups [][]int32
	taken  atomic.Int32
	_      cacheLine
}

func (s *stretch) add(j job, weight int, bucket keys.Bucket) {
	s.jobs, s.weights, s.buckets = append(s.jobs, j), append(s.weights, weight), append(s.buckets, bucket)
	s.weight += weight
}

// runStretch decides the jobs that have been added, on so many threads. It returns the most that one of those has spent, as in a budget.
func (t *term) runStretch(threads int) (spent time.Duration) {
	s, crew := &t.stretch, t.threads[:threads]
	if len(s.jobs) == 0 {
		return 0
	}
	s.order.last = t.last
	t.history.Settle() // The threads may only read it.
	for _, th := range crew {
		th.beginStretch()
	}
	if s.jobs[0].call != nil {
		s.listed.Store(0)
		for _, th := range crew {
			th.listed.reset()
		}
		t.together(threads, (*thread).listSome)
	}
	t.deal()

	began, busy := t.env.Now(), crew[0].busy
	t.together(threads, (*thread).step)
	t.ranges.noteStretch(crew, s.weight, crew[0].busy-busy, t.env.Now()-began)
	var left []func()
	for _, th := range crew {
		left, spent = append(left, th.left...), max(spent, th.spent)
		th.endStretch()
	}

	t.last, s.taken = s.order.last, [len(s.taken)]atomic.Bool{}
	t.together(min(threads, len(s.taken)), (*thread).rememberSome)
	if s.jobs[0].call == nil {
		for _, d := range s.order.commits {
			t.committed(d.txn, &d.Commit)
			t.keep(d.txn)
		}
	}
	t.Counters.InStretches.Add(uint64(len(s.order.commits)))
	clear(s.jobs)
	s.jobs, s.weights, s.buckets, s.weight = s.jobs[:0], s.weights[:0], s.buckets[:0], 0
	s.order.commits, s.order.effects = s.order.commits[:0], s.order.effects[:0]
	for _, goOn := range left { // Calls may become requests here, and those begin the next stretch.
		goOn()
	}
	return spent
}

// together has each of some threads take steps until it has no more. Any but the first may take none at all.
func (t *term) together(threads int, step func(*thread) bool) {
	if t.Threads.Run != nil {
		t.Threads.Run(threads, t.stretch.weight >= hurryWeight, func(i int) {
			th, began := t.threads[i], t.env.Now()
			for step(th) {
			}
			th.busy += t.env.Now() - began
		})
		return
	}
	for working := slices.Clone(t.threads[:threads]); len(working) > 0; {
		if i := t.env.Rand().IntN(len(working)); !step(working[i]) {
			working = slices.Delete(working, i, i+1)
		}
	}
}

// listSome is a step of the first phase.
func (th *thread) listSome() bool {
	s := &th.t.stretch
	end := int(s.listed.Add(listAtOnce))
	for i := end - listAtOnce; i < min(end, len(s.jobs)); i++ {
		s.buckets[i] = th.list(s.jobs[i].call)
	}
	return end < len(s.jobs)
}

// deal sorts the jobs by their buckets, and gives each range its groups.
func (t *term) deal() {
	s := &t.stretch
	var places [keys.Buckets + 1]int32
	for i, bucket := range s.buckets {
		places[int(bucket)+1]++
		t.ranges.note(bucket, s.weights[i])
	}
	for bucket := range keys.Buckets {
		places[bucket+1] += places[bucket]
	}
	s.sorted = slices.Grow(s.sorted[:0], len(s.jobs))[:len(s.jobs)]
	for i, bucket := range s.buckets {
		s.sorted[places[bucket]] = int32(i)
		places[bucket]++
	}
	first := int32(0)
	for r, end := range t.ranges.ends {
		q := &s.queues[r]
		q.groups = s.appendGroups(q.groups[:0], s.sorted[first:places[end-1]], t.Threads.Run == nil)
		q.taken.Store(0)
		first = places[end-1]
	}
}

// appendGroups divides some sorted jobs. Taken singly, those of one bucket meet on different threads as often as they can.
func (s *stretch) appendGroups(groups [][]int32, jobs []int32, singly bool) [][]int32 {
	first, weight := 0, 0
	for i, j := range jobs {
		weight += s.weights[j]
		if i+1 == len(jobs) || singly || weight >= groupWeight && s.buckets[jobs[i+1]] != s.buckets[j] || weight >= maxGroupWeight && i-first >= listAtOnce {
			groups, first, weight = append(groups, jobs[first:i+1]), i+1, 0
		}
	}
	return groups
}

// nextGroup returns one of a range's groups, or when those are gone one of another's, or nil.
func (s *stretch) nextGroup(own int) []int32 {
	for i := range s.queues {
		q := &s.queues[(own+i)%len(s.queues)]
		if int(q.taken.Load()) >= len(q.groups) {
			continue
		}
		if n := int(q.taken.Add(1)); n <= len(q.groups) {
			return q.groups[n-1]
		}
	}
	return nil
}

// rememberSome is a step of the third phase. A thread prefers the same part each time, since its cache has some of that.
func (th *thread) rememberSome() bool {
	t, s := th.t, &th.t.stretch
	parts := [len(s.taken)]func(*term){(*term).applyStretch, (*term).rememberStretch, (*term).logStretch}
	for i := range parts {
		if part := (th.number + i) % len(parts); s.taken[part].CompareAndSwap(false, true) {
			parts[part](t)
			return true
		}
	}
	return false
}

func (t *term) applyStretch() {
	t.stretch.order.each(func(hashes []uint64, effects []effect) {
		t.rows.Warm(hashes)
		for i := range effects {
			t.warmInsert(effects[i].write)
		}
	}, func(d *decided, hashes []uint64) { t.applyToRows(&d.Commit, hashes) })
}

func (t *term) rememberStretch() {
	t.stretch.order.each(func([]uint64, []effect) {}, func(d *decided, hashes []uint64) {
		if d.call != nil {
			t.sampleCall(d.call, d.Writes)
		}
		t.remember(&d.Commit, hashes)
	})
	t.history.Settle()
}

func (t *term) logStretch() {
	for _, d := range t.stretch.order.commits {
		if t.logCommit(&d.Commit, d.locked); d.call != nil {
			t.noteCommit(d.call, &d.Commit)
		}
	}
}

// each calls take with the commits in order, and the hashes of their writes. It first calls warm with the effects of the next few, and their hashes.
func (o *order) each(warm func([]uint64, []effect), take func(*decided, []uint64)) {
	effects, hashes := o.effects, make([]uint64, 0, maxBatch*leastWeight)
	for commits := range slices.Chunk(o.commits, maxBatch) {
		count := 0
		for _, d := range commits {
			count += len(d.Writes) + len(d.locked)
		}
		hashes = hashes[:0]
		for i := range effects[:count] {
			hashes = append(hashes, effects[i].hash)
		}
		warm(hashes, effects[:count])
		rest := hashes
		for _, d := range commits {
			take(d, rest[:len(d.Writes)])
			rest = rest[len(d.Writes)+len(d.locked):]
		}
		effects = effects[count:]
	}
}
