package sqltest

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// seeminglyLarge connects to an empty database that summarizes its scans and spills a few rows, and whose tables seem larger than they are.
func seeminglyLarge(t testing.TB, scale func(keys.Table) float64) *client {
	config, err := pgconn.ParseConfig(serveWith(t, session.NewEngine(), txntest.New(txntest.Options{Summarize: plan.Summarize, Scale: scale, WorkMemory: 400})))
	if err != nil {
		t.Fatal(err)
	}
	return dial(t, config)
}

const reportSchema = `
CREATE TABLE cards (id int PRIMARY KEY, blocked bool);
CREATE TABLE gates (id int PRIMARY KEY, account int);
CREATE TABLE entries (card int, n int, at timestamptz, gate int, kind text, amount bigint, PRIMARY KEY (card, n));
CREATE INDEX by_time ON entries (at);
CREATE INDEX by_gate ON entries (gate, at);
CREATE INDEX by_kind ON entries (kind);
INSERT INTO cards SELECT i, false FROM generate_series(1, 1000) i;
INSERT INTO gates SELECT i, i FROM generate_series(1, 900) i;
INSERT INTO entries SELECT 1 + i % 990, i, timestamptz '2026-01-01' + i * interval '1 hour', 1 + i * 7 % 900, 'tap', 9223372036854775807 - i % 9
	FROM generate_series(1, 1000) i`

func TestStatisticsChangePlansButNoAnswer(t *testing.T) {
	large, small := seeminglyLarge(t, func(keys.Table) float64 { return 1000 }), tidewater(t)
	for _, c := range []*client{large, small} {
		if sqlstate(c.run(reportSchema+"; SET timezone = 'Asia/Kolkata'")) != "" {
			t.Fatal(c.message)
		}
	}
	for query, step := range map[string]string{
		"SELECT at::date, count(*), sum(amount), avg(-amount) FROM entries WHERE at > '2026-02-01' GROUP BY 1 ORDER BY 1":            "Parallel Seq Scan on entries",
		"SELECT count(*) FROM entries WHERE card > 5 AND at > '2026-02-11 20:00'":                                                    "using by_time",
		"SELECT n FROM entries WHERE kind = 'tap' AND at > '2026-02-11 20:00' ORDER BY 1":                                            "using by_time",
		"SELECT sum(amount) FROM gates g JOIN entries ON gate = g.id WHERE account = 8 AND at >= '2026-01-01' AND at < '2026-02-01'": "using by_gate",
		"SELECT count(*) FROM cards JOIN entries ON card = id WHERE blocked AND at >= '2026-01-01' AND at < '2026-02-01'":            "using entries_pkey",
		"SELECT blocked, sum(amount) FROM cards JOIN entries ON card = id GROUP BY 1":                                                "Parallel Seq Scan on entries",
		"SELECT count(*) FROM cards WHERE NOT EXISTS (SELECT FROM entries WHERE card = id AND at > '2026-02-08')":                    "Hash Semi Join",
	} {
		if plan := strings.Join(large.run("EXPLAIN "+query), "\n"); !strings.Contains(plan, step) {
			t.Errorf("%s\nlacks %q:\n%s", query, step, plan)
		}
		if plan := strings.Join(small.run("EXPLAIN "+query), "\n"); strings.Contains(plan, step) {
			t.Errorf("%s\nhas %q without statistics", query, step)
		}
		if got, want := large.run(query), small.run(query); sqlstate(want) != "" || !slices.Equal(got, want) {
			t.Errorf("%s\ngot  %q\nwant %q", query, got, want)
		}
	}
	// To read more rows, though faster, would make a small transaction conflict more.
	medium := seeminglyLarge(t, func(keys.Table) float64 { return 20 })
	medium.run(reportSchema)
	for statement, c := range map[string]*client{"UPDATE entries SET amount = 0": large, "SELECT sum(amount) FROM entries": medium} {
		explain := "EXPLAIN " + statement + " WHERE at > '2026-02-01'"
		if got, want := c.run(explain), small.run(explain); !slices.Equal(got, want) {
			t.Errorf("statistics have changed the plan of %s: %q", statement, got)
		}
	}
}

