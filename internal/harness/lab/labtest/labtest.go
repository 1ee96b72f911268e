// Package labtest gives tests labs of real processes.
package labtest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
)

// Binary is the tidewater program that Main built.
var Binary string

// Main builds the tidewater program and runs the tests. A package that uses labs calls it from TestMain.
// Under -short it builds nothing, since Up then skips its test.
func Main(m *testing.M) {
	if flag.Parse(); testing.Short() {
		m.Run()
		return
	}
	dir, err := os.MkdirTemp("", "tidewater-binary-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	Binary = filepath.Join(dir, "tidewater")
	if out, err := exec.Command("go", "build", "-o", Binary, "tidewater/cmd/tidewater").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, out))
	}
	m.Run()
}

// Options returns the options of a lab with so many nodes a site, which run Binary and end with the tests.
func Options(nodesPerSite int) lab.Options {
	o := lab.Defaults()
	o.Cluster.RepairAfter = 30 * time.Second // No test waits ten minutes for a repair.
	o.NodesPerSite = nodesPerSite
	o.Launch = lab.Launch{Binary: Binary, Tied: true}
	return o
}

// Up starts a lab that lasts as long as the test. The test fails if a node crashes or leaves anything reserved,
// and if it fails it shows the end of each node's log.
func Up(t testing.TB, o lab.Options) *lab.Lab {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	l, err := lab.Up(t.Context(), t.TempDir(), o)
	if err != nil {
		t.Fatal(err)
	}
	return watch(t, l)
}

// Prepare is Up, but leaves it to the test to start the nodes.
func Prepare(t testing.TB, o lab.Options) *lab.Lab {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	l, err := lab.Prepare(t.TempDir(), o)
	if err != nil {
		t.Fatal(err)
	}
	return watch(t, l)
}

func watch(t testing.TB, l *lab.Lab) *lab.Lab {
	t.Logf("lab seed %d", l.Seed)
	t.Cleanup(func() {
		for _, n := range l.Nodes {
			log, _ := os.ReadFile(n.Log)
			if at := crash.FindIndex(log); at != nil {
				t.Errorf("node %s crashed:\n%.3000s", n.Name, log[at[0]:])
			}
			if line := failedSpotCheck.Find(log); line != nil {
				t.Errorf("node %s: %s", n.Name, line)
			}
		}
		if !t.Failed() {
			checkBalances(t, l)
		}
		if t.Failed() {
			for _, n := range l.Nodes {
				t.Logf("the log of %s ends:\n%s", n.Name, n.LogTail(15))
			}
		}
		if err := l.Destroy(); err != nil {
			t.Error(err)
		}
	})
	return l
}

var failedSpotCheck = regexp.MustCompile(`(a commit differs from its spot check|spot checks have met a bug).*`)

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIG[A-Z]+: )`)
