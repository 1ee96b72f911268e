package adjudicator

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// A lease is of use only to a client whose snapshot reaches it, and whose commit comes back, in about a round trip. The
// clients of a node that is behind a slow link or short of disk would each keep a row's writers waiting for
// the whole second, one after another. So their reservations keep out only others who lock.
//
// Whatever the cause, it shows in how old the frontier is that the node was last heard to have, for that news has made the
// same trip. It is compared with this node's own, so that a pause of all commits counts against nobody. To be slower
// than its neighbours is not enough: such a node's clients would never win a busy row, though they had the time.

// A gateway lags if it is not known to have what this node had laggingAfter ago. In health that news takes up to
// a round trip, and the time between two pings.
const laggingAfter = 5 * maxUsualRTT / 2

// frontierTrail remembers where this node's frontier was over the last laggingAfter.
type frontierTrail struct {
	// marks are oldest first. passed is the last of those that have been dropped.
	marks  []frontierMark
	passed clock.Timestamp
}

type frontierMark struct {
	at       time.Duration
	frontier clock.Timestamp
}

func (f *frontierTrail) extend(now time.Duration, frontier clock.Timestamp) {
	f.marks = append(f.marks, frontierMark{now, frontier})
	for f.marks[0].at+laggingAfter <= now {
		f.passed, f.marks = f.marks[0].frontier, f.marks[1:]
	}
}

// lags reports whether a gateway's clients could not commit within a lease.
func (t *term) lags(gateway cluster.Process) bool {
	return t.board.View.Load().Peer(gateway.Node).Status.Store.Frontier < t.trail.passed
}
