package sqltest

import "testing"

func TestDomainGoesWhereItsColumnIsCopied(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE DOMAIN amount AS int NOT NULL CHECK (VALUE > 0)", "CREATE TABLE entry (day int, paid amount) PARTITION BY LIST (day)",
		"CREATE TABLE alike (LIKE entry)", "CREATE TABLE bare (day int, paid int)")
	c.gives("INSERT INTO alike VALUES (1, 0)", "ERROR 23514")
	c.gives("ALTER TABLE entry ATTACH PARTITION alike FOR VALUES IN (1)", "ALTER TABLE")
	c.gives("INSERT INTO entry VALUES (1, 0)", "ERROR 23514")
	c.gives("ALTER TABLE entry ATTACH PARTITION bare DEFAULT", "ERROR 42804")
	c.gives("DO $$DECLARE e entry%ROWTYPE; BEGIN e.paid = 0; END$$", "ERROR 23514")
	c.gives("DO $$DECLARE e entry%ROWTYPE; BEGIN SELECT * INTO e FROM entry; e.paid = 1; END$$", "DO")
}

func TestDeclaredCollationsPassThroughCastsAndFunctions(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(`CREATE DOMAIN word AS text COLLATE "en-x-icu"`, `CREATE TABLE pair (bytes text COLLATE "C", english text COLLATE "en-x-icu")`, "INSERT INTO pair VALUES ('a', 'a')",
		"CREATE FUNCTION pairs() RETURNS SETOF pair LANGUAGE sql AS 'SELECT * FROM pair'",
		"CREATE FUNCTION result() RETURNS word LANGUAGE sql AS $$SELECT 'a'$$",
		"CREATE FUNCTION argument(w word) RETURNS bool LANGUAGE sql AS $$SELECT w < 'B'$$",
		"CREATE FUNCTION variable() RETURNS bool LANGUAGE plpgsql AS $$DECLARE w word = 'a'; BEGIN RETURN w < 'B'; END$$")
	for _, holds := range []string{
		"bytes::word < 'B' FROM pair", "english < 'B' AND bytes > 'B' FROM pairs()", "result() < 'B'", "w < 'B' FROM result() w", "argument('a')", "variable()",
	} {
		c.gives("SELECT "+holds, "| t |")
	}
}
