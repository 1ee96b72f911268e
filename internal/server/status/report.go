// Package status says how the cluster is, as one node sees it.
//
// A report is made from the node's cluster.View alone and asks nobody, so a node that is cut off
// gives one as promptly as any other. The status command, the console and the metrics all show it.
package status

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/control"
)

// Report is the cluster as one node sees it.
type Report struct {
	Cluster string `json:"cluster"`
	// Node is the one that made the report.
	Node cluster.NodeID `json:"node"`
	Verdict
	// Notes are sentences about settings. Unlike Problems, they leave a cluster healthy.
	Notes       []string            `json:"notes"`
	Epoch       cluster.EpochNumber `json:"epoch"`
	EpochReason string              `json:"epoch_reason"`
	// Revision rises with each epoch, and with each change of roles within one.
	Revision cluster.Revision `json:"revision"`
	// Format is the one in which the cluster stores and sends things.
	Format   wire.Format      `json:"format"`
	SitePlan cluster.SitePlan `json:"site_plan"`
	// Warming says that the SitePlan has yet to move the adjudicator, whose successor first loads the rows.
	Warming bool `json:"warming,omitempty"`
	// Secrets says how many passwords and authorities the nodes have. It is empty unless all are within reach, and agree.
	Secrets string `json:"secrets"`
	// Verified is when the last comparison that reached every copy began, if there has been one.
	Verified time.Time `json:"verified,omitzero"`
	// ClockBound is how far apart two healthy clocks can be.
	ClockBound Millis   `json:"clock_bound_ms"`
	Sites      []Site   `json:"sites"`
	Links      []Link   `json:"links"`
	Nodes      []Node   `json:"nodes"`
	Ranges     []Range  `json:"ranges"`
	HotKeys    []HotKey `json:"hot_keys"`
	Events     []Event  `json:"events"`
}

// Millis is a duration in milliseconds, to a tenth.
type Millis float64

func millis(d time.Duration) Millis { return Millis(math.Round(d.Seconds()*1e4) / 10) }

// Seconds returns the duration in seconds.
func (m Millis) Seconds() float64 { return float64(m) / 1e3 }

// Site sums up the nodes of a site that are within reach.
type Site struct {
	Name    cluster.Site `json:"name"`
	Nodes   int          `json:"nodes"`
	NodesUp int          `json:"nodes_up"`
	// Buckets is how many of the 256 can be read within the site.
	Buckets int `json:"buckets"`
	// Floor is the round trip to the nearest other site, which no commit can beat, or 0 if there is none.
	Floor Millis `json:"floor_ms"`
	// In Traffic, Median is the mean of the nodes' medians, by commits, and P99 is the worst node's.
	Traffic
}

// Traffic is what clients asked for in the last second, and how long their commits waited.
type Traffic struct {
	Commits     int    `json:"commits_per_second"`
	Refused     int    `json:"refused_per_second"`
	Median      Millis `json:"wait_median_ms"`
	P99         Millis `json:"wait_p99_ms"`
	Connections int    `json:"connections"`
}

// Node is a member. If it is not Up, only its place in the epoch is known.
type Node struct {
	Name  cluster.NodeID `json:"name"`
	Site  cluster.Site   `json:"site"`
	Peer  string         `json:"peer"`
	SQL   string         `json:"sql"`
	HTTP  string         `json:"http"`
	Up    bool           `json:"up"`
	State State          `json:"state"`
	// Release names its program, from a second after its start.
	Release string `json:"release"`
	// OldestFormat and NewestFormat are those that its release speaks.
	OldestFormat wire.Format `json:"oldest_format"`
	NewestFormat wire.Format `json:"newest_format"`
	// Leaving says that an operator has asked for it to be drained, and Drained that it has been.
	Leaving bool `json:"leaving"`
	Drained bool `json:"drained"`
	// DrainAwaits says what is still to be done in between.
	DrainAwaits string `json:"drain_awaits,omitempty"`
	// Roles are among adjudicator, standby, voter and council.
	Roles []string `json:"roles"`
	// Stores are the buckets that it should hold. It has BucketsOnDisk of those BucketsAssigned.
	Stores          string `json:"stores"`
	BucketsAssigned int    `json:"buckets_assigned"`
	BucketsOnDisk   int    `json:"buckets_on_disk"`
	// LacksHistory says that it has yet to fetch some of the logs that it holds for the change feed, and that its site may have no other copy.
	LacksHistory bool `json:"lacks_history"`
	// ClockOffset is how far its clock is ahead of the median of those within reach.
	ClockOffset Millis `json:"clock_offset_ms"`
	FrontierLag Millis `json:"frontier_lag_ms"`
	Traffic
}

