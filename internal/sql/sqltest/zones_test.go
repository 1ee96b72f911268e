package sqltest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
)

// summerTime is a zone file with the rules that Mexico City had until 2022.
func summerTime() []byte {
	header := "TZif2" + string(make([]byte, 15+4*4)) + "\x00\x00\x00\x01\x00\x00\x00\x04"
	block := header + "\xff\xff\xab\xa0\x00\x00CST\x00"
	return []byte(block + block + "\nCST6CDT,M4.1.0,M10.5.0\n")
}

// Package time reads ZONEINFO only once, so the test runs in a process of its own.
func TestZonesAreTheMachinesOnlyUntilFormat12(t *testing.T) {
	const marker = "TIDEWATER_TEST_OLD_ZONES"
	if os.Getenv(marker) == "" {
		t.Parallel()
		dir := t.TempDir()
		if err := errors.Join(os.Mkdir(filepath.Join(dir, "America"), 0o700), os.WriteFile(filepath.Join(dir, "America", "Mexico_City"), summerTime(), 0o600)); err != nil {
			t.Fatal(err)
		}
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), marker+"=1", "ZONEINFO="+dir, "TZ=Asia/Tokyo")
		if out, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	s, finalize := serverUpgrading(t, wire.Format11, wire.Format12)
	c, report := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (at timestamptz, s text); INSERT INTO t VALUES ('2026-07-01 05:30Z', '2026-06-30 23:30 America/Mexico_City')",
		"CREATE FUNCTION by_clause(at timestamptz) RETURNS date IMMUTABLE LANGUAGE sql SET timezone = 'America/Mexico_City' AS 'SELECT at::date'",
		"CREATE FUNCTION by_text(s text) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN s; END'")
	// Each has an expression, and what that gives with summer time and without.
	indexed := map[string][3]string{
		"at_zone":   {"(at AT TIME ZONE 'America/Mexico_City')::date", "2026-07-01", "2026-06-30"},
		"truncated": {"date_trunc('day', at, 'America/Mexico_City')", "2026-07-01 05:00Z", "2026-06-30 06:00Z"},
		"clause":    {"by_clause(at)", "2026-07-01", "2026-06-30"},
		"parsed":    {"by_text(s)", "2026-07-01 04:30Z", "2026-07-01 05:30Z"},
	}
	for name, e := range indexed {
		c.must("CREATE UNIQUE INDEX " + name + " ON t ((" + e[0] + "))")
	}
	expect := func(c *client, rules int) {
		for name, e := range indexed {
			c.findsBy(name, "SELECT count(*) FROM t WHERE "+e[0]+" = '"+e[rules]+"'", "| 1 |")
		}
		c.gives("SELECT at::date FROM t", "| "+indexed["at_zone"][rules]+" |")
	}
	c.must("SET timezone = 'America/Mexico_City'")
	expect(c, 1)
	report.must("SET timezone = 'America/Mexico_City'", "BEGIN READ ONLY; TABLE t")
	finalize()
	expect(report, 1)
	expect(c, 2)
	c.gives("INSERT INTO t TABLE t", "ERROR 23505")
}

func TestWhatAFunctionComputedFromAnUnknownZoneIsRebuilt(t *testing.T) {
	s, finalize := upgradingServer(t)
	c := s.connect("tidewater", "tidewater")
	const orNull = " IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN %s; EXCEPTION WHEN others THEN RETURN NULL; END'"
	c.must("CREATE FUNCTION seconds(s text) RETURNS int IMMUTABLE RETURN extract(epoch FROM s::timestamptz)",
		"CREATE FUNCTION try_at(s text) RETURNS timestamptz"+fmt.Sprintf(orNull, "s"),
		"CREATE FUNCTION try_seconds(s text) RETURNS int"+fmt.Sprintf(orNull, "seconds(s)"),
		"CREATE FUNCTION known(s text) RETURNS bool IMMUTABLE RETURN try_at(s) IS NOT NULL",
		"CREATE TABLE t (s text); INSERT INTO t VALUES ('2027-01-10 12:00 IST')")
	functions := []string{"try_at", "try_seconds", "known"}
	for _, f := range functions {
		c.must("CREATE INDEX by_" + f + " ON t (" + f + "(s))")
	}
	c.gives("SELECT known(s) FROM t", "| f |")
	finalize()
	c.gives("SELECT known(s) FROM t", "| t |")
	for _, f := range functions {
		c.findsBy("by_"+f, fmt.Sprintf("SELECT count(*) FROM t WHERE %s(s) = %[1]s('2027-01-10 12:00 IST')", f), "| 1 |")
	}
}

func TestWhatAFunctionComputedFromItsNumericZoneIsNotTrusted(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	const hour = "(at timestamptz) RETURNS int IMMUTABLE LANGUAGE sql SET timezone = 9 AS $$SELECT extract(hour FROM at AT TIME ZONE current_setting(%s))::int$$"
	c.must("CREATE FUNCTION plainly"+fmt.Sprintf(hour, "'TimeZone'"), "CREATE FUNCTION obscurely"+fmt.Sprintf(hour, "'time' || 'zone'"),
		"CREATE TABLE t (at timestamptz); CREATE INDEX by_plainly ON t (plainly(at)); CREATE INDEX ON t (obscurely(at))")
	s.edit(func(c *catalog.Catalog) {
		for _, f := range c.Functions {
			f.Settings[0].Shown = "9"
		}
		c.Format, c.RowFormat = wire.Format9, wire.Format9
	})
	c.must("INSERT INTO t VALUES ('2027-01-10Z'); ALTER TABLE t ADD CHECK (plainly(at) = 15)")
	s.migrate()
	c.findsBy("by_plainly", "SELECT count(*) FROM t WHERE plainly(at) = 9", "| 1 |")
	c.gives("SELECT count(*) FROM t WHERE obscurely(at) = 9", "| 1 |")
	c.gives("SELECT convalidated FROM pg_constraint WHERE contype = 'c'", "| f |")
}
