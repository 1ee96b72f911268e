package datagram

import (
	"math"
	"time"
)

// progress is what an acknowledgement tells. All but rtt only rise.
type progress struct {
	// sent is when the newest packet to arrive was sent, and rtt how long it and the answer took.
	sent, rtt time.Duration
	bytes     int
	// Of so many datagrams, lost did not arrive.
	datagrams, lost int
}

// since returns what has been sent and lost since an earlier acknowledgement.
func (p progress) since(earlier progress) round {
	return round{length: p.sent - earlier.sent, datagrams: float64(p.datagrams - earlier.datagrams), lost: float64(p.lost - earlier.lost)}
}

// round is how the packets fared that were sent at one rate.
type round struct {
	// length is the time since the round before, and rtt the least round trip.
	length, rtt time.Duration
	// jump is the most by which the round trip has risen from one acknowledgement to the next, since the round before.
	jump time.Duration
	// delivered is in bytes a second.
	delivered       float64
	datagrams, lost float64
}

func (r *round) loss() float64 { return r.lost / max(r.datagrams, 1) }

// lostMore reports whether more than that share was lost, by more than chance explains.
func (r *round) lostMore(share float64) bool {
	expected := share * r.datagrams
	return r.lost > expected+2*math.Sqrt(expected)+1
}

// rounds sums up acknowledgements. It skips those of packets that were sent before the last round was judged.
type rounds struct {
	// The round under way is of what was sent from began on. first is its first acknowledgement, and last the newest of any.
	began          time.Duration
	first, last    progress
	acks           int
	leastRTT, jump time.Duration
}

// extend takes an acknowledgement, and returns the round so far if that is long enough to judge.
func (s *rounds) extend(p progress, now time.Duration) (r round, complete bool) {
	before := s.last
	if s.last = p; before.sent != 0 {
		s.jump = max(s.jump, p.rtt-before.rtt)
	}
	if p.sent < s.began {
		return r, false
	}
	if s.acks++; s.acks == 1 {
		s.first, s.leastRTT = p, p.rtt
	}
	s.leastRTT = min(s.leastRTT, p.rtt)
	if s.acks < leastAcks || p.sent < s.first.sent+roundLength {
		return r, false
	}
	arriving := max(p.sent+p.rtt-s.first.sent-s.first.rtt, roundLength/2)
	r = round{
		length: now - s.began, rtt: s.leastRTT, jump: s.jump, delivered: float64(p.bytes-s.first.bytes) / arriving.Seconds(),
		datagrams: float64(p.datagrams - s.first.datagrams), lost: float64(p.lost - s.first.lost),
	}
	return r, true
}

func (s *rounds) restart(now time.Duration) { s.began, s.acks, s.jump = now, 0, 0 }
