package node

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The first start on a folder of an earlier release loses power before each of its writes in turn.
// The next start must find all that an undisturbed one does.
func TestUpgradeIsInterruptedAtEveryWrite(t *testing.T) {
	for _, release := range []string{"0f3ed47", "099e3b7", "0f3ed47-then-099e3b7"} {
		t.Run(release, func(t *testing.T) {
			unpacked, disk := t.TempDir(), vfs.NewCrashableMem()
			if err := exec.Command("tar", "-xzf", filepath.Join("../../../test/upgrade/testdata", release, "data.tar.gz"), "-C", unpacked).Run(); err != nil {
				t.Fatal(err)
			}
			if _, err := vfs.Clone(vfs.Default, disk, filepath.Join(unpacked, "west-1", "data"), "data", vfs.CloneSync); err != nil {
				t.Fatal(err)
			}
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})

			var mu sync.Mutex
			var crashed []*vfs.MemFS
			random := rand.New(rand.NewPCG(1, 0))
			want := describeStart(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				for kept := 0; kept <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; kept += 50 {
					crashed = append(crashed, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
				}
				return nil
			})))
			if len(crashed) < 30 {
				t.Fatalf("the start had only %d points of failure", len(crashed))
			}
			for i, left := range crashed {
				if got := describeStart(t, left); got != want {
					t.Fatalf("after loss of power %d, a start finds\n%s\nand not\n%s", i, got, want)
				}
			}
		})
	}
}

func describeStart(t *testing.T, fs vfs.FS) string {
	cores, board, err := assembleOn(t, fs, "data")
	if err != nil {
		t.Fatal(err)
	}
	defer cores.close()
	return fmt.Sprintf("%+v\n%+v\n%+v\n%+v", board.View.Load().Epoch, board.Store.Load(), maps.Collect(cores.logs.Owners), cores.logs.Voted())
}
