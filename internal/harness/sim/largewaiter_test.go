package sim

import (
	"fmt"
	"testing"
	"time"
)

// A batch waits for a locked seat. Another batch, of the same role and node, has no row in common with it.
func TestLargeCommitThatWaitsForALockDelaysNoOther(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it writes 160,000 rows")
	}
	var evidence error
	script(t, func(s *stage) {
		holder, waiter, other := s.connect(s.east), s.connect(s.central), s.connect(s.central)
		holder.run("CREATE TABLE seats (id int PRIMARY KEY, n int); CREATE TABLE batch (id int PRIMARY KEY)")
		holder.run("INSERT INTO seats VALUES (1, 0)")
		holder.run("BEGIN; "+lockSeat, 1, "UPDATE")
		waiter.send("UPDATE seats SET n = 1; INSERT INTO batch SELECT generate_series(1, 99000)")
		s.runFor(2 * time.Second)
		other.send("INSERT INTO batch SELECT generate_series(100001, 160000)")
		if s.runFor(3 * time.Second); other.waiting() {
			evidence = fmt.Errorf("the other batch has not ended after 3 s")
		}
		s.expect(waiter.waiting(), "the first batch waits")
		holder.run("COMMIT")
		waiter.gets("")
		s.within(10*time.Second, "the other is answered", func() bool { return !other.waiting() })
	}, withSQL)
	if evidence != nil {
		t.Error(evidence)
	}
}
