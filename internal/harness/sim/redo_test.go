package sim

import (
	"path"

	"tidewater/internal/storage/commitlog"
)

// logFiles returns a machine's segments, oldest first. If it is down, they first get what only the redo file has, so that a script can spoil any commit.
func (m *machine) logFiles() []*inode {
	if m.process == nil {
		if err := (commitlog.Disk{FS: m.disk, Dir: path.Dir(redoPath)}).ReplayRedo(); err != nil {
			m.fail("progress", "%s cannot replay its redo file: %v", m.id, err)
		}
	}
	return m.segmentFiles()
}
