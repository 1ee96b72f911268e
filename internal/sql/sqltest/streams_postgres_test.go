//go:build postgres

package sqltest

import (
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/txn"
)

// It is low so that the test takes seconds. journal/large-commits-in-order.md has a longer run.
var streamRounds = flag.Int("stream-rounds", 150, "how many random transactions to compare with PostgreSQL's stream")

var streamSchema = []string{
	"CREATE TABLE plain (id int PRIMARY KEY, v int)",
	"CREATE TABLE child (id int PRIMARY KEY REFERENCES plain ON UPDATE CASCADE ON DELETE CASCADE, v int)",
	"CREATE TABLE coded (id int PRIMARY KEY, v int UNIQUE)",
	"CREATE TABLE whole (id int PRIMARY KEY, v int)",
	"ALTER TABLE whole REPLICA IDENTITY FULL",
	"CREATE TABLE parted (id int PRIMARY KEY, v int) PARTITION BY RANGE (id)",
	"CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (8)",
	"CREATE TABLE high PARTITION OF parted DEFAULT",
	"CREATE TABLE keyless (id int, v int)",
	"CREATE TABLE unpublished (id int, v int)",
	"CREATE PUBLICATION everything FOR TABLE plain, child, coded, whole, parted",
	"CREATE PUBLICATION roots FOR TABLE plain WHERE (id > 3), whole WHERE (v > 5), parted WITH (publish_via_partition_root)",
	"CREATE PUBLICATION inserts FOR TABLE child, keyless, parted WITH (publish = 'insert', publish_via_partition_root)",
	"CREATE PUBLICATION removals FOR TABLE plain, coded, low WITH (publish = 'delete, truncate')",
	`CREATE FUNCTION try(statement text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE statement; EXCEPTION WHEN integrity_constraint_violation THEN END $$`,
}

var streamReaders = []string{"everything", "roots", "inserts", "removals", "inserts,removals"}

// In these @ is a table and each # a small number. None leaves the order of its rows open.
var (
	streamWrites = []string{
		"INSERT INTO @ VALUES (#, #), (#, #) ON CONFLICT DO NOTHING",
		"INSERT INTO @ SELECT (i * 7 + #) % 16, i FROM generate_series(1, #) i ON CONFLICT DO NOTHING",
		"UPDATE @ SET v = v + 1 WHERE id = #", "UPDATE @ SET v = # WHERE id = #", "UPDATE @ SET id = # WHERE id = #", "DELETE FROM @ WHERE id = #",
		"SELECT FROM @ WHERE id IN (#, #, #)",
		"INSERT INTO keyless SELECT #, i FROM generate_series(1, #) i", "INSERT INTO unpublished SELECT #, i FROM generate_series(1, #) i",
	}
	streamSchemaChanges = []string{
		"TRUNCATE @ CASCADE", "TRUNCATE plain, child", "TRUNCATE parted", "TRUNCATE coded, whole RESTART IDENTITY", "TRUNCATE low", "TRUNCATE high",
		"TRUNCATE keyless", "TRUNCATE ONLY keyless", "TRUNCATE ONLY coded", "TRUNCATE unpublished", "REINDEX TABLE coded",
		"DROP TABLE high; CREATE TABLE high PARTITION OF parted DEFAULT", "ALTER TABLE coded ADD extra int; ALTER TABLE coded DROP extra",
	}
)

// randomTransaction returns the statements between BEGIN and COMMIT. Many are too short to write a row twice.
func randomTransaction(random *rand.Rand) (statements []string) {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	hasSavepoint := false
	for range 1 + random.IntN(2<<random.IntN(3)) {
		statement := pick(streamWrites...)
		switch kind := random.IntN(16); {
		case kind == 0:
			statements, hasSavepoint = append(statements, "SAVEPOINT s"), true
		case kind < 4 && hasSavepoint:
			statements = append(statements, "ROLLBACK TO s")
		case kind > 12:
			statement = pick(streamSchemaChanges...)
		}
		statement = strings.ReplaceAll(statement, "@", pick("plain", "child", "coded", "whole", "parted"))
		for strings.Contains(statement, "#") {
			statement = strings.Replace(statement, "#", fmt.Sprint(random.IntN(16)), 1)
		}
		if strings.HasPrefix(statement, "UPDATE") || strings.HasPrefix(statement, "INSERT INTO child") {
			statement = "SELECT try('" + statement + "')"
		}
		statements = append(statements, statement)
	}
	return statements
}

