package cluster

import (
	"time"

	"tidewater/internal/wire"
)

// Load is what a node's admission control tells the others'. The zero Load is that of a node with time to spare.
type Load struct {
	// Refusing is the share of the offered work, in thousandths, that the node has no time for.
	Refusing uint16
	// BlameLimit is how much it lets one class of transactions add to everyone's wait, or 0 if it refuses none for that.
	BlameLimit int64
	// Delay is how long work has been waiting for its busiest core, on account of the load.
	Delay time.Duration
	// Parked counts the requests that wait at its adjudicator, for rows or for a turn to be run again.
	Parked int64
}

// Fields implements wire.Value.
func (l *Load) Fields(c *wire.Codec) {
	wire.Int(c, &l.Refusing)
	wire.Int(c, &l.BlameLimit)
	wire.Int(c, &l.Delay)
	wire.Int(c, &l.Parked)
}
