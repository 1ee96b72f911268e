// Package cluster holds the words that all cores share: who the nodes are, what an epoch gives each
// of them to do, and what this node believes about the others. Control writes; the rest read.
package cluster

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// NodeID is a node's name, such as east-1.
type NodeID string

// Site is a site's name, such as east.
type Site string

// Boot is a random number that a node draws each time that it starts.
type Boot uint64

// Process is one run of a node. Roles belong to processes, so a node that restarts never resumes
// one, whatever its disk says [R5].
type Process struct {
	Node NodeID
	Boot Boot
}

// EpochNumber counts epochs. Epoch 0 is the cluster file: it has members and no logs.
type EpochNumber uint64

// Revision counts the decisions of councils. Some begin an epoch, and the others keep its logs.
type Revision uint64

// LogID is a commit log's place among those of its epoch.
type LogID uint8

// Epoch says who does what, until the next revision is decided. It is never changed once made.
//
// An epoch lasts as long as its logs and their adjudicators. Members, shares, voters and the council
// change by revisions of it, which pause nothing.
type Epoch struct {
	// Cluster is drawn at random for epoch 1, and tells a disk from another cluster.
	Cluster uint64
	// Format is that of the epoch's own encoding and of its logs' entries. Format8 stands for the earlier ones too.
	Format   wire.Format
	Number   EpochNumber
	Revision Revision
	// Founder is the process that proposed the epoch, or 0 before format 8. Two sites that have forgotten an epoch give its
	// number out again, but no process lives through that.
	Founder Boot
	// Generation rises, to a number that no other history has, whenever a member is abandoned. Revisions of a lower one may be a
	// history that the cluster has left. So may those of a higher one, unless they descend from this.
	Generation uint64
	// Forks has one for each generation that has begun since format 7, oldest first.
	Forks []Fork
	// Start is the previous epoch's cut. Every commit of this epoch lies above it [R7].
	Start clock.Timestamp
	// Checkpoint is Start, or how far the logs were durable when their voters last changed. Stores flush
	// through it at once, since a new voter may lack what lies below. No cut lies below it, short of an operator's word.
	Checkpoint clock.Timestamp
	// Resumed is when the cluster last went on after its time had leapt, or 0. It was down for a while,
	// or all its clocks were wrong when it started. Nobody can tell which, so the age of history counts from then.
	Resumed clock.Timestamp
	// Fled says that the epoch began so as to leave a sluggish machine.
	Fled bool
	// FailOver says that it began because an adjudicator of the last epoch was lost, stuck or sluggish.
	FailOver bool
	// Reason says why this revision was needed.
	Reason  string
	Members []Member
	// Logs divide the buckets among them.
	Logs []Log
	// Gathered are families of tables, in order, that the log Home adjudicates whole, whatever the buckets say.
	// Their rows are wanted too often to be held for a round trip between sites.
	Gathered []keys.Table
	Home     LogID
	// Standby, if there is one, is to take over from a lone adjudicator. It is the next voter at home, or one
	// of a better site to which the adjudicator is about to move.
	Standby Process
	// Council decides the next revision. The first member leads it, until another is elected.
	// Invariant: any majority of it spans two sites.
	Council []Process
	// Past is the earlier epochs whose logs may still be needed, oldest first, without gaps.
	Past []Past
	// Agreement has the members' settings.
	Agreement Agreement
	SitePlan  SitePlan
}

// ActiveFormat returns the format in which nodes store and send things under the revision.
func (e *Epoch) ActiveFormat() wire.Format { return max(e.Format, wire.Format9) }

// Fork is where a generation began. The nodes that it abandoned may have gone on from there with epochs of their own.
type Fork struct {
	Generation uint64
	// Shared is the last epoch that both histories have. Later ones have the same numbers, and other commits.
	Shared EpochNumber
}

// Fields implements wire.Value.
func (f *Fork) Fields(c *wire.Codec) {
	wire.Int(c, &f.Generation)
	wire.Int(c, &f.Shared)
}

// FirstDrawn is the lowest generation that can be among Forks. Those below it were counted, before format 7, and name no one history.
const FirstDrawn = 1 << 30

// Descends reports whether the revision is of a generation, or comes from one that was.
func (e *Epoch) Descends(generation uint64) bool {
	if generation < FirstDrawn {
		return generation <= e.Generation
	}
	return slices.ContainsFunc(e.Forks, func(f Fork) bool { return f.Generation == generation })
}

// HasLeft reports whether an epoch that was known in some generation is of an abandoned history.
func (e *Epoch) HasLeft(number EpochNumber, generation uint64) bool {
	return slices.ContainsFunc(e.Forks, func(f Fork) bool { return generation < f.Generation && number > f.Shared })
}

