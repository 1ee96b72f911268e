package adjudicator

import (
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/shortcut"
)

// Each of a lone adjudicator's threads has a range of buckets, and is the first to take the transactions that begin there. Those that want
// the same rows thus mostly run one after another, and seldom spoil each other's attempts. Any thread can safely decide any transaction,
// so all of this only schedules, and a bound moves with no pause. See journal/ranges.md.

// Threads says how an adjudicator decides on several at once. With the zero value it has one.
type Threads struct {
	Count int
	// NewRunner is called for each but the first, when that first needs one. Several may call it at once.
	NewRunner func() Runner
	// Run is that of a crew.Crew. If it is nil, the core takes the threads' steps itself, in an order drawn from its Env, however short the batch.
	Run func(threads int, hurry bool, work func(thread int))
	// Always says to use them even while one would keep up, or would be as fast.
	Always bool
}

// maxThreads is where the part of a stretch that does not divide has come to take half of its time.
const maxThreads = 8

// ThreadsFor returns the number for a node that has so many cores. It leaves a quarter of them, and at least one, to the log, the store and the clients.
// Threads beyond the fourth gain little, so for those it leaves half.
func ThreadsFor(cores int) int { return min(max(cores*3/4, 1), max(cores/2, 4), maxThreads) }

const (
	// The other threads are woken while all work together takes more than sharePercent of one's time.
	sharePercent = 60
	// Stretches are not worth their cost if they go less than leastGain times as fast as the core would alone. That is so for one hot row,
	// and on a machine with no idle core. After poorPeriods of that in a row the threads rest, each time twice as long, up to longestPause periods.
	// But short stretches, in which the threads wake late, say little of what long ones would gain. Those earn briefPause at most.
	leastGain                             = 1.2
	poorPeriods, briefPause, longestPause = 2, 4, 64
	// The bounds are moved every boundsEvery, and the load is reported every reportEvery.
	boundsEvery, reportEvery = 250 * time.Millisecond, time.Second
)

// ranges is a term's division of the buckets among its threads.
type ranges struct {
	// ends has the bucket after each range's last. Invariant: they rise, and the last is keys.Buckets.
	ends []int
	// weights has the recent work of each bucket, and counts its transactions since the last report.
	weights, counts   [keys.Buckets]int
	movedAt, reported time.Duration
	// busy is each thread's time since that report.
	busy []time.Duration
	sharing
}

// sharing decides, period by period, whether the core shares its work with the other threads.
type sharing struct {
	wanted bool
	// took is the time of the period's stretches, and alone what the core would have needed for them. inShort is the part of took in those of under hurryWeight.
	took, alone, inShort time.Duration
	// attempted and done are as in a share, for all threads.
	attempted, done int
	// poor counts periods in a row. pause is how many the threads are still to rest, and lastPause the length of the last rest.
	poor, pause, lastPause int
}

func (t *term) startThreads() {
	count, now := max(t.Threads.Count, 1), t.env.Now()
	if len(t.peers) > 1 {
		count = 1
	}
	for number := range count {
		t.threads = append(t.threads, &thread{t: t, number: number, callSource: new(callSource), meters: map[uint16]*costMeter{}})
	}
	t.stretch.queues = make([]groupQueue, count)
	t.ranges = ranges{ends: make([]int, count), busy: make([]time.Duration, count), movedAt: now, reported: now}
	t.ranges.moveBounds()
	if len(t.runners) < count {
		t.runners = make([]Runner, count)
	}
	t.reportRanges(now)
}

// shares reports whether batches are to be gathered for stretches.
func (t *term) shares() bool {
	return len(t.threads) > 1 && t.rows != nil && (t.ranges.wanted || t.Threads.Always)
}

// threadsFor returns how many are to decide a batch of so many jobs, which have a weight in all.
func (t *term) threadsFor(jobs, weight int) int {
	switch {
	case !t.shares():
		return 1
	case t.Threads.Run == nil:
		return len(t.threads)
	case t.board.Shortcuts.Takes(shortcut.Threads, false):
		return min(len(t.threads), jobs)
	}
	return min(len(t.threads), jobs, weight/threadWeight)
}

