package sqltest

import (
	"bytes"
	"strings"
	"testing"

	"tidewater/internal/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// withOldRegexps returns a database as an earlier release would have left it, had the statements said \w for
// [a-z_]. To that release the two were the same, of small letters.
func withOldRegexps(t *testing.T, statements string) *client {
	return serverWithOldRegexps(t, statements).connect("tidewater", "tidewater")
}

func serverWithOldRegexps(t *testing.T, statements string) server {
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
		old.Naming, old.ColumnsJudged = catalog.BySchema, false
		return nil, true, catalog.Write(tx, keys.Update, "earlier", old, nil)
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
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
		c.gives("SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE indcheckxmin", "| partial called stems |")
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
	c.gives("SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE indcheckxmin", "| nested passed negated |")
	c.must("INSERT INTO t VALUES ('zoé')")
}

func TestIndexesThatIgnoreCaseAreSetAside(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (s text); CREATE INDEX operator ON t (s) WHERE s ~* 'σ'; CREATE INDEX prefix ON t ((s ~ '(?i)s'));
		CREATE INDEX flag ON t (regexp_replace(s, 'k', '', 'gi')); CREATE INDEX ON t (regexp_replace(s, 'k', '', 'g')) WHERE s ILIKE 'x' AND s ~~* 'k'`)
	c.gives("SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE indcheckxmin", "| operator prefix flag |")
}

func TestGeneratedColumnOfAnEarlierRegexpIsComputedAgain(t *testing.T) {
	c := withOldRegexps(t, `CREATE FUNCTION stem(s text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT substring(s FROM '[a-z_]+')$$;
		CREATE TABLE t (k int PRIMARY KEY, s text, n int, stem text GENERATED ALWAYS AS (stem(s)) STORED);
		CREATE INDEX ON t (stem); CREATE INDEX ON t (k) WHERE stem = 'zoé'; INSERT INTO t VALUES (1, 'zoé'), (2, 'zoa'), (3, 'zoé');
		CREATE ROLE clerk; GRANT SELECT ON t TO clerk; REVOKE ALL ON FUNCTION stem FROM public`)
	check := func() {
		c.gives("SET ROLE clerk; SELECT stem FROM t WHERE k = 1; RESET ROLE", "| zoé |")
		c.gives("SELECT count(*) FROM t WHERE stem = 'zoé'", "| 2 |")
		c.gives("SELECT count(*) FROM t WHERE stem = 'zo'", "| 0 |")
		c.gives("SELECT count(*) FROM t a JOIN t b USING (stem)", "| 5 |")
		c.gives("SELECT min(stem) FROM t", "| zoa |")
		c.gives("SELECT t FROM t WHERE k = 1", "| (1,zoé,,zoé) |")
	}
	check()
	for _, needsStoredValue := range []string{
		"DELETE FROM t WHERE stem = 'zoé'", "DELETE FROM t RETURNING stem", "ALTER TABLE t ALTER stem DROP EXPRESSION", "ALTER TABLE t ALTER stem TYPE text",
		"INSERT INTO t VALUES (1, 'a') ON CONFLICT (k) DO UPDATE SET n = length(t.stem)", "ALTER TABLE t ALTER n TYPE text USING stem",
	} {
		c.gives(needsStoredValue, "ERROR 55000")
	}
	c.must("ALTER TABLE t ALTER n TYPE text")
	check()
	c.gives("UPDATE t SET n = NULL WHERE k = 1 RETURNING stem", "| zoé |")
	c.gives("UPDATE t SET stem = DEFAULT RETURNING stem", "| zoé |")
	c.must("ALTER TABLE t ALTER stem TYPE text")
	check()
	if plan := strings.Join(c.run("EXPLAIN SELECT k FROM t WHERE stem = 'a'"), "\n"); !strings.Contains(plan, "t_stem_idx") {
		t.Errorf("the column's index is still not used:\n%s", plan)
	}
}

func TestKeyThatAnEarlierRegexpGeneratedIsRightOrRefused(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (s text, stem text GENERATED ALWAYS AS (substring(s FROM '[a-z_]+')) STORED PRIMARY KEY);
		CREATE TABLE child (stem text REFERENCES t ON UPDATE CASCADE); INSERT INTO t VALUES ('zoé'), ('ann'); INSERT INTO child VALUES ('zo')`)
	c.gives("SELECT s FROM t WHERE stem = 'zoé'", "ERROR 55000")
	c.gives("SELECT stem FROM t", "ERROR 55000")
	c.gives("SELECT count(s) FROM t", "| 2 |")
	c.must("UPDATE t SET stem = DEFAULT")
	c.gives("SELECT s FROM child JOIN t USING (stem) WHERE stem = 'zoé'", "| zoé |")
}

func TestStaleIndexIsDumpedAndCanBeFilledAgain(t *testing.T) {
	c := withOldRegexps(t, "CREATE TABLE u (s text, n int); INSERT INTO u VALUES ('zoé'); CREATE UNIQUE INDEX stems ON u (substring(s FROM '[a-z_]+'))")
	// This is how pg_dump chooses indexes.
	c.gives("SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 'u'::regclass AND indisvalid AND indisready", "| stems |")
	c.must("ALTER TABLE u DROP n", "INSERT INTO u VALUES ('zo')")
	c.gives("INSERT INTO u VALUES ('zoé')", "ERROR 23505")
}

func TestCopyOfATemplateDoesNotTrustItsStaleIndexes(t *testing.T) {
	s := serverWithOldRegexps(t, `CREATE TABLE t (s text); INSERT INTO t VALUES ('zoé');
		CREATE UNIQUE INDEX ON t (substring(s FROM '[a-z_]+'))`)
	s.connect("tidewater", "tidewater").must("CREATE DATABASE copy TEMPLATE tidewater")
	c := s.connect("tidewater", "copy")
	c.gives(`SELECT s FROM t WHERE substring(s FROM '\w+') = 'zoé'`, "| zoé |")
	c.gives("INSERT INTO t VALUES ('zoé')", "ERROR 55000")
}

func TestPatternThatComesFromAColumnIsNotTrusted(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (s text, pattern text, n int, fits bool GENERATED ALWAYS AS (s ~ pattern) STORED);
		CREATE INDEX operand ON t (n) WHERE s !~* ('^' || pattern); CREATE INDEX argument ON t (regexp_replace(lower(s), pattern, ''));
		CREATE INDEX part ON t (substring(s FROM pattern)); CREATE INDEX alike ON t (n) WHERE s SIMILAR TO pattern;
		CREATE UNIQUE INDEX ON t (n) WHERE s ~ '^a' AND pattern <> ''; CREATE UNIQUE INDEX ON t (regexp_replace(s, 'a', pattern));
		CREATE UNIQUE INDEX ON t (substring(s FROM n), substring(s FROM greatest(length(s), 1)), (~n), s) WHERE s ~~ pattern`)
	c.gives("SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE indcheckxmin", "| operand argument part alike |")
	c.must("CREATE INDEX ON t (fits)")
	if plan := strings.Join(c.run("EXPLAIN SELECT n FROM t WHERE fits = true"), "\n"); strings.Contains(plan, "t_fits_idx") {
		t.Errorf("rows are found by a stale column:\n%s", plan)
	}
}

func TestPatternThatGoesThroughAFunctionIsNotTrusted(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (s text, pattern text, doc jsonb, n int);
		CREATE FUNCTION fits(text, text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1~$2';
		CREATE FUNCTION begins(s text, p text) RETURNS bool IMMUTABLE RETURN s !~ ('^'::text || p);
		CREATE FUNCTION alike(s text, p text) RETURNS bool IMMUTABLE RETURN s SIMILAR TO p;
		CREATE FUNCTION part(s text, p text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'DECLARE q text := p; BEGIN RETURN substring(s FROM q); END';
		CREATE FUNCTION cut(s text, p text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT regexp_replace(coalesce(s, ''), p, '')$$;
		CREATE FUNCTION outmost(s text, p text) RETURNS text IMMUTABLE RETURN cut(s, p);
		CREATE FUNCTION plain(s text, p text, n int) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT regexp_replace(s, 'a~b'::text, p) -- not s ~ p
			|| substring(s FROM n) || substring(s, $3 + 1) || substring(s, strpos(s, p)) || (~n) WHERE s ~ ('^a') AND s ~~ p AND s !~~* p$$;
		CREATE INDEX operand ON t (n) WHERE fits(s, pattern); CREATE INDEX joined ON t (begins(s, pattern)); CREATE INDEX likeness ON t (alike(s, pattern));
		CREATE INDEX variable ON t (part(s, pattern)); CREATE INDEX argument ON t (outmost(s, pattern)); CREATE INDEX field ON t ((s ~ (doc ->> 'p')));
		CREATE UNIQUE INDEX ON t (plain(s, pattern, n));
		CREATE TABLE u (s text, pattern text, stem text GENERATED ALWAYS AS (part(s, pattern)) STORED); CREATE INDEX ON u (stem)`)
	c.gives("SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE indcheckxmin", "| operand joined likeness variable argument field |")
	if plan := strings.Join(c.run("EXPLAIN SELECT s FROM u WHERE stem = 'a'"), "\n"); strings.Contains(plan, "u_stem_idx") {
		t.Errorf("rows are found by a stale column:\n%s", plan)
	}
}