// Owner says whose a durable file is: the node that wrote it, its cluster, and that one's generation at the time. It is zero in
// a file of format 4.
type Owner struct {
	Cluster    uint64
	Generation uint64
	Node       NodeID
}

// Owner returns that of the files that a node writes under the revision.
func (e *Epoch) Owner(node NodeID) Owner { return Owner{e.Cluster, e.Generation, node} }

// Fields implements wire.Value.
func (o *Owner) Fields(c *wire.Codec) {
	wire.Fixed(c, &o.Cluster)
	wire.Int(c, &o.Generation)
	wire.String(c, &o.Node)
}

// Member is a node of the cluster.
type Member struct {
	ID              NodeID
	Site            Site
	Peer, SQL, HTTP string
	// Stores is the buckets that the node should hold. A site's members share all of them. Second is those
	// of its Stores that another member of the site holds too, and is asked for first.
	Stores, Second keys.Set
	// Leaving says that an operator has asked for the node to be drained.
	Leaving bool
	// Abandoned says that an operator has had the cluster go on without it, and that it has yet to be wiped.
	Abandoned bool
	// Generation is the one in which it was last added or abandoned. A disk from an earlier one is refused for good.
	Generation uint64
	// Vouch is zero unless the cluster has gone on from the node's disk on an operator's word.
	Vouch Vouch
}

// Vouch names the disk with which a member entered a generation. Any other from before may have
// commits that the cluster has gone on without.
type Vouch struct {
	Generation uint64
	// Boot is that of the process that ran on the disk, or 0 if the node was away.
	Boot Boot
}

// Log is an adjudicator and its commit log.
type Log struct {
	Buckets keys.Set
	// Voters make up a Quorum, and come site by site. The first is the adjudicator.
	Voters []Process
	// Former are earlier lists of voters, by which some node may still be counting. They are dropped
	// once the present ones have made an entry durable, and until then a seal must stop them too.
	Former [][]Process
	// Holders are the members that have been voters at some time.
	Holders []NodeID
}

// Past is an epoch that has ended. Its commits are those in its logs up to Cut.
type Past struct {
	Number     EpochNumber
	Founder    Boot
	Start, Cut clock.Timestamp
	// Holders lists, for each log, the nodes that had some of it when it was sealed.
	Holders [][]NodeID
}

// Adjudicator returns the process that stamps the log's commits.
func (l *Log) Adjudicator() Process { return l.Voters[0] }

// VoterSets returns every list of voters that may be in force.
func (l *Log) VoterSets() [][]Process { return append([][]Process{l.Voters}, l.Former...) }

// HasVoterAt reports whether any of those lists has a process of a node.
func (l *Log) HasVoterAt(node NodeID) bool {
	return slices.ContainsFunc(slices.Concat(l.VoterSets()...), func(voter Process) bool { return voter.Node == node })
}

// Nodes returns the nodes of the log's voters.
func (l *Log) Nodes() []NodeID {
	nodes := make([]NodeID, len(l.Voters))
	for i, voter := range l.Voters {
		nodes[i] = voter.Node
	}
	return nodes
}

// Member returns the member with that name, or nil.
func (e *Epoch) Member(id NodeID) *Member {
	for i := range e.Members {
		if e.Members[i].ID == id {
			return &e.Members[i]
		}
	}
	return nil
}

// IsLeaving reports whether a node is a member that is being drained.
func (e *Epoch) IsLeaving(id NodeID) bool {
	member := e.Member(id)
	return member != nil && member.Leaving
}

// SiteOf returns a member's site, or "" for a stranger.
func (e *Epoch) SiteOf(id NodeID) Site {
	if m := e.Member(id); m != nil {
		return m.Site
	}
	return ""
}

// SitesByNode is SiteOf as a map, for those who go through the links of all members.
func (e *Epoch) SitesByNode() map[NodeID]Site {
	sites := make(map[NodeID]Site, len(e.Members))
	for i := range e.Members {
		sites[e.Members[i].ID] = e.Members[i].Site
	}
	return sites
}

// Sites returns the sites, in the order of their first members.
func (e *Epoch) Sites() []Site {
	var sites []Site
	for i := range e.Members {
		if !slices.Contains(sites, e.Members[i].Site) {
			sites = append(sites, e.Members[i].Site)
		}
	}
	return sites
}

// Age returns how long before now a timestamp surely was.
func (e *Epoch) Age(ts, now clock.Timestamp) time.Duration { return now.Sub(max(ts, e.Resumed)) }

// Never is the cut of an epoch that has not ended.
const Never = clock.Timestamp(1<<63 - 1)

