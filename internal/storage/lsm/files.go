package lsm

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenFiles bounds the tables that are open for reading. Clients may take all but 1,024 of the process's files.
const maxOpenFiles = 700

// maxUnsyncedFiles bounds the tables that stay open until a Flush. Any more are synced as they are finished.
const maxUnsyncedFiles = 64

// files opens, closes and removes the tables of a folder.
type files struct {
	fs     vfs.FS
	dir    string
	report func(error)
	caches
	// hugeReads has an element for each that is under way.
	hugeReads chan struct{}

	mu sync.Mutex
	// open are in the order of their opening, and at most maxOpen.
	open    []*table
	maxOpen int
	// unsynced has the files through which tables were written. Linux forgets that a write has failed if nobody has the file open.
	unsynced    map[*table]vfs.File
	maxUnsynced int
	// discarded wait for a goroutine to remove them, since whoever closes a snapshot must not wait for the disk.
	discarded []*table
	remover   sync.WaitGroup
}

func newFiles(fs vfs.FS, dir string, cacheBytes int64, report func(error)) *files {
	f := &files{fs: fs, dir: dir, report: report, maxOpen: maxOpenFiles, unsynced: map[*table]vfs.File{}, maxUnsynced: maxUnsyncedFiles}
	f.hugeReads = make(chan struct{}, maxHugeReads)
	f.guides.limit, f.rows.limit = cacheBytes-cacheBytes/4, cacheBytes/4
	return f
}

func (t *table) readAt(buf []byte, offset int64) error {
	for {
		t.mu.RLock()
		if t.content != nil || t.file != nil {
			break
		}
		t.mu.RUnlock()
		if err := t.open(); err != nil {
			return err
		}
	}
	defer t.mu.RUnlock()
	if t.content != nil {
		copy(buf, t.content[offset:])
	} else if n, err := t.file.ReadAt(buf, offset); n < len(buf) {
		return fmt.Errorf("reading %d bytes at %d of %s: %w", len(buf), offset, t.path(), err)
	}
	return nil
}

func (t *table) open() (err error) {
	f := t.files
	file, err := f.fs.Open(t.path())
	if err != nil {
		return err
	}
	t.mu.Lock()
	if t.file != nil {
		t.mu.Unlock()
		return file.Close()
	}
	t.file = file
	t.mu.Unlock()

	var oldest *table
	f.mu.Lock()
	if f.open = append(f.open, t); len(f.open) > f.maxOpen {
		oldest, f.open = f.open[0], f.open[1:]
	}
	f.mu.Unlock()
	if oldest != nil {
		oldest.closeFile()
	}
	return nil
}

func (t *table) closeFile() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.file != nil {
		_ = t.file.Close() // It was only read.
		t.file = nil
	}
}

// sync puts the table's content on disk, but not yet its name.
func (t *table) sync() error {
	if t.content != nil {
		if err := writeFile(t.files.fs, t.path(), t.content); err != nil {
			return err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.content = nil
		return nil
	}
	if file := t.files.takeUnsynced(t); file != nil {
		return t.syncAndClose(file)
	}
	return nil
}

// keepUnsynced takes the file that a table has just been written to.
func (f *files) keepUnsynced(t *table, file vfs.File) error {
	f.mu.Lock()
	hasRoom := len(f.unsynced) < f.maxUnsynced
	if hasRoom {
		f.unsynced[t] = file
	}
	f.mu.Unlock()
	if hasRoom {
		return nil
	}
	return t.syncAndClose(file)
}

// takeUnsynced returns nil for a table that needs no sync.
func (f *files) takeUnsynced(t *table) vfs.File {
	f.mu.Lock()
	defer f.mu.Unlock()
	file := f.unsynced[t]
	delete(f.unsynced, t)
	return file
}

func (t *table) syncAndClose(file vfs.File) (err error) {
	// The disk gets it in small parts, since the commit log's syncs wait behind whatever it has been given.
	for done, whole := int64(eagerBytes), false; done < t.size && !whole && err == nil; done += eagerBytes {
		whole, err = file.SyncTo(done)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// writeFile leaves only the name to be synced.
func writeFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A file system may change the bytes that it is given.
	if _, err = file.Write(slices.Clone(content)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// discard has a table removed that neither a reader nor the manifest needs.
func (f *files) discard(t *table) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.discarded = append(f.discarded, t); len(f.discarded) == 1 {
		f.remover.Go(func() {
			for t != nil {
				t = f.remove(t)
			}
		})
	}
}

// remove is for the first of the discarded, and returns the next.
func (f *files) remove(t *table) *table {
	f.caches.forget(t)
	if file := f.takeUnsynced(t); file != nil {
		_ = file.Close() // Nobody needs what it has.
	}
	if t.closeFile(); t.content == nil {
		if err := f.fs.Remove(t.path()); err != nil && !errors.Is(err, os.ErrNotExist) {
			f.report(err)
		}
	}
	t.removed.Store(true)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open = slices.DeleteFunc(f.open, func(other *table) bool { return other == t })
	if f.discarded = slices.Delete(f.discarded, 0, 1); len(f.discarded) == 0 {
		return nil
	}
	return f.discarded[0]
}

func (f *files) close() {
	f.remover.Wait()
	for _, t := range f.open {
		t.closeFile()
	}
	for _, file := range f.unsynced {
		_ = file.Close() // The manifest does not list it.
	}
}
