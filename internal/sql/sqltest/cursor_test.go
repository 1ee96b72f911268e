package sqltest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// shows ends the test unless a line is in the answer.
func (c *client) shows(t *testing.T, sql, line string) {
	t.Helper()
	if err := c.lacks(sql, line); err != nil {
		t.Fatal(err)
	}
}

func TestCursorFollowsTheTimeZoneAndTheRole(t *testing.T) {
	c := withTwoRows(t)
	c.must("CREATE ROLE clerk")
	c.must(`BEGIN; SET LOCAL timezone = 'UTC';
		DECLARE c CURSOR FOR SELECT (timestamptz '2020-01-01 00:00' + v * interval '1 h')::text, current_user FROM t`)
	c.must("SET LOCAL timezone = 'Asia/Tokyo'; SET LOCAL ROLE clerk")
	c.shows(t, "FETCH 1 FROM c", "| 2020-01-01 09:00:00+09 | clerk |")
	c.must("SET LOCAL timezone = 'UTC'; RESET ROLE")
	c.shows(t, "FETCH 1 FROM c", "| 2020-01-01 00:00:00+00 | tidewater |")
}

// The role is newer than the cursor's catalog, which takes whom it does not know for a superuser.
func TestFunctionOfACursorHasThePresentRolesPrivileges(t *testing.T) {
	c := withTwoRows(t)
	c.must("CREATE FUNCTION peek() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM t'")
	c.must("BEGIN; DECLARE c CURSOR FOR SELECT peek() FROM t")
	c.shows(t, "FETCH 1 FROM c", "| 2 |")
	c.must("CREATE ROLE clerk; SET LOCAL ROLE clerk")
	c.shows(t, "FETCH 1 FROM c", "ERROR 42501")
}

func TestCursorThatOnlyReadsGoesOnInAReadOnlyTransaction(t *testing.T) {
	c := withTwoRows(t)
	c.must(`CREATE FUNCTION f(i int) RETURNS int LANGUAGE plpgsql AS $$
		DECLARE n int; BEGIN EXECUTE 'SELECT 7' INTO n; IF i = 3 THEN DELETE FROM t; END IF; RETURN n; END$$`)
	c.must("BEGIN; DECLARE c CURSOR FOR SELECT f(i) FROM generate_series(1, 3) i; FETCH 1 FROM c")
	c.must("SET TRANSACTION READ ONLY")
	c.shows(t, "FETCH 1 FROM c", "| 7 |")
	c.shows(t, "FETCH 1 FROM c", "ERROR 25006")
}

func TestStableFunctionThatIsBoundLateSeesNoWriteOfItsStatement(t *testing.T) {
	c := withTwoRows(t)
	c.must(`CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET v = v + 1; SELECT 1';
		CREATE FUNCTION f() RETURNS int STABLE LANGUAGE plpgsql AS $$
		DECLARE k CURSOR FOR SELECT max(v), bump() FROM t; most int; one int;
		BEGIN OPEN k; FETCH k INTO most, one; CLOSE k; RETURN most; END$$`)
	c.shows(t, "SELECT f(), f()", "| 0 | 0 |")
}

func TestSetConfigRefusesAForbiddenRole(t *testing.T) {
	c := tidewater(t)
	c.shows(t, "SELECT set_config('role', 'nobody', false), current_user", "ERROR 22023")
	c.shows(t, "SELECT current_user", "| tidewater |")
}

func TestHeldCursorGivesWhatItsQueryWould(t *testing.T) {
	const query = `SELECT 'pg_class'::regclass, ARRAY['int4'::regtype, NULL], ROW(1.5, NULL, 'a'::mood, 2::real, ROW('{"a": 1}'::jsonb, '::1'::inet, 'b'::char(3))),
		ARRAY[ROW(interval '1 day')], 'infinity'::timestamptz, to_timestamp(0), '{}'::interval[], NULL::interval`
	c := tidewater(t)
	c.must("CREATE TYPE mood AS ENUM ('a')", "DECLARE kept CURSOR WITH HOLD FOR "+query+" FROM generate_series(1, 3)", "SET timezone = 'Asia/Tokyo'")
	row := func(sql string, format int16) [][]byte {
		result := c.conn.ExecParams(t.Context(), sql, nil, nil, nil, []int16{format}).Read()
		if result.Err != nil {
			t.Fatalf("%s: %v", sql, result.Err)
		}
		return result.Rows[0]
	}
	for format := range int16(2) {
		if got, want := row("FETCH kept", format), row(query, format); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("in format %d, got %q, want %q", format, got, want)
		}
	}
	want, wire := row(query, 0), c.conn.Frontend()
	wire.Send(&pgproto3.Execute{Portal: "kept"})
	wire.Send(&pgproto3.Sync{})
	if err := wire.Flush(); err != nil {
		t.Fatal(err)
	}
	m, err := wire.Receive()
	if got, isRow := m.(*pgproto3.DataRow); !isRow || !slices.EqualFunc(got.Values, want, bytes.Equal) {
		t.Errorf("Execute gave %q and %v, want %q", m, err, want)
	}
}
