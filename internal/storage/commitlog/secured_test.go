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
