package adjudicator

import (
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

func init() {
	transport.Register[AskFresh](41, transport.Normal)
	transport.Register[Fresh](42, transport.Normal)
}

// AskFresh asks an adjudicator for a timestamp that it has yet to close.
//
// Every commit that has been acknowledged is closed in every log, and so lies below the answer, unless
// the epoch is over and this adjudicator has not heard. But then the answer lies above the cut. So a
// frontier that reaches it within the epoch has every commit from before the question [R3].
type AskFresh struct {
	Epoch cluster.EpochNumber
	Round uint64
	// Urgent says that a client waits, so that an idle log should not take its time.
	Urgent bool
}

// Fresh answers AskFresh.
type Fresh struct {
	// Asker tells the answer from one to an earlier process.
	Asker     cluster.Boot
	Epoch     cluster.EpochNumber
	Round     uint64
	Timestamp clock.Timestamp
}

// freshMark sets the number of a round apart from that of a request.
const freshMark = 1 << 62

// AsFresh returns the answer that an empty commit stands for, or nil if it is a request's.
func AsFresh(c *commitlog.Commit, epoch cluster.EpochNumber) *Fresh {
	if c.Request&freshMark == 0 {
		return nil
	}
	return &Fresh{c.Origin, epoch, c.Request &^ freshMark, c.Timestamp}
}

// answerFresh answers through the log if a client waits. A message of its own would be no sooner than the frontier
// needs it, and could be lost with this machine although the log's entries had left by others.
func (a *Adjudicator) answerFresh(from cluster.Process, m *AskFresh) {
	t := a.term
	switch {
	case m.Epoch > a.number:
		a.early.Hold(from, m)
	case m.Epoch < a.number || t == nil:
	case m.Urgent && a.board.View.Load().Epoch.Version >= wire.Overlap:
		mark := commitlog.Commit{Origin: from.Boot, Request: m.Round | freshMark}
		mark.Start, mark.Timestamp = t.stampAfter(t.last)
		mark.Fields(&t.entry)
	default:
		t.last++
		t.awaited = t.awaited || m.Urgent
		a.env.Send(from.Node, actor.Gateway, &Fresh{from.Boot, m.Epoch, m.Round, t.last})
	}
}

// Fields implements wire.Value.
func (m *AskFresh) Fields(c *wire.Codec) {
	wire.Int(c, &m.Epoch)
	wire.Int(c, &m.Round)
	wire.Bool(c, &m.Urgent)
}

// Fields implements wire.Value.
func (m *Fresh) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.Asker)
	wire.Int(c, &m.Epoch)
	wire.Int(c, &m.Round)
	wire.Fixed(c, &m.Timestamp)
}
