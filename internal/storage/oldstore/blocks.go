package oldstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkingFS checks the blocks of tables before Pebble does. When a block fails Pebble's own check, Pebble flips its bits one by one,
// to say whether one alone is to blame. For a wide row that takes many minutes, at each read.
type checkingFS struct{ vfs.FS }

func (fs checkingFS) Unwrap() vfs.FS { return fs.FS }

func (fs checkingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !isTable(fs.PathBase(name)) {
		return f, err
	}
	return tableFile{f, name, sync.OnceValue(func() *sstable.Layout { return layoutOf(f) })}, nil
}

type tableFile struct {
	vfs.File
	name   string
	layout func() *sstable.Layout
}

// ReadAt fails if it is asked for exactly one block of rows or of range deletions, and that block is damaged. Pebble may read any other
// range, which need have no checksum at its end.
func (f tableFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if end := n - 4; err != nil || n < block.TrailerLen || maskedChecksum(p[:end]) == binary.LittleEndian.Uint32(p[end:]) {
		return n, err
	}
	place, layout := block.Handle{Offset: uint64(offset), Length: uint64(n - block.TrailerLen)}, f.layout()
	if layout != nil && (place == layout.RangeDel || slices.ContainsFunc(layout.Data, func(b block.HandleWithProperties) bool { return b.Handle == place })) {
		return 0, fmt.Errorf("%w: the %d bytes at %d of %s fail their checksum", pebble.ErrCorruption, n, offset, f.name)
	}
	return n, nil
}

// layoutOf returns where a table's blocks are, or nil if its index cannot be read.
func layoutOf(f vfs.File) *sstable.Layout {
	r, err := readTable(borrowedFile{f})
	if err != nil {
		return nil
	}
	defer r.Close()
	layout, _ := r.Layout()
	return layout
}

// borrowedFile is left open for its owner.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

// readTable returns a reader that bypasses Pebble's cache. It takes over the file, and closes it if it fails.
func readTable(f vfs.File) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	r, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return r, nil
}
