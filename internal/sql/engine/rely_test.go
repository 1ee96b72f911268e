package engine

import (
	"strconv"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

const relyingSchema = `
	CREATE TABLE log (id int); CREATE TABLE other (id int PRIMARY KEY, v int); CREATE TABLE typed (v int); CREATE ROLE ann;
	CREATE FUNCTION valid(int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
	CREATE FUNCTION start() RETURNS int LANGUAGE sql AS 'SELECT 1';
	CREATE TABLE t (id int PRIMARY KEY, v int DEFAULT start() CHECK (valid(v)));
	CREATE FUNCTION inner_one(bigint) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t';
	CREATE FUNCTION outer_one() RETURNS bigint LANGUAGE sql AS 'SELECT inner_one(1)';
	CREATE FUNCTION declares() RETURNS int LANGUAGE plpgsql AS 'DECLARE x typed.v%TYPE; BEGIN RETURN x; END';
	CREATE FUNCTION tries() RETURNS text LANGUAGE plpgsql AS 'BEGIN PERFORM FROM missing; RETURN NULL; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END';
	CREATE FUNCTION tries_call() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN absent(); EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END'`

// A transaction runs a statement, which may fail, and writes. It must be aborted by a schema change
// that might have changed that statement's answer, and by no other.
func TestSchemaChangesAbortOnlyWhatReliesOnThem(t *testing.T) {
	const insert, unrelated = "INSERT INTO t (id) VALUES (1)", "CREATE TABLE unrelated (id int)"
	function := func(signature string) string {
		return "CREATE OR REPLACE FUNCTION " + signature + " IMMUTABLE LANGUAGE sql AS 'SELECT NULL'"
	}
	for _, c := range []struct {
		statement, change string
		aborts            bool
	}{
		{insert, unrelated, false},
		{insert, "CREATE INDEX ON other (v); ALTER TABLE other ADD w int; GRANT SELECT ON other TO ann; TRUNCATE other", false},
		{insert, "DROP TABLE other; DROP FUNCTION outer_one", false},
		{insert, "CREATE TABLE IF NOT EXISTS t (id int)", false},
		{"SELECT outer_one(), now(), current_user", unrelated + ";" + function("start() RETURNS int"), false},
		{"SELECT tries(), tries_call(), declares()", unrelated, false},

		{insert, "CREATE INDEX ON t (v)", true},
		{insert, "ALTER TABLE t ADD CHECK (id > 5)", true},
		{insert, "ALTER TABLE t RENAME TO u", true},
		{insert, "GRANT SELECT ON t TO ann", true},
		{insert, "TRUNCATE t", true},
		{insert, "DROP TABLE t", true},
		{insert, function("valid(int) RETURNS boolean"), true},
		{insert, function("start() RETURNS int"), true},
		{insert, "ALTER ROLE ann LOGIN", true},
		{insert, "REVOKE USAGE ON SCHEMA public FROM PUBLIC", true},
		{"SELECT outer_one()", "TRUNCATE t", true},
		{"SELECT outer_one()", function("inner_one(int) RETURNS bigint"), true},
		{"SELECT length('a'::varchar)", function("length(varchar) RETURNS int"), true},
		{"SELECT declares()", "ALTER TABLE typed ALTER v TYPE text", true},
		{"SELECT tries()", "CREATE TABLE missing (id int)", true},
		{"SELECT tries()", "CREATE INDEX missing ON other (v)", true},
		{"SELECT tries_call()", function("absent() RETURNS text"), true},
		{"DO 'BEGIN PERFORM FROM other; END'", "DROP TABLE other", true},
		{"VACUUM other", "DROP TABLE other", true},
		{"SELECT FROM unrelated", unrelated, true},
		{"SELECT count(*) FROM pg_tables", unrelated, true},
		{"SELECT to_regclass('unrelated')", unrelated, true},
		{"DROP TABLE IF EXISTS unrelated", unrelated, true},
		{"CREATE TABLE mine (id int)", unrelated, true},
	} {
		db := newDatabase(t, relyingSchema)
		tx := db.begin(txn.RepeatableRead)
		_, _ = db.runIn(tx, c.statement)
		if _, err := db.runIn(tx, "INSERT INTO log VALUES (1)"); err != nil {
			t.Fatal(err)
		}
		db.must(c.change)
		if err := tx.Commit(); (codeOf(err) == pgerr.SerializationFailure) != c.aborts || err != nil && !c.aborts {
			t.Errorf("%s, and meanwhile %s: the commit gave %v", c.statement, c.change, err)
		}
	}
}

func TestNamesakeAbortsOnlyThoseWhoseNamesMayLeadToIt(t *testing.T) {
	const (
		schema = `
			CREATE TABLE log (id int); CREATE TYPE mood AS ENUM ('a'); CREATE ROLE ann; CREATE ROLE bob SUPERUSER;
			CREATE TABLE t (id int); CREATE TABLE whole (id int) PARTITION BY LIST (id); CREATE TABLE piece PARTITION OF whole FOR VALUES IN (1);
			CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
			CREATE SCHEMA ann; CREATE TABLE ann.t (id int); CREATE SCHEMA early; CREATE SCHEMA late;
			CREATE FUNCTION walks() RETURNS bigint SET search_path = missing, early, public, late LANGUAGE plpgsql AS 'BEGIN PERFORM NULL::mood; RETURN count(*) + f() FROM t; END';
			CREATE SCHEMA other; CREATE TABLE other.t (id int); CREATE TABLE other.piece (id int)`
		uses, qualified, walks = "INSERT INTO t SELECT f() WHERE NULL::mood IS NULL", "INSERT INTO public.t VALUES (public.f())", "INSERT INTO public.log VALUES (walks())"
	)
	function := func(in string) string {
		return "CREATE OR REPLACE FUNCTION " + in + ".f() RETURNS int LANGUAGE sql AS 'SELECT 2'"
	}
	elsewhere := "TRUNCATE other.t, other.piece, ann.t; ALTER TABLE ann.t ADD n int; DROP TABLE other.t; CREATE TYPE other.mood AS ENUM (); " + function("other")
	const user, home = "bob", "CREATE SCHEMA bob"
	for _, c := range []struct {
		statement, change string
		aborts            bool
	}{
		{uses, elsewhere, false},
		{uses, home, false},
		{qualified, elsewhere + "; DROP SCHEMA ann CASCADE;" + home + "; CREATE TABLE bob.t (id int)", false},
		{walks, elsewhere + "; DROP SCHEMA ann CASCADE; CREATE TABLE late.t (id int)", false},
		{"INSERT INTO whole VALUES (1)", elsewhere, false},

		{"INSERT INTO whole VALUES (1)", "TRUNCATE piece", true},
		{"INSERT INTO other.t VALUES (1)", "ALTER SCHEMA other RENAME TO another", true},
		{qualified, "TRUNCATE t", true},
		{qualified, "ALTER TABLE t SET SCHEMA early", true},
		{qualified, function("public"), true},
		{uses, "ALTER TYPE mood ADD VALUE 'b'", true},
		{uses, home + "; CREATE TABLE bob.t (id int)", true},
		{uses, home + ";" + function(user), true},
		{uses, home + "; CREATE TYPE bob.mood AS ENUM ()", true},
		{uses, "ALTER SCHEMA other RENAME TO " + user, true},
		{uses, "ALTER SCHEMA ann RENAME TO " + user, true},
		{walks, "CREATE TABLE early.t (id int)", true},
		{walks, "CREATE TYPE early.mood AS ENUM ()", true},
		{walks, "ALTER SCHEMA other RENAME TO missing", true},
		{walks, function("late"), true},
	} {
		db := newDatabase(t, schema)
		tx, x := db.begin(txn.RepeatableRead), db.engine.NewExecutor()
		fail.If(x.Begin(tx, as{user: user}))
		for _, sql := range []string{c.statement, "INSERT INTO log VALUES (1)"} {
			fail.Must(x.Run(fail.Must(x.Plan(db.query(sql))), nil, nil))
		}
		db.must(c.change)
		if err := tx.Commit(); (codeOf(err) == pgerr.SerializationFailure) != c.aborts || err != nil && !c.aborts {
			t.Errorf("%s, and meanwhile %s: the commit gave %v", c.statement, c.change, err)
		}
	}
}

func TestWriterDoesNotMeetANewNamesakeInAnotherRolesSchema(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int); CREATE ROLE ann; CREATE SCHEMA ann; CREATE ROLE bob SUPERUSER")
	tx, x := db.begin(txn.RepeatableRead), db.engine.NewExecutor()
	fail.If(x.Begin(tx, as{user: "bob"}))
	fail.Must(x.Run(fail.Must(x.Plan(db.query("INSERT INTO t VALUES (1)"))), nil, nil))
	db.must("CREATE TABLE ann.t (id int)")
	knownbug.Always(t, "namesake-in-a-roles-schema-aborts-writers", tx.Commit())
}

