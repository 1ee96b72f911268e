package commitlog

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/clock"
	"tidewater/internal/cluster"
)

// A node that has lost its disk, has been away, or takes the place of one that leaves, fills the gaps in the logs
// that it holds, newest log first. The change feed is read from these logs, and would otherwise be lost once
// each of their holders had been replaced. So the node says when it is done, and operators are made to wait for that.

const (
	// These hold the fetching to 5 MB a second.
	restoreBytes   = 512 << 10
	restoreEvery   = 100 * time.Millisecond
	restoreTimeout = time.Second
	// maxLogged bounds the stretches that a node's Status lists.
	maxLogged = 128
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
	// turn says which holder is asked, and stays with one that answers. unanswered says that it has yet to.
	turn       int
	unanswered bool
	due        time.Duration
	// trimmed is how far this process has trimmed the logs itself.
	trimmed clock.Timestamp
	// exhausted has, for each hole, the holders that have said that they have none of it.
	exhausted map[hole][]cluster.Process
}

// restore asks for the next piece of history that this node should have and lacks, and posts whether there is any.
func (l *Logs) restore(view *cluster.View, now time.Duration) {
	s := &l.restoring
	if !view.Self().Status.Ready {
		l.board.HistoryWhole.Store(0) // It may have last looked when the other holders were already out of reach.
		s.due = 0
		return
	}
	if now < s.due {
		return
	}
	s.due = now + restoreTimeout
	ask, sources := l.lacking(view)
	if ask.hole != s.hole {
		if r := l.replica(s.hole.name); r != nil {
			r.rest()
		}
		s.hole, s.turn, s.unanswered = ask.hole, 0, false
	}
	// Only once a new voter has the log as far as the checkpoint is it known how much it has skipped.
	joining := slices.ContainsFunc(l.current, func(r *replica) bool { return r.voter != nil && r.synced() < l.epoch.Checkpoint })
	if len(sources) == 0 && !joining {
		l.board.HistoryWhole.Store(uint64(l.epoch.Revision))
		return
	}
	l.board.HistoryWhole.Store(0)
	if len(sources) == 0 {
		s.due = now + restoreEvery
		return
	}
	if s.unanswered {
		s.turn++
	}
	s.unanswered = true
	l.env.Send(sources[s.turn%len(sources)], actor.CommitLog, &ask)
}

// lacking returns the request for the newest hole that is worth filling, and those within reach who may have some
// of it. There are none if there is no such hole.
func (l *Logs) lacking(view *cluster.View) (askPast, []cluster.NodeID) {
	full := l.size() > l.retention.Bytes*3/4
	for _, past := range slices.Backward(append(slices.Clip(l.epoch.Past), l.epoch.Current())) {
		trimmedEverywhere := false
		for id, holders := range past.Holders {
			if !slices.Contains(holders, l.board.Self.Node) {
				continue
			}
			for _, ask := range l.holesIn(past, Name{past.Number, cluster.LogID(id)}) {
				exhausted := l.restoring.exhausted[ask.hole]
				sources := slices.DeleteFunc(view.Nearest(holders), func(node cluster.NodeID) bool {
					return node == l.board.Self.Node || slices.Contains(exhausted, view.Peer(node).Process)
				})
				if len(sources) > 0 {
					return ask, sources
				}
				trimmedEverywhere = trimmedEverywhere || ask.first == firstIndex && len(exhausted) >= len(holders)-1
			}
		}
		if full && trimmedEverywhere {
			break // Logs are trimmed oldest first, and asking for each earlier one could take minutes.
		}
	}
	return askPast{}, nil
}

// holesIn returns a request for each of a log's holes that is within the retention, the last first.
func (l *Logs) holesIn(past cluster.Past, name Name) (asks []askPast) {
	var runs []*run
	if r := l.replica(name); r != nil {
		runs = r.runs
	}
	for i := len(runs); i >= 0; i-- {
		ask := askPast{hole: hole{name: name}, first: firstIndex, after: l.restoring.trimmed}
		from, until := past.Start, past.Cut
		if i > 0 {
			ask.first, from = runs[i-1].next(), runs[i-1].closed()
		}
		if i < len(runs) {
			ask.hole.end, until = runs[i].first, runs[i].after
		}
		// The end of a log that is still written comes by itself.
		if until != cluster.Never && max(from, ask.after) < until && l.age(until) <= l.retention.Age {
			asks = append(asks, ask)
		}
	}
	return asks
}

// postLogged tells which stretches of the logs are here, of those that a store within reach may need.
func (l *Logs) postLogged(view *cluster.View) {
	var logged []cluster.Stretch
	from := view.ReplayFrom()
	for _, r := range l.replicas {
		for _, run := range r.runs {
			if isEnd := r.name.Epoch >= l.epoch.Number && run == r.head(); isEnd || run.closed() > from {
				logged = append(logged, cluster.Stretch{Epoch: r.name.Epoch, Log: r.name.Log, After: run.after, Through: run.closed()})
			}
		}
	}
	logged = logged[max(len(logged)-maxLogged, 0):]
	l.board.Logged.Store(&logged)
}

// servePast returns the first entries of a hole that this node has, or none.
func (l *Logs) servePast(m *askPast) *pastEntries {
	var runs []*run
	var durable clock.Timestamp
	if r := l.replica(m.hole.name); r != nil {
		runs, durable = slices.Clone(r.runs), r.durable
	}
	// A second copy of some entries may end before the run that has earlier ones too.
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.first, b.first) })
	for _, run := range runs {
		first, end := max(m.first, run.indexAfter(m.after)), run.next()
		if m.hole.end != 0 {
			end = min(end, m.hole.end)
		}
		var entries []Entry
		for room := restoreBytes; room > 0; {
			more := run.read(first+uint64(len(entries)), end, room) // One read ends with its segment.
			if len(more) == 0 {
				break
			}
			entries, room = append(entries, more...), room-sizeOf(more)
		}
		if len(entries) > 0 {
			after := run.closedBefore(first)
			return &pastEntries{m.hole, stretch{first: first, after: after, skips: after <= durable, entries: entries}}
		}
	}
	return &pastEntries{m.hole, stretch{first: firstIndex}}
}

func sizeOf(entries []Entry) (bytes int) {
	for _, entry := range entries {
		bytes += recordHeader + len(entry)
	}
	return bytes
}

// takePast writes a piece of the hole that is being filled.
func (l *Logs) takePast(from cluster.Process, m *pastEntries) {
	s := &l.restoring
	if m.hole != s.hole {
		return
	}
	if len(m.entries) == 0 {
		if !slices.Contains(s.exhausted[m.hole], from) {
			s.exhausted[m.hole] = append(s.exhausted[m.hole], from)
			s.unanswered, s.due = false, 0
		}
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
	due := l.env.Now() + restoreEvery*time.Duration(min(sizeOf(m.entries), restoreBytes))/restoreBytes
	r.runs[i-1].append(m.entries, r.durable, func() { s.unanswered, s.due = false, due })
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
