package sim

import (
	"fmt"
	"strconv"
	"strings"
)

// visits is a table whose partitions come and go while it is written. Each has ten stops.
const visitsPartitions = 4

func (c *connection) stop() int { return c.rand.IntN(10 * visitsPartitions) }

func visit(c *connection) statement { return sql("SELECT visit($1, $2)", c.row(), c.stop()) }

// changePartition returns a change that is given a partition's name and its bound.
func changePartition(format string) func(*connection) string {
	return func(c *connection) string {
		n := c.rand.IntN(visitsPartitions + 1)
		bound := fmt.Sprintf("FOR VALUES FROM (%d) TO (%d)", 10*n, 10*n+10)
		if n == visitsPartitions {
			bound = "DEFAULT"
		}
		return strings.NewReplacer("NAME", fmt.Sprint("visits", n), "BOUND", bound).Replace(format)
	}
}

var visits = &application{
	install: func(int) string {
		return `
			CREATE TABLE visits (card int, stop int, n int NOT NULL, PRIMARY KEY (card, stop)) PARTITION BY RANGE (stop);
			CREATE TABLE visits0 PARTITION OF visits FOR VALUES FROM (0) TO (10);
			CREATE TABLE visits1 PARTITION OF visits FOR VALUES FROM (10) TO (20);
			CREATE TABLE visits4 PARTITION OF visits DEFAULT;
			CREATE TABLE turnstile (id int PRIMARY KEY, turns int);
			INSERT INTO turnstile VALUES (1, 0);
			CREATE FUNCTION visit(p_card int, p_stop int) RETURNS int LANGUAGE plpgsql AS $$
			DECLARE
			    v_turns int;
			BEGIN
			    UPDATE turnstile SET turns = turns + 1 WHERE id = 1 RETURNING turns INTO v_turns;
			    INSERT INTO visits VALUES (p_card, p_stop, v_turns) ON CONFLICT (card, stop) DO UPDATE SET n = visits.n + 1;
			    RETURN v_turns;
			END $$;`
	},
	calls: []func(*connection) statement{
		visit, visit, visit,
		func(c *connection) statement { return sql("INSERT INTO visits VALUES ($1, $2, 0)", c.row(), c.stop()) },
		func(c *connection) statement {
			return sql("UPDATE visits SET n = n + 1 WHERE card = $1 AND stop = $2", c.row(), c.stop())
		},
		func(c *connection) statement {
			return sql("UPDATE visits SET stop = $2 WHERE card = $1 AND stop = (SELECT max(stop) FROM visits WHERE card = $1)", c.row(), c.stop())
		},
		func(c *connection) statement { return sql("DELETE FROM visits WHERE stop >= $1", c.stop()) },
		func(c *connection) statement {
			return sql("SELECT stop, n FROM visits WHERE card = $1 ORDER BY stop DESC LIMIT 3", c.row())
		},
	},
	turns: []func(*connection){
		func(c *connection) {
			card := c.row()
			stop, _ := strconv.Atoi(c.step(sql("SELECT stop FROM visits WHERE card = $1 ORDER BY stop LIMIT 1 FOR UPDATE", card)).value())
			c.step(sql("UPDATE visits SET stop = $3 WHERE card = $1 AND stop = $2", card, stop, c.stop()))
		},
	},
	changes: []func(*connection) string{
		changePartition("CREATE TABLE NAME PARTITION OF visits BOUND"), changePartition("CREATE TABLE NAME PARTITION OF visits BOUND"),
		changePartition("ALTER TABLE visits ATTACH PARTITION NAME BOUND"), changePartition("ALTER TABLE visits ATTACH PARTITION NAME BOUND"),
		changePartition("ALTER TABLE visits DETACH PARTITION NAME"), changePartition("DROP TABLE NAME"),
		changePartition("CREATE INDEX CONCURRENTLY IF NOT EXISTS by_n ON visits (n)"), changePartition("DROP INDEX IF EXISTS by_n"),
	},
	audit: func(int) string {
		return fmt.Sprintf(`
			SELECT 'a visit is not in the partition that its stop names' WHERE (SELECT count(*) FROM visits) <>
			       (SELECT sum((SELECT count(*) FROM visits WHERE stop >= 10 * i AND stop < 10 * i + 10)) FROM generate_series(0, %d) i)
			UNION ALL SELECT 'the index of visits is wrong' WHERE (SELECT count(*) FROM visits) <> (SELECT count(*) FROM visits WHERE n >= 0)`, visitsPartitions-1)
	},
	dumps: []string{"TABLE visits", "TABLE turnstile"},
}
