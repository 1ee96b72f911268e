package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/lsm"
	"tidewater/internal/storage/oldstore"
)

// remnantTables bounds the files of a store that a start looks into. Each flush has a checkpoint, so the last is in one of the newest.
const remnantTables = 256

// ReadRemnant returns the furthest checkpoint that is legible in the stores that were set aside from dir. It goes by
// their tables alone, since the manifest may be what is damaged. Whatever cannot be read tells nothing.
func ReadRemnant(fs vfs.FS, dir string) (furthest cluster.Remnant) {
	folders, _ := fs.List(fs.PathDir(dir))
	for _, folder := range folders {
		if !strings.HasPrefix(folder, fs.PathBase(dir)+asideSuffix) {
			continue
		}
		aside := fs.PathJoin(fs.PathDir(dir), folder)
		names, _ := fs.List(aside)
		names = slices.DeleteFunc(names, func(name string) bool { return !isTable(name) })
		slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(b)-len(a), strings.Compare(b, a)) })
		for _, name := range names[:min(len(names), remnantTables)] {
			read := oldstore.ReadTable
			if lsm.IsTable(name) {
				read = lsm.ReadTable
			}
			if r := FindRemnant(func(key []byte) []byte { return read(fs, aside, name, key) }); r.Frontier > furthest.Frontier {
				furthest = r
			}
		}
	}
	return furthest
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
