package oldstore

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// legible returns which rows Pebble can read.
func legible(t *testing.T, fs vfs.FS) (can [rows]bool) {
	old, err := open(fs, "store", quiet)
	if err != nil {
		t.Fatal(err)
	}
	defer old.Close()
	for n := range rows {
		_, closer, err := old.Get(row(n))
		can[n] = err == nil && closer.Close() == nil
	}
	return can
}

// interrupt converts until the machine refuses a renaming of the new manifests.
func interrupt(t *testing.T, fs vfs.FS, renames int) {
	_, err := converted(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, ".new") {
			if renames--; renames < 0 {
				return syscall.ENOMEM
			}
		}
		return nil
	})))
	if !isRefusal(err) {
		t.Fatalf("converting has ended with %v", err)
	}
}

func TestConversionKeepsEveryRowThatCanBeRead(t *testing.T) {
	const places = 24
	for place := range places {
		fs := oldDisk(t)
		names, _ := fs.List("store")
		tables := slices.DeleteFunc(names, func(name string) bool { return !isTable(name) })
		slices.Sort(tables)
		for _, name := range []string{tables[place%2], tables[place%2+2]} {
			harm(t, fs, name, func(data []byte) { data[(len(data)-1)*place/(places-1)] ^= 0xff })
		}
		can := legible(t, fs)
		if place%4 < 2 {
			interrupt(t, fullFS{fs}, 3+2*(place/4%4))
		}
		for start := range 2 {
			db, err := converted(fs)
			if err != nil || db.Loss() == nil {
				t.Fatalf("place %d, start %d: no loss is known (%v)", place, start, err)
			}
			snapshot := db.Snapshot()
			for n := range rows {
				value, err := snapshot.Get(row(n))
				// A copy asks for all that follows a key, and takes the rows before the damage.
				it := snapshot.Iterate(row(n), nil)
				scanned := it.First() && bytes.Equal(it.Key(), row(n))
				if scanErr := it.Close(); bytes.Equal(value, row(n)) != can[n] || scanned != can[n] || !can[n] && (err == nil || scanErr == nil) {
					t.Fatalf("place %d, start %d: row %d is %q (%v), and a scan gives %v; Pebble could read it: %v", place, start, n, value, err, scanErr, can[n])
				}
			}
			if err := errors.Join(snapshot.Close(), db.Close()); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestRefusedReadLosesNothing(t *testing.T) {
	for doomed := int32(1); ; doomed++ {
		var reads atomic.Int32
		fs := oldDisk(t)
		err := convert(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && isTable(fs.PathBase(op.Path)) && reads.Add(1) == doomed {
				return syscall.ENOMEM
			}
			return nil
		})))
		if again := convert(fs); err != nil && !isRefusal(err) || again != nil {
			t.Fatalf("with read %d refused, converting gives %v, and then %v", doomed, err, again)
		}
		if reads.Load() < doomed {
			return
		}
	}
}

// Pebble's own check of this block would take a minute, so the test asks whose check it was.
func TestDamageToAWideRowIsFoundAtOnce(t *testing.T) {
	fs := vfs.NewMem()
	old, err := open(fs, "store", quiet)
	if err != nil || errors.Join(old.Set(row(0), bytes.Repeat([]byte("wide"), 1<<20), pebble.NoSync), old.Flush(), old.Close()) != nil {
		t.Fatal("the store cannot be made", err)
	}
	harm(t, fs, "0", func(data []byte) { data[len(data)/2] ^= 0xff })
	if old, err = open(fs, "store", quiet); err != nil {
		t.Fatal(err)
	}
	defer old.Close()
	if _, _, err := old.Get(row(0)); err == nil || !strings.Contains(err.Error(), "fail their checksum") {
		t.Errorf("the row gives %v", err)
	}
}
