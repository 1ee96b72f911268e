package store

import (
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/lsm"
	"tidewater/internal/storage/oldstore"
)

// newestRowFile, in a store that was set aside, has the version of its newest row. It only spares later starts the search.
const newestRowFile = "NEWEST"

// ReadRemnant returns how far the stores that were set aside from dir are known to have got. It goes by their tables
// alone, since the manifest may be what is damaged. Whatever cannot be read tells nothing. Writes to fs must not wait for room.
func ReadRemnant(fs vfs.FS, dir string) (furthest cluster.Remnant) {
	folders, _ := fs.List(fs.PathDir(dir))
	for _, folder := range folders {
		if strings.HasPrefix(folder, fs.PathBase(dir)+asideSuffix) {
			furthest = further(furthest, remnantOf(fs, fs.PathJoin(fs.PathDir(dir), folder)))
		}
	}
	return furthest
}

func further(a, b cluster.Remnant) cluster.Remnant {
	if b.Frontier > a.Frontier {
		return b
	}
	return a
}

// remnantOf returns one store's furthest checkpoint, raised to its newest row, since the last checkpoints may be illegible.
func remnantOf(fs vfs.FS, aside string) (r cluster.Remnant) {
	names, _ := fs.List(aside)
	for _, name := range names {
		read := oldstore.ReadTable
		if lsm.IsTable(name) {
			read = lsm.ReadTable
		}
		if isTable(name) {
			r = further(r, FindRemnant(func(key []byte) []byte { return read(fs, aside, name, key) }))
		}
	}
	// One that has been replaced gave its rows to a store that went further.
	if !slices.Contains(names, replacedFile) {
		r.Frontier = max(r.Frontier, newestRow(fs, aside, names))
	}
	return r
}

// newestRow reads all of a store, once. Its node has to copy as much from others before it serves.
func newestRow(fs vfs.FS, aside string, names []string) (newest clock.Timestamp) {
	path := fs.PathJoin(aside, newestRowFile)
	if noted, ok := readNewestRow(fs, path); ok {
		return noted
	}
	for _, name := range names {
		if !lsm.IsTable(name) {
			continue
		}
		lsm.SalvageTable(fs, aside, name, func(key, value []byte) {
			if isRow(key) && len(value) >= headerLen {
				newest = max(newest, parseRow(key, value).Version)
			}
		})
	}
	// If this fails, the next start searches again.
	if f, err := fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = f.Write(encodeNewestRow(newest))
		_ = f.Close()
	}
	return newest
}

// isRow reports false of the store's own keys.
func isRow(key keys.Key) bool {
	return len(key) >= keys.HeaderLen && key.Table() != 0 && key.Table() != noTable
}

func encodeNewestRow(version clock.Timestamp) []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(version))
	return binary.BigEndian.AppendUint32(data, wire.Checksum(data))
}

func readNewestRow(fs vfs.FS, path string) (clock.Timestamp, bool) {
	f, err := fs.Open(path)
	if err != nil {
		return 0, false
	}
	defer f.Close()
	data := encodeNewestRow(0)
	_, err = io.ReadFull(f, data)
	version := clock.Timestamp(binary.BigEndian.Uint64(data))
	return version, err == nil && slices.Equal(data, encodeNewestRow(version))
}

// FindRemnant returns what either checkpoint of a damaged store says. get returns nil for a key that it cannot read.
func FindRemnant(get func(key []byte) []byte) cluster.Remnant {
	for _, key := range [][]byte{checkpointKey, spareCheckpointKey} {
		var p checkpoint
		if decodeStamped(get(key), &p) {
			return cluster.Remnant{Frontier: p.at, Cluster: p.owner.Cluster, Generation: p.owner.Generation}
		}
	}
	return cluster.Remnant{}
}
