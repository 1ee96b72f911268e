package sqltest

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// withOldRegexps returns a database as an earlier release would have left it, had the statements said \w for
// [a-z_]. To that release the two were the same, of small letters.
func withOldRegexps(t *testing.T, statements string) *client {
	return serverWithOldRegexps(t, statements).connect("tidewater", "tidewater")
}

func serverWithOldRegexps(t *testing.T, statements string) editable {
	return serverOfEarlierRelease(t, statements, "[a-z_]", `\\w`)
}

// serverOfEarlierRelease has that release write one text in the place of another, throughout its encoded catalog.
func serverOfEarlierRelease(t *testing.T, statements, text, earlier string) editable {
	s := newEditable(t)
	s.connect("tidewater", "tidewater").must(statements)
	s.edit(func(c *catalog.Catalog) {
		replaceIn(c, text, earlier)
		dropByRow(c)
		c.Format, c.RowFormat, c.Naming = 0, 0, catalog.BySchema
	})
	return s
}

func replaceIn(c *catalog.Catalog, text, other string) {
	*c = *fail.Must(catalog.Decode[catalog.Catalog](bytes.ReplaceAll(catalog.Encode(c), []byte(text), []byte(other))))
}

// dropByRow leaves the indexes as an earlier release made them, so that a row's entry is computed again when it goes.
func dropByRow(c *catalog.Catalog) {
	for _, t := range c.Tables {
		for _, index := range t.Indexes {
			index.ByRow = 0
		}
	}
}

// indexKind is a server whose indexes are as they are made today, with ByRow, or as an earlier release made them.
type indexKind struct {
	server
	byRow bool
	// apply comes after an index is made.
	apply func()
}

func eachKindOfIndex(t *testing.T, test func(*testing.T, indexKind)) {
	t.Run("today's", func(t *testing.T) { test(t, indexKind{newServer(t), true, func() {}}) })
	t.Run("earlier", func(t *testing.T) {
		s, edit := editableServer(t)
		test(t, indexKind{s, false, func() { edit(dropByRow) }})
	})
}

// refusedIfComputed is the answer to the deletion of a row whose entry may not be computed again. With ByRow it need not be.
func (k indexKind) refusedIfComputed() string {
	if k.byRow {
		return "DELETE 1"
	}
	return "ERROR 42501"
}

// editableServer also returns a function that changes the stored catalog.
func editableServer(t *testing.T) (server, func(change func(*catalog.Catalog))) {
	s := newEditable(t)
	return s.server, s.edit
}

// editable is a server whose stored catalog a test may change.
type editable struct {
	server
	engine *session.Engine
	db     txn.Database
	edits  *int
}

func newEditable(t *testing.T) editable {
	engine := session.NewEngine()
	db := txntest.New(txntest.Options{Rerun: engine.NewRerun()})
	return editable{server{t, serveWith(t, engine, db)}, engine, db, new(int)}
}

func (s editable) edit(change func(*catalog.Catalog)) {
	*s.edits++
	_, err := s.db.NewSession().Run(s.t.Context(), txn.Options{}, nil, func(tx txn.Tx) (_ []byte, commit bool, err error) {
		defer fail.Catch(&err)
		c := fail.Must(fail.Must(catalog.Read(tx)).Decode())
		change(c)
		return nil, true, catalog.Write(tx, keys.Update, fmt.Sprint("earlier ", *s.edits), c, nil)
	})
	if err != nil {
		s.t.Fatal(err)
	}
}

// migrate does what a node does in the background, and returns what that has logged.
func (s editable) migrate() string {
	var log strings.Builder
	if err := s.engine.Migrate(s.t.Context(), s.db, wire.Spoken.Newest, slog.New(slog.NewTextHandler(&log, nil))); err != nil {
		s.t.Fatal(err)
	}
	return log.String()
}

