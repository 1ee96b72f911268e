package commitlog

import (
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/cluster"
)

const (
	// The last entries of a sealed log are copied tailBytes at a time, and asked for again after tailTimeout.
	tailBytes   = 4 << 20
	tailTimeout = 300 * time.Millisecond
	// partingEntries covers what one voter can have that another, further from the leader, has not.
	partingEntries = 32
	// partingBytes bounds what followers send each other, since their connection is cold.
	partingBytes = 256 << 10
)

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
	r.raft, r.flows, r.steward = nil, nil, steward
	r.report()
	r.part()
	if m.CopyFrom == "" {
		return
	}
	r.copyFrom = m.CopyFrom
	if r.writingSince == 0 && r.tailAsked.Due(r.env.Now(), tailTimeout) {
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
		r.parting = nil
		if m.first <= next && next-m.first < uint64(len(m.entries)) {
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
