package control

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// A node has caught up when its frontier is within caughtUp of the present, plus a round trip.
const caughtUp = time.Second

// publish posts a new view on the board.
func (c *Control) publish(now time.Duration) *cluster.View {
	passed := min(now-c.detector.looked, ownPause)
	c.clocks.tend(c.detector.peers, c.everJoined, now, passed)
	c.detector.looked = now
	inRevision := func(posted *atomic.Uint64) bool {
		return c.epoch.Revision > 0 && posted.Load() == uint64(c.epoch.Revision)
	}
	status := &cluster.Status{
		Cluster: c.identity.cluster, Epoch: c.epoch.Number, Revision: c.epoch.Revision, Founder: c.epoch.Founder, Links: c.detector.links(now),
		Generation: c.identity.generation(), Drawn: c.identity.drawn, Evidence: c.identity.evidence(),
		Sealed: inRevision(&c.board.Sealed), Settled: inRevision(&c.board.Settled),
		Fenced: c.clocks.fenced != "", SlowDisk: c.probe.slow, Draining: c.board.Draining.Load(), Closing: c.board.Closing.Load(),
		Stuck: c.board.Stuck.Load(), Blocked: c.board.Blocked.Load(), Shipping: c.board.Shipping.Load(),
		Secured: clock.Timestamp(c.board.Secured.Load()), EverSecured: clock.Timestamp(c.board.EverSecured.Load()),
		Starved: now < c.detector.starvedUntil, GuessesTime: c.clocks.guessesTime, SlowSync: c.probe.longest,
		Load: *c.board.Load.Load(), Store: *c.board.Store.Load(), Accuses: c.detector.accuses(now), Pins: *c.board.Pins.Load(),
		Contended: *c.board.Contended.Load(), Figures: *c.board.Figures.Load(), Space: *c.board.Space.Load(), DiskInDoubt: c.probe.inDoubt(now),
		Formats: c.board.Formats,
		Wants:   sharedSettings(c.settings),
		Room:    *c.board.Room.Load(),
		Warmth:  *c.board.Warmth.Load(),
	}
	status.Stalls, status.Hiccups = c.detector.ownStalls(now)
	status.Starvation, status.Plenty = c.detector.ownSupply(now)
	if inRevision(&c.board.HistoryWhole) {
		status.History = cluster.HistoryWhole
	} else if c.board.HistoryWhole.Load() == 0 {
		status.History = cluster.HistoryLacking
	}
	if s := c.council; s != nil {
		status.Seated, status.Ignores, status.Forgot = s.raft != nil, s.deaf, c.identity.forgotSeat()
	}
	view := &cluster.View{Epoch: c.epoch, Peers: c.detector.describe(c.clocks.wall, now)}
	view.Peers[0] = cluster.Peer{
		Process: c.board.Self, Site: c.epoch.SiteOf(c.board.Self.Node), Status: status,
		Alive: c.board.Clock.Now() != 0, Since: c.detector.inTouchSince,
	}
	for i := range view.Peers {
		p := &view.Peers[i]
		p.Twin = p.Alive && (c.twins[p.Node] == p.Boot || c.epoch.HasTwin(p.Status.Epoch, p.Status.Founder))
	}
	c.placement.findSluggish(view, passed, now)
	c.placement.findOutpaced(view, passed, now)
	c.placement.findCongested(view, now)
	c.placement.noteCommits(view, now)
	c.detector.beats.least = c.placement.leastSilence(now)
	view.Trouble, view.Detail = c.diagnose(view, now)
	view.HasServed, view.Loaded = c.everJoined, c.placement.isLoaded(now)
	if c.probe.slow {
		view.DiskSlowFor = now - c.probe.slowSince
	}
	status.Ready = c.joined && c.lag(view) == ""
	for _, peer := range view.Peers {
		if s := peer.Status; !peer.Alive || !s.Ready || s.Unwell() || peer.Sluggish {
			c.detector.peer(peer.Node).wellSince = now
		}
	}
	if last := c.board.View.Load(); last != nil && last.Trouble == view.Trouble {
		view.TroubleSince = last.TroubleSince
	} else {
		view.TroubleSince = now
		if view.Trouble == "" {
			c.env.Logger().Info("this node serves clients")
		} else if last != nil {
			c.env.Logger().Warn("this node does not serve clients", "trouble", view.Trouble, "detail", view.Detail)
		}
	}
	c.board.Cluster.Store(c.identity.cluster)
	c.board.View.Store(view)
	return view
}

