package txn

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
)

// A client that has been told of its rollback may tell another, who is nearer to the adjudicator than its Unlock has come. That one's NOWAIT or
// SKIP LOCKED must find the rows free. An Unlock has no answer. But a Renewal has, and comes after it in the same stream.

// releaseWait bounds the wait. A node that is out of touch for so long loses its locks in any case.
const releaseWait = adjudicator.LockLease + snapshotTakes

// releaseCall waits until the home adjudicator has had every Unlock that was posted before it.
type releaseCall struct {
	parker Parker
	// sent is that of the first Renewal after them.
	sent time.Duration
}

// awaitRelease comes before a client is told that rows which it had are unlocked.
func (s *session) awaitRelease() {
	if s.locks.releasing {
		s.locks.releasing = false
		s.post(context.Background(), &releaseCall{parker: s.parker}) // A statement that was cancelled is rolled back too.
	}
}

func (g *Gateway) startRelease(call *releaseCall) {
	if len(g.streams) == 0 || g.stopped {
		call.parker.Unpark()
		return
	}
	g.renewLease(g.env.Now())
	call.sent, g.releasing = g.lease.sent, append(g.releasing, call)
}

func (g *Gateway) flushReleases(now time.Duration) {
	g.releasing = slices.DeleteFunc(g.releasing, func(call *releaseCall) bool {
		done := g.lease.promise.Sent >= call.sent || now > call.sent+releaseWait || g.stopped
		if done {
			call.parker.Unpark()
		}
		return done
	})
}
