package commitlog

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
)

// reservingFS notes how far each file has had room allocated, and refuses every second request.
type reservingFS struct {
	vfs.FS
	reserved map[string]int64
	requests int
}

type reservingFile struct {
	vfs.File
	fs   *reservingFS
	name string
}

func (fs *reservingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return reservingFile{f, fs, name}, err
}

func (f reservingFile) Preallocate(offset, length int64) error {
	f.fs.reserved[f.name] = offset + length
	if f.fs.requests++; f.fs.requests%2 == 0 {
		return syscall.ENOSPC
	}
	return f.File.Preallocate(offset, length)
}

func TestReservedRoomIsBoundedAndLeavesTheLength(t *testing.T) {
	fs, env := &reservingFS{FS: vfs.Default, reserved: map[string]int64{}}, actortest.NewEnv(t)
	disk := Disk{FS: fs, Dir: t.TempDir(), SegmentBytes: 7 << 20}
	f := &run{env: env, disk: disk, name: Name{Epoch: 1}, first: firstIndex}
	for entry := append(NewEntry(0), make([]byte, 400<<10)...); f.next() < 24; {
		entry.Close(clock.Timestamp(f.next()))
		f.append([]Entry{slices.Clone(entry)}, 0, func() {})
		env.Settle()
		s := f.appending
		info, err := fs.Stat(s.path)
		if err != nil || info.Size() != s.size {
			t.Fatalf("the file has another length than the %d bytes that were written, with %v", s.size, err)
		}
		reserved := fs.reserved[s.path+draftSuffix]
		if reserved > min(2*s.size, disk.SegmentBytes) || s.size >= leastReserved && reserved < min(s.size, disk.SegmentBytes) {
			t.Fatalf("a segment of %d bytes has room for %d", s.size, reserved)
		}
	}
	if logs, err := load(env, disk); err != nil || logs[0].head().next() != f.next() || len(logs[0].lostEnds) > 0 || fs.requests > 6 {
		t.Errorf("after %d requests for room, a restart lacks entries, with %v", fs.requests, err)
	}
}
