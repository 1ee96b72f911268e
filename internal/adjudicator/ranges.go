package adjudicator

import (
	"cmp"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/shortcut"
)

// Each of a lone adjudicator's threads has a range of buckets, and is the first to take the calls that begin there. Those that want
// the same rows thus mostly run one after another, and seldom spoil each other's attempts. Any thread can safely decide any call,
// so all of this only schedules, and a bound moves with no pause. See journal/rounds.md.

// Threads says how an adjudicator decides on several at once. With the zero value it has one.
type Threads struct {
	Count int
	// Run is that of a crew.Crew. If it is nil, the core takes the threads' steps itself, in an order drawn from its Env, however short the batch.
	Run func(threads int, awake time.Duration, work func(thread int))
	// Always says to use them even while one would keep up, or would be as fast.
	Always bool
}

// maxThreads is where the part of a round that does not divide has come to take half of its time.
const maxThreads = 8

// ThreadsFor returns the number for a node that has so many cores. It leaves about half of them to the log, the store and the clients.
// On fewer than leastCores those already wait for processors at a high load, and more threads would only take turns with them.
func ThreadsFor(cores int) int {
	const leastCores = 5
	if cores < leastCores {
		return 1
	}
	return min((cores+1)/2, maxThreads)
}

const (
	// The other threads are woken while the work would take more than sharePercent of one's time. Short of that its batches are
	// short, so a call seems dearer alone than it need be, and rounds would seem to gain where they only take more processors.
	sharePercent = 90
	// Rounds are not worth their cost if they go less than leastGain times as fast as the core last did alone. That is so for one row that all
	// read and write, and on a machine with no idle core. After poorPeriods of that in a row the threads rest, each time twice as long, up to
	// longestPause periods. But short rounds, in which the threads wake late, say little of what long ones would gain. Those earn briefPause at most.
	leastGain                             = 1.1
	poorPeriods, briefPause, longestPause = 2, 4, 64
	// What the core needed alone may have been measured while its rows were cold. So that fades, until a short rest measures it again.
	fading = 0.998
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
	// done is the weight of the period's calls that have committed. inRounds is the weight of its rounds, and inShort of those under hurryWeight.
	done, inRounds, inShort int
	// alone is what a weight of 1 has lately cost the core, with all its other work, in periods that had no round.
	alone float64
	// poor counts periods in a row. pause is how many the threads are still to rest, and lastPause the length of the last rest.
	poor, pause, lastPause int
}

func (t *term) startThreads() {
	count, now := max(t.Threads.Count, 1), t.env.Now()
	if len(t.peers) > 1 {
		count = 1
	}
	for number := range count {
		t.threads = append(t.threads, &thread{t: t, number: number, callSource: new(callSource)})
	}
	t.own, t.meters = t.threads[0], map[uint16]*costMeter{}
	t.round.queues = make([]groupQueue, count)
	t.ranges = ranges{ends: make([]int, count), busy: make([]time.Duration, count), movedAt: now, reported: now}
	t.ranges.moveBounds()
	t.reportRanges(now)
}

// shares reports whether batches are to be gathered for rounds.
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
		return weight >= roundWeight
	}
	return jobs >= maxBatch
}

// note counts a transaction that begins in a bucket.
func (r *ranges) note(bucket keys.Bucket, weight int) {
	r.weights[bucket] += weight
	r.counts[bucket]++
}

func (s *sharing) noteRound(weight int) {
	if s.inRounds += weight; weight < hurryWeight {
		s.inShort += weight
	}
}

// review ends a period of some length, for part of which the core has been busy.
func (s *sharing) review(length, busy time.Duration) {
	needed := busy
	switch {
	case s.inRounds == 0:
		if s.pause = max(s.pause-1, 0); s.done > 0 {
			cost := float64(busy) / float64(s.done)
			s.alone = (cmp.Or(s.alone, cost) + cost) / 2
		}
	case s.alone*float64(s.done) >= leastGain*float64(busy):
		needed, s.poor, s.lastPause = time.Duration(s.alone*float64(s.done)), 0, s.lastPause/2
		s.alone *= fading
	case s.poor+1 < poorPeriods:
		s.poor++
	default:
		if s.lastPause = min(max(2*s.lastPause, 1), longestPause); 2*s.inShort > s.inRounds {
			s.lastPause = min(s.lastPause, briefPause)
		}
		s.pause = s.lastPause
	}
	s.wanted = s.pause == 0 && 100*needed >= sharePercent*length
	s.done, s.inRounds, s.inShort = 0, 0, 0
}

// reviewRanges ends a period of some length, for part of which the core has been busy.
func (t *term) reviewRanges(now, length, busy time.Duration) {
	r := &t.ranges
	t.threads[0].busy = busy
	for i, th := range t.threads {
		r.busy[i], th.busy = r.busy[i]+th.busy, 0
	}
	r.review(length, busy)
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
