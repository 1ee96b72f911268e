package adjudicator

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator/order"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
)

// A lone adjudicator that is busy decides a long batch of calls on several threads at once. runRound shows the phases of such a round.
//
// All of the term is frozen while the calls run, and a thread only ever commits. A call that must wait, fetch or be refused is left to the
// core, which goes on with it after the round. Requests are the core's alone. So no other code of this package needs a latch.

// Work is weighed in keys, roughly. A fare weighs leastWeight.
const (
	leastWeight = 4
	// A flat program of lightWeight writes up to seven rows and index entries.
	lightWeight = 3 * leastWeight
	// workPerWeight is for a call whose work its routine has counted.
	workPerWeight = 1500 * time.Nanosecond
	// A thread is woken only for threadWeight. A round ends at roundWeight, which keeps the next entry of the log on time.
	threadWeight, roundWeight = 32 * leastWeight, 1024 * leastWeight
	// So much gathers only when the core is falling behind.
	hurryWeight = roundWeight / 2
	// A group has whole buckets until it has groupWeight. Only a bucket of more than maxGroupWeight is divided.
	groupWeight, maxGroupWeight = 12 * leastWeight, 48 * leastWeight
	// listAtOnce is how many calls a thread lists at a time.
	listAtOnce = 16
	// Between two phases of a round, a thread waits awake for about as long as it would take to wake it. After a round it sleeps at once.
	betweenPhases = 60 * time.Microsecond
)

// round is the present one. Its memory is reused by the next.
type round struct {
	// calls and places go together. sorted has their numbers, by their buckets.
	calls  []call
	places []place
	sorted []int32
	// weight is that of all.
	weight int
	// queues has one for each range.
	queues []groupQueue
	_      cacheLine
	// listed counts the calls that threads have taken to list, and taken says which recorders have been begun.
	listed atomic.Int32
	taken  [recorderCount]atomic.Bool
	_      cacheLine
	// ordering is held to change the order, or to look at the wait queue.
	ordering sync.Mutex
	_        cacheLine
	order    order.Order
}

// place is what a round knows of a call.
type place struct {
	weight int32
	bucket keys.Bucket
	losses uint8
}

// cacheLine keeps apart what different threads write.
type cacheLine [64]byte

// groupQueue has the calls of one range, in groups whose cache misses are taken together. A group is a part of sorted.
type groupQueue struct {
	groups [][]int32
	taken  atomic.Int32
	_      cacheLine
}

// runRound decides some calls, which have a weight in all, on so many threads. It returns the most that one of those has spent, as in a budget.
func (t *term) runRound(calls []call, weight, threads int) (spent time.Duration) {
	r, crew := &t.round, t.threads[:threads]
	t.beginRound(calls, weight, crew)
	before := t.frozen()

	// The keys that follow from its arguments give each call a bucket, and so a range (ranges.go).
	t.together(threads, betweenPhases, (*thread).listSome)
	t.deal()

	// Each thread runs the calls of its range, and then helps with those of others. It puts a few at a time in the order (thread.go).
	t.together(threads, betweenPhases, (*thread).step)
	commits, left := r.order.Commits(), []func(){}
	t.require(t.frozen() == before, errNotFrozen)
	for _, th := range crew {
		left, spent = append(left, th.left...), max(spent, th.spent)
		th.endRound()
	}
	t.require(len(commits)+len(left) == len(calls), errCallAstray)

	// The table of rows, its filters, the history and the log each take the commits, side by side.
	t.last = r.order.Last()
	t.together(min(threads, len(recorders)), 0, (*thread).recordSome)
	t.rows.JoinHalves()
	t.require(len(commits) == 0 || t.rows.Through() == t.last, errRowsBehind)
	t.ranges.noteRound(weight)
	t.Counters.InRounds.Add(uint64(len(commits)))

	r.calls = nil
	for _, goOn := range left {
		goOn()
	}
	t.countCalls()
	return spent
}

func (t *term) beginRound(calls []call, weight int, crew []*thread) {
	r := &t.round
	r.calls, r.weight, r.places = calls, weight, slices.Grow(r.places[:0], len(calls))[:len(calls)]
	r.listed.Store(0)
	r.taken = [len(r.taken)]atomic.Bool{}
	r.order.Begin(t.last)
	t.history.Settle() // The threads may only read it.
	for _, th := range crew {
		th.beginRound()
	}
}

// These are the invariants of a round, beside those of package order.
var (
	errNotFrozen  = errors.New("the adjudicator's state has changed while its threads were reading it")
	errCallAstray = errors.New("a call of the adjudicator's threads has neither committed nor been left to the core, or both")
	errRowsBehind = errors.New("the table of rows lacks a commit of the adjudicator's threads")
)

// require stops the process before a broken round's commits can leave it.
func (t *term) require(holds bool, breach error) {
	if !holds {
		t.env.Crash(breach)
	}
}

// frozen returns some numbers of which any commit, fetch or wait would change one.
func (t *term) frozen() [6]int {
	return [...]int{int(t.last), int(t.rows.Through()), t.rows.Usage().Rows, len(t.entry.Buffer()), t.calls.aside, t.budget.queue.jobs}
}

