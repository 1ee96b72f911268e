package audit

import (
	"os"
	"path/filepath"
)

// maxFile is when a file takes the place of the one before it.
const maxFile = 32 << 20

// file takes whole lines. It is opened for the first, and again after a failure.
type file struct {
	path  string
	limit int64

	open     *os.File
	size     int64
	unsynced bool
}

func (f *file) Write(line []byte) (int, error) {
	if f.open != nil && f.size >= f.limit {
		f.close()
		if err := os.Rename(f.path, f.path+".1"); err != nil && !os.IsNotExist(err) {
			return 0, err
		}
	}
	if f.open == nil {
		if err := f.reopen(); err != nil {
			f.close()
			return 0, err
		}
	}
	n, err := f.open.Write(line)
	if f.size, f.unsynced = f.size+int64(n), true; err != nil {
		f.close()
	}
	return n, err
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
	return err
}

func (f *file) sync() error {
	if f.open == nil || !f.unsynced {
		return nil
	}
	f.unsynced = false
	return f.open.Sync()
}

func (f *file) close() {
	if f.open != nil {
		_ = f.sync() // Nothing more can be done for lines that this loses.
		f.open.Close()
		f.open = nil
	}
}

// makeFolder does not bring back a data folder that has been removed.
func makeFolder(dir string) error {
	if err := os.Mkdir(dir, 0o700); !os.IsExist(err) {
		return err
	}
	return nil
}
