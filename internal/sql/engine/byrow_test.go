package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func defineNorm(result string) string {
	return "CREATE OR REPLACE FUNCTION norm(x int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT " + result + "';"
}

// expectNoKeys checks that nothing is left of t's rows.
func (db *database) expectNoKeys() {
	db.t.Helper()
	for _, id := range db.engine.Latest().Catalog.Table(public, "t").IDs() {
		if n := db.count(id); n != 0 {
			db.t.Errorf("%d keys are left under the id %d", n, id)
		}
	}
}

func TestEntryGoesThoughItsPredicateHasChanged(t *testing.T) {
	for _, index := range []string{"(u) WHERE norm(u) > 0", "(norm(u)) WHERE norm(u) > 0"} {
		for _, between := range []string{"SELECT", "ALTER TABLE t ALTER cents TYPE numeric", "TRUNCATE t; INSERT INTO t VALUES (1, 1, 0)",
			"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, cents)"} {
			for _, change := range []string{"DELETE FROM t; INSERT INTO t VALUES (1, 2, 0)", "UPDATE t SET u = 2"} {
				db := newDatabase(t, defineNorm("x")+"CREATE TABLE t (id int PRIMARY KEY, u int, cents int); INSERT INTO t VALUES (1, 1, 0);"+
					"CREATE UNIQUE INDEX ON t "+index)
				for _, sql := range []string{between, defineNorm("0"), change, defineNorm("x")} {
					db.must(sql)
				}
				db.expect("SELECT u FROM t WHERE u = 1 AND norm(u) > 0", "")
				db.expect("SELECT u FROM t WHERE norm(u) = 1 AND norm(u) > 0", "")
				db.must("INSERT INTO t VALUES (2, 1, 500) ON CONFLICT " + index + " DO UPDATE SET cents = t.cents + 500")
				db.expect("SELECT cents FROM t WHERE id = 1", "0")
				db.must("DELETE FROM t")
				db.expectNoKeys()
			}
		}
	}
}

func TestBuildLeavesNoEntryThoughItsFunctionChanges(t *testing.T) {
	const rows = 2500
	for _, c := range []struct{ key, before, build string }{
		{"PRIMARY KEY", "SELECT", "CREATE INDEX ON t (norm(u))"},
		{"PRIMARY KEY", "SELECT", "CREATE UNIQUE INDEX ON t (norm(u))"},
		{"", "SELECT", "CREATE INDEX ON t (v) WHERE norm(u) > 0"},
		{"", "CREATE INDEX ON t (norm(u))", "ALTER TABLE t ADD PRIMARY KEY (id)"},
	} {
		t.Run(c.build, func(t *testing.T) {
			t.Parallel()
			// A table stands in for the search path: the writers get other values than the backfill does.
			db := newDatabase(t, fmt.Sprintf(`CREATE TABLE sign (s int); INSERT INTO sign VALUES (1); %s
				CREATE TABLE t (id int %s, u int, v int, hot int); CREATE INDEX ON t (id, hot);
				INSERT INTO t SELECT i, i, i %% 50, 0 FROM generate_series(1, %d) i; %s`, defineNorm("x * s FROM sign"), c.key, rows, c.before))
			r, fresh := rand.New(rand.NewPCG(1, 2)), rows
			_, err := db.online(c.build, func(failed int) {
				if db.engine.Latest().Catalog.Builders() == nil {
					return
				}
				db.must("UPDATE sign SET s = -s")
				for range 40 >> (2 * failed) {
					db.must(randomWrite(r, &fresh))
				}
				db.must("UPDATE sign SET s = -s")
			})
			if err != nil {
				t.Fatal(err)
			}
			db.must("DELETE FROM t")
			db.expectNoKeys()
		})
	}
}
