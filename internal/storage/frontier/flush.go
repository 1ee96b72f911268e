package frontier

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/store"
)

// A flush syncs tens of megabytes, and the log's syncs on that disk wait behind them. Quorums hide one such node, but not all at
// once. So the stores take turns by the cluster's time, which nobody has to hand out: journal/sorted-runs.md.
const (
	// usualRound is short enough that no store's own timer comes first.
	usualRound = store.FlushEvery * 9 / 10
	// Voters often change because a disk was lost, and with it a copy of the logs. So a short round follows a checkpoint.
	shortRound = time.Second
	// A store that has fewer bytes to flush holds up nobody. It waits for no turn, and otherwise goes by its own timer.
	leastForATurn = 1 << 20
)

// flushSchedule says when this node's store flushes. It only schedules: whoever needs a flush waits until it is reported.
type flushSchedule struct {
	// last is the frontier of the last flush that was due. flushedFor lies just above the last checkpoint for which one was.
	last, flushedFor clock.Timestamp
	// anyIsBusy has a store with any writes at all wait for its turn.
	anyIsBusy bool
}

// AlwaysFlushInTurn is for the simulator, whose stores are too small ever to be busy.
func (f *Follower) AlwaysFlushInTurn() { f.flushes.anyIsBusy = true }

// MoveSlowly is that of the store.
func (f *Follower) MoveSlowly() { f.store.MoveSlowly() }

// due reports whether the store should flush now. It is asked only when the frontier has moved: a flush names the process,
// and one that the cluster refuses must not make an old store pass for its own.
func (s *flushSchedule) due(view *cluster.View, epoch *cluster.Epoch, frontier clock.Timestamp, unflushed int) bool {
	owed, busy := s.flushedFor <= epoch.Checkpoint && epoch.Checkpoint <= frontier, unflushed >= leastForATurn || s.anyIsBusy && unflushed > 0
	switch {
	case owed && (!busy || !view.HasServed): // A node that has just started serves no client until then.
	case owed && lastTurn(epoch, view.Self(), shortRound, frontier) > epoch.Checkpoint:
	case busy && lastTurn(epoch, view.Self(), usualRound, frontier) > s.last:
	default:
		return false
	}
	if s.last = frontier; owed {
		s.flushedFor = epoch.Checkpoint + 1
	}
	return true
}

// inTurn reports whether a node's turn has come more lately than that of any other member of its site. Its large merges then run, so
// each bucket has a copy at rest, and each site a majority of voters.
func inTurn(epoch *cluster.Epoch, self *cluster.Peer, now clock.Timestamp) bool {
	neighbours := 0
	for i := range epoch.Members {
		if epoch.Members[i].Site == self.Site {
			neighbours++
		}
	}
	return now.Sub(lastTurn(epoch, self, usualRound, now)) < usualRound/time.Duration(max(neighbours, 1))
}

// lastTurn returns when a node's turn last came, in rounds of a length. A site's nodes are as far apart as they can
// be, and the other sites' come between them.
func lastTurn(epoch *cluster.Epoch, self *cluster.Peer, round time.Duration, now clock.Timestamp) clock.Timestamp {
	sites := epoch.Sites()
	place, neighbours := 0, 0
	for i := range epoch.Members {
		if epoch.Members[i].ID == self.Node {
			place = neighbours*len(sites) + max(slices.Index(sites, self.Site), 0)
		}
		if epoch.Members[i].Site == self.Site {
			neighbours++
		}
	}
	offset := round * time.Duration(place) / time.Duration(max(neighbours*len(sites), 1))
	return now - now.Add(round-offset)%clock.Timestamp(round)
}
