package sqltest

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
)

// findsBy is gives for a query that must use an index.
func (c *client) findsBy(index, sql, line string) {
	c.t.Helper()
	if plan := strings.Join(c.run("EXPLAIN "+sql), "\n"); !strings.Contains(plan, index) {
		c.t.Errorf("%s does not use %s:\n%s", sql, index, plan)
	}
	c.gives(sql, line)
}

// tail changes its meaning in a way that no step of the upgrade knows of.
const tail = "CREATE FUNCTION tail(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n % 1000; END';"

// changeMeaning leaves the server as the last format would have, if to that one 100 had meant 1000.
func (s editable) changeMeaning() {
	s.edit(func(c *catalog.Catalog) {
		replaceIn(c, "% 1000", "% 100")
		c.Format, c.RowFormat = wire.Spoken.Newest-1, wire.Spoken.Newest-1
	})
}

func (s editable) indexIDs() map[string]uint32 {
	ids := map[string]uint32{}
	s.edit(func(c *catalog.Catalog) {
		for _, t := range c.Tables {
			for _, index := range t.Indexes {
				ids[index.Name] = uint32(index.ID)
			}
		}
	})
	return ids
}

const setAside = "SELECT coalesce(string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid), 'none') FROM pg_index WHERE indcheckxmin"

func TestUpgradeRebuildsJustTheIndexesThatAreWrong(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	c.must(tail + `CREATE TABLE t (k int PRIMARY KEY, n int, small int);
		INSERT INTO t SELECT i, CASE i WHEN 7 THEN 199 WHEN 8 THEN 500 END, CASE WHEN i < 100 THEN i END FROM generate_series(1, 3000) i;
		CREATE UNIQUE INDEX called ON t (tail(n)); CREATE INDEX built_in ON t ((n % 1000));
		CREATE INDEX lacks_one ON t (small) WHERE n % 1000 = 0; CREATE UNIQUE INDEX has_one_more ON t (small) WHERE n % 1000 = 500;
		CREATE UNIQUE INDEX sound ON t (tail(small)); CREATE INDEX sound_part ON t (n) WHERE small % 1000 < 9; CREATE INDEX sound_column ON t (n)`)
	s.changeMeaning()
	before := s.indexIDs()
	if log := s.migrate(); log != "" {
		t.Error(log)
	}
	for name, id := range s.indexIDs() {
		if kept := id == before[name]; kept != strings.HasPrefix(name, "sound") {
			t.Errorf("the entries of %s have been kept: %v", name, kept)
		}
	}
	c.gives(setAside, "| none |")
	c.findsBy("called", "SELECT k FROM t WHERE tail(n) = 99", "| 7 |")
	c.findsBy("built_in", "SELECT k FROM t WHERE n % 100 = 99", "| 7 |")
	c.gives("INSERT INTO t VALUES (0, 99)", "ERROR 23505")
}

func TestUpgradeLeavesToTheUserWhatBreaksAConstraint(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	c.must(tail + `CREATE TABLE t (n int, small int, CONSTRAINT broken CHECK (n % 1000 > 100), CONSTRAINT holds CHECK (tail(small) > 0));
		CREATE UNIQUE INDEX tails ON t (tail(n)); INSERT INTO t VALUES (101, 1), (201, NULL); ALTER TABLE t ADD CONSTRAINT never CHECK (n > 0) NOT VALID;
		CREATE TABLE g (n int, small int, wrong int GENERATED ALWAYS AS (tail(n)) STORED, sound int GENERATED ALWAYS AS (tail(small)) STORED UNIQUE);
		INSERT INTO g VALUES (101, 1)`)
	s.changeMeaning()
	log := s.migrate()
	for _, want := range []string{"index=tidewater.public.tails", "constraint=broken", "column=wrong"} {
		if !strings.Contains(log, want) || strings.Count(log, "\n") != 3 {
			t.Errorf("the log should have three lines, and %s:\n%s", want, log)
		}
	}
	if log := s.migrate(); log != "" {
		t.Errorf("it has tried again: %s", log)
	}
	c.gives(setAside, "| tails |")
	c.gives("SELECT count(*) FROM t WHERE tail(n) = 1", "| 2 |")
	c.gives("SELECT string_agg(conname, ' ' ORDER BY conname) FROM pg_constraint WHERE NOT convalidated", "| broken never |")
	c.gives("SELECT wrong FROM g", "| 1 |")
	c.gives("INSERT INTO g VALUES (2, 1)", "ERROR 23505")
	c.must("INSERT INTO g VALUES (2, 2)")
}