// State is the most important thing to know about a node.
type State string

// The states, the gravest first.
const (
	Abandoned   State = "abandoned"
	Unreachable State = "unreachable"
	CutOff      State = "cut off"
	Fenced      State = "fenced"
	SlowDisk    State = "slow disk"
	Stuck       State = "stuck"
	Blocked     State = "blocked"
	Sluggish    State = "slow"
	Stopping    State = "stopping"
	CatchingUp  State = "catching up"
	Drained     State = "drained"
	Draining    State = "draining"
	Serving     State = "serving"
)

// States lists them all.
var States = []State{Abandoned, Unreachable, CutOff, Fenced, SlowDisk, Stuck, Blocked, Sluggish, Stopping, CatchingUp, Drained, Draining, Serving}

// Range is the buckets of one adjudicator.
type Range struct {
	Buckets     string           `json:"buckets"`
	Adjudicator cluster.NodeID   `json:"adjudicator"`
	Voters      []cluster.NodeID `json:"voters"`
	// Threads divide the buckets of a lone adjudicator. There are none while it has not reported.
	Threads []Thread `json:"threads"`
}

// HotKey is a row that is written often.
type HotKey struct {
	Table  string `json:"table"`
	Key    string `json:"key"`
	Writes int    `json:"writes_per_second"`
}

// MaxHotKeys is how many hot keys a report lists.
const MaxHotKeys = 6

// Sketch describes only the epoch, sites, nodes and links of a view. That is all that a Diary needs, and far less work than a verdict.
func Sketch(view *cluster.View) *Report {
	r := &Report{
		Node: view.Self().Node, Epoch: view.Epoch.Number, EpochReason: view.Epoch.Reason, ClockBound: millis(control.ClockBound),
		Revision: view.Epoch.Revision, Format: view.Epoch.ActiveFormat(), Ranges: []Range{}, HotKeys: []HotKey{}, Events: []Event{},
	}
	sites, middle, sent := view.Epoch.Sites(), medianOffset(view), sumLinks(view)
	for i, site := range sites {
		for j := range view.Epoch.Members {
			if member := &view.Epoch.Members[j]; member.Site == site {
				r.Nodes = append(r.Nodes, describeNode(view, member, middle))
			}
		}
		for _, other := range sites[i+1:] {
			r.Links = append(r.Links, describeLink(view, sent, site, other))
		}
	}
	for _, site := range sites {
		r.Sites = append(r.Sites, r.describeSite(view, site))
	}
	return r
}

// New describes a view of the cluster that has the name. It leaves Events empty.
func New(name string, view *cluster.View) *Report {
	r := Sketch(view)
	r.Cluster = name
	for i := range view.Epoch.Logs {
		log := &view.Epoch.Logs[i]
		r.Ranges = append(r.Ranges, Range{spell(log.Buckets), log.Adjudicator().Node, log.Nodes(), describeThreads(view.Peer(log.Adjudicator().Node))})
		if peer := view.Peer(log.Adjudicator().Node); peer.Alive {
			for _, hot := range peer.Status.Figures.Hot {
				r.HotKeys = append(r.HotKeys, HotKey(hot))
			}
		}
	}
	slices.SortStableFunc(r.HotKeys, func(a, b HotKey) int { return b.Writes - a.Writes })
	r.HotKeys = r.HotKeys[:min(len(r.HotKeys), MaxHotKeys)]
	r.Verdict, r.Notes = r.judge(view), settingNotes(view)
	r.SitePlan, r.Warming, r.Secrets = view.Epoch.SitePlan, isWarming(view), describeSecrets(view)
	r.Notes = slices.Concat(r.Notes, r.siteNotes(), r.releaseNotes())
	return r
}

// Member returns the node with that name, or nil.
func (r *Report) Member(name cluster.NodeID) *Node {
	if i := slices.IndexFunc(r.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		return &r.Nodes[i]
	}
	return nil
}

// up reports whether a peer is within reach. A node is within its own, even before it knows the time.
func up(view *cluster.View, peer *cluster.Peer) bool { return peer.Alive || peer == view.Self() }

func medianOffset(view *cluster.View) time.Duration {
	offsets := []time.Duration{0}
	for _, peer := range view.Peers[1:] {
		if peer.Alive {
			offsets = append(offsets, peer.Offset)
		}
	}
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}

