package sim

import (
	"fmt"
	"testing"
	"time"
)

// One adjudicator of several does not know a holder that has not written the row, and whose commit another has decided.
func TestHolderThatWritesItsRowDrawsAfterOneThatDidNot(t *testing.T) {
	t.Parallel()
	for _, strength := range []string{"UPDATE", "NO KEY UPDATE"} {
		t.Run(strength, func(t *testing.T) {
			t.Parallel()
			script(t, func(s *stage) {
				_, central, west := s.atEachSite()
				for row := 11; row <= 14; row++ { // They have different adjudicators.
					central.run("INSERT INTO hot VALUES (%d, 0)", row)
					lock := fmt.Sprintf("SELECT FROM hot WHERE k = %d FOR %s; ", row, strength)
					writes, locks := lock+fmt.Sprintf("UPDATE hot SET n = n + 1 WHERE k = %d; ", row)+insertPost, lock+insertPost
					warm([]*terminal{central, west}, writes, locks)
					for _, pair := range [][2]*terminal{{west, central}, {central, west}} {
						for delay := 10 * ms; delay < 300*ms; delay += 80 * ms {
							s.runFor(500 * ms)
							writer, locker := pair[0], pair[1]
							writer.send(writes)
							s.runFor(delay)
							locked, written := locker.send(locks).integer(), writer.integer()
							lockerFirst := locker.conn.busy.Commit < writer.conn.busy.Commit
							s.expect(lockerFirst == (locked < written), "%d and %d are in the order of their commits", locked, written)
						}
					}
				}
			}, withSQL, spread)
		})
	}
}

// A whole primary key can be locked though there is no such row. An insertion alone is not held to the order of its holders.
func TestHolderThatInsertsItsRowDrawsAfterOneThatDidNot(t *testing.T) {
	t.Parallel()
	const many = "WITH many AS (INSERT INTO posts SELECT FROM generate_series(1, 600) RETURNING drawn_id) SELECT min(drawn_id) AS drawn_id FROM many"
	for name, placement := range map[string]func(*shape){"auto": func(*shape) {}, "spread": spread} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script(t, func(s *stage) {
				east, central, west := s.atEachSite()
				for row := 11; row <= 18; row++ {
					lock, draws := fmt.Sprintf("SELECT FROM hot WHERE k = %d FOR UPDATE; ", row), []string{insertPost, many}[row%2]
					central.run("BEGIN; %s", lock)
					west.send(lock + fmt.Sprintf("INSERT INTO hot VALUES (%d, 0); ", row) + draws)
					east.run(insertPost) // It takes the counter from under the first attempt, so that a large one claims its values.
					s.runFor(time.Second)
					first := central.send(insertPost).integer()
					central.run("COMMIT")
					second := west.integer()
					s.expect(first < second, "the holder of %d draws %d, and the next one more than that, not %d", row, first, second)
				}
			}, withSQL, placement)
		})
	}
}
