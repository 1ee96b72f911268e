package txn

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// A stale read takes the frontier as its snapshot, if that is recent. The cluster's time says how old the
// frontier is to a few milliseconds, but it can be fooled: over a link that is slow one way a node's idea of
// that time falls behind with its frontier, and a node that starts may take it up from there. So the frontier
// is also dated as a fresh snapshot is, by the answer to a question, and that trusts no clock but for its rate.
// Such a date errs on the old side, by up to a round trip, probeEvery and the time between an idle log's entries.

// Nodes that are in touch differ on the cluster's time by less than clockDoubt, even while they slew.
const clockDoubt = 20 * time.Millisecond

// recent returns the frontier, if it is surely no older than maxAge.
func (g *Gateway) recent(maxAge time.Duration) (clock.Timestamp, bool) {
	if maxAge <= 0 {
		return 0, false
	}
	age := g.frontierAge() // It is read first, so that it holds for the frontier that is read next.
	at, view := g.frontier(), g.board.View.Load()
	return at, view.HasServed && view.Trouble != cluster.CatchingUp && g.board.Clock.Now().Sub(at)+clockDoubt <= maxAge && age <= maxAge
}

// Age implements Database. A cluster that stands still has missed nothing, however long that lasts, and its nodes are then watched most.
func (g *Gateway) Age() time.Duration {
	view, frontier := g.board.View.Load(), g.frontier()
	inTouch := func(member cluster.Process) bool { return view.Peer(member.Node).Alive }
	leads := func(peer cluster.Peer) bool { return peer.Alive && peer.Status.Store.Frontier > frontier }
	if view.HasServed && view.Epoch.Decides(inTouch) && !slices.ContainsFunc(view.Peers, leads) {
		return 0
	}
	return g.frontierAge()
}

func (g *Gateway) frontierAge() time.Duration {
	asOf, asOfWall := time.Duration(g.asOf.Load()), clock.Timestamp(g.asOfWall.Load())
	if asOf == 0 {
		return math.MaxInt64
	}
	// The monotonic clock stands still while a machine is suspended, and the wall clock may be set back.
	return max(g.env.Now()-asOf, g.board.Clock.Wall().Sub(asOfWall))
}
