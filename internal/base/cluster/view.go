package cluster

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/budget"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/wire"
)

// Status is the heartbeat that a node sends all others, up to ten times a second. Most of it only steers routing and placement.
//
// These parts bear on safety, and a field that is added to them must be true of the disk before it is sent:
//   - Evidence, with Epoch, Revision and the store's Frontier, can hold a seal back;
//   - Generation and Drawn tell a disk that the cluster has gone on without;
//   - Seated and Settled end the promises to a former member of the council, and to a log's former voters;
//   - the store's Durable and Flushed, Secured and EverSecured, let logs be trimmed and stores be discarded.
type Status struct {
	// Cluster is the one whose files the node has, or 0.
	Cluster  uint64
	Epoch    EpochNumber
	Revision Revision
	// Founder is that of the epoch.
	Founder Boot
	// Sealed says that one of the node's logs is sealed in that revision. Settled says that the log which it
	// leads has made an entry durable under that revision, and so no longer needs its former voters.
	Sealed, Settled bool
	// Seated says that it is in that revision's council, and may vote.
	Seated bool
	// Forgot says that its seat there was given to a process that had another disk, a later state of this one, or a file `control` that is gone.
	Forgot bool
	// Ignores is a member of that revision's council to whom it no longer listens, or "".
	Ignores NodeID
	// Generation is the earliest of any file on its disk, or the one in which that disk was vouched for.
	Generation uint64
	// Drawn are all generations of its files, from FirstDrawn on. They tell which history it is of.
	Drawn []uint64
	Evidence
	// Ready says that the node has caught up, and serves clients.
	Ready                               bool
	Fenced, SlowDisk, Draining, Closing bool
	// DiskInDoubt says that its last write was late, and that it cannot yet tell whether the disk is slow.
	DiskInDoubt bool
	// SlowSync is about the longest that a small write to its disk has lately taken, or 0 if all were quick or the last has failed.
	SlowSync time.Duration
	// GuessesTime says that its idea of the cluster's time rests on clocks that may all be wrong, and has not been used.
	GuessesTime bool
	// Stuck says that one of its cores has stopped making progress. Blocked says that an adjudicator
	// has long left its requests unacknowledged. Pings go on through both, and the node cannot commit.
	Stuck, Blocked bool
	// Starved says that the node has lately gone without a processor for long enough to miss a ping.
	Starved bool
	// Stalls counts the tenths of the last second in which the node did not run for a while, or its link was slow.
	// Hiccups counts those of the last six seconds in which that was so, or nearly.
	Stalls, Hiccups int
	// Starvation counts the tenths of the last second in which others kept it from its processors, and Plenty those in which it had them, or wanted none.
	// Plenty is 0 for six seconds after a spell of starvation.
	Starvation, Plenty int
	// Shipping says that a large entry is on its way from it to another site. That fills any link for a while.
	Shipping bool
	Load     Load
	Store    StoreStatus
	Space    Space
	Room     Room
	Warmth   Warmth
	// Secured is the furthest that it knows stores in two sites to have had every bucket on disk, by what has been heard since
	// all nodes last started. EverSecured also counts what its disk had noted before.
	Secured, EverSecured clock.Timestamp
	// History is about all logs that the revision has it hold.
	History HistoryState
	// Accuses is a node of its site whose store answers it much more slowly than the others, or "".
	Accuses NodeID
	Pins    Pins
	// Contended are the families of tables that its adjudicator would have gathered.
	Contended []keys.Table
	// Formats are those that its release speaks.
	Formats wire.Range
	// Wants is what its cluster file says.
	Wants Settings
	// Links has an element for each node that it hears. Unless both ends have roles, small changes may be told seconds late.
	Links   []Link
	Figures Figures
}

// Unwell reports whether the node has a fault that makes it a bad choice for a role.
func (s *Status) Unwell() bool { return s.Fenced || s.SlowDisk || s.Stuck }

