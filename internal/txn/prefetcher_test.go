package txn

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/frontier"
)

func TestPrefetcherLearnsWhatFollowsACachedRow(t *testing.T) {
	c, at := &cache{written: new(frontier.Written)}, clock.Timestamp(0).Add(time.Hour)
	cached, other := testKey(1), testKey(2)
	c.put(recent.Row{Key: cached}, at)

	var f prefetcher
	// run plays an attempt that goes on to need a key, and checks what was prefetched for it.
	run := func(next keys.Key, prefetched ...keys.Key) {
		t.Helper()
		f.reset()
		got := f.extend([]keys.Key{other, cached}, c, at)[2:]
		if !slices.EqualFunc(got, prefetched, slices.Equal) {
			t.Fatalf("prefetched %v, want %v", got, prefetched)
		}
		f.note(other)
		f.note(nil)
		if !slices.EqualFunc(got, []keys.Key{next}, slices.Equal) {
			f.note(next)
		}
	}
	run(testKey(3))
	run(testKey(4))
	run(testKey(4))
	run(testKey(4), testKey(4))
	run(testKey(5), testKey(4))
	run(testKey(5))
	run(testKey(5), testKey(5))
}
