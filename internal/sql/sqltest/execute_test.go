package sqltest

import (
	"strings"
	"testing"
)

// lockedFunction leaves a transaction open, whose role may read the tables and the views, but not call the function.
const lockedFunction = `BEGIN; CREATE ROLE sqltest_low; CREATE TABLE t (n int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0); CREATE TABLE empty (v int);
	CREATE FUNCTION locked(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
	CREATE FUNCTION acting(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
	CREATE FUNCTION inside() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(locked(v)) FROM empty); END';
	CREATE FUNCTION lent() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(locked(v)) FROM t';
	CREATE VIEW ranked AS SELECT n, locked(v) FROM t; CREATE VIEW above AS SELECT * FROM ranked;
	CREATE VIEW barred WITH (security_barrier) AS SELECT * FROM ranked;
	REVOKE EXECUTE ON FUNCTION locked, acting FROM PUBLIC; GRANT ALL ON t, empty, ranked, above, barred TO sqltest_low; SET ROLE sqltest_low`

// callCase has a line of a statement's answer.
type callCase struct{ sql, want string }

const refused = "ERROR 42501"

var unusedColumns = []callCase{
	{"SELECT sum(n) FROM ranked", "| 3 |"},
	{"SELECT sum(n) FROM above", "| 3 |"},
	{"SELECT sum(n) FROM barred", "| 3 |"},
	{"SELECT sum(r.n) FROM t LEFT JOIN above r USING (n)", "| 3 |"},
	{"SELECT sum(n) FROM (SELECT n, 1 / coalesce(locked, 0) FROM ranked ORDER BY n LIMIT 5) s", "| 3 |"},
	{"SELECT sum(n) FROM (SELECT n, (SELECT r.locked) FROM ranked r) s", "| 3 |"},
	{"SELECT sum(n) FROM (SELECT n, sum(locked), locked(max(n)) AS m FROM ranked GROUP BY n) s", "| 3 |"},
	{"SELECT sum(n) FROM (TABLE ranked UNION ALL TABLE above) s", "| 6 |"},
	{"WITH w AS (TABLE ranked) SELECT sum(n) FROM w", "| 3 |"},
	{"SELECT EXISTS (SELECT locked FROM ranked)", "| t |"},
	{"UPDATE t SET v = r.n FROM ranked r WHERE r.n = t.n", "UPDATE 2"},
	{"SELECT locked FROM above", refused},
	{"SELECT n FROM above WHERE locked = 0", refused},
	{"SELECT n FROM above ORDER BY locked", refused},
	{"SELECT to_jsonb(r) FROM ranked r", refused},
	{"SELECT n FROM ranked NATURAL JOIN above", refused},
	{"SELECT n FROM (SELECT DISTINCT * FROM ranked) s", refused},
	{"SELECT n FROM (SELECT * FROM ranked ORDER BY 2) s", refused},
	{"SELECT n FROM (TABLE ranked UNION TABLE above) s", refused},
	{"SELECT n FROM (SELECT n, acting(v) FROM t) s", refused},
	{"SELECT n FROM (SELECT n, generate_series(0, locked) FROM ranked) s", refused},
	{"WITH w AS MATERIALIZED (TABLE ranked) SELECT n FROM w", refused},
}

var unreachedCalls = []callCase{
	{"SELECT locked(v) FROM t WHERE n = 3", refused},
	{"SELECT locked(v) FROM t WHERE false", refused},
	{"SELECT locked(v) FROM t LIMIT 0", refused},
	{"SELECT locked FROM above WHERE n = 3", refused},
	{"SELECT v FROM empty WHERE 1 = 1 AND v > 0 AND locked(v) > 0", refused},
	{"SELECT sum(locked(v)) FROM empty", refused},
	{"SELECT CASE WHEN n > 5 THEN locked(v) END FROM t", refused},
	{"SELECT coalesce(n, locked(v)) FROM t", refused},
	{"SELECT (SELECT locked(n) FROM t WHERE n = e.v) FROM empty e", refused},
	{"UPDATE empty SET v = acting(v)", refused},
	{"DELETE FROM empty RETURNING locked(v)", refused},
	{"INSERT INTO t VALUES (3, 0) ON CONFLICT (n) DO UPDATE SET v = locked(t.v)", refused},
	{"WITH w AS (DELETE FROM empty WHERE locked(v) = 0) SELECT 1", refused},
	{"EXPLAIN SELECT locked(v) FROM t", refused},
	{"SELECT inside()", refused},
	{"SELECT lent()", "| 2 |"},
	{"SELECT CASE WHEN 1 = 2 THEN locked(v) ELSE 7 END FROM t", "| 7 |"},
	{"SELECT CASE 1 WHEN 2 THEN locked(v) ELSE 7 END FROM t", "| 7 |"},
	{"SELECT coalesce(7, locked(v)) FROM t", "| 7 |"},
	{"SELECT n FROM t WHERE 1 = 1 OR locked(v) = 0", "SELECT 2"},
	{"SELECT n FROM t WHERE 1 = 2 AND locked(v) = 0", "SELECT 0"},
	{"SELECT n FROM t WHERE n = NULL AND locked(v) = 0", "SELECT 0"},
	{"SELECT n FROM t UNION ALL SELECT locked(v) FROM t WHERE false", "SELECT 2"},
	{"SELECT n FROM t WHERE EXISTS (SELECT locked(v) FROM t)", "SELECT 2"},
	{"WITH w AS (SELECT acting(v) FROM t) SELECT 7", "| 7 |"},
	{"WITH p AS (SELECT false AS asked) SELECT CASE WHEN asked THEN locked(v) ELSE 7 END FROM t, p", "| 7 |"},
	{"SELECT CASE WHEN asked THEN locked(v) ELSE 7 END FROM t, (VALUES (false)) p (asked)", "| 7 |"},
	{"PREPARE p (boolean) AS SELECT n FROM t WHERE $1 OR locked(v) = 0; EXECUTE p (true)", "SELECT 2"},
}

func (c *client) answersWithoutExecute(cases []callCase) {
	c.must(lockedFunction, "SAVEPOINT s")
	for _, step := range cases {
		c.gives(step.sql, step.want)
		c.must("ROLLBACK TO s")
	}
	c.must("ROLLBACK")
}

func TestUnusedColumnOfAViewNeedsNoExecute(t *testing.T) {
	tidewater(t).answersWithoutExecute(unusedColumns)
}

func TestCallThatNoRowReachesNeedsExecute(t *testing.T) {
	tidewater(t).answersWithoutExecute(unreachedCalls)

	// Outside a transaction, a statement that comes again is run from a template.
	c := tidewater(t)
	c.must(lockedFunction, "COMMIT")
	for _, step := range unreachedCalls {
		for i := 0; i < 4 && strings.HasPrefix(step.sql, "SELECT"); i++ {
			c.gives(step.sql, step.want)
		}
	}
}
