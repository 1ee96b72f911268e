package datagram

import (
	"time"

	"tidewater/internal/base/cluster"
)

// route chooses between datagrams and the connection. A stream takes datagrams once a large one has been
// acknowledged by another, and until they go unanswered.
type route struct {
	carrier cluster.Carrier
	// since is when the stream last changed between datagrams and the connection.
	since time.Duration
	// smallPass says that a datagram has been answered since then, if only a small one.
	smallPass bool
	// nextProbe is when to probe if nothing is heard first, and pause is how long after that again.
	nextProbe, pause time.Duration
	// The connection has brought acknowledgements from firstAnswer to lastAnswer, with no long gap.
	firstAnswer, lastAnswer time.Duration
}

func (r *route) change(carrier cluster.Carrier, now time.Duration) {
	*r = route{carrier: carrier, since: now, nextProbe: now, pause: firstProbe}
}

// heard takes an acknowledgement that came as a datagram.
func (r *route) heard(a *ack, now time.Duration) {
	switch {
	case r.carrier == cluster.Datagrams:
	case a.padded >= r.since.Truncate(time.Microsecond):
		r.change(cluster.Datagrams, now)
	case !r.smallPass:
		r.smallPass, r.nextProbe = true, now
	case now > r.since+lastProbe:
		r.carrier = cluster.TooLarge
	}
}

// answered takes an acknowledgement that came on the connection.
func (r *route) answered(now time.Duration) {
	if r.carrier == cluster.Datagrams {
		return
	}
	if r.lastAnswer == 0 || now > r.lastAnswer+2*lastProbe {
		r.firstAnswer, r.nextProbe, r.pause = now, now, firstProbe // A cut may have healed.
	}
	r.lastAnswer = now
}

func (r *route) probed(now time.Duration) {
	r.nextProbe, r.pause = now+r.pause, min(2*r.pause, lastProbe)
}

// settled returns the carrier to tell operators of.
func (r *route) settled() cluster.Carrier {
	if r.lastAnswer < r.firstAnswer+settleAfter {
		return cluster.Datagrams
	}
	return r.carrier
}