// DiskFails reports whether the disk is not merely slow, but takes no writes, as when it is full.
func (s *Status) DiskFails() bool { return s.SlowDisk && s.SlowSync == 0 }

// Commits reports whether the node's clients can commit, as far as the node itself can tell.
func (s *Status) Commits() bool { return s.Ready && !s.Fenced && !s.Stuck && !s.Blocked }

// StoreStatus says what a node's store has.
type StoreStatus struct {
	// Complete buckets can be read up to Frontier.
	Complete keys.Set
	Frontier clock.Timestamp
	// Durable buckets survive a power loss up to Flushed.
	Durable keys.Set
	Flushed clock.Timestamp
	// Damaged says that it has met a bad block, and is building its replacement. It then has no Complete or Durable
	// buckets, but can still read most rows of those in Salvage.
	Damaged bool
	Salvage keys.Set
	// Stranded says that it keeps rows which it cannot bring up to date, until a holder of the log comes back.
	Stranded bool
	// Late says that Frontier has lately trailed the clock by more than is usual.
	Late bool
	// Quarantines counts the times that this process has withheld rows, because other copies outvoted them.
	Quarantines int
	// Unmoved counts the large commits whose rows it has yet to move into place.
	Unmoved int
}

// Kept returns the buckets of which the store's disk may have the last copy.
func (s *StoreStatus) Kept() keys.Set { return s.Durable.Union(s.Salvage) }

// DurableThrough returns the buckets that are on disk with every commit up to ts. Durable alone says
// little: an empty store has every bucket, as of the beginning of time.
func (s *StoreStatus) DurableThrough(ts clock.Timestamp) keys.Set {
	if s.Flushed < ts {
		return keys.Set{}
	}
	return s.Durable
}

// Pins are the seconds since 1970 in which open snapshots lie, in rising order.
type Pins []Pin

// Pin asks the stores to keep one second readable.
type Pin struct {
	Second int64
	// Rank is how many newer pins its role has at that node. Stores that are short of room keep the lowest
	// ranks, so that a role with many snapshots loses its own, and not another's.
	Rank int
}

// Fields implements wire.Value.
func (p *Pin) Fields(c *wire.Codec) {
	wire.Int(c, &p.Second)
	wire.Int(c, &p.Rank)
}

// PinOf returns the pin that keeps a snapshot readable.
func PinOf(snapshot clock.Timestamp) int64 { return int64(snapshot) / int64(time.Second) }

// Link is how one node hears another.
type Link struct {
	Node NodeID
	// Direct is false if it is heard only through a third node.
	Direct bool
	// RTT is 0 until it has been measured.
	RTT time.Duration
	// Delivery is about the other direction: what the node sends.
	Delivery
	// Detour says that it sends through a third site, since the link is Lossy, or far slower than that way.
	Detour bool
	// Sparse says that the two are in different sites and that neither has a role, so that they seldom ping each other.
	Sparse bool
}

// Congested reports whether the link carries less than it is given. One that loses much may deliver too little to tell why.
// But among the few packets of a Sparse one, light loss often looks heavy.
func (l *Link) Congested() bool { return l.Narrow || l.Full || !l.Sparse && 10*l.Lost > l.Packets }

// Usable reports whether commits can cross the link itself, and take its RTT.
func (l *Link) Usable() bool { return l.Direct && l.RTT != 0 && !l.Lossy }

// Link returns how the node hears another, if it does.
func (s *Status) Link(id NodeID) (Link, bool) {
	for i := range s.Links {
		if s.Links[i].Node == id {
			return s.Links[i], true
		}
	}
	return Link{}, false
}

