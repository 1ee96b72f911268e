package store

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/wire"
)

// largeBlock is more than an ordinary block of rows, and than a table's footer, which is no block.
const largeBlock = 8 << 10

// checkingFS checks the large blocks of tables before Pebble does.
//
// When a block fails Pebble's own check, Pebble flips its bits one by one, to say whether one alone is
// to blame. That takes many seconds for a table's filter or a wide row, and each reader who waits for
// the block then has a turn at it. Sessions stood still for minutes.
type checkingFS struct{ vfs.FS }

func (fs checkingFS) Unwrap() vfs.FS { return fs.FS }

func (fs checkingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return tableFile{f, name}, nil
}

type tableFile struct {
	vfs.File
	name string
}

// ReadAt relies on Pebble's reading one whole block at a time. A block ends with the CRC-32C of the
// rest, masked as LevelDB's format has it.
func (f tableFile) ReadAt(block []byte, offset int64) (int, error) {
	const mask = 0xa282ead8
	n, err := f.File.ReadAt(block, offset)
	if end := n - 4; err == nil && n > largeBlock && bits.RotateLeft32(wire.Checksum(block[:end]), 17)+mask != le.Uint32(block[end:]) {
		return 0, fmt.Errorf("%w: the %d bytes at %d of %s fail their checksum", pebble.ErrCorruption, n, offset, f.name)
	}
	return n, err
}
