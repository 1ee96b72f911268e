package control

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewater/internal/base/cluster"
)

// Every durable file says whose it is: control's own, each log segment, and the store. Any of them may be lost or
// put back by itself, so a node goes by all that it finds. It joins only the cluster that wrote them, and only if
// none is from before it was last abandoned or added. If an operator has since vouched for its disk, it must have that one.

// Files is what a node has found on its disk, beside control's own.
type Files struct {
	// Owners has the log's segments and the store, by their paths.
	Owners map[string]cluster.Owner
	// LastEpochs has the last epoch of which there is a segment, for each generation that wrote any.
	LastEpochs map[uint64]cluster.EpochNumber
	// Voted is from the watermark, and Remnant from the stores that were set aside.
	Voted   cluster.Voted
	Remnant cluster.Remnant
	// Store is the path of the store, or "" if it is empty. StoreBoot is the process that last wrote it.
	Store     string
	StoreBoot cluster.Boot
	// LogBoots are the processes that are known to have kept their logs here. OtherLogBoots says that there were more, whom no
	// list names. That speaks for no vouch: the process that one names has listed itself, and an old log may have lost its list.
	LogBoots      []cluster.Boot
	OtherLogBoots bool
}

// goesWith reports whether a file from before a vouch is of the disk on which control's file names these writers.
func (f *Files) goesWith(path string, writers []cluster.Boot, vouch cluster.Vouch) bool {
	if path == f.Store {
		return slices.Contains(writers, f.StoreBoot)
	}
	return f.hasLogsOf(vouch.Generation) || f.logsList(vouch.Boot) || f.logsList(writers...)
}

func (f *Files) logsList(boots ...cluster.Boot) bool {
	return slices.ContainsFunc(boots, func(boot cluster.Boot) bool { return slices.Contains(f.LogBoots, boot) })
}

// hasLogsOf reports whether some segment is of a generation, or of a later one.
func (f *Files) hasLogsOf(generation uint64) bool {
	for path, owner := range f.Owners {
		if path != f.Store && owner.Generation >= generation {
			return true
		}
	}
	return false
}

// storeGoesWithLogs reports whether a store from before a vouch was written on the disk that has the logs. writers are as in saved,
// and speak for a store that is older than the list of boots.
func (f *Files) storeGoesWithLogs(vouch cluster.Vouch, writers []cluster.Boot) bool {
	return f.justUpgraded(vouch) || f.logsList(f.StoreBoot) || slices.Contains(writers, f.StoreBoot) && f.logsList(writers...)
}

// mayAllBeVouchedFor reports false if the logs, or else the store, are from before a vouch and of another disk than it names.
func (f *Files) mayAllBeVouchedFor(vouch cluster.Vouch, writers []cluster.Boot) bool {
	if f.hasLogsOf(0) && !f.hasLogsOf(vouch.Generation) && !f.logsList(vouch.Boot) {
		return false
	}
	return f.Store == "" || f.Owners[f.Store].Generation >= vouch.Generation || f.storeGoesWithLogs(vouch, writers)
}

// hasLeftSegments reports whether some segment is of a history that a revision has left. The other files may all be right.
func (f *Files) hasLeftSegments(e *cluster.Epoch) bool {
	for generation, number := range f.LastEpochs {
		if e.HasLeft(number, generation) {
			return true
		}
	}
	return false
}

// diskIdentity knows whose files the node has, and so which revisions and which peers are of its history.
type diskIdentity struct {
	*common
	provenance
	// boots are those of the processes that have run on this disk, this one included.
	boots []cluster.Boot
	// upgraded and writers are as in saved.
	upgraded bool
	writers  []cluster.Boot
	// found is what the node started with, and foundWriters what control's file then named.
	found        Files
	foundWriters []cluster.Boot
	// fileless says that the node found no file of control's. forgotten is as in saved.
	fileless  bool
	forgotten cluster.Boot
	// refused says that the cluster has gone on without the files that this node has.
	refused bool
	// rivalled says that it has been told of another history, which seems later than its own.
	rivalled bool
}

// provenance sums up the owners of the files that a node has, or has had since it started.
type provenance struct {
	// cluster is 0 while the disk is blank.
	cluster uint64
	// earliest and latest are generations.
	earliest, latest uint64
	// drawn is as in cluster.Status.
	drawn []uint64
}

func (p *provenance) note(owner cluster.Owner) {
	if p.cluster == 0 {
		*p = provenance{cluster: owner.Cluster, earliest: owner.Generation, latest: owner.Generation}
	}
	p.earliest, p.latest = min(p.earliest, owner.Generation), max(p.latest, owner.Generation)
	if owner.Generation >= cluster.FirstDrawn && !slices.Contains(p.drawn, owner.Generation) {
		p.drawn = append(slices.Clip(p.drawn), owner.Generation)
	}
}

