package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// voter is a replica's part in making entries durable, under one revision of the epoch.
//
// Voters tell each other three timestamps, which only rise: how far the sender has voted, how far a
// majority at home has, and how far a majority in some other site. The lesser of the last two is durable.
// An entry leaves home together with the news that home has it, unless the disks there are slow. So a site knows that a commit
// is in two sites as soon as its own voters have synced it, which is why a commit costs one round trip from anywhere.
type voter struct {
	*replica
	revision cluster.Revision
	// peers are the other voters, and mates those of them in this site.
	peers, mates []*peer
	atHome       bool
	// slowDisk is as in this node's Status.
	slowDisk bool
	// lanes are those that begin here, and primaries all of the log's that are not spare.
	lanes     []*lane
	primaries []cluster.Lane
	// crossings are all of the log's lanes between sites. Only the adjudicator's voter has them.
	crossings []cluster.Lane

	// voted is how far this process stands for the log: what it has synced and its watermark covers, until it is sealed.
	voted clock.Timestamp
	// home and away are how far a majority has voted at home, and in the best of the other sites.
	home, away clock.Timestamp
	// firsthand is the highest durable timestamp that came from another site, and so is news to the mates.
	firsthand clock.Timestamp
	// aloneSince is since when it has been ahead of its site's majority, or 0.
	aloneSince time.Duration
	// entered is the last closed timestamp that the replica had when it heard of the revision.
	entered clock.Timestamp
	// grew is when the replica last got an entry, and grewTo its next since then.
	grew   time.Duration
	grewTo uint64
}

// peer is another voter.
type peer struct {
	cluster.Process
	// sends says that a lane leads from it to this voter.
	sends bool
	// crosses says that it is at one end of a lane between sites. Commits wait for those, and mostly not for the third of a site.
	crosses bool
	// leads says that it is the adjudicator, whose node feeds itself, and so waits to hear what is durable.
	leads bool
	// heard is the best that it has said. told is what it was last sent, at toldAt.
	heard, told progress
	toldAt      time.Duration
	// asked is when it was asked for entries that have yet to come, or 0.
	asked time.Duration
}

// vote makes the replica a voter of the revision. What it has learnt under earlier ones stays true.
func (r *replica) vote(self cluster.Process, epoch *cluster.Epoch, now time.Duration) {
	log, site := &epoch.Logs[r.name.Log], epoch.SiteOf(self.Node)
	v := &voter{
		replica: r, revision: epoch.Revision, atHome: site == epoch.SiteOf(log.Adjudicator().Node),
		voted: min(r.synced(), r.votable), entered: r.closedBefore(r.next()), grew: now, grewTo: r.next(),
	}
	before := r.voter
	if before == nil {
		before = new(voter)
	}
	v.home, v.away = before.home, before.away
	for _, process := range log.Voters {
		if process == self {
			continue
		}
		p := &peer{Process: process, leads: process == log.Adjudicator()}
		if known := before.peer(process); known != nil {
			p.heard = known.heard
		}
		if v.peers = append(v.peers, p); epoch.SiteOf(process.Node) == site {
			v.mates = append(v.mates, p)
		}
	}
	for _, l := range epoch.Quorum(log.Voters).Lanes() {
		if !l.Spare {
			v.primaries = append(v.primaries, l)
		}
		if self == log.Adjudicator() && epoch.SiteOf(l.From.Node) != epoch.SiteOf(l.To.Node) {
			v.crossings = append(v.crossings, l)
		}
		for _, end := range [...]cluster.Process{l.From, l.To} {
			if end != self && epoch.SiteOf(l.From.Node) != epoch.SiteOf(l.To.Node) {
				v.peer(end).crosses = true
			}
		}
		if l.To == self {
			v.peer(l.From).sends = true
		} else if l.From == self {
			v.lanes = append(v.lanes, v.openLane(l, before.lanes))
		}
	}
	r.voter = v
}

func (v *voter) peer(process cluster.Process) *peer {
	if i := slices.IndexFunc(v.peers, func(p *peer) bool { return p.Process == process }); i >= 0 {
		return v.peers[i]
	}
	return nil
}

func (v *voter) isMate(p *peer) bool { return slices.Contains(v.mates, p) }

// hear takes in what another voter has said. It returns nil if the sender is none.
func (v *voter) hear(from cluster.Process, m *progress) *peer {
	p := v.peer(from)
	if p == nil {
		return nil
	}
	p.heard.next, p.heard.synced, p.heard.voted = max(p.heard.next, m.next), max(p.heard.synced, m.synced), max(p.heard.voted, m.voted)
	p.heard.taken, p.heard.stalled = max(p.heard.taken, m.taken), m.stalled
	if durable := min(m.home, m.away); !v.isMate(p) && durable > min(v.home, v.away) {
		v.firsthand = durable
	}
	v.home, v.away = max(v.home, m.home), max(v.away, m.away)
	return p
}