// diagnose returns why this node cannot serve, if it cannot. It also notes when the node has lost
// touch, and when it has joined again.
func (c *Control) diagnose(view *cluster.View, now time.Duration) (cluster.Trouble, string) {
	self := view.Self()
	member := c.epoch.Member(self.Node)
	if member == nil {
		return cluster.CutOff, "it has been removed from the cluster"
	}
	if !slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Alive && p.Site != self.Site }) {
		c.detector.inTouchSince, c.joined = now, false
		if c.identity.refused {
			return cluster.CutOff, "an operator has abandoned or removed it or this disk, and its data folder must be emptied"
		}
		if c.identity.rivalled {
			return cluster.CutOff, "another node has a history that an operator began without this disk's"
		}
		if !self.Alive {
			return cluster.CatchingUp, "it has just started, and is cut off until it reaches another site"
		}
		return cluster.CutOff, "it reaches no other site"
	}
	if c.clocks.fenced != "" {
		return cluster.BadClock, c.clocks.fenced
	}
	if c.joined {
		return "", ""
	}
	// Clients take a node that serves as a sign that the cluster can stand another fault. So it waits
	// until its rows are on its disk again, and its site has its vote back.
	store := self.Status.Store
	votes := len(c.epoch.Logs) > 0 && slices.ContainsFunc(c.epoch.Logs[0].Voters, func(v cluster.Process) bool {
		return c.epoch.SiteOf(v.Node) == self.Site && view.Running(v)
	})
	switch lag, missing := c.lag(view), member.Stores.Without(store.Kept()).Len(); {
	case !votes:
		return cluster.CatchingUp, "it waits for an epoch in which its site votes"
	case !c.everJoined && now < c.clocks.doubted+vouchAfter && now < c.detector.inTouchSince+probation:
		return cluster.CatchingUp, "it has just started, and is comparing its time with the other sites'"
	case !c.everJoined && c.namesFormerSelf():
		return cluster.CatchingUp, "it waits for an epoch that does not count on what it had before it restarted"
	case lag != "" && !c.keepsUpWithSlowCommits(view):
		return cluster.CatchingUp, lag
	case !c.everJoined && (missing > 0 || store.Flushed < c.epoch.Checkpoint):
		return cluster.CatchingUp, fmt.Sprintf("it has %d of its %d buckets on disk", member.Stores.Len()-missing, member.Stores.Len())
	case !c.everJoined && !siteLacks(view).Empty():
		return cluster.CatchingUp, fmt.Sprintf("the other nodes of its site have yet to copy %d buckets", siteLacks(view).Len())
	case !c.everJoined && c.lostDisk && !c.board.HistoryFetched.Load() && SiteLacksHistory(view, self.Node) && anotherSiteLacksHistory(view):
		// To fetch history can take minutes, so it waits for that only while a single site has all of it.
		view.AwaitsHistory = true
		return cluster.CatchingUp, "it is fetching the history of changes, which another site lacks too"
	}
	c.joined, c.everJoined = true, true
	return "", ""
}

// siteLacks returns the buckets that are given to live nodes of this site, and are on none of their
// disks up to the checkpoint. They may have been this node's when it lost them.
func siteLacks(view *cluster.View) keys.Set {
	var given, held keys.Set
	for _, peer := range view.Peers {
		if member := view.Epoch.Member(peer.Node); member != nil && peer.Alive && peer.Site == view.Self().Site {
			given = given.Union(member.Stores)
			// A row that is bad everywhere keeps a damaged store from being replaced, and must not stop all else.
			if store := &peer.Status.Store; store.Flushed >= view.Epoch.Checkpoint {
				held = held.Union(store.Kept())
			}
		}
	}
	return given.Without(held)
}

// namesFormerSelf reports whether the epoch gives a role to an earlier process of this node, whose
// disk may have been lost with it.
func (c *Control) namesFormerSelf() bool {
	return c.epoch.Names(func(p cluster.Process) bool { return p.Node == c.board.Self.Node && p != c.board.Self })
}

// lag says how far the frontier is behind, or "" if it is close.
func (c *Control) lag(view *cluster.View) string {
	store, allowed := view.Self().Status.Store, caughtUp
	for _, leader := range leaders(c.epoch) {
		allowed = max(allowed, caughtUp+view.Peer(leader.Node).RTT)
	}
	switch lag := c.board.Clock.Now().Sub(store.Frontier); {
	case store.Frontier == 0:
		return "it has no snapshot yet"
	case lag > allowed:
		return fmt.Sprintf("its newest snapshot is %v old", lag.Round(time.Millisecond))
	}
	return ""
}

// keepsUpWithSlowCommits reports whether the frontier is behind only because commits take seconds. No node could
// come closer to the present then, and those that have restarted would never serve.
func (c *Control) keepsUpWithSlowCommits(view *cluster.View) bool {
	frontier := view.Self().Status.Store.Frontier
	recent := frontier > c.epoch.Start && c.board.Clock.Now().Sub(frontier) < stallLimit
	return recent && c.commitsAreSlow(view) && c.highestFrontier(view).Sub(frontier) < caughtUp
}
