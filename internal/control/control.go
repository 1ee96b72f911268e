// Package control watches the cluster, and decides who does what. It is never on a transaction's path.
//
// Any change of a role is a new epoch. A member of the council seals the logs (seal.go), plans the
// next placement (plan.go), and has the council agree on both (council.go). The decision then
// spreads from node to node.
package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/commitlog"
	"tidewater/internal/config"
	"tidewater/internal/keys"
	"tidewater/internal/transport"
)

const (
	lookEvery = 50 * time.Millisecond
	// A node has caught up when its frontier is within this of the present, plus a round trip.
	caughtUp = time.Second
)

// Control is the core.
type Control struct {
	env      actor.Env
	board    *cluster.Board
	clocks   clock.Source
	fs       vfs.FS
	dir      string
	settings config.Cluster

	epoch   *cluster.Epoch
	early   actor.Early
	council *council
	steward
	wishes []wish

	peers map[cluster.NodeID]*peer
	// wall is the wall clock at looked, which is when the view was last made.
	wall   clock.Timestamp
	looked time.Duration
	// ran is when the core last ran.
	ran                  time.Duration
	look, ping, complain actor.Every
	probe                probe

	// doubted says that some clock at another site seems too far from this one.
	doubted bool
	// fenced says what is wrong with the clock, if anything is.
	fenced string
	// suspectSince is since when the others' clocks have been against ours, and awaitingClocksSince
	// since when it has been able to compare them at all.
	suspectSince, awaitingClocksSince time.Duration
	// inTouchSince is since when the node has been running, and hearing another site.
	inTouchSince time.Duration
	// joined says that it has caught up since then, and everJoined since it started.
	joined, everJoined bool
}

// Open reads control's state in dir, and posts the first view. The other cores are told of the
// epoch when this one first runs.
func Open(env actor.Env, board *cluster.Board, clocks clock.Source, fs vfs.FS, dir string, settings config.Cluster) (*Control, error) {
	now := env.Now()
	c := &Control{
		env: env, board: board, clocks: clocks, fs: fs, dir: dir, settings: settings,
		peers: map[cluster.NodeID]*peer{}, looked: now, ran: now, inTouchSince: now, awaitingClocksSince: now, suspectSince: now,
	}
	found, err := c.load()
	if err != nil {
		return nil, err
	}
	if found == nil || found.epoch.Number == 0 {
		founding := foundingEpoch(settings)
		if found == nil {
			found = new(saved)
		}
		found.epoch = *founding
	}
	c.epoch, c.began = &found.epoch, now
	c.council = c.takeSeat(found.council)
	c.publish(now)
	c.tellCores()
	return c, nil
}

// foundingEpoch returns epoch 0. No process is named in its council, so all of it must agree.
func foundingEpoch(settings config.Cluster) *cluster.Epoch {
	epoch := new(cluster.Epoch)
	for _, n := range settings.Nodes {
		if !slices.Contains(epoch.Sites(), cluster.Site(n.Site)) {
			epoch.Council = append(epoch.Council, cluster.Process{Node: cluster.NodeID(n.Name)})
		}
		epoch.Members = append(epoch.Members, cluster.Member{
			ID: cluster.NodeID(n.Name), Site: cluster.Site(n.Site), Peer: n.Peer, SQL: n.SQL, HTTP: n.HTTP,
		})
	}
	return epoch
}

func (c *Control) tellCores() {
	for part := actor.Control + 1; part < actor.Parts && c.epoch.Number > 0; part++ {
		c.env.Post(part, c.epoch)
	}
}

// announce adopts an epoch that the council has decided, and tells everyone.
func (c *Control) announce(next *cluster.Epoch) {
	former := c.epoch.Members
	c.adopt(next)
	var told []cluster.NodeID
	for _, member := range slices.Concat(next.Members, former) {
		if member.ID != c.board.Self.Node && !slices.Contains(told, member.ID) {
			told = append(told, member.ID)
			c.env.Send(member.ID, actor.Control, &announcement{next})
		}
	}
}

func (c *Control) adopt(next *cluster.Epoch) {
	now := c.env.Now()
	c.epoch, c.steward = next, steward{began: now, moved: now}
	c.council = c.takeSeat(councilState{})
	var state councilState
	if c.council != nil {
		state = c.council.state
	}
	c.save(state, nil)
	var adjudicators []cluster.NodeID
	for i := range next.Logs {
		adjudicators = append(adjudicators, next.Logs[i].Adjudicator().Node)
	}
	c.env.Logger().Info("a new epoch has begun", "epoch", next.Number, "reason", next.Reason, "adjudicators", adjudicators)
	c.publish(now)
	c.tellCores()
	c.early.Replay(c)
}

