package txn

import (
	"bytes"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// A successor is the key that transactions go on to fetch once they have read a cached row: mostly the
// row that it refers to. Such a key is not known in time for the first round trip to the stores, and
// would cost a second.
type successor struct {
	// seen is the hash of the last key that followed, and key is that key if it did so twice running.
	seen atomic.Uint64
	key  atomic.Pointer[keys.Key]
}

func (s *successor) observe(key keys.Key) {
	if hash := key.StableHash(); s.seen.Swap(hash) != hash {
		s.key.Store(nil)
	} else if len(key) <= maxCachedRow {
		s.key.Store(new(keys.Key(bytes.Clone(key))))
	}
}

// prefetcher adds to an attempt's first prefetch the successors of its cached rows, and
// learns them from the attempt's next round trip. A wrong guess costs one read: what is fetched and not
// used is not checked.
type prefetcher struct {
	// prefetched says that the first prefetch has begun, and fetched that it is over.
	prefetched, fetched bool
	// leads are the successors of its cached rows.
	leads  []*successor
	wanted []keys.Key
}

func (f *prefetcher) reset() {
	clear(f.leads)
	clear(f.wanted)
	*f = prefetcher{leads: f.leads[:0], wanted: f.wanted[:0]}
}

// extend returns the keys to prefetch in place of those that are wanted.
func (f *prefetcher) extend(wanted []keys.Key, c *cache, at clock.Timestamp) []keys.Key {
	if f.prefetched || len(wanted) > smallAttempt/2 {
		return wanted
	}
	f.prefetched, f.wanted = true, append(f.wanted, wanted...)
	for _, key := range wanted {
		if cached := c.find(key, at); cached != nil {
			f.leads = append(f.leads, &cached.successor)
			if next := cached.successor.key.Load(); next != nil {
				f.wanted = append(f.wanted, *next)
			}
		}
	}
	return f.wanted
}

// note is told of each fetch, with the first key that takes a round trip, or nil.
func (f *prefetcher) note(far keys.Key) {
	if !f.fetched {
		f.fetched = f.prefetched
	} else if far != nil {
		for _, lead := range f.leads {
			lead.observe(far)
		}
		clear(f.leads)
		f.leads = f.leads[:0]
	}
}