func TestUpgradeJudgesATableByAllItsPartitions(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	c.must(tail + `CREATE TABLE t (n int CHECK (tail(n) > 0), g int GENERATED ALWAYS AS (tail(n)) STORED) PARTITION BY RANGE (n);
		CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100); CREATE TABLE high PARTITION OF t DEFAULT;
		CREATE INDEX tails ON t (tail(n)); INSERT INTO t VALUES (1), (200)`)
	s.changeMeaning()
	s.migrate()
	c.gives(setAside, "| none |")
	c.findsBy("tail", "SELECT n FROM t WHERE tail(n) = 0", "| 200 |")
	c.gives("SELECT n FROM t WHERE g = 0", "| 200 |")
	c.gives("SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND convalidated", "| 0 |")
}

func TestUpgradeRunsATablesCodeAsItsOwnerWould(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	root := s.connect("tidewater", "tidewater")
	root.must("CREATE USER ann", "CREATE DATABASE annex OWNER ann", "ALTER ROLE ann SET search_path = lib")
	ann := s.connect("ann", "annex")
	ann.must(`CREATE SCHEMA lib; CREATE SCHEMA app;` + tail + `SET search_path = app, lib; CREATE TABLE seen (n int);
		CREATE FUNCTION near(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN tail(n); END';
		CREATE FUNCTION far(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN near(n) || session_user::text; END';
		CREATE FUNCTION notes(n int) RETURNS bool LANGUAGE sql AS 'INSERT INTO seen VALUES (n) RETURNING true';
		CREATE TABLE t (n int, small int CHECK (notes(small))); INSERT INTO t VALUES (101, 1);
		CREATE UNIQUE INDEX wrong ON t (near(n)); CREATE UNIQUE INDEX sound ON t (far(small))`)
	root.must("ALTER ROLE ann NOLOGIN")
	s.changeMeaning()
	before := s.indexIDs()
	if log := s.migrate(); s.indexIDs()["sound"] != before["sound"] || strings.Contains(log, "sound") {
		t.Error("a sound index has not been confirmed", log)
	}
	ann.findsBy("wrong", "SELECT n FROM t WHERE near(n) = 1", "| 101 |")
	ann.gives("SELECT count(*) FROM seen", "| 1 |")
}

// Rebuilt by another path than its writers have, it would be wrong for them.
func TestUpgradeRebuildsNoIndexWhoseFunctionsDependOnThePath(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	c.must(`CREATE FUNCTION inner_key(n int) RETURNS int IMMUTABLE RETURN n; CREATE SCHEMA app; CREATE FUNCTION app.inner_key(n int) RETURNS int IMMUTABLE RETURN -n;
		CREATE FUNCTION key_of(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN inner_key(n); END'; CREATE TABLE t (n int)`,
		"SET search_path = app, public", "CREATE INDEX by_path ON t (key_of(n)); CREATE INDEX built_in ON t ((n % 1000)); INSERT INTO t VALUES (101)")
	s.changeMeaning()
	s.migrate()
	c.gives(setAside, "| none |")
	c.findsBy("by_path", "SELECT n FROM t WHERE key_of(n) = -101", "| 101 |")
}

func TestFunctionThatNeverReturnsHoldsUpNoUpgrade(t *testing.T) {
	defer func(usual time.Duration) { engine.LongestStall = usual }(engine.LongestStall)
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	c.must(`CREATE FUNCTION spin(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN WHILE n % 1000 = 0 LOOP END LOOP; RETURN n; END';
		CREATE TABLE t (n int); CREATE INDEX spinning ON t (spin(n)); INSERT INTO t VALUES (100)`)
	s.changeMeaning()
	engine.LongestStall = 500 * time.Millisecond
	s.migrate()
	c.gives(setAside, "| spinning |")
}

func TestMeaningsChangeWithTheCatalogAndNotBefore(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c, report := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (s text); CREATE TABLE other ()")
	s.edit(func(c *catalog.Catalog) { c.Format, c.RowFormat = wire.Format10, wire.Format10 })
	c.must(`CREATE FUNCTION bare(s text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN regexp_replace(s, ' \yLtd', ''); EXCEPTION WHEN others THEN RETURN s; END$$`,
		"CREATE UNIQUE INDEX names ON t (bare(s)); INSERT INTO t VALUES ('Acme Ltd')")
	const byIndex = "SELECT bare(s) FROM t WHERE bare(s) = bare('Acme Ltd')"
	c.findsBy("names", byIndex, "| Acme Ltd |") // The cluster has the newest format all along.
	report.must("BEGIN READ ONLY; TABLE other")
	writer := s.connect("tidewater", "tidewater")
	writer.must("BEGIN; INSERT INTO t VALUES ('Bolt Ltd')")
	s.migrate()
	report.findsBy("names", byIndex, "| Acme Ltd |")
	writer.gives("COMMIT", "ERROR 40001")
	c.findsBy("names", byIndex, "| Acme |")
	c.gives("INSERT INTO t VALUES ('Acme')", "ERROR 23505")
}

