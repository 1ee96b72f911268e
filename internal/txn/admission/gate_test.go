package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
)

func withEachBottleneck(t *testing.T, test func(*testing.T, bottleneck)) {
	t.Parallel()
	for _, b := range []bottleneck{oneCore, processors} {
		t.Run(b.String(), func(t *testing.T) { test(t, b) })
	}
}

// kept is the share of its best that a rig must commit under overload. Refusals take a little of busy processors.
func (b bottleneck) kept() float64 {
	if b == processors {
		return 0.9
	}
	return 0.97
}

func TestASurgeIsRefusedAndBystandersAreNot(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		for _, rows := range []int{ordinary, fiveOrdinary} {
			for _, from := range []float64{0, 0.5, 0.8} {
				t.Run(fmt.Sprintf("of %d rows from %v of its best", rows, from), func(t *testing.T) {
					best := 7000 * ordinaryRows / float64(Usage{Statements: 1, Rows: rows}.rows())
					fares, batch := &source{rate: 3000, rows: ordinary}, &source{rate: from * best, rows: rows}
					r := newRig(b, fares, batch)
					r.run(10 * time.Second)
					if batch.rate = 3 * best; b == processors {
						batch.connections = int(best)
					}
					r.run(30 * time.Second)
					if fares.refused > 0 || fares.slow > fares.ended/200 {
						t.Errorf("of %d fares, %d were refused and %d slow", fares.ended, fares.refused, fares.slow)
					}
					if got := float64(batch.ended) / 30; got < 0.9*best && (b == oneCore || got < 0.85*best) || batch.refused == 0 || batch.latestRefusal > 2*time.Second {
						t.Errorf("the surge committed %.0f a second, of %.0f, and %d were refused, after up to %v", got, best, batch.refused, batch.latestRefusal)
					}
					if batch.rate = best / 2; b == processors {
						batch.unsent = nil // To refuse all of those would have cost the throughput.
					}
					r.run(3 * time.Second)
					if r.run(5 * time.Second); batch.refused+batch.slow > 0 {
						t.Errorf("3 s afterwards, %d were refused and %d slow", batch.refused, batch.slow)
					}
				})
			}
		}
	})
}

func TestOverloadKeepsTheThroughputAndEndsWithItsSurge(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		// The first has connections for 200 ms of the best throughput.
		for _, connections := range []int{2100, 6000, 0} {
			for _, rate := range []float64{12_000, 20_000, 40_000} {
				if b == processors && connections == 0 && rate > 12_000 {
					continue // Each of those must be refused within 2 s, whatever that costs.
				}
				fares := &source{rate: 3000, rows: ordinary, connections: connections}
				r := newRig(b, fares)
				r.run(15 * time.Second)
				fares.rate = rate
				if r.run(30 * time.Second); float64(fares.ended)/30 < b.kept()*10_000 || fares.latestRefusal > 2*time.Second {
					t.Errorf("offered %.0f a second on %d connections, it committed %d, and refused %d after up to %v", rate, connections, fares.ended/30, fares.refused, fares.latestRefusal)
				}
				if fares.refused == 0 {
					t.Errorf("offered %.0f a second on %d connections, it refused none", rate, connections)
				}
				if b == processors && rate > 12_000 {
					continue // To refuse all of the excess would have cost the throughput, so it waits at the clients.
				}
				fares.rate = 5000
				r.run(3 * time.Second)
				r.run(5 * time.Second)
				if fares.refused+fares.slow > 0 {
					t.Errorf("3 s after %.0f a second on %d connections, %d were refused and %d slow", rate, connections, fares.refused, fares.slow)
				}
			}
		}
	})
}

