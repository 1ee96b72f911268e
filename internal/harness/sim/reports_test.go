package sim

import (
	"testing"
	"time"
)

func TestReportInTheStoresSeesOneSnapshot(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		east.run("CREATE TABLE trips (id int PRIMARY KEY, amount bigint)")
		east.run("INSERT INTO trips SELECT i, 10 FROM generate_series(1, 4000) i")
		s.runFor(2 * time.Second)
		for id := 3990; id < 4000; id++ {
			west.send("UPDATE trips SET amount = amount + CASE id WHEN 1 THEN 3 ELSE -3 END WHERE id IN (1, 4000)")
			s.expect(east.run("SELECT sum(amount) FROM trips WHERE id <> %d", id) == "39990", "the report is exact")
			west.gets("")
		}
		s.expect(east.run("UPDATE trips SET amount = 11 WHERE id = 3999; SELECT sum(amount) FROM trips") == "40001", "a report sees its transaction's writes")
		// At this level the stores summarize a table of any size.
		east.run("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE trips SET amount = 12 WHERE id IN (1000, 2000, 3000, 3999)")
		s.expect(east.run("SELECT sum(amount) FROM trips") == "40008", "so does one that the stores could make")
		east.run("ROLLBACK")
	}, withSQL)
}
