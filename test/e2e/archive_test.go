package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
	"tidewater/internal/server/status"
)

// startArchiver returns a function that kills it.
func startArchiver(t *testing.T, dir string, nodes ...lab.Node) (kill func()) {
	cmd := exec.CommandContext(t.Context(), labtest.Binary, "archive", dir, "--every", "500ms")
	for _, n := range nodes {
		cmd.Args = append(cmd.Args, "--url", n.HTTP)
	}
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	check(t, cmd.Start())
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	t.Cleanup(kill)
	return kill
}

func reportOf(t *testing.T, l *lab.Lab, n lab.Node) *status.Report {
	report, err := operate(t, l, n).Status(t.Context())
	check(t, err)
	return report
}

func awaitArchived(t *testing.T, l *lab.Lab, n lab.Node, ts int64) {
	t.Helper()
	eventually(t, fmt.Sprint("the archive reaches ", ts), func() bool {
		archive := reportOf(t, l, n).Archive
		return archive != nil && archive.Through >= clock.Timestamp(ts)
	})
}

func TestRestoreUndoesAMistakenDelete(t *testing.T) {
	source := labtest.Up(t, labtest.Options(2))
	loadFerrolink(t, source)
	dir, steady := filepath.Join(t.TempDir(), "commits"), source.Select("east-2")[0]
	backup := filepath.Join(t.TempDir(), "backup")
	c := connect(t, source, steady.Name)
	c.must(`CREATE TABLE notes (id serial PRIMARY KEY, note text); INSERT INTO notes (note) VALUES ('kept'), ('changed'), ('deleted');
		CREATE TABLE dropped AS SELECT 1 AS id; CREATE TABLE emptied AS SELECT 1 AS id`)
	archivers := append(source.Select("west"), steady)
	kill := startArchiver(t, dir, archivers...)
	awaitArchived(t, source, steady, 1)
	says(t, source, false, "another archiver", "archive "+dir+" --url "+steady.HTTP)

	var mistake int64
	var entriesBefore string
	whilePeakRuns(t, workload.RTTOf(source.RTT), targets(t, source), func() {
		says(t, source, true, "100%", "backup "+backup+" --rate 8000 --url "+steady.HTTP)
		c.must("UPDATE notes SET note = 'anew' WHERE id = 2; DELETE FROM notes WHERE id = 3; DROP TABLE dropped; TRUNCATE emptied")

		t.Log("the archiver is away while a large commit is made, and the adjudicator is lost")
		kill()
		c.must("CREATE TABLE large (id int PRIMARY KEY, filler text)")
		c.must("INSERT INTO large SELECT i, repeat(i::text, 40) FROM generate_series(1, 30000) i")
		adjudicator := string(reportOf(t, source, steady).Ranges[0].Adjudicator)
		check(t, errors.Join(source.Kill(adjudicator), source.Start(adjudicator)))
		awaitHealthy(t, source, steady)
		c = connect(t, source, steady.Name)
		c.must("ALTER TABLE notes ADD COLUMN tag int DEFAULT 7; CREATE UNIQUE INDEX by_note ON notes (note)")
		_, altered := c.lastCommit()
		startArchiver(t, dir, archivers...)
		awaitArchived(t, source, steady, altered)

		t.Log("the archiver's node is lost")
		check(t, source.Kill(archivers[0].Name))
		c.must("CREATE ROLE clerk; CREATE SEQUENCE tickets; CREATE TEMP TABLE scratch AS SELECT 1 AS id")
		c.must("CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n'")
		c.must("SELECT setval('tickets', 5000)")
		c.expect("5001", "SELECT nextval('tickets')")
		c.must("SET tidewater.next_name = 'before'")
		c.must("INSERT INTO notes (note) VALUES ('last')")

		t.Log("the mistake")
		c.must("SET tidewater.next_name = 'mistake'")
		c.must("DELETE FROM entries WHERE kind = 'tap'")
		c.must("INSERT INTO notes (note) VALUES ('too late'); DROP TABLE large")
		_, after := c.lastCommit()
		mistake = c.number("SELECT min(commit_ts) FROM tidewater.changes(%d, 1000000) WHERE op = 'delete' AND table_name = 'entries'", altered)
		entriesBefore = c.must("SELECT count(*) FROM tidewater.changes(0, 1000000) WHERE table_name = 'entries' AND commit_ts < %d", mistake)
		awaitArchived(t, source, steady, after)
		check(t, source.Start(archivers[0].Name))
		awaitHealthy(t, source, steady)
	})
	if _, err := workload.Audit(t.Context(), workload.AuditOptions{Targets: targets(t, source)}); err == nil {
		t.Fatal("the audit does not notice the mistake")
	} else {
		t.Logf("after the mistake: %.200s", err)
	}
	metrics, err := steady.Get(t.Context(), "/metrics")
	if err != nil || !strings.Contains(string(metrics), "tidewater_archived 1") {
		t.Errorf("the metrics do not show the archive (%v)", err)
	}
	check(t, source.Down())
	says(t, source, true, "The archive is whole", "archive check "+dir)

	l := labtest.Up(t, labtest.Options(1))
	url := " --url " + l.Nodes[0].HTTP
	restore := fmt.Sprintf("restore %s --archive %s%s --before ", backup, dir, url)
	files, err := filepath.Glob(filepath.Join(dir, "*.commits"))
	check(t, err)
	var needed string
	for _, file := range files {
		if filepath.Base(file) < fmt.Sprint(mistake-1) {
			needed = file
		}
	}
	whole, err := os.ReadFile(needed)
	check(t, errors.Join(err, os.Remove(needed)))
	says(t, l, false, "nothing was changed: it has a gap", fmt.Sprint(restore, mistake))
	check(t, os.WriteFile(needed, whole[:len(whole)-1], 0o600))
	says(t, l, false, "damaged", fmt.Sprint(restore, mistake))
	check(t, os.WriteFile(needed, whole, 0o600))
	says(t, l, false, "wait for the archiver", restore+"2200-01-01T00:00:00Z")
	says(t, l, false, "use an earlier one", restore+"2020-01-01T00:00:00Z")
	connect(t, l, "east").expect("0", "SELECT count(*) FROM tidewater.changes(0, 1)")

	t.Log(says(t, l, true, "loaded", fmt.Sprint(restore, mistake)))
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
	o.Cluster.HistoryMiB = 1
	l := labtest.Up(t, o)
	dir, east := filepath.Join(t.TempDir(), "commits"), l.Nodes[0]
	kill := startArchiver(t, dir, east)
	awaitArchived(t, l, east, 1)
	kill()
	c := connect(t, l, "east")
	c.must("CREATE TABLE filler (text text)")
	c.must("INSERT INTO filler VALUES ('first')")
	_, first := c.lastCommit()
	for range 3 {
		c.must("INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
	}
	// Logs are kept until the stores have flushed them, which a new epoch brings about.
	replace(t, l, l.Select(string(reportOf(t, l, east).Ranges[0].Adjudicator))[0], labtest.Binary)
	c = connect(t, l, "east")
	eventually(t, "the history is trimmed", func() bool { return c.answer("SELECT count(*) FROM tidewater.changes(%d, 1)", first) == "ERROR 72000" })
	says(t, l, false, "no longer has the commits", "archive "+dir+" --url "+east.HTTP)

	other := labtest.Up(t, labtest.Options(1))
	says(t, other, false, "another cluster", "archive "+dir+" --url "+other.Nodes[0].HTTP)
}
