package migrate_test

import (
	"errors"
	"log/slog"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/migrate"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// storing returns a database that has a catalog under that version, or none if it is "".
func storing(t *testing.T, version string) txn.Database {
	db := txntest.New(txntest.Options{})
	if version == "" {
		return db
	}
	_, err := db.NewSession().Run(t.Context(), txn.Options{}, nil, func(tx txn.Tx) ([]byte, bool, error) {
		return nil, true, catalog.Write(tx, keys.Insert, version, catalog.Empty(), nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	return db
}

func TestRowsAreConvertedOnceAndWholeWhenTheFormatRises(t *testing.T) {
	now, next := wire.Spoken.Newest, wire.Spoken.Newest+1
	key, failure := keys.Append(nil, keys.FirstUserTable, nil), errors.New("the step fails")
	migrate.AddRowsStep(t, next, func(tx txn.Tx, _ *catalog.Catalog) error {
		value, err := tx.Get(key, txn.Plain)
		return errors.Join(err, tx.Write(keys.Insert, key, append([]byte("x"), value...)), failure)
	})
	db := storing(t, "some")
	expect := func(when string, to, rowFormat wire.Format, row string) {
		t.Helper()
		sql := session.NewEngine() // Each call is another node's.
		if err := sql.Migrate(t.Context(), db, to, slog.Default()); to == next && !errors.Is(err, failure) || to != next && err != nil {
			t.Fatalf("%s: %v", when, err)
		}
		err := db.Peek(t.Context(), func(tx txn.Tx) error {
			schema, err := engine.New().SchemaOf(tx)
			if value, _ := tx.Get(key, txn.Plain); err == nil && (schema.Catalog.RowFormat != rowFormat || string(value) != row) {
				t.Errorf("%s, the rows have format %d, and the step has written %q", when, schema.Catalog.RowFormat, value)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	expect("before the format rises", now, now, "")
	expect("after a failure", next, now, "")
	failure = nil
	expect("after the format has risen", next, next, "x")
	expect("after another call", next, next, "x")
}

// A backup can be restored only into a cluster without a catalog, and only while nothing else writes that.
func TestMigrationKeepsOutOfARestore(t *testing.T) {
	for _, version := range []string{"", keys.Restoring + "1"} {
		db := storing(t, version)
		err := errors.Join(session.NewEngine().Migrate(t.Context(), db, wire.Spoken.Newest+1, slog.Default()), db.Peek(t.Context(), func(tx txn.Tx) error {
			after, err := tx.Get(keys.SchemaVersion, txn.Plain)
			if string(after) != version {
				t.Errorf("the version %q has become %q", version, after)
			}
			return err
		}))
		if err != nil {
			t.Error(err)
		}
	}
}
