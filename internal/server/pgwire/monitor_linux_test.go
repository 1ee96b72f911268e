package pgwire_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/server/pgwire"
)

func TestLoopsStatementsAreCountedOnceAndShown(t *testing.T) {
	n := startCalling(t, nil)
	c, watcher := connectPrepared(t, n), connect(t, n.url)
	const block = "Bind - begin|Execute -|Bind - many: 3 1|Execute -|Bind - pay: 1 %d|Execute -|Bind - commit|Execute -|Sync"
	sent := 0
	// A notice and an error each send a call back from the loop to its session.
	for _, odd := range []int{7, 2000000, 1} {
		before := n.db.StartedCalls()
		eventually(t, "a loop serves the block", func() bool {
			c.raw(fmt.Sprintf(block, 1))
			sent++
			return n.db.StartedCalls() > before+5
		})
		if c.raw(fmt.Sprintf(block, odd)); odd > 7 {
			c.must("ROLLBACK")
		}
	}
	for query, want := range map[string]string{
		"SELECT calls, rows, errors FROM pg_stat_statements WHERE query = 'SELECT pay($1, $2)'":                       fmt.Sprintf("%d, %[1]d, 1", sent+2),
		"SELECT calls, rows, errors FROM pg_stat_statements WHERE query LIKE '%id <= $1%'":                            fmt.Sprintf("%d, %d, 0", sent+3, 3*(sent+3)),
		"SELECT calls, rows, errors FROM pg_stat_statements WHERE query = 'COMMIT'":                                   fmt.Sprintf("%d, 0, 0", sent+2),
		fmt.Sprint("SELECT state, left(query, 8), wait_event FROM pg_stat_activity WHERE pid = ", c.cancel.ProcessID): "'idle', 'UPDATE t', 'ClientRead'",
	} {
		const asText = "SELECT concat_ws(' ', a, b, c) FROM (%s) v (a, b, c)"
		watcher.expect(watcher.must(fmt.Sprintf(asText, "SELECT "+want)), fmt.Sprintf(asText, query))
	}
}

func TestSlowLogLeavesCallsToTheLoop(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	n := startCalling(t, func(o *pgwire.Options) { o.Logger = slog.New(slog.NewTextHandler(log, nil)) })
	c := connectPrepared(t, n)
	c.must("Parse work: UPDATE t SET v = (SELECT count(*) FROM generate_series(1, $1::int)) WHERE id = 1", "Sync")
	c.must("SET log_min_duration_statement = 1")
	logged := func() int {
		text, _ := os.ReadFile(log.Name())
		return strings.Count(string(text), "generate_series")
	}
	eventually(t, "a loop begins a slow call", func() bool {
		c.untilLooped(n, "Bind - work: 1|Execute -|Sync")
		calls, lines := n.db.StartedCalls(), logged()
		if c.raw("Bind - work: 500000|Execute -|Sync"); logged() != lines+1 {
			t.Fatalf("a slow call got %d lines", logged()-lines)
		}
		return n.db.StartedCalls() > calls
	})
}
