//go:build postgres

package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

// In these statements @ and & are two tables, and each # is a small number. Ids and codes that are made by births occur once,
// so that a subscriber can take each row into either table.
var (
	renamedWrites = []string{
		"INSERT INTO @ (id, code) SELECT b, b FROM (SELECT nextval('births') b FROM generate_series(1, 3)) born",
		"UPDATE @ SET x = x + # WHERE id % 3 = # % 3", "UPDATE @ SET y = y + 1 WHERE id = (SELECT max(id) FROM @)", "DELETE FROM @ WHERE id % 9 = #",
		"DELETE FROM @ WHERE id = (SELECT max(id) FROM @)", "UPDATE @ SET code = nextval('births') WHERE id = (SELECT min(id) FROM @)",
		"SELECT swap('@')", "SAVEPOINT s; DELETE FROM @; ALTER TABLE @ RENAME TO gone; TRUNCATE gone; ROLLBACK TO s",
		"TRUNCATE @; INSERT INTO @ (id, code) SELECT b, b FROM (SELECT nextval('births') b FROM generate_series(1, 4)) born",
	}
	renamings = []string{
		"ALTER TABLE @ RENAME TO spare; ALTER TABLE & RENAME TO @; ALTER TABLE spare RENAME TO &",
		"ALTER TABLE @ RENAME TO spare; ALTER TABLE other.c RENAME TO @; ALTER TABLE other.@ SET SCHEMA public; ALTER TABLE spare SET SCHEMA other; ALTER TABLE other.spare RENAME TO c",
		"ALTER TABLE @ RENAME x TO z; ALTER TABLE @ RENAME y TO x; ALTER TABLE @ RENAME z TO y",
		"ALTER TABLE @ ADD z int; ALTER TABLE @ DROP z",
		"DROP TABLE @; CREATE TABLE @ (id int CONSTRAINT key####### PRIMARY KEY, code int CONSTRAINT code####### UNIQUE, x int DEFAULT 0, y int DEFAULT 100)",
	}
)

// Two subscribers, which rename nothing, must end with the same rows: one follows Tidewater, and the other PostgreSQL.
func TestRenamingsReachASubscriberAsFromPostgreSQL(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	ours, random := connect(t, l, "central"), rand.New(rand.NewPCG(3, 4))
	theirs, url := postgres(t, "renamer")
	ourCopy, _ := postgres(t, "our_renamed")
	theirCopy, _ := postgres(t, "their_renamed")
	for _, c := range []client{ours, theirs, ourCopy, theirCopy} {
		c.must(`CREATE SCHEMA other; CREATE SCHEMA unpublished; CREATE TABLE unpublished.ballast (body text); CREATE TABLE rounds (n int); CREATE SEQUENCE births;
			CREATE TABLE a (id int PRIMARY KEY, code int UNIQUE, x int DEFAULT 0, y int DEFAULT 100); CREATE TABLE b (LIKE a INCLUDING ALL);
			CREATE TABLE other.c (id int PRIMARY KEY, code int, x int DEFAULT 0, y int DEFAULT 100) PARTITION BY RANGE (id);
			CREATE TABLE unpublished.low PARTITION OF other.c FOR VALUES FROM (0) TO (20); CREATE TABLE unpublished.high PARTITION OF other.c DEFAULT;
			CREATE FUNCTION swap(t text) RETURNS void LANGUAGE plpgsql AS $$ DECLARE low int; high int; BEGIN
				EXECUTE 'SELECT min(code), max(code) FROM ' || t INTO low, high;
				EXECUTE 'UPDATE ' || t || ' SET code = -code WHERE code IN ($1, $2)' USING low, high;
				EXECUTE 'UPDATE ' || t || ' SET code = $1 + code WHERE code < 0' USING low + high; END $$`)
	}
	for _, c := range []client{ours, theirs} {
		c.must("CREATE PUBLICATION renamed FOR TABLES IN SCHEMA public, other WITH (publish_via_partition_root)")
		c.must("SELECT FROM pg_create_logical_replication_slot('renamed', 'pgoutput')")
	}
	for source, c := range map[string]client{allSites(t, l): ourCopy, url: theirCopy} {
		c.must("ALTER TABLE a DROP CONSTRAINT a_code_key; ALTER TABLE b DROP CONSTRAINT b_code_key") // They keep rows that their sources have lost.
		c.must("CREATE SUBSCRIPTION renamed CONNECTION '%s' PUBLICATION renamed WITH (copy_data = false, create_slot = false)", source)
		defer c.must("DROP SUBSCRIPTION renamed")
	}
	for round := range 60 {
		var block strings.Builder
		for range 12 {
			choices, names := renamedWrites, random.Perm(2)
			if random.IntN(5) == 0 {
				choices = renamings[:min(4+round/40, len(renamings))] // The partitioned table must last for a while.
			}
			statement := strings.NewReplacer("@", "ab"[names[0]:][:1], "&", "ab"[names[1]:][:1]).Replace(choices[random.IntN(len(choices))])
			for strings.Contains(statement, "#") {
				statement = strings.Replace(statement, "#", fmt.Sprint(random.IntN(9)), 1)
			}
			// Unless its partitions are touched, PostgreSQL 15 goes on sending them under the old name of their table.
			block.WriteString(statement + "; GRANT SELECT ON ALL TABLES IN SCHEMA unpublished TO PUBLIC;\n")
		}
		for _, c := range []client{ours, theirs} { // With its ballast a commit is staged.
			c.must("BEGIN; INSERT INTO unpublished.ballast SELECT repeat('x', 1000) FROM generate_series(1, %d); %s INSERT INTO rounds VALUES (1); COMMIT", round%2*1200, &block)
		}
		for _, c := range []client{ourCopy, theirCopy} {
			eventually(t, "the round has arrived", func() bool { return c.must("SELECT count(*) FROM rounds") == fmt.Sprint(round+1) })
		}
		const rows = "SELECT 'a', * FROM a UNION ALL SELECT 'b', * FROM b UNION ALL SELECT 'c', * FROM other.c ORDER BY 1, 2"
		if got, want := ourCopy.must(rows), theirCopy.must(rows); got != want {
			t.Fatalf("after round %d\n%sthe subscriber has\n%s\nwant\n%s", round, &block, got, want)
		}
	}
}