// count brings the votes of this site up to date.
func (v *voter) count() {
	if v.seal == nil {
		v.voted = min(v.synced(), v.votable)
	}
	votes := append(make([]clock.Timestamp, 0, 3), v.voted)
	for _, mate := range v.mates {
		votes = append(votes, mate.heard.voted)
	}
	slices.Sort(votes)
	if majority := votes[(len(votes)-1)/2]; v.atHome {
		v.home = max(v.home, majority)
	} else {
		v.away = max(v.away, majority)
	}
	v.durable = max(v.durable, min(v.home, v.away))
}

// settled reports whether an entry that was made after the revision is durable. Only voters that know
// the revision can have counted that one, so its quorum has taken the place of all earlier ones.
func (v *voter) settled() bool { return v.durable > v.entered }

func (v *voter) progress(now time.Duration) progress {
	return progress{
		name: v.name, revision: v.revision, next: v.head().next(), taken: v.next(), synced: v.synced(),
		voted: v.voted, home: v.home, away: v.away, stalled: now > v.grew+stallAfter,
	}
}

// flush does what is due, and returns how long it can go without being called again.
func (v *voter) flush(view *cluster.View, now time.Duration) time.Duration {
	if v.next() > v.grewTo {
		v.grew, v.grewTo = now, v.next()
	}
	v.slowDisk = view.Self().Status.SlowDisk
	v.count()
	if v.voted <= v.siteVoted() {
		v.aloneSince = 0
	} else if v.aloneSince == 0 {
		v.aloneSince = now
	}
	if v.home.Sub(v.away) > spareLag {
		v.bridge(view)
	}
	wait := idleWait
	for _, l := range v.lanes {
		wait = min(wait, v.push(l, view, now))
	}
	current := v.progress(now)
	for _, p := range v.peers {
		if due := v.newsDue(p, &current) - now; due > 0 {
			wait = min(wait, due)
		} else {
			m := current
			p.told, p.toldAt = m, now
			v.env.Send(p.Node, actor.CommitLog, &m)
		}
	}
	return min(wait, v.fetch(now))
}

// siteVoted returns how far a majority of this site has voted, as far as that matters.
func (v *voter) siteVoted() clock.Timestamp {
	if v.atHome {
		return v.home
	}
	return v.away
}

// newsDue returns when a peer should get the next message. Most of a log's cost is its messages, so only
// news that a commit may be waiting for goes at once.
func (v *voter) newsDue(p *peer, current *progress) time.Duration {
	mate := v.isMate(p)
	due := p.toldAt + time.Hour
	switch {
	case !mate && !p.sends && current.stalled:
		due = p.toldAt + heartbeatEvery
	case !mate && !p.sends:
	case current.next > p.told.next || mate && min(current.home, current.away) > min(p.told.home, p.told.away):
		due = p.toldAt + lazyNews
	default:
		due = p.toldAt + heartbeatEvery
	}
	switch {
	case !mate && p.sends && current.away > p.told.away:
		return 0
	case mate && (p.crosses || p.leads) && v.atHome && v.firsthand > min(p.told.home, p.told.away):
		return 0
	case !mate || v.voted <= p.told.voted:
	case v.seal != nil || p.crosses && v.needsVote(p):
		return 0
	case v.aloneSince != 0:
		return min(due, v.aloneSince+mateOverdue) // The third must stand in.
	}
	return due
}

// needsVote reports whether a mate may lack a majority without this voter, since the third is not known to be as far.
func (v *voter) needsVote(mate *peer) bool {
	return slices.ContainsFunc(v.mates, func(third *peer) bool { return third != mate && third.heard.voted < v.voted })
}

// fetch asks for entries that another voter has, and no lane has brought. That is how the third voter of
// a site gets all of them, and how the first two make up for each other's lane.
func (v *voter) fetch(now time.Duration) time.Duration {
	var source *peer
	var lastAsked time.Duration
	for _, p := range v.peers {
		lastAsked = max(lastAsked, p.asked)
		if v.worthAsking(p, now) && (source == nil || v.isMate(p) && !v.isMate(source)) {
			source = p
		}
	}
	if source == nil || v.pendingBytes > fetchBytes {
		return idleWait
	}
	next := lastAsked + hedgeAfter
	if !v.isMate(source) {
		next = lastAsked + fetchTimeout
	}
	if now < next {
		return next - now
	}
	source.asked = now
	v.env.Send(source.Node, actor.CommitLog, &fetch{name: v.name, first: v.next()})
	return hedgeAfter
}

// worthAsking reports whether a peer has more. Another site is asked only once the log has stopped, so
// that its voters are even by the time that it is sealed. Until then the entries are on their way.
func (v *voter) worthAsking(p *peer, now time.Duration) bool {
	if p.heard.next <= v.next() || now < p.asked+fetchTimeout {
		return false
	}
	return v.isMate(p) || p.heard.stalled && now > v.grew+stallAfter
}
