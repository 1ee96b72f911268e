package adjudicator

import (
	"cmp"
	"time"

	"tidewater/internal/base/cluster"
)

// Gateways scale with machines, and this thread does not. So a thread that falls behind has gateways make the attempts, and that is its
// reserve for a backlog. But calls that find their rows, and are shared among several threads, may cost this one no more than requests.
// So it times both kinds. A request that must be run again always costs more than its call. Gateways know which templates those are,
// and they have a room of their own. This only schedules. See journal/room-for-calls.md.

const (
	roomEvery = 50 * time.Millisecond
	// The thread is full above fullPercent of its time, and has time to spare below sparePercent.
	fullPercent, sparePercent = 88, 78
	// But short turns are the dearer, so a thread looks full long before it is. A turn takes all the mail that has come, so turns grow
	// only when the thread falls behind. However busy, it has time to spare while they average under spareTurn, and is not full under fullTurn.
	// See journal/whole-commit.md.
	fullTurn, spareTurn = 8 * time.Millisecond, 4 * time.Millisecond
	// Room falls by roomStep for each fullTurn that the thread is behind. It rises by only roomCreep, since the effect takes a round trip to show.
	roomStep, roomCreep = RoomForAll / 16, RoomForAll / 64
	// A call that waits for a store spares the cluster little. While over one in coldShare does, these take the place of the two percents.
	coldShare, coldFullPercent, coldSparePercent = 4, 65, 50
	// Calls cost the other nodes less, so they are given up only if they take this thread over dearPercent of a request's time.
	// Once mail waits for longDelay, the thread's time is worth more, and dearInBacklog is enough.
	dearPercent, dearInBacklog, longDelay = 175, 125, 3 * roomEvery
	// With maxAside calls waiting for the stores, it wants fewer, however idle it is.
	maxAside = maxUndecided / 4
	// A successor expects a backlog if the end of the last log has as many commits as busyTail turns read.
	busyTail = 8
)

// roomMeter is what a term knows of its own load.
type roomMeter struct {
	offered Rooms
	// costs outlast the period.
	costs costs
	// The period began when the counters stood at typed and ordinary.
	began           time.Duration
	typed, ordinary uint64
	threadLoad
	// onPostponed is the part of busy that went into postponed work, and lightTurns counts the turns that left only such work over.
	onPostponed time.Duration
	lightTurns  int
}

// threadLoad is what the thread has done in a period.
type threadLoad struct {
	// busy is the time that it has worked, and delay that of the backlog at the period's end.
	length, busy, delay time.Duration
	// onCalls and onRequests are the parts of busy that belong to one kind, and were not postponed.
	onCalls, onRequests time.Duration
	// ordinaryCalls were made requests, and missed calls lacked a row. aside is how many wait at the period's end.
	requests, calls, ordinaryCalls, missed, aside int
	// turns counts those that left no work over. Any other is part of the next.
	turns int
	// othersRested says that the other threads were not to be woken.
	othersRested bool
}

// costs are what a call and a request have lately taken of the thread, or 0 if that is not known.
type costs struct{ call, request time.Duration }

// note follows a period. Calls are dearer each while they are few or the other threads rest, and to go by that cost would keep them few.
// A few requests are mostly of other templates than the calls, so only a far lower cost tells of a faster machine.
func (c *costs) note(l threadLoad) {
	if l.calls >= maxBatch {
		each := l.onCalls / time.Duration(l.calls)
		if 2*l.calls < l.requests || l.othersRested {
			each = min(each, c.call)
		}
		c.call = averaged(c.call, each)
	}
	if l.requests >= maxBatch {
		each := l.onRequests / time.Duration(l.requests)
		if 2*l.requests < l.calls {
			each = min(2*each, c.request)
		}
		c.request = averaged(c.request, each)
	}
}

// averaged adds a period's cost to a mean, which one stall of the thread must not sway.
func averaged(mean, each time.Duration) time.Duration {
	const periods = 8
	mean = cmp.Or(mean, each)
	return mean + (min(each, 2*mean)-mean)/periods
}

// favourCalls reports whether giving calls up would gain little, while mail waits so long. A kind whose cost is not known is favoured, so that it gets measured.
func (c costs) favourCalls(delay time.Duration) bool {
	if delay >= longDelay {
		return 100*c.call < dearInBacklog*c.request
	}
	return 100*c.call < dearPercent*c.request
}

func (t *term) chargeCalls(since time.Duration)    { t.room.onCalls += t.env.Now() - since }
func (t *term) chargeRequests(since time.Duration) { t.room.onRequests += t.env.Now() - since }

func (t *term) takesCalls() bool { return len(t.peers) == 1 && t.reruns.Open != nil }

