package oldstore

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/storage/lsm"
)

// A loss of power may keep any of the names in a folder that were not synced. So the marker's may outlast the manifest's.
func TestManifestIsDurableBeforeItsMarkerExists(t *testing.T) {
	disk, markers := vfs.NewCrashableMem(), 0
	if err := disk.MkdirAll("store", 0o700); err != nil || lsm.SyncDir(disk, "") != nil {
		t.Fatal(err)
	}
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if at := strings.Index(op.Path, "."+manifestPrefix); op.Kind == errorfs.OpCreate && at >= 0 {
			markers++
			if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat(disk.PathJoin("store", op.Path[at+1:])); err != nil {
				t.Errorf("%s is created, and after a loss of power: %v", op.Path, err)
			}
		}
		return nil
	}))
	for range 2 {
		engine, err := open(watched, "store", quiet)
		if err != nil || engine.Close() != nil {
			t.Fatal(err)
		}
	}
	if markers == 0 {
		t.Error("no marker was created")
	}
}
