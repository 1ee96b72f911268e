package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// One table that is wrong throughout has a range in each bucket, and so has each of its indexes.
func TestThousandsOfOutvotedRangesAreWithheldAndMendedAtOnce(t *testing.T) {
	r := filledRig(t)
	var wrong []keys.Key
	for n := range 3000 {
		wrong = append(wrong, keys.Append(nil, testTable+1, []byte{byte(n), byte(n >> 8)}))
	}
	wrong = append(wrong, testKey(7))
	for verdict := range slices.Chunk(wrong, 100) {
		var ranges []Range
		for _, key := range verdict {
			ranges = append(ranges, RangeOfKey(key))
		}
		r.Quarantine(ranges, r.Frontier())
	}
	for range 2 {
		r.commit(time.Second, &cluster.View{})
		r.Mend()
		r.flush()
		for _, key := range wrong {
			r.expect(key, r.Frontier(), NotHere)
		}
		r.expect(testKey(8), r.Frontier(), Answered)
		r.boot(r.fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	r.expectReplaced()
	r.expect(wrong[0], r.Frontier(), Answered)
}

func TestRangesAreJoined(t *testing.T) {
	random := newRig(t).random
	key := func(n int) keys.Key { return partitionKey(1, testTable, []byte{byte(n)}) }
	for range 500 {
		var set ranges
		var model [40]bool
		for range random.IntN(8) {
			from := random.IntN(30)
			to := from + 1 + random.IntN(6)
			added := Range{key(from), key(to)}
			if set.covers(added) == slices.Contains(model[from:to], false) || set.overlaps(added) != slices.Contains(model[from:to], true) {
				t.Fatalf("%x is wrong about %x", set, added)
			}
			for set = set.with([]Range{added}); from < to; from++ {
				model[from] = true
			}
		}
	}
}
