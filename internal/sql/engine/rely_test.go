package engine

import (
	"strconv"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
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
		d := catalog.RelationDefinition(catalog.DefaultDatabaseOID, name)
		if other, shared := names[d]; shared {
			t.Fatalf("%s and %s share a definition", other, name)
		}
		names[d] = name
	}
}

// Names come and go without bound, so none may leave a row behind.
func TestDefinitionsTakeNoRoom(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int); DROP TABLE t")
	key := catalog.RelationDefinition(catalog.DefaultDatabaseOID, "t").Key()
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