// This is a case of the test above, on processors that the cluster's own load fills, but no one node's.
func TestSmallPoolIsRefusedWhereNodesShareTheirProcessors(t *testing.T) {
	fares := &source{rate: 3000, rows: ordinary, connections: 2100}
	r := newRig(processors, fares)
	r.othersUse = 0.2
	r.run(15 * time.Second)
	fares.rate = 12_000
	r.run(30 * time.Second)
	refused := fares.refused
	fares.rate = 5000
	r.run(3 * time.Second)
	var evidence error
	if r.run(5 * time.Second); refused == 0 || fares.refused+fares.slow > 0 {
		evidence = fmt.Errorf("it refused %d of the surge, and 3 s afterwards %d were refused and %d slow", refused, fares.refused, fares.slow)
	}
	knownbug.Always(t, "lenient-window-keeps-a-queue", evidence)
}

func TestTwiceTheCapacityEndsWithItsSurgeIfRefusalsAreCheap(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		for _, connections := range []int{3000, 6000, 0} {
			fares := &source{rate: 20_000, rows: ordinary, connections: connections}
			r := newRig(b, fares)
			r.refusalCost = 0
			r.run(10 * time.Second)
			if r.run(20 * time.Second); fares.admitted/20 < 9000 || fares.admitted/20 > 11_000 {
				t.Errorf("on %d connections it admitted %d a second, and can serve 10,000", connections, fares.admitted/20)
			}
			fares.rate = 5000
			r.run(3 * time.Second)
			r.run(5 * time.Second)
			if fares.refused+fares.slow > 0 {
				t.Errorf("3 s afterwards on %d connections, %d were refused and %d slow", connections, fares.refused, fares.slow)
			}
		}
	})
}

func TestNeverStarvesTheNodeAsASurgeBegins(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		for _, rate := range []float64{20_000, 100_000} {
			fares := &source{rate: 3000, rows: ordinary, connections: 6000}
			r := newRig(b, fares)
			r.run(5 * time.Second)
			fares.rate = rate
			for range 20 {
				if r.run(time.Second); fares.admitted < 7500 {
					t.Errorf("offered %.0f a second, it admitted only %d in the second up to %v, and can serve 10,000", rate, fares.admitted, r.now)
				}
			}
		}
	})
}

func TestFollowsTheCapacity(t *testing.T) {
	fares := &source{rate: 30_000, rows: ordinary, connections: 20_000}
	r := newRig(oneCore, fares)
	r.run(10 * time.Second)
	for _, r.speed = range []float64{0.4, 0, 1.5} {
		if r.speed == 0 {
			r.run(2500 * time.Millisecond)
			continue
		}
		r.run(7 * time.Second)
		if r.run(5 * time.Second); float64(fares.ended)/5 < 9700*r.speed || r.now-r.queue[0].queued > 200*time.Millisecond {
			t.Errorf("able to serve %.0f a second, it served %d, with a queue of %v", 10_000*r.speed, fares.ended/5, r.now-r.queue[0].queued)
		}
	}
}

func TestALongWaitThatTheLoadDoesNotExplainCostsNoThroughput(t *testing.T) {
	for name, trouble := range map[string]struct {
		rate            float64
		slowness, noise time.Duration
	}{
		"a slow link":                       {8000, 900 * time.Millisecond, 0},
		"a light load on a starved machine": {120, time.Second, time.Second},
	} {
		fares := &source{rate: trouble.rate, rows: ordinary}
		r := newRig(processors, fares)
		r.run(5 * time.Second)
		r.slowness, r.noise = trouble.slowness, trouble.noise
		if r.run(time.Minute); fares.refused > 0 || fares.longest > trouble.slowness+100*time.Millisecond {
			t.Errorf("%s: %d were refused, and one waited %v", name, fares.refused, fares.longest)
		}
	}
}

func TestKeepsServingWhenTheWindowDoesNotShortenWaits(t *testing.T) {
	fares := &source{rate: 20_000, rows: ordinary, connections: 10_000}
	r := newRig(processors, fares)
	r.slowness, r.noise = 130*time.Millisecond, 13*time.Millisecond
	r.run(15 * time.Second)
	if r.run(5 * time.Second); fares.ended/5 < 6500 {
		t.Errorf("it served %d a second, and can serve 10,000", fares.ended/5)
	}
}

