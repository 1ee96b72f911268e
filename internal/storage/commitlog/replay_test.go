package commitlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A process is killed before it has synced a write to the redo file. The next one replays that write, and the power fails with only
// the segment's mark written.
func TestReplayedMarkNeverOutrunsTheRedoFile(t *testing.T) {
	first := vfs.NewMem()
	p := bootRedoing(t, first, redoneSince)
	p.voteForOne(0)
	voted, synced := p.voteForOne(0), filesOf(first)
	segment := p.ensure(0).head().appending.path
	p.syncOne(0)

	fs := vfs.NewCrashableMem()
	if _, err := vfs.Clone(diskWith(t, synced), fs, "", "", vfs.CloneSync); err != nil {
		t.Fatal(err)
	}
	redo, err := fs.OpenReadWrite(testRedo, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = redo.WriteAt(filesOf(first)[testRedo], 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	keepsFiles := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove {
			return errorfs.ErrInjected
		}
		return nil
	})
	if redoDisk(errorfs.Wrap(fs, keepsFiles)).ReplayRedo() == nil {
		t.Fatal("the replay was not interrupted")
	}

	left := filesOf(fs.CrashClone(vfs.CrashCloneCfg{}))
	copy(synced[segment], left[segment][:markSize])
	left[segment] = synced[segment]
	if m := restarted(t, diskWith(t, left)); m.damaged() || m.End < voted {
		t.Errorf("after a vote for %d, the next process says %+v", voted, m)
	}
}
