package audit

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
)

// maxFile is when a file takes the place of the one before it.
const maxFile = 32 << 20

// file takes whole lines, and is safe for concurrent use. It is opened for the first, and again after a failure.
type file struct {
	path  string
	limit int64

	mu   sync.Mutex
	open *os.File
	size int64
	// Of the lines that have been written, the first synced are on the disk.
	written, synced uint64
}

func (f *file) Write(line []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.size >= f.limit {
		f.rotate()
	}
	if f.open == nil {
		if err := f.reopen(); err != nil {
			f.closeLocked()
			return 0, err
		}
	}
	n, err := f.open.Write(line)
	if f.size, f.written = f.size+int64(n), f.written+1; err != nil {
		f.closeLocked()
	}
	return n, err
}

// rotate cannot fail, since a new line matters more than old ones. If the file keeps its name, lines go on being added to it.
func (f *file) rotate() {
	f.closeLocked()
	f.size = 0
	kept, leaving := f.path+".2", f.path+".1"
	var lost Event
	if retain(kept, leaving, roomToRetain(f.path, f.limit)) != nil {
		lost = countLines(leaving)
	}
	if os.Rename(f.path, leaving) == nil && lost.Count > 0 {
		counts := file{path: kept, limit: math.MaxInt64}
		_ = writeLine(&counts, &lost) // The renaming has made room, if anything can.
		counts.close()
	}
}

// reopen ends a line that a crash or a full disk has torn, which would otherwise spoil the next one.
func (f *file) reopen() (err error) {
	if err := makeFolder(filepath.Dir(f.path)); err != nil {
		return err
	}
	if f.open, err = os.OpenFile(f.path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	info, err := f.open.Stat()
	if err != nil {
		return err
	}
	last := []byte{'\n'}
	if f.size = info.Size(); f.size > 0 {
		_, err = f.open.ReadAt(last, f.size-1)
	}
	if last[0] != '\n' {
		_, err = f.open.WriteString("\n")
	}
	return errors.Join(err, syncFolder(filepath.Dir(f.path)))
}

// sync keeps no writer waiting.
func (f *file) sync() error {
	f.mu.Lock()
	open, written, synced := f.open, f.written, f.synced
	f.mu.Unlock()
	if open == nil || written == synced {
		return nil
	}
	// Whoever has closed the file meanwhile has synced it.
	if err := open.Sync(); err != nil && !errors.Is(err, os.ErrClosed) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.synced = max(f.synced, written)
	return nil
}

func (f *file) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closeLocked()
}

func (f *file) closeLocked() {
	if f.open != nil {
		_ = f.open.Sync() // Nothing more can be done for lines that this loses.
		f.open.Close()
		f.open = nil
	}
}

func syncFolder(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// makeFolder does not bring back a data folder that has been removed.
func makeFolder(dir string) error {
	if err := os.Mkdir(dir, 0o700); !os.IsExist(err) {
		return err
	}
	return nil
}