// A window without its lenience would hold these back, and then refuse them.
func TestABusyHostWithRoomKeepsNobodyWaiting(t *testing.T) {
	for _, slowness := range []time.Duration{80 * time.Millisecond, 150 * time.Millisecond} {
		fares := &source{rate: 8000, rows: ordinary, connections: 3000}
		r := newRig(processors, fares)
		r.slowness, r.noise = slowness, 5*time.Millisecond
		r.run(5 * time.Second)
		if r.run(30 * time.Second); fares.refused > 0 || fares.longest > slowness+100*time.Millisecond {
			t.Errorf("with waits of %v that no load explains, %d were refused, and one waited %v", slowness, fares.refused, fares.longest)
		}
	}
}

// A start's first seconds are slow, and its clients have connections for 200 ms.
func TestAColdStartIsNotRefused(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares, reads := &source{rate: 6000, rows: ordinary, connections: 1300, retries: true}, &source{rate: 600, rows: ordinary, connections: 130}
		r := newRig(b, fares, reads)
		for _, r.speed = range []float64{0.2, 0.4, 0.6, 1, 1, 1} {
			if r.run(2 * time.Second); fares.refused+reads.refused > 0 {
				t.Fatalf("%d were refused by %v", fares.refused+reads.refused, r.now)
			}
		}
		if r.run(3 * time.Second); fares.backlog() > 0 {
			t.Errorf("%d are left", fares.backlog())
		}
	})
}

// The logins strain the node, and are over by then.
func TestAPoolsFirstTransactionsDoNotGiveWayToItsLogins(t *testing.T) {
	logins, fares := &source{rate: 600}, &source{rows: ordinary}
	r := newRig(oneCore, logins, fares)
	logins.Class.Statement, r.noise = noStatement, 2*shortOfProcessors
	r.run(2 * time.Second)
	logins.rate, r.noise = 0, 0
	r.run(400 * time.Millisecond)
	fares.rate = 9000
	if r.run(2 * time.Second); fares.slow > 0 || fares.longest > 100*time.Millisecond {
		t.Errorf("%d were slow, and one took %v", fares.slow, fares.longest)
	}
}

// A start has strain, and latency that no window would shorten. What is held back then is a backlog for long.
func TestTheWindowHoldsNoPoolBackWithoutALongQueue(t *testing.T) {
	fares := &source{at: 2, rate: 8000, rows: ordinary, connections: 2000}
	r := newRig(processors, fares)
	r.slowness, r.noise = 100*time.Millisecond, 5*time.Millisecond
	r.run(time.Second)
	if admitted := fares.admitted; admitted < 6000 {
		t.Errorf("of the first second's 8,000, it admitted %d", admitted)
	}
	if r.run(5 * time.Second); r.gateways[2].Waiting() > 0 || len(fares.unsent) > 0 {
		t.Errorf("%d wait in line, and %d at the clients", r.gateways[2].Waiting(), len(fares.unsent))
	}
}

// drain returns how long a backlog takes to go, and how many are refused meanwhile. It gives up after limit.
func (r *rig) drain(s *source, limit time.Duration) (took time.Duration, refused int) {
	for ; s.backlog() > 0 && took <= limit; took += TickEvery {
		r.run(TickEvery)
		refused += s.refused
	}
	return took, refused
}

func TestTheBacklogOfAStallIsNeverRefused(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		for _, c := range []struct {
			pause time.Duration
			rate  float64
		}{{700 * time.Millisecond, 9700}, {time.Second, 9000}, {4 * time.Second, 9000}, {10 * time.Second, 9000}, {1500 * time.Millisecond, 5000}} {
			for _, connections := range []int{1500, 3000, 6000, 15_000} {
				if c.pause > 2*time.Second && testing.Short() {
					continue
				}
				fares := &source{rate: c.rate, rows: ordinary, connections: connections, retries: true}
				r := newRig(b, fares)
				r.run(15 * time.Second)
				r.speed = 0
				r.run(c.pause)
				r.speed = 1
				limit := time.Duration(1.25 * float64(c.pause) * c.rate / (10_000 - c.rate))
				if took, refused := r.drain(fares, limit); took > limit || refused > 0 {
					t.Errorf("after a pause of %v at %.0f a second on %d connections, %d were left after %v, and %d refused", c.pause, c.rate, connections, fares.backlog(), took, refused)
				}
			}
		}
	})
}