// offerFirstRooms follows the term's inheritance, if it has one. table is the state in which its process was as an heir.
func (t *term) offerFirstRooms(table cluster.TableState) {
	rooms := Rooms{Light: RoomForAll, Heavy: RoomForAll, Rerun: RoomForAll}
	if len(t.inherited.known) >= busyTail*t.TurnRecords && table != cluster.TableWarm {
		rooms.Light, rooms.Heavy = RoomForNone, RoomForNone
	}
	t.beginRoomPeriod(rooms, t.env.Now())
}

// beginRoomPeriod tells the gateways if the room has changed.
func (t *term) beginRoomPeriod(room Rooms, now time.Duration) {
	if !t.takesCalls() {
		return
	}
	for i := 0; i < len(t.gateways) && room != t.room.offered; i++ {
		write(t.gateways[i], roomRecord, &room)
	}
	c := &t.Counters
	t.room = roomMeter{offered: room, costs: t.room.costs, began: now, typed: c.TypedCalls.Load(), ordinary: c.OrdinaryCalls.Load()}
	c.Room.Store(int64(room.Light))
}

// noteBusy counts the time since the thread took up some work, and ends the period if that is due.
func (t *term) noteBusy(since time.Duration) {
	m, c, now := &t.room, &t.Counters, t.env.Now()
	if m.busy, m.length = m.busy+now-since, now-m.began; m.length < roomEvery || !t.takesCalls() || t.term != t {
		return
	}
	m.othersRested = t.ranges.pause > 0
	t.reviewRanges(now, m.length, m.busy)
	m.calls, m.ordinaryCalls = int(c.TypedCalls.Load()-m.typed), int(c.OrdinaryCalls.Load()-m.ordinary)
	m.aside, m.delay = t.calls.aside, t.backlog.delay(now)
	light := m.threadLoad
	light.busy, light.turns = m.busy-m.onPostponed, m.turns+m.lightTurns
	m.costs.note(light)
	t.beginRoomPeriod(Rooms{
		Light: light.nextLightRoom(m.offered.Light, m.costs), Heavy: m.nextRoom(m.offered.Heavy), Rerun: light.nextRerunRoom(m.offered.Rerun),
	}, now)
}

// notePostponedWork follows some, given when it began and what the load was then.
func (t *term) notePostponedWork(since time.Duration, before threadLoad) {
	t.room.onCalls, t.room.onRequests = before.onCalls, before.onRequests
	if t.room.onPostponed += t.env.Now() - since; t.backlog.len() == 0 {
		t.room.lightTurns++
	}
}

func (l threadLoad) isCold() bool            { return coldShare*l.missed > l.calls }
func (l threadLoad) percent() int            { return int(100 * l.busy / l.length) }
func (l threadLoad) meanTurn() time.Duration { return l.busy / time.Duration(max(l.turns, 1)) }

// turnsBehind returns for how many times fullTurn new mail waits, or 0 if the thread keeps up.
func (l threadLoad) turnsBehind() int {
	if l.percent() < fullPercent && l.delay < roomEvery {
		return 0
	}
	return int((l.meanTurn() + l.delay) / fullTurn)
}

// nextRoom returns what to offer after a period in which so much was offered.
func (l threadLoad) nextRoom(offered Room) Room {
	// One step of room is left to a cold table, since misses pay for the scans that fill it.
	cold := l.isCold() && offered >= roomStep
	switch behind := l.turnsBehind(); {
	case behind > 0 || l.aside >= maxAside:
		return offered.less(max(behind, 1))
	case cold && l.percent() >= coldFullPercent:
		return max(offered-roomCreep, roomStep)
	case cold && l.percent() >= coldSparePercent:
		return offered
	case l.percent() < sparePercent || l.meanTurn() < spareTurn:
		return offered.more()
	}
	return offered
}

// nextLightRoom is nextRoom for calls that may be as cheap as their requests.
func (l threadLoad) nextLightRoom(offered Room, c costs) Room {
	if !c.favourCalls(l.delay) || l.isCold() || l.aside >= maxAside || l.ordinaryCalls > l.calls {
		return l.nextRoom(offered)
	}
	return min(offered+roomStep, RoomForAll)
}

// nextRerunRoom is nextRoom for the calls whose requests would be run again. To give those up spares the thread no time.
func (l threadLoad) nextRerunRoom(offered Room) Room {
	switch {
	case l.aside >= maxAside: // A request brings its rows along.
		return offered.less(1)
	case l.turnsBehind() > 0 && l.ordinaryCalls > l.calls: // A request costs no more than such a call.
		return offered.less(1)
	}
	return offered.more()
}

func (r Room) less(steps int) Room { return Room(max(int(r)-steps*int(roomStep), 0)) }
func (r Room) more() Room          { return min(r+roomCreep, RoomForAll) }

// RoomShare returns the room that is offered, from 0 to 1.
func (c *Counters) RoomShare() float64 { return float64(c.Room.Load()) / float64(RoomForAll) }
