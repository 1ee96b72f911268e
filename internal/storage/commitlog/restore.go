package commitlog

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// A node that has lost its disk, has been away, or takes the place of one that leaves, fills the gaps in the logs
// that it holds, newest log first. The change feed is read from these logs, and would otherwise be lost once
// each of their holders had been replaced. So the node says when it is done, and operators are made to wait for that.
//
// One hole has one piece on its way at a time. While the links have room, a long hole is split by taking a piece
// from its middle, and the parts are then fetched side by side, from different holders.

const (
	// These hold the fetching to 50 MB a second, since commits share the disk. Between sites, the transport has it give way to them.
	restoreBytes   = 512 << 10
	restoreEvery   = 10 * time.Millisecond
	restoreTimeout = time.Second
	// A large piece that gives way to commits can stand still for seconds on a narrow link.
	trickleTimeout = 10 * restoreTimeout
	// Most logs are short, and would each cost a round trip. So maxFills holes are fetched at a time, if only in small pieces.
	maxFills, smallPiece = 16, restoreBytes / 16
	// A piece that takes longer than slowPiece shows that more at a time would only queue.
	slowPiece = 2 * time.Second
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
	// awaited are the holders that have been asked for the next piece, the first of them at asked. answerer gave the last.
	awaited    []cluster.NodeID
	answerer   cluster.NodeID
	asked, due time.Duration
	// piece, if not nil, waits to be written.
	piece *pastEntries
}

// restoring is how far that has come.
type restoring struct {
	// fills are in order, the newest first. The first gets whole pieces, and so do the next extra.
	fills []*fill
	extra int
	// due is when to look at them again. Nothing is asked for before paced.
	due, paced time.Duration
	// into is the run that a piece was last written to, for the fill written. There is one such write at a time, since commits share the disk.
	into    *run
	written *fill
	// trimmed is how far this process has trimmed the logs and does not want them back. lastTrimmedBytes is the size of the last file that went.
	trimmed          clock.Timestamp
	lastTrimmedBytes int64
	// earlyBytes is how much has gone before its age, since the node last wanted all back.
	earlyBytes int64
	// exhausted has, for each hole, the holders that have said that they have none of it, while the members were the processes in among.
	exhausted map[hole][]cluster.Process
	among     []cluster.Process
}

// restore asks for the next piece of history that this node should have and lacks, and posts whether there is any.
func (l *Logs) restore(view *cluster.View, now time.Duration) {
	s := &l.restoring
	if !view.Self().Status.Ready && !view.AwaitsHistory {
		l.board.HistoryFetched.Store(false)
		l.board.HistoryWhole.Store(0) // It may have last looked when the other holders were already out of reach.
		s.due = 0
		return
	}
	if now < s.due {
		return
	}
	s.due = now + restoreTimeout
	s.noteMembers(view)
	wants, inDoubt := l.lacking(view)
	l.keepFills(wants)
	l.writePiece()
	// Only once a new voter has the log as far as the checkpoint is it known how much it has skipped.
	joining := slices.ContainsFunc(l.current, func(r *replica) bool { return r.voter != nil && r.synced() < l.epoch.Checkpoint })
	fetched := len(wants) == 0 && !joining
	if l.board.HistoryFetched.Store(fetched); fetched && !inDoubt {
		l.board.HistoryWhole.Store(uint64(l.epoch.Revision))
		return
	}
	l.board.HistoryWhole.Store(0)
	if len(wants) == 0 && joining {
		s.due = now + restoreEvery
	}
	for i, f := range s.fills {
		if f.piece != nil || s.writing() && s.written == f {
			continue // The end of a write is a reason to look again.
		}
		if now >= max(f.due, s.paced) {
			w := &wants[i]
			w.ask.small, w.ask.split = i > s.extra, len(s.fills) <= s.extra
			l.env.Send(s.ask(f, w, view, now), actor.CommitLog, &w.ask)
		}
		s.due = min(s.due, max(f.due, s.paced))
	}
}

// noteMembers forgets who had nothing, once a process has gone. They may have fetched from it since they said so.
func (s *restoring) noteMembers(view *cluster.View) {
	if slices.ContainsFunc(s.among, func(p cluster.Process) bool { return view.Peer(p.Node).Process != p }) {
		clear(s.exhausted)
	}
	s.among = s.among[:0]
	for _, peer := range view.Peers {
		s.among = append(s.among, peer.Process)
	}
}