// Peer is what this node believes about a member, which may be itself.
type Peer struct {
	Process
	Site Site
	// Alive says that the two nodes hear each other. Since is when that last changed, by this
	// node's monotonic clock, or when the peer restarted.
	Alive bool
	Since time.Duration
	// Quiet says that the peer is late, and is best avoided although it is not yet given up.
	Quiet bool
	// Sluggish says that its neighbours have long found it much slower than each other.
	Sluggish bool
	// Outpaced says that its disk is full, or slow while another that could take its roles is clearly better.
	Outpaced bool
	// Congested says that both links of its site are too narrow or too slow, and the third is not.
	Congested bool
	// Twin says that its revision is of another history, which gave the same numbers to other epochs.
	Twin bool
	// Second is that of its Member.
	Second keys.Set
	// Via is the node that relays to the peer when the direct link is cut or lossy, or "".
	Via NodeID
	RTT time.Duration
	// Offset is how far the peer's wall clock is ahead of this node's.
	Offset time.Duration
	Status *Status
}

// View is this node's picture of the cluster at one moment. It is never changed once published.
type View struct {
	Epoch *Epoch
	// Peers are all members: this node first, then the others, nearest first.
	Peers []Peer
	// Trouble is why the node cannot serve, or "". It began at TroubleSince.
	Trouble      Trouble
	TroubleSince time.Duration
	// Detail gives the figures behind Trouble.
	Detail string
	// Loaded says that the load is so heavy that the adjudicator moves only to a node that has the rows in memory, if it can wait.
	Loaded bool
	// DiskSlowFor is how long this node's disk has counted as slow, with no break.
	DiskSlowFor time.Duration
	// HasServed says that the node has caught up at some time since it started.
	HasServed bool
	// AwaitsHistory says that it has lost its disk, and has caught up but for the history that it held.
	AwaitsHistory bool
}

// Trouble is a reason to refuse clients, in the words of the contract.
type Trouble string

// The three troubles.
const (
	CutOff     Trouble = "cut off"
	BadClock   Trouble = "clock"
	CatchingUp Trouble = "catching up"
)

// Self returns this node's own entry.
func (v *View) Self() *Peer { return &v.Peers[0] }

// Peer returns a member's entry. A stranger is not Alive.
func (v *View) Peer(id NodeID) *Peer {
	for i := range v.Peers {
		if v.Peers[i].Node == id {
			return &v.Peers[i]
		}
	}
	return &Peer{Process: Process{Node: id}, Status: &Status{}}
}

// Running reports whether that very process is alive.
func (v *View) Running(p Process) bool {
	peer := v.Peer(p.Node)
	return peer.Alive && peer.Boot == p.Boot
}

// MayReturn reports whether a node is out of reach, and may yet come back with its disk.
func (v *View) MayReturn(id NodeID) bool {
	member := v.Epoch.Member(id)
	return member != nil && !member.Abandoned && !v.Peer(id).Alive
}

// Nearest returns those of the nodes that are alive, nearest first. Those with a slow disk come
// after the others, and quiet ones last.
func (v *View) Nearest(nodes []NodeID) []NodeID {
	var prompt, slow, quiet []NodeID
	for i := range v.Peers {
		switch peer := &v.Peers[i]; {
		case !peer.Alive || !slices.Contains(nodes, peer.Node):
		case peer.Quiet:
			quiet = append(quiet, peer.Node)
		case peer.Status.SlowDisk:
			slow = append(slow, peer.Node)
		default:
			prompt = append(prompt, peer.Node)
		}
	}
	return slices.Concat(prompt, slow, quiet)
}

// Flushed returns the timestamp up to which stores in two sites have every bucket on disk. Logs
// below it are needed only by the change feed, and to spare a slow store a rebuild.
func (v *View) Flushed() clock.Timestamp {
	flushed := Never
	for bucket := range keys.All.Each() {
		var best, second clock.Timestamp
		var bestSite Site
		for i := range v.Peers {
			peer := &v.Peers[i]
			switch store := &peer.Status.Store; {
			case !peer.Alive || !store.Durable.Has(bucket):
			case peer.Site == bestSite:
				best = max(best, store.Flushed)
			case store.Flushed > best:
				best, second, bestSite = store.Flushed, best, peer.Site
			default:
				second = max(second, store.Flushed)
			}
		}
		flushed = min(flushed, second)
	}
	return flushed
}

