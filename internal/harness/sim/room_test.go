package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
)

// The disks report that they have room, which is true until two of these commits have landed.
func TestLargeCommitsOfAllSitesReserveTheirRoom(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var loads []*operation
		for _, m := range s.machines {
			loads = append(loads, s.submit(m, request{steps: []step{{kind: ballast}, {kind: blind}}}))
		}
		codes := map[pgerr.Code]int{}
		for _, load := range loads {
			s.within(10*time.Second, "it is answered", func() bool { return load.over })
			codes[load.code()]++
		}
		s.expect(codes[""] > 0 && codes[pgerr.Overloaded] > 0 && len(codes) == 2, "some commit and the others are refused, not %v", codes)
		s.runFor(3 * time.Second)
		s.commit(s.east, step{kind: ballast}, step{kind: blind})
		s.commit(s.west, step{kind: ballast}, step{kind: blind})
	}, coarse, func(s *shape) { s.room = cluster.Room{Total: 64 << 20, Free: 2 << 20} })
}

// loadAtOnce has a client of each machine insert rows of 1,000 bytes into a table of its own, and returns how many commit.
// The disks report only those that have.
func (s *stage) loadAtOnce(rows int, machines ...*machine) (committed int) {
	var clients []*terminal
	for i, m := range machines {
		clients = append(clients, s.connect(m))
		clients[i].run("CREATE TABLE load%d (k int PRIMARY KEY, v text)", i)
	}
	for i, c := range clients {
		c.send(fmt.Sprintf("INSERT INTO load%d SELECT k, repeat('x', 1000) FROM generate_series(1, %d) k", i, rows))
	}
	s.within(20*time.Second, "all are answered", func() bool {
		answered := 0
		committed = 0
		for _, c := range clients {
			if c.typed == nil {
				if answered++; c.last.err == nil {
					committed++
				}
			}
		}
		for _, m := range s.machines {
			m.process.board.Room.Store(&cluster.Room{Total: s.room.Total, Free: max(s.room.Free-int64(committed*rows*2000), 0)})
		}
		return answered == len(clients)
	})
	return committed
}

func freeMiB(free int64) func(*shape) {
	return func(s *shape) { s.room = cluster.Room{Total: 1 << 20, Free: free << 20} }
}

func TestOneOfLoadsThatDoNotAllFitCommits(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		committed := s.loadAtOnce(1200, s.east, s.east, s.east, s.east)
		s.expect(committed == 1, "one fits, but %d commit", committed)
	}, withSQL, coarse, freeMiB(4))
}

func TestLoadOfSeveralAdjudicatorsBorrowsOtherNodesRoom(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		committed := s.loadAtOnce(1200, s.east, s.central, s.west)
		s.expect(committed == 1, "one fits, but %d commit", committed)
	}, withSQL, coarse, spread, freeMiB(4))
}

func TestLargeDeletionOfWideRowsMayUseTheReserve(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.east)
		c.run("CREATE TABLE wide (k int PRIMARY KEY, v text)")
		c.run("INSERT INTO wide SELECT k, repeat('x', 300) FROM generate_series(1, 1000) k")
		s.east.process.cores.Gateway.Sizes.WholeWrites = 16
		for _, m := range s.machines {
			m.process.board.Space.Store(new(cluster.MeasureSpace(2<<20, 200<<10, 0, 0)))
		}
		s.runFor(2 * time.Second)
		c.run("DELETE FROM wide")
		for _, m := range s.machines {
			m.process.board.Space.Store(new(cluster.Space))
		}
	}, withSQL, coarse)
}
