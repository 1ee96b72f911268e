// Package control watches the cluster, and decides who does what. It is never on a transaction's path.
//
// Each job has a type of its own. Control passes messages and time to them, and posts what they find as the node's view (view.go).
//
//	failureDetector  who is alive, and by which way (detector.go, partner.go, standby.go)
//	clockKeeper      the cluster's time, and whether this node's clock is wrong (clocks.go)
//	diskIdentity     which cluster and which history this node's files are of (identity.go)
//	diskProbe        whether its disk is slow (probe.go)
//	placement        what the next plan goes by (placement.go); a planner makes that plan (plan.go)
//	council          this node's seat in the Raft group (council.go), and its recovery after a restart (recovery.go)
//
// Any change of a role is a new revision of the epoch. A member of the council sees the need (proposer.go), plans the next
// placement, and has the council agree on it. If the adjudicators change, it first seals their logs (sealing.go, and
// package seal), and the revision begins a new epoch. The decision then spreads from node to node.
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

// tellSilentEvery is seldom, since a revision can be large, and most members that are silent are down.
const tellSilentEvery = 10 * time.Second

// common is what all of Control's parts share. Only Control changes the epoch.
type common struct {
	env      actor.Env
	board    *cluster.Board
	fs       vfs.FS
	dir      string
	settings config.Cluster
	epoch    *cluster.Epoch
	complain actor.Every
}

// Control is the core.
type Control struct {
	*common
	detector  *failureDetector
	clocks    *clockKeeper
	identity  *diskIdentity
	probe     *diskProbe
	placement *placement
	// council is nil unless the node has a seat in this revision's.
	council  *council
	proposer proposer

	early actor.Early
	look  actor.Every
	saves saveQueue
	// coldStart is when the node last saw that the whole cluster had restarted, or 0.
	coldStart time.Duration
	// unsaved is as in commitlog.Unsaved.
	unsaved cluster.EpochNumber
	// joined says that the node has caught up since it was last out of touch, and everJoined since it started.
	joined, everJoined bool
	// lostDisk says that the process has started on an empty disk, or on one that a revision shows to be old.
	lostDisk bool
	// twins has the processes that are as in cluster.Peer.
	twins map[cluster.NodeID]cluster.Boot
}

func newControl(shared *common, source clock.Source) *Control {
	now := shared.env.Now()
	detector := &failureDetector{common: shared, peers: map[cluster.NodeID]*peer{}, looked: now, ran: now, inTouchSince: now}
	c := &Control{
		common: shared, detector: detector, identity: &diskIdentity{common: shared}, probe: &diskProbe{common: shared},
		clocks:    &clockKeeper{common: shared, source: source, awaitingClocksSince: now, suspectSince: now},
		placement: newPlacement(shared, detector, now), twins: map[cluster.NodeID]cluster.Boot{},
	}
	c.probe.noticePause = c.noticePause
	return c
}

