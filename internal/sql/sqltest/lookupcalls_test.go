package sqltest

import (
	"testing"

	"tidewater/internal/base/knownbug"
)

// callsOf wants a query to call noted once for each row of t.
func callsOf(query string) difference {
	return difference{query, lastOf("CREATE TABLE t (id int PRIMARY KEY, k int); INSERT INTO t VALUES (1, 1), (2, 1), (3, 2); CREATE TABLE calls (n int)",
		"CREATE FUNCTION noted(i int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES (i) RETURNING n'",
		query, "SELECT array_agg(n ORDER BY n) FROM calls"), "| {1,2,3} |"}
}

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

func TestLateralLookupRunsAVolatileQueryOnce(t *testing.T) {
	d := callsOf("SELECT u FROM t o, LATERAL (SELECT * FROM (SELECT id, noted(id) u FROM t) s WHERE s.id = o.k) y")
	knownbug.Always(t, "lateral-lookup-repeats-volatile-calls", d.shows(tidewater(t)))
}
