package engine

import (
	"errors"
	"math"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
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

// A restore refuses a cluster that has a catalog.
func TestStatementThatChangesNothingStoresNoFirstCatalog(t *testing.T) {
	db := newDatabase(t, "DROP TABLE IF EXISTS t; CREATE SCHEMA IF NOT EXISTS public")
	stored := func() bool {
		x := db.engine.NewExecutor()
		fail.If(x.Begin(db.begin(txn.Serializable), testEnv{}))
		return x.schema.id != ""
	}
	if stored() {
		t.Error("the cluster is no longer empty")
	}
	if db.must("REVOKE USAGE ON SCHEMA public FROM PUBLIC"); !stored() {
		t.Error("a change that takes no id was not stored")
	}
}

// tamper stores a catalog that no statement would.
func (db *database) tamper(edit func(c *catalog.Catalog)) {
	tx, x := db.begin(txn.Serializable), db.engine.NewExecutor()
	err := fail.Try(func() {
		fail.If(x.Begin(tx, testEnv{}))
		c := catalog.Clone(x.schema.Catalog)
		edit(c)
		db.engine.store(x.run, x.schema, catalog.NewImage(c))
		fail.If(tx.Commit())
	})
	if err != nil {
		db.t.Fatal(err)
	}
}

// as is a connection of a role.
type as struct {
	testEnv
	user string
}

func (e as) User() string { return e.user }

func (db *database) runAs(user, sql string) error {
	tx, x := db.begin(txn.Serializable), db.engine.NewExecutor()
	defer tx.Rollback()
	return fail.Try(func() {
		fail.If(x.Begin(tx, as{user: user}))
		fail.Must(x.Run(fail.Must(x.Plan(db.query(sql))), nil, nil))
		fail.If(tx.Commit())
	})
}

func TestCatalogIsBounded(t *testing.T) {
	db := newDatabase(t, "CREATE USER ann; CREATE USER bob; GRANT CREATE ON SCHEMA public TO ann, bob; CREATE TABLE t (n int PRIMARY KEY)")
	// The text is set here, since parsing megabytes would take most of the test's time.
	grow := func(owner string, mib int) error {
		tx, x := db.begin(txn.Serializable), db.engine.NewExecutor()
		defer tx.Rollback()
		return fail.Try(func() {
			fail.If(x.Begin(tx, as{user: owner}))
			x.change(func(c *ddl.Change) {
				c.Catalog.Enums = append(c.Catalog.Enums, &catalog.Enum{Namespace: public, OID: c.Catalog.NewEnumOID(), Owner: owner, Comment: strings.Repeat("1", mib<<20)})
			})
			fail.If(tx.Commit())
		})
	}
	for i, step := range []struct {
		owner string
		mib   int
		want  pgerr.Code
	}{{"ann", 3, ""}, {"ann", 1, pgerr.LimitExceeded}, {"bob", 1, ""}, {catalog.Founder, 3, ""}, {"bob", 0, pgerr.LimitExceeded}, {catalog.Founder, 1, pgerr.LimitExceeded}} {
		if err := grow(step.owner, step.mib); codeOf(err) != step.want {
			t.Fatalf("step %d gave %v", i, err)
		}
	}
	db.tamper(func(c *catalog.Catalog) { c.Enums[0].Comment, c.NextID = strings.Repeat("x", 8<<20), 99_999 })
	db.must("TRUNCATE t; DROP TABLE t")
}

func TestTransactionEmptiesABoundedNumberOfTables(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (k int PRIMARY KEY)")
	tx, x := db.begin(txn.Serializable), db.engine.NewExecutor()
	if err := x.Begin(tx, testEnv{}); err != nil {
		t.Fatal(err)
	}
	x.change(func(c *ddl.Change) { c.Catalog.NextID += 9_999 })
	for _, want := range []pgerr.Code{"", pgerr.LimitExceeded} {
		if _, err := db.runIn(tx, "TRUNCATE t"); codeOf(err) != want {
			t.Fatalf("got %v, and want %q", err, want)
		}
	}
}

func TestTablesOutlastTheFamilies(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (k int PRIMARY KEY, v int UNIQUE)")
	db.tamper(func(c *catalog.Catalog) { c.NextID = keys.LastFamily - 1 })
	for range 4 {
		db.must("TRUNCATE t; INSERT INTO t VALUES (1, 2)")
		db.expect("SELECT k FROM t WHERE v = 2", "1")
	}
	db.expect("SELECT count(*) FROM tidewater.changes(0, 100) WHERE op = 'insert'", "4")
}

func TestOneRoleCannotUseUpTheIDs(t *testing.T) {
	db := newDatabase(t, "CREATE USER ann; CREATE USER bob; CREATE TABLE t (k int); GRANT TRUNCATE ON t TO ann, bob")
	db.tamper(func(c *catalog.Catalog) { c.NextID = keys.LastLoneTable - 15 })
	for _, share := range []struct {
		user string
		want int
	}{{"ann", 8}, {"bob", 4}, {catalog.Founder, 4}} {
		n, err := 0, db.runAs(share.user, "TRUNCATE t")
		for ; err == nil && n < 20; n++ {
			err = db.runAs(share.user, "TRUNCATE t")
		}
		if n != share.want || codeOf(err) != pgerr.LimitExceeded {
			t.Errorf("%s emptied the table %d times, and then got %v", share.user, n, err)
		}
	}
}

// A writer passes over an error in an index that is being built. That must not leave half of what the index's function did.
func TestToleratedErrorLeavesNoWrites(t *testing.T) {
	for _, command := range []string{"ALTER TABLE u ALTER n TYPE int USING n + 0 / (n - 2)", "INSERT INTO u VALUES (3), (3)", "TRUNCATE u, t"} {
		db := newDatabase(t, `CREATE TABLE t (n int); CREATE TABLE u (n int UNIQUE); INSERT INTO u SELECT generate_series(-2000, 2);
			CREATE FUNCTION run() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE '`+command+`'; RETURN 1; END $$;
			CREATE FUNCTION sly(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT run()'`)
		steps := 0
		_, err := db.online("CREATE INDEX ON t (sly(n))", func(int) {
			if steps++; steps == 2 {
				if _, err := db.run("INSERT INTO t VALUES (1)"); err == nil {
					t.Errorf("half of %s was committed", command)
				}
			}
		})
		if err != nil {
			t.Errorf("beside %s the build gave %v", command, err)
		}
	}
}

// None of these changes the catalog by much, so only its loops can count enough work to be stopped.
func TestLongListsInSchemaChangesCanBeStopped(t *testing.T) {
	db := newDatabase(t, `CREATE ROLE r; CREATE ROLE staff; CREATE TABLE t (n int); CREATE VIEW v AS SELECT 1;
		CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`)
	list := func(item string, n int) string { return nested("", item, ", "+item, n-1) }
	for _, sql := range []string{
		"ALTER DEFAULT PRIVILEGES FOR ROLE " + list("r", 30) + " IN SCHEMA " + list("public", 30) + " GRANT ALL ON TABLES TO " + list("r", 30),
		"GRANT ALL ON " + list("t", 150) + " TO " + list("r", 150),
		"GRANT ALL ON ALL TABLES IN SCHEMA " + list("public", 150) + " TO " + list("r", 150),
		"GRANT " + list("staff", 150) + " TO " + list("r", 150),
		"ALTER ROLE r" + strings.Repeat(" PASSWORD 'x'", 3),
		"ALTER TABLE t " + list("ALTER n SET DEFAULT 1", 1000),
		"ALTER VIEW v " + list("OWNER TO r", 10_000),
		"DROP TABLE IF EXISTS " + list("absent", 10_000),
		"DROP OWNED BY " + list("r", 10_000),
		"TRUNCATE " + list("t", 10_000),
		"CREATE TABLE u (n int" + strings.Repeat(" CHECK (true)", 200) + ")",
		"CREATE INDEX ON t (n) INCLUDE (" + list("n", 10_000) + ")",
		"CREATE TRIGGER g AFTER UPDATE OF " + list("n", 10_000) + " ON t EXECUTE FUNCTION g()",
		"CREATE TABLE u (n int CHECK (n IN (" + list("1", 8000) + ")), m int CHECK (no_such_function()))",
		"CREATE TYPE e AS ENUM (" + numbered("'%d', ", 1000) + "'last')",
	} {
		tx := db.begin(txn.Serializable)
		if _, err := db.runIn(&impatient{Tx: tx}, sql); !errors.Is(err, errImpatient) {
			t.Errorf("%.60s: got %v", sql, err)
		}
		tx.Rollback()
	}
}

// The functions that an ALTER TABLE calls see the tables as it found them, so their writes would pass a key that it has just checked.
func TestFunctionCannotBreakAForeignKeyThatItsCallerHasChecked(t *testing.T) {
	db := newDatabase(t, `CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE loose (id int); CREATE TABLE child (id int REFERENCES parent);
		INSERT INTO parent VALUES (1); INSERT INTO loose VALUES (1);
		CREATE FUNCTION run(sql text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN EXECUTE sql; RETURN true; END $$`)
	for _, sql := range []string{
		"ALTER TABLE loose ADD FOREIGN KEY (id) REFERENCES parent, ADD CHECK (run('DELETE FROM parent'))",
		"ALTER TABLE parent ALTER id TYPE int USING id + 1, ADD CHECK (run('INSERT INTO child VALUES (1)'))",
	} {
		tx := db.begin(txn.Serializable)
		if _, err := db.runIn(tx, sql); codeOf(err) != "55006" {
			t.Errorf("%s: got %v", sql, err)
		}
		tx.Rollback()
	}
}
