package judge

import (
	"strings"
	"time"

	"tidewater/internal/harness/check/history"
)

// A Pause holds the longest waits during one fault, from its first command until every node was back, at the
// nodes that it does not excuse.
type Pause struct {
	// Probes is that for an uncontended commit, failed tries included.
	Probes time.Duration
	// Contended is that of the other one-message transactions, which meet on hot rows. Interactive ones are not
	// timed, since they wait for each other's turns for seconds with no fault at all. One that waits for a lock is timed
	// from when its row is free.
	Contended time.Duration
	// Load is that of a request of the open-loop load, from when it was due.
	Load time.Duration
}

// Pauses returns one for each fault.
func Pauses(h *history.History) []Pause {
	pauses := make([]Pause, len(h.Faults))
	// struck yields the pauses of the faults that a wait overlaps, unless they excuse all of its nodes.
	struck := func(begin, end history.Time, nodes ...string) (of []*Pause) {
		for i := range h.Faults {
			if f := &h.Faults[i]; f.Overlaps(begin, end) && !f.Excuses(nodes...) {
				of = append(of, &pauses[i])
			}
		}
		return of
	}
	// A node has one probe at a time, so its probes are in order. A failed one prolongs the wait.
	waitingSince := map[string]history.Time{}
	for i := range h.Txns {
		switch t := &h.Txns[i]; {
		case t.Form == history.Probe:
			since, waiting := waitingSince[t.Node]
			if !waiting {
				since = t.Begin
			}
			for _, p := range struck(since, t.End, t.Node) {
				p.Probes = max(p.Probes, t.End-since)
			}
			waitingSince[t.Node] = since
			if t.Result == history.OK {
				delete(waitingSince, t.Node)
			}
		case isOneMessage(t):
			for _, p := range struck(t.Begin, t.End, t.Node) {
				p.Contended = max(p.Contended, t.Slowest)
			}
		case t.Lock != nil && t.Form != history.Interactive:
			free := freeSince(h, t)
			for _, p := range struck(free, t.End, t.Node) {
				p.Contended = max(p.Contended, t.End-free)
			}
		}
	}
	for _, w := range h.Load {
		for _, p := range struck(w.Begin, w.End, w.Nodes...) {
			p.Load = max(p.Load, w.Wait())
		}
	}
	return pauses
}

// freeSince returns when a one-message transaction that locks can no longer have been waiting for another's turn.
func freeSince(h *history.History, t *history.Txn) history.Time {
	free := t.Begin
	for i := range h.Txns {
		other := &h.Txns[i]
		switch o := other.Lock; {
		case o == nil || other == t || other.Begin > t.End:
		case o.Wanted != t.Lock.Wanted && o.Policy != history.SkipLocked:
		case other.Result != history.OK && other.Code != "55P03":
			free = max(free, other.End+giveUpTakes+unlockTakes)
		case o.Answered < t.End || other.Form != history.Interactive:
			free = max(free, other.End)
		}
	}
	return min(free, t.End)
}

func (j *judge) checkPauses() {
	for i, p := range Pauses(j.h) {
		f := j.h.Faults[i]
		hold := func(whom string, pause time.Duration) {
			if f.PauseLimit > 0 && pause > f.PauseLimit {
				j.brokeBySlowness(history.Pause, "%s at %s (%s) paused %s for %s; the limit is %v",
					f.Kind, history.Format(f.Begin), strings.Join(f.Commands, "; "), whom, history.Format(pause), f.PauseLimit)
			}
		}
		hold("the other nodes", p.Probes)
		hold("a contended request at another node", p.Contended)
		hold("the load at another node", p.Load)
	}
}
