package commitlog

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSecuredOutlastsARestartInItsOwnHistory(t *testing.T) {
	for generation, want := range map[uint64]int64{0: 70, 5: 0} {
		fs, full := vfs.NewMem(), true
		p := boot(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, securedFile) {
				return syscall.ENOSPC
			}
			return nil
		})), 1, 3)
		p.flushed = 70
		for range 2 { // The first write fails, which must not end the process.
			p.trimHistory()
			p.env.Settle()
			full = false
		}
		p = boot(t, fs, 2, 3)
		p.epoch.Generation = generation
		if p.trimHistory(); p.board.EverSecured.Load() != want || p.flushed != 0 {
			t.Errorf("in generation %d it tells of %d, want %d; and gives up damaged entries through %d", generation, p.board.EverSecured.Load(), want, p.flushed)
		}
	}
}

// fullDisk has no room for a new file. A node's own would wait for room, unless it is asked not to.
type fullDisk struct {
	vfs.FS
	t       *testing.T
	patient bool
}

func (d fullDisk) Impatient() vfs.FS { return fullDisk{d.FS, d.t, false} }

func (d fullDisk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if d.patient {
		d.t.Errorf("the write of %s waits for room, ahead of the removals that would make it", name)
	}
	return nil, syscall.ENOSPC
}

func TestTrimmingNeedsNoRoom(t *testing.T) {
	fs := vfs.NewMem()
	p := boot(t, fs, 1, 3)
	p.vote(5)
	p.setUsed(false)
	p.env.Settle()
	p.flushed, p.disk.FS = 70, fullDisk{fs, t, true}
	for _, hasRoom := range []bool{false, true} {
		p.trimHistory()
		p.env.Settle()
		for _, name := range []string{securedFile, usedFile} {
			if _, err := fs.Stat("data/log/" + name); (err == nil) != hasRoom {
				t.Errorf("with room (%t), the file %s gives %v", hasRoom, name, err)
			}
		}
		p.disk.FS = fs
	}
}