func TestABacklogThatDoesNotShrinkIsRefused(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares := &source{rate: 9000, rows: ordinary, connections: 3000}
		r := newRig(b, fares)
		r.run(20 * time.Second)
		r.speed = 0
		r.run(500 * time.Millisecond)
		r.speed = 0.7
		if r.run(9 * time.Second); fares.refused == 0 {
			t.Errorf("none is refused, and %d wait", fares.backlog())
		}
	})
}

// At nine tenths of the capacity, refusals that come back can take all the time that is left for a backlog.
func TestTheBacklogOfABurstDrainsIfClientsRetry(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		for _, connections := range []int{3000, 6000} {
			fares := &source{rate: 9000, rows: ordinary, connections: connections, retries: true}
			r := newRig(b, fares)
			r.run(15 * time.Second)
			fares.due += 20_000
			r.run(step)
			// With no admission control it would take 20 s.
			if took, _ := r.drain(fares, 25*time.Second); took > 25*time.Second {
				t.Errorf("on %d connections, %d requests were left after %v", connections, fares.backlog(), took)
			}
		}
	})
}

// Where packets are dear, a refusal costs as much as a commit.
func TestClientsThatRetryAreHardlyRefused(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares := &source{rate: 20_000, rows: ordinary, connections: 5000, retries: true}
		r := newRig(b, fares)
		r.unseenCost = ordinaryRows
		r.run(15 * time.Second)
		if r.run(20 * time.Second); fares.ended/20 < 9500 {
			t.Errorf("it committed %d a second, and refused %d", fares.ended/20, fares.refused/20)
		}
	})
}

// A node cannot tell whether a retry is still to come.
func TestRefusalsKeepToTheirRation(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares := &source{rate: 30_000, rows: ordinary, connections: 6000, retries: true, retriesLast: true}
		r := newRig(b, fares)
		for r.unseenCost = ordinaryRows / 2; r.now < 30*time.Second; {
			if r.run(time.Second); fares.refused > fares.admitted/10+1000+mostCredit {
				t.Fatalf("in the second up to %v it admitted %d, and refused %d", r.now, fares.admitted, fares.refused)
			}
		}
	})
}

// Refusals that cost nothing get a bonus, which must end when they come back.
func TestAStormOfLateRetriesEndsTheBonus(t *testing.T) {
	fares := &source{rate: 30_000, rows: ordinary, connections: 6000}
	r := newRig(oneCore, fares)
	r.run(25 * time.Second)
	if r.run(time.Second); fares.refused < 19_000 {
		t.Errorf("of an excess of 20,000 that is dropped, it refused %d", fares.refused)
	}
	fares.retries, fares.retriesLast = true, true
	r.run(10 * time.Second)
	if r.run(5 * time.Second); fares.refused > fares.ended/20 {
		t.Errorf("it committed %d, and refused %d", fares.ended, fares.refused)
	}
}

// The bonus of refusals that were cheap must end when they no longer are.
func TestDearRefusalsEndTheBonus(t *testing.T) {
	fares := &source{rate: 30_000, rows: ordinary, connections: 6000}
	r := newRig(oneCore, fares)
	r.run(25 * time.Second)
	r.unseenCost = ordinaryRows
	r.run(5 * time.Second)
	if r.run(5 * time.Second); fares.ended/5 < 8000 || fares.refused > fares.admitted/10+5000+mostCredit {
		t.Errorf("in 5 s it committed %d, and refused %d", fares.ended, fares.refused)
	}
}

func TestClientsThatRetryBehindTheirBacklogAreHardlyRefused(t *testing.T) {
	fares := &source{rate: 12_000, rows: ordinary, connections: 5000, retries: true, retriesLast: true}
	r := newRig(processors, fares)
	r.run(25 * time.Second)
	if r.run(15 * time.Second); fares.refused > fares.ended/20 {
		t.Errorf("it committed %d, and refused %d", fares.ended, fares.refused)
	}
}

