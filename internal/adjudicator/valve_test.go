package adjudicator

import (
	"bytes"
	"testing"

	"tidewater/internal/base/wire"
)

func TestValveGoesByMissesAndChangesSeldom(t *testing.T) {
	c := newCrowd(t)
	for i, step := range []struct {
		calls, missed int
		waits         bool
		want          Valve
	}{
		{leastCalls / 2, leastCalls / 2, true, Warm},
		{1000, 400, true, Warm},
		{1000, 600, false, Warm},
		{0, 0, true, Cold},
		{1000, 400, true, Cold},
		{1000, 0, false, Cold},
		{0, 0, true, Warm},
	} {
		c.Counters.TypedCalls.Add(uint64(step.calls))
		if c.term.valve.missed += step.missed; step.waits {
			c.env.Time += valveEvery
		}
		if c.term.reviewValve(c.env.Time); c.term.valve.told != step.want {
			t.Fatalf("after step %d the valve is %d, and not %d", i, c.term.valve.told, step.want)
		}
	}
}

func TestBacklogLeavesTheValveAsItIs(t *testing.T) {
	c := newCrowd(t)
	c.call(heavyCall, 4000)
	for end := c.env.Time + 2*valveEvery; c.env.Time < end; {
		if c.Flush() != 0 || c.term.valve.told != Warm {
			t.Fatalf("at %v, %d calls wait, and the valve is %d", c.env.Time, c.term.budget.queue.calls, c.term.valve.told)
		}
	}
}

func TestValveHasTheBytesOfTheLastReleasesShares(t *testing.T) {
	shares := func(values ...uint16) []byte {
		out := wire.Encoder(nil)
		for i := range values {
			wire.Int(&out, &values[i])
		}
		return out.Buffer()
	}
	for valve, want := range map[Valve][]byte{Shut: shares(0, 0, 0), Cold: shares(128, 0, 128), Warm: shares(128, 128, 128)} {
		out, in, got := wire.Encoder(nil), wire.Decoder(want), Warm
		valve.Fields(&out)
		if got.Fields(&in); !bytes.Equal(out.Buffer(), want) || got != valve {
			t.Errorf("%d is written as %x, and read as %d", valve, out.Buffer(), got)
		}
	}
	// An adjudicator of that release lowers the shares when it is behind, which must not stop calls.
	in, got := wire.Decoder(shares(0, 0, 120)), Shut
	if got.Fields(&in); got != Cold {
		t.Errorf("it is read as %d", got)
	}
}
