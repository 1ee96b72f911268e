package sqltest

import (
	"fmt"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// rowsAndTruncations shows what slot s has for some publications: the last character of each row, and T and the options of each TRUNCATE.
const rowsAndTruncations = `SELECT string_agg(CASE WHEN get_byte(data, 0) = ascii('T') THEN 'T' || get_byte(data, 5) ELSE chr(get_byte(data, length(data) - 1)) END, ' ')
	FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', '%s') WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D', 'T')`

const truncatedTables = `CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE u (k int PRIMARY KEY); CREATE TABLE child (k int REFERENCES u);
	CREATE TABLE root (k int PRIMARY KEY) PARTITION BY RANGE (k); CREATE TABLE leaf PARTITION OF root DEFAULT; INSERT INTO u VALUES (9);
	CREATE TABLE aside (k int PRIMARY KEY); CREATE UNIQUE INDEX ON u (k);
	CREATE PUBLICATION p FOR TABLE t, u, root WITH (publish_via_partition_root);
	CREATE PUBLICATION inserts FOR TABLE child, root WITH (publish = 'insert', publish_via_partition_root)`

func TestEachTruncateIsSentInItsPlace(t *testing.T) {
	for statements, sent := range map[string]string{
		"INSERT INTO t VALUES (1); TRUNCATE t":                                                        "1 T0",
		"INSERT INTO root VALUES (3), (1), (2); TRUNCATE root":                                        "3 1 2 T0",
		"TRUNCATE root; INSERT INTO root VALUES (1); DROP TABLE leaf":                                 "T0 1",
		"TRUNCATE u CASCADE; TRUNCATE t":                                                              "T1 T0",
		"TRUNCATE t CASCADE; INSERT INTO t VALUES (1); TRUNCATE t":                                    "T1 1 T0",
		"TRUNCATE ONLY t; TRUNCATE root":                                                              "T0 T0",
		"INSERT INTO child VALUES (9); TRUNCATE u CASCADE":                                            "9 T1",
		"INSERT INTO u VALUES (1); TRUNCATE t; INSERT INTO u VALUES (2)":                              "1 T0 2",
		"INSERT INTO u VALUES (1); DELETE FROM u WHERE k = 9; INSERT INTO aside VALUES (2); " + adopt: "1 9 2",
	} {
		for _, format := range []wire.Format{wire.Format11, wire.Format12} {
			for _, inPieces := range []bool{false, true} {
				t.Run(fmt.Sprint(statements, format, inPieces), func(t *testing.T) {
					s, _ := serverUpgradingWith(t, txntest.Options{InPieces: inPieces}, format, format)
					c := s.connect("tidewater", "tidewater")
					c.must(truncatedTables, createSlot, statements)
					c.gives(fmt.Sprintf(rowsAndTruncations, "p,inserts"), "| "+sent+" |")
				})
			}
		}
	}
}

const adopt = "ALTER PUBLICATION p ADD TABLE aside"

func TestLargeCommitOfAnotherPublicationIsNotRead(t *testing.T) {
	db := txntest.New(txntest.Options{InPieces: true})
	c := server{t, serveWith(t, session.NewEngine(), db)}.connect("tidewater", "tidewater")
	c.must(truncatedTables, createSlot, "TRUNCATE t; INSERT INTO t VALUES (1)")
	if c.gives(fmt.Sprintf(rowsAndTruncations, "inserts"), "| ∅ |"); db.PiecesRead() > 0 {
		t.Errorf("its pieces were read %d times", db.PiecesRead())
	}
	c.must("INSERT INTO t VALUES (2); INSERT INTO root VALUES (3); DELETE FROM root")
	c.gives(fmt.Sprintf(rowsAndTruncations, "inserts"), "| 3 |")
	c.must("INSERT INTO root VALUES (4); DELETE FROM root; ALTER PUBLICATION inserts DROP TABLE root")
	c.gives(fmt.Sprintf(rowsAndTruncations, "inserts"), "| 3 4 |")
}

// Such are the large commits that 0.3.0 has left in logs, and all before format 11.
func TestCommitWithoutAJournalSendsRowsBeforeTheirTruncate(t *testing.T) {
	for _, way := range []struct{ statements, publications, sent string }{
		{"INSERT INTO t VALUES (1); TRUNCATE t; INSERT INTO t VALUES (2); TRUNCATE t; INSERT INTO t VALUES (3)", "p", "1 T0 2 T0 3"},
		{"INSERT INTO t VALUES (1); ALTER TABLE t ALTER k TYPE numeric; TRUNCATE t", "p", "1 T0"},
		{"INSERT INTO root VALUES (1); TRUNCATE root; INSERT INTO root VALUES (1); TRUNCATE root", "p", "1 T0 1 T0"},
		{"INSERT INTO child VALUES (9); TRUNCATE u CASCADE", "p,inserts", "9 T1"},
		// Nothing tells whether these rows came before the table's TRUNCATE.
		{"TRUNCATE root; INSERT INTO root VALUES (1); TRUNCATE leaf", "p", "T0"},
		{"TRUNCATE root; INSERT INTO root VALUES (1); DROP TABLE leaf", "p", "T0"},
		{"TRUNCATE root; INSERT INTO root VALUES (1); TRUNCATE leaf", "inserts", "1"},
	} {
		t.Run(way.statements+way.publications, func(t *testing.T) {
			s, finalize := serverUpgradingWith(t, txntest.Options{InPieces: true}, wire.Format10, wire.Format12)
			c := s.connect("tidewater", "tidewater")
			c.must(truncatedTables, createSlot, way.statements)
			finalize()
			c.gives(fmt.Sprintf(rowsAndTruncations, way.publications), "| "+way.sent+" |")
		})
	}
}

func TestNoCommitAfterAnUpgradeSendsOnlyItsNetChanges(t *testing.T) {
	const outbox = "INSERT INTO t VALUES (1); DELETE FROM t WHERE k = 1"
	for _, way := range []struct {
		statements, sent string
		inPieces, isNet  bool
	}{
		{statements: "INSERT INTO orders DEFAULT VALUES; " + outbox, sent: "1 1"},
		{statements: outbox, sent: "1 1"},
		{statements: "INSERT INTO t VALUES (3), (1), (2)", sent: "3 1 2", inPieces: true},
		{statements: "INSERT INTO t VALUES (3), (1), (2)", sent: "3 1 2", isNet: true},
	} {
		for _, from := range []wire.Format{wire.Format9, wire.Format10, wire.Format11} {
			t.Run(fmt.Sprint(way, from), func(t *testing.T) {
				s, finalize := serverUpgradingWith(t, txntest.Options{InPieces: way.inPieces}, from, wire.Format12)
				c := s.connect("tidewater", "tidewater")
				c.must("CREATE TABLE orders (); CREATE TABLE t (k int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t", createSlot, "BEGIN; TABLE orders")
				finalize()
				if c.must(way.statements); from < wire.Format11 && !way.isNet {
					c.gives("COMMIT", "ERROR 40001")
					c.must("BEGIN", way.statements)
				}
				c.must("COMMIT")
				c.gives(fmt.Sprintf(rowsAndTruncations, "p"), "| "+way.sent+" |")
			})
		}
	}
}
