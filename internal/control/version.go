package control

import (
	"fmt"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// agreeVersion gives a new cluster the highest version that all its nodes speak. It raises that later only while
// an operator asks, since no node can then go back to its last program.
func (p *planner) agreeVersion() {
	p.next.Version = p.epoch.Version
	asks := func(peer cluster.Peer) bool { return peer.Alive && peer.Status.Finalizing }
	if p.epoch.Number > 0 && !slices.ContainsFunc(p.view.Peers, asks) {
		return
	}
	if common, _ := p.view.CommonVersion(); common > p.epoch.Version {
		p.next.Version = common
		p.because("the upgrade to version %d was finalized", common)
	}
}

// canRun reports whether this program speaks a revision's version. If that is too new, the node was put back just as the
// council raised it. It starts over, so that its connections end, and the next handshakes are refused. One that is too old
// is only late news.
func (c *Control) canRun(next *cluster.Epoch) bool {
	if next.Version > wire.Spoken.Newest {
		c.env.Crash(fmt.Errorf("this node cannot follow the cluster: %w", next.Version.Runnable()))
	}
	return wire.Spoken.Has(next.Version)
}

// encodeProposal uses the version before the proposed one, so that every member of the council can read what is
// decided. One that could not would take the next proposal for the decision [R7].
func encodeProposal(version wire.Version, next *cluster.Epoch) []byte {
	return version.Append([]byte{byte(version)}, next)
}

// decodeProposal reports false of the empty entry with which a leader begins.
func decodeProposal(data []byte, next *cluster.Epoch) bool {
	return len(data) > 0 && wire.Version(data[0]).Decode(data[1:], next) == nil
}

// archived returns the furthest that any node has known the archive to reach. Each passes that on, so it outlasts
// the node that the archiver talks to.
func (c *Control) archived() clock.Timestamp {
	furthest := clock.Timestamp(c.board.Archived.Load())
	if view := c.board.View.Load(); view != nil {
		for _, peer := range view.Peers {
			furthest = max(furthest, peer.Status.Archived)
		}
	}
	return furthest
}
