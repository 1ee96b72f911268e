package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5/pgconn"
)

// gaugedFS says that as much is free as a test likes.
type gaugedFS struct {
	vfs.FS
	free *atomic.Uint64
}

func (fs gaugedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: fs.free.Load()}, nil
}

// startCluster runs three nodes in this process, and returns where the first takes SQL.
func startCluster(t *testing.T, fs vfs.FS) (address string) {
	return startClusterWith(t, func(o *Options) { o.Machine.FS = fs })
}

// startClusterWith lets each node's options be changed.
func startClusterWith(t *testing.T, change func(*Options)) (address string) {
	var running sync.WaitGroup
	nodes := clusterOptions(t, change)
	runNodes(t.Context(), t, &running, nodes)
	t.Cleanup(running.Wait)
	return nodes[0].Cluster.Nodes[0].SQL
}

func clusterOptions(t *testing.T, change func(*Options)) (nodes []Options) {
	options := loneNode(t)
	// No other test has this address, so its ports are free.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	for i := range options.Cluster.Nodes {
		n := &options.Cluster.Nodes[i]
		n.Peer, n.SQL, n.HTTP = fmt.Sprint(host, ":", 7100+i), fmt.Sprint(host, ":", 7200+i), fmt.Sprint(host, ":", 7300+i)
	}
	for _, n := range options.Cluster.Nodes {
		own := options
		own.Name, own.DataDir = n.Name, t.TempDir()
		change(&own)
		nodes = append(nodes, own)
	}
	return nodes
}

func runNodes(ctx context.Context, t *testing.T, running *sync.WaitGroup, nodes []Options) {
	for _, options := range nodes {
		running.Go(func() {
			if err := Run(ctx, options); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNearlyFullDisksRefuseRowsUntilThereIsRoom(t *testing.T) {
	const reserve = 2 << 30
	free := new(atomic.Uint64)
	free.Store(100 * reserve)
	address := startCluster(t, gaugedFS{vfs.Default, free})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	// until sends a statement until it succeeds, or if an error is wanted, until it gets 53000 with those words.
	until := func(role, sql, wanted string) {
		t.Helper()
		for {
			c, err := pgconn.Connect(ctx, fmt.Sprintf("postgres://%s@%s/tidewater", role, address))
			if err == nil {
				err = c.Exec(ctx, sql).Close()
				c.Close(ctx)
			}
			answer, _ := errors.AsType[*pgconn.PgError](err)
			if wanted == "" && err == nil || wanted != "" && answer != nil && answer.Code == "53000" && strings.Contains(answer.Message, wanted) {
				return
			}
			if ctx.Err() != nil {
				t.Fatalf("%s: %s: %v", role, sql, err)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	const insert = "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 100)"
	until("tidewater", "DROP TABLE IF EXISTS t; DROP ROLE IF EXISTS a, b; CREATE USER a; CREATE USER b; CREATE TABLE t (v text); GRANT ALL ON t TO a, b", "")
	until("a", insert, "")

	free.Store(reserve + 3<<20)
	until("a", insert, "beyond its share")
	until("b", insert, "")

	free.Store(reserve)
	until("tidewater", insert, "full but for its reserve")
	until("a", "UPDATE t SET v = upper(v)", "")
	until("a", "UPDATE t SET v = v || 'x'", "full but for its reserve")
	until("a", "DELETE FROM t", "")
	until("a", "TRUNCATE t", "")

	free.Store(100 * reserve)
	until("a", insert, "")
}
