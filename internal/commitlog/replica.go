package commitlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/cluster"
)

const (
	// Entries flow all the time, so heartbeats are only for finding out that the last ones were lost.
	heartbeatEvery = 100 * time.Millisecond
	tailBytes      = 4 << 20
	tailTimeout    = 300 * time.Millisecond
	// partingEntries covers what one voter can have that another, further from the leader, has not.
	partingEntries = 32
	// partingBytes bounds what followers send each other, since their connection is cold.
	partingBytes = 256 << 10
)

// replica is this node's copy of one log.
//
// The leader syncs an entry before it sends it. So an entry on a follower's disk is in two sites,
// and the follower can feed it to its own site at once, without waiting to hear that it is
// committed. That is what makes a commit from a follower's site cost one round trip.
type replica struct {
	env   actor.Env
	files *files

	// raft is nil once the log is sealed here, and for every log that was found on disk [R5].
	raft   *raft.RawNode
	voters []cluster.Process
	// place is this node's among the voters, and leads says that it is the first.
	place int
	leads bool
	// replicated is the last index known to be in two sites. It stays where it is at the seal, so
	// it never passes what this node reports.
	replicated uint64
	// writingSince is when the append in progress began, or 0. writingBytes is its size.
	writingSince time.Duration
	writingBytes int
	heartbeat    actor.Every
	mayProbe     map[uint64]bool
	// outran says that a follower needs entries that have been trimmed, so only a new log can help it.
	outran bool

	// steward is who last asked for the seal. copyFrom is where it said that more entries are.
	steward, copyFrom cluster.NodeID
	tailAsked         actor.Every
	// parts says that a sealed voter has yet to send its parting. parting is one that has yet to be written.
	parts   bool
	parting *parting
}

// start makes the replica a voter, in the place that the epoch gave to this process.
func (r *replica) start(voters []cluster.Process, place int) {
	r.voters, r.place, r.leads, r.mayProbe = voters, place, place == 0, map[uint64]bool{}
	r.raft = NewRaft(uint64(place+1), storage{r.files, uint64(place + 1), len(voters)})
	if r.leads {
		Appoint(r.raft, len(voters))
	}
}

func (r *replica) step(from cluster.Process, m raftpb.Message) {
	// A vote has no place in a group whose leader never changes.
	if r.raft != nil && m.Term == appointedTerm && m.Type != raftpb.MsgVote &&
		uint64(slices.Index(r.voters, from)+1) == m.From {
		_ = r.raft.Step(m) // It fails only for a sender outside the group.
		if m.Type == raftpb.MsgHeartbeatResp {
			r.mayProbe[m.From] = true
			r.raft.WithProgress(func(id uint64, _ raft.ProgressType, follower tracker.Progress) {
				r.outran = r.outran || r.leads && id == m.From && follower.Next < r.files.first
			})
		}
	}
}

// replicate carries out what Raft wants done: first the disk, then the network.
func (r *replica) replicate(now time.Duration) {
	if r.leads && r.raft != nil && r.heartbeat.Due(now, heartbeatEvery) {
		r.raft.Tick()
	}
	for r.raft != nil && r.writingSince == 0 && r.raft.HasReady() {
		ready := r.raft.Ready()
		if len(ready.Entries) == 0 {
			r.finish(ready)
			continue
		}
		entries := make([]Entry, len(ready.Entries))
		for i := range entries {
			entries[i] = ready.Entries[i].Data
		}
		r.write(entries, func() { r.finish(ready) })
	}
	if r.raft != nil && r.leads {
		r.replicated = r.raft.BasicStatus().Commit
	}
}

func (r *replica) write(entries []Entry, done func()) {
	r.writingSince, r.writingBytes = r.env.Now(), 0
	for _, entry := range entries {
		r.writingBytes += len(entry)
	}
	r.files.append(entries, func() {
		r.writingSince = 0
		done()
	})
}

func (r *replica) finish(ready raft.Ready) {
	if r.raft == nil {
		// Sealed during the write. The entries are on disk, but this node has not vouched for them.
		r.report()
		r.part()
		return
	}
	for _, m := range ready.Messages {
		// Followers need no commit index, so an append that brings nothing else is not worth sending.
		// Empty appends also probe for lost ones, so one goes through after each heartbeat.
		if m.Type == raftpb.MsgApp && len(m.Entries) == 0 {
			if !r.mayProbe[m.To] {
				continue
			}
			r.mayProbe[m.To] = false
		}
		r.env.Send(r.voters[m.To-1].Node, actor.CommitLog, &raftMessage{r.files.name, m})
	}
	if !r.leads {
		r.replicated = r.files.next() - 1
	}
	r.raft.Advance(ready)
}

