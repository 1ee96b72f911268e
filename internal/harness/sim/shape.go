package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/wire"
)

const ms = time.Millisecond

// shape is what a seed settles before the run begins. Runs differ in kind and not only in luck: a
// bug that needs three things at once is found sooner where the others are switched off.
type shape struct {
	nodes        [len(siteNames)]int
	settings     config.Cluster
	segmentBytes int64
	// trips are the round trips east–central, central–west and west–east.
	trips [len(siteNames)]time.Duration
	skew  time.Duration
	// misled is how wrong all clocks are while the cluster is founded.
	misled time.Duration
	// refuses says that a machine whose node is down refuses connections, rather than being silent.
	refuses bool
	// tick is the least time that a core's timer takes, and lag the most that its mail waits. A coarse
	// tick is a busy machine, and makes a run cheaper.
	tick, lag time.Duration
	syncTime  time.Duration
	// room is what each node finds of its disk. The zero value keeps no log for a store that is behind.
	room cluster.Room

	clientsPerNode int
	// think is the mean pause between a client's transactions.
	think time.Duration
	// cards is how many rows the clients share, and steps what their programs are made of.
	cards int
	steps []stepKind
	// interactive, repeatable, replaying and calling are the shares of such transactions.
	interactive, repeatable, replaying, calling float64
	// staleReaders gives each node one more client, which reads only under max_staleness.
	staleReaders bool

	// length is that of the fault phase, and gap the mean time between its faults.
	length, gap time.Duration
	// leaps says that the run is about what stores forget: the time leaps, while long transactions insert and delete.
	leaps bool
	// crossed says that all features meet, and that the adjudicator goes away and returns: see crossed.go.
	crossed bool
	// calm says that there are no faults, but more clients, and that they may expect more.
	calm bool
	// busy has the nodes report the commits of a busy application, which a run could not afford to make.
	busy bool
	// busyStores has them flush in turn, as they do under such an application.
	busyStores bool
	// tinyPieces has most transactions committed in pieces, unless the run is calm.
	tinyPieces bool
	// verifies has copies compared in the background. tampered says that a script makes some differ.
	verifies, tampered bool
	// rows are the limits of each table of rows. If they are zero, each process draws its own.
	rows adjudicator.RowLimits
	// ranges is how many threads an adjudicator has, or 0 if each process draws that.
	ranges int
	// gathering is for how long an adjudicator leaves its mail, so that its batches are as long as a busy one's.
	gathering time.Duration
	// rounds is the longest that the clients' loop leaves their calls and answers to gather.
	rounds    time.Duration
	shortcuts shortcut.Modes
	// spoken, if not zero, are the formats of the nodes' release.
	spoken wire.Range
	// watchesDisks says that no script changes a file behind the disk's back.
	watchesDisks bool
	// sqlShape is nil unless the clients speak SQL.
	*sqlShape
}

// plainShape is the default cluster with a node in each site, and no clients.
func plainShape() shape {
	return shape{
		nodes: [...]int{1, 1, 1}, settings: config.Defaults(), segmentBytes: 1 << 20,
		trips: [...]time.Duration{70 * ms, 110 * ms, 150 * ms},
		tick:  ms, lag: ms / 10, syncTime: ms, cards: 8, rows: adjudicator.RowLimitsFor(1 << 20), ranges: 1,
		shortcuts: shortcut.Modes{shortcut.Calls: shortcut.Forced, shortcut.Threads: shortcut.Forced},
	}
}

