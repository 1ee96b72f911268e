package sqltest

import (
	"strings"
	"testing"
)

// messageKinds gives a letter for each message that slot s has for publication p, but for those that describe a table.
const messageKinds = `SELECT string_agg(chr(get_byte(data, 0)), '') FILTER (WHERE chr(get_byte(data, 0)) <> 'R')
	FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')`

const createSlot = "SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')"

func TestTruncateOnlyOfAnEmptyTableIsPublished(t *testing.T) {
	for statements, kinds := range map[string]string{
		"TRUNCATE ONLY t": "BTC",
		"TRUNCATE ONLY t; INSERT INTO t VALUES (1)":                              "BTIC",
		"TRUNCATE ONLY t; INSERT INTO t SELECT generate_series(1, 2)":            "BTIIC",
		"TRUNCATE ONLY t; INSERT INTO t VALUES (1); TRUNCATE ONLY t":             "BTITC",
		"INSERT INTO u VALUES (1); TRUNCATE ONLY t; INSERT INTO t VALUES (1)":    "BITIC",
		"TRUNCATE ONLY t; INSERT INTO t VALUES (1); ALTER TABLE t RENAME TO was": "BTIC",
		"TRUNCATE ONLY t; DROP TABLE t":                                          "BTC",
		"SAVEPOINT a; TRUNCATE ONLY t; ROLLBACK TO a; INSERT INTO t VALUES (1)":  "BIC",
		"TRUNCATE ONLY unpublished; INSERT INTO t VALUES (1)":                    "BIC",
	} {
		t.Run(statements, func(t *testing.T) {
			c := newServer(t).connect("tidewater", "tidewater")
			c.must("CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE u (k int PRIMARY KEY); CREATE TABLE unpublished ()",
				"CREATE PUBLICATION p FOR TABLE t, u", createSlot, "BEGIN; "+statements+"; COMMIT")
			c.gives(messageKinds, "| "+kinds+" |")
		})
	}
}

func TestTruncateOfAnEmptyTableIsSentWithItsOwnOptions(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (k int)", "CREATE PUBLICATION p FOR TABLE t", createSlot, "TRUNCATE ONLY t", "TRUNCATE ONLY t CASCADE", "TRUNCATE ONLY t", "TRUNCATE t RESTART IDENTITY")
	c.gives(`SELECT string_agg(get_byte(data, 5)::text, '') FILTER (WHERE chr(get_byte(data, 0)) = 'T')
		FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')`, "| 0102 |")
}

// A job of pg_restore may publish all tables before others have loaded theirs.
func TestLoadersOfPublishedTablesDoNotAbortEachOther(t *testing.T) {
	s := newServer(t)
	first, second := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	first.must("CREATE TABLE t (k int); CREATE TABLE u (k int)", "CREATE PUBLICATION p FOR ALL TABLES", createSlot)
	first.must("BEGIN", "TRUNCATE ONLY t", "INSERT INTO t VALUES (1)")
	second.must("BEGIN", "TRUNCATE ONLY u", "INSERT INTO u VALUES (1), (2)", "COMMIT")
	first.must("COMMIT")
	first.gives(messageKinds, "| BTIICBTIC |")
}

// A reader may have stopped within the commit, and go on after the position of a change.
func TestLaterUniqueIndexLeavesTheOrderOfEarlierChanges(t *testing.T) {
	for _, later := range []string{"CREATE UNIQUE INDEX ON t (v)", "CREATE UNIQUE INDEX CONCURRENTLY ON t (v)", "ALTER TABLE t ADD UNIQUE (v)",
		"CREATE UNIQUE INDEX ON t (v); TRUNCATE t", "CREATE UNIQUE INDEX ON t (v); DROP TABLE t", "ALTER TABLE t ADD UNIQUE (v), ALTER v TYPE numeric"} {
		t.Run(later, func(t *testing.T) {
			c := newServer(t).connect("tidewater", "tidewater")
			c.must("CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1), (2, 2)",
				"CREATE PUBLICATION p FOR TABLE t WITH (publish = 'insert, update, delete')", createSlot,
				"INSERT INTO t VALUES (3, 3); UPDATE t SET v = 20 WHERE k = 2; DELETE FROM t WHERE k = 1")
			c.gives(messageKinds, "| BIUDC |")
			c.must(later)
			c.gives(messageKinds, "| BIUDC |")
		})
	}
}

func TestLaterReplicaIdentityLeavesTheOldRowsOfEarlierChanges(t *testing.T) {
	for _, later := range []string{"ALTER TABLE t REPLICA IDENTITY DEFAULT", "ALTER TABLE t REPLICA IDENTITY NOTHING, ALTER v TYPE numeric"} {
		t.Run(later, func(t *testing.T) {
			c := newServer(t).connect("tidewater", "tidewater")
			c.must("CREATE TABLE t (k int PRIMARY KEY, v int)", "ALTER TABLE t REPLICA IDENTITY FULL", "INSERT INTO t VALUES (1, 1)", "UPDATE t SET v = 2", later, "UPDATE t SET v = 3")
			c.gives("SELECT string_agg(coalesce(old_row->>'v', '-'), '') FROM tidewater.changes(0, 1000) WHERE op = 'update'", "| 1- |")
		})
	}
}

