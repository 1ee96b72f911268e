package engine

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// partitioned returns the statements that give t a partition for each bound.
func partitioned(by string, bounds ...string) string {
	sql := "PARTITION BY " + by
	for i, bound := range bounds {
		if bound != "DEFAULT" {
			bound = "FOR VALUES " + bound
		}
		sql += fmt.Sprintf("; CREATE TABLE t%d PARTITION OF t %s", i, bound)
	}
	return sql
}

var byRangesOfB = partitioned("RANGE (b)", "FROM (MINVALUE) TO (5)", "FROM (5) TO (10)", "FROM (10) TO (MAXVALUE)")

func randomCondition(r *rand.Rand) string {
	terms := []string{"true"}
	for range r.IntN(4) {
		test := []string{"= %[1]d", "= %[1]d", "< %[1]d", "<= %[1]d", "> %[1]d", ">= %[1]d", "IN (%d, %d)", "BETWEEN %d AND %d", "IS NULL AND %[1]d >= 0"}[r.IntN(9)]
		terms = append(terms, "abcn"[r.IntN(4):][:1]+" "+fmt.Sprintf(test, r.IntN(16), r.IntN(16)))
	}
	return strings.Join(terms, " AND ")
}

func randomStatement(r *rand.Rand) string {
	where := randomCondition(r)
	columns := []string{"a", "b", "a, b", "a, b, c", "b, c", "c, b", "c", "n", "n, a, b, c"}[r.IntN(9)]
	order := strings.ReplaceAll(columns+",", ",", []string{",", " DESC,"}[r.IntN(2)])
	switch r.IntN(12) {
	case 0:
		return fmt.Sprintf("UPDATE t SET n = nullif((n + %d) %% 16, 3) WHERE %s", r.IntN(16), where)
	case 1:
		return fmt.Sprintf("UPDATE t SET b = %d WHERE (a, b, c) = (%d, %d, %d) AND NOT EXISTS (SELECT FROM t o WHERE (o.a, o.b, o.c) = (t.a, %[1]d, t.c))",
			r.IntN(16), r.IntN(16), r.IntN(16), r.IntN(16))
	case 2:
		return fmt.Sprintf("SELECT %s, count(*) FROM t WHERE %s GROUP BY %[1]s ORDER BY %[1]s", columns, where)
	case 3:
		return fmt.Sprintf("SELECT i, (SELECT max(b) FROM t WHERE %s AND %c = i) FROM generate_series(0, 15) i", where, "abcn"[r.IntN(4)])
	case 4:
		return fmt.Sprintf("SELECT count(*), sum(t.n) FROM (SELECT * FROM t WHERE %s) o LEFT JOIN t ON (t.a, t.b, t.c) = (o.b, o.c, o.a)", where)
	}
	return fmt.Sprintf("SELECT %s FROM t WHERE %s ORDER BY %s LIMIT %d", columns, where, strings.TrimSuffix(order, ","), []int{1, 7, 40, 5000}[r.IntN(4)])
}

func TestPartitionedTableAnswersAsAPlainOne(t *testing.T) {
	for seed, partitions := range []string{
		byRangesOfB,
		partitioned("RANGE (b)", "FROM (2) TO (5)", "DEFAULT", "FROM (9) TO (12)", "FROM (5) TO (7)"),
		partitioned("RANGE (a, b)", "FROM (1, 5) TO (3, MINVALUE)", "FROM (3, MINVALUE) TO (3, 8)", "FROM (3, 8) TO (9, MAXVALUE)", "DEFAULT"),
		partitioned("RANGE (c, b)", "FROM (0, 0) TO (7, 7)", "FROM (7, 7) TO (16, 0)"),
		partitioned("LIST (a)", "IN (1, 7, 8)", "IN (2, 15)", "DEFAULT"),
		partitioned("LIST (n)", "IN (1, 7, NULL)", "IN (2, 15)", "DEFAULT"),
		partitioned("RANGE (a, n)", "FROM (0, 0) TO (7, 7)", "FROM (7, 7) TO (16, 0)", "DEFAULT"),
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const table = "CREATE TABLE t (a int NOT NULL, b int NOT NULL, c int NOT NULL, n int) %s; %s CREATE INDEX ON t (c DESC, b DESC); CREATE INDEX ON t (n);" +
				"INSERT INTO t SELECT i / 256, i / 16 %% 16, i %% 16, nullif(i %% 13, 0) FROM generate_series(0, 4095, 3) i"
			ownKeys := ""
			for i := range strings.Count(partitions, ";") {
				ownKeys += fmt.Sprintf("ALTER TABLE t%d ADD PRIMARY KEY (a, b, c);", i)
			}
			db, twin := newDatabase(t, fmt.Sprintf(table, partitions, ownKeys)), newDatabase(t, fmt.Sprintf(table, "", "ALTER TABLE t ADD PRIMARY KEY (a, b, c);"))
			r := rand.New(rand.NewPCG(uint64(seed), 1))
			for range 250 {
				sql := randomStatement(r)
				if got, want := db.must(sql), twin.must(sql); got != want {
					t.Fatalf("%s\ngot  %.300s\nwant %.300s", sql, got, want)
				}
			}
		})
	}
}

