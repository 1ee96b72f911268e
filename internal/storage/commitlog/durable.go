package commitlog

import (
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// AskDurable is posted by an heir of a lone adjudicator, which keeps its table of rows up to date from this node's replica.
// From format 11 it is also sent to another holder, for a stretch that this node has missed.
type AskDurable struct {
	// After is how far the table has got, and Epoch, of Generation, the one whose commits took it there.
	Epoch      cluster.EpochNumber
	Generation uint64
	After      clock.Timestamp
}

// Durable answers an AskDurable. Its entries have every commit above Asked.After and up to Through, among others.
// Those are of Epoch, and no cut will make them void. Through is Asked.After if no more are here.
type Durable struct {
	Asked   AskDurable
	Epoch   cluster.EpochNumber
	Through clock.Timestamp
	Entries []Entry
	// More says that there are further ones already.
	More bool
}

// Fields implements wire.Value.
func (m *AskDurable) Fields(c *wire.Codec) {
	wire.Int(c, &m.Epoch)
	wire.Int(c, &m.Generation)
	wire.Fixed(c, &m.After)
}

// Fields implements wire.Value.
func (m *Durable) Fields(c *wire.Codec) {
	m.Asked.Fields(c)
	wire.Int(c, &m.Epoch)
	wire.Fixed(c, &m.Through)
	wire.Bool(c, &m.More)
	wire.Each(c, &m.Entries, func(c *wire.Codec, entry *Entry) {
		wire.Bytes(c, entry)
		c.Require(len(*entry) >= emptyEntry)
	})
}

func (l *Logs) answerDurable(from cluster.Process, m *AskDurable) {
	reply := &Durable{Asked: *m, Epoch: m.Epoch, Through: m.After}
	if l.fillDurable(reply); from.Node == l.board.Self.Node {
		l.env.Post(actor.Adjudicator, reply)
	} else {
		l.env.Send(from.Node, actor.Adjudicator, reply)
	}
}

func (l *Logs) fillDurable(reply *Durable) {
	m := &reply.Asked
	cut, remembered := l.epoch.CutOf(m.Epoch)
	next, known := l.epoch.After(m.After)
	r := l.replica(Name{Epoch: next.Number})
	if !remembered || cut < m.After || m.Generation != l.epoch.Generation {
		return // The table may have commits that the cluster has given up.
	}
	if !known || len(next.Holders) != 1 || r == nil {
		return
	}
	run, readable := r.runAfter(m.After), r.readable(next.Cut)
	if run == nil || readable <= m.After {
		return
	}
	first := run.indexAfter(m.After)
	if reply.Entries = run.read(first, run.indexAfter(readable-1)+1, feedStep); len(reply.Entries) > 0 {
		reply.Epoch, reply.Through = next.Number, min(run.closedBefore(first+uint64(len(reply.Entries))), readable)
		reply.More = reply.Through < readable
	}
}
