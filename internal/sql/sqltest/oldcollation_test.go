package sqltest

import (
	"bytes"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
)

// ignoringCollate returns a database as format 8 would have left it, had the statements said "C" for "default".
func ignoringCollate(t *testing.T, statements string) editable {
	s := newEditable(t)
	s.connect("tidewater", "tidewater").must(statements)
	s.edit(func(c *catalog.Catalog) {
		replaceIn(c, `\"default\"`, `\"C\"`)
		c.Format, c.RowFormat = wire.Format8, 0
	})
	return s
}

func TestWhatAFunctionComputedWithoutItsCollationIsSetAside(t *testing.T) {
	const functions = `CREATE FUNCTION direct(s text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT lower(s collate "default")$$;
		CREATE FUNCTION bound(s text) RETURNS text IMMUTABLE RETURN lower(s COLLATE "default");
		CREATE FUNCTION "Far ""one"""(s text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN DIRECT(s); END$$;
		CREATE FUNCTION farther(s text) RETURNS text IMMUTABLE RETURN "Far ""one"""(s);
		CREATE FUNCTION by_default(s text, same text DEFAULT lower('É' COLLATE "default")) RETURNS text IMMUTABLE RETURN replace(lower(s), 'é', same);
		CREATE FUNCTION indirect(s text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT lower(s) AS collated$$;`
	for _, function := range []string{"direct", "bound", "farther", "by_default", "indirect"} {
		t.Run(function, func(t *testing.T) {
			s := ignoringCollate(t, functions+`CREATE TABLE t (id int PRIMARY KEY, s text CHECK (`+function+`(s) = 'éa'));
				CREATE UNIQUE INDEX ON t (`+function+`(s)); INSERT INTO t VALUES (1, 'Éa');
				CREATE TABLE g (s text, kept text GENERATED ALWAYS AS (`+function+`(s)) STORED); INSERT INTO g VALUES ('Éa')`)
			c := s.connect("tidewater", "tidewater")
			expect := func(duplicate string) {
				c.gives("SELECT id FROM t WHERE "+function+"(s) = "+function+"('Éa')", "| 1 |")
				c.gives("SELECT kept = "+function+"(s) FROM g", "| t |")
				c.gives("BEGIN; ALTER TABLE t DROP CONSTRAINT t_s_check; INSERT INTO t VALUES (2, 'Éa')", duplicate)
				c.must("ROLLBACK")
			}
			expect("ERROR 55000")
			s.migrate()
			expect("ERROR 23505")
			c.gives("SELECT convalidated FROM pg_constraint WHERE contype = 'c'", map[bool]string{true: "| t |", false: "| f |"}[function == "indirect"])
		})
	}
}

// Format 8 took a COLLATE on any type. Here it is put in the place of a harmless sum.
func TestOldCollationOfANumberDoesNotStopWrites(t *testing.T) {
	s := newEditable(t)
	s.connect("tidewater", "tidewater").must(`CREATE TABLE t (n int CHECK (abs(n + 0) < 9), twice int GENERATED ALWAYS AS (2 * abs(n + 0)) STORED);
		CREATE UNIQUE INDEX ON t (abs(n + 0)); INSERT INTO t VALUES (1)`)
	s.edit(func(c *catalog.Catalog) {
		encoded := bytes.ReplaceAll(catalog.Encode(c), []byte("n + 0"), []byte(`n COLLATE \"C\"`))
		if bytes.Count(encoded, []byte("COLLATE")) != 3 {
			t.Errorf("the catalog is %s", encoded)
		}
		*c = *fail.Must(catalog.Decode[catalog.Catalog](encoded))
		c.Format, c.RowFormat = wire.Format8, 0
	})
	s.migrate()
	c := s.connect("tidewater", "tidewater")
	c.gives("INSERT INTO t VALUES (2) RETURNING twice", "| 4 |")
	c.gives("INSERT INTO t VALUES (-1)", "ERROR 23505")
	c.gives("INSERT INTO t VALUES (9)", "ERROR 23514")
}

// Format 8 had no hashtext. The user's own gets its name once the rows are stored.
func TestWhatADisplacedFunctionComputedIsSetAside(t *testing.T) {
	for _, call := range []string{"own_hash(s)", "far(s)", "built(s)", "public.own_hash(s)", "bound(s)"} {
		t.Run(call, func(t *testing.T) {
			s := newEditable(t)
			s.connect("tidewater", "tidewater").must(`CREATE FUNCTION own_hash(s text) RETURNS int IMMUTABLE RETURN length(s);
				CREATE FUNCTION far(s text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN own_hash(s); END';
				CREATE FUNCTION built(s text, OUT n int) IMMUTABLE LANGUAGE plpgsql AS $$BEGIN EXECUTE E'SELECT\nown_hash($1)' INTO n USING s; END$$;
				CREATE FUNCTION bound(s text) RETURNS int IMMUTABLE RETURN own_hash(s);
				CREATE FUNCTION mail_key(s text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT ` + call + `';
				CREATE TABLE t (id int PRIMARY KEY, s text); CREATE UNIQUE INDEX ON t (mail_key(s)); INSERT INTO t VALUES (1, 'ada');
				CREATE TABLE g (s text, kept int GENERATED ALWAYS AS (mail_key(s)) STORED); INSERT INTO g VALUES ('ada')`)
			s.edit(func(c *catalog.Catalog) {
				replaceIn(c, "own_hash", "hashtext")
				c.Format, c.RowFormat = wire.Format8, 0
			})
			c := s.connect("tidewater", "tidewater")
			for _, duplicate := range []string{"ERROR 55000", "ERROR 23505"} {
				c.gives("SELECT id FROM t WHERE mail_key(s) = mail_key('ada')", "| 1 |")
				c.gives("SELECT kept = mail_key(s) FROM g", "| t |")
				c.gives("INSERT INTO t VALUES (2, 'ada')", duplicate)
				s.migrate()
			}
		})
	}
}
