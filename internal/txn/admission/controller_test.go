package admission

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

// plant is a node that serves 10,000 requests a second.
type plant struct {
	controller
	epoch             cluster.EpochNumber
	capacity, backlog float64
	// refusalCost is a refusal's cost in requests, and base the wait that no refusing will end.
	refusalCost float64
	base        time.Duration
	// shares are on their way to the gate, and answers on theirs to the controller.
	shares  []float64
	answers []sample
}

// withEachLag runs a test on plants that learn late, in one way or another, what a share has done.
func withEachLag(t *testing.T, test func(*testing.T, *plant)) {
	for name, lag := range map[string]struct{ gate, answers time.Duration }{
		"answers take 150 ms":        {0, 150 * time.Millisecond},
		"answers take 300 ms":        {0, 300 * time.Millisecond},
		"the gate hears 300 ms late": {300 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			test(t, &plant{
				epoch: 1, capacity: 10_000, base: 10 * time.Millisecond,
				shares: slices.Repeat([]float64{1}, max(int(lag.gate/TickEvery), 1)), answers: make([]sample, lag.answers/TickEvery),
			})
		})
	}
}

// look serves what it can of its backlog, which connections bound, and shows the controller what it has seen.
func (p *plant) look(offered, repeated, connections float64) (served float64) {
	admitted := offered * p.shares[0]
	served = min(p.backlog+admitted, max(p.capacity*TickEvery.Seconds()-p.refusalCost*(offered-admitted), 0))
	p.backlog = min(p.backlog+admitted-served, connections)
	wait := min(time.Duration(p.backlog/max(p.capacity, 1)*float64(time.Second))+p.base, 300*time.Millisecond)
	p.answers = append(p.answers, sample{served: served, commits: served, excess: time.Duration(served) * wait})
	seen := p.answers[0]
	seen.interval, seen.requests, seen.offered, seen.waiting = TickEvery, offered, offered, p.backlog
	seen.refused, seen.repeated = offered-admitted, repeated*(1-p.shares[0])
	seen.Node = Node{Scheduling: wait / 10, Epoch: p.epoch, Stalled: p.capacity == 0}
	share, _ := p.tick(seen)
	p.shares, p.answers = append(p.shares[1:], share), p.answers[1:]
	return served
}

// offer returns the least and the most that were admitted at any look, as rates.
func (p *plant) offer(rate float64, d time.Duration) (least, most float64) {
	least = rate
	for range d / TickEvery {
		admitted := rate * p.shares[0]
		least, most = min(least, admitted), max(most, admitted)
		p.look(rate*TickEvery.Seconds(), 0, 3000)
	}
	return least, most
}

func TestNeverStarvesTheNodeAsASurgeBegins(t *testing.T) {
	for _, rate := range []float64{20_000, 100_000} {
		withEachLag(t, func(t *testing.T, p *plant) {
			p.offer(3000, 5*time.Second)
			if least, _ := p.offer(rate, 20*time.Second); least < 7500 {
				t.Errorf("offered %.0f a second, it admitted only %.0f at one time, and can serve 10,000", rate, least)
			}
		})
	}
}

func TestHoldsItsRateWhenClientsTryAgain(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		p.refusalCost = 0.05
		p.offer(12_000, 10*time.Second)
		for rate := 12_000.0; rate < 40_000; rate *= 1.05 {
			if least, _ := p.offer(rate, 200*time.Millisecond); least < 7500 {
				t.Fatalf("offered %.0f a second, it admitted %.0f, and can serve 8,500 or more", rate, least)
			}
		}
	})
}

func TestKeepsServingWhenRefusingDoesNotShortenWaits(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		p.base = 130 * time.Millisecond
		if least, _ := p.offer(20_000, 20*time.Second); least < 6500 {
			t.Errorf("it admitted only %.0f a second at one time, and can serve 10,000", least)
		}
	})
}

func TestFollowsTheCapacity(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		p.offer(30_000, 10*time.Second)
		for _, capacity := range []float64{4000, 0, 15_000} {
			if p.capacity = capacity; capacity == 0 {
				p.epoch++
				p.offer(30_000, 2500*time.Millisecond)
				continue
			}
			p.offer(30_000, 7*time.Second)
			if least, most := p.offer(30_000, 5*time.Second); least < 0.85*capacity || most > 1.15*capacity {
				t.Errorf("able to serve %.0f a second, it admitted from %.0f to %.0f", capacity, least, most)
			}
		}
	})
}

func TestRefusesForAnAdjudicatorElsewhere(t *testing.T) {
	var v controller
	share := 1.0
	for range 2 * time.Second / TickEvery {
		share, _ = v.tick(sample{interval: TickEvery, requests: 40, offered: 40, served: 20, delayElsewhere: 3 * targetDelay})
	}
	if share > 0.5 {
		t.Errorf("it admits %.2f of requests, though only half are being answered", share)
	}
}

