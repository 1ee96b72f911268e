package sim

import (
	"testing"
	"time"
)

// The model must log the same old rows. A delta that was applied to a newer row would leave an outdated one.
func TestUpdatesThatLogOldRowsDoNotCommute(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		commutes := func() bool {
			s.runFor(time.Second) // Every store gets the table.
			commuted := &s.central.process.cores.Adjudicator.Counters.Commuted
			before := commuted.Load()
			east.send("UPDATE counters SET n = n + 1 WHERE id = 0")
			west.send("UPDATE counters SET n = n + 2 WHERE id = 0")
			east.gets("")
			west.gets("")
			return commuted.Load() > before
		}
		east.aside("CREATE TABLE counters (id int PRIMARY KEY, n bigint)")
		east.run("INSERT INTO counters VALUES (0, 0)")
		s.expect(commutes(), "plain updates commute")
		east.aside("ALTER TABLE counters REPLICA IDENTITY FULL")
		s.expect(!commutes(), "the loser is run again")
	}, withSQL)
}