// ask notes that a piece is being asked for, and returns of whom.
func (s *restoring) ask(f *fill, w *want, view *cluster.View, now time.Duration) cluster.NodeID {
	if len(f.awaited) == 0 {
		f.asked = now
	}
	sources := slices.DeleteFunc(slices.Clone(w.sources), func(node cluster.NodeID) bool { return slices.Contains(f.awaited, node) })
	if len(sources) == 0 {
		sources, f.awaited = w.sources, nil
	}
	// The nearest come first. Another site is asked only for what this one does not have.
	if near := view.Self().Site; view.Peer(sources[0]).Site == near {
		sources = slices.DeleteFunc(sources, func(node cluster.NodeID) bool { return view.Peer(node).Site != near })
	}
	source := sources[0]
	if slices.Contains(sources, f.answerer) {
		source = f.answerer
	}
	for _, other := range sources {
		if !w.ask.small && s.owedBy(other) < s.owedBy(source) {
			source = other
		}
	}
	f.awaited, f.due = append(f.awaited, source), now+restoreTimeout
	// An idle core is woken seldom, and may make up for that.
	s.paced = max(s.paced, now-idleWait) + restoreEvery*time.Duration(w.ask.size())/restoreBytes
	return source
}

// owedBy returns how many pieces a holder has yet to give.
func (s *restoring) owedBy(node cluster.NodeID) (pieces int) {
	for _, f := range s.fills {
		if slices.Contains(f.awaited, node) {
			pieces++
		}
	}
	return pieces
}

// hasRoom reports whether a site's links to this one carry all that they are given.
func hasRoom(view *cluster.View, from cluster.Site) bool {
	for _, peer := range view.Peers {
		for _, link := range peer.Status.Links {
			if peer.Alive && peer.Site == from && view.Peer(link.Node).Site == view.Self().Site && link.Congested() {
				return false
			}
		}
	}
	return true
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
		if len(f.awaited) > 0 {
			f.due = max(f.due, now+trickleTimeout)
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
		switch r := l.replica(old.hole.name); {
		case r == nil || slices.Contains(fills, old):
		case slices.ContainsFunc(fills, func(f *fill) bool { return f.hole.name == r.name }):
			r.join()
		default:
			r.rest()
		}
	}
	if s.fills = fills; len(fills) == 0 {
		s.extra = 0
	}
}

// want is the request for a hole, and those within reach who may have some of it.
type want struct {
	ask     askPast
	sources []cluster.NodeID
}

// lacking returns the newest holes that are worth filling. inDoubt says that only holders out of reach could fill some other.
func (l *Logs) lacking(view *cluster.View) (wants []want, inDoubt bool) {
	full := nearlyFills(l.size(), l.maxBytes())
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
					if wants = append(wants, want{ask.askPast, sources}); len(wants) == maxFills {
						return wants, inDoubt
					}
					continue
				}
				trimmedEverywhere = trimmedEverywhere || ask.first == firstIndex && len(exhausted) >= len(holders)-1
				worthAWait := ask.until > l.readersAfter || !full && !mayBeGivenUp(view, holders, exhausted)
				inDoubt = inDoubt || worthAWait && awaitsHolder(view, holders, exhausted)
			}
		}
		if full && trimmedEverywhere {
			break // Logs are trimmed oldest first, and asking for each earlier one could take minutes.
		}
	}
	return wants, inDoubt
}

// mayBeGivenUp reports whether the removal of a dead mate may leave a hole that no reader needs. Its operator has given up what only that
// mate had. And if another site's first holder lacks it too, it has most likely been trimmed everywhere.
func mayBeGivenUp(view *cluster.View, holders []cluster.NodeID, exhausted []cluster.Process) bool {
	site := view.Self().Site
	isDeadLeaver := func(p cluster.Peer) bool { return p.Site == site && !p.Alive && view.Epoch.IsLeaving(p.Node) }
	isFirstElsewhere := func(asked cluster.Process) bool {
		theirs := view.Epoch.SiteOf(asked.Node)
		first := slices.IndexFunc(holders, func(node cluster.NodeID) bool { return view.Epoch.SiteOf(node) == theirs })
		return theirs != site && first >= 0 && holders[first] == asked.Node
	}
	return slices.ContainsFunc(view.Peers, isDeadLeaver) && slices.ContainsFunc(exhausted, isFirstElsewhere)
}

