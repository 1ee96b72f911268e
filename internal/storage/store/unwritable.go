package store

import (
	"errors"
	"io"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// errWriteFailed reports a disk that takes no writes. That says nothing against what it already has, and
// may strike every site at once, so the store must be kept.
var errWriteFailed = errors.New("the store's disk has failed a write or a sync; check this disk")

// watchingFS notes the first write that fails. The error of a merge does not say whether it was reading or writing.
type watchingFS struct {
	vfs.FS
	failure *atomic.Pointer[error]
}

func (fs watchingFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchingFS) note(err error) error {
	if err != nil {
		failure := err
		fs.failure.CompareAndSwap(nil, &failure)
	}
	return err
}

func (fs watchingFS) watch(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, fs}, nil
}

func (fs watchingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return fs.watch(f, fs.note(err))
}

func (fs watchingFS) OpenDir(name string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(name)
	if !errors.Is(err, os.ErrNotExist) {
		fs.note(err) // A folder is opened only to be synced.
	}
	return fs.watch(f, err)
}

func (fs watchingFS) Rename(from, to string) error { return fs.note(fs.FS.Rename(from, to)) }

func (fs watchingFS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.note(fs.FS.MkdirAll(dir, perm))
}

func (fs watchingFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	return lock, fs.note(err)
}

type watchedFile struct {
	vfs.File
	fs watchingFS
}

func (f watchedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.fs.note(err)
}

// Close is where some file systems first report a write that has failed.
func (f watchedFile) Close() error { return f.fs.note(f.File.Close()) }

func (f watchedFile) Sync() error     { return f.fs.note(f.File.Sync()) }
func (f watchedFile) SyncData() error { return f.fs.note(f.File.SyncData()) }

func (f watchedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.fs.note(err)
}
