package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// traffic is what a modelled cluster is offered.
type traffic struct {
	// demand is how many adjudicators it would fill, if none of it spanned.
	demand float64
	// scattered is the share that touches several buckets. buckets is how many have any of it, or 0 for all.
	scattered float64
	buckets   int
	// shared is the part of the work that every adjudicator has, however many there are.
	shared float64
}

var (
	idle       = traffic{demand: 0.05, scattered: 0.1}
	fares      = traffic{demand: 0.95, scattered: 1}
	warehouses = traffic{demand: 2.2, scattered: 0.1}
)

// model is a cluster that does whatever its policy says.
type model struct {
	Policy
	limits Limits
	now    time.Duration
	ranges []keys.Set
	// The machines from number slowFrom on, unless that is 0, take twice as long.
	slowFrom int
	// counts has the number of adjudicators after each change.
	counts []int
}

func newModel(limits Limits) *model {
	m := &model{limits: limits}
	m.ranges = m.Ranges(limits.Least)
	return m
}

func (m *model) load(t traffic) Load {
	l, spanning := Load{Ranges: m.ranges, Scattered: t.scattered}, t.scattered*(1-1/float64(len(m.ranges)))
	buckets := t.buckets
	if buckets == 0 {
		buckets = keys.Buckets
	}
	for bucket := range buckets {
		l.Work[bucket] = t.demand * (1 + 2*spanning) / float64(buckets)
	}
	for i, r := range m.ranges {
		for bucket := range r.Each() {
			if m.slowFrom > 0 && i >= m.slowFrom {
				l.Work[bucket] *= 2
			}
		}
	}
	for _, r := range m.ranges {
		l.Busy = append(l.Busy, (1-t.shared)*l.Work.in(r)+t.shared*l.Work.total())
	}
	admitted := 1 / max(l.busiest(), 1)
	for i := range l.Busy {
		l.Busy[i] *= admitted
	}
	for bucket := range l.Work {
		l.Work[bucket] *= admitted
	}
	l.Commits = 10_000 * t.demand * admitted
	return l
}

func (m *model) run(t traffic, length time.Duration) *model {
	for end := m.now + length; m.now < end; m.now += cluster.DecidingEvery {
		if change := m.Observe(m.now, m.load(t), m.limits); change.Count != 0 {
			m.ranges, m.counts = m.Ranges(change.Count), append(m.counts, change.Count)
		}
	}
	return m
}

func (m *model) expect(t *testing.T, counts ...int) {
	t.Helper()
	if !slices.Equal(m.counts, counts) {
		t.Fatalf("after %v the changes were to %v adjudicators, and should have been to %v", m.now, m.counts, counts)
	}
}

var upToEight = Limits{1, 8}

func TestOneMachineWhileItIsEnough(t *testing.T) {
	newModel(upToEight).run(traffic{demand: 0.8}, time.Hour).expect(t)
}

func TestABurstChangesNothing(t *testing.T) {
	newModel(upToEight).run(idle, time.Minute).run(warehouses, windowLength/2).run(idle, time.Minute).expect(t)
}

func TestTrafficThatWouldSpanIsNeverSplit(t *testing.T) {
	newModel(upToEight).run(fares, time.Hour).run(traffic{demand: 3, scattered: 1}, time.Hour).expect(t)
}

func TestOneHotBucketIsNeverSplit(t *testing.T) {
	newModel(upToEight).run(traffic{demand: 3, buckets: 1}, time.Hour).expect(t)
}

func TestSplitsUntilItIsEnoughAndThenRests(t *testing.T) {
	m := newModel(upToEight).run(idle, time.Minute).run(warehouses, trialLength)
	m.expect(t, 2)
	m.run(warehouses, 2*windowLength).expect(t, 2, 4)
	m.run(warehouses, time.Hour).expect(t, 2, 4)
}

func TestSplitsNoFurtherThanThereAreMachines(t *testing.T) {
	newModel(Limits{1, 3}).run(traffic{demand: 9}, time.Hour).expect(t, 2, 3)
}

