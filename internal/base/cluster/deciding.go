package cluster

import (
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// DecidingEvery is how often an adjudicator posts its Deciding.
const DecidingEvery = 500 * time.Millisecond

// Deciding is an adjudicator's load since it last posted one. Control chooses the ranges by it.
type Deciding struct {
	// Serial counts those of the Epoch, from 1.
	Epoch  EpochNumber
	Serial uint64
	// Busy is the share of the time in which its core was at work. That is nearly all of it only when more threads no longer help.
	Busy Share
	// Commits is a rate a second.
	Commits int
	// Spanning is the share of those that needed another adjudicator. Scattered is the share that could need
	// one, since they touched several buckets, not counting reads of tables that nobody writes.
	Spanning, Scattered Share
	// Work is empty, or says for each bucket how much it was asked to decide, against 255 for the busiest.
	Work []byte
}

// Share is a part of a whole, in thousandths.
type Share uint16

// ShareOf returns the share that part is of whole, or 0 if that is nothing.
func ShareOf[T ~int | ~int64](part, whole T) Share {
	if whole <= 0 {
		return 0
	}
	return Share(1000 * min(max(part, 0), whole) / whole)
}

// Ratio returns the share as a number from 0 to 1.
func (s Share) Ratio() float64 { return float64(s) / 1000 }

// DecidingIn returns what an epoch's adjudicator has last posted in it, or nil.
func (v *View) DecidingIn(log *Log) *Deciding {
	adjudicator := log.Adjudicator()
	if d := &v.Peer(adjudicator.Node).Status.Deciding; v.Running(adjudicator) && d.Epoch == v.Epoch.Number {
		return d
	}
	return nil
}

// Fields implements wire.Value.
func (d *Deciding) Fields(c *wire.Codec) {
	wire.Int(c, &d.Epoch)
	wire.Int(c, &d.Serial)
	wire.Int(c, &d.Busy)
	wire.Int(c, &d.Commits)
	wire.Int(c, &d.Spanning)
	wire.Int(c, &d.Scattered)
	wire.Bytes(c, &d.Work)
	c.Require(len(d.Work) == 0 || len(d.Work) == keys.Buckets)
}
