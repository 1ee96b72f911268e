package transport

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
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
	// One of over largePacket is also waited for while its links haul something, for as long as it would take at narrowestRate.
	largePacket, narrowestRate = 2 << 20, 1 << 20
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
	format     wire.Format
	self, part actor.Part
	peer       cluster.Process

	// Out is what has been written since the last Flush. Its records are in the format of the epoch, which both ends know.
	Out wire.Codec
	// unacked are the data of the packets from number acked on.
	unacked []piece
	acked   uint64
	// waiting is since when the oldest of them has been waiting, and backoff how often in vain.
	waiting time.Duration
	backoff int
	// hauled is when a large one may last have been crossing a link.
	hauled time.Duration
	// progressed is when the peer last acknowledged something, or had nothing to acknowledge.
	progressed time.Duration

	expected uint64
	// early has packets from beyond that, by their numbers, and earlyBytes is their size.
	early      map[uint64]piece
	earlyBytes int
	// begun is the data of the packets so far that had More.
	begun []byte
	// ackDue is when an acknowledgement must leave by itself, or 0 if none is owed.
	ackDue time.Duration
}

type piece struct {
	data []byte
	more bool
}

// maxEarlyBytes is about a second of a busy gateway's requests.
const maxEarlyBytes = 4 << 20

// maxPiece keeps a packet within a frame, however much was written between two flushes. Tests lower it.
var maxPiece = maxFrame / 4

// NewStream returns self's end of the stream to a part of peer.
func NewStream(env actor.Env, epoch *cluster.Epoch, self actor.Part, peer cluster.Process, part actor.Part) *Stream {
	format := epoch.ActiveFormat()
	return &Stream{env: env, epoch: epoch.Number, format: format, self: self, peer: peer, part: part, Out: format.Encoder(nil)}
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

// NextPacket returns the number of the packet with which the next Flush begins.
func (s *Stream) NextPacket() uint64 { return s.acked + uint64(len(s.unacked)) }

// HasArrived reports whether the peer has acknowledged a packet.
func (s *Stream) HasArrived(packet uint64) bool { return packet < s.acked }

// Receive returns the data that the packet completes, which is whole flushes in order, or nil.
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
		s.keepEarly(p)
		return nil
	}
	data := s.take(piece{slices.Clip(p.Data), p.More})
	for next, kept := s.early[s.expected]; kept; next, kept = s.early[s.expected] {
		delete(s.early, s.expected)
		s.earlyBytes -= len(next.data)
		data = append(data, s.take(next)...)
	}
	return data
}

// take accepts the next piece, and returns what that completes.
func (s *Stream) take(p piece) []byte {
	s.expected++
	if s.begun == nil && !p.more {
		return p.data
	}
	data := append(s.begun, p.data...)
	if s.begun = nil; p.more {
		s.begun, data = data, nil
	}
	return data
}

// keepEarly keeps a packet that has overtaken others. All do for a while when a quicker route is found, and
// to wait for their second copies would cost two round trips of the slower one.
func (s *Stream) keepEarly(p *Packet) {
	if _, kept := s.early[p.Seq]; kept || p.Seq < s.expected || s.earlyBytes+len(p.Data) > maxEarlyBytes {
		return
	}
	if s.early == nil {
		s.early = map[uint64]piece{}
	}
	s.early[p.Seq], s.earlyBytes = piece{slices.Clone(p.Data), p.More}, s.earlyBytes+len(p.Data)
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
			s.send(s.NextPacket(), next)
			s.unacked, rest = append(s.unacked, next), rest[size:]
		}
		s.Out = s.format.Encoder(make([]byte, 0, min(len(data)+len(data)/4, 64<<10)))
	}
	if s.ackDue != 0 && now >= s.ackDue {
		s.send(0, piece{})
	}
}

func (s *Stream) resend(view *cluster.View, now time.Duration) {
	peer, size := view.Peer(s.peer.Node), time.Duration(len(s.unacked[0].data))
	patience := min(minResend<<s.backoff, maxResend) + 2*peer.RTT + size*time.Second/slowestRate
	if size > largePacket && now < s.waiting+size*time.Second/narrowestRate && onWay(view, peer, hauls) {
		s.hauled = now
	}
	if onWay(view, peer, lacksRoom) {
		patience += narrowResend
	}
	if now < max(s.waiting, s.hauled)+patience || !peer.Alive || peer.Boot != s.peer.Boot {
		return
	}
	s.waiting, s.backoff = now, min(s.backoff+1, 4)
	for i, unacked := range s.unacked {
		s.send(s.acked+uint64(i), unacked)
	}
}

// onWay reports whether something holds for a link on the way to the peer.
func onWay(view *cluster.View, peer *cluster.Peer, holds func(cluster.Link) bool) bool {
	leaving := func(from *cluster.Peer, to cluster.NodeID) bool {
		if from.Status == nil {
			return false
		}
		link, _ := from.Status.Link(to)
		return holds(link)
	}
	if peer.Via == "" {
		return leaving(view.Self(), peer.Node)
	}
	return leaving(view.Self(), peer.Via) || leaving(view.Peer(peer.Via), peer.Node)
}

func hauls(link cluster.Link) bool { return link.Hauling }

// lacksRoom needs more than a rate that was cut. Heavy loss cuts it too, and also breaks the connection, with all that it held.
func lacksRoom(link cluster.Link) bool { return link.Narrow && (link.Hauling || link.Full) }

func (s *Stream) send(seq uint64, p piece) {
	s.ackDue = 0
	s.env.Send(s.peer.Node, s.part, &Packet{
		Epoch: s.epoch, From: s.self, To: s.peer.Boot, Seq: seq, Ack: s.expected, Data: p.data, More: p.more,
	})
}