func TestMergesAtOnceWhenTransactionsSpan(t *testing.T) {
	newModel(upToEight).run(warehouses, time.Minute).run(fares, windowLength).expect(t, 2, 4, 1)
	newModel(Limits{1, 2}).run(warehouses, time.Minute).run(fares, windowLength).expect(t, 2, 1)
}

func TestMergesSlowlyWhenTheLoadFalls(t *testing.T) {
	m := newModel(upToEight).run(warehouses, time.Minute).run(idle, idleLength)
	m.expect(t, 2, 4)
	m.run(idle, 2*windowLength).expect(t, 2, 4, 1)
}

func TestASplitThatDoesNotPayIsUndoneAndTriedEverMoreSeldom(t *testing.T) {
	futile := traffic{demand: 2, shared: 0.95}
	m := newModel(upToEight).run(futile, trialLength+3*windowLength)
	m.expect(t, 2, 1)
	m.run(futile, firstBar-trialLength).expect(t, 2, 1)
	if m.run(futile, time.Hour); len(m.counts) > 16 {
		t.Errorf("the ranges changed %d times in an hour", len(m.counts))
	}
}

func TestASplitOntoSlowMachinesIsUndoneToEvenRanges(t *testing.T) {
	m, overload := newModel(upToEight), traffic{demand: 5}
	m.slowFrom = 4
	m.run(overload, 3*trialLength+4*windowLength).expect(t, 2, 4, 8, 4)
	if busy := m.load(overload).Busy; slices.Min(busy) < 0.9 {
		t.Errorf("the adjudicators are busy for %.2f of their time", busy)
	}
}

// The council's leader ends a trial a moment before this node would. Should this node lead next, it must not split again at once.
func TestASplitThatAnotherNodeUndidIsBarredToo(t *testing.T) {
	futile := traffic{demand: 2, shared: 0.95}
	m := newModel(upToEight).run(futile, trialLength)
	m.ranges = m.Ranges(1)
	m.run(futile, firstBar/2).expect(t, 2)
}

func TestAFixedNumberIsKeptAndItsRangesMove(t *testing.T) {
	lopsided := traffic{demand: 1.2, buckets: 100}
	m := newModel(Limits{2, 2}).run(lopsided, time.Hour)
	m.expect(t, 2)
	if busiest := slices.Max(m.load(lopsided).Busy); busiest > 0.62 {
		t.Errorf("the busier adjudicator is at %.2f", busiest)
	}
	m.run(fares, time.Hour).run(idle, time.Hour)
	if slices.Min(m.counts) != 2 || slices.Max(m.counts) != 2 {
		t.Errorf("the changes were to %v adjudicators", m.counts)
	}
}

func TestAMachineThatIsSlowForAMomentKeepsItsRange(t *testing.T) {
	m, steady := newModel(Limits{4, 4}), traffic{demand: 2.4}
	m.run(steady, time.Minute).slowFrom = 3
	m.run(steady, 2*windowLength).slowFrom = 0
	m.run(steady, time.Minute).expect(t)
	m.slowFrom = 3
	m.run(steady, unevenLength+2*windowLength).expect(t, 4)
}

func TestRangesCoverEveryBucketOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var w Work
		for range random.IntN(20) {
			w[random.IntN(keys.Buckets)] = random.Float64()
		}
		count := 1 + random.IntN(1<<random.IntN(9))
		var all keys.Set
		for _, r := range w.Divide(count) {
			if r.Empty() || !all.Intersect(r).Empty() {
				t.Fatalf("one of %d ranges is empty, or overlaps another", count)
			}
			all = all.Union(r)
		}
		if all != keys.All {
			t.Fatalf("%d ranges leave out a bucket", count)
		}
	}
}

func TestTimersAreInOrder(t *testing.T) {
	if !slices.IsSorted([]time.Duration{windowLength, trialLength, idleLength, moveEvery, firstBar, longestBar}) {
		t.Error("a decision may come before the one that it depends on")
	}
}