// After returns the epoch that holds the first commits above ts, which is e itself, with its Cut at
// Never, if no past epoch does. It reports false if that epoch has been forgotten.
func (e *Epoch) After(ts clock.Timestamp) (Past, bool) {
	for _, past := range e.Past {
		if ts < past.Cut {
			return past, past.Start <= ts
		}
	}
	return e.Current(), e.Start <= ts
}

// Current describes e as a past epoch would be, with its Cut at Never.
func (e *Epoch) Current() Past {
	current := Past{Number: e.Number, Founder: e.Founder, Start: e.Start, Cut: Never}
	for i := range e.Logs {
		current.Holders = append(current.Holders, e.Logs[i].Holders)
	}
	return current
}

// HasTwin reports whether e is, or remembers, an epoch of that number with another founder. The two are then of different histories.
func (e *Epoch) HasTwin(number EpochNumber, founder Boot) bool {
	return slices.ContainsFunc(append(slices.Clip(e.Past), e.Current()), func(p Past) bool {
		return p.Number == number && p.Founder != founder
	})
}

// CutOf returns the cut of an epoch up to e, and false if it has been forgotten.
func (e *Epoch) CutOf(number EpochNumber) (clock.Timestamp, bool) {
	if number == e.Number {
		return Never, true
	}
	if back := e.Number - number; number < e.Number && back <= EpochNumber(len(e.Past)) {
		return e.Past[len(e.Past)-int(back)].Cut, true
	}
	return 0, false
}

// Fields implements wire.Value.
func (e *Epoch) Fields(c *wire.Codec) {
	wire.Fixed(c, &e.Cluster)
	wire.Int(c, &e.Number)
	wire.Int(c, &e.Revision)
	wire.Int(c, &e.Generation)
	wire.Fixed(c, &e.Start)
	wire.Fixed(c, &e.Checkpoint)
	wire.Int(c, &e.Resumed)
	forked, founded, stamped := len(e.Forks) > 0, e.Founder != 0, e.Format != wire.Format8
	// An epoch is passed on in messages, files and councils' logs of other formats, and must lose nothing there.
	if wire.Flags(c, &e.Fled, &e.FailOver, &forked, &founded, &stamped); stamped {
		wire.Int(c, &e.Format)
	} else if c.Decoding() {
		e.Format = wire.Format8
	}
	defer c.Use(c.Use(cmp.Or(e.Format, wire.Spoken.Oldest)))
	if forked {
		wire.Slice(c, &e.Forks)
	}
	wire.String(c, &e.Reason)
	wire.Slice(c, &e.Members)
	wire.Slice(c, &e.Logs)
	wire.Each(c, &e.Gathered, wire.Int[keys.Table])
	wire.Int(c, &e.Home)
	c.Require(int(e.Home) < max(len(e.Logs), 1))
	e.Standby.Fields(c)
	wire.Slice(c, &e.Council)
	wire.Slice(c, &e.Past)
	if c.Since(wire.Format9) {
		e.Agreement.Fields(c)
		e.SitePlan.Fields(c)
	}
	if founded {
		wire.Fixed(c, &e.Founder)
		for i := range e.Past {
			wire.Fixed(c, &e.Past[i].Founder)
		}
	}
}

// Fields implements wire.Value.
func (m *Member) Fields(c *wire.Codec) {
	wire.String(c, &m.ID)
	wire.String(c, &m.Site)
	wire.String(c, &m.Peer)
	wire.String(c, &m.SQL)
	wire.String(c, &m.HTTP)
	m.Stores.Fields(c)
	m.Second.Fields(c)
	vouched := m.Vouch != Vouch{}
	wire.Flags(c, &m.Leaving, &m.Abandoned, &vouched)
	wire.Int(c, &m.Generation)
	if vouched {
		wire.Int(c, &m.Vouch.Generation)
		wire.Fixed(c, &m.Vouch.Boot)
	}
}

// Fields implements wire.Value.
func (l *Log) Fields(c *wire.Codec) {
	l.Buckets.Fields(c)
	wire.Slice(c, &l.Voters)
	c.Require(len(l.Voters) >= 2)
	wire.Each(c, &l.Former, func(c *wire.Codec, voters *[]Process) {
		wire.Slice(c, voters)
		c.Require(len(*voters) >= 2)
	})
	wire.Each(c, &l.Holders, wire.String[NodeID])
}

// Fields implements wire.Value.
func (p *Process) Fields(c *wire.Codec) {
	wire.String(c, &p.Node)
	wire.Fixed(c, &p.Boot)
}

// Fields implements wire.Value.
func (p *Past) Fields(c *wire.Codec) {
	wire.Int(c, &p.Number)
	wire.Fixed(c, &p.Start)
	wire.Fixed(c, &p.Cut)
	wire.Each(c, &p.Holders, func(c *wire.Codec, nodes *[]NodeID) { wire.Each(c, nodes, wire.String[NodeID]) })
}
