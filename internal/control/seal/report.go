package seal

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// State is what a disk knows of the votes that its node has given in a log.
type State uint8

const (
	// Intact has all of them, as far as it can tell. A disk that was put back whole cannot tell [R8].
	Intact State = iota
	// Damaged may have had entries up to the report's Had.
	Damaged
	// Unknown is not the disk on which they were given, or is an earlier copy of that.
	Unknown
)

// Report is what one process says of one log, once it has stopped voting there.
type Report struct {
	From  cluster.Process
	State State
	// End is how far it has the log. Had is how far it may have had it, which is further only after damage.
	End, Had clock.Timestamp
	// Kept is how far it has whole entries after a gap, or 0. Mending says that it has yet to ask all nodes for what is missing.
	Kept    clock.Timestamp
	Mending bool
	Copies  []cluster.Copy
	// Durable is how far it has counted a quorum.
	Durable clock.Timestamp
}

// Read turns a disk's answer to a seal into a report.
func Read(from cluster.Process, e cluster.LogEvidence) Report {
	r := Report{From: from, End: e.End, Had: max(e.End, e.Beyond, e.Lost), Kept: e.Beyond, Mending: e.Mending, Copies: e.Copies, Durable: e.Durable}
	switch {
	case e.Blank:
		r.State = Unknown
	case r.Had > r.End:
		r.State = Damaged
	}
	return r
}

// Proof shows that a log of the epoch was durable through a timestamp. That is Never if the epoch has ended before.
type Proof struct {
	Source Reason
	// Witness is the node whose disk shows it, or "" for the revision itself.
	Witness cluster.NodeID
	Through clock.Timestamp
	// log is the one that it is about, unless it is about all.
	log cluster.LogID
	all bool
}

func (p Proof) exceeds(id cluster.LogID, end clock.Timestamp) bool {
	return (p.all || p.log == id) && (p.Through > end || p.Through == cluster.Never)
}

// revisionProofs returns what the revision itself shows, the graver first.
func revisionProofs(epoch *cluster.Epoch) []Proof {
	return []Proof{{Source: BeforeStart, Through: epoch.Start, all: true}, {Source: BeforeCheckpoint, Through: epoch.Checkpoint, all: true}}
}

// Disk is what a node's heartbeat says of its disk, in the terms of one revision.
type Disk struct {
	Proofs []Proof
	// Frontier is how far its store has got, and Logged what it has whole of the logs. The list may be a second old.
	Frontier clock.Timestamp
	Logged   []cluster.Stretch
	// Blank and Damaged say that some log would be reported as Unknown, or as Damaged. Asked says that a seal has had such a report.
	Blank, Damaged, Asked bool
}

// Examine turns a node's heartbeat into what it shows of an epoch.
func Examine(epoch *cluster.Epoch, node cluster.NodeID, s *cluster.Status) Disk {
	d := Disk{Frontier: s.Store.Frontier, Logged: s.Logged, Blank: s.Blank, Damaged: s.LogDamaged, Asked: s.Sealed}
	prove := func(source Reason, through clock.Timestamp) {
		if through > epoch.Start {
			d.Proofs = append(d.Proofs, Proof{Source: source, Witness: node, Through: through, all: true})
		}
	}
	// One history cannot have a later epoch with a revision that is no higher.
	crossed := s.Generation == epoch.Generation && s.Epoch > epoch.Number && s.Revision <= epoch.Revision
	if crossed || s.LostEpoch > epoch.Number || s.Voted.Follows(epoch) {
		prove(LaterEpoch, cluster.Never)
	}
	// A node in a later epoch has got beyond this one's cut by right.
	if s.Epoch <= epoch.Number {
		prove(StoreAhead, s.Store.Frontier)
	}
	prove(KnownDurable, s.Remnant.In(epoch))
	for _, u := range s.Unreceived {
		if u.Epoch == epoch.Number && u.Through > epoch.Start {
			d.Proofs = append(d.Proofs, Proof{Source: KnownDurable, Witness: node, Through: u.Through, log: u.Log})
		}
	}
	return d
}

// NoteTwin says that the disk's epoch is no successor of this one, whatever its number. Its store then has no right to be beyond the cut.
func (d *Disk) NoteTwin(node cluster.NodeID) {
	d.Proofs = append(d.Proofs, Proof{Source: StoreAhead, Witness: node, Through: d.Frontier, all: true})
}

// has returns how far the disk lists one of the epoch's logs, or the epoch's start.
func (d *Disk) has(epoch *cluster.Epoch, id cluster.LogID) clock.Timestamp {
	end := epoch.Start
	for _, s := range d.Logged {
		if s.Epoch == epoch.Number && s.Log == id {
			end = max(end, s.Through)
		}
	}
	return end
}
