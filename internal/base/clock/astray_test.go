package clock

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
)

// instant is a right clock that stands still, as for two reruns within a microsecond.
type instant struct{}

func (instant) Wall() Timestamp     { return Timestamp(1_800_000_000 * time.Second) }
func (instant) Mono() time.Duration { return time.Hour }

func TestTimeOfDayKeepsTheOrderOfTimestampsThatAreAstray(t *testing.T) {
	s := NewSteady(instant{})
	s.Set(instant{}.Wall().Add(-720 * time.Millisecond))
	s.SetTimeOfDay(instant{}.Wall())
	last := s.TimeOfDay(s.Now())
	for i := range time.Duration(10) {
		s.SetTimeOfDay(instant{}.Wall().Add(-i * time.Millisecond))
		next := s.TimeOfDay(s.Now().Add((i + 1) * time.Microsecond))
		if next < last+int64(time.Microsecond) || Timestamp(next).Sub(instant{}.Wall()) > time.Millisecond {
			t.Fatalf("a later timestamp is told as %d, and the earlier as %d", next, last)
		}
		last = next
	}
	setBack := instant{}.Wall().Add(-time.Hour)
	if s.SetTimeOfDay(setBack); s.TimeOfDay(s.Now()) != int64(setBack) {
		t.Error("the time does not follow clocks that are set back")
	}
}

func TestTwoNodesKeepTheOrderOfTimestampsThatAreAstray(t *testing.T) {
	tell := func(later, misjudged time.Duration) int64 {
		s := NewSteady(instant{})
		s.Set(instant{}.Wall().Add(-time.Hour))
		s.SetTimeOfDay(instant{}.Wall().Add(misjudged))
		return s.TimeOfDay(s.Now().Add(later))
	}
	var evidence error
	if first, second := tell(0, 2*time.Millisecond), tell(time.Millisecond, 0); second <= first {
		evidence = fmt.Errorf("the later timestamp is told as %d, and the earlier as %d", second, first)
	}
	knownbug.Always(t, "clock-loses-its-order-while-timestamps-are-astray", evidence)
}
