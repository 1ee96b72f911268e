// Package seal decides where an epoch is cut. It is a pure function of what the disks report: it has no
// state, no clock and no I/O. Control gathers the reports, calls Decide, and sends what the verdict asks for.
//
// A cut makes the commits below it exist, and voids those above. So it must lie at or above every commit that
// a frontier can have seen. What the disks say about that is of two kinds (report.go):
//
//   - A Report says how far a disk has a log, and how far it may have had it. The log ends at the highest that any
//     has. A commit beyond that end needed a quorum, so each quorum must have a voter that denies it (end.go).
//   - A Proof says that a log was durable through some timestamp. No log ends below a proof, whatever its source.
//
// If one site at most has bad disks, the reports alone give a right cut, and no proof ever stands against it. Proofs are for when two
// sites are bad. A new sign of a disk's past thus needs no new rule here: Examine or Read turns it into one of the two.
//
// Anyone may seal at any time without harm to a promise, and any cut that Decide finds is a right one. The council only picks among them.
package seal

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// Facts is all that a verdict depends on.
type Facts struct {
	Epoch *cluster.Epoch
	// Nodes are those within reach, nearest first.
	Nodes []Node
	// Reports has the last report of each process, for each log. Some of the processes may have ended since.
	Reports [][]Report
	// Abandoning are the nodes that an operator has asked to go on without, and that no revision marks yet.
	// The operator thereby vouches for the other disks, and gives up what only these have.
	Abandoning []cluster.NodeID
	// Leaving is the congested site for whose sake the epoch ends, or "".
	Leaving cluster.Site
	// Offered is the cut of the offer in the council's log, or 0. Only an epoch with one log has offers (offer.go).
	Offered clock.Timestamp
}

// Node is a process within reach.
type Node struct {
	cluster.Process
	Disk Disk
	// These say how soon it is likely to answer. They choose among right cuts, and whom to ask.
	Late, Stuck, SlowDisk, Far bool
}

// Stage is how far a seal has come.
type Stage uint8

const (
	// Waiting has no cut yet.
	Waiting Stage = iota
	// Copying has a cut, up to which some log is not yet in two sites.
	Copying
	// Sealed has a cut that may be proposed.
	Sealed
)

// Verdict is what follows from the facts.
type Verdict struct {
	Stage Stage
	Offer Offer
	// Obstacle says why the stage is Waiting.
	Obstacle Obstacle
	// Cut is the least of the logs' ends. Holders has the nodes that have some of each log. Both are set unless the stage is Waiting.
	Cut     clock.Timestamp
	Holders [][]cluster.NodeID
	// Ask are the requests to send, for as long as verdicts have them.
	Ask []Request
	// Reports are those of the facts that still hold. The next facts begin with these.
	Reports [][]Report
}

// Request asks a node to stop voting in a log, and to report on it.
type Request struct {
	To  cluster.NodeID
	Log cluster.LogID
	// CopyFrom, if set, is a node from which it should also fetch the log's last entries.
	CopyFrom cluster.NodeID
}

// Decide returns the verdict on some facts, which it leaves as they are.
func Decide(f Facts) Verdict {
	v := Verdict{Cut: cluster.Never, Reports: slices.Clone(f.Reports)}
	if v.Obstacle = f.unreachable(); v.Obstacle.Reason != None {
		clear(v.Reports) // They may be from the very disks that are to be replaced.
		return v
	}
	v.Ask = f.askVoters()
	if v.Obstacle = f.findCut(&v); v.Obstacle.Reason != None {
		if !f.offerStands(v.Reports) {
			return v
		}
		v.Obstacle, v.Cut = Obstacle{}, f.Offered
	}
	v.Stage = Sealed
	for i := range f.Epoch.Logs {
		f.secure(&v, cluster.LogID(i))
	}
	v.Offer = f.judgeOffer(&v)
	return v
}

// findCut lowers the verdict's cut to the end of each log, or returns what is in the way.
func (f *Facts) findCut(v *Verdict) Obstacle {
	for i := range f.Epoch.Logs {
		id := cluster.LogID(i)
		if mending(v.Reports[id]) {
			v.Reports[id] = f.ofRunning(v.Reports[id]) // A process that has gone can neither get entries nor give them.
		}
		end, obstacle := f.end(id, v.Reports[id])
		if obstacle.Reason != None {
			return obstacle
		}
		if witnesses, obstacle := f.formerVoters(id, v.Reports[id], end); len(witnesses) > 0 {
			for _, node := range witnesses {
				v.Ask = append(v.Ask, Request{To: node, Log: id})
			}
			return obstacle
		}
		if f.Offered != 0 {
			end = min(end, f.Offered)
		}
		if obstacle := f.disproof(id, end); obstacle.Reason != None {
			// The operator is about to exchange disks, and those that are taken out must no longer speak.
			for other := range v.Reports {
				v.Reports[other] = f.ofRunning(v.Reports[other])
			}
			return obstacle
		}
		v.Cut = min(v.Cut, end)
	}
	return f.successor() // Epoch 0 has no log to hold that against.
}

// successor returns a proof that the epoch has ended before, which no end can satisfy.
func (f *Facts) successor() Obstacle { return f.disproof(0, cluster.Never) }

