package rowtable

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const cards, entries = keys.FirstUserTable, keys.FirstUserTable + 1

func keyOf(table keys.Table, n int) keys.Key {
	return keys.Append(nil, table, binary.BigEndian.AppendUint64(nil, uint64(n)))
}

func (t *Table) get(key keys.Key) ([]byte, bool) { return t.Get(key, key.Hash()) }

func (t *Table) write(op keys.Op, key keys.Key, value []byte) {
	t.Apply([]keys.Write{{Op: op, Key: key, Value: value}}, t.through+1)
}

func TestInsertsAndLoadsDoNotPushOutRowsThatAreRead(t *testing.T) {
	const limit, hot = 1 << 20, 5000
	table, value := New(0, limit), make([]byte, 20)
	for n := range hot {
		table.Fill(keyOf(cards, n), value, 0)
		table.get(keyOf(cards, n))
	}
	var load []keys.Write
	for n := range 100_000 {
		table.write(keys.Insert, keyOf(entries, n), value)
		if load = append(load, keys.Write{Op: keys.Insert, Key: keyOf(cards, hot+n), Value: value}); len(load) == 1000 {
			table.Apply(load, table.Through()+1)
			load = load[:0]
		}
	}
	for n := range hot {
		if _, known := table.get(keyOf(cards, n)); !known {
			t.Fatalf("card %d was evicted", n)
		}
	}
	if usage := table.Usage(); usage.Bytes > limit || usage.Evicted == 0 {
		t.Errorf("the table has %+v", usage)
	}
}

// An index whose size was a power of two left up to a third of the memory unused.
func TestSmallRowsFillTheMemoryWhateverItsSize(t *testing.T) {
	for _, limit := range []int{63 << 20, 80 << 20, 110 << 20} {
		table, load := New(0, limit), make([]keys.Write, 1000)
		value := make([]byte, smallRecord-headerLen-len(keyOf(cards, 0)))
		for n := 0; table.Usage().Evicted == 0; n += len(load) {
			for i := range load {
				load[i] = keys.Write{Op: keys.Insert, Key: keyOf(cards, n+i), Value: value}
			}
			if table.Apply(load, table.Through()+1); table.Usage().Bytes > limit-table.filters.limit {
				t.Fatalf("given %d bytes, with an eighth for filters, the table has %+v", limit, table.Usage())
			}
		}
		if err, usage := table.Check(), table.Usage(); err != nil || usage.Rows < limit/72 {
			t.Errorf("given %d bytes, the table evicts at %+v: %v", limit, usage, err)
		}
		table.Close()
	}
}

func TestMemoryStaysLevelUnderChurn(t *testing.T) {
	table := New(0, 1<<30)
	for n := range 300_000 {
		table.write(keys.Update, keyOf(cards, n%1000), make([]byte, 10+n/1000%2*200))
	}
	if usage := table.Usage(); usage.Rows != 1000 || usage.Bytes > 2<<20 {
		t.Errorf("a thousand rows take %+v", usage)
	}
}

func TestFilterKnowsMostRandomKeysUntilItIsFull(t *testing.T) {
	table, value := New(0, 4<<20), []byte{1}
	table.BeginFilter(FilterID{Table: entries})
	table.ShowKeys(FilterID{Table: entries}, nil, 0, keys.All)
	table.write(keys.Insert, keyOf(entries, 1<<40), value)
	missed := func(from, to int) (count int) {
		for n := from; n < to; n++ {
			key := keyOf(entries, n)
			if n < 1<<40 {
				key = keyOf(entries, int(scatter(uint64(n))>>24))
			}
			if _, known := table.get(key); !known {
				count++
			}
			table.write(keys.Insert, key, value)
		}
		return count
	}
	if count := missed(0, 200_000); count > 2000 {
		t.Errorf("%d of 200,000 new keys missed", count)
	}
	if missed(200_000, 1_000_000); missed(1_000_000, 1_000_100) != 100 || table.filters.bytes != 0 {
		t.Error("a filter that is full is still believed")
	}
	if count := missed(1<<41, 1<<41+1000); count > 0 {
		t.Errorf("%d keys above all others missed", count)
	}
}