// seal stops the log here, and reports to the steward. Nothing is written for it: a process that
// restarts is sealed anyway.
func (r *replica) seal(steward cluster.NodeID, m *Seal, view *cluster.View) {
	if r.raft != nil {
		r.parts = r.leads || !view.Running(r.voters[0]) || view.Peer(r.voters[0].Node).Quiet
		if r.parts && !r.leads && len(r.voters) == 3 {
			// Under load the other follower's parting may not reach back far enough.
			r.copyFrom = r.voters[3-r.place].Node
			r.env.Send(r.copyFrom, actor.CommitLog, &tailRequest{r.files.name, r.files.next(), tailBytes})
		}
	}
	r.raft, r.steward = nil, steward
	r.report()
	r.part()
	if m.CopyFrom == "" {
		return
	}
	if r.copyFrom = m.CopyFrom; r.writingSince == 0 && r.tailAsked.Due(r.env.Now(), tailTimeout) {
		first := r.files.next()
		if len(r.files.places) == 0 {
			first = max(first, m.First)
		}
		r.env.Send(r.copyFrom, actor.CommitLog, &tailRequest{r.files.name, first, tailBytes})
	}
}

// part evens out the ends of a sealed log. The cut will be the highest end, and a seal, or the loss of
// the leader, mostly keeps the last entries from some follower. So the leader sends those again unasked,
// or if it is lost the followers send theirs to each other. That spares the steward a copy, and the
// followers' sites a wide-area fetch. Nothing relies on it.
func (r *replica) part() {
	if r.steward == "" || r.writingSince != 0 {
		return
	}
	next := r.files.next()
	if r.parts {
		r.parts = false
		first := max(r.files.first, next-min(next, partingEntries))
		if r.leads {
			first = max(first, r.replicated+1)
		} else {
			first = max(first, r.files.lastWithin(partingBytes))
		}
		entries := r.files.read(first, next, tailBytes)
		for place := 1; place < len(r.voters) && len(entries) > 0; place++ {
			if place != r.place {
				r.env.Send(r.voters[place].Node, actor.CommitLog, &parting{tail{name: r.files.name, first: first, entries: entries}})
			}
		}
	}
	if m := r.parting; m != nil {
		if r.parting = nil; m.first <= next && next-m.first < uint64(len(m.entries)) {
			r.write(m.entries[next-m.first:], r.report)
		}
	}
}

func (r *replica) report() {
	if r.steward != "" {
		r.env.Send(r.steward, actor.Control, &Sealed{r.files.name, r.files.closed(), r.replicated})
	}
}

// sendTail serves a holder that is to become the second copy of this one's last entries.
func (r *replica) sendTail(to cluster.NodeID, m *tailRequest) {
	// What has been trimmed is in two sites' stores, so the copy can do without it.
	first := max(m.first, r.files.first)
	if entries := r.files.read(first, r.files.next(), min(m.bytes, tailBytes)); len(entries) > 0 {
		r.env.Send(to, actor.CommitLog, &tail{m.name, first, r.files.closedBefore(first), entries})
	}
}

func (r *replica) takeTail(m *tail) {
	if r.raft != nil || r.copyFrom == "" || r.writingSince != 0 {
		return
	}
	if had := min(r.files.next()-m.first, uint64(len(m.entries))); m.first < r.files.next() {
		m.first, m.entries = m.first+had, m.entries[had:]
	}
	if len(m.entries) == 0 {
		return
	}
	if m.first > r.files.next() {
		r.files.restartAt(m.first, m.after)
	}
	r.write(m.entries, func() {
		r.report()
		r.env.Send(r.copyFrom, actor.CommitLog, &tailRequest{r.files.name, r.files.next(), tailBytes})
	})
}

// readable returns the timestamp up to which the log may be fed, given its epoch's cut.
func (r *replica) readable(cut clock.Timestamp) clock.Timestamp {
	if cut != cluster.Never {
		return min(cut, r.files.closed())
	}
	if r.replicated < r.files.first {
		return 0
	}
	return r.files.closedBefore(r.replicated + 1)
}

// stuck reports whether a write has taken far longer than its size explains.
func (r *replica) stuck(now time.Duration) bool {
	const patience, slowestRate = time.Second, 20 << 20
	return r.writingSince != 0 && now > r.writingSince+patience+time.Duration(r.writingBytes)*time.Second/slowestRate
}
