package adjudicator

import (
	"math/bits"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// Calls that miss rows wait for them together, in one fetch for each turn. A miss should cost this thread little more than
// the row's place in the table. So the cache misses of a fetch's rows are taken together, and its memory
// serves a later one. See journal/misses.md.

// maxSpareFetches are more than are under way at once, unless the stores are slow. One of over maxSpareRows is not kept.
const maxSpareFetches, maxSpareRows = 8, 4096

// callFetch is one read of keys and some scans, and the calls that wait for them all.
type callFetch struct {
	store.Read
	scans []store.Scan
	calls []call
	// wanted has the hashes of its keys and scans.
	wanted map[uint64]struct{}
	keys   recent.Arena
}

// awaitRows sets a call aside until the rows that it has missed are fetched, and those that it has listed and not come to.
func (t *term) awaitRows(c *call, missing []keys.Key, scans []store.Scan) {
	for _, key := range missing {
		if !t.rows.Keeps(key) {
			t.takeOrdinaryWay(c) // A request keeps its rows itself.
			return
		}
	}
	f := t.gatheringFetch()
	if t.probeMoving(c, f, missing); !t.setAside(c, &f.calls) {
		return
	}
	for _, key := range missing {
		f.want(key, key.Hash())
	}
	for _, q := range scans {
		f.wantScan(q)
	}
	for lacks := c.lacks; lacks != 0; lacks &= lacks - 1 {
		i := bits.TrailingZeros64(lacks)
		f.want(c.listed[i], c.hashes[i])
	}
}

// awaitListed is awaitRows for the calls of a round that a thread has not run, since they lacked listed keys.
func (t *term) awaitListed(calls []*call) {
	const ahead = 4 // They lie in another processor's cache.
	for i, c := range calls {
		if i+2*ahead < len(calls) {
			prefetch.Whole(calls[i+2*ahead])
		}
		if i+ahead < len(calls) {
			prefetch.Slice(calls[i+ahead].listed)
			prefetch.Slice(calls[i+ahead].hashes)
		}
		t.awaitRows(c, nil, nil)
	}
}

func (t *term) gatheringFetch() *callFetch {
	if last := len(t.spareFetches) - 1; t.calls.gathering == nil && last >= 0 {
		t.calls.gathering, t.spareFetches = t.spareFetches[last], t.spareFetches[:last]
	} else if t.calls.gathering == nil {
		t.calls.gathering = &callFetch{wanted: map[uint64]struct{}{}}
	}
	return t.calls.gathering
}

// spareFetch keeps the memory of one that has ended, but for that of its keys, which a late message may still have.
func (t *term) spareFetch(f *callFetch) {
	if len(t.spareFetches) == maxSpareFetches || len(f.Rows)+len(f.calls) > maxSpareRows {
		return
	}
	clear(f.Rows)
	clear(f.calls)
	clear(f.wanted)
	t.spareFetches = append(t.spareFetches, &callFetch{Read: store.Read{Rows: f.Rows[:0]}, calls: f.calls[:0], wanted: f.wanted})
}

// lacksListed reports whether a call is known to miss without being run.
func (th *thread) lacksListed(c *call) bool {
	return th.cold && c.fetches == 0 && th.noteLacking(c)
}

// skipListing reports whether a call's listed keys have just been fetched. They are then in this processor's cache, and so are the others.
func (c *call) skipListing() bool {
	if c.lacks == 0 {
		return false
	}
	c.listed, c.hashes, c.leads, c.lacks = nil, nil, nil, 0
	return true
}

// noteLacking finds those of a call's listed keys that the table of rows lacks and would keep, and reports whether there are any.
func (th *thread) noteLacking(c *call) bool {
	c.lacks = 0
	for i, key := range c.listed {
		if th.t.rows.Wants(key, c.hashes[i]) {
			c.lacks |= 1 << i
		}
	}
	return c.lacks != 0
}

func (f *callFetch) want(key keys.Key, hash uint64) {
	if _, wanted := f.wanted[hash]; !wanted {
		f.wanted[hash], f.Rows = struct{}{}, append(f.Rows, recent.Row{Key: f.keys.Copy(key)})
	}
}

// fetchForCalls reads from the stores all that the turn's calls have missed.
func (t *term) fetchForCalls(now time.Duration) {
	f := t.calls.gathering
	if f == nil {
		return
	}
	t.calls.gathering = nil
	pending, failed, doubts := 1+len(f.scans), false, t.doubts
	var scanned []*store.Read
	start := func(read *store.Read) {
		read.At, read.Deadline = t.fetchAt(), now+callFetchTimeout
		t.readStores(read, func() {
			switch {
			case read.Err != nil:
				failed = true
			case read.Scan != nil:
				scanned = append(scanned, read)
			default:
				t.keepFetched(read.Rows, read.At)
			}
			if pending--; pending > 0 {
				return
			}
			if t.doubts == doubts { // Some of them have waited for the others.
				t.keepScans(scanned)
			}
			for i, waited := 0, t.env.Now()-now; i < len(f.calls); i++ {
				if f.calls[i].Timeout -= waited; failed {
					f.calls[i].Timeout = -1
				}
			}
			t.resumeCalls(f.calls)
			t.spareFetch(f)
		})
	}
	t.Counters.Fetches.Add(1)
	t.valve.missed += len(f.calls)
	start(&f.Read)
	for i := range f.scans {
		start(&store.Read{Scan: &f.scans[i]})
	}
}