// awaitsHolder reports whether a hole that no holder within reach can fill is to wait for one that is away. An operator has given
// up one that is away and leaving. And a node that takes over from a mate need have no more than the mate has.
func awaitsHolder(view *cluster.View, holders []cluster.NodeID, exhausted []cluster.Process) (awaits bool) {
	for _, node := range holders {
		peer, leaving := view.Peer(node), view.Epoch.IsLeaving(node)
		answered := slices.Contains(exhausted, peer.Process)
		if leaving && answered && peer.Site == view.Self().Site {
			return false
		}
		awaits = awaits || view.MayReturn(node) && !leaving && !answered
	}
	return awaits
}

// lack is the request for a hole, and the timestamp at which the hole ends.
type lack struct {
	askPast
	until clock.Timestamp
}

// holesIn returns a request for each of a log's holes that is within the retention or that a reader needs, the last first.
func (l *Logs) holesIn(past cluster.Past, name Name) (asks []lack) {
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
		if until != cluster.Never && max(from, ask.after) < until && (l.age(until) <= l.retained().Age || until > l.readersAfter) {
			asks = append(asks, lack{ask, until})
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

// postUnreceived tells how far logs are known to be durable beyond what is here. After a restart, the segments' headers say so.
func (l *Logs) postUnreceived() {
	var ends []cluster.Stretch
	for _, r := range l.replicas {
		if r.name.Epoch >= l.epoch.Number && r.durable > r.synced() {
			ends = append(ends, cluster.Stretch{Epoch: r.name.Epoch, Log: r.name.Log, After: r.synced(), Through: r.durable})
		}
	}
	ends = ends[max(len(ends)-maxLogged, 0):]
	l.board.Unreceived.Store(&ends)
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
		if m.split && first < end && run.exceeds(first, end, l.disk.SegmentBytes/8) {
			if middle := first + (end-first)/2; len(run.read(middle, end, 1)) > 0 {
				first = middle
			}
		}
		var entries []Entry
		for room := m.size(); room > 0; {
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

func (m *askPast) size() int {
	if m.small {
		return smallPiece
	}
	return restoreBytes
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
		if view := l.board.View.Load(); l.env.Now() < f.asked+slowPiece && hasRoom(view, view.Peer(from.Node).Site) {
			s.extra = min(s.extra+1, maxFills-1)
		} else {
			s.extra /= 2
		}
		f.piece, f.answerer, f.awaited = m, from.Node, nil
		l.writePiece()
	case !slices.Contains(s.exhausted[m.hole], from):
		s.exhausted[m.hole] = append(s.exhausted[m.hole], from)
		f.awaited, f.due, s.due = nil, 0, 0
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
		r.join() // It may move the place.
		if i = slices.IndexFunc(r.runs, func(run *run) bool { return run.first > m.first }); i < 0 {
			i = len(r.runs)
		}
		r.runs = slices.Insert(r.runs, i, r.newRun(m.first, m.after))
		i++
	}
	into := r.runs[i-1]
	s.into, s.written = into, f
	into.append(m.entries, r.durable, func() {
		f.due, s.due = 0, 0
		into.cache, into.cacheSize = nil, 0 // Nobody waits for old entries.
	})
}

// rest closes the files that were being filled, and joins the runs that have met.
func (r *replica) rest() {
	r.join()
	for _, run := range r.runs {
		if run.writingSince == 0 && (run != r.head() || !r.current) {
			run.retire()
		}
	}
}

// join joins the runs that have met.
func (r *replica) join() {
	for i := len(r.runs) - 2; i >= 0; i-- {
		if run := r.runs[i]; run.writingSince == 0 && run.next() == r.runs[i+1].first {
			run.retire()
			r.runs[i+1].prepend(run)
			r.runs = slices.Delete(r.runs, i, i+1)
		}
	}
}
