package commitlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evict drops a synced file from the page cache. After a failed sync Linux keeps the pages that it could not
// write, and calls them clean, so the next sync succeeds and a read shows what the disk does not have.
func evict(f vfs.File) error {
	if f.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}
