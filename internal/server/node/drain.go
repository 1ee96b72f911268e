package node

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

const (
	// drainLimit is how long requests in flight get to finish, and handOffLimit how long the others
	// get to take over this node's roles.
	drainLimit   = 2500 * time.Millisecond
	handOffLimit = 1500 * time.Millisecond
	// noticeTime is enough for all nodes to hear some news of this one, and to act on it.
	noticeTime = 300 * time.Millisecond
)

// drain lets the clients finish, and the other nodes take over this one's roles.
func (p *process) drain() {
	p.logger.Info("draining")
	start := time.Now()
	// No request should pay for a new connection and the hand-off too, so the clients go first.
	time.AfterFunc(noticeTime, func() { p.board.Draining.Store(true) })
	ctx, cancel := context.WithTimeout(context.Background(), drainLimit)
	defer cancel()
	p.clients.Shutdown(ctx)
	for !p.board.Draining.Load() || time.Since(start) < noticeTime+handOffLimit && p.hasRole() {
		time.Sleep(10 * time.Millisecond)
	}
	// Reads of its rows will cross a wide-area link. No request should pay for that and the hand-off too.
	time.Sleep(noticeTime)
	p.board.Closing.Store(true)
	time.Sleep(noticeTime)
}

// hasRole reports whether the cluster would miss this process, and has another for its place.
func (p *process) hasRole() bool {
	view := p.board.View.Load()
	return slices.ContainsFunc(view.Peers, func(peer cluster.Peer) bool { return peer.Alive && !peer.Status.Draining }) &&
		view.Epoch.LeansOn(p.board.Self)
}
