// Package control watches the cluster, and decides who does what. It is never on a transaction's path.
//
// Every node pings the others (peers.go), compares clocks (clocks.go), times its disk (disk.go), and
// posts what it makes of that as its view (view.go).
//
// Any change of a role is a new revision of the epoch. A member of the council sees the need (steward.go,
// standby.go), plans the next placement (plan.go, with voters.go, members.go, shares.go and gather.go),
// and has the council agree on it (council.go). If the adjudicators change, it first seals their logs
// (sealing.go, and package seal), and the revision begins a new epoch. The decision then spreads from node to node.
package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/transport"
)

// lookEvery is how often the view is made anew, and the epoch is reviewed.
const lookEvery = 50 * time.Millisecond

// complainEvery is how often an error that needs an operator is logged again.
const complainEvery = 10 * time.Second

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
	epochWatch
	chokeWatch
	// busyUntil is until when the cluster counts as busy.
	busyUntil time.Duration
	// home has the voters of a lone adjudicator's site.
	home       []cluster.Process
	beats      beats
	wishes     []wish
	finalizing finalizing
	provenance
	// boots are those of the processes that have run on this disk, this one included.
	boots []cluster.Boot
	// upgraded and writers are as in saved.
	upgraded bool
	writers  []cluster.Boot
	// found is what the node started with, and foundWriters what control's file then named.
	found        Files
	foundWriters []cluster.Boot
	// refused says that the cluster has gone on without the files that this node has.
	refused bool
	// rivalled says that it has been told of another history, which seems later than its own.
	rivalled bool
	// unsaved is as in commitlog.Unsaved.
	unsaved cluster.EpochNumber
	// fileless says that the node found no file of control's. forgotten is as in saved.
	fileless  bool
	forgotten cluster.Boot

	peers map[cluster.NodeID]*peer
	// wall is the wall clock at looked, which is when the view was last made.
	wall   clock.Timestamp
	looked time.Duration
	// ran is when the core last ran.
	ran                  time.Duration
	look, ping, complain actor.Every
	probe                probe

	// doubted is when some clock at another site last seemed too far from this one, or none was known.
	doubted time.Duration
	// guessesTime is as in cluster.Status. The time is then set anew whenever more clocks are heard.
	guessesTime bool
	// knowsTimeOfDay says that over a third of the wall clocks have been heard to agree.
	knowsTimeOfDay bool
	// fenced says what is wrong with the clock, if anything is.
	fenced string
	// suspectSince is since when the others' clocks have been against ours, and awaitingClocksSince
	// since when any clock at another site has been known.
	suspectSince, awaitingClocksSince time.Duration
	// inTouchSince is since when the node has been running, and hearing another site.
	inTouchSince time.Duration
	// joined says that it has caught up since then, and everJoined since it started.
	joined, everJoined bool
}

// Open reads control's state in dir. Begin must follow.
func Open(env actor.Env, board *cluster.Board, clocks clock.Source, fs vfs.FS, dir string, settings config.Cluster) (*Control, error) {
	now := env.Now()
	c := &Control{
		env: env, board: board, clocks: clocks, fs: fs, dir: dir, settings: settings,
		peers: map[cluster.NodeID]*peer{}, looked: now, ran: now, inTouchSince: now, awaitingClocksSince: now, suspectSince: now,
	}
	c.faltered, c.avoided = map[siteLink]time.Duration{}, map[cluster.Site]time.Duration{}
	found, err := c.load()
	if err != nil {
		return nil, err
	}
	if c.fileless = found == nil; c.fileless || found.epoch.Number == 0 {
		founding := foundingEpoch(settings)
		if found == nil {
			found = new(saved)
		}
		founding.Format = board.Formats.Oldest
		found.epoch = *founding
	}
	if err := board.Formats.CheckCluster(found.epoch.Format); err != nil {
		return nil, fmt.Errorf("%s cannot be used: %w", dir, err)
	}
	c.epoch, c.began, c.moved = &found.epoch, now, now
	c.council, c.upgraded, c.writers = c.takeSeat(found.council), found.upgraded, found.writers
	c.forgotten = found.forgotten
	return c, nil
}

