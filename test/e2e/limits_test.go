package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

const shortNameAge = 4 * time.Second

// TestLimits has a lab that soon forgets names and history.
func TestLimits(t *testing.T) {
	o := labtest.Options(1)
	o.Cluster.NameAge, o.Cluster.HistoryMiB = shortNameAge, 64
	l := labtest.Up(t, o)
	run := func(name string, test func(*testing.T, *lab.Lab)) { t.Run(name, func(t *testing.T) { test(t, l) }) }

	// Two transactions stay open across a TRUNCATE, and through all that follows.
	admin, writer, reader := connect(t, l, "east"), connect(t, l, "west"), connect(t, l, "west")
	admin.must("CREATE TABLE emptied (id int PRIMARY KEY, n int); INSERT INTO emptied VALUES (1, 10), (2, 20); CREATE TABLE early (id int)")
	_, early := admin.lastCommit()
	writer.must("BEGIN; INSERT INTO early SELECT n FROM emptied WHERE id = 1")
	admin.must("UPDATE emptied SET n = 21 WHERE id = 2")
	reader.must("BEGIN; SELECT FROM early")
	admin.must("TRUNCATE emptied")
	admin.expect("t", "SELECT count(*) > 0 FROM tidewater.changes(%d, 1)", early)

	run("NamesAreKeptAndThenCollected", testNamesAreKeptAndThenCollected)
	run("LargestTransactions", testLargestTransactions)
	run("TrimmedHistory", func(t *testing.T, l *lab.Lab) { testTrimmedHistory(t, l, early) })

	// The writer is checked against the stores, which have discarded the row. The reader's snapshot has not.
	writer.expect("ERROR 40001", "COMMIT")
	reader.expect("10", "SELECT n FROM emptied WHERE id = 1")
	reader.expect("31", "SELECT sum(n) FROM emptied")
}

// refused expects an error whose message says something.
func (c client) refused(code, says, format string, args ...any) {
	c.t.Helper()
	_, err := c.query(format, args...)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != code || !strings.Contains(refusal.Message, says) {
		c.t.Fatalf("%s: %.200s\ngot %v, want %s and %q", c.node.Name, fmt.Sprintf(format, args...), err, code, says)
	}
}

func testNamesAreKeptAndThenCollected(t *testing.T, l *lab.Lab) {
	c := connect(t, l, "west")
	c.must("CREATE TABLE paid (name text)")
	pay := func(name string) string {
		c.must("SET tidewater.next_name = '%s'", name)
		return c.answer("INSERT INTO paid VALUES ('%s')", name)
	}
	began, others := time.Now(), 0
	pay("once")
	eventually(t, "the name is free again", func() bool {
		others++
		pay(fmt.Sprint("other-", others))
		return pay("once") != "ERROR 23505"
	})
	if kept := time.Since(began); kept < shortNameAge {
		t.Errorf("the name was kept for only %v", kept)
	}
	c.expect("2", "SELECT count(*) FROM paid WHERE name = 'once'")
}

func testLargestTransactions(t *testing.T, l *lab.Lab) {
	east, west := connect(t, l, "east"), connect(t, l, "west")
	west.must(`CREATE TABLE many (id int PRIMARY KEY, n int); CREATE INDEX ON many (n);
		CREATE TABLE wide (id int PRIMARY KEY, body text)`)
	west.expect("INSERT 0 100000", "INSERT INTO many SELECT i, i FROM generate_series(1, 100000) i")
	east.expect("UPDATE 100000", "BEGIN; UPDATE many SET n = -n")
	east.expect("COMMIT", "COMMIT")
	west.expect("100000|-5000050000", "SELECT count(*), sum(n) FROM many WHERE n < 0")

	const mebibytes = "INSERT INTO wide SELECT i, repeat(md5(i::text), 32768) FROM generate_series(%d, %d) i"
	west.expect("INSERT 0 32", mebibytes, 1, 32)
	east.expect("UPDATE 32", "BEGIN; UPDATE wide SET body = upper(body)")
	east.expect("COMMIT", "COMMIT")

	const rows = "INSERT INTO narrow SELECT generate_series(%d, %d)"
	west.must("CREATE TABLE narrow (n int)")
	west.must("BEGIN; "+mebibytes, 101, 200)
	west.must(rows, 1, 5_000_000)
	west.refused("54000", "10000000 rows", rows, 5_000_001, 11_000_000)
	west.expect("ROLLBACK", "COMMIT")
	west.expect("32|32", "SELECT count(*), count(*) FILTER (WHERE body = upper(repeat(md5(id::text), 32768))) FROM wide")
}

// More than the lab's history has been written since early.
func testTrimmedHistory(t *testing.T, l *lab.Lab, early int64) {
	const first = "SELECT min(table_name) FROM tidewater.changes(%d, 1)"
	c := connect(t, l, "central")
	c.must("INSERT INTO paid VALUES ('last')")
	_, last := c.lastCommit()
	together(t, len(lab.Sites), func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		eventually(t, "the history is trimmed", func() bool {
			// Until then the answer is whole: the feed never skips to what is left.
			got := c.answer(first, early)
			if got != "emptied" && got != "ERROR 72000" {
				t.Fatalf("the first change after %d is %q", early, got)
			}
			return got != "emptied"
		})
		c.refused("72000", "trimmed", first, 0)
		c.expect("paid", first, last-1)
	})
}
