package datagram

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/packets"
)

const (
	// A segment that is sent again is followed by up to maxCopies more.
	maxCopies = 3
	// safeBurst fits the smallest buffer that Linux gives a socket. Of a larger one, a burst takes at most one part in burstsInBuffer.
	safeBurst, burstsInBuffer = 128 << 10, 4
	// waryFor is how long a loss is blamed on a burst.
	waryFor = 10 * time.Minute
)

// outlet takes a sender's packets, and returns their size on the wire.
type outlet interface {
	sendDatagram(p *packet) int
	sendOnConnection(p *packet) int
	connectionFull() bool
}

type segmentState uint8

const (
	unsent segmentState = iota
	flying
	// A missing segment is in the queue to be sent again.
	missing
	arrived
)

type segment struct {
	data  []byte
	kind  kind
	state segmentState
	// secured says that it has gone on the connection, which will deliver it or break.
	secured bool
	sent    time.Duration
}

// sender cuts a stream into segments, adds parity, and sends again what that does not repair.
type sender struct {
	out     outlet
	route   route
	control controller

	// segments has those from number base on, which is the first that is not known to have arrived.
	// Invariant: exactly those from number next on are unsent, and next-base <= window.
	segments   []segment
	base, next uint64
	// backlog is the size of the unsent ones.
	backlog int
	again   []uint64

	// group has the segments just below next that have no parity yet. The first was sent at groupBegan.
	group                [][]byte
	groupBegan, lastSent time.Duration
	encoder              encoder

	// allowance is how many bytes might be sent at allowed. Parity does not wait for it, and may leave a debt.
	allowance float64
	allowed   time.Duration
	// buffer is that of a socket at this end, and peerBuffer that of one at the other.
	buffer, peerBuffer int
	// Until waryUntil, only a stream that is behind, since its last flush left work over, may send more than safeBurst at once.
	waryUntil time.Duration
	behind    bool

	// rtt rises quickly and falls slowly. awaited is since when the stream has been waiting to get on, and padded
	// is when the last large probe to arrive was sent.
	rtt, awaited, padded time.Duration
	// overtaken is when the first datagram was sent that has been answered since awaited, or 0.
	overtaken time.Duration
	progress  progress
	// Of the numbered datagrams that the receiver knows of, at most lost have been missing at once.
	numbered, lost int
	// bytes counts what has been sent by either carrier.
	bytes int
	// packet saves an allocation for each.
	packet packet
}

func newSender(out outlet, policy Policy, now time.Duration) *sender {
	s := &sender{out: out, control: newController(policy), allowed: now}
	s.route.change(cluster.Blocked, now)
	s.allowance = s.burst()
	return s
}

// write adds to the stream. The segments are of even size, since parity is as large as the largest.
func (s *sender) write(p []byte) {
	if len(p) == 0 {
		return
	}
	s.backlog += len(p)
	if last := len(s.segments) - 1; last >= 0 && s.segments[last].state == unsent && len(s.segments[last].data)+len(p) <= maxSegment {
		s.segments[last].data = append(s.segments[last].data, p...)
		return
	}
	count := (len(p) + maxSegment - 1) / maxSegment
	for data := range slices.Chunk(p, (len(p)+count-1)/count) {
		s.segments = append(s.segments, segment{data: packets.Clone(data)})
	}
	s.segments[len(s.segments)-1].kind = pushPacket
}

// flush sends what is due, and returns when to call it again.
func (s *sender) flush(now time.Duration) (due time.Duration) {
	if s.awaitsDatagram() && now >= s.givesUpAt() {
		s.fallBack(now)
	}
	s.allowance = min(s.allowance+s.control.rate*(now-s.allowed).Seconds(), s.burst())
	s.allowed = now
	sparse := now > s.lastSent+groupLimit
	for s.hasWork() && !s.overRate() {
		if len(s.again) > 0 {
			s.resend(now)
		} else {
			s.sendNext(now)
		}
	}
	s.behind = s.hasWork()
	// No write is likely to join a sparse stream's group, so waiting would only cost a wake-up.
	if len(s.group) > 0 && (sparse || now >= s.groupBegan+groupAge) {
		s.endGroup(now)
	}
	if s.probing() && now >= s.route.nextProbe {
		s.probe(now)
	}
	return s.due(now)
}

