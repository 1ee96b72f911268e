package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// rightClock moves only when it is told to.
type rightClock struct{ passed, corrected time.Duration }

func (c *rightClock) Wall() Timestamp {
	return Timestamp(1_800_000_000*time.Second + c.passed + c.corrected)
}
func (c *rightClock) Mono() time.Duration { return time.Hour + c.passed }

// Each node misjudges the wall clocks by up to 2 ms, anew each time. They go on until the timestamps are back, and one restarts on the way.
func TestTwoNodesKeepTheOrderOfTimestampsThatAreAstray(t *testing.T) { keepOrderAstray(t, 0) }

func TestDetourOutlastsACorrectionOfTheClocksWithinTheirBound(t *testing.T) {
	for _, correction := range []time.Duration{-40, -25, 25, 40} {
		keepOrderAstray(t, correction*time.Millisecond)
	}
}

func keepOrderAstray(t *testing.T, correction time.Duration) {
	const tick = 100 * time.Millisecond
	for _, astray := range []time.Duration{-time.Hour, -720 * time.Millisecond, 720 * time.Millisecond, 10 * 365 * 24 * time.Hour} {
		source, random := new(rightClock), rand.New(rand.NewPCG(1, 2))
		nodes := []*Steady{NewSteady(source), NewSteady(source)}
		tend := func(elapsed time.Duration) {
			for i, s := range nodes {
				wall := source.Wall().Add(time.Duration(random.Int64N(4e6) - 2e6))
				s.Slew(wall, s.Now(), elapsed)
				s.SetTimeOfDay(wall)
				s.AgreeOnDetour([]Detour{nodes[1-i].Detour()})
			}
		}
		for _, s := range nodes {
			s.Set(source.Wall().Add(astray))
		}
		var last int64
		for source.passed < 10*time.Minute+slowSlew*correction.Abs() {
			if source.passed += tick; source.passed == time.Minute {
				nodes[1] = NewSteady(source)
				nodes[1].Set(nodes[0].Now())
				source.corrected = correction
			}
			tend(tick)
			for i := range 4 {
				tend(0)
				told := nodes[i/2].TimeOfDay(nodes[0].Now().Add(time.Duration(i) * Distinct))
				if off := Timestamp(told).Sub(source.Wall()); told < last+int64(time.Microsecond) || off.Abs() > slewLimit+correction.Abs() {
					t.Fatalf("%v after timestamps were %v astray, a later one is told as %v later, and %v off", source.passed, astray, time.Duration(told-last), off)
				}
				last = told
			}
		}
		if astray.Abs() < time.Second && nodes[0].Detour() != (Detour{}) {
			t.Errorf("the detour of %v has not ended", astray)
		}
	}
}

func TestTimeOfDayKeepsTheOrderOfTimestampsThatAreAstray(t *testing.T) {
	source := new(rightClock)
	s := NewSteady(source)
	hear := func(wall Timestamp) {
		s.SetTimeOfDay(wall)
		s.AgreeOnDetour(nil)
	}
	s.Set(source.Wall().Add(-720 * time.Millisecond))
	hear(source.Wall())
	last := s.TimeOfDay(s.Now())
	for i := range time.Duration(10) {
		hear(source.Wall().Add(-i * time.Millisecond))
		next := s.TimeOfDay(s.Now().Add((i + 1) * Distinct))
		if next < last+int64(time.Microsecond) || Timestamp(next).Sub(source.Wall()) > time.Millisecond {
			t.Fatalf("a later timestamp is told as %d, and the earlier as %d", next, last)
		}
		last = next
	}
	setBack := source.Wall().Add(-time.Hour)
	if hear(setBack); s.TimeOfDay(s.Now()) != int64(setBack) {
		t.Error("the time does not follow clocks that are set back")
	}
}
