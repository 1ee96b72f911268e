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

func TestExecuteThatDoesNotCompileShowsNoValueByWhatWasPlanted(t *testing.T) {
	for query, planted := range map[string]string{
		"SELECT lower(%L::text)":           "CREATE TYPE mine.text AS ENUM ('x')",
		"SELECT v FROM known WHERE v = %L": "CREATE TABLE mine.known (v int)",
		"SELECT * FROM known WHERE v = %L": "CREATE VIEW mine.known AS SELECT 1 AS v",
		"SELECT clean(%L, 1)":              "CREATE FUNCTION mine.clean(int, int) RETURNS int RETURN 1",
	} {
		s := serverWithOldRegexps(t, `CREATE ROLE low LOGIN; CREATE SCHEMA mine AUTHORIZATION low;
			CREATE TABLE known (v text); GRANT SELECT ON known TO low; CREATE FUNCTION clean(x varchar, n numeric) RETURNS varchar RETURN x;
			CREATE FUNCTION norm(x varchar) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
				EXECUTE format('`+query+`', x); EXECUTE format('SELECT %L::int', x); EXCEPTION WHEN invalid_text_representation THEN RETURN 0; END$$;
			CREATE TABLE t (secret varchar, n int GENERATED ALWAYS AS (norm(secret)) STORED); INSERT INTO t VALUES ('pin'); GRANT SELECT ON t TO low`)
		low := s.connect("low", "tidewater")
		low.gives("SELECT n FROM t", "| 0 |")
		low.must(planted, "SET search_path = mine, pg_catalog, public")
		low.gives("SELECT n FROM t", "ERROR 42501")
	}
}
