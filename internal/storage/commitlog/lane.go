package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// lane is the sending end of a cluster.Lane. It goes back when the receiver finds a gap.
//
// When a slow link loses one message, seconds of complaints are already on their way, and each would have
// the whole window sent again. So messages carry a pass, which counts how often the lane has gone back,
// and a complaint about an earlier pass is ignored.
type lane struct {
	to    *peer
	spare bool
	pass  uint64
	// next is the index to send next. skips says that the lane has chosen to leave a gap before it.
	next  uint64
	skips bool
	// unsynced are the messages that the receiver has yet to report on its disk, and bytes their size.
	unsynced []sent
	bytes    int
	// resume is when the next entries may leave, and beat when a message must.
	resume, beat time.Duration
}

type sent struct {
	next  uint64
	bytes int
}

// openLane goes on with one of the former lanes if it can. A new one begins after what is durable,
// which another lane has sent by now. Its receiver calls it back if that is too far.
func (v *voter) openLane(l cluster.Lane, former []*lane) *lane {
	opened := &lane{pass: uint64(v.revision) << 32, next: v.head().indexAfter(v.durable)}
	if i := slices.IndexFunc(former, func(f *lane) bool { return f.to.Process == l.To }); i >= 0 {
		opened = former[i]
	}
	opened.to, opened.spare = v.peer(l.To), l.Spare
	return opened
}

// bridge has the adjudicator's node open a lane of its own, if each lane to another site has lost one of its ends. A
// revision mostly replaces those voters first, but the same losses may have cost the council its majority.
func (v *voter) bridge(view *cluster.View) {
	open := func(l cluster.Lane) bool { return view.Running(l.From) && view.Running(l.To) }
	if len(v.crossings) == 0 || slices.ContainsFunc(v.crossings, open) {
		return
	}
	for _, site := range view.Epoch.Quorum(v.others()) {
		if i := slices.IndexFunc(site, view.Running); i >= 0 {
			l := cluster.Lane{From: view.Self().Process, To: site[i]}
			v.crossings, v.lanes = append(v.crossings, l), append(v.lanes, v.openLane(l, nil))
		}
	}
}

// others returns the voters of the other sites.
func (v *voter) others() (voters []cluster.Process) {
	for _, p := range v.peers {
		if !v.isMate(p) {
			voters = append(voters, p.Process)
		}
	}
	return voters
}

// rewind takes a lane back to where its receiver is.
func (v *voter) rewind(from *peer, m *gap, checkpoint clock.Timestamp) {
	for _, l := range v.lanes {
		if l.to == from && l.pass == m.pass {
			l.next = min(v.startFor(m.wanted, checkpoint), v.next())
			l.pass, l.skips, l.unsynced, l.bytes = l.pass+1, l.next > m.wanted, nil, 0
		}
	}
}

// released returns the timestamp through which entries may leave home by a lane.
func (v *voter) released() clock.Timestamp {
	switch {
	case v.seal != nil:
	case v.atHome && v.slowDisk:
		// Four slow syncs in a row would outlast a client's timeout. So home syncs its watermarks
		// while the other sites write, and those hear of its votes with a later message.
		return max(v.home, v.siteSynced())
	default:
		return v.home
	}
	// The cut will be the highest vote at home, and must be in a second site. What lies above it is void.
	through := max(v.home, v.voted)
	for _, mate := range v.mates {
		through = max(through, mate.heard.voted)
	}
	return through
}

// siteSynced returns how far a majority of this site has the log on disk.
func (v *voter) siteSynced() clock.Timestamp {
	synced := append(make([]clock.Timestamp, 0, 3), v.synced())
	for _, mate := range v.mates {
		synced = append(synced, mate.heard.synced)
	}
	slices.Sort(synced)
	return synced[(len(synced)-1)/2]
}

