package node

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
	"tidewater/internal/txn"
)

// format4 returns a copy of a data folder that a release of format 4 wrote, less some files.
func format4(t *testing.T, without ...string) string {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/format4")); err != nil {
		t.Fatal(err)
	}
	for _, name := range without {
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func assemble(t *testing.T, dir string) (*Cores, *cluster.Board, error) {
	cores, board, err := assembleOn(t, vfs.Default, dir)
	if err == nil {
		t.Cleanup(func() { cores.close() })
	}
	return cores, board, err
}

func assembleOn(t *testing.T, fs vfs.FS, dir string) (*Cores, *cluster.Board, error) {
	settings, source := config.Defaults(), clock.System()
	settings.Nodes = []config.Node{{Name: "east-1", Site: "east"}, {Name: "central-1", Site: "central"}, {Name: "west-1", Site: "west"}}
	board := cluster.NewBoard(cluster.Process{Node: "west-1", Boot: 1}, source)
	cores, err := Assemble(Parts{
		Settings: settings, Board: board, Clock: source, FS: fs, Dir: dir, NewParker: txn.NewParker,
		Env: func(actor.Part) actor.Env { return actortest.NewEnv(t) },
		OpenEngine: func() (store.Engine, error) {
			return store.OpenEngine(fs, filepath.Join(dir, "store"), 1<<20, slog.New(slog.DiscardHandler))
		},
	})
	return cores, board, err
}

func TestDataFolderOfFormat4IsRead(t *testing.T) {
	cores, board, err := assemble(t, format4(t))
	if err != nil {
		t.Fatal(err)
	}
	if epoch := board.View.Load().Epoch; epoch.Number != 2 || len(epoch.Members) != 3 || len(epoch.Past) != 1 {
		t.Errorf("the epoch is %+v", epoch)
	}
	if stored := board.Store.Load(); stored.Durable != keys.All || stored.Flushed == 0 {
		t.Errorf("the store has %d buckets, up to %d", stored.Durable.Len(), stored.Flushed)
	}
	segments := 0
	for range cores.logs.Owners {
		segments++
	}
	if segments != 3 {
		t.Errorf("%d of 3 segments were read", segments)
	}
}

func TestDataFolderOfFormat5IsRead(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/format5")); err != nil {
		t.Fatal(err)
	}
	cores, board, err := assemble(t, dir)
	if err != nil {
		t.Fatal(err)
	}
	if stored := board.Store.Load(); stored.Durable != keys.All || stored.Flushed == 0 {
		t.Errorf("the store has %d buckets, up to %d", stored.Durable.Len(), stored.Flushed)
	}
	segments := 0
	for _, owner := range cores.logs.Owners {
		if owner.Cluster == board.View.Load().Epoch.Cluster && owner.Node == "west-1" {
			segments++
		}
	}
	if segments != 2 {
		t.Errorf("%d of 2 segments were read", segments)
	}
}

func TestFilesOfFormat4AreRefusedWithoutTheirControlFile(t *testing.T) {
	for _, without := range [][]string{{"control"}, {"control", "log"}, {"control", "store"}} {
		if _, _, err := assemble(t, format4(t, without...)); err == nil || !strings.Contains(err.Error(), "nothing says which cluster") {
			t.Errorf("without %v: %v", without, err)
		}
	}
}

// The last byte of control's file says whether the folder has ever been of format 4.
func TestFilesOfFormat4AreRefusedInAFolderThatWasBegunLater(t *testing.T) {
	for upgraded := range byte(2) {
		dir := format4(t)
		path := filepath.Join(dir, "control")
		state, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		state = append(state, upgraded)
		state[4] = byte(wire.Format5)
		binary.LittleEndian.PutUint32(state, wire.Checksum(state[4:]))
		if err := os.WriteFile(path, state, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, _, err := assemble(t, dir); (err == nil) != (upgraded == 1) {
			t.Errorf("with upgraded = %d: %v", upgraded, err)
		}
	}
}
