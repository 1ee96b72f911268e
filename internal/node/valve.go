package node

import (
	"math"
	"time"

	"tidewater/internal/cluster"
	"tidewater/internal/txn"
)

// What counts as strain.
const (
	// A queue that never gets shorter than targetDelay is a standing one, and only adds to the wait.
	targetDelay = 25 * time.Millisecond
	// When processors are short, a request waits a little at each of a dozen hops, and no one queue
	// shows it. So its whole wait beyond the floor is kept to targetExcess too. But that is blamed on
	// the load only as far as work waits busyDelay for a processor: otherwise a link, a disk or the
	// transaction itself is slow.
	targetExcess = 80 * time.Millisecond
	busyDelay    = 3 * time.Millisecond
	// Clients that have few idle connections left queue their requests where no node can see them. So with
	// more than crowded of them waiting, the target is crowdedExcess.
	crowded, crowdedExcess = 0.65, 55 * time.Millisecond
	// Strain below slight leaves room to spare.
	slight = 0.5
	// A node that handles fewer requests a second than leastLoad is not slow on their account, and one
	// whose own clients send fewer than leastOffered would not help another by refusing them.
	leastLoad, leastOffered = 1000, 100
)

// How long strain is borne. A burst is worked off rather than refused, and so is the backlog after a
// pause or a hand-off.
const (
	// Strain below severe is borne mildPatience times as long as a burst.
	burstLength          = 700 * time.Millisecond
	severe, mildPatience = 2, 4
	// A pause excuses pauseWeight times its length beyond leastPause, and a new epoch at least epochExcuse.
	leastPause, pauseWeight = 400 * time.Millisecond, 14
	epochExcuse, maxExcuse  = 7 * time.Second, 25 * time.Second
	// Strain that outlasts this many more excuses is no backlog, but more load than the node can take.
	maxReprieves = 4
)

// How the valve moves once it is refusing.
const (
	// It admits this much more than it has lately served when there is no strain, and this much less at
	// twice the target. That drains a queue within a second, and cannot starve the node meanwhile.
	gain = 0.12
	// While the strain is slight, it admits more and more: this much more each second.
	probing = 0.5
	// If the node now serves so much less than it used to, it goes by the present.
	slump = 1.2
	// Refusing takes time too, and a flood of it keeps the waits long however little is admitted. So below
	// enough of the most that the node has lately served, their target rises steeply, by up to mostLenient times.
	enough, mostLenient = 0.88, 2.5
	// It rises that far also for retryMemory after more than retrying of the refused had been refused
	// before. Such clients wait no less for it, and their backlog shrinks fastest with the node at full stretch.
	retrying, retryMemory = 0.03, 20 * time.Second
)

// signs are what a node saw of its load since the last look.
type signs struct {
	txn.Traffic
	// scheduling is a wait for a processor, and queue the least wait for the busiest core.
	scheduling, queue time.Duration
	// decided counts the requests that its adjudicator took.
	decided     int64
	connections int
	epoch       cluster.EpochNumber
}

// mean is a recent mean. Under load a look often falls between two batches, so one says little.
type mean float64

func (m *mean) add(value float64, span time.Duration) {
	*m += (mean(value) - *m) * mean(pressureEvery) / mean(span)
}

// valve turns signs into the share of requests to admit, which the gateways' doors then enforce. Its
// measure is strain: a wait divided by its target. It is open while it admits all, and otherwise shut.
//
// It goes by a rate, namely what the node has been serving, and only then divides by what is offered.
// So clients that try again, or a surge that ends, change the share at once and the load not at all.
type valve struct {
	scheduling, queue, excess, answered, crowding mean
	// These are in requests a second. used is served over a longer time, and best the height of that.
	offered, load, served, used, best, refused, repeated mean
	// lenient is how much longer clients count as retrying.
	lenient time.Duration

	// standing is for how long there has been strain, and excused how much longer that does not count.
	// paused is for how long hardly anything has been answered.
	standing, excused, paused time.Duration
	epoch                     cluster.EpochNumber
	// reprieves is how often an excuse may yet be renewed. They lapse when the strain does.
	reprieves int

	shut bool
	// probe is the rate's part that is due to probing, and spare for how long all has been admitted.
	probe float64
	spare time.Duration
	// usual is the share over a longer time. Other nodes go by it, and so are spared this one's bursts.
	usual mean
}