// A cluster without a password admits such a user, and no schema of its name is a home.
func TestWriterWhoseUserIsNoRoleHearsOfItsOwnSchema(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int)")
	tx, x := db.begin(txn.RepeatableRead), db.engine.NewExecutor()
	fail.If(x.Begin(tx, as{user: "guest"}))
	fail.Must(x.Run(fail.Must(x.Plan(db.query("INSERT INTO t VALUES (1)"))), nil, nil))
	db.must("CREATE SCHEMA guest; CREATE TABLE guest.t (id int)")
	if err := tx.Commit(); codeOf(err) != pgerr.SerializationFailure {
		t.Errorf("the commit gave %v", err)
	}
}

// A node of the release before writes no other definition, and relies on no other.
func TestNameSpansAllSchemasUntilTheUpgradeIsFinalized(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int); CREATE SCHEMA other; CREATE TABLE other.t (id int)")
	db.tamper(func(c *catalog.Catalog) { c.Format = wire.Format9 })
	for _, table := range []string{"t", "public.t"} {
		tx := db.begin(txn.RepeatableRead)
		if _, err := db.runIn(tx, "INSERT INTO "+table+" VALUES (1)"); err != nil {
			t.Fatal(err)
		}
		db.must("TRUNCATE other.t")
		if err := tx.Commit(); codeOf(err) != pgerr.SerializationFailure {
			t.Errorf("the commit of a writer of %s gave %v", table, err)
		}
	}
}

