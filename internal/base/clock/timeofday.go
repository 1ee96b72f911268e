package clock

import (
	"sync"
	"time"
)

// SetTimeOfDay notes what most of the cluster's wall clocks say at this moment.
func (s *Steady) SetTimeOfDay(now Timestamp) { s.wallOffset.Store(int64(now) - int64(s.source.Mono())) }

// ForgetTimeOfDay leaves only the timestamps to go by.
func (s *Steady) ForgetTimeOfDay() { s.wallOffset.Store(0) }

// TimeOfDay returns the time to tell a client, in nanoseconds since 1970, given the present timestamp.
//
// That is the timestamp itself, which keeps the order of commits. But timestamps that wrong clocks have led
// astray take years to return, since they may not jump. Until they are near again, it is what the wall clocks say.
func (s *Steady) TimeOfDay(now Timestamp) int64 {
	offset := s.wallOffset.Load()
	if wall := Timestamp(offset).Add(s.source.Mono()); offset != 0 && wall.Sub(now).Abs() > slewLimit {
		return int64(s.astray.tell(now, wall))
	}
	return int64(now)
}

// lastTold keeps the times that one node tells in the order of their timestamps, while those are astray. Its estimate of the wall
// clocks would not: that stands still between two readings in one microsecond, and falls a little whenever it is corrected.
type lastTold struct {
	mu       sync.Mutex
	at, told Timestamp
}

func (l *lastTold) tell(at, wall Timestamp) Timestamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch step := at.Sub(l.at); {
	case l.told.Sub(wall).Abs() > slewLimit || step < -slewLimit: // Time has passed, or a clock has been set.
		l.at, l.told = at, wall
	case step > 0:
		// SQL tells no finer times apart than a microsecond, so that is enough of a step while the wall clocks catch up.
		l.at, l.told = at, max(wall, l.told.Add(min(step, time.Microsecond)))
	default:
		l.told = max(wall, l.told)
	}
	return l.told
}