// Locks are renewed through a core's queue, so that must stay well within their lease.
func TestRetriersLeaveNoLongQueueAtOneCore(t *testing.T) {
	for _, connections := range []int{15_000, 50_000} {
		r := newRig(oneCore, &source{rate: 20_000, rows: ordinary, connections: connections, retries: true})
		for r.run(5 * time.Second); r.now < 20*time.Second; r.run(TickEvery) {
			if wait := r.now - r.queue[0].queued; wait > 250*time.Millisecond {
				t.Fatalf("on %d connections, the queue is %v long after %v", connections, wait, r.now)
			}
		}
	}
}

func TestAFewRetriersDoNotMakeAllClientsQueue(t *testing.T) {
	fares, few := &source{rate: 24_000, rows: ordinary}, &source{rate: 1000, rows: ordinary, retries: true}
	r := newRig(oneCore, fares, few)
	few.Class = fares.Class
	r.run(15 * time.Second)
	if r.run(10 * time.Second); fares.slow > 0 {
		t.Errorf("%d were slow, and one waited %v", fares.slow, fares.longest)
	}
}

func TestCostTellsTheCulpritIfAllBeganTogether(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares, batch := &source{rate: 3000, rows: ordinary}, &source{rate: 1500, rows: fiveOrdinary}
		r := newRig(b, fares, batch)
		r.run(time.Minute)
		if r.run(time.Minute); fares.refused > 0 || batch.refused == 0 {
			t.Errorf("it refused %d fares and %d of the batch", fares.refused, batch.refused)
		}
	})
}

func TestCostlyClassesAreRefusedBeforeCheapOnes(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares, orders, deliveries := &source{rate: 3000, rows: ordinary}, &source{rate: 2000, rows: fiveOrdinary}, &source{rate: 100, rows: mostRows}
		r := newRig(b, fares, orders, deliveries)
		r.run(10 * time.Second)
		if r.run(time.Minute); fares.refused > 0 || fares.slow > 0 || orders.refused == 0 || deliveries.admitted == 0 {
			t.Errorf("%d fares were refused and %d slow; %d orders were refused, and %d deliveries admitted",
				fares.refused, fares.slow, orders.refused, deliveries.admitted)
		}
	})
}

func TestClassesThatSurgeTogetherKeepTheirMix(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		orders, payments := &source{rate: 500, rows: fiveOrdinary}, &source{rate: 500, rows: ordinary}
		r := newRig(b, orders, payments)
		r.run(10 * time.Second)
		orders.rate, payments.rate = 5000, 5000
		r.run(5 * time.Second)
		if r.run(20 * time.Second); payments.admitted > orders.admitted*11/10 {
			t.Errorf("it admitted %d orders and %d payments", orders.admitted, payments.admitted)
		}
	})
}

// Retries and shared pools swell some of an application's classes more than others.
func TestAClassThatDriftsIsNoCulprit(t *testing.T) {
	fares, reads := &source{rate: 5000, rows: ordinary, connections: 3000}, &source{rate: 500, rows: ordinary}
	r := newRig(processors, fares, reads)
	r.slowness, r.noise = 65*time.Millisecond, 5*time.Millisecond
	r.run(10 * time.Second)
	r.speed = 0
	r.run(50 * time.Millisecond)
	r.speed, fares.rate = 1, 8800
	if r.run(20 * time.Second); fares.refused > 0 || fares.backlog() > 0 {
		t.Errorf("%d fares were refused, and %d are left", fares.refused, fares.backlog())
	}
}

