package commitlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spyFS notes the files whose descriptor has been asked for, which only evict does.
type spyFS struct {
	vfs.FS
	evicted map[string]bool
	t       *testing.T
}

type spyFile struct {
	vfs.File
	spyFS
	name string
}

func (fs spyFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return &spyFile{f, fs, name}, err
}

func (f *spyFile) Stat() (vfs.FileInfo, error) { return f.File.Stat() }

func (f *spyFile) Fd() uintptr {
	f.evicted[f.name] = true
	return f.File.Fd()
}

func (f *spyFile) ReadAt(p []byte, offset int64) (int, error) {
	if !f.evicted[f.name] {
		f.t.Errorf("%s is read from the page cache, which may have what a failed sync did not write", f.name)
	}
	return f.File.ReadAt(p, offset)
}

func TestRestartReadsTheDiskAndNotThePageCache(t *testing.T) {
	t.Chdir(t.TempDir())
	env, f := writeLog(t, dotFS{vfs.Default}, 8)
	f.writer.close()
	if logs, err := load(env, Disk{FS: spyFS{vfs.Default, map[string]bool{}, t}, Dir: "log"}); err != nil || logs[0].synced() != f.closed() {
		t.Fatal(err)
	}
}

// dotFS takes the empty path for the working folder, as a file system in memory does.
type dotFS struct{ vfs.FS }

func (fs dotFS) OpenDir(name string) (vfs.File, error) { return fs.FS.OpenDir("./" + name) }
