// Package pacer sizes the windows that bound the bytes under way between sites.
//
// A window grows while its parts commit as promptly as the promptest did, and shrinks when they are late or a site falls behind.
// Slow syncs make them late too, and a smaller window would not mend that. So the time that the voters say their syncs take is allowed for.
package pacer

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

const (
	maxWindow = 12 << 20
	// unmeasured is longer than any client waits for a commit.
	unmeasured = 9 * time.Second
	// MaxQueueing is how much longer than the promptest a part may take before it is late.
	MaxQueueing = 50 * time.Millisecond
	// A window of over heavyWindow may itself be what slows the syncs, and so gets no such allowance. Any commit may send that much whole.
	heavyWindow = 1 << 20
	// A site is behind if its last known frontier trails this node's by maxSiteLag. In health that news is a ping and a round trip old.
	maxSiteLag = 600 * time.Millisecond
	// A window that has not been used for windowLife begins anew.
	windowLife = 5 * time.Second
)

// Window is sized by how promptly what is in it commits.
type Window struct {
	// Size is the window, and Bytes what is in it. cautious says that it has had to shrink, and so no longer doubles.
	Size, Bytes int
	cautious    bool
	// promptest is the least time that a part has taken in an epoch. One last committed at Advanced.
	promptest, Advanced time.Duration
	round               round
	epoch               cluster.EpochNumber
	// Syncing is how much of a part's time slow syncs may account for.
	Syncing time.Duration
	// Congested says that some link was full at the last Review. Commits need only two sites, so their promptness does not show that of the third.
	Congested bool
}

// Renew has the window begin anew with some size, if what it has learnt is out of date.
func (w *Window) Renew(size int, epoch cluster.EpochNumber, now time.Duration) {
	if w.Bytes == 0 && now > w.Advanced+windowLife || w.epoch != epoch {
		w.Size, w.cautious, w.promptest, w.epoch = size, false, unmeasured, epoch
	}
}

// Review is Renew for a window of commits that clients wait for one by one. It keeps a least size, or a quarter of that while a link is full.
func (w *Window) Review(least int, epoch cluster.EpochNumber, view *cluster.View, now time.Duration) {
	if w.Congested = anyLinkIsFull(view); w.Congested {
		least /= 4
	}
	w.Renew(least, epoch, now)
	w.Size, w.Syncing = max(w.Size, least), SyncDelay(view)
	w.cautious = w.cautious || w.Size >= heavyWindow/2 // All nodes that double so much at once overflow a router's queue.
}

// Halve follows a part that is very late, or has been given up on.
func (w *Window) Halve() { w.Size, w.cautious = w.Size/2, true }

// NoteWaiting takes how many have found no room. A window grows only while some do.
func (w *Window) NoteWaiting(count int) { w.round.full = w.round.full || count > 0 }

// HasRoom reports whether a part may enter. One may always be under way.
func (w *Window) HasRoom(size int) bool { return w.Bytes == 0 || w.Bytes+size <= w.Size }

// round sums up the parts that have committed since the window last changed. full says that others have had to wait for it.
type round struct {
	began, took time.Duration
	count       int
	full        bool
}

// Adapt follows the commit of a part. The window changes once in a round, which ends with the first part that was sent in it.
// It goes by the round's mean, since one slow sync says nothing of queues.
func (w *Window) Adapt(size int, submitted time.Duration, siteIsBehind bool, now time.Duration) {
	took, r := now-submitted, &w.round
	w.promptest, w.Advanced = min(w.promptest, took), now
	if r.took, r.count = r.took+took, r.count+1; submitted < r.began {
		return
	}
	queueing := r.took/time.Duration(r.count) - w.promptest
	if w.Size <= heavyWindow {
		queueing = max(queueing-w.Syncing, 0)
	}
	switch late := siteIsBehind || queueing > MaxQueueing; {
	case late && w.Size <= size:
		w.promptest += queueing / 8 // It was alone, so it is mostly the commits that have become slower.
	case late && queueing > 3*MaxQueueing:
		w.Halve()
	case late:
		w.Size, w.cautious = w.Size*7/8, true
	case !r.full:
	case w.cautious:
		w.Size = min(w.Size+w.Size/8+size/2, maxWindow)
	default:
		w.Size = min(2*w.Size, maxWindow)
	}
	*r = round{began: now}
}

// SyncDelay returns how long slow disks may hold up a commit, which waits for the sync that is under way and then for its own.
func SyncDelay(view *cluster.View) (delay time.Duration) {
	for i := range view.Epoch.Logs {
		for _, voter := range view.Epoch.Logs[i].Voters {
			if peer := view.Peer(voter.Node); peer.Alive {
				delay = max(delay, 2*peer.Status.SlowSync)
			}
		}
	}
	return delay
}

func anyLinkIsFull(view *cluster.View) bool {
	for i := range view.Peers {
		if p := &view.Peers[i]; p.Alive && p.Status != nil && slices.ContainsFunc(p.Status.Links, func(l cluster.Link) bool { return l.Full || l.Narrow && l.Hauling }) {
			return true
		}
	}
	return false
}

// SiteIsBehind reports whether some site serves, and none of its nodes that do is near a frontier.
func SiteIsBehind(view *cluster.View, frontier clock.Timestamp) bool {
	for i := range view.Peers {
		if p := &view.Peers[i]; p.Alive && !p.Quiet && p.Status.Ready && !siteIsNear(view, p, frontier) {
			return true
		}
	}
	return false
}

func siteIsNear(view *cluster.View, of *cluster.Peer, frontier clock.Timestamp) bool {
	near := func(p *cluster.Peer) bool {
		return p.Site == of.Site && frontier.Sub(p.Status.Store.Frontier) < maxSiteLag
	}
	for i := 0; i < len(view.Peers) && !near(of); i++ {
		if near(&view.Peers[i]) {
			return true
		}
	}
	return near(of)
}
