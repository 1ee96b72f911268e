package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
)

// A third of the keys have a row, a third have had one, and a third never had. They fill several pages.
func TestBorrowedNeighboursAreExact(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.central)
		c.run("CREATE TABLE t (id int PRIMARY KEY, n int)")
		c.run("INSERT INTO t SELECT i, -i FROM generate_series(1, 7500) i WHERE mod(i, 3) > 0")
		c.run("DELETE FROM t WHERE mod(id, 3) = 2")
		s.site(2)[1].kill()
		s.runFor(2 * time.Second)
		for _, order := range []string{"1..7500", "REVERSE 7500..1"} {
			began := s.now
			s.connect(s.west).run(`DO $$ BEGIN FOR i IN %s LOOP
				IF (SELECT n FROM t WHERE id = i) IS DISTINCT FROM (CASE WHEN mod(i, 3) = 1 THEN -i END) THEN RAISE 'a wrong row'; END IF;
			END LOOP; END $$`, order)
			s.expect(s.now-began < answerLimit, "%s is read in time, but took %v", order, s.now-began)
		}
		s.startAll()
	}, withSQL, twoNodes, secondCopiesAtHome)
}

func TestSiteThatLacksRowsAnswersManyScansInTime(t *testing.T) {
	t.Parallel()
	var late error
	script(t, func(s *stage) {
		s.connect(s.central).run("CREATE TABLE t (a int, b int, PRIMARY KEY (a, b))")
		s.site(2)[1].kill()
		s.runFor(2 * time.Second)
		began := s.now
		s.connect(s.west).run("DO $$ BEGIN FOR i IN 1..250 LOOP PERFORM FROM t WHERE a = i; END LOOP; END $$")
		if s.now-began > answerLimit {
			late = fmt.Errorf("the statement took %v", s.now-began)
		}
		s.startAll()
	}, withSQL, twoNodes, secondCopiesAtHome)
	knownbug.Always(t, "borrowed-rows-cost-a-round-trip-each", late)
}

// Each large commit that a store has yet to move slows its reads.
func TestEmptiedNodeServesWithFewLinksToMove(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.central)
		c.run("CREATE TABLE batch (id int PRIMARY KEY)")
		s.central.process.cores.Gateway.Sizes.WholeWrites = 0
		for i := range 120 {
			c.run("INSERT INTO batch SELECT generate_series(%d, %d)", 3*i, 3*i+2)
		}
		s.wipe(s.west)
		most := 0
		s.within(30*time.Second, "all serve", func() bool {
			if p := s.west.process; p != nil {
				most = max(most, p.board.Store.Load().Unmoved)
			}
			return s.allServe()
		})
		s.expect(most <= 32, "the replay waits for links to be moved, but %d piled up", most)
	}, withSQL)
}
