package engine

import (
	"fmt"
	"testing"

	"tidewater/internal/txn"
)

// A REINDEX's twin has the name and the definition of an index that is in use, and nothing may take it for that one.
func TestNoSchemaChangeNoticesAReindex(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a few seconds")
	}
	const setup = `CREATE TABLE t (id int PRIMARY KEY, x text, u int NOT NULL CONSTRAINT uq UNIQUE, v int, w int);
		CREATE INDEX plain ON t (v); CREATE UNIQUE INDEX spare ON t (w); CREATE INDEX computed ON t ((v * 2)) WHERE w > 0;
		INSERT INTO t SELECT i, 'x', i, i % 7, i FROM generate_series(1, 30) i;
		CREATE TABLE child (u int REFERENCES t (u)); INSERT INTO child VALUES (1); ALTER TABLE t REPLICA IDENTITY USING INDEX uq;
		CREATE TABLE whole (id int, x text, u int, v int, w int) PARTITION BY RANGE (id); CREATE INDEX ON whole (v)`
	probes := []string{
		"INSERT INTO t (id, u) VALUES (101, 2)", "INSERT INTO t (id, u, w) VALUES (102, 102, 2)", "INSERT INTO child VALUES (999)", "INSERT INTO child VALUES (3)",
		"INSERT INTO t (id, u, w) VALUES (103, 103, 3) ON CONFLICT (w) DO NOTHING", "INSERT INTO t (id, u) VALUES (104, 4) ON CONFLICT ON CONSTRAINT uq DO NOTHING",
		"UPDATE t SET v = v + 1", "SELECT count(*), sum(v) FROM t WHERE v > 3", "SELECT count(*) FROM t WHERE v * 2 = 8 AND w > 0",
		"SELECT count(*) FROM t WHERE u > 0", "SELECT count(*) FROM t WHERE w > 0", "SELECT conname FROM pg_constraint ORDER BY 1",
		"SELECT pg_get_indexdef(indexrelid), indisreplident, obj_description(indexrelid, 'pg_class') FROM pg_index ORDER BY 1",
		"SELECT relname, relreplident, relispartition FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1",
	}
	observe := func(db *database, statements ...string) (seen string) {
		for _, sql := range statements {
			tx := db.begin(txn.Serializable)
			got, err := db.runIn(tx, sql)
			if err == nil {
				err = tx.Commit()
			}
			tx.Rollback()
			seen += fmt.Sprintln(sql, "->", got, codeOf(err))
		}
		return seen
	}
	for _, change := range []string{
		"SELECT 1", "DROP INDEX plain", "DROP INDEX spare", "ALTER TABLE t DROP CONSTRAINT uq", "ALTER TABLE t DROP CONSTRAINT uq CASCADE",
		"ALTER INDEX plain RENAME TO other", "ALTER TABLE t RENAME CONSTRAINT uq TO other", "ALTER TABLE t RENAME x TO y", "ALTER TABLE t RENAME w TO z",
		"ALTER TABLE t DROP x", "ALTER TABLE t DROP w", "ALTER TABLE t DROP u CASCADE", "ALTER TABLE t ALTER v TYPE bigint", "ALTER TABLE t ALTER v TYPE numeric",
		"ALTER TABLE t ADD CONSTRAINT adopted UNIQUE USING INDEX spare", "ALTER TABLE t REPLICA IDENTITY DEFAULT", "COMMENT ON INDEX plain IS 'kept'",
		"ALTER TABLE child ADD FOREIGN KEY (u) REFERENCES t (w)", "CREATE TABLE copy (LIKE t INCLUDING ALL)", "CREATE INDEX plain ON t (w)",
		"ALTER TABLE whole ATTACH PARTITION t DEFAULT", "REINDEX TABLE t", "TRUNCATE t CASCADE", "ALTER TABLE t DROP CONSTRAINT t_pkey",
	} {
		statements := append([]string{change}, probes...)
		alone := newDatabase(t, setup)
		want := observe(alone, statements...) + observe(alone, probes...)
		for step := 2; step < 8; step++ {
			db, got := newDatabase(t, setup), ""
			err := db.during("REINDEX TABLE t", step, func() { got = observe(db, statements...) })
			if got += observe(db, probes...); err != nil || got != want {
				t.Errorf("beside %s at step %d, REINDEX ended with %v, and clients saw\n%s\nand not\n%s", change, step, err, got, want)
				break
			}
			db.expect("SELECT count(*) FROM tidewater.builds()", "0")
		}
	}
}
