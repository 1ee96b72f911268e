package adjudicator

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/commitlog"
)

// To take in the tails costs a tenth of the time that they span, in which nothing commits. So the successor of a lone
// adjudicator begins with that as soon as it has been proposed, and follows the log while the council decides.

// inheritance is what a term knows of the last epoch.
type inheritance struct {
	// It has all of that epoch's commits in (after, through]. history has their writes.
	after, through clock.Timestamp
	history        *conflict.History
	// known are the requests among those, and all that have been carried over since.
	known map[requestID]struct{}
	// decoded is reused from one entry to the next.
	decoded commitlog.Decoded
}

type requestID struct {
	gateway cluster.Boot
	id      uint64
}

func newInheritance(after clock.Timestamp, now time.Duration) *inheritance {
	return &inheritance{after: after, through: after, history: conflict.NewHistory(after, now), known: map[requestID]struct{}{}}
}

// extend takes in the commits that follow those which it has, up to a timestamp that every tail reaches. It reports false
// if an entry is malformed, and then stays as it was.
func (h *inheritance) extend(tails []*commitlog.Tail, through clock.Timestamp, owns func(keys.Key) bool) bool {
	defer h.decoded.Reset()
	for _, tail := range tails {
		for _, entry := range tail.Entries {
			if entry.Closed() > h.through && h.decoded.Add(entry.Commits()) != nil {
				return false
			}
		}
	}
	commits := h.decoded.Commits
	if len(tails) > 1 {
		slices.SortFunc(commits, func(a, b commitlog.Commit) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	}
	for i := range commits {
		c := &commits[i]
		if c.Timestamp <= h.through || c.Timestamp > through {
			continue
		}
		h.known[requestID{c.Origin, c.Request}] = struct{}{}
		for _, w := range c.Writes {
			if owns(w.Key) {
				h.history.Add(w, c.Timestamp)
			}
		}
	}
	h.through = max(h.through, through)
	return true
}

// inherit begins the term's history with the last epoch's commits, from where it has those of every log.
func (t *term) inherit(tails []*commitlog.Tail, begun headStart) {
	after := tails[0].After
	for _, tail := range tails {
		after = max(after, tail.After)
	}
	h := begun.inheritance
	if !begun.leadsTo(t.epoch, after) {
		h = newInheritance(after, t.env.Now())
	}
	if h.extend(tails, t.epoch.Start, t.owns) {
		t.history, t.inherited = h.history, h
	}
}

// headStart is the inheritance of a successor that has only been proposed.
type headStart struct {
	notice Notice
	// inheritance is nil until the log has answered.
	inheritance *inheritance
}

// leadsTo reports whether it can be completed for an epoch, by a tail that begins after a timestamp. The council may
// have decided on another proposal, whose cut leaves some of these commits void.
func (s headStart) leadsTo(epoch *cluster.Epoch, after clock.Timestamp) bool {
	h := s.inheritance
	return h != nil && s.notice.Epoch+1 == epoch.Number && after <= h.through && h.through <= epoch.Start
}

func (a *Adjudicator) takeNotice(m *Notice) {
	if m.Epoch == a.number && len(a.epoch.Logs) == 1 && *m != a.headStart.notice {
		a.headStart = headStart{notice: *m}
		a.env.Post(actor.CommitLog, &commitlog.Watch{Name: commitlog.Name{Epoch: m.Epoch}, Cut: m.Cut})
	}
}

func (a *Adjudicator) takeWatched(m *commitlog.Watched) {
	s := &a.headStart
	if m.Name.Epoch != s.notice.Epoch || m.Cut != s.notice.Cut {
		return
	}
	if s.inheritance == nil {
		s.inheritance = newInheritance(m.After, a.env.Now())
	}
	if m.After <= s.inheritance.through {
		// It does not know its range yet. Others' writes in its history are true all the same.
		s.inheritance.extend([]*commitlog.Tail{&m.Tail}, min(m.Entries[len(m.Entries)-1].Closed(), m.Cut), func(keys.Key) bool { return true })
	}
}