func TestIndexesOfEarlierRegexpsAreNotTrusted(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (k int PRIMARY KEY, s text); CREATE TABLE u (s text, n int); CREATE TABLE sound (s text);
		INSERT INTO t VALUES (1, 'zoé'); INSERT INTO u VALUES ('zoé');
		CREATE FUNCTION inmost(s text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT substring(s FROM '[a-z_]+')$$;
		CREATE FUNCTION stem(s text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN INMOST(s); END';
		CREATE INDEX partial ON t (s) WHERE s ~ '^[a-z_]+$'; CREATE INDEX called ON t (stem(s));
		CREATE UNIQUE INDEX stems ON u (substring(s FROM '[a-z_]+')); CREATE UNIQUE INDEX ON sound (s)`)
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
	c.must("ALTER TABLE t ALTER stem TYPE text", "INSERT INTO t VALUES ('zo')")
}

func TestStaleIndexIsDumpedAndCanBeFilledAgain(t *testing.T) {
	for _, refill := range []string{"REINDEX INDEX stems", "ALTER TABLE u ALTER n TYPE text"} {
		c := withOldRegexps(t, "CREATE TABLE u (s text, n int); INSERT INTO u VALUES ('zoé'); CREATE UNIQUE INDEX stems ON u (substring(s FROM '[a-z_]+'))")
		// This is how pg_dump chooses indexes.
		c.gives("SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 'u'::regclass AND indisvalid AND indisready", "| stems |")
		c.must(refill, "INSERT INTO u VALUES ('zo')")
		c.gives("INSERT INTO u VALUES ('zoé')", "ERROR 23505")
	}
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
		CREATE INDEX part ON t (substring(s FROM pattern)); CREATE INDEX alike ON t (n) WHERE s SIMILAR TO pattern`)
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
		CREATE INDEX operand ON t (n) WHERE fits(s, pattern); CREATE INDEX joined ON t (begins(s, pattern)); CREATE INDEX likeness ON t (alike(s, pattern));
		CREATE INDEX variable ON t (part(s, pattern)); CREATE INDEX argument ON t (outmost(s, pattern)); CREATE INDEX field ON t ((s ~ (doc ->> 'p')));
		CREATE TABLE u (s text, pattern text, stem text GENERATED ALWAYS AS (part(s, pattern)) STORED); CREATE INDEX ON u (stem)`)
	c.gives("SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid) FROM pg_index WHERE indcheckxmin", "| operand joined likeness variable argument field |")
	if plan := strings.Join(c.run("EXPLAIN SELECT s FROM u WHERE stem = 'a'"), "\n"); strings.Contains(plan, "u_stem_idx") {
		t.Errorf("rows are found by a stale column:\n%s", plan)
	}
}

func TestPatternThatAFunctionHidesIsNotTrusted(t *testing.T) {
	for _, body := range []string{
		"EXECUTE 'SELECT $1 ~ $2' INTO fits USING s, p",
		"EXECUTE format('SELECT %L ~ %L', s, p) INTO fits",
		"fits := s ~ ('^'::character varying || p)",
		"fits := s ~ '^'::varchar(1) || p",
		"fits := s ~ (1 || p)",
	} {
		c := withOldRegexps(t, "CREATE FUNCTION f(s text, p text, OUT fits bool) IMMUTABLE LANGUAGE plpgsql AS $$BEGIN "+body+"; END$$;"+
			"CREATE TABLE t (s text, pattern text); CREATE INDEX ON t (f(s, pattern))")
		if err := c.lacks("SELECT indcheckxmin FROM pg_index", "| t |"); err != nil {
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

func TestNoExpressionOfAnEarlierReleaseIsTrustedUntilItsAudit(t *testing.T) {
	expressions := []string{
		"(at AT TIME ZONE 'MET')::date", "(at AT TIME ZONE s)::date", "s = '12:00MET'", "x IN (0.1, 0.2, r)",
		"s SIMILAR TO '#w+' ESCAPE '#'", "s SIMILAR TO '[^]_]+'", "substring(s FROM lower(p))", "regexp_like(s, 'S', p)",
		"s ~ (chr(92) || 'w')", "s ~ ANY (ARRAY['a', p])", "regexp_replace(s, 'a', '', p)", "regexp_replace(s, 'b*', '-', 'g')",
		"regexp_replace(s, '^', '-', 'g')", "s ~ '[[:alpha:]]'", `s ~ '\x411'`, "day_text(d)", "public.upper(n)", "length(day_text(d)) + 1",
		"date_trunc('day', at, 'MET')", "date_trunc('day', at, s)",
		"lower(s)", "btrim(s) || coalesce(p, '-')", "x * 100 >= -n AND NOT (r IS NULL OR s = 'met')", "n IN (1, 2, -3)", "s NOT IN ('a', 'b')",
		"s::varchar(9) = ANY (ARRAY['a'::varchar, 'b']::text[])", "n BETWEEN 1 AND 9", "(at AT TIME ZONE 'Europe/Paris')::date", "at > '2026-07-01'",
		"extract(year FROM d)", "date_trunc('day', d::timestamp)", "doc -> 'a' ->> 'b'", "CASE n WHEN 1 THEN s ELSE nullif(p, '') END", "(n > 0) IS TRUE",
		`s ~ '^[A-Z]{2}-(\d+|x\.y)$'`, "regexp_replace(s, '[^0-9]+', '', 'g')", "substring(s FROM n + 1)", `s LIKE 'a!%' ESCAPE '!'`,
		"tags[1]", "mood = 'calm'", "s IS DISTINCT FROM p", "least(n, 9)", "date_trunc('day', at, 'UTC')", "n", `s COLLATE "C"`,
	}
	for _, e := range expressions {
		t.Run(e, func(t *testing.T) {
			s := serverWithOldRegexps(t, fmt.Sprintf(`CREATE TYPE mood AS ENUM ('calm');
				CREATE FUNCTION day_text(d date) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT nullif(d, timestamp '2020-01-01')::text$$;
				CREATE FUNCTION upper(n int) RETURNS int IMMUTABLE RETURN n;
				CREATE TABLE t (n int, x numeric, r real, s text, p text, d date, at timestamptz, doc jsonb, tags text[], mood mood,
					g bool GENERATED ALWAYS AS ((%[1]s) IS NULL) STORED, CHECK ((%[1]s) IS NOT NULL OR n = 1));
				CREATE INDEX ON t ((%[1]s)); CREATE INDEX ON t (n) WHERE (%[1]s) IS NULL; CREATE INDEX plain ON t (g);
				INSERT INTO t VALUES (1, 0.1, 0.5, 'UTC', 'i', '2026-07-01', '2026-07-01Z', '{"a": {"b": 1}}', '{a}', 'calm')`, e))
			c := s.connect("tidewater", "tidewater")
			expect := func(setAside string, trusted bool) {
				c.gives("SELECT count(*) FROM pg_index WHERE indcheckxmin", setAside)
				if plan := strings.Join(c.run("EXPLAIN SELECT s FROM t WHERE g = true"), "\n"); strings.Contains(plan, "plain") != trusted {
					t.Errorf("the generated column should be trusted: %v\n%s", trusted, plan)
				}
			}
			if e == "n" || e == `s COLLATE "C"` {
				expect("| 1 |", false) // An index of a bare column computes nothing.
			} else {
				expect("| 2 |", false)
			}
			before := s.indexIDs()
			if log := s.migrate(); log != "" || !maps.Equal(before, s.indexIDs()) {
				t.Errorf("what agrees with its row has been rebuilt or doubted: %s", log)
			}
			expect("| 0 |", true)
			c.gives("SELECT convalidated FROM pg_constraint WHERE contype = 'c'", "| t |")
		})
	}
}

func TestCheckOfAnEarlierReleaseMustBeValidatedAgain(t *testing.T) {
	s := serverWithOldRegexps(t, `CREATE TABLE t (s text CONSTRAINT no_word CHECK (s !~ '[a-z_]'), n int CHECK (n >= 0)); INSERT INTO t VALUES ('é'), ('-')`)
	c := s.connect("tidewater", "tidewater")
	c.gives("UPDATE t SET n = 1", "ERROR 23514")
	c.gives("ALTER TABLE t VALIDATE CONSTRAINT no_word", "ERROR 23514")
	s.migrate()
	c.gives("SELECT string_agg(conname, ' ') FROM pg_constraint WHERE NOT convalidated", "| no_word |")
	c.gives("INSERT INTO t VALUES ('é')", "ERROR 23514")
	c.gives("ALTER TABLE t VALIDATE CONSTRAINT no_word", "ERROR 23514")
	c.must("UPDATE t SET s = '+' WHERE s = 'é'", "ALTER TABLE t VALIDATE CONSTRAINT no_word", "CREATE TABLE later ()")
	c.gives("SELECT count(*) FROM pg_constraint WHERE NOT convalidated", "| 0 |")
}

func TestStaleColumnCanBeRepairedUnderAViewAndATrigger(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (s text, stem text GENERATED ALWAYS AS (substring(s FROM '[a-z_]+')) STORED);
		CREATE INDEX ON t (stem); CREATE VIEW v AS SELECT stem FROM t; INSERT INTO t VALUES ('zoé');
		CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER idle AFTER UPDATE OF stem ON t FOR EACH ROW EXECUTE FUNCTION idle()`)
	c.gives("ALTER TABLE t ALTER stem TYPE text", "ERROR 55000")
	c.must("UPDATE t SET stem = DEFAULT")
	c.gives("ALTER TABLE t ALTER stem TYPE varchar", "ERROR 0A000")
	c.must("ALTER TABLE t ALTER stem TYPE text")
	c.gives("SELECT * FROM v WHERE stem = 'zoé'", "| zoé |")
	if plan := strings.Join(c.run("EXPLAIN SELECT s FROM t WHERE stem = 'a'"), "\n"); !strings.Contains(plan, "t_stem_idx") {
		t.Errorf("the column's index is still not used:\n%s", plan)
	}
}

