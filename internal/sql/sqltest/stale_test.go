package sqltest

import (
	"bytes"
	"testing"

	"tidewater/internal/keys"
	"tidewater/internal/knownbug"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// withOldRegexps returns a database as an earlier release would have left it, had the statements said \w for
// [a-z_]. To that release the two were the same, of small letters.
func withOldRegexps(t *testing.T, statements string) *client {
	engine := session.NewEngine()
	db := txntest.New(txntest.Options{Rerun: engine.NewRerun()})
	s := server{t, serveWith(t, engine, db)}
	s.connect("tidewater", "tidewater").must(statements)
	_, err := db.NewSession().Run(t.Context(), txn.Options{}, nil, func(tx txn.Tx) ([]byte, bool, error) {
		stored, err := catalog.Read(tx)
		if err != nil {
			return nil, false, err
		}
		now, err := stored.Decode()
		if err != nil {
			return nil, false, err
		}
		old, err := catalog.Decode[catalog.Catalog](bytes.ReplaceAll(catalog.Encode(now), []byte("[a-z_]"), []byte(`\\w`)))
		if err != nil {
			return nil, false, err
		}
		old.Naming = catalog.BySchema
		return nil, true, catalog.Write(tx, keys.Update, "earlier", old, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	return s.connect("tidewater", "tidewater")
}

func TestIndexesOfEarlierRegexpsAreNotTrusted(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (k int PRIMARY KEY, s text); CREATE TABLE u (s text, n int); CREATE TABLE sound (s text);
		INSERT INTO t VALUES (1, 'zoé'); INSERT INTO u VALUES ('zoé');
		CREATE FUNCTION inmost(s text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT substring(s FROM '[a-z_]+')$$;
		CREATE FUNCTION stem(s text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN INMOST(s); END';
		CREATE INDEX partial ON t (s) WHERE s ~ '^[a-z_]+$'; CREATE INDEX called ON t (stem(s));
		CREATE UNIQUE INDEX stems ON u (substring(s FROM '[a-z_]+'));
		CREATE UNIQUE INDEX ON sound (regexp_replace(s, '\D', '', 'g')); CREATE UNIQUE INDEX ON sound (substring(s, 1, 2)) WHERE s ~ '^[0-9]*$'`)
	check := func() {
		c.gives("SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE NOT indisvalid", "| partial called stems |")
		c.gives(`SELECT k FROM t WHERE s = 'zoé' AND s ~ '^\w+$'`, "| 1 |")
		c.gives("SELECT k FROM t WHERE stem(s) = 'zoé'", "| 1 |")
		c.gives("INSERT INTO u VALUES ('zoé')", "ERROR 55000")
		c.gives("INSERT INTO u VALUES ('zo') ON CONFLICT DO NOTHING", "ERROR 55000")
		c.must("UPDATE u SET n = 1; UPDATE t SET s = 'zo'; UPDATE t SET s = 'zoé'")
	}
	check()
	c.must("INSERT INTO sound VALUES ('1'); CREATE TABLE later ()")
	check()
	c.must(`CREATE UNIQUE INDEX ON u (substring(s FROM '\w+'))`, "DROP INDEX stems", "INSERT INTO u VALUES ('zo')")
	c.gives("INSERT INTO u VALUES ('zoé')", "ERROR 23505")
}

func TestOnlyIndexesWithPatternsAreSetAside(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (s text, branch text);
		CREATE FUNCTION total(s text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$DECLARE n int := 0; BEGIN
			FOR i IN 1..length(coalesce(s, '')) LOOP n := n + 2 * ascii(substring(s FROM i FOR 1)); END LOOP;
			RETURN n + length(substring(s FROM n)) + length(coalesce(s, '')); END$$;
		CREATE FUNCTION tag(s text) RETURNS bytea IMMUTABLE LANGUAGE sql AS $$SELECT CASE WHEN s ~~ 'a%' THEN '\x00'::bytea END$$;
		CREATE FUNCTION part(s text, pattern text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT substring(s FROM pattern)';
		CREATE UNIQUE INDEX ON t ((substring(s FROM 1 FOR 6) || '|' || coalesce(branch, '')));
		CREATE UNIQUE INDEX ON t ((substring(s FROM position('*' IN s) + 1) || coalesce(branch, '')));
		CREATE UNIQUE INDEX ON t (total(s)); CREATE UNIQUE INDEX ON t (tag(s));
		CREATE INDEX nested ON t (substring(coalesce(lower(s), branch) FROM '[a-z_]+'));
		CREATE INDEX passed ON t (part(s, '[a-z_]+'));
		CREATE INDEX negated ON t (s) WHERE s !~* '[a-z_]'`)
	c.gives("SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE NOT indisvalid", "| nested passed negated |")
	c.must("INSERT INTO t VALUES ('zoé')")
}

func TestGeneratedColumnOfAnEarlierRegexpIsComputedAgain(t *testing.T) {
	c := withOldRegexps(t, "CREATE TABLE t (s text, stem text GENERATED ALWAYS AS (substring(s FROM '[a-z_]+')) STORED); INSERT INTO t VALUES ('zoé')")
	knownbug.Always(t, "generated-column-keeps-old-regexp", c.lacks("SELECT stem FROM t", "| zoé |"))
	c.gives("UPDATE t SET stem = DEFAULT RETURNING stem", "| zoé |")
}
