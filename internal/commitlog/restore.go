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
	// Most logs are short, and would each cost a round trip. So maxFills are fetched at a time, all but the newest in small pieces.
	maxFills, smallPiece = 16, restoreBytes / 16
	// maxLogged bounds the stretches that a node's Status lists.
	maxLogged = 128
)

// hole is a gap in a log, known by the index at which the node's entries go on. That is 0 for the gap
// between its last entry and the cut.
type hole struct {
	name Name
	end  uint64
}

// fill is a hole that is being filled.
type fill struct {
	hole hole
	// turn says which holder is asked, and stays with one that answers. unanswered says that it has yet to.
	turn       int
	unanswered bool
	due        time.Duration
	// piece, if not nil, waits to be written.
	piece *pastEntries
}

// restoring is how far that has come.
type restoring struct {
	// fills are of different logs, the newest first.
	fills []*fill
	// due is when to look at them again. Nothing is asked for before paced.
	due, paced time.Duration
	// into is the run that a piece was last written to. There is one such write at a time, since commits share the disk.
	into *run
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
	wants := l.lacking(view)
	l.keepFills(wants)
	l.writePiece()
	// Only once a new voter has the log as far as the checkpoint is it known how much it has skipped.
	joining := slices.ContainsFunc(l.current, func(r *replica) bool { return r.voter != nil && r.synced() < l.epoch.Checkpoint })
	if len(wants) == 0 && !joining {
		l.board.HistoryWhole.Store(uint64(l.epoch.Revision))
		return
	}
	l.board.HistoryWhole.Store(0)
	if len(wants) == 0 {
		s.due = now + restoreEvery
	}
	for i, f := range s.fills {
		if f.piece != nil || s.writing() && s.into.name == f.hole.name {
			continue // The end of a write is a reason to look again.
		}
		if now >= max(f.due, s.paced) {
			if f.unanswered {
				f.turn++
			}
			f.unanswered, f.due = true, now+restoreTimeout
			w := &wants[i]
			w.ask.small = i > 0
			l.env.Send(w.sources[f.turn%len(w.sources)], actor.CommitLog, &w.ask)
		}
		s.due = min(s.due, max(f.due, s.paced))
	}
}

func (s *restoring) writing() bool { return s.into != nil && s.into.writingSince != 0 }

func (s *restoring) fillOf(h hole) *fill {
	if i := slices.IndexFunc(s.fills, func(f *fill) bool { return f.hole == h }); i >= 0 {
		return s.fills[i]
	}
	return nil
}

// postpone gives the holders more time, since a large message is still arriving.
func (s *restoring) postpone(now time.Duration) {
	for _, f := range s.fills {
		if f.unanswered {
			f.due = max(f.due, now+restoreTimeout)
		}
	}
}

// keepFills makes the fills those of the wants, in their order.
func (l *Logs) keepFills(wants []want) {
	s := &l.restoring
	fills := make([]*fill, len(wants))
	for i, w := range wants {
		fills[i] = cmp.Or(s.fillOf(w.ask.hole), &fill{hole: w.ask.hole})
	}
	for _, old := range s.fills {
		if r := l.replica(old.hole.name); r != nil && !slices.Contains(fills, old) {
			r.rest()
		}
	}
	s.fills = fills
}

// want is the request for a hole, and those within reach who may have some of it.
type want struct {
	ask     askPast
	sources []cluster.NodeID
}

// lacking returns the newest hole that is worth filling, of each of the newest logs that have one.
func (l *Logs) lacking(view *cluster.View) (wants []want) {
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
					if wants = append(wants, want{ask, sources}); len(wants) == maxFills {
						return wants
					}
					break
				}
				trimmedEverywhere = trimmedEverywhere || ask.first == firstIndex && len(exhausted) >= len(holders)-1
			}
		}
		if full && trimmedEverywhere {
			break // Logs are trimmed oldest first, and asking for each earlier one could take minutes.
		}
	}
	return wants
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
	size := restoreBytes
	if m.small {
		size = smallPiece
	}
	// A second copy of some entries may end before the run that has earlier ones too.
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.first, b.first) })
	for _, run := range runs {
		first, end := max(m.first, run.indexAfter(m.after)), run.next()
		if m.hole.end != 0 {
			end = min(end, m.hole.end)
		}
		var entries []Entry
		for room := size; room > 0; {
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

// takePast takes the answer for a hole that is being filled.
func (l *Logs) takePast(from cluster.Process, m *pastEntries) {
	s := &l.restoring
	switch f := s.fillOf(m.hole); {
	case f == nil || f.piece != nil:
	case len(m.entries) > 0:
		f.piece = m
		s.paced = max(s.paced, l.env.Now()) + restoreEvery*time.Duration(min(sizeOf(m.entries), restoreBytes))/restoreBytes
		l.writePiece()
	case !slices.Contains(s.exhausted[m.hole], from):
		s.exhausted[m.hole] = append(s.exhausted[m.hole], from)
		f.unanswered, f.due, s.due = false, 0, 0
	}
}

// writePiece starts to write one of the pieces that wait, unless one is being written.
func (l *Logs) writePiece() {
	for _, f := range l.restoring.fills {
		if m := f.piece; m != nil && !l.restoring.writing() {
			f.piece = nil
			l.writePast(f, m)
		}
	}
}

// writePast drops a piece that no longer fits its hole.
func (l *Logs) writePast(f *fill, m *pastEntries) {
	s := &l.restoring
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
	s.into = r.runs[i-1]
	s.into.append(m.entries, r.durable, func() { f.unanswered, f.due, s.due = false, 0, 0 })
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
