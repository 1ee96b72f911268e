package audit

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// maxFile is when a file takes the place of the one before it.
const maxFile = 32 << 20

// file takes whole lines, and is safe for concurrent use. It is opened for the first, and again after a failure.
type file struct {
	path  string
	limit int64
	flush func(*os.File) error

	mu   sync.Mutex
	open *os.File
	size int64
	// written counts the lines. leftOut counts the events that were not written, and the lines that a failed sync may have lost.
	written, leftOut atomic.Uint64

	// syncing is held for each sync, since Linux tells only one caller of a failure, and then drops the pages. It is taken after mu.
	syncing sync.Mutex
	// The first settled lines are on the disk, or are counted in leftOut.
	settled uint64
}

func newFile(path string, limit int64) *file {
	return &file{path: path, limit: limit, flush: (*os.File).Sync}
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
	if f.size += int64(n); err != nil {
		f.closeLocked()
		return n, err
	}
	f.written.Add(1)
	return n, nil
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
		counts := newFile(kept, math.MaxInt64)
		_ = writeLine(counts, &lost) // The renaming has made room, if anything can.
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
	open, written := f.open, f.written.Load()
	f.mu.Unlock()
	return f.settle(open, written)
}

// settle syncs the first lines, unless another caller has. Whoever has closed their file has.
func (f *file) settle(open *os.File, lines uint64) error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	if lines <= f.settled {
		return nil
	}
	err := f.flush(open)
	if err != nil {
		lines = f.written.Load()
		f.leftOut.Add(lines - f.settled)
	}
	f.settled = lines
	return err
}

func (f *file) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closeLocked()
}

func (f *file) closeLocked() {
	if f.open != nil {
		_ = f.settle(f.open, f.written.Load()) // The lines that this loses are counted.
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
