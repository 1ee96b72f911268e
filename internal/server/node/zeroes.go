package node

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A spare file is written and synced zeroStep at a time, and the disk is then left to commits for zeroRest times as long.
const zeroStep, zeroRest = 1 << 20, 4

// zeroingFS gives a busy commit log files that are already on disk, full of zeros.
//
// To sync a file that has grown takes a commit of the file system's journal, and so about three times as long as
// to sync one that was overwritten. Every commit waits for two syncs in a row. The log takes zeros for its end.
//
// A spare is made whenever a file has been filled. Without one, files are created and grow as usual.
type zeroingFS struct {
	vfs.FS
	// dir is the logs' folder, and size that at which they end a file.
	dir  string
	size int64
	// The spare passes from run to Create through ready, and its name comes back through taken.
	filled, ready, taken chan struct{}
}

func newZeroingFS(fs vfs.FS, dir string, size int64) *zeroingFS {
	return &zeroingFS{FS: fs, dir: dir, size: size, filled: make(chan struct{}, 1), ready: make(chan struct{}), taken: make(chan struct{})}
}

func (fs *zeroingFS) Unwrap() vfs.FS { return fs.FS }

// spare lies beside the folder, in which every file is taken for a segment. One that an earlier process left is
// never used, since a power loss may have undone half of its renaming.
func (fs *zeroingFS) spare() string { return fs.dir + ".spare" }

// run makes spares until ctx ends.
func (fs *zeroingFS) run(ctx context.Context) {
	for {
		select {
		case <-fs.filled:
		case <-ctx.Done():
			return
		}
		if fs.makeSpare(ctx) != nil {
			_ = fs.Remove(fs.spare()) // The log's own writes will meet whatever is wrong with the disk.
			continue
		}
		select {
		case fs.ready <- struct{}{}:
			<-fs.taken
		case <-ctx.Done():
			return
		}
	}
}

func (fs *zeroingFS) makeSpare(ctx context.Context) (err error) {
	f, err := fs.FS.Create(fs.spare(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	zeros := make([]byte, min(zeroStep, fs.size))
	for size := int64(0); size < fs.size; size += int64(len(zeros)) {
		began := time.Now()
		if _, err := f.Write(zeros); err != nil {
			return err
		}
		if err := f.SyncData(); err != nil {
			return err
		}
		select {
		case <-time.After(zeroRest * time.Since(began)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (fs *zeroingFS) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	switch {
	case fs.PathDir(name) != fs.dir:
		return fs.FS.Create(name, category)
	case fs.takeSpare(name):
		f, err = fs.OpenReadWrite(name, category)
	default:
		f, err = fs.FS.Create(name, category)
	}
	if err != nil {
		return nil, err
	}
	return &segmentFile{File: f, fs: fs}, nil
}

// takeSpare gives the spare a name, and reports false if there is none.
func (fs *zeroingFS) takeSpare(name string) bool {
	select {
	case <-fs.ready:
		err := fs.Rename(fs.spare(), name)
		fs.taken <- struct{}{}
		return err == nil
	default:
		return false
	}
}

// segmentFile is written from its start on, over any zeros.
type segmentFile struct {
	vfs.File
	fs      *zeroingFS
	written int64
}

func (f *segmentFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.written += int64(n)
	return n, err
}

func (f *segmentFile) Close() error {
	if f.written >= f.fs.size {
		select {
		case f.fs.filled <- struct{}{}:
		default:
		}
		return f.File.Close()
	}
	// An epoch has ended, and the next one's first write must not wait for this. Zeros that stay only take room.
	go func() {
		_ = syscall.Ftruncate(int(f.Fd()), f.written)
		f.File.Close()
	}()
	return nil
}
