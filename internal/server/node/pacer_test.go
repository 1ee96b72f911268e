package node

import (
	"testing"
	"time"

	"tidewater/internal/txn"
)

type countingPoller struct {
	polls     int
	listening bool
}

func (p *countingPoller) Poll() int { p.polls, p.listening = p.polls+1, false; return 0 }
func (p *countingPoller) Listen()   { p.listening = true }

func TestPacerHoldsCallsForOneRoundAndOnlyWhileBusy(t *testing.T) {
	clients, inFlight, now := new(countingPoller), 0, time.Second
	p := pacer{poller: clients, inFlight: func() int { return inFlight }}
	if p.step(now, nil); p.gather(mail{}) || !clients.listening {
		t.Fatal("an idle gateway makes its clients wait")
	}
	for range roundsCounted {
		p.gather(mail{})
	}
	for _, inFlight = range []int{2 * busyGateway, 1000 * busyGateway} {
		p.step(now, nil)
		polls := clients.polls
		if !p.gather(mail{}) || len(p.step(now+txn.Round/2, nil)) > 0 || clients.polls > polls {
			t.Fatalf("with %d in flight, a call or a client does not wait for the round", inFlight)
		}
		if now += txn.Round; len(p.step(now, nil)) != 1 || clients.polls != polls+1 {
			t.Fatalf("with %d in flight, a call or a client waits for more than a round", inFlight)
		}
	}
	p.gather(mail{})
	if inFlight = 0; len(p.step(now+txn.Round, nil)) != 1 || p.gather(mail{}) || !clients.listening {
		t.Error("a gateway that is no longer busy still makes its clients wait")
	}
}

func TestPacerMakesNoRoundsForTheLoopsCallsAlone(t *testing.T) {
	clients, now := new(countingPoller), time.Second
	p := pacer{poller: clients, inFlight: func() int { return 1000 * busyGateway }}
	roundsWith := func(oneCallIn int) int {
		before := clients.polls
		for i := range 10 * roundsCounted {
			if now += txn.Round; i%oneCallIn == 0 {
				p.gather(mail{})
			}
			p.step(now, nil)
		}
		return clients.polls - before
	}
	if rounds := roundsWith(3); rounds > 0 {
		t.Errorf("a few sessions had %d rounds", rounds)
	}
	if rounds := roundsWith(1); rounds < 8*roundsCounted {
		t.Errorf("busy sessions had %d rounds", rounds)
	}
	if roundsWith(3); !clients.listening {
		t.Error("the rounds outlast the sessions' calls")
	}
}
