package adjudicator

import (
	"time"

	"tidewater/internal/base/actor"
)

// Gateways scale with machines, and this thread does not. So it tells them which calls it has room for, by the work that it has
// counted. A typed call costs it less than the request would, and stays welcome unless the stores fall behind with the misses.

const (
	roomEvery = 100 * time.Millisecond
	// commitWork and rerunWork are about what a commit and a rerun take beside the work that a Runner counts, and missWork a row's fetch.
	commitWork, rerunWork, missWork = 2 * time.Microsecond, 5 * time.Microsecond, 2 * time.Microsecond
	// Above busyShare of its time, in percent, it offers one step less. It offers one more after calmFor below calmShare.
	busyShare, calmShare = 60, 30
	calmFor              = 2 * time.Second
	// With maxAside calls waiting it wants no more, until they are down to a quarter of that.
	maxAside = maxUndecided / 2
)

// roomMeter is what a term knows of its own load.
type roomMeter struct {
	offered Room
	// work is that of the reruns since began, when the counters stood at commits and misses.
	work, began     time.Duration
	commits, misses uint64
	calmSince       time.Duration
	due             actor.Every
}

func (t *term) newRoomMeter(now time.Duration) roomMeter {
	m := roomMeter{began: now, calmSince: now, commits: t.Counters.Commits.Load(), misses: t.Counters.Rows.Misses.Load()}
	if m.due.Due(now, roomEvery); len(t.peers) == 1 && t.reruns.Open != nil {
		m.offered = RoomForAll
	}
	return m
}

func (t *term) reviewRoom(now time.Duration) {
	m := &t.room
	if len(t.peers) > 1 || t.reruns.Open == nil || !m.due.Due(now, roomEvery) {
		return
	}
	commits, misses := t.Counters.Commits.Load(), t.Counters.Rows.Misses.Load()
	work := m.work + time.Duration(commits-m.commits)*commitWork + time.Duration(misses-m.misses)*missWork
	room := m.next(int(100*work/(now-m.began)), t.calls.aside, now)
	m.work, m.began, m.commits, m.misses = 0, now, commits, misses
	if room != m.offered {
		m.offered, m.calmSince = room, now
		for _, gateway := range t.gateways {
			write(gateway, roomRecord, &m.offered)
		}
	}
	t.Counters.Room.Store(int64(room))
}

// next returns what to offer, given the share of its time that the thread was busy, and how many calls are set aside.
func (m *roomMeter) next(share, aside int, now time.Duration) Room {
	if share > calmShare {
		m.calmSince = now
	}
	switch {
	case aside >= maxAside, m.offered == RoomForNone && aside > maxAside/4:
		return RoomForNone
	case m.offered == RoomForNone:
		return RoomForTyped
	case share > busyShare:
		return max(m.offered-1, RoomForTyped)
	case now >= m.calmSince+calmFor:
		return min(m.offered+1, RoomForAll)
	}
	return m.offered
}
