package sqltest

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

func (c *client) oidOf(object string) uint32 {
	c.t.Helper()
	oid, err := strconv.ParseUint(strings.Trim(c.run("SELECT " + object + "::oid")[1], "| "), 10, 32)
	if err != nil {
		c.t.Fatal(err)
	}
	return uint32(oid)
}

func TestOIDReachesNoObjectOfAnotherDatabaseOrConnection(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must("CREATE USER stranger", "CREATE DATABASE private", "REVOKE CONNECT ON DATABASE private FROM PUBLIC")
	owner, stranger := s.connect("tidewater", "private"), s.connect("stranger", "tidewater")
	owner.must("CREATE TYPE plans AS ENUM ('merger'); CREATE TEMP SEQUENCE own")

	enum := owner.oidOf("'plans'::regtype")
	stranger.gives("SELECT format_type("+strconv.Itoa(int(enum))+", NULL)", "| ??? |")
	if result := stranger.conn.ExecParams(t.Context(), "SELECT enum_range($1)", [][]byte{nil}, []uint32{enum}, nil, nil).Read(); result.Err == nil {
		t.Errorf("a stranger has read the labels %s", result.Rows)
	}

	draw := "SELECT nextval(" + strconv.Itoa(int(owner.oidOf("'own'::regclass"))) + ")"
	s.connect("tidewater", "private").gives(draw, "ERROR 0A000")
	owner.gives(draw, "| 1 |")
}

func TestRowsOfACopyNameItsOwnObjects(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE template")
	template := s.connect("tidewater", "template")
	template.must(`CREATE TYPE e AS ENUM (); CREATE FUNCTION f() RETURNS int RETURN 1; CREATE TABLE log (t regclass, n int);
		CREATE TABLE audited (t regclass PRIMARY KEY, f regproc UNIQUE, types regtype[], n int); CREATE INDEX ON audited (n); CREATE INDEX ON log ((n + 1));
		INSERT INTO audited VALUES ('log', 'f', '{e,int4,NULL}', 1), ('pg_class', NULL, NULL, 2); INSERT INTO log VALUES ('log', 1);
		ALTER TABLE log ADD later regclass DEFAULT 'audited'`)
	admin.must("CREATE DATABASE copy TEMPLATE template")

	c := s.connect("tidewater", "copy")
	for _, where := range []string{"t = 'log'::regclass", "f = 'f'::regproc", "n = 1"} {
		c.gives("SELECT t, f, types FROM audited WHERE "+where, "| log | f | {e,integer,NULL} |")
	}
	c.gives("SELECT t FROM audited WHERE n = 2", "| pg_class |")
	c.gives("DELETE FROM log WHERE n + 1 = 2 RETURNING *", "| log | 1 | audited |")
}

func TestCopyComputesTheIndexesThatHoldOIDs(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE template", "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 0")
	template := s.connect("tidewater", "template")
	template.must(`CREATE TYPE e AS ENUM ('a', 'b'); CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;
		CREATE FUNCTION rank(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice(n); END';
		CREATE TABLE audited (t regclass PRIMARY KEY, n int, e e); CREATE TABLE log (t regclass REFERENCES audited, n int);
		CREATE UNIQUE INDEX ON audited (rank(n)); CREATE UNIQUE INDEX ON audited (n) WHERE e = 'b'; CREATE UNIQUE INDEX ON log ((t::oid), n) WHERE t IS NOT NULL;
		INSERT INTO audited VALUES ('log', 1, 'b'), ('audited', 2, 'a'); INSERT INTO log VALUES ('log', 1), (NULL, 1)`)
	admin.must("CREATE DATABASE copy TEMPLATE template")

	c := s.connect("tidewater", "copy")
	c.gives("SELECT t FROM audited WHERE rank(n) = 4", "| audited |")
	c.gives("SELECT t FROM audited WHERE n = 1 AND e = 'b'", "| log |")
	c.gives("INSERT INTO log VALUES ('log', 1)", "ERROR 23505")
	c.must("DELETE FROM log; DELETE FROM audited")

	// This one would call the function of the database to which admin is connected.
	template.must(`CREATE FUNCTION late(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN EXECUTE 'SELECT twice($1)' INTO n USING n; RETURN n; END$$;
		CREATE INDEX ON audited (late(n))`)
	admin.gives("CREATE DATABASE other TEMPLATE template", "ERROR 0A000")
}

