package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
)

func TestRestartKeepsEverything(t *testing.T) {
	o := labtest.Options(2)
	o.Cluster.Placement = "spread"
	l := labtest.Up(t, o)
	loadFerrolink(t, l)
	c := connect(t, l, "west")
	c.must("SET tidewater.next_name = 'before'")
	c.must("CREATE TABLE notes (note text); INSERT INTO notes VALUES ('kept')")
	_, commit := c.lastCommit()

	t.Log("all nodes lose power under load")
	record := runFerrolink(t, l, 4*time.Second, func(s workload.Second) {
		if s.At == 2 {
			if err := errors.Join(l.PowerOff(lab.All), l.Start(lab.All)); err != nil {
				t.Error(err)
			}
		}
	})
	check(t, l.Wait(t.Context(), lab.All))
	audit(t, l, record)

	t.Log("the cluster is stopped, and started again")
	const changes = "SELECT * FROM tidewater.changes(%d, 100000)"
	feed := connect(t, l, "east").must(changes, commit-1)
	check(t, l.Down())
	again, err := lab.Up(t.Context(), l.Dir(), o)
	check(t, err)
	defer again.Close()
	audit(t, l, record)
	together(t, len(lab.Sites), func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		c.expect("kept", "SELECT note FROM notes")
		c.expect("t", "SELECT committed AND commit_ts = %d FROM tidewater.outcome('before')", commit)
		if c.must(changes, commit-1) != feed {
			t.Fatalf("the change feed at %s is not what it was", c.node.Name)
		}
	})
}

func TestHistoryOutlivesEveryDisk(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	c := connect(t, l, "west")
	c.must("CREATE TABLE notes (note text)")
	c.must("INSERT INTO notes VALUES ('kept')")
	const changes = "SELECT * FROM tidewater.changes(0, 10)"
	feed := c.must(changes)

	for _, n := range l.Nodes {
		check(t, l.Kill(n.Name))
		check(t, errors.Join(os.RemoveAll(n.Data), l.Start(n.Name), l.Wait(t.Context(), lab.All)))
		eventually(t, n.Name+" has fetched back the beginning of the first log", func() bool {
			segments, _ := filepath.Glob(filepath.Join(n.Data, "log", "000000000001-000-000000000000001.log"))
			return len(segments) > 0
		})
	}
	together(t, len(lab.Sites), func(t *testing.T, i int) { connect(t, l, site(i)).expect(feed, changes) })
}
