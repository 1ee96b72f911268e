package sqltest

import "testing"

func TestDefinitionOfAMaterializedViewHasItsColumns(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TABLE moves (card int, debit int, credit int); INSERT INTO moves VALUES (1, 10, 500);
		CREATE MATERIALIZED VIEW mirror (card, credit, debit) AS SELECT card, debit, credit FROM moves;
		CREATE MATERIALIZED VIEW listed (n) AS VALUES (7);
		ALTER MATERIALIZED VIEW mirror RENAME card TO id`,
		`DO $$BEGIN
			EXECUTE 'CREATE VIEW a AS' || pg_get_viewdef('mirror'::regclass);
			EXECUTE 'CREATE VIEW b AS' || (SELECT definition FROM pg_matviews WHERE matviewname = 'listed');
		END$$`)
	c.gives("SELECT id, credit, debit, n FROM a, b", "| 1 | 10 | 500 | 7 |")
}

// By these rows pg_restore --jobs adds a table only after it has been loaded, and its publication made.
func TestMembersOfAPublicationDependOnIt(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE SCHEMA s; CREATE TABLE t (n int); CREATE TABLE u (n int); CREATE PUBLICATION p FOR TABLE t, u, TABLES IN SCHEMA s")
	c.gives(`SELECT count(*) FROM pg_publication_rel m JOIN pg_depend ON classid = 'pg_publication_rel'::regclass AND objid = m.oid
		WHERE refclassid = 'pg_publication'::regclass AND refobjid = prpubid OR refclassid = 'pg_class'::regclass AND refobjid = prrelid`, "| 4 |")
	c.gives(`SELECT count(*) FROM pg_publication_namespace m JOIN pg_depend ON classid = 'pg_publication_namespace'::regclass AND objid = m.oid
		WHERE refclassid = 'pg_publication'::regclass AND refobjid = pnpubid OR refclassid = 'pg_namespace'::regclass AND refobjid = pnnspid`, "| 2 |")
	c.gives(`SELECT string_agg(pg_describe_object(classid, objid, 0), '; ' ORDER BY classid, objid) FROM pg_depend
		WHERE pg_describe_object(refclassid, refobjid, 0) = 'publication p'`,
		"| publication of table t in publication p; publication of table u in publication p; publication of schema s in publication p |")
}

func TestDefaultWithACastThroughBitCanBeLoadedAgain(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE t (trial bool DEFAULT (('x' || lower('1F'))::bit(8)::int BETWEEN 30 AND 31))",
		`DO $$BEGIN EXECUTE (SELECT 'CREATE TABLE u (trial bool DEFAULT ' || pg_get_expr(adbin, adrelid) || ')' FROM pg_attrdef); END$$`)
	c.gives("INSERT INTO u DEFAULT VALUES RETURNING trial", "| t |")
}

func TestMembershipLoadsAsItIsDumped(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE ROLE staff; CREATE ROLE ada")
	c.gives("GRANT staff TO ada GRANTED BY nobody", "ERROR 42704")
	c.must("GRANT staff TO ada GRANTED BY tidewater")
	c.gives("SELECT pg_has_role('ada', 'staff', 'member')", "| t |")
}
