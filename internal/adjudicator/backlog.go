package adjudicator

import (
	"slices"
	"sort"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// After a pause, or under overload, gateways have sent more than can be decided in a moment. To take it all in one turn would
// hold back what the end of a turn sends, which is fetches and verdicts. The stores' replies would then queue behind the next
// such turn, and a call that missed one row would sit out the backlog three times.
//
// So a turn takes only so many of the gateways' records, and the rest wait here. All other mail passes them. This only schedules.

const (
	// defaultTurnRecords take one thread up to 10 ms.
	defaultTurnRecords = 1024
	// Beyond maxBacklog, packets are not taken. Their streams send them again.
	maxBacklog = 100_000
)

// backlog has what gateways have sent to a term, and it has yet to read.
type backlog struct {
	// ahead goes first, and is in the order of Ahead.Sent. packets are in the order of their arrival.
	ahead   []sentAhead
	packets []unread
	// read counts the records of this turn.
	read int
}

// unread is some of a gateway's stream.
type unread struct {
	gateway *transport.Stream
	data    []byte
	arrived time.Duration
}

func (b *backlog) len() int { return len(b.ahead) + len(b.packets) }

// delay returns how long the oldest packet has waited.
func (b *backlog) delay(now time.Duration) time.Duration {
	if len(b.packets) == 0 {
		return 0
	}
	return now - b.packets[0].arrived
}

func (b *backlog) addAhead(m sentAhead) {
	i := sort.Search(len(b.ahead), func(i int) bool { return b.ahead[i].Sent > m.Sent })
	b.ahead = slices.Insert(b.ahead, i, m)
}

// takePacket reads a gateway's packet, at once unless others are waiting or the turn has had enough.
func (t *term) takePacket(gateway *transport.Stream, p *transport.Packet) {
	b := &t.backlog
	if b.len() >= maxBacklog {
		return
	}
	switch u := (unread{gateway, gateway.Receive(p), t.env.Now()}); {
	case len(u.data) == 0:
	case b.len() == 0 && b.read < t.TurnRecords:
		t.readPacket(u)
	default:
		t.Counters.Backlogged.Add(1)
		b.packets = append(b.packets, u)
	}
}

func (t *term) readPacket(u unread) {
	t.readRecords(u.data, func(kind record, c *wire.Codec) {
		t.backlog.read++
		t.fromGateway(u.gateway, kind, c)
	})
	t.noteReasserted(u.gateway.Peer())
}

// readBacklog reads as much as the turn has room for, and ends its count.
func (t *term) readBacklog() {
	b := &t.backlog
	for b.len() > 0 && b.read < t.TurnRecords {
		if len(b.ahead) > 0 {
			t.readSentAhead(takeFirst(&b.ahead))
		} else {
			t.readPacket(takeFirst(&b.packets))
		}
	}
	b.read = 0
	t.Counters.Delay.Store(int64(b.delay(t.env.Now())))
}

func takeFirst[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	*queue = (*queue)[1:]
	return first
}
