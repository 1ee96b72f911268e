package engine

import (
	"bytes"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

func TestIndexEntryCannotLeadToAnotherTable(t *testing.T) {
	db := newDatabase(t, `CREATE TABLE secret (id int PRIMARY KEY, pin int); INSERT INTO secret VALUES (1, 1234);
		CREATE TABLE own (id int PRIMARY KEY, n int UNIQUE); INSERT INTO own VALUES (2, 7)`)
	tx := db.begin(txn.Serializable)
	defer tx.Rollback()
	x := db.engine.NewExecutor()
	if err := x.Begin(tx, testEnv{}); err != nil {
		t.Fatal(err)
	}
	onlyKey := func(table keys.Table) (found keys.Key) {
		err := tx.Scan(keys.Span{Table: table}, txn.ScanOptions{}, func(key keys.Key, _ []byte) (bool, error) {
			found = bytes.Clone(key)
			return true, nil
		})
		if err != nil || found == nil {
			t.Fatalf("table %d has no key: %v", table, err)
		}
		return found
	}
	entry, row := onlyKey(x.run.Catalog.Table(public, "own").Indexes[0].ID), onlyKey(x.run.Catalog.Table(public, "secret").ID)
	if err := tx.Write(keys.Update, entry, row); err != nil {
		t.Fatal(err)
	}
	for _, sql := range []string{
		"SELECT * FROM own WHERE n = 7",
		"SELECT * FROM own WHERE n > 6",
		"SELECT * FROM own WHERE n IN (7, 8)",
		"SELECT * FROM own WHERE n > 6 FOR UPDATE SKIP LOCKED",
		"INSERT INTO own VALUES (3, 7) ON CONFLICT (n) DO UPDATE SET n = own.n RETURNING *",
	} {
		if rows, err := db.runIn(tx, sql); codeOf(err) != "XX001" {
			t.Errorf("%s: got %q and %v, want XX001", sql, rows, err)
		}
	}
}
