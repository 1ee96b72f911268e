package node

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/storage/commitlog"
)

// fullPause is the time between tries, while there is one of the shortages.
const fullPause = 100 * time.Millisecond

var shortages = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE}

// patientFS waits for room when the disk is full. A full disk thus becomes a very slow one, which
// the cluster already knows how to do without, and the node goes on by itself once there is room.
//
// It waits for a free file descriptor too. Else a flood of connections would pass for a damaged store.
//
// A sync is never tried again: after one has failed, the kernel may have dropped the pages.
type patientFS struct {
	vfs.FS
	ctx context.Context
}

var _ commitlog.PatientFS = patientFS{}

func (fs patientFS) Impatient() vfs.FS { return fs.FS }

func (fs patientFS) retry(try func() error) error {
	for {
		err := try()
		if !slices.ContainsFunc(shortages, func(shortage error) bool { return errors.Is(err, shortage) }) {
			return err
		}
		select {
		case <-time.After(fullPause):
		case <-fs.ctx.Done():
			return err
		}
	}
}

func (fs patientFS) open(try func() (vfs.File, error)) (f vfs.File, err error) {
	if err = fs.retry(func() error { f, err = try(); return err }); err != nil {
		return nil, err
	}
	return patientFile{f, fs}, nil
}

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs patientFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Open(name, opts...) })
}

func (fs patientFS) OpenDir(name string) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, opts...) })
}

func (fs patientFS) Rename(from, to string) error {
	return fs.retry(func() error { return fs.FS.Rename(from, to) })
}

func (fs patientFS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, perm) })
}

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

type patientFile struct {
	vfs.File
	fs patientFS
}

func (f patientFile) Write(p []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(p[written:])
		written += max(n, 0)
		return err
	})
	return written, err
}

// WriteAt needs room even to overwrite, on a file system that copies on write.
func (f patientFile) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.fs.retry(func() error { written, err = f.File.WriteAt(p, offset); return err })
	return written, err
}

func (f patientFile) Sync() error {
	defer observeSync(time.Now())
	return f.File.Sync()
}

func (f patientFile) SyncData() error {
	defer observeSync(time.Now())
	return f.File.SyncData()
}

// BeginDirect implements actor.DirectFile.
func (f patientFile) BeginDirect(pieces []actor.Piece) (uintptr, func(synced bool) error) {
	began := time.Now()
	fd, end := f.beginDirect(pieces)
	if end == nil {
		return 0, nil
	}
	return fd, func(synced bool) error {
		if synced {
			defer observeSync(began)
		}
		return end(synced)
	}
}

// beginDirect goes around no file system but the real one, unless that allows it.
func (f patientFile) beginDirect(pieces []actor.Piece) (fd uintptr, end func(synced bool) error) {
	if inner, allows := f.File.(actor.DirectFile); allows {
		return inner.BeginDirect(pieces)
	} else if f.fs.FS != vfs.Default {
		return 0, nil
	}
	return f.Fd(), func(bool) error { return nil }
}
