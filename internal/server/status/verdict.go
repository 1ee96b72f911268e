package status

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/control"
)

// Verdict is what a report comes to.
type Verdict struct {
	Health Health `json:"health"`
	// Summary and Survives are sentences. Survives says which further failure commits would outlast.
	Summary  string   `json:"summary"`
	Survives string   `json:"survives"`
	Problems []string `json:"problems"`
	// These say that commits would go on after the loss of any one site, or of any one node.
	SurvivesSite bool `json:"survives_any_site"`
	SurvivesNode bool `json:"survives_any_node"`
	// SurvivesSites lists each site after whose loss they would.
	SurvivesSites []cluster.Site `json:"survives_sites,omitempty"`
	// Awaits is set while the cluster cannot safely go on without some nodes.
	Awaits *Awaits `json:"awaits,omitempty"`
}

// Awaits is a control.Wait. What names its nodes, or their sites.
type Awaits struct {
	What        string           `json:"what"`
	Nodes       []cluster.NodeID `json:"nodes"`
	Restarted   []cluster.NodeID `json:"restarted"`
	Abandonable bool             `json:"abandonable"`
	Quorum      bool             `json:"quorum"`
	Stranded    int              `json:"stranded_buckets"`
}

// Cause says why the nodes within reach cannot go on by themselves.
func (a *Awaits) Cause() string {
	if len(a.Restarted) == 0 {
		return "too few of the nodes that vote are within reach"
	}
	var restarted []string
	for _, node := range a.Restarted {
		restarted = append(restarted, string(node))
	}
	return list(restarted, "and") + " restarted, and nobody within reach can tell whether a disk is old"
}

const twoLostSites = `If two sites are lost for good, see "Two lost sites" in docs/operate/recovery.md.`

func (a *Awaits) explain(commits bool) string {
	state := "The cluster does not commit, and waits for " + a.What
	if commits {
		state = "The cluster commits, but can move no role and take back no node that restarts, and waits for " + a.What
	}
	switch {
	case a.Stranded > 0:
		return fmt.Sprintf("%s, since no disk within reach has the present rows of %d of the %d buckets. Bring it back.", state, a.Stranded, keys.Buckets)
	case !a.Abandonable:
		return state + ", since too few of the nodes that decide on roles are within reach. Bring it back. " + twoLostSites
	}
	return fmt.Sprintf("%s. That is because %s. Bring it back, or if it is lost for good see `tidewater member abandon --help`.", state, a.Cause())
}

// Health is the verdict in a word.
type Health string

const (
	// Healthy means that nothing is wrong.
	Healthy Health = "healthy"
	// Degraded means that the cluster commits, and that something needs an operator or time.
	Degraded Health = "degraded"
	// Unavailable means that no node within reach commits. Nodes beyond reach may.
	Unavailable Health = "unavailable"
)

func (r *Report) judge(view *cluster.View) Verdict {
	v := Verdict{Health: Unavailable, Problems: r.problems(view), Survives: "This node cannot tell which further failure the cluster would survive."}
	serves := slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Alive && p.Status.Commits() })
	wait, obstacle := control.Awaited(view), control.SealObstacle(view).Explain(view.Epoch.Number)
	cannotTestify := func(member cluster.Process) bool {
		peer := view.Peer(member.Node)
		return !peer.Alive || peer.Status.Revision == view.Epoch.Revision && peer.Status.Forgot && !peer.Status.Seated
	}
	switch self := r.Member(r.Node); {
	case self == nil:
		v.Summary = fmt.Sprintf("%s has been removed from the cluster. Stop it, and ask another node.", r.Node)
	case r.Epoch == 0:
		v.Summary = fmt.Sprintf("%s is in no cluster yet. A new cluster starts once every node of its file is in touch with every other; "+
			"a new node of an old cluster waits for `tidewater member add`.", r.Node)
		for _, peer := range view.Peers {
			if peer.Alive && peer.Status.Epoch == 0 && peer.Status.Cluster != 0 {
				v.Problems = append(v.Problems, fmt.Sprintf("%s has files of an earlier cluster. No new one starts until its data folder is empty.", peer.Node))
			}
		}
	case self.State == CutOff:
		v.Summary = fmt.Sprintf("%s is cut off. It reaches no other site, so it commits nothing and serves no fresh read. "+
			"The other two sites go on if they reach each other. "+twoLostSites, r.Node)
	case wait != nil:
		v.Awaits = &Awaits{wait.Describe(view), wait.Nodes, wait.Restarted, wait.Abandonable, wait.Quorum, wait.Stranded}
		if v.Summary = v.Awaits.explain(serves && wait.LogsRun); serves && wait.LogsRun {
			v.Health = Degraded
			v.foresee(view)
		}
	case view.Epoch.Decides(cannotTestify):
		v.Summary = "The cluster waits, since most of the nodes that decide on roles have empty or old disks, or are away. " +
			"They may have committed without the rest. Put their own disks back. " + twoLostSites
	case !serves && obstacle != "":
		v.Summary = obstacle
	case !serves && lacksRows(view):
		v.Summary = "The cluster does not commit, since no node has the present rows of some buckets. " +
			"If that lasts, disks are old or empty in two sites. Restore a backup."
	case !serves && len(neededDisks(view)) > 0:
		v.Summary = fmt.Sprintf("The cluster does not commit, and waits for the disk of %s, since too few of the nodes that decide on roles can write. "+
			"Make room there, or stop a node whose disk has failed.", list(neededDisks(view), "or"))
	case !serves || !outlasts(view, func(*cluster.Peer) bool { return false }):
		v.Summary = "The cluster does not commit. That lasts a few seconds in a fail-over. " +
			"If it lasts longer, the others cannot safely go on without the nodes that are out of reach: " +
			"bring those back, or see \"A lost site\" in docs/operate/recovery.md."
	default:
		v.Health, v.Summary = Degraded, "The cluster is degraded, and commits."
		v.foresee(view)
		if len(v.Problems) == 0 && v.SurvivesSite {
			v.Health, v.Summary = Healthy, "The cluster is healthy."
		}
	}
	return v
}

