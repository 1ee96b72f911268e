package spill

import (
	"bytes"
	"io"
)

// File is scratch space, which is gone once it is closed or the process ends.
type File interface {
	io.WriteCloser
	io.ReaderAt
}

// InMemory returns a File for a gateway that has no disk.
func InMemory() (File, error) { return new(memoryFile), nil }

type memoryFile struct{ bytes.Buffer }

func (f *memoryFile) ReadAt(into []byte, offset int64) (int, error) {
	return bytes.NewReader(f.Bytes()).ReadAt(into, offset)
}

func (f *memoryFile) Close() error { return nil }