// isFull reports whether such a batch is to be decided without waiting for more.
func (t *term) isFull(jobs, weight int) bool {
	if t.shares() {
		return weight >= stretchWeight
	}
	return jobs >= maxBatch
}

// note counts a transaction that begins in a bucket.
func (r *ranges) note(bucket keys.Bucket, weight int) {
	r.weights[bucket] += weight
	r.counts[bucket]++
}

// noteStretch follows the second phase of one, in which the core's own thread has worked for a part of the time.
func (s *sharing) noteStretch(crew []*thread, weight int, worked, took time.Duration) {
	done := 0
	for _, th := range crew {
		done, s.attempted = done+th.done, s.attempted+th.attempted
	}
	s.done += done
	if attempted := crew[0].attempted; attempted > 0 {
		s.took, s.alone = s.took+took, s.alone+worked*time.Duration(done)/time.Duration(attempted)
		if weight < hurryWeight {
			s.inShort += took
		}
	}
}

// review ends a period, in which all threads together have worked for so many percent of its length.
func (s *sharing) review(percent int) {
	switch {
	case s.pause > 0:
		s.pause--
	case s.took == 0:
	case float64(s.alone) >= leastGain*float64(s.took):
		s.poor, s.lastPause = 0, s.lastPause/2
	case 2*s.attempted > 3*s.done && s.took > busyEvery/4: // The traffic is to blame, and that changes more slowly than the machine's load.
		s.pause = longestPause
	case s.poor+1 < poorPeriods:
		s.poor++
	default:
		if s.lastPause = min(max(2*s.lastPause, 1), longestPause); 2*s.inShort > s.took {
			s.lastPause = min(s.lastPause, briefPause)
		}
		s.pause = s.lastPause
	}
	s.wanted = s.pause == 0 && percent >= sharePercent
	s.took, s.alone, s.inShort, s.attempted, s.done = 0, 0, 0, 0, 0
}

// reviewRanges ends a period of some length, for part of which the core has been busy.
func (t *term) reviewRanges(now, length, busy time.Duration) {
	r, total := &t.ranges, time.Duration(0)
	t.threads[0].busy = busy
	for i, th := range t.threads {
		r.busy[i], total, th.busy = r.busy[i]+th.busy, total+th.busy, 0
	}
	r.review(int(100 * total / length))
	r.wanted = t.board.Shortcuts.Takes(shortcut.Threads, r.wanted)
	if now >= r.reported+reportEvery {
		t.reportRanges(now)
	}
	if now >= r.movedAt+boundsEvery {
		r.movedAt = now
		r.moveBounds()
	}
}

// moveBounds gives each range about the same weight, and at least one bucket. It then halves the weights, so that they follow the traffic.
func (r *ranges) moveBounds() {
	left := keys.Buckets // Each bucket weighs one more than its work, so that idle ranges are alike.
	for _, weight := range r.weights {
		left += weight
	}
	bucket := 0
	for i := range r.ends {
		others := len(r.ends) - i - 1
		for due, got := left/(others+1), 0; bucket < keys.Buckets-others; bucket++ {
			weight := r.weights[bucket] + 1
			if got > 0 && others > 0 && got+weight/2 >= due {
				break
			}
			got, left, r.weights[bucket] = got+weight, left-weight, r.weights[bucket]/2
		}
		r.ends[i] = bucket
	}
}

func (t *term) reportRanges(now time.Duration) {
	if len(t.peers) > 1 {
		return
	}
	r, first := &t.ranges, 0
	loads, length := make([]cluster.RangeLoad, len(r.ends)), max(now-r.reported, 1)
	for i, end := range r.ends {
		count := 0
		for _, n := range r.counts[first:end] {
			count += n
		}
		loads[i] = cluster.RangeLoad{
			First: keys.Bucket(first), Last: keys.Bucket(end - 1),
			PerSecond: int(time.Duration(count) * time.Second / length), BusyPercent: min(int(100*r.busy[i]/length), 100),
		}
		first = end
	}
	clear(r.counts[:])
	clear(r.busy)
	r.reported = now
	t.Counters.Ranges.Store(&loads)
}
