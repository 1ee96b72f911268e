//go:build clients

// The tag clients adds the tests of stock drivers, and is off since they must be installed. Run them with .ci/clients after a
// change to the protocol or the catalogs. It has no journal entry; see docs/internals/testing.md.

// Package clients runs PostgreSQL's stock tools and drivers against a lab. .ci/clients installs them.
package clients

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidewater/internal/harness/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// TestClients shares one lab among the clients, with a URL for each site.
func TestClients(t *testing.T) {
	var urls []string
	for _, node := range labtest.Up(t, labtest.Options(1)).Nodes {
		urls = append(urls, node.SQL)
	}
	t.Run("psql", func(t *testing.T) { testPsql(t, urls[0]) })
	t.Run("metadata", func(t *testing.T) { testMetadata(t, urls[0]) })
	t.Run("examples", func(t *testing.T) { testExamples(t, urls) })
	t.Run("pgbench", func(t *testing.T) { testPgbench(t, urls) })
}

// run runs a program in the module's root, and returns all that it printed.
func run(t *testing.T, stdin string, command ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir, cmd.Stdin = "../..", strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func mustRun(t *testing.T, stdin string, command ...string) string {
	t.Helper()
	out, err := run(t, stdin, command...)
	if err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(command, " "), err, out)
	}
	return out
}

// query returns the rows of a query, with | between their values.
func query(t *testing.T, url, sql string) string {
	t.Helper()
	return strings.TrimSpace(mustRun(t, "", "psql", "-XAt", "-c", sql, url))
}
