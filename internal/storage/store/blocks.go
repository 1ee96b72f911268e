package store

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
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

// ReadAt relies on Pebble's reading one whole block at a time.
func (f tableFile) ReadAt(block []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(block, offset)
	if err == nil && n > largeBlock && !intact(block[:n]) {
		return 0, fmt.Errorf("%w: the %d bytes at %d of %s fail their checksum", pebble.ErrCorruption, n, offset, f.name)
	}
	return n, err
}

// intact reports whether a block ends with the checksum of the rest.
func intact(block []byte) bool {
	end := len(block) - 4
	return maskedChecksum(block[:end]) == le.Uint32(block[end:])
}

// maskedChecksum returns a CRC-32C, masked as LevelDB's formats have it.
func maskedChecksum(data []byte) uint32 {
	const mask = 0xa282ead8
	return bits.RotateLeft32(wire.Checksum(data), 17) + mask
}
