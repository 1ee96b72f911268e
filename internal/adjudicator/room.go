package adjudicator

import (
	"cmp"
	"time"
)

// Gateways scale with machines, and this thread does not. So when it is nearly full, it has gateways make the attempts of
// some of their clients. That helps only if a request costs it less than a call, as one does whose deltas can be applied. One
// that must be run again costs it more. So it times both kinds, and moves toward the cheaper. This only schedules.

const (
	roomEvery = 50 * time.Millisecond
	// The thread is full above fullPercent of its time, and has time to spare below sparePercent.
	fullPercent, sparePercent = 88, 78
	// But short turns are the dearer, so a thread looks full long before it is. A turn takes all the mail that has come, so turns grow
	// only when the thread falls behind. However busy, it has time to spare while they average under spareTurn, and is not full under fullTurn.
	// See journal/whole-commit.md.
	fullTurn, spareTurn = 8 * time.Millisecond, 4 * time.Millisecond
	// Room falls by roomStep at a time, and rises by a quarter of that.
	roomStep = RoomForAll / 16
	// With maxAside calls waiting for the stores, it wants fewer, however idle it is.
	maxAside = maxUndecided / 4
)

// roomMeter is what a term knows of its own load.
type roomMeter struct {
	offered Rooms
	// The period began when the counters stood at commits, typed and ordinary.
	began                    time.Duration
	commits, typed, ordinary uint64
	threadLoad
	// These are the parts of busy and onCalls that went into postponed work, and the turns that left only such work over.
	onPostponed, onPostponedCalls time.Duration
	lightTurns                    int
	// usualLightCall outlasts the period.
	usualLightCall time.Duration
}

// threadLoad is what the thread has done in a period.
type threadLoad struct {
	// busy is the time that it has worked, and onCalls the part of that for routines and their rows.
	length, busy, onCalls time.Duration
	// requests includes the ordinaryCalls, which were made requests. aside is how many calls wait at the period's end.
	calls, ordinaryCalls, requests, aside int
	// turns counts those that left no work over. Any other is part of the next.
	turns int
	// delay is that of the backlog at the period's start. draining says that the backlog has shrunk since, or is a predecessor's.
	delay    time.Duration
	draining bool
	// usualCall is what a call has lately taken while there was room for most, or 0. A few calls are dearer each, since they share
	// no batches and no threads. To go by their cost would keep the room shut, once a stall has shut it.
	usualCall time.Duration
}

func (t *term) takesCalls() bool { return len(t.peers) == 1 && t.reruns.Open != nil }

// beginRoomPeriod tells the gateways if the room has changed.
func (t *term) beginRoomPeriod(room Rooms, now time.Duration) {
	if !t.takesCalls() {
		return
	}
	for i := 0; i < len(t.gateways) && room != t.room.offered; i++ {
		write(t.gateways[i], roomRecord, &room)
	}
	c := &t.Counters
	t.room = roomMeter{offered: room, began: now, commits: c.Commits.Load(), typed: c.TypedCalls.Load(), ordinary: c.OrdinaryCalls.Load()}
	t.room.delay = t.backlog.delay(now)
	c.Room.Store(int64(room.Light))
}

// noteBusy counts the time since the thread took up some work, and ends the period if that is due.
func (t *term) noteBusy(since time.Duration) {
	m, c, now := &t.room, &t.Counters, t.env.Now()
	if m.busy, m.length = m.busy+now-since, now-m.began; m.length < roomEvery || !t.takesCalls() || t.term != t {
		return
	}
	t.reviewRanges(now, m.length, m.busy)
	m.calls, m.ordinaryCalls, m.aside = int(c.TypedCalls.Load()-m.typed), int(c.OrdinaryCalls.Load()-m.ordinary), t.calls.aside
	m.requests = int(c.Commits.Load()-m.commits) - m.calls
	m.draining = t.backlog.delay(now) < m.delay || len(t.backlog.ahead) > 0
	light := m.threadLoad
	light.busy, light.onCalls, light.turns = m.busy-m.onPostponed, m.onCalls-m.onPostponedCalls, m.turns+m.lightTurns
	light.usualCall = m.usualLightCall
	usual := light.nextUsualCall(m.offered.Light)
	t.beginRoomPeriod(Rooms{Light: light.nextRoom(m.offered.Light), Heavy: m.nextRoom(m.offered.Heavy)}, now)
	m.usualLightCall = usual
}

// notePostponedWork follows some, given when it began and what onCalls was then.
func (t *term) notePostponedWork(since, onCalls time.Duration) {
	m := &t.room
	m.onPostponed, m.onPostponedCalls = m.onPostponed+t.env.Now()-since, m.onPostponedCalls+m.onCalls-onCalls
	if t.backlog.len() == 0 {
		m.lightTurns++
	}
}

// nextRoom returns what to offer after a period in which so much was offered.
func (l threadLoad) nextRoom(offered Room) Room {
	less, more := offered-min(roomStep, offered), min(offered+roomStep/4, RoomForAll)
	switch percent, meanTurn := 100*l.busy/l.length, l.busy/time.Duration(max(l.turns, 1)); {
	case l.aside >= maxAside:
		return less
	case percent < sparePercent || meanTurn < spareTurn:
		return more
	case percent < fullPercent || meanTurn < fullTurn:
		return offered
	case l.draining: // The thread takes more than is sent. Gateways have their own part of a backlog, and no time for attempts.
		return offered
	case offered > RoomForAll-roomStep: // There are too few requests to tell what those cost.
		return less
	case l.ordinaryCalls > l.calls: // A request costs no more than such a call.
		return less
	case l.usualCall != 0 && l.usualCall*time.Duration(l.requests) < l.busy-l.onCalls:
		return more
	case l.onCalls*time.Duration(l.requests) > (l.busy-l.onCalls)*time.Duration(l.calls):
		return less
	}
	return more
}

// nextUsualCall follows a period in which so much was offered.
func (l threadLoad) nextUsualCall(offered Room) time.Duration {
	const periodsAveraged = 8
	if offered < RoomForAll-4*roomStep || l.calls == 0 {
		return l.usualCall
	}
	took := l.onCalls / time.Duration(l.calls)
	before := cmp.Or(l.usualCall, took)
	return before + (took-before)/periodsAveraged
}

// RoomShare returns the room that is offered, from 0 to 1.
func (c *Counters) RoomShare() float64 { return float64(c.Room.Load()) / float64(RoomForAll) }
