package oldstore

import (
	"errors"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// haltingFS hides a failed write or sync from Pebble, which would panic in a goroutine of its own. From then on no change reaches
// the disk, which so stays as a crash would have left it. Whoever uses Pebble must ask for the failure.
type haltingFS struct {
	vfs.FS
	failure *atomic.Pointer[error]
}

func newHaltingFS(fs vfs.FS) haltingFS { return haltingFS{fs, new(atomic.Pointer[error])} }

func (fs haltingFS) Unwrap() vfs.FS { return fs.FS }

// failed returns the first failure, or nil.
func (fs haltingFS) failed() error {
	if err := fs.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// change returns an error only for a file that is missing.
func (fs haltingFS) change(do func() error) error {
	if fs.failed() != nil {
		return nil
	}
	if err := do(); errors.Is(err, os.ErrNotExist) {
		return err
	} else if err != nil {
		fs.failure.CompareAndSwap(nil, &err)
	}
	return nil
}

func (fs haltingFS) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	if err := fs.change(func() error { f, err = fs.FS.Create(name, category); return err }); err != nil {
		return nil, err
	}
	if f == nil || err != nil {
		f, err = vfs.NewMem().Create(fs.PathBase(name), category)
	}
	return haltingFile{f, fs}, err
}

func (fs haltingFS) OpenDir(name string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return haltingFile{f, fs}, nil
}

func (fs haltingFS) Remove(name string) error {
	return fs.change(func() error { return fs.FS.Remove(name) })
}

func (fs haltingFS) Rename(from, to string) error {
	return fs.change(func() error { return fs.FS.Rename(from, to) })
}

type haltingFile struct {
	vfs.File
	fs haltingFS
}

func (f haltingFile) Write(p []byte) (int, error) {
	return len(p), f.fs.change(func() error { _, err := f.File.Write(p); return err })
}

func (f haltingFile) Sync() error     { return f.fs.change(f.File.Sync) }
func (f haltingFile) SyncData() error { return f.fs.change(f.File.SyncData) }