// Handle implements actor.Core.
func (c *Control) Handle(from cluster.Process, message any) {
	c.noticePause()
	// current reports whether a message is about this epoch.
	current := func(number cluster.EpochNumber) bool {
		if number > c.epoch.Number {
			c.early.Hold(from, message)
		}
		return number == c.epoch.Number
	}
	switch m := message.(type) {
	case *ping:
		c.receivePing(from, m, true)
	case *relayedPing:
		c.receivePing(from, &m.ping, false)
	case *transport.Refused:
		c.peer(m.Node).refused = c.env.Now()
	case *announcement:
		if m.epoch.Number > c.epoch.Number && !c.foreign(from.Node, m.epoch.Cluster) {
			c.adopt(m.epoch)
		}
	case *councilMessage:
		if current(m.epoch) {
			c.stepCouncil(from, m.message)
			c.look = actor.Every{}
		}
	case *inquiry:
		if current(m.epoch) && c.council != nil {
			c.env.Send(from.Node, actor.Control, &testimony{m.epoch, from.Boot, c.council.state})
		}
	case *testimony:
		if current(m.epoch) && m.to == c.board.Self.Boot && c.council != nil {
			c.council.testimonies[from.Node] = m.state
			c.look = actor.Every{}
		}
	case *commitlog.Sealed:
		if current(m.Name.Epoch) && c.sealing != nil {
			c.sealing.add(from, m)
			c.look = actor.Every{}
		}
	case *Wish:
		c.takeWish(from, m)
	}
}

// takeWish keeps a wish for a while, in place of any other about that node. One that was made here
// is passed on to all, since any of them may be in a council before it is granted.
func (c *Control) takeWish(from cluster.Process, m *Wish) {
	c.wishes = slices.DeleteFunc(c.wishes, func(w wish) bool { return w.Member.ID == m.Member.ID })
	c.wishes = append(c.wishes, wish{*m, c.env.Now() + wishLife})
	for i := 0; from == c.board.Self && i < len(c.epoch.Members); i++ {
		if id := c.epoch.Members[i].ID; id != from.Node {
			c.env.Send(id, actor.Control, m)
		}
	}
}

func (c *Control) noticePause() {
	now := c.env.Now()
	if gap := now - c.ran; gap > ownPause {
		c.excuse(gap)
		c.suspectSince, c.moved = now, now
		if gap > deadAfter-2*pingEvery {
			c.inTouchSince = now
		}
	}
	c.ran = now
}

// Flush implements actor.Core.
func (c *Control) Flush() time.Duration {
	c.noticePause()
	now := c.env.Now()
	if c.look.Due(now, lookEvery) {
		c.wishes = slices.DeleteFunc(c.wishes, func(w wish) bool { return now > w.until || w.granted(c.epoch) })
		c.probeDisk(now)
		view := c.publish(now)
		if c.ping.Due(now, pingEvery-lookEvery/4) {
			c.sendPings(view, now)
		}
		c.govern(view, now)
	}
	c.runCouncil(now)
	return c.look.Wait(now)
}

// publish posts a new view on the board.
func (c *Control) publish(now time.Duration) *cluster.View {
	c.wall = c.clocks.Wall().Add(now - c.env.Now())
	c.tendClock(now, min(now-c.looked, ownPause))
	c.looked = now
	status := &cluster.Status{
		Cluster: c.epoch.Cluster, Epoch: c.epoch.Number, Links: c.links(now),
		Sealed: c.epoch.Number > 0 && c.board.Sealed.Load() == uint64(c.epoch.Number), Seated: c.council != nil && c.council.raft != nil,
		Fenced: c.fenced != "", SlowDisk: c.probe.slow, Draining: c.board.Draining.Load(), Closing: c.board.Closing.Load(),
		Admit: uint16(c.board.Admit.Load()), Queue: time.Duration(c.board.Queue.Load()), Store: *c.board.Store.Load(), Pins: *c.board.Pins.Load(),
		Contended: *c.board.Contended.Load(), Figures: *c.board.Figures.Load(),
	}
	view := &cluster.View{Epoch: c.epoch, Peers: c.describe(now)}
	view.Peers[0] = cluster.Peer{
		Process: c.board.Self, Site: c.epoch.SiteOf(c.board.Self.Node), Status: status,
		Alive: c.board.Clock.Now() != 0, Since: c.inTouchSince,
	}
	view.Trouble, view.Detail = c.diagnose(view, now)
	view.HasServed = c.everJoined
	status.Ready = c.joined && c.lag(view) == ""
	for _, peer := range view.Peers {
		if s := peer.Status; !peer.Alive || !s.Ready || s.Fenced || s.SlowDisk {
			c.peer(peer.Node).wellSince = now
		}
	}
	if last := c.board.View.Load(); last != nil && last.Trouble == view.Trouble {
		view.TroubleSince = last.TroubleSince
	} else if view.TroubleSince = now; view.Trouble == "" {
		c.env.Logger().Info("this node serves clients")
	} else if last != nil {
		c.env.Logger().Warn("this node does not serve clients", "trouble", view.Trouble, "detail", view.Detail)
	}
	c.board.View.Store(view)
	return view
}

