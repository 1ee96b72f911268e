package cluster

import (
	"math"
	"time"

	"tidewater/internal/base/wire"
)

// Load is what a node's admission control tells the others'. The zero Load is that of a node with time to spare.
type Load struct {
	// Refusing is the share of the transactions, in thousandths, that the node has lately refused.
	Refusing uint16
	// Culprit is the class of transactions that it blames most, while it keeps those waiting.
	Culprit Traffic
	// Delay is how long work has been waiting for its busiest core, on account of the load.
	Delay time.Duration
	// Parked counts the requests that wait at its adjudicator, for rows or for a turn to be run again.
	Parked int64
	// Busy only keeps its place in the message. Nodes of 0.2.0 ask for longer batches by it.
	Busy bool
}

// Traffic describes one class of transactions at one node.
type Traffic struct {
	// Rate is by the second, and Growth is that over what it used to be. Work is one transaction's, in ordinary ones.
	Rate, Growth, Work float64
}

// Fields implements wire.Value.
func (l *Load) Fields(c *wire.Codec) {
	wire.Int(c, &l.Refusing)
	for _, figure := range [...]*float64{&l.Culprit.Rate, &l.Culprit.Work, &l.Culprit.Growth} {
		bits := math.Float64bits(*figure)
		if wire.Int(c, &bits); bits != math.Float64bits(*figure) { // Encoding must not write to what others may be reading.
			*figure = math.Float64frombits(bits)
		}
	}
	wire.Int(c, &l.Delay)
	wire.Int(c, &l.Parked)
	wire.Bool(c, &l.Busy)
}