func TestPatternThatAFunctionHidesIsNotTrusted(t *testing.T) {
	for body, stale := range map[string]string{
		"EXECUTE 'SELECT $1 ~ $2' INTO fits USING s, p":         "t",
		"EXECUTE format('SELECT %L ~ %L', s, p) INTO fits":      "t",
		"fits := s ~ ('^'::character varying || p)":             "t",
		"fits := s ~ '^'::varchar(1) || p":                      "t",
		"fits := s ~ (1 || p)":                                  "t",
		"fits := CASE WHEN s ~ '^a' THEN s || p = 'ab' END":     "f",
		"fits := (s ~ '^a'::varchar(2))::text || p = 'execute'": "f",
	} {
		c := withOldRegexps(t, "CREATE FUNCTION f(s text, p text, OUT fits bool) IMMUTABLE LANGUAGE plpgsql AS $$BEGIN "+body+"; END$$;"+
			"CREATE TABLE t (s text, pattern text); CREATE INDEX ON t (f(s, pattern))")
		if err := c.lacks("SELECT indcheckxmin FROM pg_index", "| "+stale+" |"); err != nil {
			t.Errorf("%s: %v", body, err)
		}
	}
}

// Were OLD computed again, a trigger would take a row out of a group that it had never put it in.
func TestTriggerGetsAsOldWhatItGotAsNew(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (k int PRIMARY KEY, s text, stem text GENERATED ALWAYS AS (substring(s FROM '[a-z_]+')) STORED);
		CREATE TABLE tally (stem text, n int);
		CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO tally VALUES (OLD.stem, -1), (NEW.stem, 1); RETURN NULL; END';
		CREATE TRIGGER comes_or_goes AFTER INSERT OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION tally();
		CREATE TRIGGER moves AFTER UPDATE ON t FOR EACH ROW WHEN (OLD.stem <> NEW.stem) EXECUTE FUNCTION tally();
		INSERT INTO t VALUES (1, 'zoé'), (2, 'zoé'), (3, 'zoé')`)
	c.must("DELETE FROM t WHERE k = 1", "UPDATE t SET s = 'ann' WHERE k = 2", "UPDATE t SET stem = DEFAULT")
	c.gives("SELECT string_agg(stem || n, ' ' ORDER BY stem) FROM (SELECT stem, sum(n) AS n FROM tally GROUP BY 1) sums", "| ann1 zo0 zoé1 |")
}
