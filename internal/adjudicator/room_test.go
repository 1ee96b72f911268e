package adjudicator

import (
	"cmp"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

const µs = time.Microsecond

// plant is a thread that is sent 150,000 transactions a second, by gateways that act on a room two periods after it is offered.
type plant struct {
	// forAnyCalls is what a period's calls cost together, however few they are.
	call, request, forAnyCalls time.Duration
	// missPercent of the calls lack a row, and aside wait for the stores.
	missPercent, aside int
	// rooms are oldest first. owed is the work that waits.
	rooms [3]Room
	owed  time.Duration
	costs costs
}

// run returns the least and the most room that were offered in some time.
func (p *plant) run(d time.Duration) (least, most Room) {
	const perPeriod, perTurn = 7500, 400 * µs
	least = RoomForAll
	for range d / roomEvery {
		l := threadLoad{length: roomEvery, calls: perPeriod * int(p.rooms[0]) / int(RoomForAll), aside: p.aside}
		if l.requests = perPeriod - l.calls; l.calls > 0 {
			l.onCalls = p.forAnyCalls + time.Duration(l.calls)*p.call
		}
		l.onRequests = time.Duration(l.requests) * p.request
		p.owed += l.onCalls + l.onRequests
		work := min(p.owed, roomEvery)
		p.owed -= work
		l.turns = min(int((roomEvery-work)/perTurn), 15)
		l.busy, l.delay, l.missed = work+time.Duration(l.turns)*perTurn, p.owed, l.calls*p.missPercent/100
		p.costs.note(l)
		room := l.nextLightRoom(p.rooms[2], p.costs)
		p.rooms, least, most = [...]Room{p.rooms[1], p.rooms[2], room}, min(least, room), max(most, room)
	}
	return least, most
}

func TestRoomSettlesWhereTheThreadKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		plant
		least, most Room
	}{
		"time to spare":              {plant{call: 5 * µs, request: 2 * µs}, RoomForAll, RoomForAll},
		"a little too slow":          {plant{call: 7 * µs, request: 3 * µs}, RoomForAll * 5 / 8, RoomForAll * 7 / 8},
		"far too slow":               {plant{call: 10 * µs, request: 2 * µs}, RoomForAll * 3 / 8, RoomForAll * 9 / 16},
		"calls are cheaper":          {plant{call: 10 * µs, request: 14 * µs}, RoomForAll, RoomForAll},
		"calls are hardly dearer":    {plant{call: 8 * µs, request: 7 * µs}, RoomForAll, RoomForAll},
		"most calls miss":            {plant{call: 12 * µs, request: 2 * µs, missPercent: 90}, roomStep, RoomForAll / 5},
		"they miss, and it is busy":  {plant{call: 12 * µs, request: 4 * µs, missPercent: 90}, roomStep, roomStep},
		"they miss, and it is idle":  {plant{call: 2 * µs, request: µs, missPercent: 90}, RoomForAll, RoomForAll},
		"the stores do not keep up":  {plant{call: µs, request: µs, aside: maxAside}, RoomForNone, RoomForNone},
		"even requests are too many": {plant{call: 20 * µs, request: 12 * µs}, RoomForNone, RoomForNone},
	} {
		for _, room := range []Room{RoomForNone, RoomForAll} {
			p := c.plant
			p.rooms = [...]Room{room, room, room}
			p.run(10 * time.Second)
			if least, most := p.run(time.Minute); least != most || least < c.least || most > c.most {
				t.Errorf("%s: the room goes from %d to %d, and does not settle between %d and %d", name, least, most, c.least, c.most)
			}
		}
	}
}

// Calls leave this thread a tenth of its time, with which the backlog would last for three seconds.
func TestBacklogTakesAllRoomUntilItIsGone(t *testing.T) {
	p := plant{call: 6 * µs, request: 2600 * time.Nanosecond}
	_, before := p.run(10 * time.Second)
	p.owed = 300 * time.Millisecond
	if _, most := p.run(10 * roomEvery); most != RoomForNone {
		t.Errorf("with a backlog, it offers %d", most)
	}
	if p.run(3 * roomEvery); p.owed > 0 {
		t.Errorf("%v of the backlog are left", p.owed)
	}
	if _, most := p.run(4 * time.Second); most != before {
		t.Errorf("the room was %d, and comes back to %d", before, most)
	}
}