func TestMadeUpNameLosesLettersFromItsLongerPart(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TABLE concession_entitlements_of_registered_card_holders (id serial, éééééééééééééééééééé int UNIQUE,
		issuing_authority_identifier int, UNIQUE (issuing_authority_identifier, id))`)
	for _, name := range []string{
		"concession_entitlements_of_registered_card_holders_id_seq",
		"concession_entitlements_of_re_issuing_authority_identifier__key",
		"concession_entitlements_of_re_éééééééééééééé_key",
	} {
		c.gives("SELECT relname FROM pg_class", "| "+name+" |")
	}
}

func TestCopyRunsNoFunctionThatWrites(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE template")
	template := s.connect("tidewater", "template")
	template.must(`CREATE TABLE log (n int); CREATE SEQUENCE ids; CREATE FUNCTION act() RETURNS bigint RETURN 0;
		CREATE FUNCTION rank(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM act(); RETURN n; END';
		CREATE TABLE audited (t regclass PRIMARY KEY, n int); CREATE INDEX ON audited (rank(n)); INSERT INTO audited VALUES ('log', 1)`)
	for i, body := range []string{"INSERT INTO log VALUES (1) RETURNING n", "SELECT nextval('ids')", "NOTIFY all_clear; SELECT 1"} {
		template.must("CREATE OR REPLACE FUNCTION act() RETURNS bigint LANGUAGE sql AS $$" + body + "$$")
		admin.gives(fmt.Sprintf("CREATE DATABASE copy%d TEMPLATE template", i), "ERROR 0A000")
	}
}

func TestColumnThatIsGeneratedFromAnOIDFollowsItIntoTheCopy(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE template")
	template := s.connect("tidewater", "template")
	template.must(`CREATE TABLE log (t regclass, o oid GENERATED ALWAYS AS (t::oid) STORED); CREATE INDEX ON log (o); INSERT INTO log VALUES ('log');
		CREATE TABLE audited (t regclass, o oid GENERATED ALWAYS AS (t::oid) STORED UNIQUE); INSERT INTO audited VALUES ('log')`)
	admin.must("CREATE DATABASE copy TEMPLATE template")

	c := s.connect("tidewater", "copy")
	c.gives("SELECT t FROM log WHERE o = 'log'::regclass::oid", "| log |")
	c.gives("SELECT o FROM audited", "ERROR 55000")
	c.must("UPDATE audited SET o = DEFAULT")
	c.gives("SELECT t FROM audited WHERE o = t::oid", "| log |")
	c.gives("INSERT INTO audited VALUES ('log')", "ERROR 55000")
	c.must("ALTER TABLE audited ALTER o TYPE oid")
	c.gives("INSERT INTO audited VALUES ('log')", "ERROR 23505")
	template.gives("SELECT t FROM audited WHERE o = t::oid", "| log |")
}

// The owner of a database can make a schema that comes first in another role's search path.
func TestCopyLendsItsCreatorNoRightsOfATablesOwner(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must("CREATE ROLE high SUPERUSER; CREATE ROLE low LOGIN CREATEDB", "CREATE DATABASE template OWNER low")
	s.connect("tidewater", "template").must("SET ROLE high", `CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;
		CREATE FUNCTION rank(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice(n); END';
		CREATE TABLE audited (t regclass PRIMARY KEY, n int); CREATE INDEX ON audited (rank(n)); INSERT INTO audited VALUES ('audited', 1)`)
	s.connect("low", "template").must(`CREATE SCHEMA high;
		CREATE FUNCTION high.twice(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE 'running as %', current_user; END$$`)
	s.connect("low", "tidewater").gives("CREATE DATABASE copy TEMPLATE template", "ERROR 0A000")
}

func TestCopyComputesNoIndexFromOneThatIsStillEmpty(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE template")
	s.connect("tidewater", "template").must(`CREATE TABLE log (t regclass PRIMARY KEY, n int);
		CREATE TABLE ranks (t regclass PRIMARY KEY, n int UNIQUE, rank int); INSERT INTO ranks VALUES ('log', 1, 7);
		CREATE FUNCTION rank_of(int) RETURNS int IMMUTABLE RETURN (SELECT rank FROM ranks WHERE n = $1);
		CREATE INDEX ON log (rank_of(n)); INSERT INTO log VALUES ('log', 1)`)
	if sqlstate(admin.run("CREATE DATABASE copy TEMPLATE template")) != "0A000" {
		s.connect("tidewater", "copy").gives("SELECT t FROM log WHERE rank_of(n) = 7", "| log |")
	}
}

func TestIndexMayNameARelationInALiteral(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE template")
	template := s.connect("tidewater", "template")
	template.must(`CREATE TYPE e AS ENUM (); CREATE TABLE log (t regclass, k regtype, n int); CREATE TABLE plain (n int);
		CREATE UNIQUE INDEX ON log (n) WHERE t IN ('log'::regclass, 'pg_class'::regclass);
		CREATE UNIQUE INDEX ON log (n) WHERE k IN ('e'::regtype, 'e[]'::regtype);
		CREATE UNIQUE INDEX ON plain ((n + 'log'::regclass::oid::bigint)); INSERT INTO plain VALUES (1);
		INSERT INTO log VALUES ('log', NULL, 1), ('pg_class', NULL, 2), (NULL, 'e', 3), (NULL, 'e[]', 4)`)
	admin.must("CREATE DATABASE copy TEMPLATE template")
	for _, c := range []*client{template, s.connect("tidewater", "copy")} {
		for _, row := range []string{"'log', NULL, 1", "'pg_class', NULL, 2", "NULL, 'e', 3", "NULL, 'e[]', 4"} {
			c.gives("INSERT INTO log VALUES ("+row+")", "ERROR 23505")
		}
		c.gives("INSERT INTO plain VALUES (1)", "ERROR 23505")
	}

	// Their names would not follow them.
	for _, literal := range []string{"'log_n_idx'::regclass", "'log'::regtype", "'tidewater'::regrole"} {
		template.gives("CREATE INDEX ON plain (n) WHERE n = "+literal+"::oid::int", "ERROR 42P17")
	}
	template.gives("CREATE TEMP TABLE scratch (n int); CREATE INDEX ON log (n) WHERE t = 'scratch'::regclass", "ERROR 0A000")
}

func TestDatabaseKeepsItsCharacterType(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE plain LOCALE 'C' TEMPLATE template0", "CREATE DATABASE copied TEMPLATE plain", "CREATE DATABASE wide LOCALE 'C' LC_CTYPE 'C.UTF-8'")
	admin.gives("CREATE DATABASE mixed TEMPLATE plain LC_CTYPE 'C.UTF-8'", "ERROR 22023")
	admin.gives("ALTER DATABASE plain LC_CTYPE 'C.UTF-8'", "ERROR 42601")
	const sql = "SELECT upper('éa'), current_setting('lc_ctype'), datctype FROM pg_database WHERE datname = current_database()"
	for database, want := range map[string]string{"plain": "| éA | C | C |", "copied": "| éA | C | C |", "wide": "| ÉA | C.UTF-8 | C.UTF-8 |"} {
		s.connect("tidewater", database).gives(sql, want)
	}
}

func TestDatabaseOrdersByItsLanguage(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE libc LOCALE 'en_US.UTF-8'", "CREATE DATABASE icu LOCALE_PROVIDER icu ICU_LOCALE 'sv-SE'")
	admin.gives("CREATE DATABASE other LOCALE 'xx_XX.UTF-8'", "ERROR 0A000")
	for _, database := range []string{"libc", "icu"} {
		s.connect("tidewater", database).must(`CREATE TABLE "Zoo" (id text COLLATE "C" PRIMARY KEY, name text); CREATE INDEX by_name ON "Zoo" (name); CREATE TABLE a ()`,
			`INSERT INTO "Zoo" SELECT n, n FROM unnest('{Zeta,acme,Ärger,a z}'::text[]) n`)
	}
	admin.gives("CREATE DATABASE other TEMPLATE libc LC_COLLATE 'C'", "ERROR 22023")
	admin.must("CREATE DATABASE copied TEMPLATE libc")
	const english = "| acme,Ärger,a z,Zeta | en_US.UTF-8 |"
	for database, want := range map[string]string{"libc": english, "copied": english, "icu": "| a z,acme,Zeta,Ärger | C |"} {
		c := s.connect("tidewater", database)
		c.gives(`SELECT string_agg(name, ','), current_setting('lc_collate') FROM (SELECT name FROM "Zoo" WHERE name > 'a' ORDER BY name LIMIT 9) s`, want)
		c.gives(`SELECT min(id), (SELECT min(relname::text) FROM pg_class WHERE relname IN ('a', 'Zoo')) FROM "Zoo"`, "| Zeta | Zoo |")
		for _, query := range []string{"name FROM %s ORDER BY name LIMIT 1", "id FROM %s WHERE name = 'acme'", "max(name) FROM %s", "id FROM %s WHERE name IN ('a', 'b') ORDER BY name"} {
			if plan := fmt.Sprint(c.run("EXPLAIN SELECT " + fmt.Sprintf(query, `"Zoo"`))); !strings.Contains(plan, "using by_name") || strings.Contains(plan, "Sort") {
				t.Errorf("%s: %s", query, plan)
			}
		}
	}
}
