// Package datagram carries a stream of bytes between two sites, whole and in order, over UDP with parity.
//
// TCP repairs a loss by sending again, and all that follows waits a round trip for that. Here the receiver
// repairs nearly every loss from parity, within milliseconds. See journal/lossy-links.md.
//
// A stream belongs to a TCP connection. That has authenticated both ends, gives the stream its keys, tells
// it when the peer has gone, and carries its packets wherever datagrams do not get through.
//
// sender and receiver are state machines without goroutines, sockets or clocks, as the cores are. Writer
// and Reader give them those.
package datagram

import (
	"time"

	"tidewater/internal/base/wire"
)

const (
	// maxDatagram leaves room in 1,500 bytes for IPv6 and for the usual tunnels.
	maxDatagram = 1360
	// maxSegment leaves room in that for the seal, and for a parity packet's fields.
	maxSegment = 1300
	// A segment of up to smallSegment fits the 576 bytes that every path carries.
	smallSegment = 480
	// window is how many segments may be unacknowledged. It is 140 MB a second at 150 ms.
	window = 1 << 14
	// maxReported is how many segments beyond a gap an acknowledgement tells of.
	maxReported = 1 << 12
)

type kind uint8

const (
	// A dataPacket has a segment of the stream, and a pushPacket one that ends a write.
	dataPacket kind = iota
	pushPacket
	parityPacket
	// A probePacket asks for an acknowledgement. With padding, it tests whether large datagrams pass.
	probePacket
	kinds
)

// packet is what the sender sends.
type packet struct {
	kind kind
	// sent is the sender's clock, which the receiver only echoes.
	sent time.Duration
	// seq numbers a segment, or the first of the group that parity covers.
	seq uint64
	// shape is that of the group, and index says which of its parity shards this is.
	shape shape
	index int
	body  []byte
}

// Fields implements wire.Value.
func (p *packet) Fields(c *wire.Codec) {
	wire.Int(c, &p.kind)
	micros(c, &p.sent)
	wire.Int(c, &p.seq)
	if p.kind == parityPacket {
		wire.Int(c, &p.shape.data)
		wire.Int(c, &p.shape.parity)
		wire.Int(c, &p.index)
	}
	wire.Bytes(c, &p.body)
	c.Require(p.kind < kinds)
	switch p.kind {
	case dataPacket, pushPacket:
		c.Require(0 < len(p.body) && len(p.body) <= maxSegment)
	case parityPacket:
		c.Require(p.shape.valid() && 0 <= p.index && p.index < p.shape.parity)
		c.Require(lengthPrefix < len(p.body) && len(p.body) <= lengthPrefix+maxSegment)
	}
}

// ack is what the receiver answers. Each tells all that is known, so a lost one does not matter.
type ack struct {
	// next is the first segment that has not arrived. Bit i of beyond says that next+i has.
	next   uint64
	beyond []byte
	// echo is the sent of the newest packet, which arrived held ago. padded is that of the newest large probe.
	echo, held, padded time.Duration
	// bytes counts what has arrived by either carrier.
	bytes int
	// Of the first numbered datagrams, arrived have.
	numbered, arrived int
	// buffer is how many bytes the receiver's socket holds.
	buffer int
}

// Fields implements wire.Value.
func (a *ack) Fields(c *wire.Codec) {
	wire.Int(c, &a.next)
	wire.Bytes(c, &a.beyond)
	micros(c, &a.echo)
	micros(c, &a.held)
	micros(c, &a.padded)
	wire.Int(c, &a.bytes)
	wire.Int(c, &a.numbered)
	wire.Int(c, &a.arrived)
	wire.Int(c, &a.buffer)
	c.Require(len(a.beyond) <= maxReported/8)
	c.Require(0 <= a.arrived && a.arrived <= a.numbered)
}

// has reports whether the segment at that distance from next has arrived.
func (a *ack) has(i int) bool { return i/8 < len(a.beyond) && a.beyond[i/8]&(1<<(i%8)) != 0 }

func micros(c *wire.Codec, d *time.Duration) {
	n := uint64(*d / time.Microsecond)
	wire.Int(c, &n)
	c.Require(n < 1<<52)
	if c.Decoding() {
		*d = time.Duration(n) * time.Microsecond
	}
}