func TestBystandersAreRefusedWhenThatAloneCanHelp(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares, batch := &source{rate: 9000, rows: ordinary}, &source{rate: 30, rows: mostRows}
		r := newRig(b, fares, batch)
		r.run(10 * time.Second)
		top := 12_000.0
		if b == processors {
			top = 11_000 // More would take more refusals than it can afford, and the rest would wait.
		}
		for fares.rate < top { // too slowly to count as a surge
			fares.rate += 100
			r.run(time.Second)
		}
		if r.run(10 * time.Second); fares.refused == 0 {
			t.Errorf("of %d fares, none was refused", fares.ended)
		}
		if fares.slow > fares.ended/20 {
			t.Errorf("of %d fares, %d were slow", fares.ended, fares.slow)
		}
		if r.run(5 * time.Second); fares.longest > 500*time.Millisecond {
			t.Errorf("once it had settled, a fare waited %v", fares.longest)
		}
	})
}

func TestASurgeThatFitsIsNeverRefused(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares, batch := &source{rate: 3000, rows: ordinary}, &source{rows: ordinary}
		r := newRig(b, fares, batch)
		r.run(10 * time.Second)
		batch.rate = 3000
		if r.run(5 * time.Second); batch.refused > 0 || batch.backlog() > 0 || batch.longest > time.Second {
			t.Errorf("of 15,000, %d were refused and %d are left, and one waited %v", batch.refused, batch.backlog(), batch.longest)
		}
	})
}

// Clients come back to a node that was away, or that had only a trickle of some kinds. That is nobody's surge.
func TestTrafficThatReturnsIsNotHeldBack(t *testing.T) {
	t.Parallel()
	rates := []float64{5500, 800, 350, 200, 60, 700}
	for _, away := range []time.Duration{time.Second, 3 * time.Second, 7 * time.Second} {
		for _, ramp := range []time.Duration{TickEvery, 200 * time.Millisecond, time.Second} {
			for trickling := range 3 {
				var kinds []*source
				for _, rate := range rates {
					kinds = append(kinds, &source{rate: rate, rows: ordinary})
				}
				r := newRig(oneCore, kinds...)
				r.slowness = 30 * time.Millisecond
				r.run(4 * time.Second)
				for i, kind := range kinds {
					if kind.rate = 0; i < trickling {
						kind.rate = 4
					}
				}
				r.run(away)
				for back := TickEvery; back < 3*time.Second; back += TickEvery {
					for i, kind := range kinds {
						kind.rate = rates[i] * min(float64(back)/float64(ramp), 1)
					}
					if r.run(TickEvery); r.gateways[0].Waiting() > 0 {
						t.Errorf("after %v away, with %d kinds trickling and a ramp of %v, %d wait at %v", away, trickling, ramp, r.gateways[0].Waiting(), back)
						break
					}
				}
			}
		}
	}
}

func TestAHiccupsBacklogGoesStraightIn(t *testing.T) {
	fares, reads := &source{rate: 3000, rows: ordinary}, &source{rate: 300, rows: ordinary}
	r := newRig(processors, fares, reads)
	r.run(10 * time.Second)
	fares.rate, reads.rate = 0, 0
	r.run(200 * time.Millisecond)
	fares.rate, reads.rate = 9000, 900
	if r.run(400 * time.Millisecond); fares.admitted != 3600 {
		t.Errorf("%d of 3,600 were admitted at once", fares.admitted)
	}
}

func TestANodeWithoutTheCulpritRefusesNothing(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		fares, batch := &source{rate: 7000, rows: ordinary}, &source{at: 1, rate: 1000, rows: ordinary, connections: 5000}
		r := newRig(b, fares, batch)
		r.run(15 * time.Second)
		batch.rate = 9000
		if r.run(30 * time.Second); fares.refused > 0 || batch.refused == 0 {
			t.Errorf("it refused %d fares, and %d of another node's surge", fares.refused, batch.refused)
		}
	})
}

func TestSitesShareTheRefusals(t *testing.T) {
	withEachBottleneck(t, func(t *testing.T, b bottleneck) {
		var sites []*source
		for at := range 3 {
			sites = append(sites, &source{at: at, rate: 1000, rows: ordinary, connections: 4000})
		}
		r := newRig(b, sites...)
		r.run(15 * time.Second)
		for _, s := range sites {
			s.rate = 10_000
		}
		r.run(10 * time.Second)
		r.run(20 * time.Second)
		all := sites[0].ended + sites[1].ended + sites[2].ended
		for at, s := range sites {
			if s.ended < all*27/100 || s.refused == 0 {
				t.Errorf("site %d has committed %d of %d, and refused %d", at, s.ended, all, s.refused)
			}
		}
	})
}

