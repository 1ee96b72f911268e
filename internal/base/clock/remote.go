package clock

import "time"

const (
	// recentWindow is how long a sample may stand for the link as it is now.
	recentWindow = 2 * time.Second
	// historyWindow is how long a fast round trip casts doubt on slower ones.
	historyWindow = 10 * time.Second
	// A link that has been slower for pathWindow, or at most twice that, has another path. Clocks drift too far to be left alone for longer.
	pathWindow = 2 * time.Minute
)

// Remote estimates another machine's monotonic clock from round trips to it.
//
// It trusts the recent sample with the least round trip, so that a queue is not taken for a bad
// clock [R11]. The peer's wall clock is then read off against its monotonic clock, in each message
// anew, so a jump shows at once although the estimate rests on seconds of samples.
type Remote struct {
	// samples is oldest first. Each is faster than all that came after it.
	samples []sample
	// least has the least round trip since renewed, and that of the pathWindow before.
	least   [2]time.Duration
	renewed time.Duration
}

type sample struct{ at, rtt, offset time.Duration }

// Add records a round trip that ended at now, whose reply left when the peer's clock said sent.
func (r *Remote) Add(now, rtt, sent time.Duration) {
	if len(r.samples) == 0 {
		r.least, r.renewed = [2]time.Duration{rtt, rtt}, now
	} else if now >= r.renewed+pathWindow {
		r.least, r.renewed = [2]time.Duration{rtt, r.least[0]}, now
	}
	r.least[0] = min(r.least[0], rtt)
	for len(r.samples) > 0 && r.samples[len(r.samples)-1].rtt >= rtt {
		r.samples = r.samples[:len(r.samples)-1]
	}
	r.samples = append(r.samples, sample{at: now, rtt: rtt, offset: sent + rtt/2 - now})
	for r.samples[0].at < now-historyWindow {
		r.samples = r.samples[1:]
	}
}

// Estimate is a Remote's knowledge at one moment.
type Estimate struct {
	RTT time.Duration
	// Offset is how far the peer's monotonic clock is ahead of ours.
	Offset time.Duration
	// Doubt is how wrong Offset would be if all that the link has lately slowed by were one way.
	Doubt time.Duration
	// LastingDoubt is the same for what it has slowed by in the last minutes.
	LastingDoubt time.Duration
}

// Estimate reports false if there is no recent sample.
func (r *Remote) Estimate(now time.Duration) (Estimate, bool) {
	for _, s := range r.samples {
		if s.at >= now-recentWindow {
			return Estimate{RTT: s.rtt, Offset: s.offset, Doubt: (s.rtt - r.samples[0].rtt) / 2, LastingDoubt: (s.rtt - min(r.least[0], r.least[1])) / 2}, true
		}
	}
	return Estimate{}, false
}
