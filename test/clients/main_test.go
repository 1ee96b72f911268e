//go:build clients

// The tag clients adds the tests of stock drivers, and is off since they must be installed. Run them with .ci/clients after a
// change to the protocol or the catalogs. It has no journal entry; see docs/testing.md.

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

// program returns one that runs in the module's root.
func program(t *testing.T, command ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir = "../.."
	return cmd
}

// run returns all that a program printed.
func run(t *testing.T, stdin string, command ...string) (string, error) {
	cmd := program(t, command...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// results returns a program's standard output. Its runtime and its libraries may warn of anything beside that.
func results(t *testing.T, command ...string) string {
	t.Helper()
	cmd, warnings := program(t, command...), new(strings.Builder)
	cmd.Stderr = warnings
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s\n%s", strings.Join(command, " "), err, warnings, out)
	}
	return string(out)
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
