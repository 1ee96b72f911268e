package engine

import (
	"bytes"
	"log/slog"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// noOwners serves a migration that has nothing to audit.
type noOwners struct{ Owners }

func (noOwners) Release() {}

func TestBuildThatSpansAChangeOfMeaningStartsAgain(t *testing.T) {
	for step := 2; step <= 3; step++ {
		db := newDatabase(t, `CREATE FUNCTION tail(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n % 1000';
			CREATE TABLE t (n int); INSERT INTO t SELECT 100 + i FROM generate_series(1, 30) i`)
		err := db.during("CREATE INDEX ON t (tail(n))", step, func() {
			tx := db.begin(txn.Serializable)
			encoded := bytes.ReplaceAll(catalog.Encode(fail.Must(fail.Must(catalog.Read(tx)).Decode())), []byte("% 1000"), []byte("% 100"))
			fail.If(catalog.Write(tx, keys.Update, "changed", fail.Must(catalog.Decode[catalog.Catalog](encoded)), nil))
			fail.If(tx.Commit())
			fail.If(db.engine.MigrateNow(t.Context(), db.Database, noOwners{}, wire.Spoken.Newest+1, slog.Default()))
		})
		if err != nil {
			t.Fatal(err)
		}
		db.expect("SELECT n FROM t WHERE tail(n) = 7", "107")
	}
}