func drawShape(random *rand.Rand) shape {
	s := plainShape()
	s.rows, s.ranges = adjudicator.RowLimits{}, 0
	percent := func(n int) bool { return random.IntN(100) < n }
	switch size := random.IntN(100); {
	case size < 45:
	case size < 60:
		s.nodes[random.IntN(3)]++
		s.nodes[1] += random.IntN(2)
	case size < 70:
		s.nodes = [...]int{2, 2, 2}
	case size < 80:
		s.nodes = [...]int{1 + random.IntN(3), 3, 1 + random.IntN(3)}
	case size < 95:
		s.nodes = [...]int{3, 3, 3}
	default:
		s.nodes = [...]int{3 + random.IntN(2), 4, 3}
	}
	s.settings.Adjudicators = 1 + random.IntN(3)
	if percent(30) {
		s.settings.Placement = "spread"
	}
	if s.nodes[1] >= 3 && percent(75) {
		s.settings.Adjudicators, s.settings.Placement = 1, "auto" // Only a lone adjudicator has a standby.
	}
	s.settings.SecondCopies = oneOf(random, "home", "everywhere", "everywhere", "nowhere")
	s.settings.RepairAfter = oneOf(random, 300*ms, time.Second, 3*time.Second, 30*time.Second)
	s.settings.HistoryAge = oneOf(random, 100*ms, 2*time.Second, time.Hour)
	s.segmentBytes = oneOf[int64](random, 256, 2<<10, 1<<20)
	if percent(50) {
		for i := range s.trips {
			s.trips[i] = time.Duration(10+random.IntN(150)) * ms
		}
	}
	s.skew, s.refuses = oneOf(random, 0, 39*ms), percent(40)
	s.tick = oneOf(random, ms, 20*ms, 40*ms, 40*ms)
	s.lag = oneOf(random, ms/10, 2*ms, 8*ms)
	s.syncTime = oneOf(random, ms, 8*ms, 30*ms)

	s.clientsPerNode = 1 + random.IntN(3)
	s.think = oneOf(random, 20*ms, 150*ms, 500*ms)
	s.cards = oneOf(random, 2, 4, 8, 32)
	s.steps = []stepKind{add}
	for kind := range stepKinds {
		if percent(50) {
			s.steps = append(s.steps, kind)
		}
	}
	s.interactive = oneOf(random, 0, 0.2, 0.5)
	s.repeatable = oneOf(random, 0, 0.3, 0.8)

	s.length = time.Duration(3000+random.IntN(5000)) * ms
	s.busyStores = s.length/ms%2 == 0
	s.busy = s.length/ms%5 < 2 && s.settings.Placement != "spread"
	s.tinyPieces = s.length/ms%7 < 3
	s.verifies = s.length/ms%3 != 0
	if s.watchesDisks = true; s.length/ms%11 < 2 {
		s.spoken = wire.Range{Oldest: wire.Spoken.Oldest, Newest: wire.Format11} // Its segments have another layout.
	}
	s.gap = oneOf(random, 400*ms, time.Second, 2*time.Second)
	if percent(6) {
		s.length, s.gap, s.think = 6*s.length, 3*s.gap, 500*ms
	}
	if s.calm = percent(8); s.calm {
		s.length, s.think, s.clientsPerNode = min(s.length, 8*time.Second), oneOf(random, 5*ms, 100*ms), max(12/(s.nodes[0]+s.nodes[1]+s.nodes[2]), 2)
		s.syncTime = min(s.syncTime, 8*ms)
	}
	if s.staleReaders = percent(50); s.staleReaders && !s.calm && percent(40) {
		s.misled = oneOf[time.Duration](random, 1, 1, -1) * oneOf(random, 200*ms, 450*ms, time.Second, 4*time.Second, 15*time.Second, 24*time.Hour)
	}
	if percent(4) {
		// Only a lone adjudicator reads ahead.
		s.steps, s.settings.Adjudicators, s.settings.Placement = []stepKind{take, take, take, oneOf(random, s.steps...)}, 1, "auto"
		s.interactive, s.think = min(s.interactive, 0.2), min(s.think, 150*ms)
	}
	if s.leaps = !s.calm && percent(4); s.leaps {
		s.steps, s.cards, s.interactive = []stepKind{claim, claim, free, free, oneOf(random, s.steps...)}, oneOf(random, 8, 32), 0.2
		s.think, s.clientsPerNode, s.tick = 300*ms, 4, 40*ms
	}
	if percent(40) {
		s.steps = append(s.steps, glance, count, probe, sign, sign, oneOf(random, total, tally, free))
	}
	if s.replaying = oneOf(random, 0, 0, 0.3, 0.9); s.replaying > 0 {
		s.steps = append(s.steps, tally) // It shows nothing of its card, so its replays can succeed.
	}
	s.calling = oneOf(random, 0, 0.3, 0.7, 1)
	// The cost of a run grows with its nodes times its logs, so the largest get the coarsest timers.
	if nodes := s.nodes[0] + s.nodes[1] + s.nodes[2]; s.settings.Placement == "spread" && (nodes > 3 || s.length > 10*time.Second) {
		s.tick, s.lag = 40*ms, 8*ms
	}
	diskBytes := oneOf[int64](random, 0, 100<<10, 1<<30)
	s.room = cluster.Room{Free: diskBytes, Total: diskBytes}
	s.shortcuts = shortcut.Draw(random)
	return s
}

// drawLastingShape has few clients and coarse timers, since such a run is long.
func drawLastingShape(random *rand.Rand) shape {
	s := drawShape(random)
	if random.IntN(4) == 0 {
		s.nodes, s.settings.Adjudicators, s.settings.Placement = [...]int{3, 3, 3}, 1, "auto"
	}
	s.calm, s.leaps, s.misled = false, false, 0
	s.clientsPerNode, s.think, s.tick = 1, 500*ms, 40*ms
	return s
}

func (s shape) String() string {
	return fmt.Sprintf("nodes %v, placement %s, adjudicators %d, round trips %v, repair after %v, history %v, %d clients a node on %d cards, faults for %v, shortcuts %v",
		s.nodes, s.settings.Placement, s.settings.Adjudicators, s.trips, s.settings.RepairAfter, s.settings.HistoryAge, s.clientsPerNode, s.cards, s.length, s.shortcuts)
}
