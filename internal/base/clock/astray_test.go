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
	var evidence error
	if first, second := s.TimeOfDay(s.Now()), s.TimeOfDay(s.Now().Add(time.Microsecond)); second <= first {
		evidence = fmt.Errorf("the later timestamp is told as %d, and the earlier as %d", second, first)
	}
	knownbug.Always(t, "clock-loses-its-order-while-timestamps-are-astray", evidence)
}
