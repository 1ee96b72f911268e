package frontier

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/store"
)

// A flush takes a store a good part of a second, and every tenth brings a compaction of several. Quorums and second copies
// hide one busy node, but not all at once. So the stores take turns, by the cluster's time, in rounds of store.FlushEvery.
//
// The logs before the epoch's checkpoint are on other nodes than its voters. A node that has restarted or is drained may
// take a copy of them with it, so it waits until stores have flushed through the checkpoint. They put in a short round for that.

// flushSchedule says when this node's store flushes.
type flushSchedule struct {
	// last is the frontier at the last flush.
	last clock.Timestamp
	// round is the length of the short round that begins at from, or 0 if there is none.
	round time.Duration
	from  clock.Timestamp
}

// due reports whether the store should flush now.
func (s *flushSchedule) due(view *cluster.View, frontier clock.Timestamp) bool {
	if owed := owedFlush(view); s.round == 0 && s.last <= owed && owed < frontier {
		s.round, s.from = shortRound(view, frontier)
	}
	inShortRound := s.round != 0 && lastTurn(view, s.round, frontier) > s.from
	if !inShortRound && lastTurn(view, store.FlushEvery, frontier) <= s.last {
		return false
	}
	*s = flushSchedule{last: frontier}
	return true
}

// owedFlush returns the timestamp through which others may be waiting for this store to flush: the checkpoint, or
// the last flush of a neighbour that is leaving and still has rows.
func owedFlush(view *cluster.View) clock.Timestamp {
	owed := view.Epoch.Checkpoint
	for i := range view.Epoch.Members {
		if m := &view.Epoch.Members[i]; m.Leaving && m.Site == view.Self().Site && m.ID != view.Self().Node {
			if leaver := view.Peer(m.ID); leaver.Alive && !leaver.Status.Store.Durable.Empty() {
				owed = max(owed, leaver.Status.Store.Flushed)
			}
		}
	}
	return owed
}

// shortRound returns the round in which this store should flush through the checkpoint, or none if its usual turn will do.
func shortRound(view *cluster.View, frontier clock.Timestamp) (length time.Duration, from clock.Timestamp) {
	epoch, site := view.Epoch, view.Self().Site
	alone := func(voters []cluster.Process) bool { return len(voters) == 1 }
	fewCopies := func(l cluster.Log) bool { return slices.ContainsFunc(epoch.Quorum(l.Voters), alone) }
	leaving := func(m cluster.Member) bool { return m.Leaving }
	joining := func(p cluster.Peer) bool { return p.Site == site && p.Alive && !p.Status.Ready }
	switch {
	case !view.HasServed:
		return tendEvery, epoch.Checkpoint
	case slices.ContainsFunc(epoch.Logs, fewCopies):
		return leastRound, epoch.Checkpoint
	case slices.ContainsFunc(view.Peers, joining):
		return siteRound, frontier
	case slices.ContainsFunc(epoch.Members, leaving):
		return flushTurn * time.Duration(len(epoch.Members)), frontier
	}
	return 0, 0
}

// lastTurn returns when this node's turn last came, in rounds of a length. A site's nodes are as far apart as they can
// be, and the other sites' come between them.
func lastTurn(view *cluster.View, round time.Duration, now clock.Timestamp) clock.Timestamp {
	self, sites := view.Self(), view.Epoch.Sites()
	place, neighbours := 0, 0
	for _, member := range view.Epoch.Members {
		if member.ID == self.Node {
			place = neighbours*len(sites) + slices.Index(sites, self.Site)
		}
		if member.Site == self.Site {
			neighbours++
		}
	}
	offset := round * time.Duration(place) / time.Duration(max(neighbours*len(sites), 1))
	return now - now.Add(-offset)%clock.Timestamp(round)
}
