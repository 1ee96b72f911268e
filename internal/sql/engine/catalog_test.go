package engine

import (
	"math"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"tidewater/internal/governor"
	"tidewater/internal/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

func TestNewPrimaryKeyUndoesNoOtherChange(t *testing.T) {
	for _, change := range []string{
		"ALTER TABLE parent DROP unused", "ALTER SEQUENCE child_n_seq RENAME TO numbers", "ALTER FUNCTION one RENAME TO uno",
	} {
		db := newDatabase(t, `CREATE TABLE parent (unused int, id int PRIMARY KEY, other int); INSERT INTO parent VALUES (0, 1, 77);
			CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1';
			CREATE TABLE child (id int, parent int DEFAULT one() REFERENCES parent, n int DEFAULT 0);
			CREATE SEQUENCE child_n_seq; INSERT INTO child (id) VALUES (1); ALTER TABLE child ALTER n SET DEFAULT nextval('child_n_seq')`)
		steps := 0
		_, err := db.online("ALTER TABLE child ADD PRIMARY KEY (id)", func(int) {
			if steps++; steps == 2 {
				db.must(change)
			}
		})
		if err != nil {
			t.Fatalf("beside %s: %v", change, err)
		}
		db.must("EXPLAIN INSERT INTO child (id) VALUES (2); INSERT INTO child (id, n) VALUES (2, 0)")
		db.expect("SELECT count(*) FROM pg_constraint WHERE conname = 'child_pkey'", "1")
	}
}

func TestFullHeapIsNoDependency(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE zone (k int); CREATE TABLE taps (zone int CHECK (zone IN (0"+strings.Repeat(", 1", 9000)+")))")
	runtime.GC()
	before := debug.SetMemoryLimit(1 << 10)
	governor.LimitHeap()
	debug.SetMemoryLimit(before)
	_, err := db.run("DROP TABLE zone CASCADE")
	debug.SetMemoryLimit(math.MaxInt64 - 1)
	governor.LimitHeap()
	debug.SetMemoryLimit(before)

	if err != nil && codeOf(err) != pgerr.Overloaded {
		t.Fatal(err)
	}
	if _, err := db.run("INSERT INTO taps VALUES (2)"); codeOf(err) != "23514" {
		t.Errorf("a row that breaks the constraint gave %v", err)
	}
}

func TestFunctionCannotWriteATableThatIsBeingRewritten(t *testing.T) {
	db := newDatabase(t, `CREATE TABLE t (n int); INSERT INTO t VALUES (1);
		CREATE FUNCTION more() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'INSERT INTO t VALUES (2)'; RETURN 0; END $$`)
	if _, err := db.run("ALTER TABLE t ADD m int DEFAULT more()"); codeOf(err) != "55006" {
		t.Errorf("got %v, and the table has %s rows", err, db.must("SELECT count(*) FROM t"))
	}
}

func TestNoChangeAddsAFlawToTheCatalog(t *testing.T) {
	db := newDatabase(t, `CREATE TYPE mood AS ENUM ('low'); CREATE TABLE parent (id int PRIMARY KEY, m mood);
		CREATE TABLE child (id int REFERENCES parent); CREATE INDEX ON child (id); CREATE VIEW v AS SELECT m FROM parent`)
	for name, damage := range map[string]func(c *catalog.Catalog){
		"ids go back":        func(c *catalog.Catalog) { c.NextID-- },
		"OIDs go back":       func(c *catalog.Catalog) { c.NextOID-- },
		"an id is shared":    func(c *catalog.Catalog) { c.Tables[1].ID = c.Tables[0].ID },
		"an id is not taken": func(c *catalog.Catalog) { c.Tables[1].ID = c.NextID },
		"a name is shared":   func(c *catalog.Catalog) { c.Tables[1].Indexes[0].Name = "v" },
		"a type is gone":     func(c *catalog.Catalog) { c.Enums = nil },
		"a parent is gone":   func(c *catalog.Catalog) { c.Tables = c.Tables[1:] },
		"a key is misplaced": func(c *catalog.Catalog) { c.Tables[1].ForeignKeys[0].ParentColumns[0] = 1 },
		"a column is gone":   func(c *catalog.Catalog) { c.Tables[0].Columns = c.Tables[0].Columns[:1] },
		"a schema is gone":   func(c *catalog.Catalog) { c.Databases[0].Schemas = nil },
	} {
		x := db.engine.NewExecutor()
		err := fail.Try(func() {
			fail.If(x.Begin(db.begin(txn.Serializable), testEnv{}))
			x.change(func(c *ddl.Change) { damage(c.Catalog) })
		})
		if err == nil || !strings.Contains(err.Error(), "would damage the catalog") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFlawedCatalogCanBeRepaired(t *testing.T) {
	db := newDatabase(t, `CREATE TABLE t (n int); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION f()`)
	db.tamper(func(c *catalog.Catalog) { c.Functions = nil })
	db.must("CREATE TABLE other (n int); DROP TRIGGER g ON t; INSERT INTO t VALUES (1)")
}

// tamper stores a catalog that no statement would.
func (db *database) tamper(edit func(c *catalog.Catalog)) {
	tx, x := db.begin(txn.Serializable), db.engine.NewExecutor()
	err := fail.Try(func() {
		fail.If(x.Begin(tx, testEnv{}))
		c := catalog.Clone(x.schema.Catalog)
		edit(c)
		db.engine.store(x.run, x.schema, c)
		fail.If(tx.Commit())
	})
	if err != nil {
		db.t.Fatal(err)
	}
}