// streamedChanges takes pgoutput's messages in hexadecimal, and shows them without the OIDs, positions and times in which two servers differ.
func streamedChanges(t *testing.T, messages string) (changes []string) {
	names := map[string]string{}
	for text := range strings.FieldsSeq(messages) {
		data, err := hex.DecodeString(text)
		if err != nil {
			t.Fatal(err)
		}
		switch m := string(data); m[0] {
		case 'R':
			names[m[1:5]] = strings.Split(m[5:], "\x00")[1]
		case 'T':
			var tables []string
			for oid := range slices.Chunk(data[6:], 4) {
				tables = append(tables, names[string(oid)])
			}
			slices.Sort(tables)
			changes = append(changes, fmt.Sprint("T ", tables, " with options ", m[5]))
		case 'I', 'U', 'D':
			changes = append(changes, fmt.Sprintf("%c %s %q", m[0], names[m[1:5]], m[5:]))
		}
	}
	return changes
}

// insist runs a transaction's messages, and returns the last one's first value. It starts over if a busy machine has made them fail.
func (c *client) insist(messages ...string) (value string) {
	c.t.Helper()
	deadline := time.Now().Add(patience)
	for i := 0; i < len(messages); i++ {
		switch answer := c.run(messages[i]); {
		case sqlstate(answer) == "40003":
			c.t.Skip("the machine has stalled the cluster, and a commit's fate is unknown")
		case isMishap(answer) && time.Now().Before(deadline):
			c.must("ROLLBACK")
			i = -1
		case sqlstate(answer) != "":
			c.t.Fatalf("%s: %s %s", messages[i], sqlstate(answer), c.message)
		case len(answer) > 2:
			value = strings.Trim(answer[1], "| ")
		}
	}
	return value
}

func TestRandomTransactionsAreStreamedAsByPostgreSQL(t *testing.T) {
	t.Run("rerun", func(t *testing.T) { compareStreams(t, tidewater(t), 1) })
	t.Run("in pieces", func(t *testing.T) {
		usual := txn.UsualSizes
		t.Cleanup(func() { txn.UsualSizes = usual })
		txn.UsualSizes.WholeWrites, txn.UsualSizes.RunBytes, txn.UsualSizes.PieceBytes = 6, 400, 100
		compareStreams(t, dialURL(t, startNodes(t)), 2)
	})
}

func compareStreams(t *testing.T, ours *client, seed uint64) {
	theirs, random := postgres(t), rand.New(rand.NewPCG(seed, 0))
	slot := theirs.insist("SELECT current_database()") // Slots belong to the whole server.
	both := func(messages ...string) {
		ours.insist(messages...)
		theirs.must(messages...)
	}
	for _, statement := range streamSchema {
		both(statement)
	}
	ours.insist("SELECT FROM pg_create_logical_replication_slot('" + slot + "', 'pgoutput')")
	theirs.must("SELECT FROM pg_create_logical_replication_slot('" + slot + "', 'pgoutput', true)")
	for round := range *streamRounds {
		messages := slices.Concat([]string{"BEGIN"}, randomTransaction(random), []string{"COMMIT"})
		if random.IntN(2) == 0 {
			messages = []string{strings.Join(messages, "; ")}
		}
		both(messages...)
		for i, reader := range streamReaders {
			verb := "peek"
			if i == len(streamReaders)-1 {
				verb = "get"
			}
			read := fmt.Sprintf(`SELECT coalesce(string_agg(encode(data, 'hex'), ' '), '00')
				FROM pg_logical_slot_%s_binary_changes('%s', NULL, NULL, 'proto_version', '1', 'publication_names', '%s')`, verb, slot, reader)
			if got, want := streamedChanges(t, ours.insist(read)), streamedChanges(t, theirs.insist(read)); !slices.Equal(got, want) {
				t.Fatalf("round %d\n%s\nsends to %s\n%s\nwant\n%s", round, strings.Join(messages, "\n"), reader, strings.Join(got, "\n"), strings.Join(want, "\n"))
			}
		}
	}
}
