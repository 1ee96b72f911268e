package backup

import (
	"encoding/binary"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/keys"
)

// fullDisk has no room for a table.
type fullDisk struct{ vfs.FS }

func (d fullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func TestOverlayOnAFullDiskFailsAndLeavesNothing(t *testing.T) {
	scratch := t.TempDir()
	o, err := newOverlay(fullDisk{vfs.Default}, scratch)
	if err != nil {
		t.Fatal(err)
	}
	value := make([]byte, 1<<20)
	for i := 0; i < 2*overlayQueued/len(value) && o.failed() == nil; i++ {
		o.put([]keys.Write{{Key: keys.Append(nil, keys.FirstUserTable, binary.AppendUvarint(nil, uint64(i))), Value: value}})
	}
	if err := o.close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("it has left %v (%v)", left, err)
	}
}
