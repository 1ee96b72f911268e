package sim

import (
	"testing"
	"time"
)

// Each order has three lines, whose amounts add up to six times its number.
func createOrders(c *terminal) {
	c.run("CREATE TABLE orders (id int PRIMARY KEY, total int)")
	c.run("CREATE TABLE lines (id int PRIMARY KEY, order_id int, amount int)")
	c.run("CREATE INDEX ON lines (order_id)")
	c.run("INSERT INTO orders SELECT i, 6 * i FROM generate_series(1, 900) i")
	c.run("INSERT INTO lines SELECT 1000 * n + i, 1 + mod(i * 7, 900), n * (1 + mod(i * 7, 900)) FROM generate_series(1, 900) i, generate_series(1, 3) n")
}

// A trip for each lookup would take a minute.
func TestCorrelatedLookupsAreBorrowedTogether(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		createOrders(s.connect(s.central))
		s.site(2)[1].kill()
		s.runFor(2 * time.Second)
		const sum = "(SELECT sum(amount) FROM lines WHERE order_id = o.id)"
		for _, query := range []string{
			"SELECT count(*) FROM orders o WHERE total = " + sum,
			"SELECT sum((total = " + sum + ")::int) FROM orders o",
			"SELECT count(*) FROM (SELECT total, " + sum + " AS s FROM orders o OFFSET 0) x WHERE s = total",
			"SELECT count(*) FROM orders o, LATERAL " + sum + " l (s) WHERE s = total",
			"SELECT count(*) FROM orders o, LATERAL (SELECT amount FROM lines WHERE order_id = o.id ORDER BY id DESC LIMIT 1) l WHERE 2 * amount = total",
			"SELECT count(*) FROM orders o JOIN lines ON order_id = o.id AND 6 * amount = total",
			"SELECT count(*) FROM lines WHERE 6 * amount = (SELECT total FROM orders WHERE id = order_id)",
			"WITH u AS (UPDATE orders o SET total = " + sum + " RETURNING total = 6 * id AS same) SELECT count(*) FROM u WHERE same",
		} {
			began := s.now
			s.connect(s.west).run("DO $$ DECLARE n int; BEGIN %s INTO n; ASSERT n = 900; END $$", query)
			s.expect(s.now-began < answerLimit/2, "%s is answered in time, but took %v", query, s.now-began)
		}
		s.startAll()
	}, withSQL, twoNodes, secondCopiesAtHome)
}

func TestForecastHidesNoWriteOfItsTransaction(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.east)
		createOrders(c)
		c.run(`DO $$ BEGIN
			DELETE FROM lines WHERE id < 2000;
			UPDATE lines SET amount = 2 * amount WHERE id < 3000;
			INSERT INTO lines SELECT 5000 + id, id, -id FROM orders;
			ASSERT 900 = (SELECT count(*) FROM orders o WHERE total = (SELECT sum(amount) FROM lines WHERE order_id = o.id));
		END $$`)
	}, withSQL)
}

// The last rows of a key lie behind many partitions that are empty so far. A trip for each would take a quarter of a minute.
func TestPartitionsOfOneKeyAreBorrowedTogether(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.central)
		c.run("CREATE TABLE trips (card int, n int, PRIMARY KEY (card, n)) PARTITION BY RANGE (n)")
		for week := range 20 {
			c.run("CREATE TABLE trips_%d PARTITION OF trips FOR VALUES FROM (%d) TO (%d)", week, 10*week, 10*week+10)
		}
		c.run("INSERT INTO trips SELECT card, n FROM generate_series(1, 12) card, generate_series(1, 23) n")
		s.site(2)[1].kill()
		s.runFor(2 * time.Second)
		began := s.now
		s.connect(s.west).run(`DO $$ BEGIN FOR c IN 1..12 LOOP
			DELETE FROM trips WHERE card = c AND n = 21;
			INSERT INTO trips VALUES (c, 77);
			ASSERT '{77,23,22,20,19}' = ARRAY(SELECT n FROM trips WHERE card = c ORDER BY n DESC LIMIT 5);
		END LOOP; END $$`)
		s.expect(s.now-began < 6*time.Second, "the last rows are read in time, but took %v", s.now-began)
		s.startAll()
	}, withSQL, twoNodes, secondCopiesAtHome)
}
