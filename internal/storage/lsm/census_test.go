package lsm

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/keys"
)

func openCounting(t *testing.T, fs vfs.FS, tableBytes int64) *DB {
	o := testOptions(t, fs)
	o.TableBytes, o.Censuses = tableBytes, new(atomic.Bool)
	o.Censuses.Store(true)
	return mustOpen(t, o)
}

// Some files have censuses, some have left those of small tables out, and some are of an earlier format.
func TestCensusCoversEveryKeyOfItsTableAndNoLaterOne(t *testing.T) {
	const tables = 3
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		db := openCounting(t, vfs.NewMem(), 1<<10<<random.IntN(12))
		var written [tables][]keys.Key
		next := 0
		for range 1 + random.IntN(20) {
			db.Censuses.Store(random.IntN(3) > 0)
			b := db.NewBatch()
			for range 1 + random.IntN(200) {
				table := random.IntN(1 + random.IntN(tables))
				key := append(keys.Append(nil, keys.Table(255+table), numbered(random.IntN(1000))), numbered(next)...)
				written[table], next = append(written[table], key), next+1
				b.Set(key, []byte{1})
			}
			must(t, b.Commit())
		}
		s := db.Snapshot()
		for table, all := range written {
			census, whole, err := s.Census(keys.Table(255+table), 7)
			for ; !whole && err == nil; census, whole, err = s.Census(keys.Table(255+table), 7) {
			}
			if must(t, err); census.Keys < len(all) || census.Covers(append(numbered(500), numbered(next)...)) {
				t.Fatalf("seed %d: it counts %d of %d keys, or covers the next", seed, census.Keys, len(all))
			}
			for _, key := range all {
				if !census.Covers(key.Columns()) {
					t.Fatalf("seed %d: %x is not covered", seed, key)
				}
			}
		}
		must(t, s.Close(), db.Close())
	}
}

func TestCensusReadsNoRowAfterARestart(t *testing.T) {
	const count = 200_000
	fs := vfs.NewMem()
	db := openCounting(t, fs, 64<<20)
	for half := range 2 {
		b := db.NewBatch()
		for n := half; n < count; n += 2 {
			b.Set(append(keys.Append(nil, keys.FirstUserTable, numbered(n%99)), numbered(n)...), []byte{1})
		}
		must(t, b.Commit())
	}
	compact(t, db)
	must(t, db.Flush(), db.Close())
	db = openCounting(t, fs, 1<<20)
	s := db.Snapshot()
	if census, whole, err := s.Census(keys.FirstUserTable, 0); !whole || census.Keys != count {
		t.Errorf("it has counted %d of %d keys (%v)", census.Keys, count, err)
	}
	must(t, s.Close(), db.Close())
}
