package clock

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
		return int64(wall)
	}
	return int64(now)
}
