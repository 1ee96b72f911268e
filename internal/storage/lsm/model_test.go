package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func testPrefix(key []byte, _ int) int { return min(len(key), 2) / 2 * 2 }

func testOptions(t *testing.T, fs vfs.FS) Options {
	return Options{FS: fs, Dir: "db", CacheBytes: 1 << 20, TableBytes: 1 << 20, SectionBytes: 1, Prefix: testPrefix, Report: func(err error) { t.Error(err) }, Inline: true}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t *testing.T, o Options) *DB {
	t.Helper()
	db, err := Open(o)
	must(t, err)
	return db
}

// content is what a DB should hold.
type content map[string]string

// dice draws keys that often are prefixes of each other, have the least and the greatest byte, or differ only far in.
type dice struct {
	*rand.Rand
	width int
}

func (d dice) key() []byte {
	var key []byte
	for i := range 1 + d.IntN(6) {
		if key = append(key, "\x00\x01ab\xfe\xff"[d.IntN(6)]); i == 2 && key[0] == 'a' {
			key = append(key, make([]byte, 150)...)
		}
	}
	return key
}

func (d dice) value() []byte {
	size := d.IntN(d.width) * d.IntN(2)
	if d.IntN(300) == 0 {
		size = d.IntN(5 * blockBytes)
	}
	return bytes.Repeat([]byte{byte(d.Uint32())}, size)
}

func (d dice) bounds() (start, end []byte) {
	switch start = d.key(); d.IntN(4) {
	case 0:
		return start, d.key()
	case 1:
		return start, append(slices.Clip(start), d.key()...)
	}
	for end = bytes.Clone(start); len(end) > 0; end = end[:len(end)-1] {
		if end[len(end)-1]++; end[len(end)-1] != 0 {
			return start, end
		}
	}
	return start, nil
}

// batch returns a random batch, and the content after it.
func (d dice) batch(db *DB, before content) (*Batch, content) {
	b, after := db.NewBatch(), maps.Clone(before)
	for range d.IntN(1 << d.IntN(11)) {
		switch key, n := d.key(), d.IntN(400); {
		case n == 0:
			start, end := d.bounds()
			b.DeleteRange(start, end)
			maps.DeleteFunc(after, func(key, _ string) bool { return string(start) <= key && key < string(end) })
		case n < 80:
			b.Delete(key)
			delete(after, string(key))
		default:
			value := d.value()
			b.Set(key, value)
			after[string(key)] = string(value)
		}
	}
	return b, after
}

// check compares some gets and scans of a snapshot with its content.
func (d dice) check(t *testing.T, s *Snapshot, want content) {
	if d.IntN(3) == 0 {
		s = s.Uncached()
	}
	sorted, it := slices.Sorted(maps.Keys(want)), s.Iterate(nil, nil)
	for range 30 {
		key := d.key()
		value, err := s.Get(key)
		if wanted, present := want[string(key)]; err != nil || string(value) != wanted || present != (value != nil) {
			t.Errorf("%x has %d bytes (%v), want %d", key, len(value), err, len(wanted))
		}
		start, end := d.bounds()
		wanted := slices.DeleteFunc(slices.Clone(sorted), func(key string) bool { return key < string(start) || end != nil && key >= string(end) })
		first, next := it.First, it.Next
		if d.IntN(2) == 0 {
			first, next = it.Last, it.Prev
			slices.Reverse(wanted)
		}
		it.SetBounds(start, end)
		ok := first()
		for ; ok && len(wanted) > 0 && string(it.Key()) == wanted[0] && string(it.Value()) == want[wanted[0]]; ok = next() {
			wanted = wanted[1:]
		}
		if ok || len(wanted) > 0 {
			t.Errorf("a scan from %x to %x goes wrong %d keys before its end", start, end, len(wanted))
		}
	}
	if err := it.Close(); err != nil {
		t.Error(err)
	}
}

func readAll(db *DB) (content, error) {
	s, all := db.Snapshot(), content{}
	defer s.Close()
	it := s.Iterate(nil, nil)
	for ok := it.First(); ok; ok = it.Next() {
		all[string(it.Key())] = string(it.Value())
	}
	return all, it.Close()
}

