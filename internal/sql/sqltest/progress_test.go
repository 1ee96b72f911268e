package sqltest

import (
	"strings"
	"testing"
)

// A statement's own functions look at its progress, so there is no race.
func TestBulkWorkShowsItsProgress(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(`CREATE FUNCTION copied() RETURNS text LANGUAGE sql AS $$ SELECT pg_stat_clear_snapshot();
			SELECT concat_ws(' ', command, relid::regclass, bytes_processed, tuples_processed > 0) FROM pg_stat_progress_copy $$;
		CREATE FUNCTION phase() RETURNS text LANGUAGE sql AS $$ SELECT pg_stat_clear_snapshot();
			SELECT coalesce(max(phase), 'none') FROM pg_stat_progress_alter_table $$;
		CREATE TABLE t (n int, seen text DEFAULT copied())`)
	if _, err := c.conn.CopyFrom(t.Context(), strings.NewReader("123\n"), "COPY t (n) FROM STDIN"); err != nil {
		t.Fatal(err)
	}
	c.must("ALTER TABLE t ADD during text DEFAULT phase()", "ALTER TABLE t ADD CHECK (phase() = 'validating constraint')")
	c.gives("SELECT seen, during, phase(), copied() IS NULL FROM t", "| COPY FROM t 4 t | rewriting table | none | t |")
}

func TestBuildShowsItsProgress(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must(`CREATE TABLE t AS SELECT generate_series(1, 2100) AS n;
		CREATE FUNCTION looks(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF n = 2100 AND EXISTS (SELECT FROM pg_stat_progress_create_index WHERE relid = 't'::regclass AND phase = 'building index' AND tuples_done = 2000) THEN
				RAISE 'shown';
			END IF;
			RETURN n;
		END $$`)
	c.gives("CREATE INDEX ON t (looks(n))", "ERROR P0001")
	c.gives("SELECT count(*) FROM pg_stat_progress_create_index", "| 0 |")
}
