package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

// Clients that go to their site's next node when they are told 57P01 get no other error, and each of
// their requests takes effect once. The pause is only logged: journal/runs/lab.md has measured ones.
func TestRollingRestart(t *testing.T) {
	l := labtest.Up(t, labtest.Options(2))
	const clients = 12
	connect(t, l, "east").must("CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters SELECT i, 0 FROM generate_series(0, %d) i", clients)
	restarting, done := context.WithCancel(t.Context())
	var counting sync.WaitGroup
	defer counting.Wait()
	defer done()
	for id := range clients {
		counting.Go(func() {
			pause, err := countUp(restarting, l.Select(site(id)), id)
			if t.Logf("a client at %s waited at most %v", site(id), pause.Round(time.Millisecond)); err != nil {
				t.Errorf("client %d: %v", id, err)
			}
		})
	}
	for _, n := range l.Nodes {
		check(t, syscall.Kill(n.PID(), syscall.SIGTERM))
		eventually(t, n.Name+" has ended", func() bool { return !n.Running() })
		check(t, l.Start(n.Name))
		eventually(t, n.Name+" calls the cluster healthy", func() bool {
			report, err := operate(t, l, n).Status(t.Context())
			return err == nil && report.Health == status.Healthy
		})
	}
}

// countUp adds one to a row again and again until ctx ends, and returns the longest that this took.
func countUp(ctx context.Context, nodes []lab.Node, id int) (longest time.Duration, err error) {
	requests, cancel := context.WithTimeout(context.Background(), 3*patience)
	defer cancel()
	var conn *pgx.Conn
	for want, next, began := 1, id, time.Now(); ctx.Err() == nil; {
		for ; conn == nil && time.Since(began) < patience; next++ {
			conn, err = pgx.Connect(requests, nodes[next%len(nodes)].SQL)
		}
		if err != nil {
			return longest, err
		}
		var got int
		err = conn.QueryRow(requests, "UPDATE counters SET n = n + 1 WHERE id = $1 RETURNING n", pgx.QueryExecModeSimpleProtocol, id).Scan(&got)
		if told, ok := errors.AsType[*pgconn.PgError](err); ok && told.Code == "57P01" {
			conn, err = nil, conn.Close(requests)
			continue
		}
		if err != nil || got != want {
			return longest, fmt.Errorf("request %d gave %d, with the error %v", want, got, err)
		}
		longest, want, began = max(longest, time.Since(began)), want+1, time.Now()
	}
	if conn != nil {
		err = conn.Close(requests)
	}
	return longest, err
}
