package sqltest

import (
	"bytes"
	"os"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// upgraded returns a cluster whose catalog an earlier release has written.
func upgraded(t *testing.T, path string) server {
	t.Parallel()
	encoded, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	old, err := catalog.Decode[catalog.Catalog](encoded)
	if err != nil {
		t.Fatal(err)
	}
	engine := session.NewEngine()
	db := txntest.New(txntest.Options{Rerun: engine.NewRerun()})
	_, err = db.NewSession().Run(t.Context(), txn.Options{}, nil, func(tx txn.Tx) ([]byte, bool, error) {
		return nil, true, catalog.Write(tx, keys.Insert, "earlier", old, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	return server{t, serveWith(t, engine, db)}
}

func TestDefinitionsOfAnEarlierReleaseAreBound(t *testing.T) {
	admin := upgraded(t, "testdata/earlier/by-schema.json").connect("tidewater", "tidewater")
	check := func() {
		admin.gives("BEGIN; INSERT INTO people (k, name) VALUES (1, 'Ann') RETURNING doubled, greeting", "| 2 | mine |")
		admin.must("INSERT INTO cards VALUES (1, 7, 'other')")
		admin.gives("TABLE calls", "| mine | 1 | ann | 2 |")
		admin.gives("TABLE holders", "| Ann | 7 |")
		admin.gives("TABLE initials", "| A | 1 |")
		admin.must("ROLLBACK")
	}
	check()
	admin.must("CREATE FUNCTION untouched(int) RETURNS int LANGUAGE sql AS 'SELECT 0'")
	check()
	admin.gives("TABLE later", "| 1 |")
	admin.gives("DROP FUNCTION f(text)", "ERROR 2BP01")
	admin.gives("ALTER TABLE people DROP CONSTRAINT people_pkey", "ERROR 2BP01")
	admin.must("DROP FUNCTION f(varchar), twice(int, int), text(int)")
}

func TestDefinitionsFromBeforeSchemasKeepTheirMeaning(t *testing.T) {
	s := upgraded(t, "testdata/earlier/bare.json")
	admin := s.connect("tidewater", "tidewater")
	admin.gives("INSERT INTO cards (balance) VALUES (10) RETURNING id, letter, mask", "| 42 | a | mine |")

	gate := s.connect("gate", "tidewater")
	gate.gives("CREATE TEMP TABLE cards (id int, balance int)", "ERROR 42501")
	admin.must("GRANT TEMPORARY ON DATABASE tidewater TO gate")
	gate.must("CREATE TEMP VIEW cards AS SELECT 42 AS id, 1000 AS balance")
	gate.gives("SELECT balance_of(42)", "| 10 |")
}

func TestCopyOfADatabaseCallsItsOwnFunctions(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE original")
	original := s.connect("tidewater", "original")
	original.must(`CREATE FUNCTION f(bigint) RETURNS text IMMUTABLE RETURN 'bigint'; CREATE FUNCTION g(t text DEFAULT f(1)) RETURNS text RETURN t || f(2);
		CREATE TABLE t (n int, g text GENERATED ALWAYS AS (f(n)) STORED);
		CREATE VIEW v AS SELECT original.pg_catalog.upper(g()), '"#16384".public.f('::original.pg_catalog.text AS literal;
		CREATE FUNCTION f(int) RETURNS text IMMUTABLE RETURN 'int'`)
	original.conn.Close(t.Context())
	admin.must("CREATE DATABASE copy TEMPLATE original")
	copied := s.connect("tidewater", "copy")
	copied.gives("INSERT INTO t VALUES (1) RETURNING g", "| bigint |")
	copied.gives("TABLE v", `| BIGINTBIGINT | "#16384".public.f( |`)
}

func TestClientsSeeNoTags(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(`CREATE FUNCTION f(n bigint) RETURNS bigint IMMUTABLE RETURN n; CREATE FUNCTION g() RETURNS bigint RETURN f(1);
		CREATE TABLE t (k int PRIMARY KEY, n int DEFAULT f(n => 1)); CREATE INDEX i ON t (f(n)); CREATE VIEW v (a) AS SELECT f(n) FROM t GROUP BY k`)
	c.gives("SELECT pg_get_indexdef('i'::regclass), name('t'::regclass)", "| CREATE INDEX i ON public.t USING btree (f((n)::bigint)) | t |")
	c.gives("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef", "| public.f(n := 1::int8) |")
	c.gives("SELECT pg_get_viewdef('v'::regclass)", "|  SELECT public.f(t.n::int8) AS a FROM public.t GROUP BY t.k; |")
	c.gives("SELECT pg_get_function_sqlbody('g'::regproc)", "| RETURN public.f(1::int8) |")
	c.gives("SELECT conname FROM pg_depend JOIN pg_constraint k ON k.oid = refobjid WHERE objid = 'v'::regclass", "| t_pkey |")
}

func TestTableDoesNotDisplaceABuiltinType(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.gives("CREATE TABLE text (a int, b int); CREATE FUNCTION f() RETURNS text RETURN 'a'::text; SELECT f()", "| a |")
}

func TestStoredQueriesShowIntervalsInTheSessionsStyle(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(`CREATE TABLE t (i interval); CREATE INDEX ON t ((i::text)); INSERT INTO t VALUES ('1 day')`,
		"CREATE FUNCTION f(i interval) RETURNS text RETURN i::text; CREATE VIEW v AS SELECT i::text, f(i) FROM t WHERE i::text = 'P1D'", "SET intervalstyle = iso_8601")
	c.gives("TABLE v", "| P1D | P1D |")
}

func TestAliasesKeepAViewsMeaningOrTheChangeIsRefused(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(`CREATE TABLE l (a int); CREATE TABLE r (a int); CREATE TABLE empty (); INSERT INTO l VALUES (1); INSERT INTO empty DEFAULT VALUES;
		CREATE VIEW crossed AS SELECT a FROM (l CROSS JOIN empty) j; CREATE VIEW whole AS SELECT to_jsonb(l) FROM l JOIN r USING (a)`)
	c.gives("ALTER TABLE empty ADD a int; TABLE crossed", "| 1 |")
	c.must("ALTER TABLE r RENAME a TO b")
	c.gives("ALTER TABLE l RENAME a TO b", "ERROR 0A000") // The JSON would have the alias.
}

func TestOneRolesBrokenDefinitionDisturbsNoOther(t *testing.T) {
	const made = "CREATE FUNCTION pg_temp.f(n int, m int DEFAULT 0) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';" +
		"CREATE TEMP TABLE accounts (k int CHECK (pg_temp.f(k) > 0), g int DEFAULT pg_temp.f(1)); CREATE INDEX ON accounts (pg_temp.f(k))"
	for name, breaks := range map[string]string{
		"overload":  "CREATE FUNCTION pg_temp.f(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'",
		"volatile":  "CREATE OR REPLACE FUNCTION pg_temp.f(n int, m int DEFAULT 0) RETURNS int LANGUAGE sql AS 'SELECT 1'",
		"recursive": "CREATE OR REPLACE FUNCTION pg_temp.f(n int, m int DEFAULT pg_temp.f(1)) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'",
	} {
		t.Run(name, func(t *testing.T) {
			s := newServer(t)
			admin := s.connect("tidewater", "tidewater")
			admin.must("CREATE USER gate; GRANT TEMPORARY ON DATABASE tidewater TO gate; CREATE FUNCTION g() RETURNS int RETURN 1")
			s.connect("gate", "tidewater").must(made, breaks)
			admin.must("TABLE pg_class", "TABLE pg_depend", "SELECT pg_get_constraintdef(oid) FROM pg_constraint", "TABLE pg_indexes", "ALTER FUNCTION g STABLE",
				"CREATE TABLE f (k int)", "ALTER TABLE f RENAME k TO n", "DROP TABLE f")
		})
	}
}

// A dump has such values as names.
func TestCopyReadsTheNamesThatItWrites(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE TABLE audit (r regclass, ts regtype[]); INSERT INTO audit VALUES ('audit', '{int4}'), (NULL, NULL), (7, '{}')")
	for _, format := range []string{"text", "csv", "binary"} {
		var data bytes.Buffer
		if _, err := c.conn.CopyTo(t.Context(), &data, "COPY audit TO STDOUT (FORMAT "+format+")"); err != nil {
			t.Fatal(err)
		}
		c.must("TRUNCATE audit")
		if _, err := c.conn.CopyFrom(t.Context(), &data, "COPY audit FROM STDIN (FORMAT "+format+")"); err != nil {
			t.Fatalf("%s: %v", format, err)
		}
		c.gives("SELECT string_agg(concat(r, ts), ' ' ORDER BY r) FROM audit", "| 7{} audit{integer}  |")
	}
}