func TestSettlesAtCapacityAndReopens(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		p.offer(20_000, 10*time.Second)
		if least, most := p.offer(20_000, 20*time.Second); least < 9000 || most > 11_000 {
			t.Errorf("under overload it admitted from %.0f to %.0f a second, want about 10,000", least, most)
		}
		p.offer(5000, 3*time.Second)
		if least, _ := p.offer(5000, 5*time.Second); least != 5000 {
			t.Errorf("3 s after the overload it admitted %.0f of 5,000", least)
		}
	})
}

func TestLetsAFailOversBacklogIn(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		p.offer(5000, time.Second)
		p.epoch++
		if least, _ := p.offer(20_000, 6*time.Second); least != 20_000 {
			t.Errorf("it admitted %.0f of 20,000", least)
		}
	})
}

func TestLetsALongPausesBacklogIn(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		p.offer(8000, 5*time.Second)
		p.capacity = 0
		p.offer(8000, 2500*time.Millisecond)
		p.capacity = 10_000
		if least, _ := p.offer(20_000, 20*time.Second); least != 20_000 {
			t.Errorf("it admitted %.0f of 20,000", least)
		}
	})
}

// retriers are clients that send 9,000 new requests a second, and each again until it is served. Those
// for which they have no free connection wait with them, unseen.
type retriers struct {
	connections, unsent float64
	// returning has, for each of the next looks, the refused requests that are sent again then.
	returning [12]float64
}

// send makes one look, and returns how many requests have yet to be served.
func (c *retriers) send(p *plant) (backlog float64) {
	c.unsent += 9000 * TickEvery.Seconds()
	busy := p.backlog
	for _, n := range c.returning {
		busy += n
	}
	fresh, again := min(c.unsent, max(c.connections-busy, 0)), c.returning[0]
	c.unsent -= fresh
	// A client pauses for one look, and the gate holds a second refusal back for ten more.
	copy(c.returning[:], c.returning[1:])
	c.returning[0] += fresh * (1 - p.shares[0])
	c.returning[10] = again * (1 - p.shares[0])
	return c.unsent + busy + fresh - p.look(fresh+again, again, c.connections)
}

// At nine tenths of the capacity, refusals that cost a quarter of a request each can take all the
// time that is left for a backlog, which then grows for ever.
func TestLetsABacklogDrainThatOutlastsTheRecovery(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 4 * time.Second, 10 * time.Second} {
		for _, connections := range []float64{1500, 3000, 6000, 15_000} {
			withEachLag(t, func(t *testing.T, p *plant) {
				p.refusalCost = 0.25
				clients := retriers{connections: connections}
				for range 5 * time.Second / TickEvery {
					clients.send(p)
				}
				for p.capacity = 0; clients.send(p) < 9000*pause.Seconds(); {
				}
				p.capacity, p.epoch = 10_000, p.epoch+1
				// With no admission control it would take nine times the pause.
				limit, took := 9*pause*5/4, time.Duration(0)
				for ; clients.send(p) > 100; took += TickEvery {
					if took > limit {
						t.Fatalf("on %.0f connections, %.0f requests were left %v after a pause of %v", connections, clients.send(p), limit, pause)
					}
				}
			})
		}
	}
}

// With a thirtieth to spare, a hand-off's backlog outlasts leastRecovery. On few connections the node sees none of it shrink.
func TestRefusesNothingWhileAHandOffsBacklogShrinks(t *testing.T) {
	for _, connections := range []float64{1500, 15_000} {
		withEachLag(t, func(t *testing.T, p *plant) {
			clients := retriers{connections: connections}
			for range 20 * time.Second / TickEvery {
				clients.send(p)
			}
			for p.capacity = 0; clients.send(p) < 6000; {
			}
			p.capacity, p.epoch = 9300, p.epoch+1
			for took := time.Duration(0); clients.send(p) > 100; took += TickEvery {
				if p.shares[0] < 1 {
					t.Fatalf("on %.0f connections, it refuses after %v, with %.0f requests left", connections, took, clients.send(p))
				}
			}
		})
	}
}

func TestRefusesWhenAHandOffsBacklogDoesNotShrink(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		clients := retriers{connections: 3000}
		for range 20 * time.Second / TickEvery {
			clients.send(p)
		}
		p.capacity, p.epoch = 7000, p.epoch+1
		for took := time.Duration(0); p.state != Shedding; took += TickEvery {
			if clients.send(p); took > leastRecovery+drainPeriod {
				t.Fatalf("it is %v after %v", p.state, took)
			}
		}
	})
}

