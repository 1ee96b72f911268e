package keys

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
)

func TestRisingIdsSpreadOverAllBuckets(t *testing.T) {
	var counts [Buckets]int
	for id := range 100 * Buckets {
		counts[BucketOf([]byte{0, byte(id >> 8), byte(id)})]++
	}
	if least, most := slices.Min(counts[:]), slices.Max(counts[:]); least < 60 || most > 140 {
		t.Errorf("buckets got from %d to %d ids, where 100 is even", least, most)
	}
}

// Buckets are on disk, so a new hash function would lose every row.
func TestLayoutIsFixed(t *testing.T) {
	if got := append(Append(nil, 0x01020304, nil), 'x'); !bytes.Equal(got, []byte{0x99, 1, 2, 3, 4, 'x'}) {
		t.Errorf("got %x", got)
	}
	if table, ok := Dropped(77).DroppedTable(); !ok || table != 77 {
		t.Errorf("the dropped table is %d, %v", table, ok)
	}
}

func TestSpanContains(t *testing.T) {
	key := Append(nil, 20, []byte("m"))
	for _, c := range []struct {
		span Span
		want bool
	}{
		{Span{Table: 20}, true},
		{Span{Table: 21}, false},
		{Span{Table: 20, Start: []byte("m")}, true},
		{Span{Table: 20, Start: []byte("m\x00")}, false},
		{Span{Table: 20, End: []byte("m")}, false},
		{Span{Table: 20, End: PrefixEnd([]byte("m"))}, true},
		{Span{Table: 20, Narrow: true, Bucket: key.Bucket()}, true},
		{Span{Table: 20, Narrow: true, Bucket: key.Bucket() + 1}, false},
	} {
		if c.span.Contains(key) != c.want || c.want && !c.span.Buckets().Has(key.Bucket()) {
			t.Errorf("%+v: want %v", c.span, c.want)
		}
	}
}

func TestPrefixEnd(t *testing.T) {
	for prefix, want := range map[string]string{"a": "b", "a\xff\xff": "b", "\xffa": "\xffb", "\xff": "", "": ""} {
		if got := PrefixEnd([]byte(prefix)); string(got) != want {
			t.Errorf("%q ends at %q, want %q", prefix, got, want)
		}
	}
}

func TestSetAgreesWithItsMembers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var s, u Set
		var inS, inU [Buckets]bool
		for range 200 {
			a, b, c := Bucket(random.Uint32()), Bucket(random.Uint32()), Bucket(random.Uint32())
			s.Add(a)
			u.Add(b)
			s.Remove(c)
			inS[a], inU[b], inS[c] = true, true, false
		}
		var members []Bucket
		for i := range Buckets {
			b := Bucket(i)
			if s.Union(u).Has(b) != (inS[b] || inU[b]) || s.Intersect(u).Has(b) != (inS[b] && inU[b]) || s.Without(u).Has(b) != (inS[b] && !inU[b]) {
				t.Fatalf("%x and %x are wrong about bucket %d", s, u, b)
			}
			if inS[b] {
				members = append(members, b)
			}
		}
		if got := slices.Collect(s.Each()); !slices.Equal(got, members) || s.Len() != len(members) {
			t.Fatalf("%x has %v, want %v", s, got, members)
		}
	}
}

func TestImpossibleWritesAreRefused(t *testing.T) {
	key := Append(nil, 20, nil)
	for _, w := range []Write{{Insert, key[:HeaderLen-1], []byte{}, Whole}, {0, key, []byte{}, Whole}, {Delete + 1, key, nil, Whole}, {Update, key, nil, Whole}, {Delete, key, []byte{}, Whole}} {
		if wire.Decode(wire.Append(nil, &w), new(Write)) == nil {
			t.Errorf("%d of %x to %#v was taken", w.Op, w.Key, w.Value)
		}
	}
}

func TestShortColumnHasTheSameBucketInAWord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		size := 1 + random.IntN(7)
		word := random.Uint64() >> (64 - 8*size)
		if column := binary.LittleEndian.AppendUint64(nil, word)[:size]; BucketOfShort(word, size) != BucketOf(column) {
			t.Fatalf("%x is in bucket %d, and as a word in %d", column, BucketOf(column), BucketOfShort(word, size))
		}
	}
}

func TestEachBitOfAKeyAndItsLengthChangeItsHash(t *testing.T) {
	seen := map[uint64]Key{}
	for size := HeaderLen; size <= 40; size++ {
		for bit := range 8*size + 1 {
			key := make(Key, size+1)
			key[bit/8] = 1 << (bit % 8)
			key = key[:size]
			if other, repeated := seen[key.Hash()]; repeated {
				t.Fatalf("%x and %x have one hash", key, other)
			}
			seen[key.Hash()] = key
		}
	}
}
