package recent

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

func byKeyAndVersion(a, b Row) int {
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version))
}

// Writes must agree with a plain list. Keys get their versions out of step with each other, and a
// poor hash makes many of them share a chain.
func TestWritesAgreeWithAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	hash := func(key keys.Key) uint64 { return key.StableHash() & (0x3f << 32) }
	draw := func() keys.Key {
		return append(keys.Append(nil, keys.Table(20+random.IntN(2)), []byte{byte(random.IntN(10))}), byte(random.IntN(10)))
	}
	w, newest := New(nil), map[string]clock.Timestamp{}
	var list []Row
	for range 1000 {
		row := Row{Key: draw(), Value: [][]byte{nil, {}, {byte(len(list))}}[random.IntN(3)]}
		newest[string(row.Key)] += 1 + clock.Timestamp(random.IntN(20))
		row.Version = newest[string(row.Key)]
		w.Add(row.Key, hash(row.Key), row.Version, row.Value)
		list = append(list, row)
	}
	slices.SortFunc(list, byKeyAndVersion)
	where := func(keep func(Row) bool) []Row {
		return append([]Row(nil), slices.DeleteFunc(slices.Clone(list), func(r Row) bool { return !keep(r) })...)
	}

	for range 1000 {
		key, after := draw(), clock.Timestamp(random.IntN(80))
		versions := where(func(r Row) bool { return bytes.Equal(r.Key, key) && r.Version <= after })
		if got, ok := w.Get(key, hash(key), after); ok != (len(versions) > 0) || ok && !reflect.DeepEqual(got, versions[len(versions)-1]) {
			t.Fatalf("%x at %d is %v, of %v", key, after, got, versions)
		}
		span, upTo := keys.Span{Table: key.Table(), Start: key.Columns(), End: draw().Columns()}, after+clock.Timestamp(random.IntN(40))
		got := slices.Collect(w.InSpan(span, keys.All, after, upTo))
		slices.SortFunc(got, byKeyAndVersion)
		if want := where(func(r Row) bool { return span.Contains(r.Key) && after < r.Version && r.Version <= upTo }); !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v in (%d, %d] has %v, want %v", span, after, upTo, got, want)
		}
	}
	partitions := map[Partition]clock.Timestamp{}
	for _, r := range list {
		partition := PartitionOf(r.Key.Bucket(), r.Key.Table())
		partitions[partition] = max(partitions[partition], r.Version)
	}
	if got := maps.Collect(w.Partitions()); !maps.Equal(got, partitions) {
		t.Errorf("the partitions are %v, want %v", got, partitions)
	}
}

func TestMemoryIsInheritedUnlessARowPointsIntoIt(t *testing.T) {
	key := keys.Append(nil, keys.FirstUserTable, []byte{1})
	fill := func(w *Writes, value string) *Writes {
		for version := range clock.Timestamp(1000) {
			w.Add(key, key.Hash(), version+1, []byte(value))
		}
		return w
	}
	first := func(rows iter.Seq[Row]) Row { return slices.Collect(rows)[0] }
	for name, read := range map[string]func(*Writes) Row{
		"none":   nil,
		"Get":    func(w *Writes) Row { row, _ := w.Get(key, key.Hash(), 1); return row },
		"InSpan": func(w *Writes) Row { return first(w.InSpan(keys.Span{Table: key.Table()}, keys.All, 0, 1)) },
		"All":    func(w *Writes) Row { return first(w.All()) },
	} {
		old := fill(New(nil), "old")
		old = fill(New(old), "old")
		next, memory, kept := New(old), &old.arena[0], Row{Value: []byte("old")}
		if read != nil {
			kept = read(old)
		}
		next.Inherit(old)
		if _, found := next.Get(key, key.Hash(), 1); found {
			t.Errorf("%s: the new set has a row of the old", name)
		}
		if fill(next, "new"); string(kept.Value) != "old" || (memory == &next.arena[0]) != (read == nil) {
			t.Errorf("%s: the row has become %q, and whether its memory is used again is %v", name, kept.Value, memory == &next.arena[0])
		}
	}
}

func TestArenaCopiesStayApart(t *testing.T) {
	var a Arena
	var copies [][]byte
	for n := range 600 {
		copies = append(copies, a.Copy(bytes.Repeat([]byte{byte(n)}, n)))
	}
	for n, c := range copies {
		if c == nil || !bytes.Equal(c, bytes.Repeat([]byte{byte(n)}, n)) || cap(c) != n {
			t.Fatalf("copy %d is %x, with room for %d", n, c, cap(c))
		}
	}
}

func TestRowsOfManyTablesTakeLittleMemory(t *testing.T) {
	const tables = 20_000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w := New(nil)
	for table := range keys.Table(tables) {
		key := keys.Append(nil, table, nil)
		w.Add(key, key.Hash(), 1, nil)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > tables<<10 {
		t.Errorf("each table took %d bytes", (after.TotalAlloc-before.TotalAlloc)/tables)
	}
}
