package adjudicator

import (
	"cmp"
	"testing"
	"time"
)

func TestRoomSettlesWhereTheThreadDoesBest(t *testing.T) {
	const µs, perPeriod = time.Microsecond, 5000
	for name, c := range map[string]struct {
		call, request time.Duration
		aside         int
		least, most   Room
	}{
		"time to spare":              {call: 7 * µs, request: 3 * µs, least: RoomForAll, most: RoomForAll},
		"requests are cheaper":       {call: 14 * µs, request: 3 * µs, least: RoomForAll * 3 / 8, most: RoomForAll * 9 / 16},
		"calls are cheaper":          {call: 10 * µs, request: 14 * µs, least: RoomForAll * 7 / 8, most: RoomForAll},
		"the stores do not keep up":  {call: µs, request: µs, aside: maxAside},
		"even requests are too many": {call: 20 * µs, request: 12 * µs, most: roomStep},
	} {
		for _, room := range []Room{RoomForNone, RoomForAll} {
			for range 200 {
				l := threadLoad{length: roomEvery, calls: perPeriod * int(room) / int(RoomForAll), aside: c.aside}
				l.requests, l.onCalls = perPeriod-l.calls, time.Duration(l.calls)*c.call
				l.busy = l.onCalls + time.Duration(l.requests)*c.request
				room = l.nextRoom(room)
			}
			if room < c.least || room > c.most {
				t.Errorf("%s: the room settles at %d, and not between %d and %d", name, room, c.least, c.most)
			}
		}
	}
}

func TestBusyThreadKeepsItsRoomUntilItFallsBehind(t *testing.T) {
	const offered = RoomForAll / 2
	for turn, want := range map[time.Duration]int{spareTurn / 2: +1, (spareTurn + fullTurn) / 2: 0, 2 * fullTurn: -1, 2 * roomEvery: -1} {
		// The thread never rests, and a call costs it twice as much as a request.
		l := threadLoad{length: roomEvery, busy: roomEvery, onCalls: roomEvery * 2 / 3, calls: 3000, requests: 3000, turns: int(roomEvery / turn)}
		if room := l.nextRoom(offered); cmp.Compare(room, offered) != want {
			t.Errorf("with turns of %v, the room goes from %d to %d", turn, offered, room)
		}
	}
}

func TestRoomOpensAgainAlthoughFewCallsAreDear(t *testing.T) {
	const µs, perPeriod = time.Microsecond, 7500
	room, usual := RoomForAll, time.Duration(0)
	for period := range 400 {
		l := threadLoad{length: roomEvery, calls: perPeriod * int(room) / int(RoomForAll), usualCall: usual}
		if l.requests = perPeriod - l.calls; l.calls > 0 {
			l.onCalls = 8*time.Millisecond + time.Duration(l.calls)*5*µs
		}
		if l.busy = l.onCalls + time.Duration(l.requests)*10*µs; period/20 == 5 {
			l.aside = maxAside // The stores stall for a second.
		}
		room, usual = l.nextRoom(room), l.nextUsualCall(room)
	}
	if room < RoomForAll*7/8 {
		t.Errorf("the room stays at %d of %d", room, RoomForAll)
	}
}