func (s *sender) due(now time.Duration) time.Duration {
	due := never
	if s.hasWork() {
		due = now + time.Duration((min(s.burst(), safeBurst)/4-s.allowance)/s.control.rate*float64(time.Second))
	}
	if len(s.group) > 0 {
		due = min(due, s.groupBegan+groupLimit)
	}
	if s.probing() {
		due = min(due, s.route.nextProbe)
	}
	if s.awaitsDatagram() {
		due = min(due, s.givesUpAt())
	}
	return due
}

func (s *sender) byDatagram() bool     { return s.route.carrier == cluster.Datagrams }
func (s *sender) awaitsDatagram() bool { return s.byDatagram() && s.next > s.base }
func (s *sender) probing() bool        { return !s.byDatagram() || s.next > s.base }

// queueing reports whether the last acknowledgement came through a long queue. It tells sooner than a round does.
func (s *sender) queueing() bool { return s.progress.rtt-s.control.maxQueue > s.control.baseRTT }

// standing reports whether that queue has lasted for a whole round, and so is no stall of either machine.
// One that has come all at once may yet prove to be a longer path.
func (s *sender) standing() bool {
	return s.queueing() && s.control.queue > s.control.maxQueue && !s.control.step
}

func (s *sender) crowded() bool { return s.standing() || s.control.pressure.Full }

func (s *sender) givesUpAt() time.Duration {
	switch {
	case s.crowded():
		return s.awaited + 2*s.rtt + fullSilence
	case s.onlySmallPass():
		return s.awaited
	}
	return s.awaited + 2*s.rtt + s.control.silence
}

// onlySmallPass reports whether small datagrams have kept arriving for so long that a large segment, its second copy
// and large probes have all been lost among them. That is no silence, and more waiting would tell nothing new.
func (s *sender) onlySmallPass() bool {
	return s.overtaken != 0 && s.progress.sent > s.overtaken+s.rtt+sizeProof && s.sizeInDoubt() && !s.linkFull(s.allowed)
}

// burst returns the most that one flush may send. A busy node may come to flush only every 10 ms, so a fixed size
// would cap the stream, whatever its rate. But a router's queue may hold far less than the sockets do. See journal/holding-peak.md.
func (s *sender) burst() float64 {
	most := max(min(s.buffer, s.peerBuffer)/burstsInBuffer, safeBurst)
	if s.allowed < s.waryUntil && !s.behind {
		most = safeBurst
	}
	return min(max(s.control.rate/125, 2*maxDatagram), float64(most))
}

// overRate leaves a connection to TCP's own control, unless the stream is to give way to others.
func (s *sender) overRate() bool { return s.allowance <= 0 && (s.byDatagram() || s.control.yields) }

// hasWork reports whether anything but the rate keeps a segment from being sent.
func (s *sender) hasWork() bool {
	switch {
	case !s.byDatagram() && s.out.connectionFull():
		return false
	case len(s.again) > 0:
		return true
	case s.next-s.base == window:
		// A connection needs no acknowledgements of ours, so it works while the way back is cut.
		return s.backlog > 0 && !s.byDatagram() && s.segments[0].secured
	}
	return s.backlog > 0
}

