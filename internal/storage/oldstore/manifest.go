package oldstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/lsm"
)

// Pebble's manifest lists the tables. Pebble takes a bad record in it for a torn end, and then deletes the
// tables that it has not heard of. So one bad byte would cost a whole store. The manifest is therefore
// written twice, Pebble is shown the better copy, and neither if that has whole records after a bad one.
const (
	manifestPrefix = "MANIFEST-"
	sparePrefix    = "SPARE-"
	// markerPrefix begins the name of an empty file that says which manifest is in use.
	markerPrefix = "marker.manifest."
)

// sparingFS keeps a spare of each manifest.
type sparingFS struct{ vfs.FS }

func (fs sparingFS) Unwrap() vfs.FS { return fs.FS }

// spareOf reports false for a file that is no manifest.
func (fs sparingFS) spareOf(name string) (string, bool) {
	number, ok := strings.CutPrefix(fs.PathBase(name), manifestPrefix)
	return fs.PathJoin(fs.PathDir(name), sparePrefix+number), ok
}

func (fs sparingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	path, ok := fs.spareOf(name)
	if err != nil || !ok {
		return f, err
	}
	spare, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	// Pebble syncs the folder only after it has created the marker, whose name a power loss could then keep without this one.
	both := sparedFile{f, spare}
	if err := lsm.SyncDir(fs.FS, fs.PathDir(name)); err != nil {
		return nil, errors.Join(err, both.Close())
	}
	return both, nil
}

func (fs sparingFS) Remove(name string) error {
	// Pebble removes the old marker before the new one is durable, and a power loss could then leave neither.
	if strings.HasPrefix(fs.PathBase(name), markerPrefix) {
		if err := lsm.SyncDir(fs.FS, fs.PathDir(name)); err != nil {
			return err
		}
	}
	if spare, ok := fs.spareOf(name); ok {
		if err := fs.FS.Remove(spare); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return fs.FS.Remove(name)
}

func (fs sparingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	spare, ok := fs.spareOf(name)
	if !ok {
		return fs.FS.Open(name, opts...)
	}
	data, err := lsm.ReadFile(fs.FS, name)
	if other, otherErr := lsm.ReadFile(fs.FS, spare); otherErr == nil && (err != nil || wholeChunks(other) > wholeChunks(data)) {
		name, data, err = spare, other, nil
	}
	if err != nil {
		return nil, err
	}
	for at := wholeChunks(data) + 1; at < len(data); at++ {
		if chunkSize(data[at:]) > 0 {
			return nil, fmt.Errorf("%s has a bad record before byte %d, and there is no better copy", name, at)
		}
	}
	return fs.FS.Open(name, opts...)
}

// A manifest is in LevelDB's log format: chunks that do not cross the end of a block, each with a checksum,
// a length and a type before its bytes.
const (
	chunkHeader = 7
	chunkBlock  = 32 << 10
	lastType    = 4
)

// wholeChunks returns how far a manifest is intact.
func wholeChunks(data []byte) (end int) {
	for {
		at := end
		if left := chunkBlock - at%chunkBlock; left < chunkHeader {
			at += left
		}
		size := chunkSize(data[min(at, len(data)):])
		if size == 0 {
			return end
		}
		end = at + size
	}
}

// chunkSize returns that of the chunk with which data begins, or 0 if it is not whole.
func chunkSize(data []byte) int {
	if len(data) < chunkHeader || data[chunkHeader-1] == 0 || data[chunkHeader-1] > lastType {
		return 0
	}
	size := chunkHeader + int(binary.LittleEndian.Uint16(data[4:]))
	if size > len(data) || maskedChecksum(data[chunkHeader-1:size]) != binary.LittleEndian.Uint32(data) {
		return 0
	}
	return size
}

// maskedChecksum returns a CRC-32C, masked as LevelDB's formats have it.
func maskedChecksum(data []byte) uint32 {
	const mask = 0xa282ead8
	return bits.RotateLeft32(wire.Checksum(data), 17) + mask
}

type sparedFile struct {
	vfs.File
	spare vfs.File
}

func (f sparedFile) Write(p []byte) (int, error) {
	// A file system may change the bytes that it is given.
	if _, err := f.spare.Write(slices.Clone(p)); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f sparedFile) Sync() error     { return errors.Join(f.File.Sync(), f.spare.Sync()) }
func (f sparedFile) SyncData() error { return errors.Join(f.File.SyncData(), f.spare.SyncData()) }
func (f sparedFile) Close() error    { return errors.Join(f.File.Close(), f.spare.Close()) }

// inspect refuses tables without the marker that names their manifest, which Pebble would delete. It removes
// Pebble's record of its options, which has nothing that is needed and may rot like any file.
func inspect(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	marked := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, markerPrefix) })
	if !marked && slices.ContainsFunc(names, isTable) {
		return fmt.Errorf("%s has tables, and nothing says which manifest lists them", dir)
	}
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			_ = fs.Remove(fs.PathJoin(dir, name)) // If it stays, Pebble reads it.
		}
	}
	return nil
}