// The same backlog can come of a burst, with no stall to excuse it.
func TestLetsTheBacklogOfABurstDrainIfClientsRetry(t *testing.T) {
	for _, connections := range []float64{3000, 6000} {
		withEachLag(t, func(t *testing.T, p *plant) {
			p.refusalCost = 0.25
			clients := retriers{connections: connections}
			for range 5 * time.Second / TickEvery {
				clients.send(p)
			}
			clients.unsent += 20_000
			// With no admission control it would take 20 s.
			for took := time.Duration(0); clients.send(p) > 100; took += TickEvery {
				if took > 25*time.Second {
					t.Fatalf("on %.0f connections, %.0f requests were left after %v", connections, clients.send(p), took)
				}
			}
		})
	}
}

func TestRefusesABacklogThatIsNotSentAgain(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		p.offer(8000, 5*time.Second)
		p.capacity = 0
		p.offer(8000, 4*time.Second)
		p.capacity, p.epoch = 10_000, p.epoch+1
		p.offer(20_000, mostRecovery+10*time.Second)
		if least, most := p.offer(20_000, time.Minute); least < 9000 || most > 11_000 {
			t.Errorf("long after the pause it admitted from %.0f to %.0f a second, want about 10,000", least, most)
		}
	})
}

func TestDoesNotTakeAnOverloadForABacklogForEver(t *testing.T) {
	withEachLag(t, func(t *testing.T, p *plant) {
		p.offer(8000, 5*time.Second)
		p.epoch++
		const offered = 20_000 * float64(TickEvery) / float64(time.Second)
		for elapsed := time.Duration(0); elapsed < 5*time.Minute; elapsed += TickEvery {
			if p.look(offered, offered/10, 15_000); elapsed > 150*time.Second && p.shares[0] == 1 {
				t.Fatalf("%v after a new epoch it still admits twice what it can serve", elapsed)
			}
		}
	})
}

func TestBearsMildPressureForAWhile(t *testing.T) {
	v, mild := controller{}, steady(500, 0, Node{CoreDelay: targetDelay * 3 / 2})
	var open time.Duration
	for ; open < time.Minute; open += TickEvery {
		if share, _ := v.tick(mild); share < 1 {
			break
		}
	}
	if open < 2*time.Second || open > 4*time.Second {
		t.Errorf("it began to refuse after %v, want 2 to 4 s", open)
	}
}

func TestBlamesOnlyTheLoad(t *testing.T) {
	for name, s := range map[string]sample{
		"a light load on a starved machine": steady(6, 200*time.Millisecond, Node{Scheduling: time.Second, CoreDelay: time.Second}),
		"a slow link":                       steady(500, 200*time.Millisecond, Node{}),
	} {
		var v controller
		for range 1000 {
			if share, _ := v.tick(s); share != 1 {
				t.Fatalf("%s: the share fell to %v", name, share)
			}
		}
	}
}

// steady is a tick in which so many requests came and were served, each with that excess.
func steady(requests float64, excess time.Duration, n Node) sample {
	return sample{
		Node: n, interval: TickEvery, requests: requests, offered: requests, served: requests,
		commits: requests, excess: time.Duration(requests) * excess,
	}
}

// Locks are renewed through a core's queue. Here that is longer than their lease, and holds well under retriersQueue of work.
func TestRetriersAreRefusedForALongQueueAtOneCore(t *testing.T) {
	var adjudicator, gateway controller
	var there, here float64
	for range 5 * time.Second / TickEvery {
		s := sample{interval: TickEvery, requests: 1000, offered: 1000, served: 500, commits: 500, waiting: 7000, refused: 500, repeated: 250}
		s.CoreDelay = 700 * time.Millisecond
		there, _ = adjudicator.tick(s)
		s.CoreDelay, s.delayElsewhere = 0, adjudicator.standingDelay()
		here, _ = gateway.tick(s)
	}
	if there >= 0.5 || here >= 0.5 {
		t.Errorf("half can be served, and that node admits %.2f, and one that needs it %.2f", there, here)
	}
}

func TestAFewRetriersDoNotMakeAllClientsQueue(t *testing.T) {
	// longestWait returns that of an overload's second half minute, in seconds.
	longestWait := func(p plant, retrying float64) (longest float64) {
		const fresh = 25_000 * float64(TickEvery) / float64(time.Second)
		var again float64
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += TickEvery {
			refused := (fresh + again) * (1 - p.shares[0])
			p.look(fresh+again, again, 30_000)
			if again = retrying * refused; elapsed > 30*time.Second {
				longest = max(longest, p.backlog/p.capacity)
			}
		}
		return longest
	}
	withEachLag(t, func(t *testing.T, p *plant) {
		if without, with := longestWait(*p, 0), longestWait(*p, 0.1); with > without+targetExcess.Seconds() {
			t.Errorf("if a tenth of the refusals are sent again, all clients wait for up to %.2f s, and not %.2f", with, without)
		}
	})
}