// Each site is offered as much. The first also spends on each of the second's commits as much as on one of its own.
func TestSitesShareTheRefusalsOfOneThatWorksForAll(t *testing.T) {
	nearFares, farFares := &source{rate: 8000, rows: ordinary}, &source{rate: 8000, rows: ordinary}
	near, far := newRig(processors, nearFares), newRig(processors, farFares)
	var nearEnded, farEnded int
	for range 20 * time.Second / step {
		far.gateways[0].view.Peers[1].Status.Load = near.gateways[0].view.Self().Status.Load
		far.run(step)
		near.spent += float64(farFares.ended * ordinaryRows)
		near.run(step)
		nearEnded, farEnded = nearEnded+nearFares.ended, farEnded+farFares.ended
	}
	var evidence error
	if 2*nearEnded < farEnded {
		evidence = fmt.Errorf("one site has committed %d, and the other %d", nearEnded, farEnded)
	}
	knownbug.Always(t, "busy-site-bears-all-refusals", evidence)
}

func TestAClassThatQueuesBehindItselfIsLimited(t *testing.T) {
	for _, interactive := range []bool{false, true} {
		fares, hot := &source{rate: 3000, rows: ordinary}, &source{Request: Request{Interactive: interactive}, rate: 60, serial: 20}
		r := newRig(oneCore, fares, hot)
		r.run(30 * time.Second)
		if fares.refused > 0 || hot.ended < 590 || len(hot.line) > 30 {
			t.Errorf("%d fares were refused; %d of the others committed, and %d wait", fares.refused, hot.ended, len(hot.line))
		}
		hot.Retry = true
		if r.run(time.Second); hot.refused > 0 {
			t.Errorf("%d retries were refused", hot.refused)
		}
	}
}

func TestAClosedLoopMayQueue(t *testing.T) {
	hot := &source{Request: Request{Interactive: true, BackToBack: true}, rate: 100, serial: 10}
	r := newRig(oneCore, hot)
	r.run(time.Second)
	hot.rate = hot.serial
	if r.run(30 * time.Second); hot.refused > 0 || len(hot.line) < 80 {
		t.Errorf("%d were refused, and %d wait", hot.refused, len(hot.line))
	}
}

type impatient struct {
	until time.Duration
	told  []Decision
}

func (w *impatient) GivesUp(now time.Duration) bool { return now >= w.until }
func (w *impatient) Wake(d Decision)                { w.told = append(w.told, d) }

func TestARequestThatGivesUpTakesNoRoom(t *testing.T) {
	r, first, second := newRig(oneCore), new(impatient), &impatient{until: time.Hour}
	g := r.gateways[0]
	g.settled = true
	decision, ticket := g.Enter(Request{}, first, 0)
	for decision == Admit {
		decision, _ = g.Enter(Request{}, first, 0)
	}
	g.Enter(Request{}, second, 0)
	r.run(TickEvery)
	if ticket.Unblock(); !slices.Equal(first.told, []Decision{Withdraw}) || !slices.Equal(second.told, []Decision{Admit}) || g.Waiting() != 0 {
		t.Errorf("the one that gave up was told %v, and the next %v", first.told, second.told)
	}
}

func TestClassesAreBoundedAndForgotten(t *testing.T) {
	r := newRig(oneCore)
	g := r.gateways[0]
	for i := range uint64(10 * maxClasses) {
		_, ticket := g.Enter(Request{Class: ClassID{Statement: i + 1}}, nil, 0)
		ticket.Unblock()
	}
	if len(g.classes) > maxClasses+1 {
		t.Errorf("there are %d classes", len(g.classes))
	}
	if r.run(2 * classLife); len(g.classes)+len(g.byID) > 0 {
		t.Errorf("%d classes are left", len(g.classes))
	}
}
