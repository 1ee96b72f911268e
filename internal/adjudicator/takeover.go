package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// Adjudicators that are all in one site begin with the ends of the last epoch's logs (tails.go). So they can check the
// requests that were on their way, and know which of them have committed. Gateways carry those over as they are,
// in place of waiting for the cut and starting them again. And a gateway that hears nothing from the logs
// sends them ahead to the standby, so that they are in the site before the council has decided.
//
// The standby passes them on to whoever then adjudicates. A request may thus reach several, and more than once. But
// only its coordinator in the new epoch takes it, and only the first time [R6].

func init() {
	transport.Register[Ahead](43, transport.Normal)
	transport.Register[Notice](44, transport.Urgent)
}

// maxAheadBytes bounds what a standby keeps. Whatever it drops is carried over later.
const maxAheadBytes = 64 << 20

// Ahead has copies of requests that a gateway has submitted in an epoch. They count only if the very next one
// inherits from it, and the cut is not above Until.
type Ahead struct {
	// Gateway is the process that sent them. PassedOn says that they come by way of a standby.
	Gateway  cluster.Process
	PassedOn bool
	Epoch    cluster.EpochNumber
	Until    clock.Timestamp
	// Requests are encoded, one after another. Round, if not 0, is as in an AskFresh.
	Requests []byte
	Round    uint64
}

// Fields implements wire.Value.
func (m *Ahead) Fields(c *wire.Codec) {
	m.Gateway.Fields(c)
	wire.Bool(c, &m.PassedOn)
	wire.Int(c, &m.Epoch)
	wire.Fixed(c, &m.Until)
	wire.Bytes(c, &m.Requests)
	wire.Int(c, &m.Round)
}

// Notice tells a gateway of a hand-off that has been proposed, so that it sends its requests ahead from now on, and tells the
// successor too. Nothing rests on it.
type Notice struct {
	Epoch     cluster.EpochNumber
	Cut       clock.Timestamp
	Successor cluster.Process
}

// Fields implements wire.Value.
func (m *Notice) Fields(c *wire.Codec) {
	wire.Int(c, &m.Epoch)
	wire.Fixed(c, &m.Cut)
	m.Successor.Fields(c)
}

// Carry writes a request of the last epoch to the stream to its coordinator in this one.
func Carry(s *transport.Stream, r *Request) { write(s, carriedRecord, r) }

// standby is what is kept for a term that has yet to begin.
type standby struct {
	succession
	headStart headStart
	// ahead are oldest first, and aheadBytes is their size.
	ahead      []*Ahead
	aheadBytes int
}

// retirement is a term's wait for its cut, which may be decided a moment before the clock gets there.
type retirement struct {
	// retiring is the next epoch, or nil, and retireAt when the term ends.
	retiring *cluster.Epoch
	retireAt time.Duration
}

// retire goes on to a new epoch. If the term's cut is open, it first closes its log that far.
func (a *Adjudicator) retire(next *cluster.Epoch) {
	if t, now := a.term, a.env.Now(); t != nil && next.Live(a.number) != nil && t.closed < next.Start {
		if a.retiring == nil {
			a.retireAt = now + min(next.Start.Sub(a.board.Clock.Now()), maxUsualRTT)
		}
		if a.retiring = next; now < a.retireAt {
			return
		}
		t.last = max(t.last, next.Start)
		t.appendEntry(now)
	}
	a.retiring = nil
	a.hearOf(next)
}

// begin enters an epoch, for which all that its term begins with is there.
func (a *Adjudicator) begin(epoch *cluster.Epoch, tails []*commitlog.Tail) {
	ahead, begun := a.ahead, a.headStart
	a.ahead, a.aheadBytes, a.headStart = nil, 0, headStart{}
	a.enter(epoch)
	if len(tails) > 0 {
		a.term.inherit(tails, begun)
	}
	for _, m := range ahead {
		a.takeAhead(m)
	}
	a.early.Replay(a)
}

func (a *Adjudicator) takeAhead(m *Ahead) {
	if m.Epoch >= a.number {
		a.keepAhead(m)
		return
	}
	if m.Epoch+1 != a.number || !a.epoch.Inherits() || a.epoch.Start > m.Until {
		return
	}
	if !m.PassedOn {
		a.passOn(m)
	}
	t := a.term
	if t == nil {
		return
	}
	gateway := t.gateway(m.Gateway)
	for c := wire.Decoder(m.Requests); c.More(); t.advanceAll() {
		if t.request.Fields(&c); c.Err() == nil {
			t.admitCarried(gateway, &t.request)
		}
	}
	if m.Round != 0 {
		a.answerFresh(m.Gateway, &AskFresh{Epoch: a.number, Round: m.Round, Urgent: true})
	}
}

// passOn sends a gateway's copies to the other adjudicators.
func (a *Adjudicator) passOn(m *Ahead) {
	passed := *m
	passed.PassedOn = true
	for i := range a.epoch.Logs {
		if other := a.epoch.Logs[i].Adjudicator(); other != a.board.Self {
			a.env.Send(other.Node, actor.Adjudicator, &passed)
		}
	}
}

// keepAhead keeps a message for the next epoch, and drops those of alarms that have proved false.
func (a *Adjudicator) keepAhead(m *Ahead) {
	frontier := a.board.Store.Load().Frontier
	a.ahead = slices.DeleteFunc(a.ahead, func(old *Ahead) bool {
		if old.Until < frontier {
			a.aheadBytes -= len(old.Requests)
		}
		return old.Until < frontier
	})
	if a.aheadBytes+len(m.Requests) <= maxAheadBytes {
		a.ahead, a.aheadBytes = append(a.ahead, m), a.aheadBytes+len(m.Requests)
	}
}

// admitCarried takes in a request of the last epoch, unless it is another coordinator's, has committed there or has come before [R6].
func (t *term) admitCarried(gateway *transport.Stream, r *Request) {
	if r.Coordinator(t.owners) != t.log {
		return
	}
	id := requestID{gateway.Peer().Boot, r.ID}
	if _, known := t.inherited.known[id]; known {
		return
	}
	t.inherited.known[id] = struct{}{}
	if r.Checked < t.inherited.after {
		// It may have committed before what is known here. Its gateway will have seen that by the cut.
		write(gateway, verdictRecord, &Verdict{ID: r.ID, Ruling: TooOld, MinTS: t.epoch.Start})
		return
	}
	t.Counters.Carried.Add(1)
	t.admit(gateway, r)
}
