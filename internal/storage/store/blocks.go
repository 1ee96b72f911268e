package store

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
)

// largeBlock is more than an ordinary block of rows, which is left to Pebble. It is also more than a
// table's footer, which has no such checksum.
const largeBlock = 8 << 10

// checkingFS checks the large blocks of tables before Pebble does.
//
// When a block fails Pebble's own check, Pebble flips its bits one by one, to say whether one alone is
// to blame. That takes many seconds for a table's filter or a wide row, and each reader who waits for
// the block then has a turn at it, which would hold up sessions for minutes.
type checkingFS struct{ vfs.FS }

func (fs checkingFS) Unwrap() vfs.FS { return fs.FS }

func (fs checkingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !isTable(name) {
		return f, err
	}
	return tableFile{f, name}, nil
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

type tableFile struct {
	vfs.File
	name string
}

// ReadAt fails if it is asked for exactly one large block, and that block is damaged. Pebble may read any other range,
// which has no checksum at its end, and checks the blocks in it by itself.
func (f tableFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err != nil || n <= largeBlock || intact(p[:n]) {
		return n, err
	}
	switch isBlock, err := f.hasBlock(block.Handle{Offset: uint64(offset), Length: uint64(n - block.TrailerLen)}); {
	case err != nil:
		return 0, err
	case isBlock:
		return 0, fmt.Errorf("%w: the %d bytes at %d of %s fail their checksum", pebble.ErrCorruption, n, offset, f.name)
	}
	return n, nil
}

// hasBlock reports whether the table has a block of rows, of range deletions or of a filter at a place. The index
// that says so is checked by Pebble alone, since its blocks are small.
func (f tableFile) hasBlock(place block.Handle) (bool, error) {
	r, err := readTable(borrowedFile{f.File})
	if err != nil {
		return false, err
	}
	defer r.Close()
	layout, err := r.Layout()
	if err != nil {
		return false, err
	}
	return place == layout.RangeDel ||
		slices.ContainsFunc(layout.Data, func(b block.HandleWithProperties) bool { return b.Handle == place }) ||
		slices.ContainsFunc(layout.Filter, func(b sstable.NamedBlockHandle) bool { return b.Handle == place }), nil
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

// intact reports whether a block ends with the checksum of the rest.
func intact(data []byte) bool {
	end := len(data) - 4
	return maskedChecksum(data[:end]) == le.Uint32(data[end:])
}

// maskedChecksum returns a CRC-32C, masked as LevelDB's formats have it.
func maskedChecksum(data []byte) uint32 {
	const mask = 0xa282ead8
	return bits.RotateLeft32(wire.Checksum(data), 17) + mask
}
