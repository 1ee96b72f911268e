package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// TestLargestCommitsCanBeReadBack makes commits at the contract's limits, whose JSON is far larger than
// their bytes, while one site is down.
func TestLargestCommitsCanBeReadBack(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	c := connect(t, l, "east")
	var columns strings.Builder
	for i := range 60 {
		fmt.Fprintf(&columns, ", customer_column_%d int", i)
	}
	c.must("CREATE TABLE wide (id int PRIMARY KEY%s); CREATE TABLE escaped (id int PRIMARY KEY, body text)", columns.String())
	_, created := c.lastCommit()
	check(t, l.Kill("west"))
	eventually(t, "two sites commit", func() bool { return c.answer("DELETE FROM wide WHERE id = 0") == "DELETE 0" })
	c.must("INSERT INTO wide (id) SELECT generate_series(1, 100000)")
	c.must("INSERT INTO escaped VALUES (1, repeat(chr(1), 32 << 20))")
	c.must("INSERT INTO wide (id) VALUES (0)")
	check(t, l.Start("west"))

	for _, site := range lab.Sites {
		c, after := connect(t, l, site), created
		eventually(t, site+" has caught up", func() bool { return c.answer("SELECT count(*) FROM wide") == "100001" })
		for _, want := range []struct{ rows, bytes int }{{100000, 150 << 20}, {1, 6 * 32 << 20}, {1, 0}} {
			rows, bytes := 0, 0
			query := fmt.Sprintf("SELECT commit_ts, new_row FROM tidewater.changes(%d, 1)", after)
			result := c.conn.PgConn().ExecParams(c.context(), query, nil, nil, nil, nil)
			for ; result.NextRow(); rows++ {
				fmt.Sscan(string(result.Values()[0]), &after)
				bytes += len(result.Values()[1])
			}
			if _, err := result.Close(); err != nil || rows != want.rows || bytes < want.bytes {
				t.Fatalf("%s: %s gave %d rows of %d bytes and error %v, want %+v", site, query, rows, bytes, err, want)
			}
		}
	}

	backup, restored := filepath.Join(t.TempDir(), "backup"), labtest.Up(t, labtest.Options(1))
	says(t, l, true, "100%", "backup "+backup+" --url "+c.node.HTTP)
	says(t, restored, true, "loaded", "restore "+backup+" --url "+restored.Nodes[0].HTTP)
	connect(t, restored, "west").expect("100001|33554432", "SELECT (SELECT count(*) FROM wide), length(body) FROM escaped")
}

func TestFeedShowsAnEmptyingInItsPlaceAfterARollback(t *testing.T) {
	c := connect(t, labtest.Up(t, labtest.Options(1)), "east")
	const rewrite = "ALTER TABLE t ALTER n TYPE bigint USING n * 100"
	for _, step := range []struct{ undone, kept, want string }{
		{"TRUNCATE t", "INSERT INTO t VALUES (5, 5); TRUNCATE t", "t insert 5, t delete"},
		{"CREATE TABLE x (id int PRIMARY KEY); INSERT INTO x VALUES (1)", "TRUNCATE t; INSERT INTO t VALUES (1, 7)", "t delete, t insert 7"},
		{rewrite, "UPDATE t SET n = 2; " + rewrite, "t update 2, t delete, t insert 200"},
		{"TRUNCATE t; TRUNCATE t; INSERT INTO t VALUES (3, 3)", "TRUNCATE t; INSERT INTO t VALUES (2, 2); TRUNCATE t; INSERT INTO t VALUES (3, 3)",
			"t delete, t insert 2, t delete, t insert 3"},
		// Other tables keep their places.
		{"SELECT", "INSERT INTO t VALUES (2, 2); INSERT INTO u VALUES (8); TRUNCATE t; INSERT INTO u VALUES (9)", "t insert 2, u insert 8, t delete, u insert 9"},
	} {
		c.must("DROP TABLE IF EXISTS t, u; CREATE TABLE u (n int); CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
		_, filled := c.lastCommit()
		c.must("BEGIN; SAVEPOINT s; %s; ROLLBACK TO s; %s; COMMIT", step.undone, step.kept)
		c.expect(step.want, "SELECT string_agg(concat_ws(' ', table_name, op, new_row -> 'n'), ', ') FROM tidewater.changes(%d, 1)", filled)
	}
}
