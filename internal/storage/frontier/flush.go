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
)

// flushSchedule says when this node's store flushes. It only schedules: whoever needs a flush waits until it is reported.
type flushSchedule struct {
	// last lies just above the frontier at the last turn that was taken.
	last clock.Timestamp
}

func (f *Follower) flushInTurn(view *cluster.View) {
	if f.following.Cut == cluster.Never && f.flushes.due(view, f.latest, f.store.Frontier()) {
		f.store.FlushSoon()
	}
}

// owes reports whether the store has reached the epoch's checkpoint, and has not flushed since.
func (s *flushSchedule) owes(epoch *cluster.Epoch, frontier clock.Timestamp) bool {
	return s.last <= epoch.Checkpoint && epoch.Checkpoint <= frontier
}

// due reports whether the store should flush now.
func (s *flushSchedule) due(view *cluster.View, epoch *cluster.Epoch, frontier clock.Timestamp) bool {
	owed := s.owes(epoch, frontier)
	switch {
	case owed && !view.HasServed: // It serves no client until then.
	case owed && lastTurn(epoch, view.Self(), shortRound, frontier) > epoch.Checkpoint:
	case lastTurn(epoch, view.Self(), usualRound, frontier) > s.last:
	default:
		return false
	}
	s.last = frontier + 1
	return true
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
