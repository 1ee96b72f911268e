package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
)

// prerelease is the last program from before 0.1.0 that anybody ran.
const prerelease = "4d04225"

var (
	oldProgram = flag.String("prerelease", "", "that `program`, which is otherwise built from the repository's history")
	keepBackup = flag.Bool("keep-prerelease-backup", false, "rewrite testdata/prerelease/backup")
)

const keptBackup = "testdata/prerelease/backup"

// The backup was made by the old program, in the test below, so this one needs no history.
func TestPrereleaseBackupRestores(t *testing.T) { restorePrerelease(t, keptBackup) }

// This follows the runbook's "From before 0.1.0", with a cluster of the real old program.
func TestPrereleaseClusterMoves(t *testing.T) {
	old, dir := buildPrerelease(t), t.TempDir() // Its nodes end by themselves when the folder is deleted.
	run := func(command ...string) {
		t.Helper()
		if out, err := exec.CommandContext(t.Context(), old, command...).CombinedOutput(); err != nil {
			t.Fatalf("the old tidewater %s: %v\n%s", command, err, out)
		}
	}
	run("lab", "up", "--dir", dir, "--nodes-per-site", "1")
	source := readLab(t, dir)
	setup, err := os.ReadFile("testdata/prerelease/setup.sql")
	check(t, err)
	c := connect(t, source, "east")
	for statements := range strings.SplitSeq(string(setup), "\n\n") {
		c.must("%s", statements)
	}
	c.must("SET tidewater.next_name = 'done'")
	c.must("SELECT bump('c1')")
	c.expect("f", "SELECT committed FROM tidewater.outcome('never')")
	if *keepBackup {
		check(t, os.RemoveAll(keptBackup))
		run("backup", keptBackup, "--url", source.Nodes[0].HTTP)
	}
	loadFerrolink(t, source)
	record, err := workload.Run(t.Context(), workload.RunOptions{
		Plan: workload.Plan{Workload: workload.Peak, Rate: 200, Duration: 2 * time.Second, RTT: workload.RTTOf(source.RTT)}, Targets: targets(t, source),
	})
	check(t, err)
	path := filepath.Join(t.TempDir(), "last.backup")
	run("backup", path, "--url", source.Nodes[0].HTTP)
	run("lab", "down", "--dir", dir)

	east := source.Nodes[0]
	before := fingerprint(t, east.Data)
	if out, err := tidewater(t, dir, "node", "--cluster", "cluster.toml", "--name", east.Name, "--data", east.Data); err == nil ||
		!strings.Contains(out, "back it up with the program that wrote it") || fingerprint(t, east.Data) != before {
		t.Fatalf("this release should refuse the old disk, and leave it alone; it ended with %v:\n%s", err, out)
	}

	l := restorePrerelease(t, path)
	audit(t, l, record)
	audit(t, l, runFerrolink(t, l, time.Second, nil))
}

func buildPrerelease(t *testing.T) string {
	if *oldProgram != "" {
		return *oldProgram
	}
	if exec.Command("git", "cat-file", "-e", prerelease+"^{commit}").Run() != nil {
		t.Skipf("this checkout lacks the history to build %s; give -prerelease", prerelease)
	}
	dir := t.TempDir()
	build := exec.Command("sh", "-ec", `git -C ../.. archive "$1" go.mod go.sum cmd internal | tar -xC "$2"; cd "$2"; go build ./cmd/tidewater`, "sh", prerelease, dir)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", prerelease, err, out)
	}
	return filepath.Join(dir, "tidewater")
}

// readLab reads only lab.json, since the rest of an old lab is the old program's.
func readLab(t *testing.T, dir string) *lab.Lab {
	text, err := os.ReadFile(filepath.Join(dir, "lab.json"))
	check(t, err)
	l := new(lab.Lab)
	check(t, json.Unmarshal(text, l))
	return l
}

func restorePrerelease(t *testing.T, path string) *lab.Lab {
	o := labtest.Options(1)
	o.Secure = true
	l := labtest.Up(t, o)
	path, err := filepath.Abs(path)
	check(t, errors.Join(err, os.WriteFile(filepath.Join(l.Dir(), "password"), []byte(l.Password), 0o600)))
	says(t, l, true, "loaded", "restore "+path+" --password-file password --ca "+l.Authority+" --url "+l.Nodes[0].HTTP)

	c := connect(t, l, "west")
	c.expect(`1|t|-7|9007199254740993|12.345|0.1|naïve|abc|ab  |\x00ff|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|2026-02-28|2026-02-28 01:02:03.456|`+
		`2026-02-27 23:02:03+00|1 mon 2 days 03:04:05|{"a": null, "b": [1, 2.50]}|{1,NULL,3}`+"\n2"+strings.Repeat("|", 16), "SELECT * FROM kinds ORDER BY id")
	for index, condition := range map[string]string{
		"by_exact": "exact = 12.345 AND day = '2026-02-28'",
		"by_words": "lower(words) = 'naïve' AND yes",
		"by_time":  "zoned = '2026-02-27 23:02:03+00' AND span = '1 mon 2 days 03:04:05' AND near = 0.1 AND tag = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11' AND padded = 'ab'",
	} {
		c.expect("1", "SELECT id FROM kinds WHERE %s", condition)
		if plan := c.must("EXPLAIN SELECT id FROM kinds WHERE %s", condition); !strings.Contains(plan, index) {
			t.Errorf("%s is not used:\n%s", index, plan)
		}
	}
	c.expect("ERROR 23505", "INSERT INTO kinds (id, yes, words) VALUES (3, true, 'Naïve')")
	c.expect("2|since", "SELECT amount, added FROM pairs WHERE name = 'p1' AND n = 0.25")
	c.expect("ERROR 23505", "INSERT INTO pairs VALUES ('new', 1, 1, 'c7')")
	c.expect("ERROR 23514", "INSERT INTO pairs VALUES ('new', 1, 0, 'new')")
	c.expect("5", "INSERT INTO pairs (name, n) VALUES ('new', 1) RETURNING amount")
	c.expect("3", "INSERT INTO keyless VALUES ('same'); SELECT count(*) FROM keyless")
	c.expect("t", "SELECT committed FROM tidewater.outcome('done')")
	c.must("SET tidewater.next_name = 'never'")
	c.expect("ERROR 23505", "SELECT bump('c2')")
	c.expect("pairs_amount_check\npairs_code_key\npairs_pkey", "SELECT conname FROM pg_constraint WHERE conrelid = 'pairs'::regclass ORDER BY 1")
	c.expect("t", "SELECT count(*) = count(DISTINCT oid) AND min(oid) > 0 FROM pg_constraint")
	c.must("ALTER TABLE pairs RENAME TO renamed; ALTER TABLE renamed RENAME TO pairs; CREATE TABLE later (code text REFERENCES pairs (code))")

	config, err := pgx.ParseConfig(c.node.SQL)
	check(t, err)
	config.User, config.Password = "clerk", "secret"
	clerk := client{t: t, node: c.node}
	clerk.conn, err = pgx.ConnectConfig(c.context(), config)
	check(t, err)
	defer clerk.conn.Close(c.context())
	clerk.expect("31", "SELECT count(*) FROM pairs")
	clerk.expect("ERROR 42501", "DELETE FROM pairs")
	clerk.expect("ERROR 42501", "SELECT * FROM kinds")
	clerk.expect("13", "SELECT bump('c3', 10)")
	clerk.expect("t", "SELECT tidewater.status() IS NOT NULL")
	return l
}