// adjust returns the share that this node should admit now, and the one to tell the others.
func (v *valve) adjust(s signs) (now, usual float64) {
	v.observe(s)
	strain := v.strain(s.QueueElsewhere)
	// If those who are refused a pause's backlog come back, refusing only takes the time that would
	// work it off. So it is excused again.
	if v.shut && v.reprieves > 0 && v.retried() {
		v.shut, v.excused, v.reprieves = false, maxExcuse, v.reprieves-1
	}
	if !v.shut {
		if v.bears(strain, s) {
			return 1, 1
		}
		v.shut, v.standing, v.probe, v.spare = true, 0, 0, 0
		v.used, v.best, v.usual = v.served, v.served, min(v.served/v.offered, 1)
	}
	v.epoch = s.epoch
	v.best.add(float64(v.used), time.Minute)
	v.best = max(v.best, v.used)
	if strain < slight {
		v.probe += probing * pressureEvery.Seconds()
	} else {
		v.probe *= 0.9
	}
	rate := float64(min(v.used, slump*v.served)) * (1 + gain*(1-min(strain, severe)) + v.probe)
	share := min(max(rate, leastOffered)/float64(v.offered), 1)
	v.usual.add(share, 2*time.Second)
	v.spare += pressureEvery
	if share < 1 {
		v.spare = 0
	}
	v.shut = v.spare < time.Second
	return share, max(share, float64(v.usual))
}

func (v *valve) observe(s signs) {
	perSecond := func(count int64) float64 { return float64(count) / pressureEvery.Seconds() }
	v.scheduling.add(float64(s.scheduling), 400*time.Millisecond)
	v.queue.add(float64(min(s.queue, 3*targetDelay)), 150*time.Millisecond)
	v.excess.add(float64(s.Excess), 100*time.Millisecond)
	v.answered.add(float64(s.Answered), 100*time.Millisecond)
	v.offered.add(perSecond(s.Offered), 200*time.Millisecond)
	v.load.add(perSecond(s.Offered+s.decided), 400*time.Millisecond)
	v.crowding.add(float64(s.Waiting)/float64(max(s.connections, 1)), 400*time.Millisecond)
	v.refused.add(perSecond(s.Refused), time.Second)
	v.repeated.add(perSecond(s.Repeated), time.Second)
	v.lenient -= pressureEvery
	if v.retried() {
		v.lenient = retryMemory
	}
	// A pause, as in a fail-over, says nothing of what the node can do.
	if served := s.Answered + s.Begun; served > 0 || !v.shut {
		v.served.add(perSecond(served), 400*time.Millisecond)
		v.used.add(perSecond(served), 2*time.Second)
	}
}

// retried reports whether clients are sending again what has been refused.
func (v *valve) retried() bool { return v.repeated > retrying*max(v.refused, leastOffered) }

// standingQueue returns the wait for this node's busiest core, if the load is to blame for it.
func (v *valve) standingQueue() time.Duration {
	if v.load < leastLoad {
		return 0
	}
	return time.Duration(v.queue)
}

// strain returns the waits over their target, given the longest queue at another node that this one needs.
func (v *valve) strain(elsewhere time.Duration) float64 {
	if v.offered < leastOffered {
		return 0
	}
	strain := float64(max(v.standingQueue(), elsewhere)) / float64(targetDelay)
	if v.load >= leastLoad {
		strain = max(strain, min(v.lateness(), float64(v.scheduling)/float64(busyDelay)))
	}
	return strain
}

// lateness returns how long its own clients wait beyond the floor, over the target for that.
func (v *valve) lateness() float64 {
	excess := float64(v.excess / max(v.answered, 1))
	if v.lenient > 0 {
		return excess / float64(targetExcess) / mostLenient
	}
	late := max(excess/float64(targetExcess), min(excess/float64(crowdedExcess), float64(v.crowding)/crowded))
	if short := float64(enough * v.best / max(v.used, 1)); v.shut && short > 1 {
		late /= min(math.Pow(short, 4), mostLenient)
	}
	return late
}

// bears reports whether an open valve stays open.
func (v *valve) bears(strain float64, s signs) bool {
	v.excused = max(v.excused-pressureEvery, 0)
	v.paused += pressureEvery
	// In a pause many wait, and under a tenth of the usual number are answered.
	if s.Waiting <= busyGateway || float64(s.Answered) >= float64(v.used)*pressureEvery.Seconds()/10 {
		v.paused = 0
	} else if v.paused > leastPause {
		v.excused, v.reprieves = min(v.excused+pauseWeight*pressureEvery, maxExcuse), maxReprieves
	}
	if s.epoch != v.epoch && v.used >= leastOffered {
		v.excused, v.reprieves = max(v.excused, epochExcuse), maxReprieves
	}
	if v.excused == 0 && strain < slight {
		v.reprieves = 0
	}
	v.epoch = s.epoch
	switch {
	case strain < slight || v.excused > 0:
		v.standing = max(v.standing-pressureEvery, 0)
	case strain <= 1:
		v.standing = max(v.standing-pressureEvery/mildPatience, 0)
	case strain > severe:
		v.standing += pressureEvery
	default:
		v.standing += pressureEvery / mildPatience
	}
	return v.standing < burstLength
}