// limit returns the index before which entries may take a lane.
func (v *voter) limit(l *lane) uint64 {
	if v.seal == nil && v.isMate(l.to) {
		return v.next() // The voters at home sync side by side.
	}
	through := v.released()
	limit := v.head().indexAfter(through)
	for limit >= v.head().next() && limit < v.next() && v.closedBefore(limit+1) <= through {
		limit++
	}
	return limit
}

// push sends what a lane has room for, and returns how long it is until it should be called again.
func (v *voter) push(l *lane, view *cluster.View, now time.Duration) time.Duration {
	for len(l.unsynced) > 0 && l.unsynced[0].next <= l.to.heard.next {
		l.unsynced, l.bytes = l.unsynced[1:], l.bytes-l.unsynced[0].bytes
	}
	limit := v.limit(l)
	if v.givesWay(l, view) {
		l.next = max(l.next, limit)
		return idleWait
	}
	l.next = max(l.next, min(l.to.heard.next, v.next())) // Its mates may have given it more.
	if first := v.head().first; l.next < first {
		l.next, l.skips = first, true
	}
	for l.next < limit && l.bytes < windowBytes && now >= l.resume {
		if !v.mayShip(l.next, l.to.Process, !l.spare, view) {
			limit = l.next // The lane goes on once the receiver says that it has the entry.
			break
		}
		v.send(l, v.read(l.next, limit, messageBytes), limit, now)
	}
	if now >= l.beat {
		// Nothing else would show the receiver that the last entries were lost.
		v.send(l, nil, l.next, now)
	}
	if l.next < limit && l.bytes < windowBytes {
		return l.resume - now
	}
	return l.beat - now
}

// givesWay reports whether a spare lane should rest, since its site is behind and the other lane to it
// works. A second copy would take half of a narrow link.
func (v *voter) givesWay(l *lane, view *cluster.View) bool {
	if !l.spare || l.to.heard.synced == 0 || v.home.Sub(l.to.heard.synced) < spareLag {
		return false
	}
	return v.hasPrimary(view.Peer(l.to.Node).Site, view)
}

func (v *voter) send(l *lane, entries []Entry, limit uint64, now time.Duration) {
	if len(entries) == 0 && l.next < limit {
		// The file is damaged. If the receiver's mates cannot help, it will have a gap as after a trim.
		l.next, l.skips, l.resume = max(l.next+1, min(v.head().indexAfter(v.durable), limit)), true, now+heartbeatEvery
		return
	}
	m := &push{progress: v.progress(now), pass: l.pass, stretch: stretch{first: l.next, after: v.closedBefore(l.next), skips: l.skips, entries: entries}}
	v.env.Send(l.to.Node, actor.CommitLog, m)
	l.to.told, l.to.toldAt, l.beat = m.progress, now, now+heartbeatEvery
	if len(entries) == 0 {
		return
	}
	bytes := totalSize(entries)
	l.next, l.skips = l.next+uint64(len(entries)), false
	l.unsynced, l.bytes = append(l.unsynced, sent{l.next, bytes}), l.bytes+bytes
	// Megabytes at once need new buffers, which would keep the other lanes' commits waiting.
	if bytes > messageBytes/2 && v.closedBefore(l.next) <= v.durable {
		l.resume = now + catchUpPause
	}
}

// receive takes what a lane has brought.
func (v *voter) receive(from *peer, m *push, now time.Duration) {
	from.sends = true // It may have opened a bridge.
	if !v.takeSafely(&m.stretch) {
		v.env.Send(from.Node, actor.CommitLog, &gap{progress: v.progress(now), pass: m.pass, wanted: v.next()})
	}
}

// takeSafely is take for a voter, which may skip only what is durable without it. Its vote for an entry
// counts for all earlier ones.
func (v *voter) takeSafely(m *stretch) bool {
	if m.first > v.next() && m.after > max(v.durable, min(v.home, v.away)) {
		return false
	}
	return v.take(m)
}
