package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
)

// startArchiver returns a function that sends it a signal, and waits for its end.
func startArchiver(t *testing.T, dir string, nodes ...lab.Node) (stop func(os.Signal) error) {
	cmd := exec.CommandContext(t.Context(), labtest.Binary, "archive", dir, "--every", "500ms")
	for _, n := range nodes {
		cmd.Args = append(cmd.Args, "--url", n.HTTP)
	}
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	check(t, cmd.Start())
	wait := sync.OnceValue(cmd.Wait)
	t.Cleanup(func() { _ = wait() })
	return func(signal os.Signal) error { return errors.Join(cmd.Process.Signal(signal), wait()) }
}

// awaitReach waits until a node's metrics say that the backup or the archive has passed a time.
func awaitReach(t *testing.T, l *lab.Lab, n lab.Node, kind string, past time.Time) {
	t.Helper()
	eventually(t, fmt.Sprintf("the %s has passed %v", kind, past), func() bool {
		page, err := operate(t, l, n).Do(t.Context(), http.MethodGet, "/metrics", nil)
		check(t, err)
		metrics, err := io.ReadAll(page)
		check(t, errors.Join(err, page.Close()))
		found := regexp.MustCompile(`\ntidewater_` + kind + `_timestamp_seconds (.*)`).FindSubmatch(metrics)
		if found == nil {
			return false
		}
		seconds, err := strconv.ParseFloat(string(found[1]), 64)
		check(t, err)
		return seconds > float64(past.UnixMilli())/1e3
	})
}