// knows reports whether a generation is one of the history that this node has.
func (id *diskIdentity) knows(generation uint64) bool {
	return generation < cluster.FirstDrawn || id.epoch.Descends(generation) || slices.Contains(id.drawn, generation)
}

// isStranger reports whether a node has files of another history, or of a generation that this node has yet to hear of.
func (id *diskIdentity) isStranger(status *cluster.Status) bool {
	if id.epoch.Number == 0 {
		return false // Its files name only some generations of its history.
	}
	return slices.ContainsFunc(status.Drawn, func(generation uint64) bool { return !id.knows(generation) })
}

// forgetStrangers drops what a node heard before it had a revision to judge by. The other cores listen to any process that the view names.
func (c *Control) forgetStrangers() {
	maps.DeleteFunc(c.detector.peers, func(_ cluster.NodeID, p *peer) bool { return c.identity.isStranger(p.last.status) })
}

// meetRival notes a revision that seems later than this node's files, and does not come from them. Each history has then gone on
// without the other, and only an operator knows which is wanted. So neither takes anything from the other, or is told to give way.
func (id *diskIdentity) meetRival() {
	if id.rivalled = true; id.complain.Due(id.env.Now(), complainEvery) {
		id.env.Logger().Error("another node has a history that an operator began without this one's; keep the disks with which the cluster " +
			"went on last, empty the data folders of the other nodes, and restart those that do not serve")
	}
}

// yieldsToRival reports whether a node that has yet to serve should leave its history alone, since it has met one that seems later.
func (c *Control) yieldsToRival() bool { return c.identity.rivalled && !c.everJoined }

// lostEpoch is as in cluster.Status. A node votes in no epoch before that is decided.
func (id *diskIdentity) lostEpoch() (last cluster.EpochNumber) {
	for _, number := range id.found.LastEpochs {
		if number > id.epoch.Number && !id.refused {
			last = max(last, number)
		}
	}
	return last
}

// trace settles whose the disk is, or says why its files cannot be used together.
func (id *diskIdentity) trace(files Files) error {
	const advice = "put this node's own files back, or empty its data folder and let it fetch all from the others"
	id.note(id.epoch.Owner(id.board.Self.Node))
	witness := id.fs.PathJoin(id.dir, stateFile)
	self := id.epoch.Member(id.board.Self.Node)
	for _, path := range slices.Sorted(maps.Keys(files.Owners)) {
		owner := files.Owners[path]
		switch {
		case owner.Cluster == 0:
			continue // It is of format 4.
		case owner.Node != id.board.Self.Node:
			return fmt.Errorf("%s belongs to node %s; %s", path, owner.Node, advice)
		case id.cluster == 0:
			witness = path
		case owner.Cluster != id.cluster:
			return fmt.Errorf("%s and %s are of different clusters; %s", path, witness, advice)
		case owner.Generation < id.epoch.Generation && !id.epoch.Descends(owner.Generation):
			return fmt.Errorf("%s and %s are of different histories of the cluster; %s", path, witness, advice)
		case self != nil && owner.Generation < self.Generation:
			return fmt.Errorf("%s is from before this node was abandoned or added; %s", path, advice)
		case self != nil && owner.Generation < self.Vouch.Generation && !files.goesWith(path, id.writers, self.Vouch):
			// The disk's own files are as early, until they have been written again. A later process writes the later generation.
			return fmt.Errorf("%s is not from the disk that an operator has vouched for; %s", path, advice)
		}
		id.note(owner)
	}
	if files.hasLeftSegments(id.epoch) {
		return fmt.Errorf("the log in %s has a file with commits that the cluster has gone on without; %s", id.dir, advice)
	}
	if err := id.claimUnowned(files, witness); err != nil {
		return fmt.Errorf("%w; %s", err, advice)
	}
	return nil
}

// mayAdopt reports false of a revision of another cluster, of one from a history that has been abandoned, and of one
// that has gone on without this node's files.
func (id *diskIdentity) mayAdopt(next *cluster.Epoch) bool {
	if id.cluster == 0 {
		return true
	}
	if next.Cluster != id.cluster || next.Generation < id.latest {
		return false
	}
	if slices.ContainsFunc(id.drawn, func(generation uint64) bool { return !next.Descends(generation) }) {
		id.meetRival()
		return false
	}
	// A node that was removed cannot tell whether it was abandoned first. If it took on the new generation,
	// its files would pass for that one's.
	self := next.Member(id.board.Self.Node)
	if self == nil && next.Generation == id.latest || self != nil && self.Generation <= id.earliest && id.isVouchedFor(self) && !id.found.hasLeftSegments(next) {
		return true
	}
	if id.refused = true; id.complain.Due(id.env.Now(), complainEvery) {
		id.env.Logger().Error("an operator has abandoned this node, removed it, or vouched for another disk of its, and the cluster has gone on without this one; " +
			"stop it, empty its data folder, and start it again")
	}
	return false
}

