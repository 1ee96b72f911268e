package sqltest

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/config"
	"tidewater/internal/base/ports"
	"tidewater/internal/server/node"
	"tidewater/internal/txn"
)

// leastSizes make every transaction that writes a large one, and every scan a long one.
var leastSizes = txn.Sizes{
	RunBytes: 1, RequestBytes: 4096, PieceBytes: 1, FragmentBytes: 64, RequestsAhead: 192,
	NarrowBytes: txn.UsualSizes.NarrowBytes, LeastWindow: txn.UsualSizes.LeastWindow,
	FirstPage: 1, LastPage: 64, WorkMemory: 1, SummarizeShort: true,
}

// startNodes runs a cluster of three within the process, and returns the URL of one.
func startNodes(t *testing.T) string {
	dir, cluster := t.TempDir(), config.Defaults()
	addresses, err := ports.Reserve(dir, 9)
	if err != nil {
		t.Fatal(err)
	}
	cluster.Name, cluster.CacheMiB, cluster.RowMemoryMiB = "sqltest", 8, 16
	for i, site := range []string{"east", "central", "west"} {
		own := addresses[3*i:]
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: site, Site: site, SQL: own[0], HTTP: own[1], Peer: own[2]})
	}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	t.Cleanup(stop)
	for _, n := range cluster.Nodes {
		options := node.Options{Cluster: cluster, Name: n.Name, DataDir: filepath.Join(dir, n.Name), Machine: node.RealMachine(), Logger: slog.New(slog.DiscardHandler)}
		running.Go(func() {
			if err := node.Run(ctx, options); err != nil {
				t.Error(err)
			}
		})
	}
	for _, n := range cluster.Nodes {
		for deadline := time.Now().Add(patience); !isReady(n); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("node %s is not ready", n.Name)
			}
		}
	}
	return "postgres://tidewater@" + cluster.Nodes[0].SQL + "/tidewater?sslmode=disable"
}

func isReady(n config.Node) bool {
	answer, err := http.Get("http://" + n.HTTP + "/readyz")
	if err != nil {
		return false
	}
	answer.Body.Close()
	return answer.StatusCode == http.StatusOK
}

// isMishap reports whether an answer is one that a cluster may give when a busy machine stalls its nodes.
func isMishap(answer []string) bool {
	return slices.Contains([]string{"40001", "40003", "53000", "57P03"}, sqlstate(answer))
}

func TestPiecesAndPagesChangeNoAnswer(t *testing.T) {
	if !isThorough() {
		t.Skip("it starts clusters")
	}
	usual := txn.UsualSizes
	t.Cleanup(func() { txn.UsualSizes = usual })
	txn.UsualSizes = leastSizes
	var cutShort atomic.Int32
	t.Cleanup(func() {
		if n := int(cutShort.Load()); n > len(scripts(t))/2 {
			t.Errorf("%d scripts were cut short", n)
		}
	})
	// Idle clusters take CPU too, and many at once would starve each other.
	clusters := make(chan struct{}, min(4, (runtime.GOMAXPROCS(0)+1)/2))
	for _, path := range scripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			clusters <- struct{}{}
			t.Cleanup(func() { <-clusters })
			line := runUntilMishap(t, path)
			if line == 0 {
				return
			}
			switch again := runUntilMishap(t, path); again {
			case 0:
			case line:
				t.Errorf("line %d has failed on two clusters, so it is no mishap", line)
			default:
				cutShort.Add(1)
				t.Skip("two runs were cut short")
			}
		})
	}
}

// runUntilMishap judges a script on a new cluster. It returns the line at which that ended early, or 0.
func runUntilMishap(t *testing.T, path string) (line int) {
	t.Run("cluster", func(t *testing.T) {
		c := dialURL(t, startNodes(t))
		for _, s := range readScript(t, path) {
			got := c.run(s.sql)
			if isMishap(got) && !isMishap(s.answer) {
				line = s.line
				t.Logf("line %d got %s, and the rest depends on it: %s", s.line, sqlstate(got), c.message)
				return
			}
			c.judge(path, s, got, true)
		}
	})
	return line
}
