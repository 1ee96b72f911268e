package rowtable

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// integer has a length and then only the bytes that it needs, as SQL's do.
func integer(n uint64) []byte {
	digits := bytes.TrimLeft(binary.BigEndian.AppendUint64(nil, n), "\x00")
	return append([]byte{0x80 + byte(len(digits))}, digits...)
}

func scatter(n uint64) uint64 { return rand.NewPCG(n, n).Uint64() }

// A keyKind makes the nth key of a table.
type keyKind func(table keys.Table, n uint64) keys.Key

// bySenders has a random account, and the counter of one of eight senders. Neighbours arrive out of order.
func bySenders(table keys.Table, n uint64) keys.Key {
	return append(keys.Append(nil, table, integer(scatter(n)%60_000_000)), integer(scatter(n%8)>>33<<32|(n/8^63))...)
}

func atRandom(table keys.Table, n uint64) keys.Key {
	return append(keys.Append(nil, table, integer(scatter(n)%60_000_000)), integer(scatter(^n))...)
}

var risingKinds = map[string]keyKind{
	"senders":  bySenders,
	"sequence": func(table keys.Table, n uint64) keys.Key { return keys.Append(nil, table, integer(n^255)) },
	"lines of orders": func(table keys.Table, n uint64) keys.Key {
		return append(keys.Append(nil, table, integer(n/8^63)), integer(n%8)...)
	},
	"text and time": func(table keys.Table, n uint64) keys.Key {
		key := keys.Append(nil, table, fmt.Appendf(nil, "user%d\x00", scatter(n)%100_000))
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, (1<<40+n/50)<<16|scatter(n)>>48), scatter(^n))
	},
}

func (t *Table) beginEmpty(table keys.Table) {
	t.BeginFilter(FilterID{Table: table})
	t.ShowKeys(FilterID{Table: table}, nil, t.through, keys.All)
}

// insertAll returns how many of the keys the table did not know to be new.
func (t *Table) insertAll(kind keyKind, table keys.Table, from, to uint64) (missed int) {
	for n := from; n < to; n++ {
		key := kind(table, n)
		if _, known := t.get(key); !known {
			missed++
		}
		t.write(keys.Insert, key, []byte{1})
	}
	return missed
}

// A table of smallLimit has Bloom filters for about 50,000 keys.
const smallLimit = 1 << 20

func TestFilterOfRisingKeysNeverFills(t *testing.T) {
	for name, kind := range risingKinds {
		table := New(0, smallLimit)
		table.beginEmpty(entries)
		for from := uint64(0); from < 500_000; from += 50_000 {
			if missed := table.insertAll(kind, entries, from, from+50_000); missed > 1000 || table.filters.bytes > table.filters.limit {
				t.Fatalf("%s: after %d keys, %d of 50,000 missed, and filters take %d bytes", name, from, missed, table.filters.bytes)
			}
		}
	}
}

func TestOutlinesRuleOutFalseAlarmsForKeysThatRise(t *testing.T) {
	const count, more = 400_000, 100_000
	table := New(0, 64<<20)
	defer table.Close()
	table.beginEmpty(entries)
	table.insertAll(bySenders, entries, 0, count)
	f := table.filters.find(FilterID{Table: entries})
	if outlined := slices.IndexFunc(f.layers, func(l layer) bool { return l.outline != nil }); outlined < 0 || outlined == len(f.layers)-1 {
		t.Fatalf("none of %d layers is full and has an outline", len(f.layers))
	}
	for n := range uint64(count + more) {
		key := bySenders(entries, n)
		if l := f.layerWith(key, f.hashOf(key)); n < count && l == nil {
			t.Fatalf("key %d is lost", n)
		} else if n >= count+more/10 && l != nil && l.outline != nil {
			t.Fatalf("a layer that has an outline answers for new key %d", n)
		}
	}
}

