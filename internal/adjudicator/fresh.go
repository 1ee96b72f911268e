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
	transport.Register[AskFloor](41, transport.Normal)
	transport.Register[Floor](42, transport.Normal)
}

// AskFloor asks an adjudicator for a timestamp that it has yet to close.
//
// Every commit that has been acknowledged is closed in every log, and so lies below the answer, unless
// the epoch is over and this adjudicator has not heard. But then the answer lies above the cut. So a
// frontier that reaches it within the epoch has every commit from before the question [R3].
type AskFloor struct {
	Epoch cluster.EpochNumber
	Round uint64
	// Urgent says that a client waits. The answer is then an empty commit in the log, which leaves home by two other
	// machines, and so is not lost with the adjudicator. Otherwise it is a message, so that an idle log does not grow.
	Urgent bool
}

// Floor answers AskFloor.
type Floor struct {
	// Asker tells the answer from one to an earlier process.
	Asker     cluster.Boot
	Epoch     cluster.EpochNumber
	Round     uint64
	Timestamp clock.Timestamp
}

// roundMark sets the number of a round apart from those of its gateway's requests.
const roundMark = 1 << 62

// FloorIn returns the answer that a commit stands for, or false if it is the outcome of a request. The frontier has reached it in epoch.
func FloorIn(c *commitlog.Commit, epoch cluster.EpochNumber) (Floor, bool) {
	return Floor{c.Origin, epoch, c.Request &^ roundMark, c.Timestamp}, c.Request&roundMark != 0
}

func (a *Adjudicator) answerFloor(from cluster.Process, m *AskFloor) {
	t := a.term
	switch {
	case m.Epoch > a.number:
		a.early.Hold(from, m)
	case m.Epoch < a.number || t == nil:
	case m.Urgent:
		answer := commitlog.Commit{Format: t.epoch.ActiveFormat(), Origin: from.Boot, Request: m.Round | roundMark}
		t.stamp(&answer, 0)
		answer.Fields(&t.entry)
	default:
		t.last++
		a.env.Send(from.Node, actor.Gateway, &Floor{from.Boot, m.Epoch, m.Round, t.last})
	}
}

// Fields implements wire.Value.
func (m *AskFloor) Fields(c *wire.Codec) {
	wire.Int(c, &m.Epoch)
	wire.Int(c, &m.Round)
	wire.Bool(c, &m.Urgent)
}

// Fields implements wire.Value.
func (m *Floor) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.Asker)
	wire.Int(c, &m.Epoch)
	wire.Int(c, &m.Round)
	wire.Fixed(c, &m.Timestamp)
}
