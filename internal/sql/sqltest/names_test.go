package sqltest

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhichNameTheNextWriteGets(t *testing.T) {
	const lookup = `WITH RECURSIVE tree (oid) AS (SELECT 1007::oid UNION SELECT typelem FROM pg_type JOIN tree USING (oid)) SELECT array_agg(oid) FROM tree`
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE TABLE t ()")
	for i, k := range []struct{ before, named string }{
		{"BEGIN | SET LOCAL NAME | SELECT 1 | COMMIT", "f"},
		{"SET LOCAL NAME", "f"},
		{"SELECT set_config('tidewater.next_name', 'ID', true)", "f"},
		{"BEGIN | SET LOCAL NAME", "t"},
		{"BEGIN | SET LOCAL tidewater.next_name = 'other' | SET NAME | COMMIT", "t"},
		{"BEGIN | SAVEPOINT a | SET NAME | ROLLBACK TO a | COMMIT", "f"},
		{"BEGIN | TABLE t | SAVEPOINT a | SET NAME | ROLLBACK TO a | COMMIT", "f"},
		{"BEGIN | SAVEPOINT a | SET NAME | RELEASE a", "t"},
		{"BEGIN | SET NAME | SAVEPOINT a | SET tidewater.next_name = 'other' | ROLLBACK TO a", "t"},
		{"BEGIN | SET NAME | SAVEPOINT a | TABLE t | ROLLBACK TO a", "t"},
		{"BEGIN | SET NAME | SAVEPOINT a | TABLE t | ROLLBACK TO a | ROLLBACK", "f"},
		{"SET NAME | " + lookup, "t"},
		{"SET NAME | " + strings.Replace(lookup, " ", strings.Repeat(" ", 8<<10), 1), "t"},
		{"SET NAME | WITH t AS (TABLE t) SELECT FROM t, pg_type", "f"},
		{"SET NAME | SELECT FROM (WITH t AS (TABLE pg_type) TABLE t) x WHERE EXISTS (TABLE t)", "f"},
	} {
		id := fmt.Sprint("name-", i)
		c.must(strings.Split(strings.NewReplacer("NAME", "tidewater.next_name = '"+id+"'", "ID", id).Replace(k.before), " | ")...)
		c.must("INSERT INTO t DEFAULT VALUES", "COMMIT")
		c.gives(fmt.Sprintf("SELECT count(*) > 0 FROM tidewater.changes(0, 1000) WHERE name = '%s' AND op = 'insert' -- %.100s", id, k.before), "| "+k.named+" |")
	}
	c.gives("BEGIN; INSERT INTO t DEFAULT VALUES; SET LOCAL tidewater.next_name = 'late'", "ERROR 25001")
}

func TestSetConfigReturnsTheNameThatItSets(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.gives("SELECT set_config('tidewater.next_name', 'first', false)", "| first |")
	c.gives("SELECT set_config('tidewater.next_name', 'second', false)", "| second |")
}

// The guide tells a client to send a request again after each of these, which would repeat the first commit.
func TestProcedureThatHasCommittedIsNotToldToStartAgain(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE TABLE t (); SELECT pg_advisory_lock(1)")
	for code, failure := range map[string]string{"55P03": "pg_advisory_lock(1)", "57P01": "pg_terminate_backend(pg_backend_pid())"} {
		for first, want := range map[string]string{"NULL": code, "INSERT INTO t DEFAULT VALUES": "40003"} {
			c := s.connect("tidewater", "tidewater")
			c.must("SET lock_timeout = 1")
			c.gives("DO $$BEGIN "+first+"; COMMIT; PERFORM "+failure+"; END$$", "ERROR "+want)
		}
	}
}
