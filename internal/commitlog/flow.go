package commitlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A follower that is behind gets what is already committed in messages of messageBytes, with catchUpPause
// between them. Megabytes at once need new buffers, which would keep the other follower's commits waiting.
// The pause is half that between entries, so it does catch up.
const (
	messageBytes = 128 << 10
	catchUpPause = 2 * time.Millisecond
)

// flow stands between the leader's Raft and one follower, so that what is lost is sent again only once.
//
// Raft goes back whenever a follower rejects an append, and repeats a probe at each answer to a heartbeat.
// But when a slow link loses or reorders one message, seconds of such answers are already on their way,
// and each would have the whole window sent again. So messages carry a pass, which counts how often the
// leader has gone back, and answers echo it. Bad news of an earlier pass is ignored.
type flow struct {
	pass uint64
	// through is the index at which the last append ended.
	through uint64
	// doubt is an answer that may make Raft go back. It waits until Raft's next messages can be taken,
	// since only they tell whether it did.
	doubt *raftMessage
	// mayProbe says that an append without entries may go through.
	mayProbe bool

	// queue has the messages of this pass that have yet to leave, and resume is when they may.
	queue  []raftpb.Message
	resume time.Duration
}

// withhold reports whether an answer could make Raft go back, and so must not be given to it now. One
// such answer of this pass is kept for takeDoubt, a rejection if there is any. The others are dropped.
func (f *flow) withhold(m *raftMessage) bool {
	if !m.message.Reject && m.message.Type != raftpb.MsgHeartbeatResp {
		return false
	}
	if m.pass == f.pass && (f.doubt == nil || f.doubt.pass != f.pass || m.message.Reject) {
		f.doubt = m
	}
	return true
}

// takeDoubt returns the answer that was withheld, unless the leader has gone back since.
func (f *flow) takeDoubt() (m raftpb.Message, ok bool) {
	if ok = f.doubt != nil && f.doubt.pass == f.pass; ok {
		m = f.doubt.message
		f.mayProbe = f.mayProbe || m.Type == raftpb.MsgHeartbeatResp
	}
	f.doubt = nil
	return m, ok
}

// add queues a message of Raft's.
func (f *flow) add(m raftpb.Message) {
	if m.Type == raftpb.MsgApp {
		// Followers need no commit index, so an append that brings nothing else is not worth sending.
		// Empty appends also probe for lost ones, so one goes through after each heartbeat.
		if len(m.Entries) == 0 {
			if !f.mayProbe {
				return
			}
			f.mayProbe = false
		}
		if m.Index < f.through {
			f.pass, f.queue = f.pass+1, nil
		}
		f.through = m.Index + uint64(len(m.Entries))
	}
	f.queue = append(f.queue, m)
}

// release sends the messages that may leave now. Only entries that are already committed count towards
// a pause, so a follower that keeps up is never slowed.
func (f *flow) release(now time.Duration, committed uint64, send func(raftpb.Message)) {
	sent := 0
	for bytes := 0; sent < len(f.queue) && now >= f.resume; sent++ {
		for _, entry := range f.queue[sent].Entries {
			if entry.Index <= committed {
				bytes += len(entry.Data)
			}
		}
		send(f.queue[sent])
		if bytes > messageBytes/2 {
			f.resume = now + catchUpPause
		}
	}
	f.queue = slices.Delete(f.queue, 0, sent)
}

// withoutCommitted drops from an append the entries that a follower knows to be committed. Raft would
// drop the rest with them, and then reject the next append.
func withoutCommitted(m raftpb.Message, committed uint64) raftpb.Message {
	if n := committed - m.Index; m.Index < committed && n < uint64(len(m.Entries)) {
		m.Index, m.LogTerm, m.Entries = committed, appointedTerm, m.Entries[n:]
	}
	return m
}