// Secured returns the furthest that Flushed is known to have been. The stores that had it may be out of reach by now.
func (v *View) Secured() clock.Timestamp {
	secured := v.Flushed()
	for i := range v.Peers {
		if v.Peers[i].Alive {
			secured = max(secured, v.Peers[i].Status.Secured)
		}
	}
	return secured
}

// EverSecured is Secured, with what disks have noted before a restart. The stores may have been lost since, so
// it shows why logs were trimmed, and lets nothing go of which there is no newer copy within reach.
func (v *View) EverSecured() clock.Timestamp {
	secured := v.Secured()
	for i := range v.Peers {
		if v.Peers[i].Alive {
			secured = max(secured, v.Peers[i].Status.EverSecured)
		}
	}
	return secured
}

// Board is where a node's cores post what the others may read at any time.
type Board struct {
	// Shortcuts is nil but in the simulator and in a lab. It is set before any core is made.
	Shortcuts *shortcut.Switches

	Self  Process
	Clock *clock.Steady
	// Formats are those that the process speaks. The simulator sets others than this release's, before the cores are made.
	Formats wire.Range

	// View is posted by control, and so is Cluster, which is as in Status.
	View    atomic.Pointer[View]
	Cluster atomic.Uint64
	// Store and Comparison are posted by the frontier.
	Comparison atomic.Pointer[Comparison]
	Store      atomic.Pointer[StoreStatus]
	// Budget paces all background work. The frontier reviews it.
	Budget budget.Budget
	// StoreEpoch is the epoch whose logs brought the store to its frontier, or 0. It is posted before Store.
	StoreEpoch atomic.Uint64
	// Pins and Accuses are posted by the gateway.
	Accuses atomic.Pointer[NodeID]
	Pins    atomic.Pointer[Pins]
	// Contended and Warmth are posted by the adjudicator.
	Warmth    atomic.Pointer[Warmth]
	Contended atomic.Pointer[[]keys.Table]
	// Sealed and Settled are posted by the commit log. Each is the last Revision in which that was so.
	Sealed, Settled atomic.Uint64
	// HistoryWhole is posted likewise, and is 0 while history is lacking. Logged and Unreceived are posted for the node's Status.
	HistoryWhole atomic.Uint64
	Logged       atomic.Pointer[[]Stretch]
	Unreceived   atomic.Pointer[[]Stretch]
	// HistoryFetched says that the commit log has all the history that holders within reach can give it.
	HistoryFetched atomic.Bool
	// LogStuck says that a write to a commit log is long overdue.
	LogStuck atomic.Bool
	// LogDamaged, Shipping, Secured and EverSecured are posted by the commit log, for the node's Status.
	LogDamaged, Shipping atomic.Bool
	Secured, EverSecured atomic.Int64
	// Stuck is posted by the node, and Blocked by the gateway, for its Status.
	Stuck, Blocked atomic.Bool
	// Supply is posted by the node, and is a cpuwait.Supply.
	Supply atomic.Uint32
	// Draining says that the process is to stop, and wants no role. Closing follows, and turns reads away too.
	Draining, Closing atomic.Bool
	// Load is posted by the gateway, for the node's Status.
	Load atomic.Pointer[Load]
	// Figures is posted by the node, once a second.
	Figures atomic.Pointer[Figures]
	// Space and Room are posted by the node, for its Status.
	Space atomic.Pointer[Space]
	Room  atomic.Pointer[Room]
	// ownDisk has what those do not show yet.
	ownDisk Ledger
	// StagedAfter is posted by the frontier, and is 0 until then. Readers of the logs may yet need the pieces that follow that timestamp.
	StagedAfter atomic.Int64
	// Readers is posted by the node.
	Readers atomic.Pointer[Readers]
	// Deliveries is posted by the transport, for the peers at other sites.
	Deliveries atomic.Pointer[map[NodeID]Delivery]
}

