//go:build postgres

package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

// oddCommits are transactions on a table @ of some rows, and on @_child, which refers to it.
var oddCommits = map[string]string{
	"locked":    "SELECT count(*) FROM (SELECT FROM @ FOR UPDATE) l; UPDATE @ SET n = n + 1",
	"undone":    "SAVEPOINT s; UPDATE @ SET n = 7; ROLLBACK TO s; UPDATE @ SET n = 8 WHERE id > 1; UPDATE @ SET n = n + 1",
	"reborn":    "DELETE FROM @; INSERT INTO @ SELECT i, -i, 1 FROM generate_series(2, ROWS + 1) i",
	"upsert":    "INSERT INTO @ SELECT i, i, 1 FROM generate_series(2, ROWS + 1) i ON CONFLICT (id) DO UPDATE SET n = 5",
	"merged":    "MERGE INTO @ USING generate_series(2, ROWS) i ON id = i WHEN MATCHED AND i = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET n = i",
	"emptied":   "UPDATE @ SET n = 1; INSERT INTO @_child VALUES (1); TRUNCATE @ CASCADE; INSERT INTO @ SELECT i, i, 2 FROM generate_series(1, ROWS) i",
	"unemptied": "UPDATE @ SET n = 1; SAVEPOINT s; TRUNCATE @ CASCADE; ROLLBACK TO s; UPDATE @ SET n = 2 WHERE id = 1",
	"reemptied": "SAVEPOINT s; TRUNCATE @_child; ROLLBACK TO s; UPDATE @ SET n = 1; TRUNCATE @ CASCADE",
	"rewritten": "UPDATE @ SET n = 1; DELETE FROM @ WHERE id = 2; ALTER TABLE @ ALTER n TYPE numeric",
	"refilled":  "TRUNCATE @ CASCADE; INSERT INTO @ SELECT i, i, 2 FROM generate_series(1, ROWS) i; ALTER TABLE @ ALTER n TYPE numeric",
	"wasted":    "ALTER TABLE @ ALTER n TYPE numeric; TRUNCATE @ CASCADE",
	"narrowed":  "UPDATE @ SET n = 1 WHERE id > 2; ALTER TABLE @ DROP spare; UPDATE @ SET n = n + 1 WHERE id < 4",
	"indexed":   "UPDATE @ SET n = id; CREATE INDEX ON @ (n); UPDATE @ SET n = n + 1",
	"swapped":   "UPDATE @ SET code = -code; UPDATE @ SET code = ROWS + 1 + code",
	"renamed": "UPDATE @ SET code = -code; UPDATE @ SET code = ROWS + 1 + code; INSERT INTO @ VALUES (0, 0); DELETE FROM @ WHERE id = 3; " +
		"ALTER TABLE @ RENAME TO spare; ALTER TABLE spare RENAME TO @; UPDATE @ SET code = -code, n = 1; DELETE FROM @ WHERE id < 2; INSERT INTO @ VALUES (3, 3)",
	"renamed_copy": "UPDATE @ SET n = 1; ALTER TABLE @ RENAME n TO m; ALTER TABLE @ RENAME m TO n; TRUNCATE @ CASCADE; " +
		"INSERT INTO @ SELECT i, i, 2 FROM generate_series(1, ROWS) i; ALTER TABLE @ ALTER n TYPE numeric",
	"handed_over": "UPDATE @ SET n = 1; UPDATE @ SET code = 0 WHERE id = 2; UPDATE @ SET code = 2 WHERE id = 1",
	"handed_back": "UPDATE @ SET n = 1; UPDATE @ SET code = 0 WHERE id = 1; UPDATE @ SET code = 1 WHERE id = 2",
}

func TestPostgreSQLAppliesOddCommits(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	ours := connect(t, l, "central")
	theirs, _ := postgres(t, "odd")
	commits := map[string]string{}
	for i, identity := range []string{"DEFAULT", "FULL", "USING INDEX @_code_key"} {
		for _, rows := range []int{5, 1000} { // The latter are staged.
			var schema strings.Builder
			for name, commit := range oddCommits {
				table := fmt.Sprintf("%s_%d_%d", name, i, rows)
				in := strings.NewReplacer("@", table, "ROWS", fmt.Sprint(rows)).Replace
				commits[table] = in(commit)
				schema.WriteString(in(`CREATE TABLE @ (id int PRIMARY KEY, code int NOT NULL UNIQUE, n int, spare int, body text DEFAULT repeat('x', 1200));
					CREATE TABLE @_child (id int PRIMARY KEY REFERENCES @); ALTER TABLE @ REPLICA IDENTITY ` + identity + `;
					INSERT INTO @ SELECT i, i, 0, 1 FROM generate_series(1, ROWS) i;`))
			}
			ours.must("%s", &schema)
			theirs.must("%s", &schema)
		}
	}
	ours.must("CREATE PUBLICATION odd FOR ALL TABLES")
	theirs.must("CREATE SUBSCRIPTION odd CONNECTION '%s' PUBLICATION odd WITH (copy_data = false)", allSites(t, l))
	tables := slices.Sorted(maps.Keys(commits))
	for _, table := range tables {
		ours.must("BEGIN; %s; COMMIT", commits[table])
	}
	for _, table := range tables {
		const digest = "SELECT count(*), md5(string_agg(concat_ws(' ', id, code, n), ',' ORDER BY id)) FROM %s"
		want := ours.must(digest, table)
		eventually(t, "PostgreSQL has the same "+table, func() bool { return theirs.must(digest, table) == want })
	}
	theirs.must("DROP SUBSCRIPTION odd")
}
