package nowait

import (
	"cmp"
	"io"
)

// CachedFile is the descriptor of a file whose pages are nearly always in memory. A call that does wait for the
// disk holds up the collector, and so the whole process. It is therefore only for the lab's own files.
type CachedFile uintptr

// ReadAt implements io.ReaderAt.
func (f CachedFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.all(readAt, p, offset, io.EOF)
}

// WriteAt implements io.WriterAt.
func (f CachedFile) WriteAt(p []byte, offset int64) (int, error) {
	return f.all(writeAt, p, offset, io.ErrShortWrite)
}

func (f CachedFile) all(once func(int, []byte, int64) (int, error), p []byte, offset int64, short error) (done int, _ error) {
	for done < len(p) {
		n, err := once(int(f), p[done:], offset+int64(done))
		if n <= 0 {
			return done, cmp.Or(err, short)
		}
		done += n
	}
	return done, nil
}
