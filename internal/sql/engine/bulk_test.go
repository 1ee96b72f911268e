package engine

import (
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

func TestDroppedColumnLeavesRowsAndOldChangesAlone(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (a text, id int PRIMARY KEY, b int); INSERT INTO t VALUES ('x', 1, 1)")
	for _, sql := range []string{"ALTER TABLE t DROP a", "UPDATE t SET b = b + 1 WHERE id = 1", "ALTER TABLE t DROP b, ADD b text", "INSERT INTO t VALUES (2, 'y')"} {
		db.must(sql)
	}
	db.expect("SELECT op, new_row FROM tidewater.changes(0, 100)", `insert|{"a": "x", "b": 1, "id": 1}
update|{"b": 2, "id": 1}
insert|{"b": "y", "id": 2}`)
}

// loseEntries empties t's first index.
func (db *database) loseEntries() {
	db.must("SELECT 1")
	tx := db.begin(txn.Serializable)
	span := keys.Span{Table: db.engine.Latest().Catalog.Table(public, "t").Indexes[0].ID}
	err := tx.Scan(span, txn.ScanOptions{}, func(key keys.Key, _ []byte) (bool, error) { return true, tx.Write(keys.Delete, key, nil) })
	if err != nil || tx.Commit() != nil {
		db.t.Fatal("the entries could not be deleted", err)
	}
}

func TestReindexComputesTheEntriesAgain(t *testing.T) {
	const count = "SELECT count(*) FROM t WHERE v IN (1, 2, 3)"
	db := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, v int UNIQUE); CREATE INDEX ON t ((-v)); INSERT INTO t SELECT i, i FROM generate_series(1, 300) i")
	db.loseEntries()
	db.expect(count, "0")
	db.must("REINDEX INDEX t_v_key")
	db.expect(count, "3")

	db.loseEntries()
	db.must("INSERT INTO t VALUES (0, 1)")
	if _, err := db.online("REINDEX TABLE t", func(int) {}); codeOf(err) != pgerr.UniqueViolation {
		t.Errorf("a duplicate gave %v", err)
	}
	db.expect("SELECT count(*) FROM tidewater.builds()", "0")
	db.must("DELETE FROM t WHERE id = 0")
	if err := db.during("REINDEX TABLE t", 2, func() { db.must("UPDATE t SET v = 0 WHERE id = 3") }); err != nil {
		t.Error(err)
	}
	db.expect(count, "2")
	db.expect("SELECT count(*) FROM pg_index", "3")
}
