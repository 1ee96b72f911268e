package control

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// A node that has restarted cannot tell whether its disk is old, so the cluster sometimes waits for nodes
// that could [R8]. If those will never answer, an operator can abandon them, and thereby vouches for the
// disks that are left. The others then stop listening to them, recover their seats and seal the logs without
// their word, and mark them in the next revision. A node that is so marked may have commits, or whole
// epochs, that the rest have gone on without. So it is excluded until it shows its new
// generation, which only a blank disk takes on.

// Wait is why a cluster commits nothing, or can change no role, although two of its sites are in touch.
type Wait struct {
	// Nodes are out of reach, and needed.
	Nodes []cluster.NodeID
	// Restarted are the nodes within reach whose disks are in doubt.
	Restarted []cluster.NodeID
	// LogsRun says that each log has its adjudicator and a quorum, and only the council is stuck.
	LogsRun bool
	// Abandonable says that the rest could go on without Nodes, on an operator's word.
	Abandonable bool
	// Quorum says that Nodes were enough to commit, with those whose logs are damaged. No other need have what they acknowledged.
	Quorum bool
	// Stranded counts the buckets whose rows the nodes within reach could not bring up to date.
	Stranded int
}

// Awaited returns what the cluster waits for, or nil if it needs nobody who is out of reach.
func Awaited(view *cluster.View) *Wait {
	epoch := view.Epoch
	stopped := func(l cluster.Log) bool {
		return !view.Running(l.Adjudicator()) || !epoch.Quorum(l.Voters).Commits(view.Running)
	}
	if epoch.Number == 0 {
		return nil
	}
	alive := func(p cluster.Process) bool { return view.Peer(p.Node).Alive }
	seated := func(p cluster.Process) bool { return IsSeated(view, p) }
	var needed []cluster.Process
	if _, recoverable := dispensable(view); !recoverable && !epoch.Decides(seated) {
		needed = epoch.Council
	}
	// One adjudicator that is lost ends the epoch, and so all of its logs.
	ends := slices.ContainsFunc(leaders(epoch), func(p cluster.Process) bool { return !view.Running(p) })
	for i := range epoch.Logs {
		if log := &epoch.Logs[i]; ends && !sealable(view, log, anyPeer) {
			needed = slices.Concat(needed, slices.Concat(log.VoterSets()...))
		}
	}
	w := &Wait{LogsRun: !slices.ContainsFunc(epoch.Logs, stopped)}
	for _, p := range needed {
		if !alive(p) {
			w.Nodes = appendNew(w.Nodes, p.Node)
		} else if !view.Running(p) {
			w.Restarted = appendNew(w.Restarted, p.Node)
		}
	}
	if len(w.Nodes) == 0 {
		return nil
	}
	absent := func(p cluster.Process) bool { return !alive(p) }
	unreliable := func(p cluster.Process) bool { return absent(p) || view.Peer(p.Node).Status.LogDamaged }
	unseen := func(l cluster.Log) bool { return !slices.ContainsFunc(slices.Concat(l.VoterSets()...), alive) }
	w.Quorum, w.Stranded = couldCommit(epoch, unreliable), stranded(view, nil)
	w.Abandonable = !epoch.Decides(absent) && !slices.ContainsFunc(epoch.Logs, unseen) && w.Stranded == 0
	slices.Sort(w.Nodes)
	slices.Sort(w.Restarted)
	return w
}

// couldCommit reports whether some voters are enough to make an entry of some log durable.
func couldCommit(epoch *cluster.Epoch, among func(cluster.Process) bool) bool {
	return slices.ContainsFunc(epoch.Logs, func(l cluster.Log) bool {
		return !epoch.Blocks(&l, func(p cluster.Process) bool { return !among(p) })
	})
}

// reconsiderAbandoning forgets the requests to abandon nodes if the next revision, which was proposed before them, has made those
// nodes a quorum. They may have committed under it, and the operator has been told that nothing would be lost.
func (p *placement) reconsiderAbandoning(next *cluster.Epoch) {
	abandoning := p.abandoning()
	among := func(peer cluster.Process) bool { return slices.Contains(abandoning, peer.Node) }
	if couldCommit(next, among) && !couldCommit(p.epoch, among) {
		p.changes = slices.DeleteFunc(p.changes, func(w pendingChange) bool { return w.Kind == Abandon })
	}
}

// stranded counts the buckets that would be lost for good with the nodes that are out of reach, and with some more. Logs are
// trimmed once stores in two sites have flushed them, so that can be so of two nodes that are no quorum of any log.
func stranded(view *cluster.View, also []cluster.NodeID) int {
	return keys.Buckets - view.Recoverable(func(p *cluster.Peer) bool { return p.Alive && !slices.Contains(also, p.Node) }).Len()
}

// Describe names the awaited nodes, and whole sites by their own names.
func (w *Wait) Describe(view *cluster.View) string {
	var names []string
	for _, node := range w.Nodes {
		site := view.Epoch.SiteOf(node)
		if slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Site == site && p.Alive }) {
			names = append(names, string(node))
		} else {
			names = appendNew(names, fmt.Sprint("site ", site))
		}
	}
	return strings.Join(names, " and ")
}

// abandoning returns the members that an operator has asked to abandon, and that no revision marks yet.
func (p *placement) abandoning() (nodes []cluster.NodeID) {
	for _, w := range p.changes {
		if w.Kind == Abandon && !w.granted(p.epoch) {
			nodes = append(nodes, w.Member.ID)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// excludes reports whether a message is from a disk that the cluster has gone on without: that of a node that has been
// abandoned, another than the one that was vouched for, or one of another history.
func (c *Control) excludes(from cluster.Process, message any) bool {
	member := c.epoch.Member(from.Node)
	if member == nil || from == c.board.Self {
		return false
	}
	if slices.Contains(c.placement.abandoning(), from.Node) {
		return true
	}
	if m, ok := message.(*announcement); ok && !c.identity.knows(m.epoch.Generation) {
		return false // Its sender's pings cannot pass until this is adopted, which it is only if it descends from our files.
	}
	p, shown := c.detector.peer(from.Node), uint64(0)
	m, pinged := message.(*ping)
	if relayed, ok := message.(*relayedPing); ok {
		m, pinged = &relayed.ping, true
	}
	if pinged {
		shown = m.status.Generation
	} else if p.boot == from.Boot {
		shown = p.last.status.Generation
	}
	due := member.Generation
	if from.Boot != member.Vouch.Boot {
		due = max(due, member.Vouch.Generation)
	}
	excluded := shown < due || pinged && c.identity.isStranger(m.status)
	if excluded && pinged && c.mayTell(from.Node, m.status) && p.announced.Due(c.env.Now(), 3*pingEvery) {
		c.env.Send(from.Node, actor.Control, &announcement{c.epoch}) // It adopts this if it is blank, or else tells its operator.
	}
	return excluded
}