// The first table and the second one's key once had the same definition.
func TestNamesDoNotShareTheirConflicts(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE check_turns (k int PRIMARY KEY, n bigint); INSERT INTO check_turns VALUES (1, 0)")
	tx := db.begin(txn.Serializable)
	if _, err := db.runIn(tx, "SELECT n FROM check_turns FOR UPDATE SKIP LOCKED; UPDATE check_turns SET n = 1"); err != nil {
		t.Fatal(err)
	}
	db.must("CREATE TABLE checked_myivln5j_55 (k int PRIMARY KEY)")
	if err := tx.Commit(); err != nil {
		t.Errorf("another table's creation made the commit fail: %v", err)
	}

	names := map[keys.Definition]string{}
	for i := range 300_000 {
		name := "t" + strconv.Itoa(i)
		d := catalog.RelationName(name).Anywhere(catalog.DefaultDatabaseOID)
		if other, shared := names[d]; shared {
			t.Fatalf("%s and %s share a definition", other, name)
		}
		names[d] = name
	}
}

// Names come and go without bound, so none may leave a row behind.
func TestDefinitionsTakeNoRoom(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int); DROP TABLE t")
	key := catalog.RelationName("t").Anywhere(catalog.DefaultDatabaseOID).Key()
	if value, err := db.begin(txn.Serializable).Get(key, txn.Plain); value != nil || err != nil {
		t.Errorf("the definition of a dropped table has the value %q, with error %v", value, err)
	}
}

func TestPlanOutlivesUnrelatedSchemaChanges(t *testing.T) {
	db := newDatabase(t, relyingSchema)
	db.must("SELECT") // which shows the engine the latest schema
	for _, c := range []struct {
		query, change string
		kept          bool
	}{
		{"SELECT outer_one()", "ALTER TABLE other ADD w int", true},
		{"SELECT outer_one()", "ALTER TABLE t ADD w int", false},
		{"SELECT outer_one()", "CREATE ROLE bob", false},
		{"SELECT * FROM pg_tables", "DROP TABLE other", false},
	} {
		q := db.query(c.query)
		before, _ := db.engine.Latest().Plan(q)
		db.must(c.change)
		db.must("SELECT")
		if after, err := db.engine.Latest().Plan(q); err != nil || (after == before) != c.kept {
			t.Errorf("after %s, the plan of %s was kept: %v, with error %v", c.change, c.query, after == before, err)
		}
	}
}

// staleVersion is the Tx of a rerun, which has an old version from its gateway and all else new.
type staleVersion struct {
	txn.Tx
	version []byte
}

func (s staleVersion) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	if key.Table() == keys.SchemaTable {
		return s.version, nil
	}
	return s.Tx.Get(key, mode)
}

func TestNewerCatalogIsNotKeptUnderAnOlderVersion(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int)")
	old := db.begin(txn.Serializable)
	stored, err := catalog.Read(old)
	if err != nil {
		t.Fatal(err)
	}
	db.must("CREATE TABLE newer (id int)")
	db.engine = New()
	if _, err := db.runIn(staleVersion{db.begin(txn.Serializable), []byte(stored.Version)}, "SELECT FROM t"); err != nil {
		t.Fatal(err)
	}
	if _, err := db.runIn(old, "SELECT FROM newer"); codeOf(err) != "42P01" {
		t.Errorf("an old snapshot's query of a newer table gave %v", err)
	}
}
