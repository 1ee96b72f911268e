package workload

import (
	"math"
	"testing"
	"time"
)

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.5g, want %.5g", what, got, want)
	}
}

func TestPeakHasTheStatedMix(t *testing.T) {
	const rate, seconds = 150_000, 10
	data := datasetFor(Peak, 60_000_000)
	s := newSchedule(Plan{Workload: Peak, Rate: 2 * rate, Parts: 2, Seed: 1}, data, 1)
	var ops [opCount]float64
	var sites [siteCount]float64
	var fleet, chasers, busiest, longGaps float64
	var last time.Duration
	topUps := map[uint32][]request{}
	for r := s.next(); r.due < seconds*time.Second; r = s.next() {
		if r.due < last {
			t.Fatalf("request %d is due before the one ahead of it", r.seq)
		} else if (r.due - last).Seconds() > 2/(rate*(1+readShare)) {
			longGaps++
		}
		last = r.due
		ops[r.op]++
		sites[r.site]++
		if r.card <= fleetCards {
			fleet++
		}
		switch r.op {
		case opTopUp:
			topUps[r.card] = append(topUps[r.card], r)
		case opTap:
			if int(r.other-1)/3000 != int(r.site) {
				t.Fatalf("%s tapped at gate %d", Sites[r.site], r.other)
			} else if data.gateAccount(int64(r.other)) == 1 {
				busiest++
			}
		}
		if r.chasing {
			chasers++
			chased := false
			for _, u := range topUps[r.card] {
				chased = chased || u.site != r.site && r.due-u.due <= chaseWithin
			}
			if !chased {
				t.Fatalf("%+v chases no top-up at another site", r)
			}
		}
	}

	const requests, all = rate * seconds, rate * seconds * (1 + readShare)
	near(t, "the share of taps", ops[opTap]/requests, 0.80, 0.003)
	for o, share := range map[op]float64{opTopUp: 0.12, opTransfer: 0.03, opInspect: 0.05, opRead: 0.1} {
		near(t, "the share of "+statements[o].Name, ops[o]/requests, share, 0.02)
	}
	for site, share := range []float64{0.45, 0.35, 0.20} {
		near(t, "the share of "+Sites[site], sites[site]/all, share, 0.005)
	}
	near(t, "the share of fleet cards", fleet/all, 0.05, 0.02)
	near(t, "the share of top-ups that are chased", chasers/ops[opTopUp], 0.1, 0.03)
	near(t, "the busiest account's writes a second", busiest/seconds, 5900, 0.02)
	near(t, "the share of gaps over twice the mean", longGaps/all, math.Exp(-2), 0.02)
}

func TestUniformHasNoHotRows(t *testing.T) {
	s := newSchedule(Plan{Workload: Uniform, Rate: 1000, Parts: 1, Seed: 1}, datasetFor(Uniform, 1_000_000), 0)
	cards, others := map[uint32]int{}, map[uint32]int{}
	for range 100_000 {
		r := s.next()
		cards[r.card]++
		others[r.other]++
		if r.chasing || cards[r.card] > 7 || r.op != opRead && others[r.other] > 7 {
			t.Fatalf("%+v is contended", r)
		}
	}
}

func TestScheduleFollowsFromSeedAndPart(t *testing.T) {
	thousandth := func(seed uint64, part int) (r request) {
		s := newSchedule(Plan{Workload: Peak, Rate: 1000, Parts: 2, Seed: seed}, datasetFor(Peak, 10_000), part)
		for range 1000 {
			r = s.next()
		}
		return r
	}
	if r := thousandth(1, 0); r != thousandth(1, 0) || r == thousandth(2, 0) || r == thousandth(1, 1) {
		t.Error("a schedule must change with the seed and the part, and with nothing else")
	}
}
