package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/cpuwait"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// The scripts of this file show bugs that were first seen on busy machines or narrow links. Each has its page in journal/bugs.

// promisedPause is the longest wait that is promised for any fault.
const promisedPause = 3 * time.Second

// The other nodes want too little of their processors to tell whether they would be served.
func TestStarvedNodeLosesItsRolesToIdleNeighbours(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		starved := s.adjudicator()
		starved.process.board.Supply.Store(uint32(cpuwait.Starved))
		s.within(promisedPause, "another node adjudicates", func() bool { return s.adjudicator() != starved })
	}, threeNodes, heavyLoad, coarse)
}

// Merges want processors when no client does.
func TestStarvationMovesNoRoleInAQuietCluster(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		revision := s.record.epoch().Revision
		s.starve(s.adjudicator())
		s.runFor(5 * time.Second)
		s.expect(s.record.epoch().Revision == revision, "no role has moved")
	}, threeNodes, coarse)
}

func TestRolesStayAmongHostsThatAreBusyByTurns(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var epoch cluster.EpochNumber
		for round := range 4 {
			if round == 1 {
				epoch = s.record.epoch().Number // The first turn could have been a lasting fault.
			}
			for _, m := range s.site(1) {
				heal := s.starve(m)
				s.runFor(2800 * ms)
				heal()
			}
		}
		s.expect(s.record.epoch().Number == epoch, "the adjudicator has stayed, but epoch %d has followed %d", s.record.epoch().Number, epoch)
	}, threeNodes, heavyLoad, coarse)
}

// Every host stops its node for 55 ms at random, and all equally often, so no other would do better.
func TestNoNodeIsSlowOnHostsThatAreEquallyBusy(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		random, busy := rand.New(rand.NewPCG(1, 1)), true
		var stopLater func(*machine)
		stopLater = func(m *machine) {
			s.after(60*ms+time.Duration(random.ExpFloat64()*float64(800*ms)), func() {
				if busy {
					m.pause()
					s.after(55*ms, m.resume)
					stopLater(m)
				}
			})
		}
		for _, m := range s.machines {
			stopLater(m)
		}
		began := s.now
		isSlow := func(m *machine) bool { return m.process.board.View.Load().Self().Sluggish }
		judged := s.runUntil(3*time.Minute, func() bool { return slices.ContainsFunc(s.machines, isSlow) })
		s.expect(!judged, "no node is judged slow, but one is after %v", s.now-began)
		busy = false
		s.runFor(time.Second)
	}, threeNodes, heavyLoad)
}

// Home restarts node by node. Its scans get no answer meanwhile, which stands for a table that takes minutes to fill.
func TestRollingRestartLeavesTheAdjudicatorItsRows(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		s.claimMany()
		defer s.dropAll(s.machines, s.site(1), "scanReply")()
		for i, m := range s.site(1) {
			m.process.board.Draining.Store(true)
			s.runFor(time.Second)
			m.install(nextRelease)
			s.within(20*time.Second, "all serve", s.allServe)
			from := uint8(150 + 5*i)
			if fetches := s.probeClaims(s.caller(s.west), from, from+5); fetches > 0 {
				evidence = fmt.Errorf("after restart %d, %s adjudicates, and fetches %d rows for 5 calls", i+1, s.adjudicator().id, fetches)
			}
		}
	}, threeNodes, smallPages, heavyLoad, coarse)
	knownbug.Always(t, "rolling-restart-ends-at-a-cold-adjudicator", evidence)
}

// Every adjudicator is equally slow, and keeps up with the load until the fault.
func TestFaultNearPeakKeepsThePromisedPause(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.process.loops[actor.Adjudicator].costPerByte = 30 * time.Microsecond
		}
		fares := s.openLoop(s.west, 4*ms, func(n int) request {
			return request{Options: txn.Options{Fingerprint: 1}, steps: []step{credit(uint8(n % 29))}}
		})
		s.runFor(3 * time.Second)
		s.expect(fares.longest < 200*ms && fares.count("") == len(fares.sent), "the load is held, but a fare took %v", fares.longest)
		s.central.kill()
		s.runFor(7 * time.Second)
		s.expect(fares.longest < promisedPause, "the pause is as promised, but a fare took %v", fares.longest)
		fares.longest = 0
		s.runFor(time.Second)
		fares.ended = true
		s.runFor(12 * time.Second)
		s.expect(fares.longest < 300*ms && fares.count("") == len(fares.sent), "the backlog is gone, and none was refused, but a fare took %v", fares.longest)
		s.startAll()
	})
}

func TestFailOverDoesNotWaitForASiteThatCopiesItsRows(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.central)
		c.run("CREATE TABLE t (id int PRIMARY KEY, v text)")
		for i := range 16 {
			c.run("INSERT INTO t SELECT i, repeat('x', 3200) FROM generate_series(%d, %d) i", i*100, i*100+99)
		}
		s.runFor(35 * time.Second)
		link := s.shareLinks(250<<10, [2]*machine{s.east, s.central}, [2]*machine{s.west, s.east})
		link.addClass(s.central, s.east, transport.Bulk)
		link.addClass(s.west, s.east, transport.Bulk)
		west := s.connect(s.west)
		west.run("INSERT INTO t VALUES (-2)")
		s.wipe(s.east)
		s.runFor(10 * time.Second)
		s.central.kill()
		began := s.now
		err := west.send("INSERT INTO t VALUES (-1)").await().last.err
		s.expect(err == nil && s.now-began < promisedPause, "commits go on, but one was answered after %v, with the error %v", s.now-began, err)
		link.bytesPerSecond = wideRate
		s.startAll()
	}, withSQL, coarse)
}
