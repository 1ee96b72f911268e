//go:build postgres

package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

const everyChangeSchema = `
	CREATE TABLE plain (id int PRIMARY KEY, v int, body text);
	CREATE TABLE coded (id int PRIMARY KEY, v int, code int NOT NULL UNIQUE DEFAULT 0); ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key;
	CREATE TABLE whole (id int PRIMARY KEY, v int, body text); ALTER TABLE whole REPLICA IDENTITY FULL;
	CREATE TABLE parted (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
	CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (4); CREATE TABLE high PARTITION OF parted DEFAULT;
	CREATE TABLE child (id int PRIMARY KEY REFERENCES plain ON UPDATE CASCADE ON DELETE CASCADE, v int);
	CREATE TABLE outbox (id int PRIMARY KEY, v int); CREATE TABLE bulk (id int PRIMARY KEY, v int, body text); CREATE TABLE ballast (body text);
	CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO outbox VALUES (NEW.id, NEW.v); DELETE FROM outbox WHERE id = NEW.id; RETURN NULL; END $$;
	CREATE TRIGGER tell AFTER INSERT ON whole FOR EACH ROW WHEN (NEW.v > 5) EXECUTE FUNCTION tell();
	CREATE CONSTRAINT TRIGGER tell AFTER UPDATE ON coded DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.v = 3) EXECUTE FUNCTION tell();
	CREATE FUNCTION try(statement text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE statement; EXCEPTION WHEN integrity_constraint_violation OR object_in_use THEN END $$;
	CREATE PUBLICATION everything FOR TABLE plain, coded, whole, parted, child, outbox, bulk;
	CREATE PUBLICATION filtered FOR TABLE plain WHERE (id > 3), coded WHERE (code > 3), whole WHERE (v > 3), parted WITH (publish_via_partition_root);
	CREATE PUBLICATION inserts FOR TABLE plain WHERE (v > 3), outbox WITH (publish = 'insert')`

// In these @ is a table and each # a small number. None leaves the order of its rows open.
var everyChangeWrites = []string{
	"INSERT INTO @ (id, v) VALUES (#, #), (#, #)", "INSERT INTO @ (id, v) VALUES (#, #) ON CONFLICT (id) DO UPDATE SET v = #",
	"UPDATE @ SET v = (v + #) % 9 WHERE id = #", "UPDATE @ SET v = v + 1 WHERE id = #", "UPDATE @ SET id = # WHERE id = #", "DELETE FROM @ WHERE id = #",
	"SELECT FROM @ WHERE id IN (#, #, #)", "INSERT INTO coded VALUES (#, #, #)", "UPDATE coded SET code = # WHERE id = #",
	"UPDATE whole SET body = repeat(''#'', 9000) WHERE id = #",
}

var everyChangeOthers = []string{
	"TRUNCATE whole", "TRUNCATE plain, child", "ALTER TABLE whole ADD extra int; ALTER TABLE whole DROP extra",
	"SAVEPOINT s; DELETE FROM plain; UPDATE whole SET v = 0; TRUNCATE whole; ROLLBACK TO s",
}

// Each of these takes a transaction past what is committed whole. The last is sure to write a row twice.
var everyChangeBulks = []string{
	"INSERT INTO ballast SELECT repeat('x', 1000) FROM generate_series(1, 1200)",
	"SAVEPOINT s; INSERT INTO bulk SELECT -i, i, repeat('y', 900) FROM generate_series(1, 11000) i; UPDATE bulk SET v = 0; ROLLBACK TO s",
	"TRUNCATE bulk; INSERT INTO bulk SELECT i * 7919 % 11003, i, repeat('y', 900) FROM generate_series(1, 11000) i; UPDATE bulk SET v = 0 WHERE id = 7919",
}

func TestEveryChangeIsSentAsByPostgreSQL(t *testing.T) {
	ours, random := connect(t, labtest.Up(t, labtest.Options(1)), "central"), rand.New(rand.NewPCG(5, 6))
	theirs, _ := postgres(t, "every_change")
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for _, c := range []client{ours, theirs} {
		c.must("%s", everyChangeSchema)
		c.must("SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	}
	for round := range 120 {
		var statements []string
		for range 1 + random.IntN(12) {
			statement := strings.ReplaceAll(pick(everyChangeWrites...), "@", pick("plain", "plain", "coded", "whole", "parted", "child"))
			for strings.Contains(statement, "#") {
				statement = strings.Replace(statement, "#", fmt.Sprint(random.IntN(8)), 1)
			}
			if statements = append(statements, "SELECT try('"+statement+"')"); random.IntN(25) == 0 {
				statements = append(statements, pick(everyChangeOthers...))
			}
		}
		if round%10 == 9 {
			statements = slices.Insert(statements, random.IntN(len(statements)), everyChangeBulks[round/10%3])
			statements = slices.Insert(statements, random.IntN(len(statements)), "INSERT INTO outbox VALUES (-1); DELETE FROM outbox")
		}
		messages := []string{"BEGIN; " + strings.Join(statements, ";\n") + "; COMMIT"}
		if round%4 == 1 {
			messages = []string{"BEGIN", strings.Join(statements, ";\n"), "COMMIT"}
		}
		for _, message := range messages {
			ours.must("%s", message)
			theirs.must("%s", message)
		}
		for _, asked := range []string{"'everything'", "'filtered'", "'inserts'"} {
			got, want := slices.Concat(peekedChanges(ours, asked)...), slices.Concat(peekedChanges(theirs, asked)...)
			got, want = append(got, "no more"), append(want, "no more")
			for i := range got {
				if got[i] != want[i] {
					t.Fatalf("round %d\n%s\nsends to %s as change %d\n%.300s\nwant\n%.300s", round, messages, asked, i, got[i], want[i])
				}
			}
		}
		for _, c := range []client{ours, theirs} {
			c.must("SELECT count(*) FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'inserts')")
		}
	}
}
