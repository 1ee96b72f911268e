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

// Entries flow all the time, so heartbeats are only for finding out that the last ones were lost.
const heartbeatEvery = 100 * time.Millisecond

// replica is this node's copy of one log.
//
// The leader syncs an entry before it sends it. So an entry on a follower's disk is in two sites,
// and the follower can feed it to its own site at once, without waiting to hear that it is
// committed. That is what makes a commit from a follower's site cost one round trip.
type replica struct {
	env   actor.Env
	files *files

	// raft is nil once the log is sealed here, and for every log that was found on disk [R5].
	raft    *raft.RawNode
	storage *storage
	voters  []cluster.Process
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
	// flows has the leader's flow to each follower, from the second voter on. pass is the one that a
	// follower last heard.
	flows []flow
	pass  uint64
	// outran says that a follower needs entries that are trimmed or damaged, so only a new log can help it.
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
	r.voters, r.place, r.leads = voters, place, place == 0
	r.storage = &storage{files: r.files, self: uint64(place + 1), members: len(voters)}
	r.raft = NewRaft(r.storage.self, r.storage)
	if r.leads {
		r.flows = make([]flow, len(voters)-1)
		Appoint(r.raft, len(voters))
	}
}

func (r *replica) step(from cluster.Process, carrier *raftMessage) {
	m, place := carrier.message, slices.Index(r.voters, from)
	// A vote has no place in a group whose leader never changes.
	if r.raft == nil || m.Term != appointedTerm || m.Type == raftpb.MsgVote || place < 0 || place == r.place || uint64(place+1) != m.From {
		return
	}
	if !r.leads {
		r.pass, m = carrier.pass, withoutCommitted(m, r.raft.BasicStatus().Commit)
	} else if r.flows[place-1].withhold(carrier) {
		return
	}
	_ = r.raft.Step(m) // It fails only for a sender outside the group.
}

// stepDoubts gives Raft the answers that the flows have withheld.
func (r *replica) stepDoubts() {
	for i := range r.flows {
		m, ok := r.flows[i].takeDoubt()
		if !ok {
			continue
		}
		_ = r.raft.Step(m)
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, follower tracker.Progress) {
			r.outran = r.outran || id == m.From && follower.Next < r.files.first
		})
	}
}

// replicate carries out what Raft wants done: first the disk, then the network. It reports whether
// messages have been kept for later.
func (r *replica) replicate(now time.Duration) (more bool) {
	if r.leads && r.raft != nil && r.heartbeat.Due(now, heartbeatEvery) {
		r.raft.Tick()
	}
	for r.raft != nil && r.writingSince == 0 {
		r.stepDoubts()
		if !r.raft.HasReady() {
			break
		}
		r.storage.applying = true
		ready, pass := r.raft.Ready(), r.pass
		r.storage.applying = false
		if len(ready.Entries) == 0 {
			r.finish(ready, pass)
			continue
		}
		entries := make([]Entry, len(ready.Entries))
		for i := range entries {
			entries[i] = ready.Entries[i].Data
		}
		r.write(entries, func() { r.finish(ready, pass) })
	}
	if r.raft == nil || !r.leads {
		return false
	}
	r.replicated, r.outran = r.raft.BasicStatus().Commit, r.outran || r.storage.unreadable
	return r.release(now)
}

// release sends what the flows let go, and reports whether they have more.
func (r *replica) release(now time.Duration) (more bool) {
	for i := range r.flows {
		f := &r.flows[i]
		f.release(now, r.replicated, func(m raftpb.Message) { r.send(m, f.pass) })
		more = more || len(f.queue) > 0
	}
	return more
}

func (r *replica) send(m raftpb.Message, pass uint64) {
	r.env.Send(r.voters[m.To-1].Node, actor.CommitLog, &raftMessage{r.files.name, pass, m})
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

// finish sends the messages of a Ready whose entries are on disk. pass is the one in which they came.
func (r *replica) finish(ready raft.Ready, pass uint64) {
	if r.raft == nil {
		// Sealed during the write. The entries are on disk, but this node has not vouched for them.
		r.report()
		r.part()
		return
	}
	if r.leads {
		for _, m := range ready.Messages {
			r.flows[m.To-2].add(m) // Raft counts from 1, and the leader has no flow.
		}
		r.release(r.env.Now())
	} else {
		r.answer(ready.Messages, pass)
		r.replicated = r.files.next() - 1
	}
	r.raft.Advance(ready)
}

// answer sends a follower's messages. A rejection goes only if it answers the last append, since an
// earlier one may be of an earlier pass.
func (r *replica) answer(messages []raftpb.Message, pass uint64) {
	last := -1
	for i := range messages {
		if messages[i].Type == raftpb.MsgAppResp {
			last = i
		}
	}
	for i, m := range messages {
		if !m.Reject || i == last {
			r.send(m, pass)
		}
	}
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
