package clock

import "time"

// The time that clients are told is a rising function of the timestamp, and the same one at every node, so it keeps the order of
// commits. Normally it is the timestamp itself. But timestamps that wrong clocks have led astray take years to return, since they
// may not jump. Until then the nodes agree on a Detour.

// Distinct is how far apart two timestamps must be for SQL, which counts microseconds, to tell their times apart, also on a Detour.
const Distinct = 1100 * time.Nanosecond

// Detour says that the timestamp At was behind the wall clocks by Lag, which may be negative. The zero Detour is none.
type Detour struct {
	At  Timestamp
	Lag time.Duration
}

// lagAt returns what Slew has left of the lag by some timestamp.
func (d Detour) lagAt(now Timestamp) time.Duration {
	lag, passed, sign := d.Lag.Abs(), max(now.Sub(d.At), 0), time.Duration(1)
	if d.Lag < 0 {
		sign = -1
	}
	// The time that has passed is itself measured in timestamps that are being slewed.
	slow, fast := slowSlew+sign, fastSlew+sign
	slowPart := max(lag-slewLimit, 0)
	if passed/slow < slowPart {
		return sign * (lag - passed/slow)
	}
	return sign * max(lag-slowPart-(passed-slowPart*slow)/fast, 0)
}

// detourHurries reports whether the detour has come to its fast part, and the wall clocks still bear it out. The timestamps must
// then hurry with it. Otherwise the time that clients are told would run away, and fall as the detour ends.
func (s *Steady) detourHurries(lag time.Duration) bool {
	left := s.Detour().lagAt(s.Now())
	return left != 0 && left.Abs() <= slewLimit && (left-lag).Abs() <= slewLimit/2
}

// SetTimeOfDay notes what most of the cluster's wall clocks say at this moment.
func (s *Steady) SetTimeOfDay(now Timestamp) { s.wallOffset.Store(int64(now) - int64(s.source.Mono())) }

// ForgetTimeOfDay leaves only the timestamps to go by.
func (s *Steady) ForgetTimeOfDay() { s.wallOffset.Store(0) }

// Detour returns the one that this node follows.
func (s *Steady) Detour() Detour {
	if d := s.detour.Load(); d != nil {
		return *d
	}
	return Detour{}
}

// AgreeOnDetour follows SetTimeOfDay, and takes those that the other nodes follow.
func (s *Steady) AgreeOnDetour(others []Detour) {
	if d := s.chooseDetour(others); d == (Detour{}) {
		s.detour.Store(nil)
	} else {
		s.detour.Store(new(d))
	}
}

// chooseDetour prefers the oldest that the wall clocks bear out, so a node that starts disturbs nobody.
func (s *Steady) chooseDetour(others []Detour) (chosen Detour) {
	now, offset := s.Now(), s.wallOffset.Load()
	if now == 0 || offset == 0 {
		return Detour{}
	}
	lag := Timestamp(offset).Add(s.source.Mono()).Sub(now)
	consider := func(d Detour, tolerance time.Duration) {
		if left := d.lagAt(now); left != 0 && (left-lag).Abs() <= tolerance && (chosen == Detour{} || d.At < chosen.At) {
			chosen = d
		}
	}
	for _, d := range others {
		consider(d, slewLimit/2)
	}
	if own := s.Detour(); min(lag.Abs(), own.lagAt(now).Abs()) <= slewLimit {
		consider(own, slewLimit*3/2) // It cannot foretell just when the timestamps begin to hurry.
	} else {
		consider(own, slewLimit/2)
	}
	if chosen == (Detour{}) && lag.Abs() > slewLimit {
		return Detour{now, lag}
	}
	return chosen
}

// TimeOfDay returns the time to tell a client, in nanoseconds since 1970, given the present timestamp.
func (s *Steady) TimeOfDay(now Timestamp) int64 {
	if d := s.detour.Load(); d != nil {
		now = now.Add(d.lagAt(now))
	}
	offset := s.wallOffset.Load()
	if wall := Timestamp(offset).Add(s.source.Mono()); offset != 0 && wall.Sub(now).Abs() > 2*slewLimit {
		return int64(wall) // The node has yet to learn the cluster's time.
	}
	return int64(now)
}
