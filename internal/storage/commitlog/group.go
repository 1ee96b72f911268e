package commitlog

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// Making entries durable costs two syncs at every voter and some thirty messages, however many entries share them. So the
// leader of a busy log keeps each entry for the next, and writes and sends them together. This only schedules: to
// all others, an entry that is kept is one that its adjudicator has yet to make. See journal/group-commit.md.

const (
	// The load is measured over loadPeriod, in bytes a second. A small commit has 100 to 150.
	loadPeriod = 100 * time.Millisecond
	busyLoad   = 100 << 10
	// From heavyLoad on, hundreds of commits share each entry. A group then saves a tenth of their CPU at most, and is slower at
	// every hop for its size. So there is none, unless another node's processors are busy. See journal/median-wait.md.
	heavyLoad = 6 << 20
	// busyGap is the least time between groups. An adjudicator appends every 4 ms, so a group ends with its second entry.
	busyGap = 7 * time.Millisecond
	// If no entry comes to end a group, the group leaves lastEntryWait after its gap.
	lastEntryWait = 2 * time.Millisecond
	// The gap is at most this share of the round trip that every commit takes anyway.
	gapsInRoundTrip = 6
	// A group of maxGroupBytes has little to gain by growing.
	maxGroupBytes = 512 << 10
	// Lines form again and again, so entries leave singly until none has been seen for hurryFor.
	hurryFor = time.Second
)

// groupCommit is the leader's part that gathers entries.
type groupCommit struct {
	kept      []*Append
	keptBytes int
	// left is when the last group did, and gap the least time from that to the next.
	left, gap    time.Duration
	hurriedUntil time.Duration
	// periodBytes have been appended since periodBegan.
	periodBegan time.Duration
	periodBytes int
}

// gapFor returns the least time between the groups of a log that takes so many bytes a second.
func gapFor(load int, view *cluster.View) time.Duration {
	if load < busyLoad || leastRoundTrip(view) < gapsInRoundTrip*busyGap {
		return 0
	}
	isBusy := func(peer cluster.Peer) bool { return peer.Alive && peer.Status.Load.Busy }
	if load >= heavyLoad && !slices.ContainsFunc(view.Peers[1:], isBusy) { // This node's time goes into deciding, which groups do not ease.
		return 0
	}
	return busyGap
}

func (l *Logs) takeAppend(m *Append) {
	g, now := &l.group, l.env.Now()
	if length := now - g.periodBegan; length >= loadPeriod {
		g.gap = gapFor(int(float64(g.periodBytes)/length.Seconds()), l.board.View.Load())
		g.periodBegan, g.periodBytes = now, 0
	}
	if l.HasLine != nil && l.HasLine() {
		g.hurriedUntil = now + hurryFor
	}
	g.kept, g.keptBytes, g.periodBytes = append(g.kept, m), g.keptBytes+len(m.Entry), g.periodBytes+len(m.Entry)
	// With several logs, a commit would wait for the last of all their groups.
	if now >= g.left+g.gap || now < g.hurriedUntil || g.keptBytes >= maxGroupBytes || len(l.epoch.Logs) > 1 {
		l.releaseGroup()
	}
}

// releaseGroup adds the kept entries to their log.
func (l *Logs) releaseGroup() {
	g := &l.group
	for _, m := range g.kept {
		if r := l.replica(m.Name); r != nil && r.voter != nil {
			r.add(m.Entry)
		}
		g.left = l.env.Now()
	}
	clear(g.kept)
	g.kept, g.keptBytes = g.kept[:0], 0
}

// tendGroup releases a group that is overdue, and returns how long it can go without being called again.
func (l *Logs) tendGroup(now time.Duration) time.Duration {
	g := &l.group
	if wait := g.left + g.gap + lastEntryWait - now; len(g.kept) > 0 && wait > 0 {
		return wait
	}
	l.releaseGroup()
	return idleWait
}

// leastRoundTrip returns that to the nearest other site, or 0 if there is none.
func leastRoundTrip(view *cluster.View) time.Duration {
	least := time.Duration(math.MaxInt64)
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.Alive && peer.Site != view.Self().Site {
			least = min(least, peer.RTT)
		}
	}
	if least == math.MaxInt64 {
		return 0
	}
	return least
}
