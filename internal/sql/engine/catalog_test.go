package engine

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

func manyTables(count int) string {
	var sql strings.Builder
	for i := range count {
		fmt.Fprintf(&sql, `CREATE TABLE t%d (id bigint PRIMARY KEY, name text NOT NULL UNIQUE, note text, price numeric(10, 2) DEFAULT 0,
			stock int CHECK (stock >= 0), tags jsonb, owner uuid, made timestamptz DEFAULT now(), changed timestamptz, gone boolean);`, i)
	}
	return sql.String()
}

// BenchmarkMigration creates 600 tables in one transaction.
func BenchmarkMigration(b *testing.B) {
	for b.Loop() {
		newDatabase(b, manyTables(600))
	}
}

// Versions share their objects, and changes share a draft. Neither may let a change reach a version that exists.
func TestVersionsOfTheCatalogStayAsTheyWereStored(t *testing.T) {
	db := newDatabase(t, manyTables(3))
	seen := map[*catalog.Catalog]string{}
	for _, change := range []string{
		"CREATE TABLE copy AS SELECT * FROM t0", "ALTER TABLE copy RENAME note TO remark", "ALTER TABLE t0 ALTER stock SET NOT NULL",
		"CREATE ROLE ann", "GRANT SELECT ON t1, t2 TO ann", "GRANT INSERT ON t1 TO ann", "CREATE INDEX ON t2 (made)",
		"ALTER TABLE t1 ADD extra int, ADD extra int", "ALTER TABLE t1 ADD other int", "CREATE TABLE IF NOT EXISTS t1 (id int)",
		"DROP TABLE t0, t1", "REVOKE ALL ON t2 FROM ann", "TRUNCATE t2", "CREATE SCHEMA s", "ALTER TABLE t2 SET SCHEMA s",
	} {
		if _, err := db.run(change); (err != nil) != strings.Contains(change, "extra") {
			t.Fatalf("%s gave %v", change, err)
		}
		reading := db.begin(txn.Serializable)
		here, _ := db.engine.SchemaOf(reading)
		elsewhere, _ := New().SchemaOf(reading)
		seen[here.Catalog] = string(catalog.Encode(elsewhere.Catalog))
		if changed := here.image.Digests.Changed(elsewhere.image.Digests); len(changed) > 0 || strings.Contains(seen[here.Catalog], "extra") {
			t.Errorf("after %s two nodes differ in %d definitions, or a change that failed shows", change, len(changed))
		}
		for c, stored := range seen {
			if got := string(catalog.Encode(c)); got != stored {
				t.Fatalf("after %s a version is\n%s\nand was stored as\n%s", change, got, stored)
			}
		}
	}
}

func TestCatalogIsBounded(t *testing.T) {
	db := newDatabase(t, "CREATE ROLE ann")
	fill := func(owner string) (made int) {
		for ; ; made++ {
			name := fmt.Sprint(owner, made)
			_, err := db.run(fmt.Sprintf("CREATE FUNCTION %s() RETURNS text LANGUAGE sql AS 'SELECT ''%s'''; ALTER FUNCTION %[1]s OWNER TO %[3]s",
				name, strings.Repeat("x", 1<<20), owner))
			if codeOf(err) == pgerr.LimitExceeded {
				return made
			} else if err != nil || made > 100 {
				t.Fatalf("function %d of %s gave %v", made, owner, err)
			}
		}
	}
	if ann, founder := fill("ann"), fill(catalog.Founder); ann != 7 || founder != 8 {
		t.Errorf("a role made %d functions of 1 MiB, and the superuser %d more", ann, founder)
	}
	db.must("DROP FUNCTION ann0; CREATE TABLE t (id int)")
}