// proofs returns those that count, of the revision and of the disks within reach.
func (f *Facts) proofs() []Proof {
	proofs := revisionProofs(f.Epoch)
	for i := range f.Nodes {
		proofs = append(proofs, f.Nodes[i].Disk.Proofs...)
	}
	return slices.DeleteFunc(proofs, func(p Proof) bool { return len(f.Abandoning) > 0 && p.Source.mayBeGivenUp() })
}

// disproof returns the gravest proof that a log went on beyond an end.
func (f *Facts) disproof(id cluster.LogID, end clock.Timestamp) (gravest Obstacle) {
	for _, p := range f.proofs() {
		if p.exceeds(id, end) {
			gravest = graver(gravest, Obstacle{p.Source, p.Witness})
		}
	}
	return gravest
}

// unreachable returns a proof of the revision's if no frontier within reach could get that far by the logs within reach. A log's end shows
// nothing of a gap before it. To wait costs nothing: no successor commits until a frontier has passed the cut, and that needs no seal.
func (f *Facts) unreachable() Obstacle {
	var frontier clock.Timestamp
	var logged []cluster.Stretch
	for i := range f.Nodes {
		frontier, logged = max(frontier, f.Nodes[i].Disk.Frontier), append(logged, f.Nodes[i].Disk.Logged...)
	}
	for _, p := range f.proofs() {
		if p.Witness == "" && !f.Epoch.Reaches(p.Through, frontier, logged) {
			return Obstacle{Reason: p.Source}
		}
	}
	return Obstacle{}
}

func (f *Facts) askVoters() (requests []Request) {
	for i := range f.Epoch.Logs {
		for _, voter := range voters(&f.Epoch.Logs[i]) {
			requests = appendNew(requests, Request{To: voter.Node, Log: cluster.LogID(i)})
		}
	}
	return requests
}

// secure notes who has a log as far as the cut. Unless two sites do, it asks for a copy, since the cut will make those entries exist.
func (f *Facts) secure(v *Verdict, id cluster.LogID) {
	copies := f.copies(v.Reports[id], v.Cut)
	sites := f.sitesOf(copies)
	holders := slices.Clone(f.Epoch.Logs[id].Holders)
	for _, node := range copies {
		holders = appendNew(holders, node)
	}
	v.Holders = append(v.Holders, holders)
	if len(sites) >= 2 {
		return
	}
	v.Stage = Copying
	if len(copies) == 0 {
		v.Reports[id] = f.ofRunning(v.Reports[id]) // The only copy has gone away. The other reports may be enough for a lower cut.
		return
	}
	for _, node := range f.copiers(&f.Epoch.Logs[id], sites[0]) {
		v.Ask = append(v.Ask, Request{To: node, Log: id, CopyFrom: copies[0]})
	}
}

// copies returns the nodes that have a log on disk as far as the cut, the best source first. The
// voters at home go on hearing from the other sites, so mostly this needs no question to those.
func (f *Facts) copies(reports []Report, cut clock.Timestamp) []cluster.NodeID {
	var quick, slow []cluster.NodeID
	for _, node := range f.Nodes {
		isItsCopy := func(c cluster.Copy) bool { return c.Process == node.Process && c.Synced >= cut }
		switch {
		case node.Late || !slices.ContainsFunc(reports, func(r Report) bool { return slices.ContainsFunc(r.Copies, isItsCopy) }):
		case node.SlowDisk:
			slow = append(slow, node.Node)
		default:
			quick = append(quick, node.Node)
		}
	}
	return f.findable(append(quick, slow...), cut)
}

// sitesOf returns the sites of some nodes, in their order.
func (f *Facts) sitesOf(nodes []cluster.NodeID) (sites []cluster.Site) {
	for _, node := range nodes {
		sites = appendNew(sites, f.Epoch.SiteOf(node))
	}
	return sites
}

// copiers returns the nodes that should copy a log from the one site that has it. Every voter within reach is asked, since any of
// them may be slow. Another node stands in if none is near and has a good disk.
func (f *Facts) copiers(log *cluster.Log, source cluster.Site) (nodes []cluster.NodeID) {
	elsewhere := func(n Node) bool { return f.Epoch.SiteOf(n.Node) != source }
	covered := false
	for _, voter := range log.Voters {
		if node := f.node(voter.Node); node != nil && elsewhere(*node) {
			nodes, covered = append(nodes, node.Node), covered || !node.SlowDisk && !node.Far
		}
	}
	if i := slices.IndexFunc(f.Nodes, func(n Node) bool { return elsewhere(n) && !n.SlowDisk }); !covered && i >= 0 {
		nodes = append(nodes, f.Nodes[i].Node)
	}
	return nodes
}

// node returns nil for one that is out of reach.
func (f *Facts) node(id cluster.NodeID) *Node {
	if i := slices.IndexFunc(f.Nodes, func(n Node) bool { return n.Node == id }); i >= 0 {
		return &f.Nodes[i]
	}
	return nil
}

func (f *Facts) running(p cluster.Process) bool {
	node := f.node(p.Node)
	return node != nil && node.Process == p
}

func (f *Facts) ofRunning(reports []Report) []Report {
	return where(reports, func(r Report) bool { return f.running(r.From) })
}

func where(reports []Report, holds func(Report) bool) []Report {
	return slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return !holds(r) })
}

func appendNew[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}
