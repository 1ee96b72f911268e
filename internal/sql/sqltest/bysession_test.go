package sqltest

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
)

func (s editable) lowerFormat() {
	s.edit(func(c *catalog.Catalog) { c.Format, c.RowFormat = wire.Format11, wire.Format11 })
}

func TestUpgradeKeepsWhatIsRightForTheSessionsOfItsWriters(t *testing.T) {
	t.Parallel()
	for name, of := range map[string]struct{ setting, body string }{
		"zone":          {"timezone = 'Asia/Tokyo'", "RETURN at::date;"},
		"western zone":  {"timezone = 'America/Lima'", "RETURN (at + interval '8 hours')::date;"},
		"intervals":     {"intervalstyle = iso_8601", "RETURN at - timestamptz '2027-01-01Z';"},
		"setting":       {"app.pepper = 'zz'", "RETURN current_setting('app.pepper', true);"},
		"needed":        {"app.pepper = 'zz'", "RETURN current_setting('app.pepper');"},
		"role":          {"work_mem = '8MB'", "RETURN current_user;"},
		"path":          {"search_path = public, ext", "RETURN far();"},
		"caught":        {"search_path = public, ext", "RETURN far(); EXCEPTION WHEN others THEN RETURN NULL;"},
		"namesake":      {"search_path = ext, public", "RETURN twin();"},
		"another table": {"search_path = ext, public", "RETURN (SELECT count(*) FROM twins);"},
		"privilege":     {"work_mem = '8MB'", "RETURN ext.closed();"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newEditable(t)
			root := s.connect("tidewater", "tidewater")
			root.must(`CREATE USER app; CREATE ROLE own; CREATE SCHEMA ext; GRANT USAGE ON SCHEMA ext TO PUBLIC;
				CREATE FUNCTION ext.far() RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION ext.closed() RETURNS int IMMUTABLE RETURN 1;
				REVOKE EXECUTE ON FUNCTION ext.closed FROM PUBLIC; GRANT EXECUTE ON FUNCTION ext.closed TO app;
				CREATE FUNCTION ext.twin() RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION twin() RETURNS int IMMUTABLE RETURN 2;
				CREATE TABLE twins AS SELECT 1; CREATE TABLE ext.twins (); GRANT SELECT ON twins, ext.twins TO PUBLIC;
				CREATE FUNCTION key_of(at timestamptz) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN ` + of.body + ` END$$;
				CREATE TABLE t (at timestamptz, said text, g text GENERATED ALWAYS AS (key_of(at)) STORED, CHECK (said IS NOT DISTINCT FROM key_of(at)));
				CREATE UNIQUE INDEX keys ON t (key_of(at)); ALTER TABLE t OWNER TO own; GRANT ALL ON t TO app`)
			app := s.connect("app", "tidewater")
			const add = "INSERT INTO t SELECT at, key_of(at) FROM (SELECT timestamptz '2027-01-10 02:00+09' AS at) x"
			app.must("SET "+of.setting, add)
			s.lowerFormat()
			if log := s.migrate(); strings.Count(log, "kept as it was") != 3 || strings.Count(log, "\n") != 3 {
				t.Errorf("the log should name the index, the column and the check:\n%s", log)
			}
			root.gives(setAside, "| none |")
			root.gives("SELECT g = said, (SELECT convalidated FROM pg_constraint WHERE conname = 't_check') FROM t", "| t | t |")
			app.findsBy("keys", "SELECT count(*) FROM t WHERE key_of(at) = key_of('2027-01-10 02:00+09')", "| 1 |")
			app.gives(add, "ERROR 23505")
		})
	}
}

func TestChangedIndexIsRebuiltOnlyInASessionLikeThoseOfItsWriters(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format11, wire.Format12)
	c := s.connect("tidewater", "tidewater")
	c.must(`CREATE FUNCTION label(at timestamptz) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT to_char(at, 'STMT-DD')$$;
		CREATE TABLE alike (at timestamptz); CREATE INDEX rebuilt ON alike (label(at)); INSERT INTO alike VALUES ('2027-01-10 02:00+09')`,
		"SET timezone = 'Asia/Tokyo'",
		"CREATE TABLE unlike (at timestamptz CHECK (label(at) LIKE 'STMT%')); CREATE INDEX left_alone ON unlike (label(at)); INSERT INTO unlike TABLE alike")
	finalize()
	c.gives(setAside, "| left_alone |")
	c.gives("SELECT count(*) FROM unlike WHERE label(at) = 'ST-10'", "| 1 |")
	c.gives("SELECT convalidated FROM pg_constraint WHERE conname = 'unlike_at_check'", "| f |")
}

// It has not been kept up meanwhile.
func TestUpgradeExcusesNoIndexThatWasSetAside(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	c.must(`CREATE FUNCTION day_of(at timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT at::date';
		CREATE TABLE t (at timestamptz); CREATE INDEX days ON t (day_of(at))`)
	s.edit(func(c *catalog.Catalog) {
		for _, index := range c.Tables[0].Indexes {
			index.Stale = true
		}
	})
	c.must("INSERT INTO t VALUES ('2027-01-10')")
	s.lowerFormat()
	s.migrate()
	c.gives("SELECT count(*) FROM t WHERE day_of(at) = '2027-01-10'", "| 1 |")
}

func TestUpgradeRebuildsTheIndexesOfTenantsWhoseFunctionsHaveOneName(t *testing.T) {
	t.Parallel()
	s := newEditable(t)
	c := s.connect("tidewater", "tidewater")
	for _, tenant := range []string{"a", "b"} {
		c.must("CREATE SCHEMA "+tenant, "SET search_path = "+tenant, tail+"CREATE TABLE t (n int); CREATE UNIQUE INDEX ON t (tail(n)); INSERT INTO t VALUES (101)")
	}
	s.changeMeaning()
	s.migrate()
	c.gives(setAside, "| none |")
	c.gives("INSERT INTO t VALUES (1)", "ERROR 23505")
}

func TestZonesKeepTheNamesThatSystemsAdd(t *testing.T) {
	t.Parallel()
	c := newEditable(t).connect("tidewater", "tidewater")
	for zone, hour := range map[string]string{"posix/Asia/Tokyo": "9", "right/Europe/Paris": "1", "right/UTC": "0", "posixrules": "19", "UTC": "0"} {
		c.must("SET timezone = '" + zone + "'")
		c.gives("SELECT current_setting('timezone'), extract(hour FROM at), extract(hour FROM at AT TIME ZONE '"+zone+"') FROM (SELECT timestamptz '2027-01-01Z' AS at) x",
			"| "+zone+" | "+hour+" | "+hour+" |")
	}
	c.gives("SET timezone = 'posix/'", "ERROR 22023")
}

func TestUpgradeSeesAChangeThatOnlyTheWritersSessionShows(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format11, wire.Format12)
	c := s.connect("tidewater", "tidewater")
	c.must(`CREATE FUNCTION label(d timestamp) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT to_char(d, current_setting('app.template', true))$$;
		CREATE TABLE t (d timestamp); CREATE INDEX ON t (label(d))`, "SET app.template = 'STMT-YYYY'", "INSERT INTO t VALUES ('2027-01-10')")
	finalize()
	var evidence error
	if lines := strings.Join(c.run("SELECT count(*) FROM t WHERE label(d) = 'ST-2027'"), "\n"); strings.Contains(lines, "| 0 |") {
		evidence = errors.New("the index misses its row")
	}
	knownbug.Always(t, "upgrade-cannot-see-the-writers-session", evidence)
}
