package lsm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/budget"
)

// meteredFS counts the bytes of all files.
type meteredFS struct {
	vfs.FS
	read, written atomic.Int64
	// onRead, if set, is called in each huge read.
	onRead func()
}

type meteredFile struct {
	vfs.File
	fs *meteredFS
}

func (fs *meteredFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return meteredFile{f, fs}, err
}

func (fs *meteredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return meteredFile{f, fs}, err
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.read.Add(int64(len(p))); f.fs.onRead != nil && len(p) > hugeBlock {
		f.fs.onRead()
	}
	return f.File.ReadAt(p, offset)
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.fs.written.Add(int64(len(p)))
	return f.File.Write(p)
}

func numbered(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

func put(t *testing.T, db *DB, value []byte, count int, key func(int) int) {
	t.Helper()
	b := db.NewBatch()
	for i := range count {
		b.Set(numbered(key(i)), value)
	}
	must(t, b.Commit())
}

func same(n int) int { return n }

func TestRewritingAndRunsGrowWithTheLogarithm(t *testing.T) {
	const batches, rows, size = 512, 40, 500
	fs, random := &meteredFS{FS: vfs.NewMem()}, rand.New(rand.NewPCG(1, 2))
	db, most := mustOpen(t, testOptions(t, fs)), 0
	for range batches {
		put(t, db, make([]byte, size), rows, func(int) int { return random.Int() })
		must(t, db.Flush())
		most = max(most, len(db.Sizes()))
	}
	if times := fs.written.Load() / (batches * rows * size); times > 6 || most > 3*fanIn {
		t.Errorf("each row was written %d times, and there were up to %d runs", times, most)
	}
	must(t, db.Close())
}

func TestScansHaveRunsMerged(t *testing.T) {
	db := mustOpen(t, testOptions(t, vfs.NewMem()))
	for _, count := range []int{4000, 1000, 200} {
		put(t, db, []byte("value"), count, same)
	}
	before := db.Sizes()
	for range 300 {
		_, err := readAll(db)
		must(t, err)
	}
	if put(t, db, nil, 0, same); len(before) != 3 || len(db.Sizes()) != 1 {
		t.Errorf("the runs %v have become %v", before, db.Sizes())
	}
	must(t, db.Close())
}

func TestShortScansOfNothingReadNoRows(t *testing.T) {
	const prefixes = 20_000
	db := mustOpen(t, testOptions(t, vfs.NewMem()))
	put(t, db, []byte("value"), 3*prefixes, func(i int) int { return i/3<<17 + i%3 })
	s, seeks := db.Snapshot(), 0
	for n := range prefixes {
		it := s.Iterate(numbered((2*n + 1) << 16)[:2], numbered((2*n+1)<<16+9))
		if it.First() {
			t.Fatalf("a scan found %x", it.Key())
		}
		seeks += int(it.cursors[0].cost / seekCost)
		must(t, it.Close())
	}
	if must(t, s.Close(), db.Close()); seeks > prefixes/40 {
		t.Errorf("the filter let %d scans of %d through", seeks, prefixes)
	}
}

func TestScansOfOtherRowsDoNotReadAWideOne(t *testing.T) {
	const rows, wideAt = 20, 15
	fs, wide := &meteredFS{FS: vfs.NewMem()}, bytes.Repeat([]byte("w"), 200_000)
	db := mustOpen(t, testOptions(t, fs))
	put(t, db, []byte("value"), rows, same)
	put(t, db, wide, 1, func(int) int { return wideAt })
	compact(t, db)
	s := db.Snapshot()
	for i := range rows {
		it := s.Iterate(numbered(i), numbered(i+1))
		for _, first := range []func() bool{it.First, it.Last} {
			fs.read.Store(0)
			if !first() || bytes.Equal(it.Value(), wide) != (i == wideAt) || it.Next() {
				t.Errorf("row %d reads wrongly", i)
			}
			if i != wideAt && fs.read.Load() >= int64(len(wide)) {
				t.Errorf("a scan of row %d read %d bytes", i, fs.read.Load())
			}
		}
		must(t, it.Close())
	}
	must(t, s.Close(), db.Close())
}

func TestOnlyAFewReadAHugeRowAtOnce(t *testing.T) {
	var reading, most atomic.Int64
	fs, huge := &meteredFS{FS: vfs.NewMem()}, bytes.Repeat([]byte("w"), 8*hugeBlock)
	fs.onRead = func() {
		if n := reading.Add(1); n > most.Load() {
			most.Store(n)
		}
		for range 1000 {
			runtime.Gosched()
		}
		reading.Add(-1)
	}
	db := mustOpen(t, testOptions(t, fs))
	put(t, db, huge, 1, same)
	compact(t, db)
	s := db.Snapshot()
	var readers sync.WaitGroup
	for range 10 * maxHugeReads {
		readers.Go(func() {
			if value, err := s.Get(numbered(0)); err != nil || !bytes.Equal(value, huge) {
				t.Errorf("the row reads wrongly: %v", err)
			}
		})
	}
	if readers.Wait(); most.Load() == 0 || most.Load() > maxHugeReads {
		t.Errorf("%d have read it at once", most.Load())
	}
	must(t, s.Close(), db.Close())
}

func TestRangeThatIsDeletedDuringAMergeStaysDeleted(t *testing.T) {
	var db *DB
	var armed atomic.Bool
	db = mustOpen(t, testOptions(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && armed.Swap(false) {
			b := db.NewBatch()
			b.DeleteRange(numbered(10), numbered(990))
			return b.Commit()
		}
		return nil
	}))))
	put(t, db, make([]byte, 500), 1000, same)
	db.Inline = false
	armed.Store(true)
	compact(t, db)
	if all, err := readAll(db); len(all) != 20 {
		t.Errorf("%d rows are left (%v)", len(all), err)
	}
	must(t, db.Close())
}