func TestRestoreUndoesAMistakenDelete(t *testing.T) {
	source := labtest.Up(t, labtest.Options(2))
	loadFerrolink(t, source)
	report, err := operate(t, source, source.Nodes[0]).Status(t.Context())
	check(t, err)
	// In each site one node has the clients, and the other may be killed.
	var staying workload.Targets
	var steady, doomed lab.Node
	adjudicator := string(report.Ranges[0].Adjudicator)
	for _, site := range lab.Sites {
		nodes := source.Select(site)
		if nodes[0].Name == adjudicator {
			slices.Reverse(nodes)
		}
		steady, doomed = nodes[0], nodes[1]
		check(t, staying.Add(site, steady.SQL))
	}
	dir, backup := filepath.Join(t.TempDir(), "commits"), filepath.Join(t.TempDir(), "backup")
	c := connect(t, source, steady.Name)
	c.must(`CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE notes (id serial PRIMARY KEY, note text);
		INSERT INTO notes (note) VALUES ('kept'), ('changed'), ('deleted');
		CREATE TABLE dropped AS SELECT 'glad'::mood AS mood; CREATE TABLE emptied AS SELECT 1 AS id`)

	var restore, entriesBefore string
	underLoad(t, source, staying, func() {
		began := time.Now()
		stop := startArchiver(t, dir, doomed, steady)
		says(t, source, true, "100%", "backup "+backup+" --rate 8000 --url "+steady.HTTP)
		c.must("UPDATE notes SET note = 'anew' WHERE id = 2; DELETE FROM notes WHERE id = 3; DROP TABLE dropped; TRUNCATE emptied")
		awaitReach(t, source, steady, "archive", began)

		t.Log("the archiver is away while a large commit is made, and the adjudicator is lost")
		_ = stop(os.Kill)
		c.must("CREATE TABLE large (id int PRIMARY KEY, filler text)")
		c.must("INSERT INTO large SELECT i, repeat(i::text, 40) FROM generate_series(1, 30000) i")
		check(t, errors.Join(source.Kill(adjudicator), source.Start(adjudicator), source.Wait(t.Context(), lab.All)))
		c.must("ALTER TABLE notes ADD COLUMN tag int DEFAULT 7; CREATE UNIQUE INDEX by_note ON notes (note)")
		stop = startArchiver(t, dir, doomed, steady)
		awaitReach(t, source, steady, "archive", time.Now())
		awaitReach(t, source, source.Select(adjudicator)[0], "backup", began.Add(-time.Second))

		t.Log("the archiver's node is lost")
		check(t, source.Kill(doomed.Name))
		c.must("CREATE ROLE clerk; CREATE SEQUENCE tickets; CREATE TEMP TABLE scratch AS SELECT 1 AS id")
		c.must("CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n'")
		c.must("SELECT setval('tickets', 5000)")
		c.expect("5001", "SELECT nextval('tickets')")
		c.must("SET tidewater.next_name = 'before'")
		c.must("INSERT INTO notes (note) VALUES ('last')")
		awaitReach(t, source, steady, "archive", time.Now())
		check(t, errors.Join(source.Start(doomed.Name), source.Wait(t.Context(), lab.All)))

		t.Log("the mistake")
		c.must("SET tidewater.next_name = 'mistake'")
		deleted := c.must("WITH gone AS (DELETE FROM entries RETURNING 1) SELECT count(*) FROM gone")
		_, mistake := c.lastCommit()
		c.must("INSERT INTO notes (note) VALUES ('too late'); DROP TABLE large")
		check(t, stop(os.Interrupt))
		if _, err := workload.Audit(t.Context(), workload.AuditOptions{Targets: staying}); err == nil {
			t.Fatal("the audit does not notice the mistake")
		}

		t.Log("it is undone in the running cluster, whose audit then finds every fare that was acknowledged")
		restore, entriesBefore = fmt.Sprintf("restore %s --archive %s --before %d --url ", backup, dir, mistake), deleted
		says(t, source, false, "already exists", restore+steady.HTTP+" --table entries")
		says(t, source, false, "there was no table", restore+steady.HTTP+" --table dropped")
		says(t, source, true, "loaded "+deleted+" rows", restore+steady.HTTP+" --table entries --as entries_before")
		c.must("INSERT INTO entries SELECT * FROM entries_before")
		c.expect("ERROR 23505", "INSERT INTO entries_before SELECT * FROM entries_before LIMIT 1")
		whole, err := os.ReadFile(backup)
		check(t, err)
		for _, content := range [][]byte{whole[:len(whole)-1], whole} {
			piped := exec.CommandContext(t.Context(), labtest.Binary, "restore", "-", "--table", "dropped", "--url", steady.HTTP)
			piped.Stdin = bytes.NewReader(content)
			if out, err := piped.CombinedOutput(); (err == nil) != (len(content) == len(whole)) {
				t.Fatalf("%d of the backup's %d bytes gave %v: %s", len(content), len(whole), err, out)
			}
		}
		c.expect("glad", "SELECT mood FROM dropped WHERE mood > 'sad'")
	})
	check(t, source.Down())
	says(t, source, true, "The archive is whole", "archive check "+dir)

	t.Log("all of the database is restored to the same moment")
	l := labtest.Up(t, labtest.Options(1))
	says(t, l, false, "another cluster", "archive "+dir+" --url "+l.Nodes[0].HTTP)
	says(t, l, true, "loaded", restore+l.Nodes[0].HTTP)
	_, err = workload.Audit(t.Context(), workload.AuditOptions{Targets: targets(t, l)})
	check(t, err)
	c = connect(t, l, "central")
	c.expect(entriesBefore, "SELECT count(*) FROM entries")
	c.expect("kept|7\nanew|7\nlast|7", "SELECT note, tag FROM notes ORDER BY id")
	c.expect("ERROR 23505", "INSERT INTO notes (note) VALUES ('last')")
	c.expect("t", "INSERT INTO notes (note) VALUES ('new') RETURNING id > (SELECT id FROM notes WHERE note = 'last')")
	c.expect("t", "SELECT nextval('tickets') > 5001")
	c.expect("30000|t", "SELECT count(*), bool_and(filler = repeat(id::text, 40)) FROM large")
	c.expect("ERROR 42P01", "SELECT * FROM dropped")
	c.expect("0", "SELECT count(*) FROM emptied")
	c.expect("0", "SELECT count(*) FROM pg_class WHERE relpersistence = 't'")
	c.expect("42|clerk", "SELECT twice(21), rolname FROM pg_roles WHERE rolname = 'clerk'")
	c.expect("t", "SELECT committed FROM tidewater.outcome('before')")
	c.expect("f", "SELECT committed FROM tidewater.outcome('mistake')")
	audit(t, l, runFerrolink(t, l, time.Second, nil))
}

// An archiver that has been away for longer than the logs reach must not go on as if nothing were missing.
func TestArchiverRefusesToLeaveAGap(t *testing.T) {
	o := labtest.Options(1)
	o.Cluster.HistoryMiB, o.Cluster.HistoryAge = 1, time.Second // The logs wait for a reader for 12 s.
	l := labtest.Up(t, o)
	dir, east := filepath.Join(t.TempDir(), "commits"), l.Nodes[0]
	stop := startArchiver(t, dir, east)
	awaitReach(t, l, east, "archive", time.Now())
	check(t, stop(os.Interrupt))
	c := connect(t, l, "east")
	c.must("CREATE TABLE filler AS SELECT 'first' AS text")
	_, first := c.lastCommit()
	for range 3 {
		c.must("INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
	}
	// Logs are kept until the stores have flushed them, which a new epoch brings about.
	check(t, errors.Join(l.Drain("central"), l.Start("central"), l.Wait(t.Context(), lab.All)))
	eventually(t, "the history is trimmed", func() bool { return c.answer("SELECT count(*) FROM tidewater.changes(%d, 1)", first) == "ERROR 72000" })
	says(t, l, false, "the archive would have a gap", "archive "+dir+" --url "+east.HTTP)
	startArchiver(t, dir+"-anew", east)
	awaitReach(t, l, east, "archive", time.Now())
}