// diagnose returns why this node cannot serve, if it cannot.
func (c *Control) diagnose(view *cluster.View, now time.Duration) (cluster.Trouble, string) {
	self := view.Self()
	member := c.epoch.Member(self.Node)
	if member == nil {
		return cluster.CutOff, "it has been removed from the cluster"
	}
	if !slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Alive && p.Site != self.Site }) {
		c.inTouchSince, c.joined = now, false
		if !self.Alive {
			return cluster.CatchingUp, "it has just started, and is cut off until it reaches another site"
		}
		return cluster.CutOff, "it reaches no other site"
	}
	if c.fenced != "" {
		return cluster.BadClock, c.fenced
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
	switch lag, missing := c.lag(view), member.Stores.Without(store.Durable).Len(); {
	case !votes:
		return cluster.CatchingUp, "it waits for an epoch in which its site votes"
	case !c.everJoined && c.doubted && now < c.inTouchSince+probation:
		return cluster.CatchingUp, "it has just started, and is comparing its time with the other sites'"
	case !c.everJoined && c.namesFormerSelf():
		return cluster.CatchingUp, "it waits for an epoch that does not count on what it had before it restarted"
	case lag != "":
		return cluster.CatchingUp, lag
	case !c.everJoined && (missing > 0 || store.Flushed < c.epoch.Start):
		return cluster.CatchingUp, fmt.Sprintf("it has %d of its %d buckets on disk", member.Stores.Len()-missing, member.Stores.Len())
	case !c.everJoined && !siteLacks(view).Empty():
		return cluster.CatchingUp, fmt.Sprintf("the other nodes of its site have yet to copy %d buckets", siteLacks(view).Len())
	}
	c.joined, c.everJoined = true, true
	return "", ""
}

// siteLacks returns the buckets that are given to live nodes of this site, and are on none of their
// disks. They may have been this node's when it lost them.
func siteLacks(view *cluster.View) keys.Set {
	var given, held keys.Set
	for _, peer := range view.Peers {
		if member := view.Epoch.Member(peer.Node); member != nil && peer.Alive && peer.Site == view.Self().Site {
			given, held = given.Union(member.Stores), held.Union(peer.Status.Store.Durable)
		}
	}
	return given.Without(held)
}

// namesFormerSelf reports whether the epoch gives a role to an earlier process of this node, whose
// disk may have been lost with it.
func (c *Control) namesFormerSelf() bool {
	former := func(p cluster.Process) bool { return p.Node == c.board.Self.Node && p != c.board.Self }
	return slices.ContainsFunc(c.epoch.Council, former) ||
		slices.ContainsFunc(c.epoch.Logs, func(l cluster.Log) bool { return slices.ContainsFunc(l.Voters, former) })
}

// lag says how far the frontier is behind, or "" if it is close.
func (c *Control) lag(view *cluster.View) string {
	store, allowed := view.Self().Status.Store, caughtUp
	if len(c.epoch.Logs) > 0 {
		allowed += view.Peer(c.epoch.Logs[0].Adjudicator().Node).RTT
	}
	switch lag := c.board.Clock.Now().Sub(store.Frontier); {
	case store.Frontier == 0:
		return "it has no snapshot yet"
	case lag > allowed:
		return fmt.Sprintf("its newest snapshot is %v old", lag.Round(time.Millisecond))
	}
	return ""
}
