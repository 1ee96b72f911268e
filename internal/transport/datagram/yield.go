package datagram

import "time"

// Pressure is how the streams that cannot wait are faring on a link.
type Pressure struct {
	// Queueing says that their packets wait on the way, and Slowed that they have had to cut their rate.
	Queueing, Slowed bool
	// Full says that most nodes of the site meet a long queue on the link. Every stream heeds that.
	Full bool
	// Rate is how many bytes a second they send.
	Rate int
}

const (
	// Nobody knows how much room a link has until it is full. So beside commits of more than heavy bytes a
	// second, a stream starts at a share of their rate, and adds only creep a second to the link's whole load.
	// Their queue then grows slowly enough for the news to come in time.
	heavy, startShare, creep = 1 << 20, 1.0 / 8, 0.03
	// Commits of less than lightShare of a stream's peak are light.
	lightShare = 1.0 / 16
	// peakFade is what is left of a peak after a round. News of commits takes a few rounds to come.
	peakFade = 0.97
)

// restraint is what a stream that can wait has learnt from others' trouble.
type restraint struct {
	pressure Pressure
	// peak is the most that it has lately delivered.
	peak float64
	// allowed is how far it has crept.
	allowed float64
	// It keeps under ceiling until lifted. slowed says that the last round was under that kind of pressure too.
	ceiling float64
	lifted  time.Duration
	slowed  bool
}

// limit takes a round, and returns the rate, or less.
func (y *restraint) limit(rate float64, r round, now time.Duration) float64 {
	y.peak = max(y.peak*peakFade, r.delivered)
	commits := float64(y.pressure.Rate)
	y.allowed = min(y.allowed+creep*(commits+y.allowed)*min(r.length.Seconds(), 1), rate, 2*y.peak)
	if y.allowed = max(y.allowed, startShare*commits); commits > heavy {
		rate = min(rate, y.allowed)
	} else {
		y.allowed = min(rate, y.peak)
	}
	if y.pressure.Slowed && !y.slowed && y.mayHaveHarmed(commits) {
		y.ceiling, y.lifted = y.peak/2, now+restrainedFor
	}
	if y.slowed = y.pressure.Slowed; now < y.lifted {
		return min(rate, y.ceiling)
	}
	return rate
}

// mayHaveHarmed reports whether the stream may be why commits of that rate have slowed down. Not if it sent next to nothing.
// And commits that are light beside it have no backlog to recover from. They get their share of a fair queue, and a
// common one the stream would have met itself. Mostly it is a stall of their machine that has slowed those.
func (y *restraint) mayHaveHarmed(commits float64) bool {
	light := 0 < commits && commits < lightShare*y.peak
	return y.peak > 2*leastNoisyRate && !light
}