// A dump is loaded under an empty search path.
func TestUpgradeGivesLiteralsTheSchemasOfWhatTheyName(t *testing.T) {
	c := serverOfEarlierRelease(t, `CREATE SCHEMA other; CREATE TABLE t (); CREATE TYPE e AS ENUM (); CREATE TABLE twice (); CREATE TABLE other.twice ();
		CREATE TABLE log (a regclass DEFAULT 't', b regtype DEFAULT 'e[]', c regclass DEFAULT 'twice', d regclass DEFAULT 'pg_class')`,
		"'public.", "'").connect("tidewater", "tidewater")
	c.must("SET search_path = ''")
	c.gives("SELECT string_agg(split_part(pg_get_expr(adbin, adrelid), '::', 1), ' ' ORDER BY adnum) FROM pg_attrdef WHERE adnum < 4", "| 'public.t' 'public.e[]' 'twice' |")
	c.gives("SET search_path = other; INSERT INTO public.log DEFAULT VALUES RETURNING *", "| public.t | public.e[] | twice | pg_class |")
}

func TestStaleColumnTakesNoNewValueUnderAUniqueIndex(t *testing.T) {
	for _, unique := range []string{
		"ALTER TABLE t ADD UNIQUE (k, stem)", "ALTER TABLE t ADD PRIMARY KEY (k, stem)", "ALTER TABLE t ADD UNIQUE (k, stem) DEFERRABLE",
		"CREATE UNIQUE INDEX ON t (k, lower(stem))", "CREATE UNIQUE INDEX ON t (k) WHERE stem = 'zoé'",
	} {
		t.Run(unique, func(t *testing.T) {
			s := serverWithOldRegexps(t, `CREATE TABLE t (k int, s text, n int, stem text GENERATED ALWAYS AS (substring(s FROM '[a-z_]+')) STORED); `+unique+`;
				CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
				INSERT INTO t VALUES (1, 'zoé'), (1, 'ann'), (2, 'zoé'), (3, 'bob')`)
			s.migrate()
			c := s.connect("tidewater", "tidewater")
			for _, sql := range []string{"INSERT INTO t VALUES (1, 'zoé')", "UPDATE t SET s = 'zoé' WHERE s = 'ann'", "UPDATE t SET k = 1 WHERE k = 2"} {
				c.gives(sql, "ERROR 55000")
			}
			c.must("DELETE FROM t WHERE k = 3", "UPDATE t SET n = 1, k = k WHERE k = 2", "UPDATE t SET stem = DEFAULT WHERE s = 'ann'",
				"CREATE TRIGGER idle BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION idle()",
				"UPDATE t SET stem = DEFAULT", "ALTER TABLE t ALTER stem TYPE text", "INSERT INTO t VALUES (3, 'zoé')")
			c.gives("INSERT INTO t VALUES (1, 'zoé')", "ERROR 23505")
		})
	}
}

func TestKeyIsAddedInBatchesBesideAStaleIndex(t *testing.T) {
	c := withOldRegexps(t, `CREATE TABLE t (id int NOT NULL, s text); INSERT INTO t SELECT i, 'zoé' FROM generate_series(1, 500) i;
		CREATE INDEX ON t (substring(s FROM '[a-z_]+'))`)
	c.gives("ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE")
	c.gives("SELECT count(*) FROM pg_index WHERE indcheckxmin", "| 0 |")
	c.gives(`SELECT count(*) FROM t WHERE substring(s FROM '\w+') = 'zoé'`, "| 500 |")
}

func TestUpgradeTakesNoEnumForATypeThatTheGrammarNames(t *testing.T) {
	for name, want := range map[string]string{"integer": "integer", "int": "integer", "decimal": "numeric", "boolean": "boolean"} {
		c := withOldRegexps(t, `CREATE SCHEMA guest; CREATE TYPE guest."`+name+`" AS ENUM (); CREATE TABLE log (a regtype DEFAULT '`+name+`')`)
		c.gives("INSERT INTO log DEFAULT VALUES RETURNING a", "| "+want+" |")
	}
}