func describeNode(view *cluster.View, member *cluster.Member, middle time.Duration) Node {
	peer := view.Peer(member.ID)
	n := Node{
		Name: member.ID, Site: member.Site, Peer: member.Peer, SQL: member.SQL, HTTP: member.HTTP,
		Up: up(view, peer), Leaving: member.Leaving,
		Roles: roles(view.Epoch, member.ID), Stores: spell(member.Stores), BucketsAssigned: member.Stores.Len(),
	}
	if n.Leaving {
		n.DrainAwaits = control.DrainAwaits(view, member)
		n.Drained = n.DrainAwaits == ""
	}
	switch s := peer.Status; {
	case member.Abandoned:
		n.State = Abandoned
		return n
	case !n.Up:
		n.State = Unreachable
		return n
	case !slices.ContainsFunc(s.Links, func(l cluster.Link) bool { return view.Epoch.SiteOf(l.Node) != member.Site }):
		n.State = CutOff
	case s.Fenced:
		n.State = Fenced
	case s.SlowDisk:
		n.State = SlowDisk
	case s.Stuck:
		n.State = Stuck
	case s.Blocked:
		n.State = Blocked
	case peer.Sluggish:
		n.State = Sluggish
	case s.Draining:
		n.State = Stopping
	case !s.Ready:
		n.State = CatchingUp
	case n.Drained:
		n.State = Drained
	case n.Leaving:
		n.State = Draining
	default:
		n.State = Serving
	}
	n.OldestFormat, n.NewestFormat = peer.Status.Formats.Oldest, peer.Status.Formats.Newest
	n.Release = peer.Status.Figures.Release
	f := &peer.Status.Figures
	onDisk := peer.Status.Store.Durable
	if !peer.Status.Ready {
		onDisk = peer.Status.Store.DurableThrough(view.Epoch.Checkpoint) // Its disk may be empty or old.
	}
	n.BucketsOnDisk, n.LacksHistory = member.Stores.Intersect(onDisk).Len(), control.SiteLacksHistory(view, member.ID)
	n.ClockOffset, n.FrontierLag = millis(peer.Offset-middle), millis(f.Lag)
	n.Traffic = Traffic{f.Commits, f.Refused, millis(f.Median), millis(f.P99), f.Connections}
	return n
}

func roles(epoch *cluster.Epoch, id cluster.NodeID) []string {
	roles := []string{}
	if slices.ContainsFunc(epoch.Logs, func(l cluster.Log) bool { return l.Adjudicator().Node == id }) {
		roles = append(roles, "adjudicator")
	}
	if epoch.Standby.Node == id {
		roles = append(roles, "standby")
	}
	if slices.ContainsFunc(epoch.Logs, func(l cluster.Log) bool { return slices.Contains(l.Nodes()[1:], id) }) {
		roles = append(roles, "voter")
	}
	if slices.ContainsFunc(epoch.Council, func(p cluster.Process) bool { return p.Node == id }) {
		roles = append(roles, "council")
	}
	return roles
}

func (r *Report) describeSite(view *cluster.View, name cluster.Site) Site {
	site := Site{Name: name}
	var readable keys.Set
	var waited Millis
	for _, n := range r.Nodes {
		if n.Site != name {
			continue
		}
		site.Nodes++
		if n.Up {
			site.NodesUp++
			readable = readable.Union(view.Peer(n.Name).Status.Store.Complete)
		}
		site.Commits, site.Refused, site.Connections = site.Commits+n.Commits, site.Refused+n.Refused, site.Connections+n.Connections
		site.P99, waited = max(site.P99, n.P99), waited+n.Median*Millis(n.Commits)
	}
	site.Buckets, site.Median = readable.Len(), Millis(math.Round(10*float64(waited)/float64(max(site.Commits, 1)))/10)
	for _, link := range r.Links {
		if link.State == "up" && slices.Contains(link.Sites[:], name) {
			site.Floor = min(cmp.Or(site.Floor, link.RTT), link.RTT)
		}
	}
	return site
}

// spell writes a set of buckets as runs, such as 0-85,171.
func spell(set keys.Set) string {
	var runs []string
	for b := 0; b < keys.Buckets; b++ {
		if !set.Has(keys.Bucket(b)) {
			continue
		}
		first := b
		for b+1 < keys.Buckets && set.Has(keys.Bucket(b+1)) {
			b++
		}
		if first == b {
			runs = append(runs, fmt.Sprint(b))
		} else {
			runs = append(runs, fmt.Sprintf("%d-%d", first, b))
		}
	}
	return strings.Join(runs, ",")
}
