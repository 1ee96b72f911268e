package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/cluster"
)

// A node that has lost its disk, or has been away, fills the gaps in the logs that it holds, newest log
// first. Stores do not need that. But the change feed is read from these logs, and would otherwise be
// lost once each of their holders had been replaced.

const (
	// These hold the fetching to 5 MB a second.
	restoreBytes = 512 << 10
	restoreEvery = 100 * time.Millisecond
	// A holder that has nothing to add does not answer. Each is asked this often before giving up.
	restoreTries   = 3
	restoreTimeout = time.Second
)

// hole is a gap in a log, known by the index at which the node's entries go on. That is 0 for the gap
// between its last entry and the cut.
type hole struct {
	name Name
	end  uint64
}

// restoring is how far that has come.
type restoring struct {
	hole hole
	// tries counts the requests since the last answer. turn says which holder was last asked, and stays
	// with one that answers.
	tries, turn int
	due         time.Duration
	// trimmed is how far this process has trimmed the logs itself.
	trimmed clock.Timestamp
	// hopeless are the holes of which nobody has more.
	hopeless map[hole]bool
}

// restore asks for the next piece of history that this node should have and lacks.
func (l *Logs) restore(view *cluster.View, now time.Duration) {
	s := &l.restoring
	if now < s.due || !view.Self().Status.Ready {
		return
	}
	s.due = now + restoreTimeout
	h, first, holders := l.lacking()
	if h != s.hole {
		if r := l.replica(s.hole.name); r != nil {
			r.rest()
		}
		s.hole, s.tries, s.turn = h, 0, 0
	}
	if holders == nil {
		return
	}
	others := slices.DeleteFunc(view.Nearest(holders), func(node cluster.NodeID) bool { return node == l.board.Self.Node })
	if s.tries >= restoreTries*len(others) {
		s.hopeless[h], s.due = true, now
		return
	}
	if s.tries > 0 {
		s.turn++
	}
	s.tries++
	l.env.Send(others[s.turn%len(others)], actor.CommitLog, &askPast{hole: h, first: first})
}

// lacking returns the newest hole that is worth filling, its first index, and who may have it. There are
// no holders if there is no such hole.
func (l *Logs) lacking() (h hole, first uint64, holders []cluster.NodeID) {
	// It stays well within the retention, or it would fetch what it has just trimmed.
	if l.size() > l.retention.Bytes*3/4 {
		return hole{}, 0, nil
	}
	for _, past := range slices.Backward(append(slices.Clip(l.epoch.Past), l.epoch.Current())) {
		for id, holders := range past.Holders {
			if !slices.Contains(holders, l.board.Self.Node) || past.Cut == past.Start {
				continue
			}
			if h, first, found := l.holeIn(past, Name{past.Number, cluster.LogID(id)}); found {
				return h, first, holders
			}
		}
	}
	return hole{}, 0, nil
}

// holeIn returns a log's last hole that is recent enough, and of which there is hope.
func (l *Logs) holeIn(past cluster.Past, name Name) (h hole, first uint64, found bool) {
	var runs []*run
	if r := l.replica(name); r != nil {
		runs = r.runs
	}
	for i := len(runs); i >= 0; i-- {
		h, first = hole{name: name}, firstIndex
		from, until := past.Start, past.Cut
		if i > 0 {
			first, from = runs[i-1].next(), runs[i-1].closed()
		}
		if i < len(runs) {
			h.end, until = runs[i].first, runs[i].after
		}
		if until == cluster.Never {
			continue // The end of a log that is still written comes by itself.
		}
		if max(from, l.restoring.trimmed) < until && l.age(until) < l.retention.Age*3/4 && !l.restoring.hopeless[h] {
			return h, first, true
		}
	}
	return hole{}, 0, false
}

// servePast answers an askPast with the first entries of the hole that this node has.
func (r *replica) servePast(to cluster.NodeID, m *askPast) {
	for _, run := range r.runs {
		first, end := max(m.first, run.first), run.next()
		if m.hole.end != 0 {
			end = min(end, m.hole.end)
		}
		if entries := run.read(first, end, restoreBytes); len(entries) > 0 {
			r.env.Send(to, actor.CommitLog, &pastEntries{m.hole, stretch{first: first, after: run.closedBefore(first), entries: entries}})
			return
		}
	}
}

// takePast writes a piece of the hole that is being filled.
func (l *Logs) takePast(m *pastEntries) {
	s := &l.restoring
	if m.hole != s.hole || len(m.entries) == 0 {
		return
	}
	r := l.replica(m.hole.name)
	if r == nil {
		r = l.add(m.hole.name, m.first, m.after)
	}
	// The entries go after this many runs.
	i := len(r.runs)
	if m.hole.end != 0 {
		i = slices.IndexFunc(r.runs, func(run *run) bool { return run.first == m.hole.end })
	}
	if i < 0 || i > 0 && (r.runs[i-1].writingSince != 0 || r.runs[i-1].next() > m.first) || i == len(r.runs) && r.writing() {
		return
	}
	if i == 0 || r.runs[i-1].next() < m.first {
		r.rest() // It may join runs, and so move the place.
		if i = slices.IndexFunc(r.runs, func(run *run) bool { return run.first > m.first }); i < 0 {
			i = len(r.runs)
		}
		r.runs = slices.Insert(r.runs, i, r.newRun(m.first, m.after))
		i++
	}
	r.runs[i-1].append(m.entries, r.durable, func() { s.tries, s.due = 0, l.env.Now()+restoreEvery })
}

// rest closes the files that were being filled, and joins the runs that have met.
func (r *replica) rest() {
	for i := len(r.runs) - 1; i >= 0; i-- {
		run := r.runs[i]
		if run.writingSince != 0 || run == r.head() && r.current {
			continue
		}
		run.retire()
		if run != r.head() && run.next() == r.runs[i+1].first {
			r.runs[i+1].prepend(run)
			r.runs = slices.Delete(r.runs, i, i+1)
		}
	}
}
