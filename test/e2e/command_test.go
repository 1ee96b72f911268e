package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// tidewater runs the program in dir, which also takes its temporary files, and returns all its output.
func tidewater(t *testing.T, dir string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, labtest.Binary, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "TMPDIR="+dir)
	cmd.WaitDelay = 5 * time.Second // an error if a node keeps the output open
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func TestLabCommands(t *testing.T) {
	dir := t.TempDir() // the nodes end by themselves when it is deleted
	do := func(t *testing.T, command string) string {
		t.Helper()
		out, err := tidewater(t, dir, strings.Fields("lab "+command+" --dir relative")...)
		if err != nil {
			t.Fatalf("lab %s: %v\n%s", command, err, out)
		}
		return out
	}
	together(t, 2, func(t *testing.T, _ int) { do(t, "up --nodes-per-site 1 --rtt 20,30,40 --skew 10ms --seed 7") })
	l, err := lab.Open(filepath.Join(dir, "relative"))
	check(t, err)
	defer l.Destroy()
	east, central, west := l.Nodes[0], l.Nodes[1], l.Nodes[2]

	c := connect(t, l, "west")
	c.expect("0", "SELECT count(*) FROM tidewater.changes(0, 100)")
	c.must("CREATE TABLE t (id int PRIMARY KEY)")
	rows := 0
	insert := func(site string, least time.Duration) {
		t.Helper()
		c, began := connect(t, l, site), time.Now()
		rows++
		if c.must("INSERT INTO t VALUES (%d)", rows); time.Since(began) < least {
			t.Fatalf("a commit at %s took %v, which is under %v", site, time.Since(began), least)
		}
	}
	insert("west", 30*time.Millisecond)
	do(t, "slow west --delay 50ms --mbit 50")
	insert("west", 130*time.Millisecond)
	do(t, "heal")
	do(t, "disk all --delay 60ms")
	insert("east", 80*time.Millisecond)
	do(t, "heal")

	do(t, "cut west")
	eventually(t, "west knows that it is cut off", func() bool {
		_, err := west.Get(t.Context(), "/readyz")
		return err != nil && strings.Contains(err.Error(), "cut off")
	})
	c.expect("ERROR 57P03", "INSERT INTO t VALUES (0)")
	insert("east", 0)
	do(t, "heal")
	check(t, l.Wait(t.Context(), lab.All))

	do(t, "pause central")
	insert("east", 40*time.Millisecond)
	do(t, "clock central-1 --offset=-7ms --step=2ms")
	pid := central.PID()
	do(t, "kill central --lose-unsynced")
	if syscall.Kill(pid, 0) != syscall.ESRCH || !east.Running() {
		t.Fatal("kill did not end just its target")
	}
	together(t, 4, func(t *testing.T, i int) { do(t, []string{"start all", "start central", "resume all", "heal"}[i]) })
	if central.PID() == 0 || central.PID() == pid {
		t.Fatalf("central was process %d, and is %d", pid, central.PID())
	}

	pid = west.PID()
	check(t, syscall.Kill(pid, syscall.SIGKILL))
	if do(t, "start west"); west.PID() == 0 || west.PID() == pid {
		t.Fatal("start took a node that was dying for a running one")
	}

	do(t, "cut east central --one-way")
	do(t, "down")
	if east.Running() || central.Running() || west.Running() {
		t.Fatal("a node outlived down")
	}
	if out := do(t, "up"); !regexp.MustCompile(`central-1 +-5.0 ms +` + regexp.QuoteMeta(central.SQL)).MatchString(out) {
		t.Fatalf("central's clock or port did not outlive the restart:\n%s", out)
	}
	connect(t, l, "central").expect(fmt.Sprint(rows), "SELECT count(*) FROM t")

	if out, err := tidewater(t, dir, "lab", "kill", "north", "--dir", "relative"); err == nil || !strings.Contains(out, `no "north"`) {
		t.Fatalf("an unknown target gave %v:\n%s", err, out)
	}
}

func TestDemoAndBenchCleanUp(t *testing.T) {
	for command, want := range map[string]string{
		"demo --duration 2s --rate 100 --cards 3000":                                                  `(?s)audit .*money +\d+ cents.*psql 'postgres://`,
		"bench --duration 2s --warmup 1s --rate 100 --cards 3000 --links 20,30,40 --nodes-per-site 1": `\n[1-9][\d.]+ commits/s\n[\d.]+ ms p99 above the floor.*\n[1-9][\d.]+ us CPU/commit\n$`,
	} {
		dir := t.TempDir()
		out, err := tidewater(t, dir, strings.Fields(command)...)
		if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 || !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("%s ended with %v, and left %v:\n%s", command, err, left, out)
		}
	}
}