// together has each of some threads take steps until it has no more, and then stay awake for a time. Any but the first may take none at all.
func (t *term) together(threads int, awake time.Duration, step func(*thread) bool) {
	if t.Threads.Run == nil {
		for working := slices.Clone(t.threads[:threads]); len(working) > 0; {
			if i := t.env.Rand().IntN(len(working)); !step(working[i]) {
				working = slices.Delete(working, i, i+1)
			}
		}
		return
	}
	t.Threads.Run(threads, awake, func(i int) {
		th, began := t.threads[i], t.env.Now()
		for step(th) {
		}
		th.busy += t.env.Now() - began
	})
}

func (th *thread) listSome() bool {
	r := &th.t.round
	end := int(r.listed.Add(listAtOnce))
	for i := end - listAtOnce; i < min(end, len(r.calls)); i++ {
		r.places[i] = place{weight: int32(r.calls[i].routine.weight), bucket: th.list(&r.calls[i])}
	}
	return end < len(r.calls)
}

// deal sorts the calls by their buckets, and gives each range its groups.
func (t *term) deal() {
	r := &t.round
	var starts [keys.Buckets + 1]int32
	for _, p := range r.places {
		starts[int(p.bucket)+1]++
		t.ranges.note(p.bucket, int(p.weight))
	}
	for bucket := range keys.Buckets {
		starts[bucket+1] += starts[bucket]
	}
	r.sorted = slices.Grow(r.sorted[:0], len(r.calls))[:len(r.calls)]
	for i, p := range r.places {
		r.sorted[starts[p.bucket]] = int32(i)
		starts[p.bucket]++
	}
	first := int32(0)
	for i, end := range t.ranges.ends {
		q := &r.queues[i]
		q.groups = t.appendGroups(q.groups[:0], r.sorted[first:starts[end-1]])
		if q.taken.Store(0); r.weight > lightWeight*len(r.calls) { // A long group that is begun last would keep all the threads waiting.
			slices.SortStableFunc(q.groups, func(a, b []int32) int { return r.weightOf(b) - r.weightOf(a) })
		}
		first = starts[end-1]
	}
}

func (r *round) weightOf(calls []int32) (weight int) {
	for _, c := range calls {
		weight += int(r.places[c].weight)
	}
	return weight
}

// appendGroups divides some sorted calls. A simulation does so at random, so that those of one bucket often meet on different threads.
func (t *term) appendGroups(groups [][]int32, calls []int32) [][]int32 {
	places, first, weight := t.round.places, 0, int32(0)
	for i, c := range calls {
		weight += places[c].weight
		switch {
		case i+1 == len(calls):
		case t.Threads.Run == nil && t.env.Rand().IntN(2) == 0:
		case t.Threads.Run != nil && weight >= groupWeight && places[calls[i+1]].bucket != places[c].bucket:
		case weight >= maxGroupWeight && i-first >= listAtOnce:
		default:
			continue
		}
		groups, first, weight = append(groups, calls[first:i+1]), i+1, 0
	}
	return groups
}

// nextGroup returns one of a range's groups, or when those are gone one of another's, or nil.
func (r *round) nextGroup(own int) []int32 {
	for i := range r.queues {
		q := &r.queues[(own+i)%len(r.queues)]
		if int(q.taken.Load()) >= len(q.groups) {
			continue
		}
		if n := int(q.taken.Add(1)); n <= len(q.groups) {
			return q.groups[n-1]
		}
	}
	return nil
}

const recorderCount = 4

// recorders are the steps of term.record, each for some of a round's commits.
var recorders = [recorderCount]func(*term, []*order.Attempt){
	func(t *term, commits []*order.Attempt) {
		hashes := make([]uint64, 0, maxBatch*leastWeight)
		for _, a := range commits {
			hashes = append(hashes, a.Hashes...)
		}
		t.rows.Warm(hashes)
		for _, a := range commits {
			t.sampleCall(&t.round.calls[a.Call], a.Writes)
			t.rows.ApplyToRecords(a.Writes, a.Hashes, a.Timestamp)
		}
	},
	func(t *term, commits []*order.Attempt) {
		for _, a := range commits {
			t.remember(&a.Commit, a.Hashes)
		}
		t.history.Settle()
	},
	func(t *term, commits []*order.Attempt) {
		for _, a := range commits {
			for i := range a.Writes {
				t.rows.WarmInsert(&a.Writes[i])
			}
		}
		for _, a := range commits {
			t.rows.ApplyToFilters(a.Writes)
		}
	},
	func(t *term, commits []*order.Attempt) {
		for _, a := range commits {
			prefetch.Line(&t.round.calls[a.Call].routine)
			prefetch.Line(&t.round.calls[a.Call].flat)
		}
		for _, a := range commits {
			t.logCommit(&a.Commit, a.Locked)
			t.noteCommit(&t.round.calls[a.Call], &a.Commit)
		}
	},
}

// recordSome runs a recorder that no other thread has taken. A thread prefers the same one each time, since its cache has some of that.
func (th *thread) recordSome() bool {
	r := &th.t.round
	for i := range recorders {
		if own := (th.number + i) % len(recorders); r.taken[own].CompareAndSwap(false, true) {
			for commits := range slices.Chunk(r.order.Commits(), maxBatch/2) {
				order.Warm(commits)
				recorders[own](th.t, commits)
			}
			return true
		}
	}
	return false
}
