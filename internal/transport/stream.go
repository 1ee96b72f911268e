package transport

import (
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/cluster"
	"tidewater/internal/wire"
)

func init() { Register[Packet](0, Normal) }

const (
	ackDelay = 20 * time.Millisecond
	// minResend is added to two round trips. A link loses nothing while a connection lasts, so packets
	// go missing only when a link breaks or a route changes, and patience costs little.
	minResend = 250 * time.Millisecond
	maxResend = 2 * time.Second
	// On a link that is full a packet is only waiting, and a second copy would make it wait longer.
	narrowResend = 5 * time.Second
	// slowestRate, in bytes a second, gives a large packet the time to arrive.
	slowestRate = 20 << 20
)

// Packet is a piece of a Stream.
type Packet struct {
	Epoch cluster.EpochNumber
	// From is the part that sent it, and To the only process that may take it.
	From actor.Part
	To   cluster.Boot
	// Seq numbers packets that have Data, from 0. Ack is the next one that the sender expects.
	Seq, Ack uint64
	Data     []byte
	// More says that Data goes on in the next packet.
	More bool
}

// Fields implements wire.Value.
func (p *Packet) Fields(c *wire.Codec) {
	wire.Int(c, &p.Epoch)
	wire.Int(c, &p.From)
	wire.Fixed(c, &p.To)
	wire.Int(c, &p.Seq)
	wire.Int(c, &p.Ack)
	wire.Bytes(c, &p.Data)
	wire.Bool(c, &p.More)
}

// Stream is one end of a conversation between two processes, for the length of an epoch. What is
// written to it arrives exactly once and in order, or else the epoch ends. So those who use it never
// meet a duplicate request, or a release that overtakes its hold [R6].
type Stream struct {
	env        actor.Env
	epoch      cluster.EpochNumber
	self, part actor.Part
	peer       cluster.Process

	// Out is what has been written since the last Flush.
	Out wire.Codec
	// unacked are the data of the packets from number acked on.
	unacked []piece
	acked   uint64
	// waiting is since when the oldest of them has been waiting, and backoff how often in vain.
	waiting time.Duration
	backoff int
	// progressed is when the peer last acknowledged something, or had nothing to acknowledge.
	progressed time.Duration

	expected uint64
	// begun is the data of the packets so far that had More.
	begun []byte
	// ackDue is when an acknowledgement must leave by itself, or 0 if none is owed.
	ackDue time.Duration
}

type piece struct {
	data []byte
	more bool
}

// maxPiece keeps a packet within a frame, however much was written between two flushes. Tests lower it.
var maxPiece = maxFrame / 4

// NewStream returns self's end of the stream to a part of peer.
func NewStream(env actor.Env, epoch cluster.EpochNumber, self actor.Part, peer cluster.Process, part actor.Part) *Stream {
	return &Stream{env: env, epoch: epoch, self: self, peer: peer, part: part}
}

// Peer returns the process at the other end.
func (s *Stream) Peer() cluster.Process { return s.peer }

// Stalled returns for how long the peer has owed an acknowledgement without giving any.
func (s *Stream) Stalled(now time.Duration) time.Duration {
	if len(s.unacked) == 0 {
		return 0
	}
	return now - s.progressed
}

// Receive returns the packet's data if it is next in order and completes what was flushed, and otherwise nil.
func (s *Stream) Receive(p *Packet) []byte {
	if n := p.Ack - s.acked; p.Ack > s.acked && n <= uint64(len(s.unacked)) {
		clear(s.unacked[:n])
		s.unacked, s.acked = s.unacked[n:], p.Ack
		s.waiting, s.backoff = s.env.Now(), 0
		s.progressed = s.waiting
	}
	if len(p.Data) == 0 {
		return nil
	}
	if s.ackDue == 0 {
		s.ackDue = s.env.Now() + ackDelay
	}
	if p.Seq != s.expected {
		return nil
	}
	s.expected++
	if s.begun == nil && !p.More {
		return p.Data
	}
	data := append(s.begun, p.Data...)
	if s.begun = nil; p.More {
		s.begun, data = data, nil
	}
	return data
}

// Flush sends what is written, and whatever else is due.
func (s *Stream) Flush(view *cluster.View, now time.Duration) {
	if len(s.unacked) > 0 && now > s.waiting+minResend {
		s.resend(view, now)
	}
	if data := s.Out.Buffer(); len(data) > 0 {
		if len(s.unacked) == 0 {
			s.waiting, s.progressed = now, now
		}
		for rest := data; len(rest) > 0; {
			size := min(len(rest), maxPiece)
			next := piece{rest[:size], size < len(rest)}
			s.send(s.acked+uint64(len(s.unacked)), next)
			s.unacked, rest = append(s.unacked, next), rest[size:]
		}
		s.Out = wire.Encoder(make([]byte, 0, min(len(data)+len(data)/4, 64<<10)))
	}
	if s.ackDue != 0 && now >= s.ackDue {
		s.send(0, piece{})
	}
}

func (s *Stream) resend(view *cluster.View, now time.Duration) {
	peer := view.Peer(s.peer.Node)
	patience := min(minResend<<s.backoff, maxResend) + 2*peer.RTT +
		time.Duration(len(s.unacked[0].data))*time.Second/slowestRate
	if waitsForRoom(view, peer) {
		patience += narrowResend
	}
	if now < s.waiting+patience || !peer.Alive || peer.Boot != s.peer.Boot {
		return
	}
	s.waiting, s.backoff = now, min(s.backoff+1, 4)
	for i, unacked := range s.unacked {
		s.send(s.acked+uint64(i), unacked)
	}
}

// waitsForRoom reports whether what this node sends straight to the peer has to wait for room.
func waitsForRoom(view *cluster.View, peer *cluster.Peer) bool {
	if peer.Via != "" || !peer.Alive || view.Self().Status == nil {
		return false
	}
	link, _ := view.Self().Status.Link(peer.Node)
	return link.Narrow
}

func (s *Stream) send(seq uint64, p piece) {
	s.ackDue = 0
	s.env.Send(s.peer.Node, s.part, &Packet{
		Epoch: s.epoch, From: s.self, To: s.peer.Boot, Seq: seq, Ack: s.expected, Data: p.data, More: p.more,
	})
}