func (s *sender) sendNext(now time.Duration) {
	if s.next-s.base == window {
		s.forget(s.base + 1)
	}
	if s.awaitsNothing() {
		s.await(now)
		s.control.reopen(now)
	}
	seg := &s.segments[s.next-s.base]
	s.sendSegment(s.next, seg, now)
	s.next, s.backlog, s.lastSent = s.next+1, s.backlog-len(seg.data), now
	if !s.byDatagram() || s.control.yields {
		return
	}
	if s.group = append(s.group, seg.data); len(s.group) == 1 {
		s.groupBegan = now
	} else if len(s.group) == maxGroup {
		s.endGroup(now)
	}
}

func (s *sender) awaitsNothing() bool { return s.byDatagram() && s.next == s.base }

// await starts the wait for the next acknowledgement. If it is late, a probe finds out whether the last segments were lost.
func (s *sender) await(now time.Duration) {
	s.awaited, s.route.nextProbe, s.route.pause = now, now+s.rtt+ackWithin+firstProbe, firstProbe
	s.overtaken = 0
}

func (s *sender) resend(now time.Duration) {
	seq := s.again[0]
	if s.again = s.again[1:]; seq < s.base || s.segments[seq-s.base].state != missing {
		return
	}
	seg := &s.segments[seq-s.base]
	s.sendSegment(seq, seg, now)
	// The stream is waiting for this one, and it has no parity. But a narrow link has no room for copies.
	if !s.byDatagram() || s.control.yields || s.linkFull(now) {
		return
	}
	for range min(shapeFor(1, s.control.loss()).parity, maxCopies) {
		s.send(true, packet{kind: seg.kind, sent: now, seq: seq, body: seg.data})
	}
}

func (s *sender) sendSegment(seq uint64, seg *segment, now time.Duration) {
	seg.state, seg.sent, seg.secured = flying, now, seg.secured || !s.byDatagram()
	s.send(s.byDatagram(), packet{kind: seg.kind, sent: now, seq: seq, body: seg.data})
}

func (s *sender) endGroup(now time.Duration) {
	shape := shapeFor(len(s.group), s.control.loss())
	if !s.linkFull(now) {
		for i, shard := range s.encoder.encode(shape, s.group) {
			s.send(true, packet{kind: parityPacket, sent: now, seq: s.next - uint64(shape.data), shape: shape, index: i, body: shard})
		}
	}
	clear(s.group)
	s.group = s.group[:0]
}

// linkFull reports whether parity and copies would only push out data.
func (s *sender) linkFull(now time.Duration) bool {
	return s.queueing() || s.crowded() || s.control.scarce(now)
}

// padding makes a probe as large as any other packet.
var padding [maxSegment + 8]byte

// sizeInDoubt reports whether the stream may be held up by the size of its datagrams. Only then is a large probe worth
// its bytes. On a narrow link, those of the streams of pings alone were more than it could carry.
func (s *sender) sizeInDoubt() bool {
	if s.byDatagram() {
		return len(s.segments) > 0 && len(s.segments[0].data) > smallSegment
	}
	return s.route.smallPass
}

func (s *sender) probe(now time.Duration) {
	s.route.probed(now)
	if s.crowded() {
		s.route.nextProbe = now + lastProbe // Dozens of streams may share the link, and probes alone could fill it.
	}
	if s.sizeInDoubt() {
		s.send(true, packet{kind: probePacket, sent: now, body: padding[:]})
	}
	s.send(true, packet{kind: probePacket, sent: now})
	if !s.byDatagram() && !s.out.connectionFull() {
		s.send(false, packet{kind: probePacket, sent: now})
	}
}

func (s *sender) send(asDatagram bool, p packet) {
	var size int
	if s.packet = p; asDatagram {
		size = s.out.sendDatagram(&s.packet)
	} else {
		size = s.out.sendOnConnection(&s.packet)
	}
	s.bytes += size
	// At the least rate, probes could use up all of it, and leave nothing for the segment that they ask about.
	if p.kind != probePacket && (s.byDatagram() || s.control.yields) {
		s.allowance -= float64(size)
	}
}

