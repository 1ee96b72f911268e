package commitlog

import (
	"slices"
	"sort"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// A bad byte in an old entry must not cost the entries after it, which may be the last copy of a commit.
// So they are kept as a fragment, while the node asks the log's other holders for what is missing. Once a
// run reaches the fragment, its entries are appended to that like any others. Until then a seal is told of them.

const (
	mendEvery = 100 * time.Millisecond
	// Mending has stalled after so many requests in a row that brought nothing. It then asks once a second.
	mendTries        = 50
	stalledMendEvery = time.Second
	// answerTries is a round trip on earth, in requests.
	answerTries = 4
	// gapsAtOnce bounds the gaps that one node is asked for at a time.
	gapsAtOnce = 64
)

// fragment is whole entries in a row that follow damage. An entry does not carry its index, so theirs
// is found only by comparing them with a run.
type fragment struct {
	path string
	// owner is zero if the header is damaged too.
	owner  cluster.Owner
	places []place
	// gap is the bytes that lay in the file between the start of entry from and these, or unknownGap.
	// At 0, from is thus the index of the first of them.
	from uint64
	gap  int64
	// unvoted says that they may follow the hole in a torn write. They are kept as a copy, but no seal waits for them.
	unvoted bool
}

const unknownGap = -1

func (g *fragment) closed() clock.Timestamp { return g.places[len(g.places)-1].closed }

// firstIn returns the index of the fragment's first entry, if a run tells it.
func (g *fragment) firstIn(f *run) (uint64, bool) {
	if g.gap == 0 && g.agreesWith(f) {
		return g.from, true
	}
	// Empty entries may repeat a timestamp, so only the first entry that closes one is known by it.
	closed := min(f.closed(), g.closed())
	i := sort.Search(len(g.places), func(i int) bool { return g.places[i].closed >= closed })
	if g.places[i].closed != closed || f.after >= closed {
		return 0, false
	}
	index := f.indexAfter(closed - 1)
	if i == 0 && g.places[0].size == emptyEntry || index < firstIndex+uint64(i) {
		return 0, false
	}
	return index - uint64(i), true
}

// agreesWith reports whether a run touches the fragment, taken to begin at from, and their timestamps are in order where they meet.
func (g *fragment) agreesWith(f *run) bool {
	if f.first <= g.from {
		return g.from <= f.next() && f.closedBefore(g.from) <= g.places[0].closed
	}
	before := f.first - g.from
	return before <= uint64(len(g.places)) && g.places[before-1].closed == f.after
}

// lostEnd is a file that has no whole entry after some damage, and may have had entries up to a closed timestamp.
// Nothing can be attached, so they come back like any others. It matters only to a seal of the votes that were given for them.
type lostEnd struct {
	// path is "" if only the watermark tells of it.
	path    string
	through clock.Timestamp
}

// mending is how far a replica has come with its fragments.
type mending struct {
	fragments []*fragment
	lostEnds  []lostEnd
	// found is the last closed timestamp of anything that an earlier process has left: an entry, a fragment or a lost end.
	found clock.Timestamp
	// tries counts the requests since the last that brought something, and turn says whom to ask for what.
	tries, turn int
	due         time.Duration
	// leading is the gap that was last asked for in a whole piece. The others are not asked for again before othersDue.
	leading   hole
	othersDue time.Duration
	// askedAll says that each node within reach has been asked twice since, and has had time to answer.
	askedAll bool
}

func (m *mending) keep(g *fragment) {
	m.fragments, m.found = append(m.fragments, g), max(m.found, g.closed())
}

// mayMend reports whether a gap in the replica may yet be filled.
func (m *mending) mayMend() bool { return len(m.fragments) > 0 && m.tries < mendTries }

func (m *mending) hasFragmentIn(path string) bool {
	return slices.ContainsFunc(m.fragments, func(g *fragment) bool { return g.path == path })
}

// beyond returns the last closed timestamp of the fragments that may have had votes, if that is past the last run, and otherwise 0.
func (r *replica) beyond() (closed clock.Timestamp) {
	for _, g := range r.fragments {
		if g.closed() > r.synced() && !g.unvoted {
			closed = max(closed, g.closed())
		}
	}
	return closed
}

// lost returns how far an earlier process may have voted for entries that are damaged here now, or 0.
func (l *Logs) lost(r *replica) (through clock.Timestamp) {
	if len(r.lostEnds) == 0 || r.name.Epoch != l.epoch.Number || int(r.name.Log) >= len(l.epoch.Logs) || len(l.predecessors(r.name.Log)) == 0 {
		return 0
	}
	for _, e := range r.lostEnds {
		if e.through > r.synced() {
			through = max(through, e.through)
		}
	}
	return through
}

// lostToSeal is lost as a seal is told. A node that is not known as a voter may have been one under a forgotten revision.
// It keeps its lost ends for the rest of the epoch, so one without a bound would count against all later votes, and is left out.
func (l *Logs) lostToSeal(r *replica) (through clock.Timestamp) {
	if l.epoch.Logs[r.name.Log].HasVoterAt(l.board.Self.Node) {
		return l.lost(r)
	}
	for _, e := range r.lostEnds {
		if r.synced() < e.through && e.through != cluster.Never {
			through = max(through, e.through)
		}
	}
	return through
}

// dropLostEnds also removes their files, if those hold nothing else.
func (r *replica) dropLostEnds() {
	for len(r.lostEnds) > 0 {
		path := r.lostEnds[0].path
		if r.lostEnds = r.lostEnds[1:]; path != "" {
			r.removeIfUnused(path)
		}
	}
}

// detachAfterDamage makes fragments of the runs that follow a gap which no other node need be able to fill.
// A cut in one of them would make entries exist that are nowhere. start is the epoch's.
func (r *replica) detachAfterDamage(start clock.Timestamp) {
	for r.head().after > max(r.durable, start) {
		f := r.head()
		for i, s := range f.segments {
			end := f.next()
			if i+1 < len(f.segments) {
				end = f.segments[i+1].first
			}
			if end > s.first {
				r.keep(&fragment{path: s.path, owner: s.owner, places: f.places[s.first-f.first : end-f.first], from: s.first})
			}
		}
		if r.runs = r.runs[:len(r.runs)-1]; len(r.runs) == 0 {
			r.runs = append(r.runs, r.newRun(firstIndex, start))
		}
	}
	if head := r.head(); head.next() == firstIndex {
		head.after = start
	}
}

// mend takes the next step for each log that has fragments.
func (l *Logs) mend(view *cluster.View, now time.Duration) {
	damaged := false
	for _, r := range l.replicas {
		if r.name.Epoch < l.epoch.Number {
			r.dropLostEnds()
		}
		damaged = damaged || l.lost(r) != 0 || r.seal != nil && l.lostToSeal(r) != 0
		if len(r.fragments) == 0 || r.name.Epoch > l.epoch.Number {
			continue
		}
		if r.name.Epoch == l.epoch.Number && int(r.name.Log) < len(l.epoch.Logs) {
			l.ensure(r.name.Log)
		}
		cut, known := l.epoch.CutOf(r.name.Epoch)
		for _, g := range slices.Clone(r.fragments) {
			r.placeOthersBy(g)
			// Control forgets an epoch only when it has been flushed.
			if _, missing := r.runBefore(g, cut); !missing || !known || !r.mayMend() && min(g.closed(), cut) <= l.flushed {
				r.release(g)
			} else {
				r.attach(g)
			}
		}
		if len(r.fragments) > 0 && now >= r.due {
			l.askForGap(r, cut, view, now)
		}
		damaged = damaged || len(r.fragments) > 0
	}
	l.board.LogDamaged.Store(damaged)
}

// runBefore reports whether the runs lack some of a fragment's commits up to the cut. If so it returns the place of
// the run after which the first of those belong, or -1.
func (r *replica) runBefore(g *fragment, cut clock.Timestamp) (i int, missing bool) {
	i, have := -1, min(g.places[0].closed, cut)-1
	for j, f := range r.runs {
		if f.after <= have {
			i, have = j, max(have, f.closed())
		}
	}
	return i, have < min(g.closed(), cut)
}

// release forgets a fragment, and removes its file if that holds nothing else.
func (r *replica) release(g *fragment) {
	r.fragments = slices.DeleteFunc(r.fragments, func(other *fragment) bool { return other == g })
	r.removeIfUnused(g.path)
	if len(r.fragments) == 0 {
		r.rest()
		r.env.Logger().Info("a damaged log lacks nothing any more", "epoch", r.name.Epoch, "log", r.name.Log)
	}
}

func (r *replica) removeIfUnused(path string) {
	inRun := slices.ContainsFunc(r.runs, func(f *run) bool {
		return slices.ContainsFunc(f.segments, func(s *segment) bool { return s.path == path })
	})
	if !inRun && !r.hasFragmentIn(path) && !slices.ContainsFunc(r.lostEnds, func(e lostEnd) bool { return e.path == path }) {
		removeSegment(r.env, r.disk, path)
		// If it came back after a power loss, its damage would count against the votes that have been given since.
		r.env.Background(actor.LogTrims, func() {
			if err := SyncDir(r.disk.FS, r.disk.Dir); err != nil {
				r.disk.fail(r.env, "trimming the commit log", err)
			}
		}, nil)
	}
}

// placeOthersBy has the later fragments of a file that has lost its beginning count from one whose index is known.
func (r *replica) placeOthersBy(g *fragment) {
	for i := 0; g.gap == unknownGap && i < len(r.runs); i++ {
		first, ok := g.firstIn(r.runs[i])
		if !ok {
			continue
		}
		for _, other := range r.fragments {
			if gap := int64(other.places[0].offset) - int64(g.places[0].offset); other.path == g.path && other.gap == unknownGap && gap >= 0 {
				other.from, other.gap = first, gap
			}
		}
	}
}

// countGap takes the entries that have come back off a fragment's gap, in whichever runs they lie.
func (r *replica) countGap(g *fragment) {
	for g.gap > 0 {
		i := slices.IndexFunc(r.runs, func(f *run) bool { return f.first <= g.from && g.from < f.next() })
		if i < 0 {
			return
		}
		for f := r.runs[i]; g.gap > 0 && g.from < f.next(); g.from++ {
			g.gap -= recordHeader + int64(f.places[g.from-f.first].size)
		}
	}
	g.gap = max(g.gap, unknownGap) // If the entries do not fit the gap, only timestamps can place the fragment.
}

// attach appends a fragment's next entries to a run that has reached it.
func (r *replica) attach(g *fragment) {
	r.countGap(g)
	for i, f := range r.runs {
		first, ok := g.firstIn(f)
		if !ok || f.next() >= first+uint64(len(g.places)) || !r.hasRoomAfter(i) {
			continue
		}
		done := f.next() - first
		entries, err := readEntries(r.disk.FS, g.path, g.places[done:], fetchBytes)
		if len(entries) > 0 {
			r.insert(&stretch{first: f.next(), after: f.closed(), entries: entries})
			return
		}
		r.env.Logger().Warn("a log segment is damaged", "file", g.path, "error", err)
		// The entry that has just turned out bad is the start of a new gap.
		if rest := g.places[done+1:]; len(rest) > 0 {
			g.places, g.from, g.gap = rest, f.next(), recordHeader+int64(g.places[done].size)
		} else {
			r.release(g)
		}
		return
	}
}

// hasRoomAfter reports whether entries can be appended to the ith run now.
func (r *replica) hasRoomAfter(i int) bool {
	if f := r.runs[i]; f != r.head() {
		return f.writingSince == 0 && f.next() < r.runs[i+1].first
	}
	return !r.writing()
}

// askForGap asks the next holder for what is missing before one of the fragments, and for a small piece of each other
// gap. One at a time, each gap would cost a round of all nodes, and stores that wait for the log would wait for all those.
func (l *Logs) askForGap(r *replica, cut clock.Timestamp, view *cluster.View, now time.Duration) {
	if r.due = now + mendEvery; !r.mayMend() {
		r.due = now + stalledMendEvery
	}
	// Any node may have been asked to take a copy, and the lists of holders are in flux while a log is sealed.
	others := slices.DeleteFunc(slices.Clone(view.Peers[1:]), func(p cluster.Peer) bool { return !p.Alive })
	if len(others) == 0 {
		return
	}
	if r.tries++; r.tries > 1 {
		r.turn++
	}
	r.askedAll = r.tries > 2*len(others)+answerTries
	holder, first := others[r.turn%len(others)].Node, r.turn/len(others)%len(r.fragments)
	asks := []askPast{r.gapBefore(r.fragments[first], cut)}
	if r.leading = asks[0].hole; r.tries == mendTries {
		l.env.Logger().Error("a log is damaged, and no node within reach has what is missing; see \"A bad disk\" in docs/runbook.md",
			"file", r.fragments[first].path, "entry", asks[0].first)
	}
	if now >= r.othersDue {
		r.othersDue = now + mendEvery
		for i := 1; i < min(len(r.fragments), gapsAtOnce); i++ {
			m := r.gapBefore(r.fragments[(first+i)%len(r.fragments)], cut)
			if m.small = true; !slices.ContainsFunc(asks, func(other askPast) bool { return other.hole == m.hole }) {
				asks = append(asks, m)
			}
		}
	}
	for _, m := range asks {
		l.env.Send(holder, actor.CommitLog, &m)
	}
}

// gapBefore returns the request for what is missing before a fragment.
func (r *replica) gapBefore(g *fragment, cut clock.Timestamp) askPast {
	m := askPast{hole: hole{name: r.name}, first: firstIndex}
	i, _ := r.runBefore(g, cut)
	if i >= 0 {
		m.first = r.runs[i].next()
	}
	if i+1 < len(r.runs) {
		m.hole.end = r.runs[i+1].first
	}
	return m
}

// takeMissing takes an answer to askForGap.
func (l *Logs) takeMissing(m *pastEntries) {
	r := l.replica(m.hole.name)
	if r == nil || len(r.fragments) == 0 || len(m.entries) == 0 || r.name.Epoch >= l.epoch.Number && !r.current {
		return
	}
	if r.insert(&m.stretch) {
		if r.tries, r.askedAll = 0, false; m.hole == r.leading {
			r.due = 0
		} else {
			r.due = min(r.due, r.othersDue)
		}
	}
}

// insert writes those of the entries that belong in a gap or at the end, and reports whether there were any.
func (r *replica) insert(m *stretch) bool {
	i := slices.IndexFunc(r.runs, func(f *run) bool { return f.first > m.first })
	if i < 0 && r.current {
		before := r.next()
		return r.take(m) && r.next() > before
	}
	entries := m.entries
	if i >= 0 {
		entries = entries[:min(uint64(len(entries)), r.runs[i].first-m.first)]
	} else if i = len(r.runs); r.writing() {
		return false
	}
	switch {
	case i > 0 && r.runs[i-1].writingSince != 0:
		return false
	case i == 0 || r.runs[i-1].next() < m.first:
		r.runs = slices.Insert(r.runs, i, r.newRun(m.first, m.after))
		i++
	}
	f := r.runs[i-1]
	if entries = entries[min(f.next()-m.first, uint64(len(entries))):]; len(entries) > 0 {
		f.append(entries, r.durable, func() {})
	}
	return len(entries) > 0
}
