package rowtable

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/keys"
)

func TestFiltersOfSeveralTablesWithRisingKeysNeverFill(t *testing.T) {
	const rounds, perRound = 10, 48_000
	for tables, late := range map[keys.Table]bool{8: false, 16: true} {
		table, each := New(0, smallLimit), perRound/uint64(tables)
		for i := range tables {
			table.beginEmpty(entries + i)
		}
		first := uint64(0)
		if late {
			// One table has had all the memory to itself.
			first = 2 * perRound
			table.insertAll(bySenders, entries, 0, first)
		}
		missed := 0
		for n := range rounds * each {
			if n == rounds/2*each {
				missed = 0
			}
			for i := range tables {
				missed += table.insertAll(bySenders, entries+i, first+n, first+n+1)
			}
		}
		if counted := rounds / 2 * perRound; missed > counted/100 || table.filters.bytes > table.filters.limit {
			t.Errorf("in %d tables, begun late: %v, %d of %d new keys missed, and filters take %d bytes", tables, late, missed, counted, table.filters.bytes)
		}
	}
}

func TestCrowdedFiltersLoseNoKey(t *testing.T) {
	kinds := []keyKind{atRandom, bySenders, risingKinds["sequence"], risingKinds["text and time"]}
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		table, tables := New(0, MinBytes<<random.IntN(8)), 0
		var all []keys.Key
		for n := range uint64(40_000) {
			if n%2000 == 0 {
				table.beginEmpty(entries + keys.Table(tables))
				tables++
			}
			i := random.IntN(tables)
			all = append(all, kinds[i%len(kinds)](entries+keys.Table(i), n))
			if table.write([]keys.Op{keys.Insert, keys.Update}[random.IntN(2)], all[n], []byte{1}); n%4000 != 3999 {
				continue
			}
			for _, key := range all {
				if table.Denies(key, table.through) {
					t.Fatalf("seed %d: after %d keys, %x is denied", seed, n, key)
				}
			}
		}
		for i := range keys.Table(tables) {
			table.write(keys.Insert, keys.Dropped(entries+i), []byte{})
		}
		if table.filters.bytes != 0 {
			t.Errorf("seed %d: no filters take %d bytes", seed, table.filters.bytes)
		}
	}
}