func TestRoomOpensAgainAlthoughFewCallsAreDear(t *testing.T) {
	for _, call := range []time.Duration{3 * µs, 5 * µs} {
		p := plant{call: call, request: 10 * µs, forAnyCalls: 8 * time.Millisecond}
		p.run(5 * time.Second)
		p.aside = maxAside // The stores stall.
		p.run(time.Second)
		p.aside = 0
		p.run(4 * time.Second)
		if least, _ := p.run(10 * time.Second); least != RoomForAll {
			t.Errorf("at %v a call, the room stays at %d of %d", call, least, RoomForAll)
		}
	}
}

// On three cores a call costs the thread about a third more than a request, and far more while the other thread rests.
func TestStallsDoNotTakeTheRoomOfCallsThatAreALittleDearer(t *testing.T) {
	p := plant{call: 5600 * time.Nanosecond, request: 4 * µs}
	p.run(10 * time.Second)
	for range 10 {
		for range 2 * briefPause {
			p.costs.note(threadLoad{calls: 5000, onCalls: 5000 * 10 * µs, requests: 500, onRequests: 500 * 2 * µs, othersRested: true})
		}
		p.owed = 2 * roomEvery
		if least, _ := p.run(2 * time.Second); least != RoomForAll {
			t.Fatalf("the room falls to %d", least)
		}
	}
	p.owed = time.Second
	if _, most := p.run(time.Second); most != RoomForNone {
		t.Errorf("with a long backlog, it offers %d", most)
	}
}

func TestBusyThreadKeepsItsRoomUntilItFallsBehind(t *testing.T) {
	const offered = RoomForAll / 2
	for turn, want := range map[time.Duration]int{spareTurn / 2: +1, (spareTurn + fullTurn) / 2: 0, 2 * fullTurn: -1, 2 * roomEvery: -1} {
		l := threadLoad{length: roomEvery, busy: roomEvery, calls: 3000, turns: int(roomEvery / turn)}
		if room := l.nextRoom(offered); cmp.Compare(room, offered) != want {
			t.Errorf("with turns of %v, the room goes from %d to %d", turn, offered, room)
		}
	}
}

func TestCallsThatSpareRerunsKeepTheirRoom(t *testing.T) {
	for name, c := range map[string]struct {
		threadLoad
		want Room
	}{
		"far behind":                {threadLoad{calls: 3000}, RoomForAll},
		"cold":                      {threadLoad{calls: 3000, missed: 3000}, RoomForAll},
		"it has had no calls":       {threadLoad{}, RoomForAll},
		"the stores do not keep up": {threadLoad{calls: 3000, aside: maxAside}, RoomForNone},
		"calls become requests":     {threadLoad{calls: 1000, ordinaryCalls: 2000}, RoomForNone},
	} {
		c.length, c.busy, c.delay = roomEvery, roomEvery, time.Second
		for _, room := range []Room{RoomForNone, RoomForAll} {
			for range 4 * time.Second / roomEvery {
				room = c.nextRerunRoom(room)
			}
			if room != c.want {
				t.Errorf("%s: the room settles at %d, and not %d", name, room, c.want)
			}
		}
	}
}

func TestColdSuccessorOfABusyAdjudicatorBeginsWithNoRoom(t *testing.T) {
	for commits, want := range map[uint64]Rooms{
		100:                           {RoomForAll, RoomForAll, RoomForAll},
		busyTail * defaultTurnRecords: {Rerun: RoomForAll},
	} {
		c, out := newCrowd(t), wire.Encoder(commitlog.NewEntry(0))
		c.postWarmth(cluster.TableFilling)
		for n := range commits {
			(&commitlog.Commit{Origin: c.gateway.Boot, Request: n, Start: 499, Timestamp: 500}).Fields(&out)
		}
		c.Handle(c.board.Self, &commitlog.Tail{Epoch: 2, After: 100, Cut: 1000, Entries: []commitlog.Entry{out.Buffer()}})
		if c.Handle(c.board.Self, c.successor(1000)); c.term.room.offered != want {
			t.Errorf("after a tail of %d commits, it offers %+v", commits, c.term.room.offered)
		}
	}
}
