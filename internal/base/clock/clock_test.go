package clock

import (
	"testing"
	"time"
)

type fakeSource struct{ mono time.Duration }

func (s *fakeSource) Wall() Timestamp     { panic("the steady clock must not read the wall clock") }
func (s *fakeSource) Mono() time.Duration { return s.mono }

const noon = Timestamp(1_800_000_000 * time.Second)

// slewFor steers a clock at one that is off by an amount, as its peers are too, and returns its gain.
func slewFor(d, off time.Duration) time.Duration {
	source := &fakeSource{time.Hour}
	s := NewSteady(source)
	s.Set(noon)
	const step = 50 * time.Millisecond
	for elapsed := step; elapsed <= d; elapsed += step {
		source.mono += step
		s.Slew(noon.Add(elapsed+off), s.Now(), step)
	}
	return s.Now().Sub(noon.Add(d))
}

func TestSteadyFollowsSkewAndNotJumps(t *testing.T) {
	for _, off := range []time.Duration{80 * time.Millisecond, -80 * time.Millisecond} {
		if gain := slewFor(2*time.Second, off); gain != off {
			t.Errorf("after 2 s it had made up %v of %v", gain, off)
		}
	}
	if gain := slewFor(time.Minute, 24*time.Hour); gain > 50*time.Millisecond {
		t.Errorf("a jump of a day dragged it by %v in a minute", gain)
	}
}

func TestSteadySaysNothingUntilSet(t *testing.T) {
	s := NewSteady(&fakeSource{time.Hour})
	if s.Observe(noon); s.Now() != 0 {
		t.Fatal("an observed timestamp set the clock")
	}
	s.Set(noon)
	s.Observe(noon - 1000)
	if s.Observe(noon + 5); s.Now() != noon+5 {
		t.Fatalf("it reads noon%+d, want the highest timestamp observed", s.Now()-noon)
	}
}

func TestRemoteDoesNotTakeAQueueForABadClock(t *testing.T) {
	const ahead, oneWay, queue = 30 * time.Millisecond, 35 * time.Millisecond, 400 * time.Millisecond
	var r Remote
	now := time.Hour
	r.Add(now, 2*oneWay, now-oneWay+ahead)
	// Replies begin to sit in a queue.
	for range 50 {
		now += 100 * time.Millisecond
		r.Add(now, 2*oneWay+queue, now-oneWay-queue+ahead)
		e, ok := r.Estimate(now)
		if wrong := (e.Offset - ahead).Abs(); !ok || wrong > e.Doubt {
			t.Fatalf("the estimate is %v wrong, and admits to %v", wrong, e.Doubt)
		}
	}
	if _, ok := r.Estimate(now + 3*time.Second); ok {
		t.Error("it still estimates a link that has been silent for 3 s")
	}
}
