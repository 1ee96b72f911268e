package recent

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// The keys lie in few partitions, share prefixes of every length, and are often prefixes of each other.
func TestLatestSortsLargePartitions(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	w, newest := New(nil), map[string]clock.Timestamp{}
	adder := w.Adder()
	for version := range clock.Timestamp(50_000) {
		key := keys.Append(nil, keys.Table(20+random.IntN(2)), []byte{byte(random.IntN(2))})
		key = append(key, make([]byte, random.IntN(20))...)
		for range random.IntN(4) {
			key = append(key, byte(random.IntN(256)>>random.IntN(8)))
		}
		adder.Add(key, version, []byte{})
		newest[string(key)] = version
	}
	adder.Flush()
	want := slices.Sorted(maps.Keys(newest))
	for row := range w.Latest() {
		if len(want) == 0 || !bytes.Equal(row.Key, []byte(want[0])) || row.Version != newest[want[0]] {
			t.Fatalf("%x at %d came with %d keys to go", row.Key, row.Version, len(want))
		}
		want = want[1:]
	}
	if len(want) > 0 {
		t.Errorf("%d keys are missing", len(want))
	}
}
