package frontier

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

const (
	// rebuildAfter is how long a store looks for the log that it needs before it gives up its rows.
	rebuildAfter = time.Second
	// A store that takes over a bucket must be this close behind before the old one lets go.
	closeBehind = 2 * time.Second
	// A store that began empty replays at most longestReplay of the logs. A copy takes as long as the rows are many, however old the cluster is.
	longestReplay = 40 * time.Second
)

// repair makes the store hold what the epoch gives it, and rebuilds it if the logs cannot.
func (f *Follower) repair(view *cluster.View, now time.Duration) {
	if !f.store.Steady() {
		return
	}
	stranded := f.sources == nil || slices.ContainsFunc(f.sources, func(s *source) bool {
		return s.lackingSince != 0 && now > s.lackingSince+rebuildAfter
	})
	if stranded {
		f.rebuild(view, "the logs no longer reach back to it")
	} else if f.copyIsQuicker(view) {
		f.rebuild(view, "it began empty, and the logs are long")
	}
	if wanted := f.wanted(view); wanted != f.store.Held() {
		f.store.Hold(wanted)
		// What has arrived above the frontier was filtered for the old buckets.
		f.dropSources()
		f.follow()
	}
}

// copyIsQuicker reports whether the store is replaying a long history from its start, and has nothing that others count on.
func (f *Follower) copyIsQuicker(view *cluster.View) bool {
	reached := max(f.store.Frontier(), f.following.Start)
	return f.fromTheStart && !view.HasServed && reached != 0 && view.Secured().Sub(reached) > longestReplay
}

// flushForPredecessors has the store flushed if another of its site keeps buckets only until it is.
func (f *Follower) flushForPredecessors(view *cluster.View) {
	self, own := f.latest.Member(f.board.Self.Node), f.store.Status()
	for i := 0; self != nil && i < len(f.latest.Members); i++ {
		member := &f.latest.Members[i]
		theirs := &view.Peer(member.ID).Status.Store
		awaited := theirs.Kept().Without(member.Stores).Intersect(self.Stores).Intersect(own.Durable)
		if member.Site == self.Site && !awaited.Empty() && max(own.Flushed, f.flushedAt) < theirs.Flushed && theirs.Flushed <= own.Frontier {
			f.flushedAt = own.Frontier
			f.store.FlushSoon()
		}
	}
}

// redundant reports whether two sites have on disk all that this node has, without counting it.
func redundant(view *cluster.View) bool {
	own, others := view.Self().Status.Store, cluster.View{Peers: view.Peers[1:]}
	return own.Kept().Empty() || others.Flushed() >= own.Flushed
}

// superseded reports whether two sites have flushed further than this node. If not, the logs may have been
// trimmed because it had the rows, and it is one of their two copies. Of two that are level, neither may go.
func superseded(view *cluster.View) bool {
	own := &view.Self().Status.Store
	return own.Kept().Empty() || own.Flushed == 0 || own.Flushed < view.EverSecured()
}

// wanted returns the buckets that are given to this node, and those that it has and that their new
// holder in this site does not yet have on disk as far as this node has. The logs may have been trimmed on the
// strength of this node's flush, and an earlier one could then never be brought up to date.
func (f *Follower) wanted(view *cluster.View) keys.Set {
	self := f.latest.Member(f.board.Self.Node)
	if self == nil {
		return f.store.Held()
	}
	status := f.store.Status()
	kept := status.Complete.Union(status.Salvage)
	for i := range f.latest.Members {
		member := &f.latest.Members[i]
		if peer := view.Peer(member.ID); member.Site == self.Site && member != self && peer.Alive &&
			status.Frontier.Sub(peer.Status.Store.Frontier) < closeBehind {
			kept = kept.Without(member.Stores.Intersect(peer.Status.Store.DurableThrough(status.Flushed)))
		}
	}
	if self.Stores.Empty() && !self.Leaving && status.Flushed != 0 {
		return kept.Union(status.Complete) // It was away beyond repair_after, and gets these rows back once it has caught up.
	}
	return self.Stores.Union(kept)
}

// rebuild discards the store and moves the frontier up to that of the others, if they have all that
// it discards, newer. If not, the missing log may yet come back, and the store waits.
func (f *Follower) rebuild(view *cluster.View, why string) {
	var at clock.Timestamp
	for _, peer := range view.Peers[1:] {
		if peer.Alive {
			at = max(at, peer.Status.Store.Frontier)
		}
	}
	var replaceable keys.Set
	for _, peer := range view.Peers[1:] {
		if store := peer.Status.Store; peer.Alive && store.Frontier > f.store.Frontier() && at.Sub(store.Frontier) < closeBehind {
			replaceable = replaceable.Union(store.Complete)
			if f.store.Frontier() == 0 {
				replaceable = replaceable.Union(store.Salvage) // An empty store has nothing to lose.
			}
		}
	}
	// A peer's frontier may be in an epoch that this node has yet to hear of.
	ahead := slices.ContainsFunc(view.Peers, func(peer cluster.Peer) bool { return peer.Status.Epoch > f.latest.Number })
	if _, known := f.latest.After(at); replaceable != keys.All || ahead || !known {
		return
	}
	f.env.Logger().Warn("rebuilding the store from other nodes, since "+why,
		"behind", at.Sub(f.store.Frontier()).Round(time.Millisecond))
	f.store.Restart(at)
	f.fromTheStart = false
	f.copier.Flush() // Copies under way may be as of a timestamp below at, so they must begin again.
	f.written.noteAll(at)
	f.dropSources()
	f.env.Post(actor.Gateway, &Advance{Frontier: at, Skipped: true})
	f.follow()
}