func TestExplainShowsThePartitionsThatAreRead(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (a int, b int, PRIMARY KEY (a, b)) "+partitioned("RANGE (b)", "FROM (0) TO (5)", "FROM (5) TO (10)", "FROM (20) TO (30)", "DEFAULT"))
	for where, want := range map[string]string{
		"a = 1 AND b = 7":                     "Append t1 yes",
		"b = 15":                              "Append t3 no",
		"b IN (1, 25)":                        "Append t0 t2 no",
		"b >= 3 AND b < 10":                   "Append t0 t1 no",
		"b >= 3 AND b <= 10":                  "Append t0 t1 t3 no",
		"b IS NULL":                           "Append t3 no",
		"a = 1 AND b >= 5 ORDER BY b LIMIT 1": "Merge Append t1 t2 t3 no",
	} {
		plan := db.must("EXPLAIN VERBOSE SELECT * FROM t WHERE " + where)
		plan = strings.Replace(plan, "Flat: yes", "", 1)
		if got := strings.Join(regexp.MustCompile(`\b(Merge|Append|t\d|yes|no)\b`).FindAllString(plan, -1), " "); got != want {
			t.Errorf("WHERE %s has the plan %s, want %s", where, plan, want)
		}
	}
}

func TestBuildsGoOnWhilePartitionsComeAndGo(t *testing.T) {
	const setup = "CREATE TABLE t (id int, u int, v int, hot int) %s; INSERT INTO t SELECT i, i, i %% 50, 0 FROM generate_series(1, 5000) i"
	for _, build := range []string{"CREATE INDEX ON t (v DESC, u)", "ALTER TABLE t ADD UNIQUE (u, id)", "ALTER TABLE t ADD PRIMARY KEY (id)"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			db := newDatabase(t, fmt.Sprintf(setup, partitioned("RANGE (id)", "FROM (0) TO (2500)", "FROM (2500) TO (5100)", "FROM (-9) TO (0)")))
			twin := newDatabase(t, fmt.Sprintf(setup, ""))
			r, fresh, steps := rand.New(rand.NewPCG(1, 2)), 5000, 0
			_, err := db.online(build, func(failed int) {
				if steps++; steps == 2 {
					db.must("CREATE TABLE later PARTITION OF t DEFAULT; DROP TABLE t2")
				}
				for range 40 >> (2 * failed) {
					sql := randomWrite(r, &fresh)
					db.must(sql)
					twin.must(sql)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			for _, where := range []string{"true", "v >= 0", "u >= 0", "id >= 0"} {
				if sql := "SELECT * FROM t WHERE " + where + " ORDER BY id + 0"; db.must(sql) != twin.must(sql) {
					t.Errorf("the rows WHERE %s differ from the twin's", where)
				}
			}
			const valid = "SELECT count(*) = 4 AND bool_and(indisvalid) FROM pg_index"
			if db.must(valid) != db.must("SELECT true") || db.engine.Latest().Catalog.Builders() != nil {
				t.Errorf("not every partition has the index: %s", db.must("SELECT indexrelid::regclass, indisvalid FROM pg_index"))
			}
		})
	}
}

func TestFailedBuildLeavesThePartitionsAsTheyWere(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (a int, b int) "+byRangesOfB+"; INSERT INTO t VALUES (1, 1), (1, 6), (1, 11), (1, 11); CREATE UNIQUE INDEX own ON t0 (a, b)")
	for _, build := range []string{"CREATE UNIQUE INDEX ON t (a, b)", "ALTER TABLE t ADD PRIMARY KEY (a, b)"} {
		if _, err := db.online(build, func(int) {}); codeOf(err) != "23505" {
			t.Errorf("%s: %v", build, err)
		}
		db.must("INSERT INTO t VALUES (2, 6), (2, 6); DELETE FROM t WHERE a = 2")
		var left []string
		for _, table := range db.engine.Latest().Catalog.Tables {
			for _, index := range table.Indexes {
				left = append(left, index.Name)
			}
		}
		if !slices.Equal(left, []string{"own"}) || db.engine.Latest().Catalog.Builders() != nil {
			t.Errorf("%s has left the indexes %v, or a build", build, left)
		}
	}
}
