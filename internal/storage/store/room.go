package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction needs room for all its output before it frees any, and only compactions free the room of deleted rows.
// So compactions are kept small beside the disk's reserve, and one that still does not fit gives up: journal/disk-room.md.
const (
	// A memtable takes one part in memTablesPerDisk, within bounds. The sizes of tables and levels follow from it.
	memTablesPerDisk         = 512
	minMemTable, maxMemTable = 2 << 20, 64 << 20

	// Compactions leave one part in lastRoomPart of the disk, up to maxLastRoom, to the logs and to flushes.
	lastRoomPart, maxLastRoom = 32, 256 << 20
	// A compaction looks at the disk each time that it has written roomCheckBytes.
	roomCheckBytes = 1 << 20
	// noRoomPause keeps Pebble from trying again at once.
	noRoomPause = 250 * time.Millisecond
)

// compactionWrites is the category under which Pebble creates a compaction's tables.
const compactionWrites vfs.DiskWriteCategory = "pebble-compaction"

// memTableSize returns that of a store in dir.
func memTableSize(fs vfs.FS, dir string) int64 {
	usage, err := fs.GetDiskUsage(fs.PathDir(dir))
	if err != nil {
		return maxMemTable
	}
	return int64(min(max(usage.TotalBytes/memTablesPerDisk, minMemTable), maxMemTable))
}

// yieldingFS cancels a compaction that is about to fill the disk, and Pebble then removes what that has written. If the
// compaction waited for room, as other writes do, it would keep the very room that it waits for.
type yieldingFS struct{ vfs.FS }

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || category != compactionWrites {
		return f, err
	}
	return &compactionOutput{File: f, fs: fs.FS, dir: fs.PathDir(name)}, nil
}

type compactionOutput struct {
	vfs.File
	fs  vfs.FS
	dir string
	// allowed is how much may be written before the next look at the disk.
	allowed int
}

func (f *compactionOutput) Write(p []byte) (int, error) {
	if f.allowed -= len(p); f.allowed < 0 {
		usage, err := f.fs.GetDiskUsage(f.dir)
		if err == nil && usage.AvailBytes < uint64(len(p))+min(usage.TotalBytes/lastRoomPart, maxLastRoom) {
			time.Sleep(noRoomPause)
			return 0, pebble.ErrCancelledCompaction
		}
		f.allowed = roomCheckBytes
	}
	return f.File.Write(p)
}
