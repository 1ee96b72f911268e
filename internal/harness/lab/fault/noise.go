package fault

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Noise is what a link does to single packets. Shares are from 0 to 1.
type Noise struct {
	// Loss is the share that is lost, in runs of Burst packets on average. A Burst below 1 makes each loss a chance of its own.
	Loss, Burst float64
	// Reorder is the share that others overtake, and Duplicate the share that arrives twice. TCP hides both.
	Reorder, Duplicate float64
	// MaxDatagram, unless it is 0, is the size of the largest datagram that passes. At 1, none does.
	MaxDatagram int
}

// noiseSetting is a Noise on the board, with shares in billionths.
type noiseSetting struct{ loss, burst, reorder, duplicate, maxDatagram atomic.Int64 }

const billion = 1e9

func (s *noiseSetting) store(n Noise) {
	s.loss.Store(int64(n.Loss * billion))
	s.burst.Store(int64(n.Burst * billion))
	s.reorder.Store(int64(n.Reorder * billion))
	s.duplicate.Store(int64(n.Duplicate * billion))
	s.maxDatagram.Store(int64(n.MaxDatagram))
}

// SetNoise replaces the noise on paths.
func (b *Board) SetNoise(paths []Path, n Noise) error {
	return b.changeLinks(paths, func(l *link) { l.noise.store(n) })
}

func happens(share *atomic.Int64) bool {
	n := share.Load()
	return n > 0 && rand.Int64N(billion) < n
}

// losses draws the fate of one sender's packets, by Gilbert's model of two states.
type losses struct{ inBurst bool }

func (l *losses) next(s *noiseSetting) (lost bool) {
	loss, burst := float64(s.loss.Load())/billion, float64(s.burst.Load())/billion
	switch {
	case loss == 0 || loss == 1 || burst <= 1:
		l.inBurst = happens(&s.loss)
	case l.inBurst:
		l.inBurst = rand.Float64() >= 1/burst
	default:
		l.inBurst = rand.Float64() < loss/(1-loss)/burst
	}
	return l.inBurst
}

const (
	// Linux resends after minTimeout and a round trip, if no later packet has shown the loss by then.
	minTimeout, maxTimeout = 200 * time.Millisecond, 10 * time.Second
	// Under loss, a connection between sites uses BBR. Once in probeEvery, that all but stops a busy one
	// for probeFor and a round trip.
	probeEvery, probeFor = 10 * time.Second, 200 * time.Millisecond
	betweenSites, busy   = 5 * time.Millisecond, 20 * time.Millisecond
)

// recovery is what loss does to a TCP connection. The window is taken not to shrink, as under BBR, or
// inside a site.
type recovery struct {
	losses
	// The connection first sent at began, and last at wrote. Of its packets, resent were sent again.
	began, wrote    instant
	packets, resent int
}

// wait returns how much later than usual the bytes of one write are whole at the other end.
func (r *recovery) wait(s *noiseSetting, size int, roundTrip time.Duration, t instant) (longest time.Duration) {
	// The next write is guessed to be as far off as the last.
	pause, count := min(t.sub(r.wrote), minTimeout), (size+packet-1)/packet
	r.began, r.wrote, r.packets = cmp.Or(r.began, t), t, r.packets+count
	for i := range count {
		if !r.next(s) {
			continue
		}
		// The next packet shows the gap. The sender allows a quarter of a round trip for reordering.
		wait := roundTrip + roundTrip/4
		if i == count-1 {
			wait += pause
		}
		r.packets, r.resent = r.packets+1, r.resent+1
		for timeout := roundTrip + pause; wait < maxTimeout && happens(&s.loss); timeout = 2 * max(timeout, time.Millisecond) {
			wait, r.packets, r.resent = wait+timeout, r.packets+1, r.resent+1
		}
		longest = max(longest, wait)
	}
	if s.loss.Load() > 0 && roundTrip > betweenSites && pause < busy {
		longest = max(longest, probeFor+roundTrip-t.sub(r.began)%probeEvery)
	}
	return longest
}
