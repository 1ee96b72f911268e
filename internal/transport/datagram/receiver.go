package datagram

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/packets"
)

const (
	// maxGroups bounds the parity that waits for more of its group.
	maxGroups = 64
)

// receiver puts a stream's segments in order, and makes those that are missing from parity.
type receiver struct {
	// segments has those from number base on, with nil for any that is missing.
	// Invariant: base <= next <= base+len(segments), and none below next is missing. The last maxGroup
	// of those are kept, since parity for a later one may need them.
	segments   [][]byte
	base, next uint64
	groups     []*group

	// ready are the segments that are in order, for the owner to copy before the next packet. pushed says that they may end a write.
	ready  [][]byte
	pushed bool

	// The rest is for acknowledgements. echoAt is when the newest packet arrived.
	echo, echoAt, padded time.Duration
	bytes                int
	acked, ackDue        time.Duration
}

func newReceiver() *receiver { return &receiver{acked: -ackEvery, ackDue: never} }

// receive takes a packet that had size bytes, and reports false if no sender could have made it.
func (r *receiver) receive(p *packet, size int, now time.Duration) (ok bool) {
	r.bytes += size
	if p.sent > r.echo {
		r.echo, r.echoAt = p.sent, now
	}
	switch p.kind {
	case dataPacket, pushPacket:
		ok = r.takeSegment(p)
	case parityPacket:
		if r.has(p.seq, p.shape.data) {
			return true
		}
		ok = r.takeParity(p)
	case probePacket:
		if ok = true; len(p.body) >= maxSegment {
			r.padded = max(r.padded, p.sent)
		}
	}
	r.advance()
	if now >= r.acked+ackEvery {
		r.ackDue = now
	}
	r.ackDue = min(r.ackDue, r.acked+ackWithin)
	return ok
}

// has reports whether count segments from first on have all arrived.
func (r *receiver) has(first uint64, count int) bool {
	return first < r.next && r.next-first >= uint64(count)
}

// places returns where count segments from first on are kept, or nil if they are beyond the window.
func (r *receiver) places(first uint64, count int) [][]byte {
	if first >= r.next+window {
		return nil
	}
	from := int(first - r.base)
	for len(r.segments) < from+count {
		r.segments = append(r.segments, nil)
	}
	return r.segments[from : from+count]
}

func (r *receiver) takeSegment(p *packet) bool {
	if r.has(p.seq, 1) {
		return true
	}
	place := r.places(p.seq, 1)
	if place == nil || place[0] != nil {
		return true
	}
	place[0] = packets.Clone(p.body)
	r.pushed = r.pushed || p.kind == pushPacket
	for _, g := range r.groups {
		if g.first <= p.seq && p.seq < g.first+uint64(g.shape.data) {
			return g.repair(r.places(g.first, g.shape.data))
		}
	}
	return true
}

func (r *receiver) takeParity(p *packet) bool {
	segments := r.places(p.seq, p.shape.data)
	if countMissing(segments) == 0 {
		return true
	}
	i := slices.IndexFunc(r.groups, func(g *group) bool { return g.first == p.seq })
	if i < 0 {
		if len(r.groups) == maxGroups {
			r.groups = slices.Delete(r.groups, 0, 1)
		}
		i, r.groups = len(r.groups), append(r.groups, &group{p.seq, p.shape, len(p.body), make([][]byte, p.shape.parity)})
	}
	g := r.groups[i]
	if g.shape != p.shape || g.size != len(p.body) {
		return false
	}
	g.parity[p.index] = bytes.Clone(p.body)
	r.pushed = true // Parity does not say which segments end a write.
	return g.repair(segments)
}

// advance moves what has come into order to ready.
func (r *receiver) advance() {
	began := r.next
	for _, segment := range r.segments[r.next-r.base:] {
		if segment == nil {
			break
		}
		r.ready = append(r.ready, segment)
		r.next++
	}
	r.pushed = r.pushed || r.next > began+1 // A gap has closed, and a write may have ended behind it.
	r.groups = slices.DeleteFunc(r.groups, func(g *group) bool { return r.has(g.first, g.shape.data) })
	if old := int(began-r.base) - maxGroup; old > 0 {
		for _, segment := range r.segments[:old] {
			packets.Free(segment)
		}
		clear(r.segments[:old])
		r.segments, r.base = r.segments[old:], r.base+uint64(old)
	}
}

// acknowledge returns an ack, but for the counts of datagrams, which the opener has.
func (r *receiver) acknowledge(now time.Duration) ack {
	r.acked, r.ackDue = now, never
	early := r.segments[r.next-r.base:]
	early = early[:min(len(early), maxReported)]
	a := ack{next: r.next, beyond: make([]byte, (len(early)+7)/8), echo: r.echo, held: max(now-r.echoAt, 0), padded: r.padded, bytes: r.bytes}
	for i, segment := range early {
		if segment != nil {
			a.beyond[i/8] |= 1 << (i % 8)
		}
	}
	return a
}