func TestRowFilterJudgesARowAsItWasInserted(t *testing.T) {
	for statements, kinds := range map[string]string{
		"INSERT INTO t VALUES (1, 9), (2, 9); UPDATE t SET v = 1 WHERE k = 1": "BIIC",
		"INSERT INTO t VALUES (1, 1), (2, 9); UPDATE t SET v = 9 WHERE k = 1": "BIC",
	} {
		t.Run(statements, func(t *testing.T) {
			c := newServer(t).connect("tidewater", "tidewater")
			c.must("CREATE TABLE t (k int PRIMARY KEY, v int)", "CREATE PUBLICATION p FOR TABLE t WHERE (v > 5) WITH (publish = 'insert')", createSlot,
				statements, messageKinds)
			c.gives(messageKinds, "| "+kinds+" |")
		})
	}
}

func TestEveryChangeOfARowIsSentInItsOrder(t *testing.T) {
	for statements, kinds := range map[string]string{
		"INSERT INTO t VALUES (3, 3); DELETE FROM t WHERE k = 3":                                             "BIDC",
		"UPDATE t SET v = v + 10 WHERE k = 1; INSERT INTO t VALUES (3, 3); UPDATE t SET v = v + 10":          "BUIUUUC",
		"DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (1, 5)":                                             "BDIC",
		"UPDATE t SET k = 5 WHERE k = 1":                                                                     "BUC",
		"INSERT INTO t VALUES (3, 3); UPDATE t SET v = 9 WHERE k = 1; INSERT INTO t VALUES (4, 1)":           "BIUIC",
		"SELECT FROM t WHERE k = 1; INSERT INTO t VALUES (3, 3); DELETE FROM t WHERE k = 1":                  "BIDC",
		"INSERT INTO t VALUES (3, 3); SAVEPOINT s; DELETE FROM t; ROLLBACK TO s":                             "BIC",
		"INSERT INTO t VALUES (3, 3); SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; DELETE FROM t":              "BIDDDC",
		"INSERT INTO t VALUES (3, 3); DELETE FROM t WHERE k = 3; TRUNCATE t; INSERT INTO t VALUES (1)":       "BIDTIC",
		"CREATE TABLE u AS SELECT 1 AS k; INSERT INTO t VALUES (3, 3); DELETE FROM t WHERE k = 3":            "BIIDC",
		"INSERT INTO t VALUES (3, 3); DELETE FROM t WHERE k = 3; SET TRANSACTION READ ONLY; SELECT random()": "BIDC",
	} {
		for name, messages := range map[string][]string{"one message": {"BEGIN; " + statements + "; COMMIT"}, "a block": {"BEGIN", statements, "COMMIT"}} {
			t.Run(statements+" in "+name, func(t *testing.T) {
				c := newServer(t).connect("tidewater", "tidewater")
				c.must("CREATE TABLE t (k int PRIMARY KEY, v int UNIQUE)", "INSERT INTO t VALUES (1, 1), (2, 2)", "CREATE PUBLICATION p FOR ALL TABLES", createSlot)
				c.must(messages...)
				c.gives(messageKinds, "| "+kinds+" |")
			})
		}
	}
}

// A reader that resumes at a position would otherwise miss or repeat a change.
func TestChangesOfOneRowHavePositionsOfTheirOwn(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)", "CREATE PUBLICATION p FOR TABLE t", createSlot,
		"DO 'BEGIN FOR i IN 1..3000 LOOP UPDATE t SET v = i; END LOOP; END'")
	c.gives(`SELECT count(DISTINCT lsn) FILTER (WHERE chr(get_byte(data, 0)) = 'U')
		FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')`, "| 3000 |")
}

func TestMessagesAreSentInTheirPlaces(t *testing.T) {
	const emit, loose = "SELECT pg_logical_emit_message(true, 'outbox', 'paid')", "SELECT pg_logical_emit_message(false, 'beat', '\\x01'::bytea)"
	asked := strings.Replace(messageKinds, "'p')", "'p', 'messages', 'true')", 1)
	for statements, kinds := range map[string]string{
		emit: "BMC", loose: "M", loose + " FROM generate_series(1, 2)": "MM",
		"INSERT INTO t VALUES (1); " + emit + "; " + emit + "; DELETE FROM t":            "BIMMDC",
		"BEGIN; SAVEPOINT a; " + emit + "; ROLLBACK TO a; TRUNCATE t; " + emit + "; END": "BTMC",
		"BEGIN; " + emit + "; ROLLBACK":                                                  "∅",
	} {
		t.Run(statements, func(t *testing.T) {
			c := newServer(t).connect("tidewater", "tidewater")
			c.must("CREATE TABLE t (k int PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t", createSlot, statements)
			c.gives(asked, "| "+kinds+" |")
			c.gives("SELECT count(*) FROM ("+messageKinds+") m (kinds) WHERE kinds ~ 'M'", "| 0 |")
			c.gives("BEGIN; "+loose, "ERROR 0A000")
		})
	}
}