func TestEveryByteOfATableIsChecked(t *testing.T) {
	o := testOptions(t, vfs.NewMem())
	o.Report, o.CacheBytes = func(error) {}, 0
	db := mustOpen(t, o)
	put(t, db, []byte("value"), 500, same)
	must(t, db.Flush())
	table := db.current.tables()[0]
	f, err := o.FS.OpenReadWrite(table.path(), vfs.WriteCategoryUnspecified)
	sound, readErr := ReadFile(o.FS, table.path())
	must(t, err, readErr)
	for at, b := range sound {
		_, err := f.WriteAt([]byte{b ^ 1<<(at%8)}, int64(at))
		table.summary.Store(nil)
		if err := db.Scrub(func(time.Duration) bool { return true }); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("with a bad byte at %d, scrubbing gives %v", at, err)
		}
		s := db.Snapshot()
		if value, err := s.Get(numbered(at % 500)); err == nil && string(value) != "value" {
			t.Fatalf("with a bad byte at %d, a row has %q", at, value)
		}
		_, mendErr := f.WriteAt([]byte{b}, int64(at))
		must(t, err, mendErr, s.Close())
	}
	must(t, f.Close(), db.Close())
}

func compact(t *testing.T, db *DB) {
	t.Helper()
	_, err := db.Compact(t.Context())
	must(t, err)
}

func TestRowsAreRewrittenOnlyWhereThatGains(t *testing.T) {
	const batches, rows, size = 400, 40, 500
	for _, c := range []struct {
		name string
		key  func(batch, random int) int
		// written bounds the bytes that are written for each that is put, and room those that are kept for each that is live.
		written, room float64
	}{
		{"new keys", func(_, random int) int { return random }, 3.4, 1.1},
		{"keys that rise", func(batch, random int) int { return batch<<16 + random%(1<<16) }, 2.1, 1.1},
		{"keys that rise in each of four sections", func(batch, random int) int { return random%4<<24 + batch<<14 + random/4%(1<<14) }, 2.6, 1.1},
		{"the same keys again and again", func(_, random int) int { return random % 2000 }, 4, 2.3},
	} {
		fs, random := &meteredFS{FS: vfs.NewMem()}, rand.New(rand.NewPCG(1, 2))
		o := testOptions(t, fs)
		o.TableBytes, o.SectionBytes = 256<<10, 1
		db, live, room := mustOpen(t, o), map[int]bool{}, 0.0
		for batch := range batches {
			put(t, db, make([]byte, size), rows, func(int) int {
				key := c.key(batch, int(random.Int32()))
				live[key] = true
				return key
			})
			for len(db.merges) > 0 {
				db.stepInline()
			}
			must(t, db.Flush())
			room = max(room, float64(db.current.size())/float64(len(live)*size))
		}
		all, err := readAll(db)
		if written := float64(fs.written.Load()) / (batches * rows * size); written > c.written || room > c.room || len(all) != len(live) {
			t.Errorf("%s: each row was written %.2f times, and took %.2f times its room; %d of %d are left", c.name, written, room, len(all), len(live))
		}
		must(t, err, db.Close())
	}
}

func TestLargeMergeWaitsForItsTurnUnlessRunsPileUp(t *testing.T) {
	var spare budget.Budget
	db := &DB{current: new(version)}
	db.SetBudget(&spare)
	for _, c := range []struct {
		size          int64
		runs          int
		inTurn, works bool
	}{{largeMerge, 9, false, true}, {2 * largeMerge, 9, false, false}, {2 * largeMerge, 9, true, true}, {2 * largeMerge, manyRuns, false, true}} {
		spare.Review(false, c.inTurn)
		if db.current.runs = make([]*run, c.runs); (&merge{db: db, inputSize: c.size}).hasTurn() != c.works {
			t.Errorf("%+v was misjudged", c)
		}
	}
}
