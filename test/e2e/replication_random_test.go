//go:build postgres

package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

// shuffles are statements on a table @, in which each # is a small number. A row's born tells it from an earlier one of its key.
var shuffles = []string{
	"UPDATE @ SET code = # WHERE id = #", "UPDATE @ SET code = # WHERE code = #", "UPDATE @ SET tag = nullif(#, 1) WHERE id = #",
	"UPDATE @ SET code = -code; UPDATE @ SET code = (# - code) % 9 + 1", "UPDATE @ SET n = n + 1 WHERE id > #",
	"DELETE FROM @ WHERE id = #", "INSERT INTO @ (id, code, born) SELECT i, (i + #) % 9 + 1, nextval('births') FROM generate_series(1, 7) i ON CONFLICT DO NOTHING",
	"UPDATE @ SET code = -code; DELETE FROM @ WHERE id = #; RAISE unique_violation",
}

// The subscriber has a column of its own, which must last as long as its row.
func TestPostgreSQLFollowsShuffledUniqueValues(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	ours, random := connect(t, l, "central"), rand.New(rand.NewPCG(1, 2))
	theirs, _ := postgres(t, "shuffled")
	ours.must("CREATE SEQUENCE births; CREATE TABLE ballast (body text)")
	var tables []string
	for i := range 18 {
		table, identity := fmt.Sprint("t", i), []string{"DEFAULT", "FULL", "USING INDEX @_code_key"}[i%3]
		schema := strings.ReplaceAll(`CREATE TABLE @ (id int PRIMARY KEY, code int NOT NULL UNIQUE, tag int, n int DEFAULT 0, born int DEFAULT 0,
			body text DEFAULT repeat('x', 5000)); CREATE UNIQUE INDEX ON @ (tag) WHERE n % 2 = 0; ALTER TABLE @ REPLICA IDENTITY `+identity+`;
			INSERT INTO @ SELECT i, i, i FROM generate_series(1, 7) i`, "@", table)
		ours.must("%s", schema)
		theirs.must("%s; ALTER TABLE %s ADD own bool DEFAULT true; ALTER TABLE %[2]s ALTER own SET DEFAULT false", schema, table)
		tables = append(tables, table)
	}
	ours.must("CREATE PUBLICATION shuffled FOR TABLE %s", strings.Join(tables, ", "))
	theirs.must("CREATE SUBSCRIPTION shuffled CONNECTION '%s' PUBLICATION shuffled WITH (copy_data = false)", allSites(t, l))
	for round := range 36 {
		var block strings.Builder
		table := tables[round%len(tables)]
		for range 10 {
			statement := strings.ReplaceAll(shuffles[random.IntN(len(shuffles))], "@", table)
			for strings.Contains(statement, "#") {
				statement = strings.Replace(statement, "#", fmt.Sprint(1+random.IntN(9)), 1)
			}
			fmt.Fprintf(&block, "BEGIN %s; EXCEPTION WHEN unique_violation THEN END;", statement)
		}
		// With its ballast a commit is staged.
		ours.must("BEGIN; DO $$ BEGIN %s END $$; INSERT INTO ballast SELECT repeat('x', 1000) FROM generate_series(1, %d); COMMIT", &block, round%2*2000)
		if round%5 == 0 {
			ours.must("REINDEX TABLE %s", table)
		}
	}
	for _, table := range tables {
		const rows = "SELECT id, code, tag, n, born, md5(body), %s FROM %s ORDER BY id"
		want := ours.must(rows, "born = 0", table)
		eventually(t, "PostgreSQL has the same "+table, func() bool { return theirs.must(rows, "own", table) == want })
	}
	theirs.must("DROP SUBSCRIPTION shuffled")
}