func TestDroppingATableFreesItsFilter(t *testing.T) {
	table := New(0, 1<<20)
	table.BeginFilter(FilterID{Table: entries})
	if table.write(keys.Insert, keys.Dropped(entries), []byte{}); table.Usage().Filters != 0 || table.filters.bytes != 0 {
		t.Errorf("the table has %+v", table.Usage())
	}
}

// Stores forget a name with no write. One that is then used again must not pass for new, even if a scan has missed it.
func TestNamesAreLeftToTheStores(t *testing.T) {
	table, name := New(0, MinBytes), keyOf(keys.NameTable, 1)
	table.write(keys.Insert, name, []byte{1})
	if _, known := table.get(name); known || table.Keeps(name) {
		t.Error("the table vouches for a name")
	}
	table.BeginFilter(FilterID{Table: keys.NameTable})
	table.ShowKeys(FilterID{Table: keys.NameTable}, nil, table.Through(), keys.All)
	if table.write(keys.Insert, name, []byte{1}); table.filters.lack(name) {
		t.Error("the filter lacks a name that was used again")
	}
}

func TestWalkLeavesOutLaterWrites(t *testing.T) {
	table := New(0, 1<<20)
	for n := range 3000 {
		table.write(keys.Update, keyOf(cards, n%2000), []byte{byte(n / 2000)})
	}
	count := 0
	for page := range table.Pages() {
		for row := range table.Page(page, 2000) {
			if count++; row.Value[0] != 0 {
				t.Fatalf("%x is from after the walk's timestamp", row.Key)
			}
		}
	}
	if count != 1000 {
		t.Errorf("the walk met %d rows, and 1000 are unchanged", count)
	}
}

// BenchmarkFare reads and updates one of many rows, and inserts another, in batches whose misses are taken together. The table is full.
func BenchmarkFare(b *testing.B) {
	const batch = 64
	table, value, count := New(0, 1<<30), make([]byte, 10), 0
	for page := make([]recent.Row, 1000); table.HasRoom(); table.Preload(page, 0) {
		for i := range page {
			page[i], count = recent.Row{Key: keyOf(cards, count), Value: value}, count+1
		}
	}
	table.beginEmpty(entries)
	var l keys.List
	next := uint64(0)
	decide := func() {
		l.Reset()
		for l.Room = 2 * batch; l.Room > 0; next++ {
			l.Add(keyOf(cards, rand.IntN(count/2)), nil)
			l.Add(bySenders(entries, next), nil)
		}
		l.Hash()
		table.Seek(&l, 0, &table.lines)
		for i := 0; i < len(l.Keys); i += 2 {
			places := []keys.Place{l.Notes[i].Place, l.Notes[i+1].Place}
			table.ValueAt(l.Keys[i], places[0])
			table.GetAt(l.Keys[i+1], l.Hashes[i+1], places[1])
			writes := []keys.Write{{Op: keys.Update, Key: l.Keys[i], Value: value}, {Op: keys.Insert, Key: l.Keys[i+1], Value: value}}
			table.ApplyHashed(writes, l.Hashes[i:i+2], places, table.Through()+1)
		}
	}
	for next < 4_000_000 {
		decide()
	}
	for b.Loop() {
		decide()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch), "ns/fare")
}

// BenchmarkPreload gives an empty table 20 million rows, a page at a time.
func BenchmarkPreload(b *testing.B) {
	const count = 20_000_000
	table, page := New(0, 4<<30), make([]recent.Row, 4096)
	var took time.Duration
	for n := uint64(0); n < count; {
		for i := range page {
			page[i], n = recent.Row{Key: keys.Append(page[i].Key[:0], cards, integer(n)), Value: []byte("twelve bytes")}, n+1
		}
		start := time.Now()
		table.Preload(page, 0)
		took += time.Since(start)
	}
	b.ReportMetric(float64(took)/count, "ns/op")
}
