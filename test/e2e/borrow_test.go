package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

// A round trip for each table in each bucket would take far longer than the command is given.
func TestBackupOfManyTablesWhileANodeIsDown(t *testing.T) {
	l := labtest.Up(t, labtest.Options(3))
	c := connect(t, l, "west")
	c.must(`DO $$ BEGIN FOR i IN 1..300 LOOP
		EXECUTE format('CREATE TABLE t%%s (k int PRIMARY KEY); INSERT INTO t%%1$s SELECT generate_series(1, %%1$s)', i);
	END LOOP; END $$`)
	c.must("CREATE TABLE wide (k int PRIMARY KEY, v text); INSERT INTO wide SELECT k, repeat(md5(k::text), 1 << 14) FROM generate_series(1, 12) k")
	digest := "SELECT count(*), md5(string_agg(md5(v), '' ORDER BY k))"
	for i := range 300 {
		digest += fmt.Sprintf(", (SELECT sum(k) FROM t%d)", i+1)
	}
	digest += " FROM wide"
	want := c.answer("%s", digest)
	if !strings.HasSuffix(want, "|45150") {
		t.Fatalf("with all nodes up: %s", want)
	}
	check(t, l.Kill("west-1"))
	c.expect(want, "%s", digest)
	path := filepath.Join(t.TempDir(), "backup")
	says(t, l, true, "100%", "backup "+path+" --url "+c.node.HTTP)
	check(t, l.Down())

	l = labtest.Up(t, labtest.Options(1))
	says(t, l, true, "loaded", "restore "+path+" --url "+l.Nodes[0].HTTP)
	connect(t, l, "east").expect(want, "%s", digest)
}
