package datagram

import "time"

// Pressure is how the streams that cannot wait are faring on a link.
type Pressure struct {
	// Queueing says that their packets wait on the way, and Slowed that they have had to cut their rate.
	Queueing, Slowed bool
}

const (
	// Commits take seconds to recover from being slowed. So a stream that may have done that to them keeps to
	// half of the rate that did it for restrainedFor, and does not try the limit again every few seconds.
	restrainedFor = 3 * time.Minute
	// peakFade is what is left of a peak after a round. News of commits takes a few rounds to come.
	peakFade = 0.97
)

// restraint is what a stream that can wait has learnt from others' trouble.
type restraint struct {
	pressure Pressure
	// peak is the most that it has lately delivered.
	peak float64
	// It keeps under ceiling until lifted. slowed says that the last round was under that kind of pressure too.
	ceiling float64
	lifted  time.Duration
	slowed  bool
}

// limit takes a round, and returns the rate, or less.
func (y *restraint) limit(rate float64, r round, now time.Duration) float64 {
	y.peak = max(y.peak*peakFade, r.delivered)
	// A stream that sent next to nothing was not to blame.
	if y.pressure.Slowed && !y.slowed && y.peak > 2*leastNoisyRate {
		y.ceiling, y.lifted = y.peak/2, now+restrainedFor
	}
	if y.slowed = y.pressure.Slowed; now < y.lifted {
		return min(rate, y.ceiling)
	}
	return rate
}
