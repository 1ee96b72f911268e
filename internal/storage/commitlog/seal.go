package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// seal is a promise to the council of one revision: this node votes for no more entries of the log.
//
// Nothing is written for it, since a process that restarts votes no more anyway. Entries still spread, so
// that the log's end reaches a second site without anybody asking. If the council decides to keep the
// log after all, the promise has lapsed.
type seal struct {
	revision cluster.Revision
	// proposer is who last asked for it, and reported what that one has been told.
	proposer cluster.NodeID
	reported *Sealed
	// end is how far the node had voted, or for one that is no voter how far it had the log.
	end clock.Timestamp
	// source is where the proposer has said that more entries are, and asked is when that was last asked.
	source cluster.NodeID
	asked  time.Duration
	// unreadableSince has, for each entry that another node has asked for, since when every read of it has failed.
	unreadableSince map[uint64]time.Duration
}

// ErrUnreadable reports that a seal waits for entries which were whole when this process read or wrote them, and no longer are.
var ErrUnreadable = errors.New("an entry of the commit log has gone bad; check this disk")

func (r *replica) takeSeal(m *Seal) {
	if r.seal == nil {
		r.seal = &seal{revision: m.Revision, end: r.synced(), unreadableSince: map[uint64]time.Duration{}}
		if r.voter != nil {
			r.seal.end = r.voter.voted
		}
	}
	r.seal.proposer, r.seal.reported = m.Proposer, nil
	if now := r.env.Now(); m.CopyFrom != "" && now >= r.seal.asked+fetchTimeout {
		r.seal.source = m.CopyFrom
		r.copyOn()
	}
}

// copyOn asks for the next entries that the proposer wants copied here.
func (r *replica) copyOn() {
	r.seal.asked = r.env.Now()
	r.env.Send(r.seal.source, actor.CommitLog, &fetch{name: r.name, first: r.next()})
}

// report tells the proposer whatever is new about the log's end, and about who has it.
func (r *replica) report(self cluster.Process, lost clock.Timestamp, blank bool) {
	if r.beyond() != 0 && r.writing() {
		return // It would say that the mending has stopped short.
	}
	m := &Sealed{Name: r.name, Revision: r.seal.revision, LogEvidence: cluster.LogEvidence{
		End: max(r.seal.end, min(r.synced(), r.found)), Beyond: r.beyond(), Lost: lost, Mending: len(r.fragments) > 0 && !r.askedAll, Blank: blank,
		Copies: []cluster.Copy{{Process: self, Synced: r.synced()}},
	}}
	if v := r.voter; v != nil {
		m.Durable = min(v.home, v.away)
		for _, p := range v.peers {
			if p.heard.synced != 0 {
				m.Copies = append(m.Copies, cluster.Copy{Process: p.Process, Synced: p.heard.synced})
			}
		}
	}
	if m.addsTo(r.seal.reported) {
		r.seal.reported = m
		r.env.Send(r.seal.proposer, actor.Control, m)
	}
}

// addsTo reports whether a report has news for a proposer that was last sent another, or nil.
func (m *Sealed) addsTo(last *Sealed) bool {
	if last == nil || last.Durable != m.Durable || !slices.Equal(last.Copies, m.Copies) {
		return true
	}
	return last.Beyond != m.Beyond || last.Lost != m.Lost || last.Mending != m.Mending
}

// serve answers a fetch.
func (r *replica) serve(to cluster.Process, m *fetch, epoch *cluster.Epoch, view *cluster.View) {
	first, reply := r.startFor(m.first, epoch.Checkpoint), &fetched{name: r.name, revision: epoch.Revision}
	if r.seal != nil {
		first = r.startFor(first, r.durable) // All commits wait for this copy.
	}
	reply.stretch = stretch{first: first, skips: first > m.first}
	if first < r.head().next() && r.mayShip(first, to, false, view) {
		reply.after, reply.entries = r.closedBefore(first), r.read(first, r.head().next(), fetchBytes)
		if r.seal != nil {
			r.noteRead(first, len(reply.entries))
		}
	}
	r.env.Send(to.Node, actor.CommitLog, reply)
}

// noteRead has the node start over if a seal goes on asking for an entry that it cannot read. It has reported an end which
// no second site can reach. The next process finds the damage, keeps what follows it, and tells the seal of both.
func (r *replica) noteRead(index uint64, entries int) {
	now, since := r.env.Now(), r.seal.unreadableSince
	if entries > 0 {
		maps.DeleteFunc(since, func(bad uint64, _ time.Duration) bool { return index <= bad && bad < index+uint64(entries) })
		return
	}
	if since[index] = cmp.Or(since[index], now); now >= since[index]+unreadableLimit {
		r.env.Crash(fmt.Errorf("%w (epoch %d, log %d, entry %d)", ErrUnreadable, r.name.Epoch, r.name.Log, index))
	}
}

// takeFetched takes the answer to a fetch.
func (r *replica) takeFetched(from cluster.Process, m *fetched) {
	before := r.next()
	switch {
	case r.seal != nil && r.seal.source == from.Node:
		if r.take(&m.stretch); r.next() > before {
			r.copyOn()
		}
	case r.voter != nil:
		r.voter.takeSafely(&m.stretch)
	}
	// One whose answer was of no use is not asked again at once.
	if r.voter != nil && len(m.entries) > 0 && r.next() >= m.first+uint64(len(m.entries)) {
		if p := r.voter.peer(from); p != nil {
			p.asked = 0
		}
	}
}
