package frontier

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// A feed that falls silent holds up every commit of this node, long before pings would show its holder to
// be lost. So after a silence of a few entries the source subscribes to another voter of its site as well, and
// keeps whichever delivers first. If it is the log that has paused, that has cost two small messages.
// A holder that is steadily late is never silent, so there is such a race now and then in any case.

const (
	leastSilence = 8 * time.Millisecond
	raceEvery    = 500 * time.Millisecond
	// Chance decides many races. A node's own log costs no message to race, nor to follow, so it soon gets another.
	raceOwnEvery = 25 * time.Millisecond
	// Gaps beyond longestGap are pauses, and say nothing of the log's pace.
	longestGap = 100 * time.Millisecond
)

// rival is a second subscription, which takes the first one's place if it brings news sooner.
type rival struct {
	// id is 0 if there is none.
	id     uint64
	holder cluster.NodeID
	// count is how many there have been in this silence.
	count int
}

// notePace records that news has come, and ends the rivalry.
func (f *Follower) notePace(s *source, now time.Duration) {
	s.pace += (min(now-s.advanced, longestGap) - s.pace) / 8
	s.advanced, s.rival.count = now, 0
	f.dropRival(s)
}

func (f *Follower) dropRival(s *source) {
	if s.rival.id != 0 {
		f.cancel(s.rival.holder, s.rival.id)
		s.rival.id = 0
	}
}

// promoteRival makes the rival the source's subscription.
func (f *Follower) promoteRival(s *source, now time.Duration) {
	winner := s.rival
	s.rival.id = 0
	f.unsubscribe(s)
	s.adopt(winner.id, winner.holder, now)
}

// challenge starts a rival if the feed is overdue, and returns how long it is until that is next so.
func (f *Follower) challenge(s *source, view *cluster.View, now time.Duration) time.Duration {
	// Where the frontier waits for another log, or for the disk, the window may be full.
	if s.id == 0 || s.closed > f.store.Frontier() || s.closed >= f.following.Cut {
		return tendEvery
	}
	due := s.advanced + max(leastSilence, s.pace*5/2)<<s.rival.count
	if now < due && (s.rival.count > 0 || now < s.raced+s.raceInterval(view) || f.replay.replaying) { // In a replay each race costs a whole window.
		return due - now
	}
	s.raced = now
	mates := s.mates(view)
	if len(mates) == 0 || due > s.advanced+silence {
		return tendEvery
	}
	f.startRival(s, mates[s.rival.count%len(mates)])
	s.rival.count++
	return leastSilence
}

func (s *source) raceInterval(view *cluster.View) time.Duration {
	if self := view.Self(); s.holder != self.Node && slices.Contains(s.prompt, self.Node) && !self.Status.SlowDisk {
		return raceOwnEvery
	}
	return raceEvery
}

func (f *Follower) startRival(s *source, holder cluster.NodeID) {
	f.dropRival(s)
	s.rival.id, s.rival.holder = f.open(s, holder), holder
}

// mates returns the holders in this site but the present one, best first.
func (s *source) mates(view *cluster.View) []cluster.NodeID {
	return slices.DeleteFunc(s.ranked(view), func(node cluster.NodeID) bool {
		return node == s.holder || view.Peer(node).Site != view.Self().Site
	})
}

// ranked returns the holders that are alive, best first. That is the nearest, and in this site one that
// hears from the other sites itself, and so learns a hop sooner than the rest what is durable.
func (s *source) ranked(view *cluster.View) []cluster.NodeID {
	nodes := view.Nearest(s.holders)
	first := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool {
		peer := view.Peer(node)
		return !slices.Contains(s.prompt, node) || peer.Site != view.Self().Site || peer.Quiet || peer.Status.SlowDisk
	})
	return append(first, slices.DeleteFunc(nodes, func(node cluster.NodeID) bool { return slices.Contains(first, node) })...)
}

// firstToHear returns the voters at either end of a lane between two sites. For the adjudicator it adds that one, which
// they tell what is durable as soon as they could feed it, and whose machine is then spared a second copy of its own entries.
func firstToHear(epoch *cluster.Epoch, log *cluster.Log, self cluster.Process) (nodes []cluster.NodeID) {
	if log.Adjudicator() == self {
		nodes = append(nodes, self.Node)
	}
	for _, lane := range epoch.Quorum(log.Voters).Lanes() {
		if epoch.SiteOf(lane.From.Node) != epoch.SiteOf(lane.To.Node) {
			nodes = append(nodes, lane.From.Node, lane.To.Node)
		}
	}
	return nodes
}