func TestFilterIsMadeForATableFarLargerThanItsMemory(t *testing.T) {
	const old = 500_000
	table, id := New(0, smallLimit), FilterID{Table: entries}
	table.BeginFilter(id)
	for i, n := range rand.New(rand.NewPCG(1, 1)).Perm(old) {
		if !table.ShowKeys(id, []recent.Row{{Key: bySenders(entries, uint64(n))}}, table.through, keys.Set{}) {
			t.Fatalf("the filter was dropped after %d keys", i)
		}
		table.insertAll(bySenders, entries, uint64(old+i/4), uint64(old+(i+1)/4))
	}
	table.ShowKeys(id, nil, table.through, keys.All)
	if missed := table.insertAll(bySenders, entries, old+old/4, old+old/4+100_000); missed > 2000 {
		t.Errorf("%d of 100,000 new keys missed", missed)
	}
}

func TestOldPartitionsLeaveRoomForTheFilterOfANewOne(t *testing.T) {
	table := New(0, smallLimit)
	for week := range keys.Table(20) {
		table.beginEmpty(entries + week)
		if missed := table.insertAll(bySenders, entries+week, 0, 60_000); missed > 1200 {
			t.Fatalf("in week %d, %d of 60,000 new keys missed", week, missed)
		}
	}
	for week := range keys.Table(20) {
		table.write(keys.Insert, keys.Dropped(entries+week), []byte{})
	}
	if table.filters.bytes != 0 {
		t.Errorf("no filters take %d bytes", table.filters.bytes)
	}
}

// Updates are looked for first, so some of their keys are found by chance in a layer that is then retired.
func TestRetiredLayersLoseNoKey(t *testing.T) {
	kinds := []keyKind{atRandom, bySenders, risingKinds["sequence"], risingKinds["lines of orders"], risingKinds["text and time"]}
	retired := 0
	for seed := range uint64(30) {
		random, kind := rand.New(rand.NewPCG(seed, 0)), kinds[seed%5]
		table, prefixes := New(0, MinBytes<<random.IntN(6)), FilterID{entries, 1 + random.IntN(12)}
		table.beginEmpty(entries)
		if seed%2 == 0 {
			table.BeginFilter(prefixes)
			table.ShowKeys(prefixes, nil, 0, keys.All)
		}
		var all []keys.Key
		for n := range uint64(12_000) {
			all = append(all, kind(entries, n))
			if table.write([]keys.Op{keys.Insert, keys.Update}[random.IntN(2)], all[n], []byte{1}); n%500 != 499 {
				continue
			}
			for _, key := range all {
				if table.Denies(key, table.through) {
					t.Fatalf("seed %d: after %d keys, %x is denied", seed, n, key)
				}
			}
			if f := table.filters.find(FilterID{Table: entries}); f != nil && f.retired != nil {
				retired++
			}
		}
	}
	if retired < 200 {
		t.Errorf("only %d checks met a filter that had retired a layer", retired)
	}
}

var filterKeys = flag.Uint64("keys", 20_000_000, "how many keys BenchmarkFilter adds. Half an hour of peak has 270 million")

// BenchmarkFilter looks for each key and adds it, with the memory that a machine of 32 GiB has. It prints a line for each tenth.
func BenchmarkFilter(b *testing.B) {
	table := New(0, 32<<30/10)
	table.beginEmpty(entries)
	var batch [64]keys.Key
	for n, tenth := uint64(0), *filterKeys/10; n < *filterKeys; {
		var missed int
		var took, longest time.Duration
		for end := n + tenth; n < end; {
			for i := range batch {
				batch[i], n = bySenders(entries, n), n+1
			}
			start := time.Now()
			for _, key := range batch {
				table.filters.warm(key, false, &table.lines)
			}
			table.lines.Flush()
			for _, key := range batch {
				if !table.filters.lack(key) {
					missed++
				}
				table.filters.add(key, true)
			}
			took, longest = took+time.Since(start), max(longest, time.Since(start))
		}
		fmt.Printf("%d million: %.2f%% missed, %v a key, longest batch %v, %d MiB\n",
			n/1e6, 100*float64(missed)/float64(tenth), took/time.Duration(tenth), longest, table.filters.bytes>>20)
	}
}
