package cluster

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

// pastFields codes an epoch's Past. There may be a thousand, and all travel with every revision, also in the middle
// of a fail-over. So each node's name is given once, and each timestamp by its distance from the last.
func pastFields(c *wire.Codec, epochs *[]Past) {
	if !c.Since(wire.Archive) {
		wire.Slice(c, epochs)
		return
	}
	var names []NodeID
	holder := func(c *wire.Codec, node *NodeID) {
		place := len(names)
		if known := slices.Index(names, *node); known >= 0 {
			place = known
		}
		wire.Int(c, &place)
		c.Require(0 <= place && place <= len(names))
		switch {
		case c.Err() != nil:
		case place == len(names):
			wire.String(c, node)
			names = append(names, *node)
		case c.Decoding():
			*node = names[place]
		}
	}
	var last clock.Timestamp
	timestamp := func(ts *clock.Timestamp) {
		distance := *ts - last
		wire.Int(c, &distance)
		last += distance
		if c.Decoding() {
			*ts = last
		}
	}
	wire.Each(c, epochs, func(c *wire.Codec, p *Past) {
		wire.Int(c, &p.Number)
		timestamp(&p.Start)
		timestamp(&p.Cut)
		wire.Each(c, &p.Holders, func(c *wire.Codec, nodes *[]NodeID) { wire.Each(c, nodes, holder) })
	})
}