// lacksRows reports whether all nodes are within reach, none is ready, and their stores and logs could not bring some bucket up to date.
func lacksRows(view *cluster.View) bool {
	mayHelp := func(p cluster.Peer) bool { return !p.Alive || p.Status.Ready }
	return !slices.ContainsFunc(view.Peers, mayHelp) && view.Recoverable(func(*cluster.Peer) bool { return true }) != keys.All
}

// neededDisks returns the members of the council whose disks are slow or full, if it has no majority without them.
func neededDisks(view *cluster.View) (nodes []string) {
	well := func(member cluster.Process) bool {
		peer := view.Peer(member.Node)
		return peer.Alive && !peer.Status.SlowDisk
	}
	for _, member := range view.Epoch.Council {
		if view.Peer(member.Node).Alive && !well(member) && !view.Epoch.Decides(well) {
			nodes = append(nodes, string(member.Node))
		}
	}
	return nodes
}

// foresee tries the loss of each site and of each node.
func (v *Verdict) foresee(view *cluster.View) {
	var sites, nodes []string
	links := newLinkGraph(view)
	for _, site := range view.Epoch.Sites() {
		if !survives(view, links, func(p *cluster.Peer) bool { return p.Site == site }) {
			sites = append(sites, string(site))
		} else {
			v.SurvivesSites = append(v.SurvivesSites, site)
		}
	}
	for _, member := range view.Epoch.Members {
		if !survives(view, links, func(p *cluster.Peer) bool { return p.Node == member.ID }) {
			nodes = append(nodes, string(member.ID))
		}
	}
	switch v.SurvivesSite, v.SurvivesNode = len(sites) == 0, len(nodes) == 0; {
	case v.SurvivesSite:
		v.Survives = "It would survive the loss of any one site, or of any one node."
	case v.SurvivesNode:
		v.Survives = fmt.Sprintf("It would survive the loss of any one more node, but not of site %s.", list(sites, "or"))
	default:
		v.Survives = fmt.Sprintf("It would not survive the loss of %s, nor of site %s: commits would stop.", list(nodes, "or"), list(sites, "or"))
	}
	if !v.SurvivesSite && slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Alive && p.Status.SlowDisk }) {
		v.Survives += " That takes each slow disk for a full one."
	}
}

// survives is outlasts for a loss that has yet to happen. The lost nodes may be the relays by which the others
// hear each other, and a disk that is slow may be full, and never save another vote or entry.
func survives(view *cluster.View, links linkGraph, lost func(*cluster.Peer) bool) bool {
	var left []int
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.Alive && !lost(peer) {
			left = append(left, i)
		}
	}
	group := make(map[*cluster.Peer]bool, len(left))
	for _, i := range links.inTouch(left) {
		group[&view.Peers[i]] = true
	}
	apart := func(p *cluster.Peer) bool { return !group[p] }
	return outlasts(view, apart) && canWrite(view, func(p *cluster.Peer) bool { return !apart(p) && !p.Status.SlowDisk })
}

// canWrite reports whether the nodes that write to their disks are a majority of the council. That spans two
// sites, so they can then make themselves the voters too.
func canWrite(view *cluster.View, writes func(*cluster.Peer) bool) bool {
	return view.Epoch.Decides(func(member cluster.Process) bool {
		return writes(view.Peer(member.Node)) && control.IsSeated(view, member)
	})
}