// Begin posts the first view, unless the node's files do not belong together. The other cores are told of the epoch when they first run.
func (c *Control) Begin(files Files) error {
	c.boots = append(slices.Clip(files.LogBoots), c.board.Self.Boot)
	if err := c.trace(files); err != nil {
		return err
	}
	if err := c.beginFile(files); err != nil {
		return err
	}
	c.found, c.foundWriters = files, c.writers
	if c.writers = []cluster.Boot{c.board.Self.Boot}; files.Store != "" {
		c.writers = append(c.writers, files.StoreBoot)
	}
	c.publish(c.env.Now())
	c.tellCores()
	return nil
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

// announce adopts a revision that the council has decided, and tells everyone.
func (c *Control) announce(next *cluster.Epoch) {
	if !c.speaks(next) || !c.mayAdopt(next) {
		c.council = nil // It has nothing left to decide.
		return
	}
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

// isNews reports whether a revision is to replace this node's. The numbers of epochs and of revisions rise together, unless two
// sites' disks have forgotten some revisions, and one of the true disks comes back. The epoch that runs must then stand.
func (c *Control) isNews(next *cluster.Epoch) bool {
	switch higher := next.Revision > c.epoch.Revision; {
	case next.Generation != c.epoch.Generation, next.Number == c.epoch.Number:
		return higher
	case next.Number < c.epoch.Number:
		return false
	default:
		return higher || c.otherSitesAgree(func(s *cluster.Status) bool { return s.Epoch >= next.Number })
	}
}

// hear takes in a revision that another node has told of. One that comes from a twin of this node's epoch is never adopted. If both
// other sites are in that history, this node's files are what is left of the other, and only an operator discards those.
func (c *Control) hear(next *cluster.Epoch) {
	switch twin := next.Generation == c.epoch.Generation && next.HasTwin(c.epoch.Number, c.epoch.Founder); {
	case !twin && c.isNews(next):
		c.adopt(next)
	case twin && c.otherSitesAgree(func(s *cluster.Status) bool { return s.Epoch == next.Number && s.Founder == next.Founder }):
		c.env.Crash(frontier.ErrPastCut)
	}
}

// otherSitesAgree reports whether both other sites are within reach, and something holds of all their nodes that are.
func (c *Control) otherSitesAgree(holds func(*cluster.Status) bool) bool {
	view, sites := c.board.View.Load(), map[cluster.Site]bool{}
	for _, peer := range view.Peers {
		if peer.Alive && peer.Site != view.Self().Site {
			if !holds(peer.Status) {
				return false
			}
			sites[peer.Site] = true
		}
	}
	return len(sites) == 2
}

// adopt enters a decided revision. Any node may pass one on, since each has only one successor [R7].
func (c *Control) adopt(next *cluster.Epoch) {
	now, news := c.env.Now(), "the epoch is revised"
	var saved func()
	if next.Number > c.epoch.Number {
		saved = c.holdLogsBack(next)
		c.epochWatch, news = epochWatch{began: now, moved: now}, "a new epoch has begun"
	}
	c.reconsiderAbandoning(next)
	c.epoch, c.steward = next, steward{adopted: now}
	c.note(next.Owner(c.board.Self.Node))
	c.forgetStrangers()
	c.home = c.homeVoters()
	c.council = c.takeSeat(councilState{})
	var state councilState
	if c.council != nil {
		state = c.council.state
	}
	c.save(state, saved)
	var adjudicators []cluster.NodeID
	for _, leader := range leaders(next) {
		adjudicators = append(adjudicators, leader.Node)
	}
	c.env.Logger().Info(news, "epoch", next.Number, "revision", next.Revision, "reason", next.Reason, "adjudicators", adjudicators)
	c.publish(now)
	c.tellCores()
	c.early.Replay(c)
}

// Handle implements actor.Core.
func (c *Control) Handle(from cluster.Process, message any) {
	c.noticePause()
	if c.shuns(from, message) {
		return
	}
	// current reports whether a message is about this revision.
	current := func(revision cluster.Revision) bool {
		if revision > c.epoch.Revision {
			c.early.Hold(from, message)
		}
		return revision == c.epoch.Revision
	}
	switch m := message.(type) {
	case *ping:
		c.receivePing(from, m, true)
	case *relayedPing:
		c.receivePing(from, &m.ping, false)
	case *transport.Refused:
		c.peer(m.Node).refused = c.env.Now()
	case *announcement:
		if !c.foreign(from.Node, m.epoch.Cluster) && c.speaks(m.epoch) && c.mayAdopt(m.epoch) {
			c.hear(m.epoch)
		}
	case *councilMessage:
		if current(m.revision) {
			c.stepCouncil(from, m.message)
			c.look = actor.Every{}
		}
	case *inquiry:
		if current(m.revision) && c.council != nil && c.agreesTo(m) {
			c.env.Send(from.Node, actor.Control, &testimony{m.revision, from.Boot, m.without, c.council.state, c.forgotSeat()})
		}
	case *testimony:
		if current(m.revision) && m.to == c.board.Self.Boot && c.council != nil && slices.Equal(m.without, c.council.without) {
			c.council.testimonies[from.Node] = m
			c.look = actor.Every{}
		}
	case *commitlog.Sealed:
		if current(m.Revision) {
			c.takeReport(from, m)
		}
	case *beat:
		if len(c.home) > 0 && from == c.home[0] {
			c.beats.receive(from, c.env.Now())
		}
	case *suspicion:
		if current(m.revision) {
			c.weighSuspicion(from, c.env.Now())
		}
	case *Wish:
		c.takeWish(from, m)
	case *Finalize:
		c.takeFinalize(from, m)
	}
}

// noticePause keeps a time in which this core did not run from counting against anyone else.
func (c *Control) noticePause() {
	now := c.env.Now()
	if now > c.ran+starvedAfter {
		c.starvedUntil = now + starveMemory
	}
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
	nextBeat := c.tendBeats(now)
	if c.look.Due(now, lookEvery) {
		c.wishes = slices.DeleteFunc(c.wishes, func(w wish) bool { return now > w.until || w.granted(c.epoch) })
		c.probeDisk(now)
		view := c.publish(now)
		if c.ping.Due(now, pingEvery-lookEvery/4) {
			c.sendPings(view, now)
		}
		c.govern(view, now)
		c.complainOfLeftovers(view, now)
	}
	c.runCouncil(now)
	return min(c.look.Wait(now), nextBeat)
}