// Format returns the one in which the process sends things.
func (b *Board) Format() wire.Format {
	if view := b.View.Load(); view != nil {
		return view.Epoch.ActiveFormat()
	}
	return b.Formats.Oldest
}

// NewBoard returns the board of a process that has just started.
func NewBoard(self Process, source clock.Source) *Board {
	b := &Board{Self: self, Clock: clock.NewSteady(source), Formats: wire.Spoken}
	b.Store.Store(&StoreStatus{})
	b.Comparison.Store(&Comparison{})
	b.Logged.Store(new([]Stretch))
	b.Unreceived.Store(new([]Stretch))
	b.Pins.Store(&Pins{})
	b.Accuses.Store(new(NodeID))
	b.Contended.Store(new([]keys.Table))
	b.Figures.Store(&Figures{})
	b.Deliveries.Store(new(map[NodeID]Delivery))
	b.Load.Store(&Load{})
	b.Space.Store(&Space{})
	b.Room.Store(&Room{})
	b.Warmth.Store(&Warmth{})
	b.Readers.Store(&Readers{})
	return b
}

// Fields implements wire.Value.
func (s *Status) Fields(c *wire.Codec) {
	wire.Fixed(c, &s.Cluster)
	wire.Int(c, &s.Epoch)
	wire.Int(c, &s.Revision)
	wire.Fixed(c, &s.Founder)
	wire.Int(c, &s.Generation)
	wire.Each(c, &s.Drawn, wire.Int[uint64])
	s.Evidence.Fields(c)
	wire.String(c, &s.Ignores)
	for _, flag := range [...]*bool{&s.Sealed, &s.Settled, &s.Seated, &s.Ready, &s.Fenced, &s.SlowDisk, &s.Draining, &s.Closing, &s.Stuck, &s.Blocked, &s.Shipping, &s.Starved} {
		wire.Bool(c, flag)
	}
	s.Load.Fields(c)
	wire.String(c, &s.Accuses)
	wire.Int(c, &s.Stalls)
	wire.Int(c, &s.Hiccups)
	wire.Int(c, &s.Starvation)
	wire.Int(c, &s.Plenty)
	s.Store.Complete.Fields(c)
	wire.Fixed(c, &s.Store.Frontier)
	s.Store.Durable.Fields(c)
	wire.Fixed(c, &s.Store.Flushed)
	short := s.Space.Level != SpaceAmple
	wire.Flags(c, &s.Store.Damaged, &s.Store.Stranded, &short, &s.DiskInDoubt, &s.Forgot, &s.GuessesTime, &s.Store.Late)
	wire.Int(c, &s.SlowSync)
	s.Room.Fields(c)
	s.Warmth.Fields(c)
	if short {
		s.Space.Fields(c)
	}
	if s.Store.Damaged {
		s.Store.Salvage.Fields(c)
	}
	wire.Int(c, &s.Store.Quarantines)
	wire.Int(c, &s.Store.Unmoved)
	wire.Fixed(c, &s.Secured)
	wire.Fixed(c, &s.EverSecured)
	wire.Int(c, &s.History)
	wire.Slice(c, (*[]Pin)(&s.Pins))
	wire.Each(c, &s.Contended, wire.Int[keys.Table])
	s.Formats.Fields(c)
	s.Wants.Fields(c)
	wire.Slice(c, &s.Links)
	s.Figures.Fields(c)
}

// Fields implements wire.Value.
func (l *Link) Fields(c *wire.Codec) {
	wire.String(c, &l.Node)
	wire.Flags(c, &l.Direct, &l.Detour, &l.Sparse)
	wire.Int(c, &l.RTT)
	l.Delivery.Fields(c)
}
