package oldstore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	chunks "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/storage/lsm"
)

const rows, rowSize = 400, 100

var quiet = slog.New(slog.DiscardHandler)

func row(n int) []byte { return fmt.Appendf(nil, "%0*d", rowSize, n) }

// oldDisk has a store of Pebble's, in four tables.
func oldDisk(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	old, err := open(fs, "store", quiet)
	for n := 0; err == nil && n < rows; n++ {
		if err = old.Set(row(n), row(n), pebble.NoSync); err == nil && (n+1)%(rows/4) == 0 {
			err = old.Flush()
		}
	}
	if err != nil || old.Close() != nil {
		t.Fatal(err)
	}
	return fs
}

func isRefusal(err error) bool { return errors.Is(err, syscall.ENOMEM) }

// converted returns the open store.
func converted(fs vfs.FS) (*lsm.DB, error) {
	db, err := lsm.Open(lsm.Options{FS: fs, Dir: "store", TableBytes: rows * rowSize / 2, Prefix: func([]byte, int) int { return 0 }, Report: func(error) {}, Inline: true})
	if err != nil {
		return nil, err
	}
	if err := Convert(db, isRefusal, quiet); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// convert fails unless the store then has exactly the rows, and no file of Pebble's.
func convert(fs vfs.FS) error {
	db, err := converted(fs)
	if err != nil {
		return err
	}
	defer db.Close()
	snapshot := db.Snapshot()
	defer snapshot.Close()
	it, n := snapshot.Iterate([]byte{1}, nil), 0
	for ok := it.First(); ok && bytes.Equal(it.Key(), row(n)) && bytes.Equal(it.Value(), row(n)); ok = it.Next() {
		n++
	}
	if names, _ := fs.List("store"); n != rows || slices.ContainsFunc(names, isPebbles) {
		err = fmt.Errorf("it has %d rows, in %q", n, names)
	}
	return errors.Join(err, it.Close())
}

type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: rows * rowSize}, nil
}

func TestConversionOutlastsACrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		disk, random := oldDisk(t), rand.New(rand.NewPCG(1, 2))
		var mu sync.Mutex
		var crashes []*vfs.MemFS
		var fs vfs.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			for kept := 0; kept <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; kept += 50 {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
			}
			return nil
		}))
		if full {
			fs = fullFS{fs}
		}
		if err := convert(fs); err != nil {
			t.Fatal(err)
		}
		for i, crash := range crashes {
			if err := convert(crash); err != nil {
				t.Fatalf("after crash %d of %d, on a disk that is full: %v: %v", i, len(crashes), full, err)
			}
		}
	}
}

// The node starts over, and tries again in the same process.
func TestConversionOutlastsAFailureOfEverySync(t *testing.T) {
	t.Parallel()
	for failing, failed := int32(1), true; failed; failing++ {
		var syncs atomic.Int32
		disk := oldDisk(t)
		err := convert(fullFS{errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && syncs.Add(1) == failing {
				return syscall.EIO
			}
			return nil
		}))})
		if failed = syncs.Load() >= failing; failed != errors.Is(err, syscall.EIO) {
			t.Fatalf("sync %d was reached: %t, and the conversion gave %v", failing, failed, err)
		}
		if err := convert(disk); err != nil {
			t.Fatalf("after the failure of sync %d: %v", failing, err)
		}
	}
}

// On a nearly full disk no merge can go on, and each further run would slow the next step.
func TestConversionWritesEachRowOnce(t *testing.T) {
	disk := oldDisk(t)
	if err := convert(errorfs.Wrap(fullFS{disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && lsm.IsTable(disk.PathBase(op.Path)) {
			t.Errorf("%s has been merged away", op.Path)
		}
		return nil
	}))); err != nil {
		t.Fatal(err)
	}
}

// harm changes or, given nil, removes the files that begin with a prefix.
func harm(t *testing.T, fs vfs.FS, prefix string, change func([]byte)) {
	names, err := fs.List("store")
	for _, name := range names {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		data, readErr := lsm.ReadFile(fs, "store/"+name)
		if err = errors.Join(err, readErr, fs.Remove("store/"+name)); change != nil && len(data) > 0 {
			change(data)
			f, _ := fs.Create("store/"+name, vfs.WriteCategoryUnspecified)
			_, writeErr := f.Write(data)
			err = errors.Join(err, writeErr, f.Close())
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

// Pebble takes a bad record of its manifest for a torn end, and deletes the tables that the later ones name.
func TestBadByteInPebblesOwnFilesCostsNoRow(t *testing.T) {
	for _, prefix := range []string{"MANIFEST", "SPARE", "OPTIONS"} {
		for place := range 20 {
			fs := oldDisk(t)
			harm(t, fs, prefix, func(data []byte) { data[(len(data)-1)*place/19] ^= 0xff })
			if err := convert(fs); err != nil {
				t.Errorf("with a bad byte at place %d of %s: %v", place, prefix, err)
			}
		}
	}
}

// A store from before there were spares has only the one manifest.
func TestDamagedStoreKeepsItsTables(t *testing.T) {
	for prefix, change := range map[string]func([]byte){
		manifestPrefix: func(data []byte) { data[60] ^= 0xff },
		"0":            func(data []byte) { data[len(data)/2] ^= 0xff },
		markerPrefix:   nil,
	} {
		fs := oldDisk(t)
		harm(t, fs, sparePrefix, nil)
		harm(t, fs, prefix, change)
		err := convert(fs)
		names, _ := fs.List("store")
		if tables := slices.DeleteFunc(names, func(name string) bool { return !isTable(name) }); err == nil || len(tables) != 4 {
			t.Errorf("with damage to %s, converting gave %v and left %q", prefix, err, tables)
		}
	}
}

// The manifest's format is read here as well as by Pebble, and the two must agree, also across its blocks.
func TestLongManifestIsWhole(t *testing.T) {
	var data bytes.Buffer
	w, random := chunks.NewWriter(&data), rand.New(rand.NewPCG(1, 2))
	for data.Len() < 100*chunkBlock {
		if _, err := w.WriteRecord(make([]byte, 1+random.IntN(60)+random.IntN(2000)/1999*50_000)); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil || wholeChunks(data.Bytes()) != data.Len() {
		t.Errorf("%d bytes of %d are whole (%v)", wholeChunks(data.Bytes()), data.Len(), err)
	}
}

// Each start moves the marker that names the manifest. The old one's removal may be all of that to outlast a power loss.
func TestPowerLossAsAStoreOpensLeavesAMarker(t *testing.T) {
	mem, moves := vfs.NewCrashableMem(), 0
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if old := mem.PathBase(op.Path); op.Kind == errorfs.OpRemove && strings.HasPrefix(old, markerPrefix) {
			moves++
			names, _ := mem.CrashClone(vfs.CrashCloneCfg{}).List(mem.PathDir(op.Path))
			if !slices.ContainsFunc(names, func(name string) bool { return name != old && strings.HasPrefix(name, markerPrefix) }) {
				t.Errorf("%s is removed, and the disk has only %v", old, names)
			}
		}
		return nil
	}))
	for range 2 {
		if old, err := open(fs, "store", quiet); err != nil || old.Close() != nil {
			t.Fatal(err)
		}
	}
	if moves == 0 {
		t.Error("no marker was moved")
	}
}
