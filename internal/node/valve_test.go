package node

import (
	"testing"
	"time"

	"tidewater/internal/cluster"
	"tidewater/internal/txn"
)

// plant is a node that serves 10,000 requests a second, and whose answers come 150 ms after it has
// served them.
type plant struct {
	valve
	epoch                    cluster.EpochNumber
	capacity, backlog, share float64
	// refusalCost is a refusal's cost in requests, and base the wait that no refusing will end.
	refusalCost float64
	base        time.Duration
	answers     []txn.Traffic
}

func newPlant() *plant {
	return &plant{epoch: 1, capacity: 10_000, share: 1, base: 10 * time.Millisecond, answers: make([]txn.Traffic, 3)}
}

// offer returns the least and the most that were admitted at any look, as rates.
func (p *plant) offer(rate float64, d time.Duration) (least, most float64) {
	least = rate
	look := pressureEvery.Seconds()
	for range d / pressureEvery {
		admitted := rate * p.share
		least, most = min(least, admitted), max(most, admitted)
		served := min(p.backlog+admitted*look, max(p.capacity-p.refusalCost*(rate-admitted), 0)*look)
		// Connections bound the backlog.
		p.backlog = min(p.backlog+admitted*look-served, 3000)
		wait := min(time.Duration(p.backlog/max(p.capacity, 1)*float64(time.Second))+p.base, 300*time.Millisecond)
		seen := p.answers[0]
		p.answers = append(p.answers[1:], txn.Traffic{Answered: int64(served), Excess: time.Duration(served) * wait})
		seen.Offered, seen.Waiting = int64(rate*look), int64(p.backlog)
		p.share, _ = p.adjust(signs{Traffic: seen, scheduling: wait / 10, connections: 20_000, epoch: p.epoch})
	}
	return least, most
}

func TestValveNeverStarvesTheNodeAsASurgeBegins(t *testing.T) {
	for _, rate := range []float64{20_000, 100_000} {
		p := newPlant()
		p.offer(3000, 5*time.Second)
		if least, _ := p.offer(rate, 20*time.Second); least < 7500 {
			t.Errorf("offered %.0f a second, it admitted only %.0f at one time, and can serve 10,000", rate, least)
		}
	}
}

func TestValveHoldsItsRateWhenClientsTryAgain(t *testing.T) {
	p := newPlant()
	p.refusalCost = 0.05
	p.offer(12_000, 10*time.Second)
	for rate := 12_000.0; rate < 40_000; rate *= 1.05 {
		if least, _ := p.offer(rate, 200*time.Millisecond); least < 7500 {
			t.Fatalf("offered %.0f a second, it admitted %.0f, and can serve 8,500 or more", rate, least)
		}
	}
}

func TestValveKeepsServingWhenRefusingDoesNotShortenWaits(t *testing.T) {
	p := newPlant()
	p.base = 130 * time.Millisecond
	if least, _ := p.offer(20_000, 20*time.Second); least < 4500 {
		t.Errorf("it admitted only %.0f a second at one time, and can serve 10,000", least)
	}
}

func TestValveFollowsTheCapacity(t *testing.T) {
	p := newPlant()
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
}

func TestValveRefusesForAnAdjudicatorElsewhere(t *testing.T) {
	var v valve
	share := 1.0
	for range 2 * time.Second / pressureEvery {
		share, _ = v.adjust(signs{Traffic: txn.Traffic{Offered: 40, Answered: 20, QueueElsewhere: 3 * targetDelay}})
	}
	if share > 0.5 {
		t.Errorf("it admits %.2f of requests, though only half are being answered", share)
	}
}

func TestValveSettlesAtCapacityAndReopens(t *testing.T) {
	p := newPlant()
	p.offer(20_000, 10*time.Second)
	if least, most := p.offer(20_000, 20*time.Second); least < 9000 || most > 11_000 {
		t.Errorf("under overload it admitted from %.0f to %.0f a second, want about 10,000", least, most)
	}
	p.offer(5000, 3*time.Second)
	if least, _ := p.offer(5000, 5*time.Second); least != 5000 {
		t.Errorf("3 s after the overload it admitted %.0f of 5,000", least)
	}
}

func TestValveLetsAFailOversBacklogIn(t *testing.T) {
	p := newPlant()
	p.offer(5000, time.Second)
	p.epoch++
	if least, _ := p.offer(20_000, 6*time.Second); least != 20_000 {
		t.Errorf("it admitted %.0f of 20,000", least)
	}
}

func TestValveLetsALongPausesBacklogIn(t *testing.T) {
	p := newPlant()
	p.offer(8000, 5*time.Second)
	p.capacity = 0
	p.offer(8000, 2500*time.Millisecond)
	p.capacity = 10_000
	if least, _ := p.offer(20_000, 20*time.Second); least != 20_000 {
		t.Errorf("it admitted %.0f of 20,000", least)
	}
}

func TestValveTellsAHiddenQueueFromClientsThatRetry(t *testing.T) {
	for _, c := range []struct {
		name              string
		waiting, repeated int64
		refuses           bool
	}{
		{"with connections to spare", 400, 0, false},
		{"with nearly all connections waiting", 800, 0, true},
		{"with clients that try again", 800, 10, false},
	} {
		var v valve
		refused := false
		for range 10 * time.Second / pressureEvery {
			share, _ := v.adjust(signs{scheduling: 2 * busyDelay, connections: 1000, Traffic: txn.Traffic{
				Offered: 300, Answered: 300, Excess: 300 * 70 * time.Millisecond, Waiting: c.waiting, Refused: c.repeated, Repeated: c.repeated,
			}})
			refused = refused || share < 1
		}
		if refused != c.refuses {
			t.Errorf("%s: refusing is %v", c.name, refused)
		}
	}
}

func TestValveBearsMildStrainForAWhile(t *testing.T) {
	v, mild := valve{}, signs{queue: targetDelay * 3 / 2, Traffic: txn.Traffic{Offered: 500, Answered: 500}}
	var open time.Duration
	for ; open < time.Minute; open += pressureEvery {
		if share, _ := v.adjust(mild); share < 1 {
			break
		}
	}
	if open < 2*time.Second || open > 4*time.Second {
		t.Errorf("it began to refuse after %v, want 2 to 4 s", open)
	}
}

func TestValveBlamesOnlyTheLoad(t *testing.T) {
	for name, s := range map[string]signs{
		"a light load on a starved machine": {scheduling: time.Second, queue: time.Second, Traffic: txn.Traffic{Excess: time.Second, Answered: 5, Offered: 6}},
		"a slow link":                       {Traffic: txn.Traffic{Excess: 100 * time.Second, Answered: 500, Offered: 500}},
	} {
		var v valve
		for range 1000 {
			if share, _ := v.adjust(s); share != 1 {
				t.Fatalf("%s: the share fell to %v", name, share)
			}
		}
	}
}