// fallBack turns to the connection, beginning with all that may have been lost.
func (s *sender) fallBack(now time.Duration) {
	s.route.change(cluster.Blocked, now)
	s.group, s.again = nil, nil
	for i := range s.next - s.base {
		switch seg := &s.segments[i]; {
		case seg.state == arrived:
		case seg.secured:
			seg.state = flying
		default:
			seg.state, s.again = missing, append(s.again, s.base+i)
		}
	}
}

// acknowledge takes an ack, and reports false if it tells of what was never sent.
func (s *sender) acknowledge(a *ack, asDatagram bool, now time.Duration) (ok bool) {
	if a.next > s.next || a.echo > now {
		return false
	}
	s.count(a)
	s.peerBuffer = a.buffer
	if asDatagram {
		s.hear(a, now)
	} else {
		s.route.answered(now)
	}
	// An acknowledgement alone shows only that small datagrams pass.
	if s.byDatagram() && (a.next > s.base || a.padded > s.padded || asDatagram && !s.sizeInDoubt()) {
		s.await(now)
	} else if asDatagram && s.overtaken == 0 && a.echo >= s.awaited {
		s.overtaken = a.echo
	}
	s.padded = max(s.padded, a.padded)
	s.forget(max(a.next, s.base))
	if a.echo < s.progress.sent {
		return true // It was overtaken.
	}
	rtt := max(now-a.echo-a.held, 0)
	s.rtt = min(max(rtt, s.rtt-(s.rtt-rtt)/8), s.rtt+maxRise)
	s.progress.sent, s.progress.rtt, s.progress.bytes = a.echo, rtt, a.bytes
	s.control.observe(s.progress, now)
	s.findLosses(a, now)
	return true
}

// hear takes an acknowledgement that came as a datagram, and may end a time on the connection.
func (s *sender) hear(a *ack, now time.Duration) {
	wasSettled := s.route.settled() != cluster.Datagrams
	s.route.heard(a, now)
	// TCP's own stalls looked like queues, and cut a rate that was not in use.
	if wasSettled && s.byDatagram() {
		pressure := s.control.pressure
		s.control = newController(s.control.Policy)
		s.control.heed(pressure, now)
	}
}

// count adds up lost datagrams. Those that made the stream turn to its connection, and the probes since, were
// cut off or blocked, which says nothing of the link once it works.
func (s *sender) count(a *ack) {
	// A datagram that is only late is lost for a moment, so the count may fall.
	numbered, lost := max(a.numbered, s.numbered), max(a.numbered-a.arrived, s.lost)
	if s.byDatagram() {
		s.progress.datagrams += numbered - s.numbered
		s.progress.lost += lost - s.lost
	}
	if lost > s.lost {
		s.waryUntil = s.allowed + waryFor
	}
	s.numbered, s.lost = numbered, lost
}

// forget drops the segments below seq.
func (s *sender) forget(seq uint64) {
	// On a short link, a segment may be acknowledged before its parity is made.
	for i := s.base; i < min(seq, s.next-uint64(len(s.group))); i++ {
		packets.Free(s.segments[i-s.base].data)
	}
	clear(s.segments[:seq-s.base])
	s.segments, s.base = s.segments[seq-s.base:], seq
}

// findLosses goes only by what has arrived, and never by a timer. So a link that has become slow gets no second copies.
func (s *sender) findLosses(a *ack, now time.Duration) {
	for seq := s.base; seq < min(s.next, a.next+maxReported); seq++ {
		seg := &s.segments[seq-s.base]
		if a.has(int(seq-a.next)) && seg.state != arrived {
			seg.state = arrived
			// Then the first is not too large, but only unlucky.
			if s.byDatagram() && len(seg.data) >= len(s.segments[0].data) {
				s.await(now)
			}
		}
		if seg.state == flying && seg.sent+lateAfter < a.echo && s.byDatagram() {
			seg.state, s.again = missing, append(s.again, seq)
		}
	}
}
