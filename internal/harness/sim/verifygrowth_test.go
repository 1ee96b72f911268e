package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/storage/verify"
)

// A step checks 8 keys against a filter here, and not 2,048, so 100 new rows a second stand for 25,600.
func TestComparisonEndsBesideAGrowingTable(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, id := s.connect(s.east), 0
		east.run("CREATE TABLE total (id int PRIMARY KEY, n int); CREATE TABLE bookings (id int PRIMARY KEY)")
		east.run("INSERT INTO total VALUES (1, 0)")
		// Reruns that look for new keys make the adjudicator keep a filter of the table.
		stop := keepDoing(func(c *connection) {
			id++
			c.say(sql("UPDATE total SET n = n + 1 WHERE id = 1 RETURNING n"), sql(fmt.Sprintf("INSERT INTO bookings VALUES (%d)", id)))
		}, east, s.connect(s.central), s.connect(s.west))
		s.within(time.Minute, "they have booked", func() bool { return id >= 100 })
		stop()

		pace := verify.Usual
		pace.Rest = time.Second
		s.east.process.cores.Verifier.SetPace(pace)
		passEnds := func(limit time.Duration) bool {
			comparison := &s.east.process.board.Comparison
			last := comparison.Load().Whole
			return s.runUntil(limit, func() bool { return comparison.Load().Whole > last })
		}
		s.expect(passEnds(10*time.Second), "a pass ends while the table stands still")
		stop = keepDoing(func(c *connection) {
			c.say(sql(fmt.Sprintf("INSERT INTO bookings SELECT generate_series(%d, %d)", id+1, id+50)))
			id += 50
			c.sleep(430 * ms)
		}, east)
		s.expect(passEnds(30*time.Second), "a pass ends while it grows")
		stop()
	}, withSQL, coarse, func(s *shape) { s.rows.PageRows, s.rows.SampleOneIn = 8, 1 })
}
