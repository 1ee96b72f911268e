package transport

import (
	"testing"

	"tidewater/internal/base/cluster"
)

// Heavy loss stops most of a link's traffic, so the packets from before it far outnumber those that tell of it.
func TestMeterKeepsToADetourThroughALuckyMoment(t *testing.T) {
	var m meter
	note := func(samples, packets, lost int) (lossy bool) {
		for range samples {
			lossy = m.note(sample{datagrams: tally{packets: packets, lost: lost}}).Lossy
		}
		return lossy
	}
	note(samplesKept, 100, 0)
	if !note(2*spell, 4, 2) {
		t.Fatal("a link that loses half is not lossy")
	}
	if !note(spell, 4, 1) {
		t.Error("the detour has ended while the link still loses a quarter")
	}
	note(samplesKept, 10, 9)
	if note(2*spell, 10, 0) {
		t.Error("a link that has healed is still no relay for another, which may fail at any moment")
	}
}

func TestMeterTakesADetourOnlyForLastingLoss(t *testing.T) {
	datagrams := func(lost int) sample { return sample{datagrams: tally{packets: 100, lost: lost}} }
	var m meter
	for _, step := range []struct {
		what    string
		sample  sample
		seconds float64
		lossy   bool
	}{
		{"what parity hides", datagrams(20), 10, false},
		{"no loss", datagrams(0), 10, false},
		{"one burst", datagrams(100), 0.25, false},
		{"no loss after the burst", datagrams(0), 10, false},
		{"a full link", sample{full: true, datagrams: tally{packets: 100, lost: 60}}, 10, false},
		{"heavy loss", datagrams(50), 10, true},
		{"loss just under the limit", datagrams(28), 10, true},
		{"a healed link with a stream yet to connect", sample{connecting: true, datagrams: tally{packets: 100}}, 10, true},
		{"a healed link", datagrams(0), 1, false},
		{"far less loss on TCP", sample{carrier: cluster.Blocked, connection: tally{packets: 100, lost: 10}}, 10, true},
	} {
		changes, was := 0, m.lossy
		for range int(step.seconds * samplesPerSecond) {
			if lossy := m.note(step.sample).Lossy; lossy != was {
				changes, was = changes+1, lossy
			}
		}
		if was != step.lossy || changes > 1 {
			t.Errorf("after %s, lossy is %v, and has changed %d times", step.what, was, changes)
		}
	}
}