func TestPlanTellsLittleOfRowsThatAViewHides(t *testing.T) {
	c := seeminglyLarge(t, func(keys.Table) float64 { return 1000 })
	c.run(reportSchema + "; CREATE VIEW open AS SELECT * FROM gates WHERE id > 10")
	for from, tells := range map[string]bool{"gates": true, "open": false} {
		looksUp := func(condition string) bool {
			return strings.Contains(strings.Join(c.run("EXPLAIN SELECT n FROM "+from+" JOIN entries ON gate = id WHERE "+condition), "\n"), "by_gate")
		}
		if got := looksUp("account * id < 2") != looksUp("account * id < 2000000"); got != tells {
			t.Errorf("whether a computed condition changes the plan for %s is %v", from, got)
		}
	}
}

func TestSpillingChangesNoAnswer(t *testing.T) {
	spills, keeps := seeminglyLarge(t, func(keys.Table) float64 { return 1000 }), tidewater(t)
	for _, query := range []string{
		reportSchema,
		"CREATE TYPE mood AS ENUM ('z', 'a')",
		`SELECT * FROM (SELECT n, n % 7 k, at, n / 8.0 r, 1e3 * n e, (-n)::float8 * 0 f, ROW(n, kind) w, ARRAY[n, NULL] a, ARRAY[ROW(n)] aw, jsonb_build_object('k', 1.50 * n) j,
			kind::char(9) c, n * interval '25 hours' v, (ARRAY['z', 'a'])[n % 3]::mood m, '{}'::int[] z FROM entries) x ORDER BY m, k DESC`,
		"SELECT length(t) FROM (SELECT repeat('x', 20000 * n) t FROM entries WHERE n < 7 ORDER BY 1 DESC) x",
		"SELECT n FROM entries ORDER BY n % 10 LIMIT 5 OFFSET 98",
		"SELECT gate % 70, array_agg(n), count(DISTINCT amount), sum(n) FILTER (WHERE card > 9) FROM entries GROUP BY 1 HAVING min(card) > 2 ORDER BY 1",
		"SELECT nullif(gate % 9, 3), avg(amount), count(*) FROM entries GROUP BY 1 ORDER BY 1",
		"SELECT count(*) FROM (SELECT gate FROM entries GROUP BY 1 LIMIT 50) x",
		"SELECT n, sum(gate) OVER (PARTITION BY card ORDER BY at DESC), count(*) OVER () FROM entries",
		"SELECT n, sum(n) OVER (PARTITION BY gate % 50 ORDER BY at), rank() OVER (ORDER BY amount) FROM entries",
	} {
		if got, want := spills.run(query), keeps.run(query); sqlstate(want) != "" || !slices.Equal(got, want) {
			t.Errorf("%s\ngot  %.400s %s\nwant %.400s %s", query, strings.Join(got, " "), spills.message, strings.Join(want, " "), keeps.message)
		}
	}
}

func TestStoresLeaveErrorsToTheGateway(t *testing.T) {
	c := seeminglyLarge(t, nil)
	c.run(reportSchema)
	for query, want := range map[string]string{
		"SELECT sum(1 / (n - 500)) FROM entries":                                                               "22012",
		"SELECT count(*) FROM entries WHERE amount + n / 999 * 9 > 0":                                          "22003",
		"SELECT sum(1 / (n - 500)) FILTER (WHERE n <> 500) FROM entries":                                       "",
		"SELECT sum(1 / (n - 500)) FROM entries WHERE n IS DISTINCT FROM 500":                                  "",
		"SELECT sum(1 / (gate - 8)) FROM entries LEFT JOIN gates ON id = gate WHERE coalesce(account, 0) <> 8": "",
	} {
		if got := sqlstate(c.run(query)); got != want {
			t.Errorf("%s: got %q, want %q", query, got, want)
		}
	}
}

func TestExplainAnalyzeCountsEachStep(t *testing.T) {
	c := tidewater(t)
	c.run(reportSchema)
	for range 2 { // The figures of one run do not stay for the next.
		plan := strings.Join(c.run("EXPLAIN (ANALYZE, TIMING off) SELECT count(*) FROM entries JOIN gates ON id = gate WHERE (card = 2 OR gate = 8) AND n % 100 = 1"), "\n")
		for _, want := range []string{
			"Aggregate (actual rows=1 loops=1)", "Nested Loop (actual rows=2 loops=1)", "Index Union (actual rows=2 loops=1)",
			"Rows Removed by Filter: 2", "by_gate on entries (actual rows=2 loops=1)", "on gates (actual rows=1 loops=2)",
		} {
			if !strings.Contains(plan, want) {
				t.Fatalf("the plan lacks %q:\n%s", want, plan)
			}
		}
	}
}
