package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/config"
	"tidewater/internal/storage/store"
)

// loneNode returns the options of a node whose peers never come.
func loneNode(t *testing.T) Options {
	options := Options{Cluster: config.Defaults(), Name: "east", DataDir: t.TempDir(), Machine: RealMachine(), Logger: slog.New(slog.DiscardHandler)}
	options.Cluster.CacheMiB = 1
	for _, site := range []string{"east", "central", "west"} {
		const anyPort = "127.0.0.1:0"
		options.Cluster.Nodes = append(options.Cluster.Nodes, config.Node{Name: site, Site: site, Peer: anyPort, SQL: anyPort, HTTP: anyPort})
	}
	return options
}

func TestDataFolderOutlastsAPowerLoss(t *testing.T) {
	options := loneNode(t)
	root := options.DataDir
	options.DataDir = filepath.Join(root, "tidewater", "east") + "/"
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var synced sync.Map
	options.Machine.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && ctx.Err() == nil {
			synced.Store(op.Path, true)
		} else if op.Kind == errorfs.OpOpen && filepath.Base(op.Path) == "control" {
			stop()
		}
		return nil
	}))
	if err := Run(ctx, options); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{root, filepath.Join(root, "tidewater")} {
		if _, ok := synced.Load(dir); !ok {
			t.Errorf("%s was not synced before the node began", dir)
		}
	}
}

func TestClosingThatHangsIsGivenUp(t *testing.T) {
	if awaitClosing(t.Context(), time.Millisecond, func() { <-t.Context().Done() }) {
		t.Error("the files are said to be closed")
	}
}

func TestNodeKeepsItsStoreWhileSyncsFail(t *testing.T) {
	options := loneNode(t)
	dir := filepath.Join(options.DataDir, "store")
	open := func() store.Engine {
		engine, err := store.OpenEngine(vfs.Default, dir, 1<<20, options.Logger)
		if err != nil {
			t.Fatal(err)
		}
		return engine
	}
	engine := open()
	batch := engine.NewBatch()
	batch.Set([]byte("key"), []byte("value"))
	if err := errors.Join(batch.Commit(), engine.Flush(), engine.Close()); err != nil {
		t.Fatal(err)
	}

	// The node is stopped at its third start, by when it could have set aside two stores.
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var starts atomic.Int32
	options.Machine.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && filepath.Base(op.Path) == "control" && starts.Add(1) == 3 {
			stop()
		}
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && (strings.HasPrefix(op.Path, dir) || op.Path == options.DataDir) {
			return syscall.EIO
		}
		return nil
	}))
	if err := Run(ctx, options); err != nil {
		t.Fatalf("the node did not try again: %v", err)
	}

	engine = open()
	defer engine.Close()
	snapshot := engine.Snapshot()
	defer snapshot.Close()
	if value, err := snapshot.Get([]byte("key")); string(value) != "value" {
		t.Fatalf("the store has %q (%v) for its row", value, err)
	}
}

// A node that is to start over waits for its backups, and exits if that takes too long.
func TestBackupThatNobodyReadsDoesNotKeepAProcess(t *testing.T) {
	alive, die := context.WithCancel(t.Context())
	n, p, began := new(node), &process{alive: alive}, make(chan struct{})
	n.current.Store(p)
	server := httptest.NewServer(n.transacting(func(_ *process, w http.ResponseWriter, _ *http.Request) {
		close(began)
		for err := error(nil); err == nil; {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Hour)) // So does a backup.
			_, err = w.Write(make([]byte, 1<<20))
		}
	}))
	defer server.Close()
	answer, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	<-began
	if die(); !awaitClosing(t.Context(), time.Minute, p.copies.Lock) {
		t.Error("the backup still holds the process")
	}
}
