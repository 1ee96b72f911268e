package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

// route is the sending end of a cluster.Route. It goes back when the receiver finds a gap.
//
// When a slow link loses one message, seconds of complaints are already on their way, and each would have
// the whole window sent again. So messages carry a pass, which counts how often the route has gone back,
// and a complaint about an earlier pass is ignored.
type route struct {
	to    *peer
	spare bool
	pass  uint64
	// next is the index to send next. skips says that the route has chosen to leave a gap before it.
	next  uint64
	skips bool
	// unabridged is an index whose entry has no preload at one end of the route.
	unabridged uint64
	// unsynced are the messages that the receiver has yet to report on its disk, and bytes their size.
	unsynced []sent
	bytes    int
	// resume is when the next entries may leave, and heartbeat when a message must.
	resume, heartbeat time.Duration
}

type sent struct {
	next  uint64
	bytes int
}

// openRoute goes on with one of the former routes if it can. A new one begins after what is durable,
// which another route has sent by now. Its receiver calls it back if that is too far.
func (v *voter) openRoute(l cluster.Route, former []*route) *route {
	opened := &route{pass: uint64(v.revision) << 32, next: v.head().indexAfter(v.durable)}
	if i := slices.IndexFunc(former, func(f *route) bool { return f.to.Process == l.To }); i >= 0 {
		opened = former[i]
	}
	opened.to, opened.spare = v.peer(l.To), l.Spare
	return opened
}

// rewind takes a route back to where its receiver is.
func (v *voter) rewind(from *peer, m *gap, checkpoint clock.Timestamp) {
	for _, l := range v.routes {
		if l.to == from && l.pass == m.pass {
			l.next = min(v.startFor(m.wanted, checkpoint), v.next())
			l.pass, l.skips, l.unsynced, l.bytes = l.pass+1, l.next > m.wanted, nil, 0
			if m.lacksPreload {
				l.unabridged = m.wanted
			}
		}
	}
}

// released returns the timestamp through which entries may leave home by a route.
func (v *voter) released() clock.Timestamp {
	if !v.stopped() {
		return v.home
	}
	// The cut will be the highest vote at home, and must be in a second site. What lies above it is void.
	through := max(v.home, v.voted)
	for _, neighbour := range v.neighbours {
		through = max(through, neighbour.heard.voted)
	}
	return through
}

// limit returns the index before which entries may take a route.
func (v *voter) limit(l *route) uint64 {
	if !v.stopped() && v.isNeighbour(l.to) {
		return v.next() // The voters at home sync side by side.
	}
	through := v.released()
	limit := v.head().indexAfter(through)
	for limit >= v.head().next() && limit < v.next() && v.closedBefore(limit+1) <= through {
		limit++
	}
	if limit < v.next() && v.closedBefore(limit) < through {
		limit++ // The last vote is for a part of this one.
	}
	return limit
}

// push sends what a route has room for, and returns how long it is until it should be called again.
func (v *voter) push(l *route, view *cluster.View, now time.Duration) time.Duration {
	for len(l.unsynced) > 0 && l.unsynced[0].next <= l.to.heard.next {
		l.unsynced, l.bytes = l.unsynced[1:], l.bytes-l.unsynced[0].bytes
	}
	limit := v.limit(l)
	if v.givesWay(l, view) {
		l.next = max(l.next, limit)
		return idleWait
	}
	l.next = max(l.next, min(l.to.heard.next, v.next())) // Its neighbours may have given it more.
	if first := v.head().first; l.next < first {
		l.next, l.skips = first, true
	}
	for l.next < limit && l.bytes < windowBytes && now >= l.resume {
		if entry, suffix := v.abridged(l); entry != nil {
			v.send(l, []Entry{entry}, suffix, limit, now)
			continue
		}
		if !v.mayShip(l.next, l.to.Process, !l.spare, view) {
			limit = l.next // The route goes on once the receiver says that it has the entry.
			break
		}
		v.send(l, v.read(l.next, limit, messageBytes), transport.PreloadID{}, limit, now)
	}
	if now >= l.heartbeat {
		// Nothing else would show the receiver that the last entries were lost.
		v.send(l, nil, transport.PreloadID{}, l.next, now)
	}
	if l.next < limit && l.bytes < windowBytes {
		return l.resume - now
	}
	return l.heartbeat - now
}

// givesWay reports whether a spare route should rest, since its link is narrow or its site behind, and the
// other route to that site works. A second copy would take half of the link.
func (v *voter) givesWay(l *route, view *cluster.View) bool {
	if !l.spare {
		return false
	}
	link, _ := view.Self().Status.Link(l.to.Node)
	behind := l.to.heard.synced != 0 && v.home.Sub(l.to.heard.synced) >= spareLag
	return (link.Scarce || behind) && v.hasPrimary(view.Peer(l.to.Node).Site, view)
}

func (v *voter) send(l *route, entries []Entry, suffix transport.PreloadID, limit uint64, now time.Duration) {
	if len(entries) == 0 && l.next < limit {
		// The file is damaged. If the receiver's neighbours cannot help, it will have a gap as after a trim.
		l.next, l.skips, l.resume = max(l.next+1, min(v.head().indexAfter(v.durable), limit)), true, now+heartbeatEvery
		return
	}
	m := &push{progress: v.progress(now), pass: l.pass, suffix: suffix}
	m.stretch = stretch{first: l.next, after: v.closedBefore(l.next), skips: l.skips, entries: entries}
	v.env.Send(l.to.Node, actor.CommitLog, m)
	l.to.told, l.to.toldAt, l.heartbeat = m.progress, now, now+heartbeatEvery
	if len(entries) == 0 {
		return
	}
	bytes := 0
	for _, entry := range entries {
		bytes += len(entry)
	}
	l.next, l.skips = l.next+uint64(len(entries)), false
	l.unsynced, l.bytes = append(l.unsynced, sent{l.next, bytes}), l.bytes+bytes
	// Megabytes at once need new buffers, which would keep the other routes' commits waiting.
	if bytes > messageBytes/2 && v.closedBefore(l.next) <= v.durable {
		l.resume = now + catchUpPause
	}
}

// receive takes what a route has brought.
func (v *voter) receive(from *peer, m *push, now time.Duration) {
	entries, whole := v.whole(m)
	if !whole || !v.takeSafely(entries) {
		lacksPreload := !whole && m.first == v.next()
		v.env.Send(from.Node, actor.CommitLog, &gap{progress: v.progress(now), pass: m.pass, wanted: v.next(), lacksPreload: lacksPreload})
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