// Open reads control's state in dir. Begin must follow.
func Open(env actor.Env, board *cluster.Board, clocks clock.Source, fs vfs.FS, dir string, settings config.Cluster) (*Control, error) {
	c := newControl(&common{env: env, board: board, fs: fs, dir: dir, settings: settings}, clocks)
	found, err := c.load()
	if err != nil {
		return nil, err
	}
	if c.identity.fileless = found == nil; c.identity.fileless || found.epoch.Number == 0 {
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
	c.epoch = &found.epoch
	c.placement.lastJoined, c.placement.lastDrained = c.epoch.Revision, c.epoch.Revision
	c.council, c.identity.upgraded, c.identity.writers = c.takeSeat(found.council), found.upgraded, found.writers
	c.identity.forgotten = found.forgotten
	return c, nil
}

// Begin posts the first view, unless the node's files do not belong together. The other cores are told of the epoch when they first run.
func (c *Control) Begin(files Files) error {
	c.identity.boots = append(slices.Clip(files.LogBoots), c.board.Self.Boot)
	if err := c.identity.trace(files); err != nil {
		return err
	}
	if err := c.beginFile(files); err != nil {
		return err
	}
	c.identity.found, c.identity.foundWriters = files, c.identity.writers
	if c.identity.writers = []cluster.Boot{c.board.Self.Boot}; files.Store != "" {
		c.identity.writers = append(c.identity.writers, files.StoreBoot)
	}
	c.lostDisk = c.identity.isBlank()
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
	if !c.speaks(next) || !c.identity.mayAdopt(next) {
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

// hear takes in a revision that another node has told of. One that comes from a twin of this node's epoch is never adopted. If both other
// sites are in that history, and it has run later, this node's files are what is left of the other, and only an operator discards those.
func (c *Control) hear(from cluster.Process, next *cluster.Epoch) {
	twin := c.isOfTwin(next)
	if twin {
		c.twins[from.Node] = from.Boot
	} else {
		delete(c.twins, from.Node)
	}
	switch {
	case !twin && c.isNews(next) && cutsBelowCheckpoint(next, c.epoch):
		c.env.Crash(frontier.ErrPastCut)
	case !twin && c.isNews(next):
		c.adopt(next)
	case twin && c.isOutrun() && c.otherSitesAgree(func(s *cluster.Status) bool { return s.Epoch == next.Number && s.Founder == next.Founder }):
		c.env.Crash(frontier.ErrPastCut)
	}
}

// isOfTwin reports whether a revision does not come from this node's epoch, although no operator has left that.
func (c *Control) isOfTwin(next *cluster.Epoch) bool {
	if next.Generation != c.epoch.Generation {
		return false
	}
	if len(next.Past) == 0 || next.Past[0].Number <= c.epoch.Number {
		return next.HasTwin(c.epoch.Number, c.epoch.Founder)
	}
	// It has forgotten the epoch. But no successor of that starts below what was durable in it.
	durable := c.epoch.Checkpoint
	if frontier := c.board.Store.Load().Frontier; c.epoch.Number > 0 && c.board.StoreEpoch.Load() == uint64(c.epoch.Number) {
		durable = max(durable, frontier)
	}
	return next.Past[0].Start < durable
}

// isOutrun reports whether a store in another site has got as far as this node's.
func (c *Control) isOutrun() bool {
	view := c.board.View.Load()
	return slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool {
		return p.Alive && p.Site != view.Self().Site && p.Status.Store.Frontier >= view.Self().Status.Store.Frontier
	})
}

// cutsBelowCheckpoint reports whether a revision makes void what an earlier one names as durable, without an operator's word.
// That takes old or empty disks in two sites. The earlier revision may then be the last sign of the lost commits.
func cutsBelowCheckpoint(next, earlier *cluster.Epoch) bool {
	if earlier.Checkpoint == 0 || next.Generation != earlier.Generation {
		return false
	}
	epoch, known := next.After(earlier.Checkpoint - 1)
	return known && epoch.Number > earlier.Number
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
		c.placement.epochWatch, news = epochWatch{began: now, moved: now}, "a new epoch has begun"
	} else {
		c.placement.noteStandby(c.epoch.Standby, next.Standby, now)
	}
	c.placement.reconsiderAbandoning(next)
	c.placement.dropOvertakenChanges(next)
	emptied := c.epoch.Number == 0 && next.Revision > 1
	c.epoch, c.proposer, c.detector.confirmed = next, proposer{adopted: now}, false
	c.lostDisk = c.lostDisk || emptied || c.identity.isBlank()
	c.identity.note(next.Owner(c.board.Self.Node))
	c.forgetStrangers()
	c.detector.home = c.detector.homeVoters()
	c.detector.listenForBeats(now) // The silence of one adjudicator must not count against the next.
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
	if c.excludes(from, message) {
		return
	}
	// current reports whether a message is about this revision.
	current := func(revision cluster.Revision) bool {
		if peer := c.board.View.Load().Peer(from.Node); peer.Twin && peer.Process == from {
			return false // It means another by that number.
		}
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
		c.detector.hearRefusal(m.Node, c.env.Now())
	case *announcement:
		if !c.identity.foreign(from.Node, m.epoch.Cluster) && c.speaks(m.epoch) && c.identity.mayAdopt(m.epoch) {
			c.hear(from, m.epoch)
		}
	case *councilMessage:
		if current(m.revision) {
			c.stepCouncil(from, m.message)
			c.look = actor.Every{}
		}
	case *recoveryRequest:
		if current(m.revision) && c.council != nil && c.council.agreesTo(m, c.placement.abandoning()) {
			c.env.Send(from.Node, actor.Control, &recoveryReply{m.revision, from.Boot, m.without, c.council.state, c.identity.forgotSeat()})
		}
	case *recoveryReply:
		if current(m.revision) && m.to == c.board.Self.Boot && c.council != nil && slices.Equal(m.without, c.council.without) {
			c.council.replies[from.Node] = m
			c.look = actor.Every{}
		}
	case *commitlog.Sealed:
		if current(m.Revision) {
			c.takeReport(from, m)
		}
	case *beat:
		c.detector.hearBeat(from, c.env.Now())
	case *suspicion:
		if current(m.revision) {
			c.weighSuspicion(from, c.env.Now())
		}
	case *MembershipChange:
		c.placement.takeChange(from, m)
	case *Finalize:
		c.placement.takeFinalize(from, m)
	case *SiteChange:
		c.placement.takeSiteChange(from, m)
	}
}

// noticePause keeps a time in which this core did not run from counting against anyone else, or against the disk.
func (c *Control) noticePause() {
	now := c.env.Now()
	if gap := now - c.detector.ran; gap > stallGap {
		c.probe.excuse(gap-wakeEvery, now)
	}
	if c.detector.noticePause(now) {
		c.clocks.suspectSince, c.placement.moved = now, now
	}
}

// Flush implements actor.Core.
func (c *Control) Flush() time.Duration {
	c.noticePause()
	now := c.env.Now()
	nextBeat := c.tendBeats(now)
	if c.look.Due(now, lookEvery) {
		c.placement.dropSettledChanges(now)
		c.probe.tend(now)
		view := c.publish(now)
		c.detector.sendPings(view, c.clocks.source, now)
		c.tellTheSilent(view, now)
		c.govern(view, now)
		c.identity.complainOfLeftovers(view, now)
	}
	c.runCouncil(now)
	return min(c.look.Wait(now), nextBeat, wakeEvery)
}

func (c *Control) receivePing(from cluster.Process, m *ping, direct bool) {
	if c.epoch.Member(from.Node) == nil || c.identity.foreign(from.Node, m.status.Cluster) {
		return
	}
	if m.partial && c.detector.peer(from.Node).boot != from.Boot {
		return // It was meant for a process that had its other links. Our next ping will show that we do not.
	}
	now := c.env.Now()
	if c.detector.isNamesake(from, m, now) {
		return
	}
	p := c.detector.hear(from, m, direct, now)
	if direct && c.council != nil {
		c.council.listenAgain(from.Node, m)
	}
	behind := m.status.Revision < c.epoch.Revision || m.status.Epoch < c.epoch.Number || c.epoch.HasTwin(m.status.Epoch, m.status.Founder)
	if behind && c.mayTell(from.Node, m.status) && p.announced.Due(now, 3*pingEvery+2*min(p.rtt, farRoundTrip)) {
		c.env.Send(from.Node, actor.Control, &announcement{c.epoch})
	}
}

// tellTheSilent has the council announce its revision to members that have long sent no ping. The disk of such a one may
// list only nodes that have since been replaced. It then pings nobody who could answer, and ignores the pings of all who could.
func (c *Control) tellTheSilent(view *cluster.View, now time.Duration) {
	if c.council == nil || view.Trouble != "" {
		return
	}
	for _, peer := range view.Peers[1:] {
		p := c.detector.peer(peer.Node)
		if now > max(p.heard, p.since)+tellSilentEvery && c.mayTell(peer.Node, peer.Status) && p.reminded.Due(now, tellSilentEvery) {
			c.env.Send(peer.Node, actor.Control, &announcement{c.epoch})
		}
	}
}
