// Package balance decides how many machines adjudicate, and where their ranges meet.
//
// One is best while it is enough: it needs no intents, has a standby, and uses the threads of its machine by itself. So
// ranges are split only when an adjudicator is saturated and its transactions would mostly stay within one range. A split
// is then on trial, and is undone unless it shows a gain at the end of that.
//
//	          saturated                    no gain
//	steady ─────────────→ on trial ─────────────────────→ steady, with splits barred for a while
//	  ↑ └─ uneven: move       │ gain
//	  │ └─ scattered or idle: merge
//	  └───────────────────────┘
//
// A Policy has no clock and no I/O. It learns what has become of its changes only from the ranges that it is shown next.
// So every node can run one, and whichever comes to lead the council carries on where the last left off.
package balance

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/keys"
)

// Shares of an adjudicator's time.
const (
	saturated = 0.85
	// One that is below relieved has time to spare.
	relieved = 0.7
	// Ranges are merged if the adjudicators that are left would be below roomy. The gap to saturated prevents flapping.
	roomy = 0.5
)

// Shares of the transactions that touch several buckets. Half or more of those span adjudicators, and then cost about three times as
// much. The share that really spans would be a worse guide: it depends on the number of ranges, and is high just after any change.
const splitBelow, mergeAbove = 0.35, 0.5

const (
	// A split must raise what the busiest adjudicator allows by leastGain, and a move must be expected to.
	leastGain = 1.15
	// An adjudicator that is kept busy by fewer than leastCommits a second has large transactions, which no split helps.
	leastCommits = 200
)

// Load is the state of the ranges over a moment.
type Load struct {
	// Ranges and Busy have an element for each adjudicator.
	Ranges []keys.Set
	Busy   []float64
	// Commits is a rate a second, of all together. Scattered is as in a cluster.Deciding.
	Commits, Scattered float64
	// Work divides the sum of Busy among the buckets.
	Work Work
}

func (l *Load) busiest() float64 { return slices.Max(l.Busy) }

// capacity is the rate at which the busiest would have no time left.
func (l *Load) capacity() float64 { return l.Commits / max(l.busiest(), 0.01) }

// Limits bound the number of adjudicators.
type Limits struct{ Least, Most int }

// Change is a change of the ranges. The zero Change is none.
type Change struct {
	Count  int
	Reason string
}

// Policy is the state machine. The zero value is ready.
type Policy struct {
	// recent are the last loads of the present ranges, oldest first, and load is their mean.
	recent []Load
	load   Load
	// trial is nil unless the last change was a split that has yet to pay.
	trial *trial
	// No split is made before barredUntil. bar is how long the last was barred for.
	barredUntil, bar time.Duration
	// idleSince is since when fewer would have been enough, or 0. movedAt is when ranges last changed.
	idleSince, movedAt time.Duration
	// easyAt is when no adjudicator was last saturated.
	easyAt time.Duration
}

// trial is what a split has to beat.
type trial struct {
	ranges   []keys.Set
	capacity float64
	ends     time.Duration
}

// Observe takes the next load, and returns the change that is called for.
func (p *Policy) Observe(now time.Duration, l Load, limits Limits) Change {
	if !slices.Equal(l.Ranges, p.load.Ranges) {
		p.noteChange(now, l.Ranges)
	}
	p.recent = append(p.recent[max(len(p.recent)+1-window, 0):], l)
	if p.load = mean(p.recent); len(p.recent) < window {
		return Change{}
	}
	if change := p.merge(now, limits); change.Count != 0 {
		return change
	}
	switch {
	case p.trial == nil:
	case now < p.trial.ends:
		return Change{} // New adjudicators begin with a backlog and empty caches, and so look saturated whether they are or not.
	case len(p.trial.ranges) >= limits.Least && !p.paid():
		before := len(p.trial.ranges)
		return Change{before, fmt.Sprintf("%d adjudicators decide no more than %d did", len(p.load.Ranges), before)}
	default:
		p.trial, p.bar = nil, 0
	}
	return p.relieve(now, limits)
}

// Ranges divides the buckets among so many adjudicators, evenly by their last work. But a split is undone to the very ranges
// that it began with. It may have failed for a slow machine, whose buckets then look heavier than they are.
func (p *Policy) Ranges(count int) []keys.Set {
	if p.trial != nil && count == len(p.trial.ranges) {
		return p.trial.ranges
	}
	return p.load.Work.Divide(count)
}

func (p *Policy) noteChange(now time.Duration, ranges []keys.Set) {
	before := &p.load
	switch count := len(before.Ranges); {
	case p.trial != nil && len(ranges) <= len(p.trial.ranges):
		// It may have been another node that saw the trial fail first.
		p.trial, p.bar = nil, min(max(2*p.bar, firstBar), longestBar)
		p.barredUntil = now + p.bar
	case len(ranges) > count && count > 0 && before.busiest() >= relieved:
		p.trial = &trial{before.Ranges, before.capacity(), now + trialLength}
	}
	p.recent, p.idleSince, p.movedAt = nil, 0, now
}

func (p *Policy) paid() bool {
	return p.load.busiest() < relieved || p.load.capacity() >= leastGain*p.trial.capacity
}

func (p *Policy) merge(now time.Duration, limits Limits) Change {
	l := &p.load
	if len(l.Ranges) <= limits.Least {
		return Change{}
	}
	if l.Scattered > mergeAbove {
		return Change{limits.Least, fmt.Sprintf("%.0f%% of transactions do not keep to one bucket", 100*l.Scattered)}
	}
	enough := max(int(l.Work.total()/roomy)+1, limits.Least)
	switch {
	case enough >= len(l.Ranges):
		p.idleSince = 0
	case p.idleSince == 0:
		p.idleSince = now
	case now >= p.idleSince+idleLength:
		return Change{enough, "fewer adjudicators are enough for the load"}
	}
	return Change{}
}

// relieve helps a saturated adjudicator, with the others' time if they have some, and otherwise with more machines.
func (p *Policy) relieve(now time.Duration, limits Limits) Change {
	l := &p.load
	if l.busiest() < saturated || l.Commits < leastCommits {
		p.easyAt = now
		return Change{}
	}
	count := len(l.Ranges)
	gains := func(count int) bool { return leastGain*l.Work.heaviest(p.Ranges(count)) <= l.Work.heaviest(l.Ranges) }
	more := min(2*count, limits.Most)
	maySplit := float64(more) >= leastGain*float64(count) && now >= p.barredUntil && l.Scattered <= splitBelow
	evenIsEnough := l.Work.total()/float64(count) < relieved
	switch {
	case maySplit && !evenIsEnough && gains(more):
		return Change{more, fmt.Sprintf("an adjudicator is %.0f%% busy, and its transactions fall apart by key", 100*l.busiest())}
	case now >= max(p.movedAt+moveEvery, p.easyAt+unevenLength) && gains(count):
		return Change{count, "one adjudicator is much busier than the others"}
	}
	return Change{}
}

func mean(loads []Load) Load {
	m, n := Load{Ranges: loads[0].Ranges, Busy: make([]float64, len(loads[0].Busy))}, float64(len(loads))
	for i := range loads {
		l := &loads[i]
		m.Commits, m.Scattered = m.Commits+l.Commits/n, m.Scattered+l.Scattered/n
		for j, busy := range l.Busy {
			m.Busy[j] += busy / n
		}
		for bucket, work := range l.Work {
			m.Work[bucket] += work / n
		}
	}
	return m
}
