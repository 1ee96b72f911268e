package sqltest

import "testing"

// callsOf wants a query to call noted once for each row of t.
func callsOf(query string) difference { return callsFor(query, query, "{1,2,3}") }

// callsFor wants a query to call noted with some arguments.
func callsFor(name, query, arguments string) difference {
	return difference{name, lastOf(notedCalls, query, "SELECT array_agg(n ORDER BY n) FROM calls"), "| " + arguments + " |"}
}

const notedCalls = `CREATE TABLE t (id int PRIMARY KEY, k int); INSERT INTO t VALUES (1, 1), (2, 1), (3, 2); CREATE TABLE calls (n int);
	CREATE FUNCTION noted(i int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (i) RETURNING n';
	CREATE VIEW v AS SELECT id, noted(id) u FROM t`

func TestExceptMakesEveryCallOnce(t *testing.T) {
	const except = "(SELECT id, noted(id) u FROM t EXCEPT SELECT 0, 0) s"
	for name, query := range map[string]string{
		"filter": "SELECT u FROM " + except + " WHERE id = 2",
		"lookup": "SELECT (SELECT u FROM " + except + " WHERE id = o.k) FROM t o",
	} {
		t.Run(name, func(t *testing.T) {
			if err := callsOf(query).shows(tidewater(t)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestArmBesideAnExceptTakesNoCondition(t *testing.T) {
	const none, calling = "(SELECT 0 id, 0 u EXCEPT SELECT 1, 1)", "SELECT id, noted(id) u FROM t"
	for name, query := range map[string]string{
		"union":     "SELECT u FROM (" + none + " UNION " + calling + ") s WHERE id = 2",
		"union all": "SELECT u FROM (" + calling + " UNION ALL " + none + ") s WHERE id = 2",
		"intersect": "SELECT (SELECT u FROM (" + none + " INTERSECT " + calling + ") s WHERE id = o.k) FROM t o",
		"all kept":  "SELECT (SELECT u FROM (" + calling + " EXCEPT SELECT 0, 0 UNION ALL SELECT 9, 9) s WHERE id = o.k) FROM t o",
		"kept":      "SELECT (SELECT u FROM (" + calling + " EXCEPT SELECT 0, 0 UNION ALL SELECT 9, random()::int) s WHERE id = o.k) FROM t o",
	} {
		t.Run(name, func(t *testing.T) {
			if err := callsOf(query).shows(tidewater(t)); err != nil {
				t.Error(err)
			}
		})
	}
}

var lateralLookups = []difference{
	callsFor("plain", "SELECT u FROM t o, LATERAL (SELECT * FROM (SELECT id, noted(id) u FROM t) s WHERE s.id = o.k) y", "{1,2,3}"),
	callsFor("distinct", "SELECT u FROM t o, LATERAL (SELECT * FROM (SELECT DISTINCT id, noted(id) u FROM t) s WHERE s.id = o.k) y", "{1,2,3}"),
	callsFor("computed", "SELECT n FROM t o, LATERAL (SELECT u + o.id + (SELECT 1) n FROM v WHERE id = o.k) y", "{1,2,3}"),
	callsFor("nested", "SELECT u FROM t o, LATERAL (SELECT * FROM (SELECT * FROM v WHERE id = o.k) z) y", "{1,2,3}"),
	callsFor("left join", "SELECT u FROM t o LEFT JOIN LATERAL (SELECT u FROM v WHERE id = o.k) y ON true", "{1,2,3}"),
	callsFor("left join of a join", "SELECT u FROM t o LEFT JOIN LATERAL (SELECT u FROM v JOIN t USING (id) WHERE id = o.k) y ON true", "{1,2,3}"),
	callsFor("known key", "SELECT u FROM t o, LATERAL (SELECT u FROM v WHERE id = o.k) y WHERE o.k = 1", "{1}"),
	callsFor("known key of a join", "SELECT u FROM t o LEFT JOIN LATERAL (SELECT u FROM v JOIN t USING (id) WHERE id = o.k) y ON true WHERE o.k = 2", "{2}"),
	callsFor("limit", "SELECT u FROM t o, LATERAL (SELECT u FROM v WHERE id = o.k LIMIT 1) y", "{1,1,2}"),
	callsFor("across an outer join", "SELECT u FROM t o, LATERAL (SELECT u FROM v WHERE id = o.k) y LEFT JOIN t ON t.id = u", "{1,1,2}"),
	callsFor("constant key", "SELECT (SELECT u FROM (SELECT 2 id, noted(7) u) s WHERE id = o.k) FROM t o", "{7}"),
	callsFor("constant keys of arms", "SELECT (SELECT u FROM (SELECT 1 id, noted(1) u UNION ALL SELECT 2, noted(2)) s WHERE id = o.k) FROM t o", "{1,1,2}"),
	{"row that is not found", lastOf(notedCalls,
		"SELECT c, n, y FROM t o LEFT JOIN LATERAL (SELECT 5 c, coalesce(u, 0) n FROM v WHERE id = o.k + 2) y ON true WHERE o.id = 3"), "| ∅ | ∅ | ∅ |"},
	{"unread column without EXECUTE", lastOf(lockedFunction,
		"SELECT o.n FROM t o, LATERAL (SELECT locked(n) FROM (SELECT n, random() FROM t) s WHERE s.n = o.n) y"), "SELECT 2"},
	{"column that the reader's reader leaves unread", lastOf(failingLookup, "SELECT sum(n) FROM (SELECT n, c FROM named) s"), "| 3 |"},
	{"unread column of a star", lastOf(failingLookup, "SELECT sum(n) FROM starred"), "| 3 |"},
	{"column that the reader's reader reads", lastOf(failingLookup, "SELECT sum(c) FROM starred WHERE n = 2"), "| 10 |"},
	{"columns that are alike", lastOf(notedCalls,
		"SELECT a, b, count(*) FROM t o, LATERAL (SELECT u a, u b FROM v WHERE id = o.k) y GROUP BY GROUPING SETS (a, b)"), "| 1 | ∅ | 2 |"},
}

func TestLateralLookupRunsAVolatileQueryOnce(t *testing.T) {
	for _, d := range lateralLookups {
		t.Run(d.name, func(t *testing.T) {
			if err := d.shows(tidewater(t)); err != nil {
				t.Error(err)
			}
		})
	}
}

// failingLookup has views whose column c cannot be computed for the first row.
const failingLookup = `CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE VIEW v AS SELECT n, random() FROM t;
	CREATE FUNCTION share(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 10 / ($1 - 1); END';
	CREATE VIEW named AS SELECT o.n, c FROM t o, LATERAL (SELECT share(n) c FROM v WHERE v.n = o.n) y;
	CREATE VIEW starred AS SELECT * FROM t o, LATERAL (SELECT share(n) c FROM v WHERE v.n = o.n) y`
