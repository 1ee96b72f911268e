package txn

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/cluster"
)

// A stale read takes the frontier as its snapshot, if that is recent. The cluster's time says how old the
// frontier is to a few milliseconds, but it can be fooled: over a link that is slow one way a node's idea of
// that time falls behind with its frontier, and a node that starts may take it up from there. So the frontier
// is also dated as a fresh snapshot is, by the answer to a question, and that trusts no clock but for its rate.

const (
	// Nodes that are in touch differ on the cluster's time by less than clockDoubt, even while they slew.
	clockDoubt = 20 * time.Millisecond
	// A date errs on the old side, by up to a round trip and probeEvery. It may pass the bound by
	// dateSlack, which is within the 80 ms that the promise allows for clocks.
	dateSlack = 70 * time.Millisecond
	// maxDates bounds the answers that are kept while the frontier lags.
	maxDates = 2048
)

// date says that every commit that was known anywhere at asked, by the monotonic clock, is at or below closed.
type date struct {
	asked  time.Duration
	closed clock.Timestamp
}

// dating belongs to the gateway's core, but any goroutine may read asOf.
type dating struct {
	// ahead are the dates that the frontier has yet to reach, oldest first.
	ahead []date
	// asOf is when the last that it has reached was asked, or 0.
	asOf atomic.Int64
}

func (d *dating) add(asked time.Duration, closed clock.Timestamp) {
	if len(d.ahead) < maxDates {
		d.ahead = append(d.ahead, date{asked, closed})
	}
}

func (d *dating) reach(frontier clock.Timestamp) {
	n := 0
	for ; n < len(d.ahead) && d.ahead[n].closed <= frontier; n++ {
		d.asOf.Store(int64(d.ahead[n].asked))
	}
	d.ahead = slices.Delete(d.ahead, 0, n)
}

// recent returns the frontier, if it is surely no older than maxAge.
func (g *Gateway) recent(maxAge time.Duration) (clock.Timestamp, bool) {
	if maxAge <= 0 {
		return 0, false
	}
	// The date is read first, so that it holds for the frontier that is read next.
	asOf := time.Duration(g.dating.asOf.Load())
	at, view := g.frontier(), g.board.View.Load()
	return at, view.HasServed && view.Trouble != cluster.CatchingUp && g.board.Clock.Now().Sub(at)+clockDoubt <= maxAge &&
		asOf != 0 && g.env.Now()-asOf-dateSlack <= maxAge
}
