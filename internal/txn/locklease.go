package txn

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// renewEvery leaves a lease the time for several renewals.
const renewEvery = adjudicator.LockLease / 6

// lockLease is the gateway's side of the lease on all its clients' explicit locks: see adjudicator/lockholders.go.
type lockLease struct {
	// until is when a client that has locks must ask before it goes on. Any goroutine may read it.
	until atomic.Int64
	// confirmed is the last moment at which home is known to have kept the locks, and still to have been home.
	confirmed time.Duration

	// sent is when the last renewal left. promise is the last answer, from the home of promisedIn.
	sent       time.Duration
	promise    adjudicator.Renewal
	promisedIn cluster.EpochNumber
	confirming []*confirmCall
}

// confirmCall waits until a client's locks are known to be kept, or else sets lost.
type confirmCall struct {
	parker          Parker
	lost            *atomic.Bool
	began, deadline time.Duration
}

func (g *Gateway) renewLease(now time.Duration) {
	g.lease.sent = max(now, g.lease.sent+1) // So that a promise answers just one.
	adjudicator.Renew(g.home(), &adjudicator.Renewal{Sent: g.lease.sent})
}

// renewIfDue renews nothing while home is not heard. Home may still hear this node, whose clients could not use their locks.
func (g *Gateway) renewIfDue(now time.Duration) {
	if len(g.streams) > 0 && now >= g.lease.sent+renewEvery && !g.board.View.Load().Peer(g.home().Peer().Node).Quiet {
		g.renewLease(now)
	}
}

func (g *Gateway) receiveRenewal(m *adjudicator.Renewal) {
	g.lease.promise, g.lease.promisedIn = *m, g.epoch.Number
}

// keptSince reports whether the locks are known to be kept now, or to have been at some moment after since.
func (l *lockLease) keptSince(since, now time.Duration) bool {
	return now < time.Duration(l.until.Load()) || l.confirmed >= since
}

// flushLease extends the lease as far as home has promised. A home that has been replaced may not know it, so a
// promise counts only as far as a question for a fresh snapshot has shown that the epoch was going on.
func (g *Gateway) flushLease(view *cluster.View, now time.Duration) {
	l := &g.lease
	if len(g.clients) > 0 {
		g.renewIfDue(now)
	}
	if l.promisedIn == g.epoch.Number && g.board.View.Load().Epoch.Number == g.epoch.Number {
		if at := min(l.promise.Sent, time.Duration(g.asOf.Load())); at > l.confirmed {
			l.confirmed = at
			l.until.Store(int64(at + adjudicator.LockLease))
		}
	}
	l.confirming = slices.DeleteFunc(l.confirming, func(call *confirmCall) bool {
		kept := l.keptSince(call.began, now)
		if !kept && (g.stopped || view.Trouble == cluster.CutOff || now > call.deadline) {
			call.lost.Store(true)
		}
		if kept || call.lost.Load() {
			call.parker.Unpark()
			return true
		}
		return false
	})
}

// outlasted reports whether the last epoch's home had promised to keep the locks up to its cut. If not, it may have
// revoked them, and the news been lost with the epoch.
func (l *lockLease) outlasted(next cluster.EpochNumber, cut clock.Timestamp) bool {
	return l.promisedIn+1 == next && cut <= l.promise.Through
}
