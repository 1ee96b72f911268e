package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

const turnBytes = 8 << 10

// bottleneck carries the streams of commits between sites. They share its rate fairly, in turns of turnBytes.
type bottleneck struct {
	*stage
	bytesPerSecond int
	// turns has the streams that have something to send. The first is sending.
	turns []*narrowStream
}

// narrowStream is one link's.
type narrowStream struct {
	from, to *machine
	queued   []*transport.Envelope
	// crossing is the rest of one write, and unsent is what is left of its first message.
	crossing []*transport.Envelope
	unsent   int
}

// add takes a link's messages from the network, which has no width, and delivers them itself.
func (b *bottleneck) add(from, to *machine) { b.addClass(from, to, transport.Normal) }

func (b *bottleneck) addClass(from, to *machine, class transport.Class) {
	n := &narrowStream{from: from, to: to}
	b.hinder(hindrance{from: only(from), to: only(to), loss: 1, only: func(e *transport.Envelope) bool {
		if transport.ClassOf(e.Message) != class {
			return false
		}
		n.queued = append(n.queued, e)
		if !slices.Contains(b.turns, n) {
			b.enqueue(n)
			if len(b.turns) == 1 {
				b.takeTurn()
			}
		}
		return true
	}})
}

// enqueue has a stream begin its next write, if it has anything to send.
func (b *bottleneck) enqueue(n *narrowStream) {
	n.crossing, n.queued = n.queued, nil
	if len(n.crossing) > 0 {
		n.unsent, b.turns = len(wire.Append(nil, n.crossing[0])), append(b.turns, n)
	}
}

func (b *bottleneck) takeTurn() {
	n, bytes := b.turns[0], 0
	var arriving []*transport.Envelope
	for len(n.crossing) > 0 && bytes+n.unsent <= turnBytes {
		bytes, arriving, n.crossing = bytes+n.unsent, append(arriving, n.crossing[0]), n.crossing[1:]
		if len(n.crossing) > 0 {
			n.unsent = len(wire.Append(nil, n.crossing[0]))
		}
	}
	if len(n.crossing) > 0 {
		n.unsent, bytes = n.unsent-(turnBytes-bytes), turnBytes
	}
	b.after(time.Duration(bytes)*time.Second/time.Duration(b.bytesPerSecond), func() {
		b.after(15*ms, func() {
			for _, e := range arriving {
				n.to.receive(n.from, e)
			}
		})
		if b.turns = b.turns[1:]; len(n.crossing) > 0 {
			b.turns = append(b.turns, n)
		} else {
			b.enqueue(n)
		}
		if len(b.turns) > 0 {
			b.takeTurn()
		}
	})
}

// shareLinks puts the links between some pairs of sites behind one bottleneck.
func (s *stage) shareLinks(bytesPerSecond int, pairs ...[2]*machine) *bottleneck {
	b := &bottleneck{stage: s, bytesPerSecond: bytesPerSecond}
	for _, pair := range pairs {
		b.add(pair[0], pair[1])
		b.add(pair[1], pair[0])
	}
	return b
}

func (s *stage) shareAllLinks(bytesPerSecond int) *bottleneck {
	return s.shareLinks(bytesPerSecond, [2]*machine{s.east, s.central}, [2]*machine{s.central, s.west}, [2]*machine{s.west, s.east})
}

// keepLoading has nine clients commit 1.3 MB at a time for 15 s, beside a small commit every 200 ms. Once all have
// ended, it returns the first failure other than a refusal for overload.
func (s *stage) keepLoading() (failure error) {
	end, running := s.now+15*time.Second, 0
	keepSending := func(m *machine, pause time.Duration, steps ...step) {
		running++
		m.process.stalled = end + time.Minute // A commit whose pieces get on may take over 10 s, so only errors count.
		m.process.spawn(func(c *client) {
			for s.now < end && failure == nil {
				op := c.send(request{steps: steps})
				if op.err != nil && op.code() != pgerr.Overloaded && failure == nil {
					failure = fmt.Errorf("%v failed", op)
				}
				c.sleep(pause)
			}
			running--
		})
	}
	for i := range 9 {
		keepSending(s.machines[i%3], 0, step{kind: ballast, arg: 13}, step{kind: blind})
	}
	keepSending(s.central, 200*ms, credit(1))
	s.within(time.Minute, "all clients have their answers", func() bool { return running == 0 })
	return failure
}

const narrowRate, wideRate = 5 << 20, 1 << 30

func TestManyLargeCommitsShareANarrowLink(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		b := s.shareAllLinks(narrowRate)
		failure := s.keepLoading()
		s.expect(failure == nil, "none fails, but %v", failure)
		b.bytesPerSecond = wideRate
	}, coarse)
}

// The link nearly stops for 1.2 s, and loses nothing.
func TestManyLargeCommitsOutlastAHiccup(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		b := s.shareAllLinks(narrowRate)
		s.after(time.Second, func() { b.bytesPerSecond = 8 << 10 })
		s.after(2200*ms, func() { b.bytesPerSecond = narrowRate })
		evidence = s.keepLoading()
		b.bytesPerSecond = wideRate
	}, coarse)
	if evidence != nil {
		t.Error(evidence)
	}
}

// East and central commit faster than west's links can carry.
func TestManyLargeCommitsLeaveNoSiteBehind(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		wide := s.shareLinks(2*narrowRate, [2]*machine{s.east, s.central})
		narrow := s.shareLinks(narrowRate, [2]*machine{s.central, s.west}, [2]*machine{s.west, s.east})
		evidence = s.keepLoading()
		wide.bytesPerSecond, narrow.bytesPerSecond = wideRate, wideRate
	}, coarse)
	if evidence != nil {
		t.Error(evidence)
	}
}
