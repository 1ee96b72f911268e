package sqltest

import "testing"

func TestFunctionCannotCatchTheRefusalOfAStrangersRewrite(t *testing.T) {
	for _, use := range []string{
		"CREATE UNIQUE INDEX ON cards (norm(code))",
		"ALTER TABLE cards ADD CHECK (norm(code) <> 'b')",
	} {
		c := tidewater(t)
		c.must("CREATE ROLE shop; CREATE ROLE lib; GRANT CREATE ON SCHEMA public TO shop, lib",
			`SET ROLE lib; CREATE TYPE kind AS ENUM ('a'); CREATE FUNCTION clean(x text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(x)'`,
			`SET ROLE shop; CREATE FUNCTION norm(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
				'BEGIN RETURN public.clean(x); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
			CREATE TABLE cards (k kind, code text); INSERT INTO cards VALUES ('a', 'A')`, use, "SET ROLE lib")
		c.gives("ALTER TYPE kind RENAME VALUE 'a' TO 'z'", "ERROR 42501")
		// Its causer may.
		c.must("DO $$BEGIN ALTER TYPE kind RENAME VALUE 'a' TO 'z'; EXCEPTION WHEN insufficient_privilege THEN NULL; END$$")
		c.gives("RESET ROLE; SELECT k FROM cards WHERE norm(code) = 'a'", "| a |")
	}
}

func TestFunctionOfAStaleColumnCannotCatchARefusal(t *testing.T) {
	c := withOldRegexps(t, `CREATE ROLE shop; CREATE ROLE lib; CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO shop, lib;
		SET ROLE lib; CREATE FUNCTION clean(x text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(x)';
		SET ROLE shop; CREATE FUNCTION norm(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
			'BEGIN RETURN public.clean(x); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
		CREATE TABLE cards (code text, g text GENERATED ALWAYS AS (norm(code)) STORED); INSERT INTO cards VALUES ('A'); GRANT SELECT ON cards TO clerk`)
	c.gives("SET ROLE shop; SELECT g FROM cards", "| a |")
	c.gives("SET ROLE clerk; SELECT g FROM cards", "ERROR 42501")
}
