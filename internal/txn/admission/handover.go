package admission

import (
	"sync/atomic"
	"time"
)

// A gateway whose site lacks a store hands transactions over to the adjudicator, whose one thread may have no room for
// them. The news of its queue comes a quarter of a second late. To stop altogether on that news, and to start again when
// it is over, would keep that thread swinging between idleness and a queue that every site feels.

const (
	// The share is cut by handOverCut in each tick in which the adjudicator's queue is over handOverDelay.
	handOverDelay, handOverCut = targetDelay / 5, 0.7
	// It then takes handOverRecovery to grow from nothing to all.
	handOverRecovery = 10 * time.Second
)

// handOvers is the share of such transactions that are handed over. The rest borrow their rows. The zero value hands over all.
type handOvers struct {
	withheld float64
	// withheldThousandths is the same for any goroutine. handed grows by the rest with each that asks.
	withheldThousandths atomic.Uint32
	handed              atomic.Uint64
}

func (h *handOvers) tick(adjudicatorDelay, interval time.Duration) {
	switch {
	case adjudicatorDelay >= targetDelay:
		h.withheld = 1
	case adjudicatorDelay >= handOverDelay:
		h.withheld = 1 - (1-h.withheld)*handOverCut
	default:
		h.withheld = max(h.withheld-float64(interval)/float64(handOverRecovery), 0)
	}
	h.withheldThousandths.Store(uint32(thousandths(h.withheld)))
}

// MayHandOver reports whether the adjudicators have the time for one more transaction that could be run elsewhere.
func (g *Gate) MayHandOver() bool {
	share := uint64(thousand - g.handOvers.withheldThousandths.Load())
	return share == thousand || g.handOvers.handed.Add(share)%thousand < share
}
