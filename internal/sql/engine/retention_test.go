package engine

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

func TestCompiledFunctionsAreNotKeptWithoutBound(t *testing.T) {
	db := newDatabase(t, "CREATE FUNCTION f(a int) RETURNS int LANGUAGE sql AS 'SELECT coalesce(a"+strings.Repeat(", a", 20_000)+")'")
	db.must("SELECT 1")
	before := liveHeap()
	const paths = 20
	for i := range paths {
		scope := DefaultScope
		scope.SearchPath = fmt.Sprint("p", i)
		if _, err := db.engine.Latest().In(scope, "tidewater").Plan(db.query("SELECT public.f(1)")); err != nil {
			t.Fatal(err)
		}
	}
	// Each compilation takes about 5 MiB.
	if kept := int(liveHeap()) - int(before); kept > paths<<20 {
		t.Errorf("%d MiB are kept for plans that are gone", kept>>20)
	}
	runtime.KeepAlive(db)
}

func TestTreesOfALateFunctionCountTowardsItsSize(t *testing.T) {
	statement := "PERFORM ARRAY[a" + strings.Repeat(",a", 20_000) + "];"
	db := newDatabase(t, "SELECT")
	p, err := db.engine.Latest().Plan(db.query("DO $$BEGIN RETURN; EXECUTE 1; " + statement + "END$$"))
	if err != nil {
		t.Fatal(err)
	}
	if counted := p.unit.Memory(); counted < 2<<20 {
		t.Errorf("a tree of 3 MiB is counted as %d bytes", counted)
	}
}

func TestRowsAreBoundedAsTheyAreDecoded(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (k int"+numbered(", c%d bpchar", 20)+")")
	_, err := db.run("INSERT INTO t SELECT 1" + strings.Repeat(", x", 20) + " FROM (SELECT ''::char(10000000) OFFSET 0) s (x)")
	if codeOf(err) != pgerr.LimitExceeded {
		t.Errorf("a row of 200 MB of spaces gave %v", err)
	}
}

func TestPaddedDefaultsTakeNoMemoryInTheCatalog(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (k int); INSERT INTO t VALUES (1)")
	db.must("ALTER TABLE t ADD last int" + numbered(", ADD c%d char(10000000) DEFAULT 'x'", 5))
	db.must("UPDATE t SET k = 2 WHERE octet_length(c1) = 10000000")
	db.must("SELECT 1 / count(*) FROM t WHERE k = 2")
	for _, column := range db.engine.Latest().Catalog.Tables[0].Columns {
		if padding := types.Padding(column.Missing); padding > types.MaxMissingPadding {
			t.Errorf("every node decodes %d bytes for the column %s", padding, column.Name)
		}
	}
}

func TestKeptStatementsKeepFewVersionsOfTheCatalog(t *testing.T) {
	db := newDatabase(t, "CREATE FUNCTION long() RETURNS int LANGUAGE sql AS 'SELECT 1"+strings.Repeat(" ", 1<<20)+"'")
	var queries []*Query
	var versions []weak.Pointer[catalog.Image]
	busy, plans := db.query("SELECT 1"), map[uint64]bool{}
	for i := range 100 {
		db.must(fmt.Sprintf("CREATE TABLE t%d (k int)", i))
		db.must(fmt.Sprint("TABLE t", i)) // That makes its version the latest.
		s, q := db.engine.Latest(), db.query(fmt.Sprint("TABLE t", i))
		fail.Must(s.Plan(q))
		plans[fail.Must(s.Plan(busy)).Serial] = true
		queries, versions = append(queries, q), append(versions, weak.Make(s.image))
	}
	runtime.GC()
	if kept := slices.DeleteFunc(versions, func(v weak.Pointer[catalog.Image]) bool { return v.Value() == nil }); len(kept) > 40 {
		t.Errorf("%d versions of a catalog of 1 MiB are kept", len(kept))
	}
	if len(plans) != 1 {
		t.Errorf("a statement in constant use was compiled %d times", len(plans))
	}
	for _, q := range queries {
		if _, err := db.engine.Latest().Plan(q); err != nil {
			t.Error(err)
		}
	}
}
