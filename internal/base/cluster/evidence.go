package cluster

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

// Evidence is what a node's heartbeat says about the past of its disk. A seal reads it, so commits rest on it
// where disks in two sites are bad. It must be complete in a process's first heartbeat.
type Evidence struct {
	// Blank says that a process of the node which had another disk, or a later state of this one, is a voter of some log.
	Blank bool
	// LogDamaged says that one of its logs goes on after a damaged entry, which it has yet to get from another node, or lacks an end that a seal may need.
	LogDamaged bool
	// LostEpoch is the last epoch of which it has a log, if that is later than the epoch that it knows. Otherwise it is 0.
	LostEpoch EpochNumber
	// Voted is what its watermark told of at the start, if that is later than the epoch that it knows. Otherwise it is zero.
	Voted Voted
	// Logged is what it has of the logs, as far back as stores may need.
	Logged []Stretch
	// Unreceived are the ends of logs that it knows to be durable, and does not have.
	Unreceived []Stretch
	// Remnant is what it found at the start of the stores that it has set aside.
	Remnant Remnant
}

// Fields implements wire.Value.
func (e *Evidence) Fields(c *wire.Codec) {
	wire.Flags(c, &e.Blank, &e.LogDamaged)
	wire.Int(c, &e.LostEpoch)
	e.Voted.Fields(c)
	wire.Slice(c, &e.Logged)
	wire.Slice(c, &e.Unreceived)
	e.Remnant.Fields(c)
}

// LogEvidence is what a process tells a seal about one log, once it has stopped voting there.
type LogEvidence struct {
	// End is at or above all that the process has voted for. If it is no voter, End is what its disk had.
	End clock.Timestamp
	// Beyond, if not 0, is how far its disk has the log after a gap. End rises to there once the gap is filled.
	Beyond clock.Timestamp
	// Mending says that it has yet to ask all nodes for that.
	Mending bool
	// Lost, if not 0, is how far the node may have voted for entries that were at the damaged end of a file.
	Lost clock.Timestamp
	// Blank says that its disk is not the one on which an earlier process of the node has voted.
	Blank bool
	// Copies are those that it knows of.
	Copies []Copy
	// Durable is how far it has counted a quorum, if it is a voter.
	Durable clock.Timestamp
}

// Fields implements wire.Value.
func (e *LogEvidence) Fields(c *wire.Codec) {
	wire.Fixed(c, &e.End)
	wire.Fixed(c, &e.Beyond)
	wire.Fixed(c, &e.Lost)
	wire.Flags(c, &e.Mending, &e.Blank)
	wire.Slice(c, &e.Copies)
	wire.Fixed(c, &e.Durable)
}

// Copy says that a process has synced a log through a timestamp.
type Copy struct {
	Process
	Synced clock.Timestamp
}

// Fields implements wire.Value.
func (m *Copy) Fields(c *wire.Codec) {
	m.Process.Fields(c)
	wire.Fixed(c, &m.Synced)
}

// Voted names an epoch in which a node has voted, and the history that it was of.
type Voted struct {
	Epoch               EpochNumber
	Cluster, Generation uint64
}

// Fields implements wire.Value.
func (v *Voted) Fields(c *wire.Codec) {
	if wire.Int(c, &v.Epoch); v.Epoch != 0 {
		wire.Fixed(c, &v.Cluster)
		wire.Int(c, &v.Generation)
	}
}

// Follows reports whether the votes show that an epoch has ended. A later generation is one that the revision's disks have forgotten.
// A later epoch of an earlier one is of a history that an operator has given up. Epoch 0 is of no cluster, like a watermark that names none.
func (v Voted) Follows(e *Epoch) bool {
	return e.Number > 0 && v.Cluster == e.Cluster && v.Generation >= e.Generation && v.Epoch > e.Number
}

// Remnant says how far a store had got that has been set aside, and the history that it was of. Cluster is 0 if only its rows are legible.
type Remnant struct {
	Frontier            clock.Timestamp
	Cluster, Generation uint64
}

// Fields implements wire.Value.
func (r *Remnant) Fields(c *wire.Codec) {
	if wire.Int(c, &r.Frontier); r.Frontier != 0 {
		wire.Fixed(c, &r.Cluster)
		wire.Int(c, &r.Generation)
	}
}

// In returns how far it shows all logs of a revision's history to have been durable. It counts unless it is known
// to be of another cluster, or from before a cut at which an operator may have given its commits up.
func (r Remnant) In(e *Epoch) clock.Timestamp {
	withinEpoch := func(f Fork) bool { return f.Generation > r.Generation && f.Shared == e.Number }
	switch {
	case r.Cluster == 0:
	case r.Cluster != e.Cluster, e.HasLeft(e.Number, r.Generation):
		return 0
	case r.Generation < e.Generation && !slices.ContainsFunc(e.Forks, withinEpoch):
		return 0 // Before format 7 nothing noted where a generation began.
	}
	return r.Frontier
}