func TestUpgradeTrustsNothingThatHasComeToDependOnTheClient(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format10, wire.Format11)
	c := s.connect("tidewater", "tidewater")
	c.must(`CREATE FUNCTION inet_client_addr() RETURNS text IMMUTABLE RETURN NULL;
		CREATE FUNCTION actor(s text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN s || coalesce(inet_client_addr()::text, ''); END$$;
		CREATE TABLE t (s text, who text GENERATED ALWAYS AS (actor(s)) STORED); CREATE INDEX actors ON t (actor(s)); INSERT INTO t VALUES ('ada')`)
	finalize()
	c.gives(setAside, "| actors |")
	c.gives("SELECT who = actor(s) AND who <> s FROM t WHERE actor(s) = actor('ada')", "| t |")
}

func TestViewsKeepTheFieldsThatTheyHaveSelectedByAnAlias(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format10, wire.Format11)
	c := s.connect("tidewater", "tidewater")
	const swapped = " FROM (SELECT x AS l FROM legs x (id, dst, src)) s"
	c.must("CREATE TABLE legs (id int, src int, dst text); INSERT INTO legs VALUES (1, 10, 'b')",
		"CREATE VIEW fields AS SELECT (l).src, (l).dst"+swapped, "CREATE VIEW star AS SELECT src, dst FROM (SELECT (l).*"+swapped+") a",
		"CREATE VIEW nested AS SELECT src, dst FROM (SELECT (l).src, (l).dst"+swapped+" WHERE (l).dst = 10 ORDER BY src) a",
		"CREATE VIEW direct AS SELECT (x).src, (x).dst FROM legs x (id, dst, src)", "CREATE MATERIALIZED VIEW kept AS SELECT (l).src, (l).dst"+swapped,
		"CREATE FUNCTION bound() RETURNS text RETURN (SELECT (l).src"+swapped+")")
	for range 2 {
		c.must("REFRESH MATERIALIZED VIEW kept")
		for _, view := range []string{"fields", "star", "nested", "direct", "kept"} {
			c.gives("SELECT src, dst FROM "+view, "| b | 10 |")
		}
		c.gives("SELECT bound()", "| b |")
		finalize()
	}
}

// Release 0.3.0 has finalized without that.
func TestRefreshStoresNoRowOfOtherTypes(t *testing.T) {
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	c.must("CREATE MATERIALIZED VIEW kept AS SELECT length('ab') AS n")
	s.edit(func(c *catalog.Catalog) { replaceIn(c, "length(", "lower(") })
	c.gives("REFRESH MATERIALIZED VIEW kept", "ERROR 42804")
	c.gives("TABLE kept", "| 2 |")
}

func TestLonePrefixOfToCharChangesWithTheFormat(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format11, wire.Format12)
	c := s.connect("tidewater", "tidewater")
	const reference = "SELECT to_char(d, 'STMT-YYYY') FROM t"
	c.must("CREATE TABLE t (d timestamp, s text CHECK (s = to_char(d, 'STMT-YYYY'))); INSERT INTO t VALUES ('2027-01-10', 'STMT-2027')")
	c.gives(reference, "| STMT-2027 |")
	finalize()
	c.gives(reference, "| ST-2027 |")
	c.gives("SELECT convalidated FROM pg_constraint WHERE conname = 't_check'", "| f |")
}

func TestWhatOneUpgradeCouldNotMendIsAuditedByTheNext(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	c.must(tail + "CREATE TABLE t (n int CHECK (tail(n) > 0), wrong int GENERATED ALWAYS AS (tail(n)) STORED); INSERT INTO t VALUES (110)")
	for _, step := range []struct {
		from, to, valid string
		format          wire.Format
	}{{"% 1000", "% 100", "| t |", wire.Format11}, {"% 100", "% 10", "| f |", wire.Format12}} {
		s.edit(func(c *catalog.Catalog) {
			replaceIn(c, step.from, step.to)
			c.Format, c.RowFormat = step.format-1, step.format-1
		})
		if err := s.engine.Migrate(t.Context(), s.db, step.format, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		c.gives("SELECT convalidated FROM pg_constraint WHERE contype = 'c'", step.valid)
	}
}
