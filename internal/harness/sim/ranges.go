package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// Runs about ranges have several adjudicators in one site, and traffic that mostly falls apart by card: each has a ledger
// in its own bucket. All read prices, which are seldom written.

const (
	prices = 4
	// One in repriceEvery programs writes the price that it has read.
	repriceEvery = 64
)

// drawRanges makes a shape into one about ranges.
func (s *shape) drawRanges(random *rand.Rand) {
	s.nodes[1] = max(s.nodes[1], 2+random.IntN(3))
	s.settings.Placement, s.settings.Adjudicators = "auto", oneOf(random, 0, 0, 2, 3)
	s.steps = []stepKind{book, book, book, trail, quote, quote, tally, oneOf(random, s.steps...)}
	s.cards, s.interactive = oneOf(random, 2, 4, 8), min(s.interactive, 0.2)
	s.think, s.clientsPerNode = min(s.think, oneOf(random, 20*ms, 150*ms)), 3
	if s.length > 10*time.Second {
		s.think = 300 * ms
	}
	if s.settings.Adjudicators == 0 {
		// Ranges change only some seconds after the last fault. So faults are few, and most come as an ambush.
		s.load, s.length, s.gap = restlessLoad, max(s.length, 16*time.Second), 5*time.Second
		s.think = max(s.think, 300*ms)
	}
}

// feignLoad implements node.Parts.MeasureBusy. Simulated work takes no time, so the load is made up.
func (p *process) feignLoad(d *cluster.Deciding, _ time.Duration) {
	if p.load != nil && !p.resting {
		p.load(p.board.View.Load().Epoch, d)
	}
}

// restlessLoad has every adjudicator saturated. Several of them find, by turns, that a further split would pay or that
// their transactions span. The busy buckets are others in each epoch.
func restlessLoad(epoch *cluster.Epoch, d *cluster.Deciding) {
	d.Busy, d.Commits, d.Spanning, d.Scattered = 1000, 10_000, 0, 0
	mood := rand.New(rand.NewPCG(epoch.Cluster, uint64(epoch.Number)))
	if len(epoch.Logs) > 1 && mood.IntN(2) == 0 {
		d.Spanning, d.Scattered = 900, 900
	}
	d.Work = make([]byte, keys.Buckets)
	for range 16 {
		d.Work[mood.IntN(keys.Buckets)] = 255
	}
}

// quote reads a price. Now and then it changes it too.
func (x *execution) quote(s step) {
	price := rowKey(priceTable, (s.row+s.arg)%prices)
	if x.id%repriceEvery == 0 {
		x.bump(price, txn.Plain, 1)
	} else {
		x.read(price, txn.Plain)
	}
}

// book adds a line to a card's ledger, after the last. What it writes depends on all that has been read.
func (x *execution) book(s step) {
	x.write(binary.BigEndian.AppendUint16(rowKey(ledgerTable, s.row), x.lastLine(s.row)+1), false, x.sum%8)
}

// lastLine reads the last line of a card's ledger, and returns its number, or 0.
func (x *execution) lastLine(card uint8) (line uint16) {
	span := keys.Span{Table: ledgerTable, Start: []byte{card}, End: []byte{card + 1}, Narrow: true, Bucket: rowKey(ledgerTable, card).Bucket()}
	if x.err == nil {
		x.err = x.tx.Scan(span, txn.ScanOptions{Reverse: true, Expect: 1, Mode: txn.Guard}, func(key keys.Key, value []byte) (bool, error) {
			x.see(key, value)
			line = binary.BigEndian.Uint16(key.Columns()[1:])
			return false, nil
		})
	}
	return line
}