// Odd seeds merge in the background. Readers race the writer, each other, a cache that turns over and files that are closed.
func TestSnapshotsAreExact(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d, o := dice{rand.New(rand.NewPCG(seed, 0)), []int{10, 300, 3000}[seed%3]}, testOptions(t, vfs.NewMem())
			o.Inline, o.TableBytes, o.CacheBytes = seed%2 == 0, int64(d.width)<<(3+2*(seed/3)), 4<<20>>d.IntN(6)
			db, now := mustOpen(t, o), content{}
			db.files.maxOpen = 3
			var readers sync.WaitGroup
			for step := uint64(0); step < 120 && !t.Failed(); step++ {
				var b *Batch
				b, now = d.batch(db, now)
				must(t, b.Commit())
				s, want := db.Snapshot(), now
				readers.Go(func() {
					defer s.Close()
					dice{Rand: rand.New(rand.NewPCG(seed, step))}.check(t, s, want)
				})
				switch n := d.IntN(40); {
				case n == 0:
					readers.Wait()
					must(t, db.Flush(), db.Close())
					db = mustOpen(t, o)
				case n == 1 && !o.Inline:
					compact(t, db)
				case n < 8:
					must(t, db.Flush())
				}
			}
			readers.Wait()
			db.workers.Wait()
			must(t, db.Flush(), db.Scrub(func(time.Duration) bool { return true }), db.Close())
			names, _ := o.FS.List(o.Dir)
			if files := len(slices.DeleteFunc(names, func(name string) bool { return !IsTable(name) })); files != len(db.current.tables()) {
				t.Errorf("%d tables have %d files", len(db.current.tables()), files)
			}
			if size := db.files.guides.size.Load() + db.files.rows.size.Load(); size > o.CacheBytes {
				t.Errorf("the cache has %d bytes of %d", size, o.CacheBytes)
			}
		})
	}
}

// Before each write, sync, rename or removal the power fails, or the process is killed, which keeps all that was not synced.
func TestCrashAnywhereKeepsWholeBatchesAndAllThatWereFlushed(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d, disk, luck := dice{rand.New(rand.NewPCG(seed, 1)), []int{20, 20_000}[seed%2]}, vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 2))
			var mu sync.Mutex
			// allowed are the contents since the last Flush.
			allowed, crashes := []content{{}}, 0
			o := testOptions(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
					return nil
				}
				mu.Lock()
				defer mu.Unlock()
				crashes++
				var found content
				db, err := Open(testOptions(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * luck.IntN(3), RNG: luck})))
				if err == nil {
					found, err = readAll(db)
					err = errors.Join(err, db.Close())
				}
				if err != nil || !slices.ContainsFunc(allowed, func(c content) bool { return maps.Equal(c, found) }) {
					t.Errorf("a crash before %v leaves %d keys that no batch since the last flush has left (%v)", op, len(found), err)
				}
				return nil
			})))
			o.TableBytes = max(20*int64(d.width), blockBytes)
			db := mustOpen(t, o)
			for step := 0; step < 20 && !t.Failed(); step++ {
				mu.Lock()
				b, after := d.batch(db, allowed[len(allowed)-1])
				allowed = append(allowed, after)
				mu.Unlock()
				if must(t, b.Commit()); d.IntN(3) == 0 {
					must(t, db.Flush())
					mu.Lock()
					allowed = []content{after}
					mu.Unlock()
				}
			}
			if must(t, db.Close()); crashes < 50 {
				t.Errorf("there were only %d crashes", crashes)
			}
		})
	}
}

// Batches have stretches of keys that often lie apart, so that tables are moved, and sometimes meet or are deleted.
func TestMovedTablesKeepTheirPlace(t *testing.T) {
	for seed := range uint64(6) {
		d, o := dice{Rand: rand.New(rand.NewPCG(seed, 3))}, testOptions(t, vfs.NewMem())
		o.TableBytes = 4 * blockBytes
		db, want := mustOpen(t, o), content{}
		for step := 0; step < 150 && !t.Failed(); step++ {
			b, first := db.NewBatch(), d.IntN(4)<<24+d.IntN(6000)
			for n := first; n < first+d.IntN(2000); n++ {
				if value := fmt.Sprintf("%100d", step); step%5 == 4 && n%2 == 0 {
					b.Delete(numbered(n))
					delete(want, string(numbered(n)))
				} else {
					b.Set(numbered(n), []byte(value))
					want[string(numbered(n))] = value
				}
			}
			if start, end := numbered(first-300), numbered(first+9); d.IntN(10) == 0 && first >= 300 {
				b.DeleteRange(start, end)
				maps.DeleteFunc(want, func(key, _ string) bool { return string(start) <= key && key < string(end) })
			}
			if must(t, b.Commit()); d.IntN(40) == 0 {
				must(t, db.Flush(), db.Close())
				db = mustOpen(t, o)
			}
			for range d.IntN(6) {
				db.stepInline()
			}
			s := db.Snapshot()
			for range 50 {
				key := numbered(d.IntN(4)<<24 + d.IntN(6000))
				if value, err := s.Get(key); err != nil || string(value) != want[string(key)] {
					t.Errorf("seed %d, step %d: %x has %q (%v)", seed, step, key, value, err)
				}
			}
			must(t, s.Close())
		}
		if all, err := readAll(db); !maps.Equal(all, want) {
			t.Errorf("seed %d: %d rows are left, of %d (%v)", seed, len(all), len(want), err)
		}
		must(t, db.Close())
	}
}