// isVouchedFor reports false of a disk from before the member's Vouch, unless it is the one that this names.
func (id *diskIdentity) isVouchedFor(self *cluster.Member) bool {
	// Control's file may have been lost or early, so that trace knew nothing of this vouch. One later file does not speak for the rest.
	known := id.epoch.Member(self.ID)
	judged := known != nil && known.Vouch.Generation >= self.Vouch.Generation || self.Vouch.Boot == id.board.Self.Boot
	if !judged && !id.found.mayAllBeVouchedFor(self.Vouch, id.foundWriters) {
		return false
	}
	return self.Vouch.Generation <= id.latest || slices.Contains(id.boots, self.Vouch.Boot)
}

// generation returns what this node shows the others, who exclude it if that is too low. It has adopted its revision, so
// its files count as being from the generation in which they were vouched for.
func (id *diskIdentity) generation() uint64 {
	if self := id.epoch.Member(id.board.Self.Node); self != nil {
		return max(id.earliest, self.Vouch.Generation)
	}
	return id.earliest
}

// mayTell reports whether this node may pass its revision on to another. Until it reaches another site it may have
// been abandoned without knowing, and a mate that has just been emptied would be refused again for having listened.
func (c *Control) mayTell(node cluster.NodeID, theirs *cluster.Status) bool {
	view := c.board.View.Load()
	site := view.Self().Site
	inTouch := slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Alive && p.Site != site })
	if c.identity.refused || c.yieldsToRival() {
		return false
	}
	return inTouch || theirs.Cluster != 0 || c.epoch.SiteOf(node) != site
}

// hasLeftovers reports whether a cluster that has yet to be founded has a node with another's files. They may be
// all that is left of that one. But if a first epoch has been proposed, they may be its own, written just before a crash.
func (c *Control) hasLeftovers(view *cluster.View) bool {
	if c.epoch.Number > 0 || c.council != nil && slices.ContainsFunc(c.council.state.entries, func(e raftpb.Entry) bool { return len(e.Data) > 0 }) {
		return false
	}
	return slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool { return p.Status.Cluster != 0 })
}

func (id *diskIdentity) complainOfLeftovers(view *cluster.View, now time.Duration) {
	if id.epoch.Number > 0 || id.cluster == 0 {
		return
	}
	mayKnow := func(p cluster.Peer) bool { return !p.Alive || p.Status.Epoch > 0 }
	if !slices.ContainsFunc(view.Peers, mayKnow) && id.complain.Due(now, complainEvery) {
		id.env.Logger().Error("this node has files of a cluster that no other node knows, so no new cluster is founded; "+
			"if nothing in it is needed, stop it, empty its data folder, and start it again", "folder", id.dir)
	}
}

// foreign reports whether a node belongs to another cluster of the same name.
func (id *diskIdentity) foreign(node cluster.NodeID, theirs uint64) bool {
	foreign := theirs != 0 && id.cluster != 0 && theirs != id.cluster
	if foreign && id.complain.Due(id.env.Now(), complainEvery) {
		id.env.Logger().Error("ignoring a node of another cluster; one of the two has the wrong data folder", "peer", node)
	}
	return foreign
}

// isBlank is as in cluster.Evidence.
func (id *diskIdentity) isBlank() bool {
	elsewhere := func(voter cluster.Process) bool {
		return voter.Node == id.board.Self.Node && !slices.Contains(id.boots, voter.Boot)
	}
	return !id.found.OtherLogBoots && slices.ContainsFunc(id.epoch.Logs, func(l cluster.Log) bool {
		return slices.ContainsFunc(slices.Concat(l.VoterSets()...), elsewhere)
	})
}

// forgotSeat reports whether the council names a process of this node that is known not to have run on this disk, or
// whose votes were lost with control's file.
func (id *diskIdentity) forgotSeat() bool {
	remembered := id.boots[slices.Index(id.boots, id.forgotten)+1:]
	return id.epoch.Number > 0 && !id.found.predateBoots() && slices.ContainsFunc(id.epoch.Council, func(member cluster.Process) bool {
		return member.Node == id.board.Self.Node && !slices.Contains(remembered, member.Boot)
	})
}

func (id *diskIdentity) evidence() cluster.Evidence {
	e := cluster.Evidence{
		Blank: id.isBlank(), LogDamaged: id.board.LogDamaged.Load(), LostEpoch: id.lostEpoch(),
		Logged: *id.board.Logged.Load(), Unreceived: *id.board.Unreceived.Load(), Remnant: id.found.Remnant,
	}
	if id.found.Voted.Epoch > id.epoch.Number {
		e.Voted = id.found.Voted
	}
	return e
}