// outlasts reports whether the nodes within reach could go on committing without those that are lost.
// They must be in two sites, have every bucket and a good clock, and a majority of the council. And each log must
// keep its adjudicator, or enough voters to be sealed.
func outlasts(view *cluster.View, lost func(*cluster.Peer) bool) bool {
	remains := func(p *cluster.Peer) bool { return p.Alive && !lost(p) }
	sites, readable, stamps := map[cluster.Site]bool{}, keys.Set{}, false
	for i := range view.Peers {
		if peer := &view.Peers[i]; remains(peer) {
			sites[peer.Site], readable, stamps = true, readable.Union(peer.Status.Store.Complete).Union(peer.Status.Store.Salvage), stamps || !peer.Status.Fenced
		}
	}
	seated := func(member cluster.Process) bool {
		return remains(view.Peer(member.Node)) && control.IsSeated(view, member)
	}
	stays := func(v cluster.Process) bool { return view.Running(v) && remains(view.Peer(v.Node)) }
	losesAdjudicator := func(l cluster.Log) bool { return !stays(l.Adjudicator()) }
	cannotBeSealed := func(l cluster.Log) bool { return !view.Epoch.Blocks(&l, stays) }
	if slices.ContainsFunc(view.Epoch.Logs, losesAdjudicator) && slices.ContainsFunc(view.Epoch.Logs, cannotBeSealed) {
		return false
	}
	return len(sites) >= 2 && readable == keys.All && stamps && view.Epoch.Decides(seated)
}

func (r *Report) problems(view *cluster.View) []string {
	problems := []string{}
	add := func(format string, args ...any) { problems = append(problems, fmt.Sprintf(format, args...)) }
	reached := map[cluster.Site]bool{}
	for _, site := range r.Sites {
		reached[site.Name] = site.NodesUp > 0
		switch {
		case site.NodesUp == 0:
			add("Site %s is out of reach.", site.Name)
		case site.Buckets < keys.Buckets && r.Epoch > 0:
			add("Site %s has %d of the %d buckets, and needs another site for the rest.", site.Name, site.Buckets, keys.Buckets)
		}
		if site.Refused > 0 {
			add("Site %s is overloaded, and refuses %d requests a second.", site.Name, site.Refused)
		}
	}
	for _, link := range r.Links {
		problems = append(problems, link.problems()...)
	}
	problems = append(append(problems, damage(view)...), singleCopies(view)...)
	if view.StandbyIsLoading {
		standby := view.Peer(view.Epoch.Standby.Node)
		all := view.Peer(view.Epoch.Logs[0].Adjudicator().Node).Status.Warmth.Pages
		add("%s, the standby, is loading the adjudicator's rows into memory, and has %d%% of them. Restart no other node until it is done.",
			standby.Node, 100*standby.Status.Warmth.Pages/all)
	}
	if shortage := view.Shortage(); shortage.Level != cluster.SpaceAmple {
		add("The disk of %s is nearly full, with %d MiB left for rows, so roles that add more are refused. Drop tables, or add disk space.", shortage.Node, shortage.Spare>>20)
	}
	for _, n := range r.Nodes {
		switch {
		case n.State == Abandoned:
			add("%s was abandoned. Empty its data folder and start it, or remove it.", n.Name)
		case n.State == Unreachable && reached[n.Site]:
			add("%s is out of reach.", n.Name)
		case n.State == Fenced:
			add("%s takes no commits: its clock is %+.0f ms from the others (bound %.0f ms). Check its time service.", n.Name, n.ClockOffset, r.ClockBound)
		case max(n.ClockOffset, -n.ClockOffset) > 2*r.ClockBound:
			add("%s has a clock that is %+.0f ms from the others. It is fenced only once both other sites agree. Check its time service.", n.Name, n.ClockOffset)
		case n.State == SlowDisk:
			add("%s has a slow or full disk.", n.Name)
		case n.State == Stuck:
			add("%s is stuck: one of its cores has done nothing for seconds. Its log says which. Restart it if that lasts.", n.Name)
		case n.State == Sluggish:
			add("%s answers much more slowly than the other nodes of its site, and is given no role. Check its processor and network.", n.Name)
		case n.State == Blocked:
			add("%s cannot commit: its requests do not get through to an adjudicator.", n.Name)
		case n.State == Draining:
			add("%s is draining: %s.", n.Name, n.DrainAwaits)
		case n.State == Stopping, n.State == CatchingUp:
			add("%s is %s.", n.Name, n.State)
		case n.State == Serving && n.BucketsOnDisk < n.BucketsAssigned:
			add("%s is copying its rows, and has %d of its %d buckets.", n.Name, n.BucketsOnDisk, n.BucketsAssigned)
		case n.State == Serving && n.LacksHistory:
			add("%s is fetching the history of changes from other nodes. Empty no other disk until it has that.", n.Name)
		}
	}
	return problems
}

// list joins words as a sentence does: a, b or c.
func list(words []string, conjunction string) string {
	if last := len(words) - 1; last > 0 {
		return fmt.Sprintf("%s %s %s", strings.Join(words[:last], ", "), conjunction, words[last])
	}
	return strings.Join(words, "")
}
