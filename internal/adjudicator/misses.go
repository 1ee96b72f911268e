package adjudicator

import (
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// Calls that miss rows wait for them together. A miss should cost this thread little more than the row's place in the table.
// So most are found before their calls are run (screen.go), the cache misses of a fetch's rows are taken together, and its memory
// serves a later one. See journal/misses.md.

const (
	// maxSpareFetches are more than are under way at once, unless the stores are slow. One of over maxSpareRows is not kept.
	maxSpareFetches, maxSpareRows = 8, 4096
	// A fetch's messages cost as much as dozens of its rows, here and at the stores. So the next one gathers calls for gatherPerCall
	// for each that the last had, up to half an entry's time. A lone call's is then over before its rows have come.
	gatherPerCall, longestGather = 50 * time.Microsecond, entryEvery / 2
)

// fetching is a term's part in its calls' misses.
type fetching struct {
	// gathering is the fetch that the calls which miss will wait for, or nil. It leaves no sooner than fetchAt.
	gathering *callFetch
	fetchAt   time.Duration
	// These are reused.
	spareFetches []*callFetch
	sieve        sieve
}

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
	var lacked uint64
	for i, key := range c.listed {
		if t.rows.Wants(key, c.hashes[i]) {
			f.want(key, c.hashes[i])
			lacked |= 1 << i
		}
	}
	if len(scans) == 0 && c.hasListed(missing) {
		c.routine.screening.noteRunInVain(lacked)
	}
}

func (t *term) gatheringFetch() *callFetch {
	if last := len(t.calls.spareFetches) - 1; t.calls.gathering == nil && last >= 0 {
		t.calls.gathering, t.calls.spareFetches = t.calls.spareFetches[last], t.calls.spareFetches[:last]
	} else if t.calls.gathering == nil {
		t.calls.gathering = &callFetch{wanted: map[uint64]struct{}{}}
	}
	return t.calls.gathering
}

// spareFetch keeps the memory of one that has ended, but for that of its keys, which a late message may still have.
func (t *term) spareFetch(f *callFetch) {
	if len(t.calls.spareFetches) == maxSpareFetches || len(f.Rows)+len(f.calls) > maxSpareRows {
		return
	}
	clear(f.Rows)
	clear(f.calls)
	clear(f.wanted)
	t.calls.spareFetches = append(t.calls.spareFetches, &callFetch{Read: store.Read{Rows: f.Rows[:0]}, calls: f.calls[:0], wanted: f.wanted})
}

func (f *callFetch) want(key keys.Key, hash uint64) {
	before := len(f.wanted)
	if f.wanted[hash] = struct{}{}; len(f.wanted) > before {
		f.Rows = append(f.Rows, recent.Row{Key: f.keys.Copy(key)})
	}
}

// fetchForCalls reads from the stores all that calls have missed, if that is due. It returns how long it can go without being called again.
func (t *term) fetchForCalls(now time.Duration) time.Duration {
	if f := t.calls.gathering; f != nil {
		if now < t.calls.fetchAt {
			return t.calls.fetchAt - now
		}
		t.calls.gathering, t.calls.fetchAt = nil, now+min(time.Duration(len(f.calls))*gatherPerCall, longestGather)
		t.startFetch(f, now)
	}
	return time.Second
}

func (t *term) startFetch(f *callFetch, now time.Duration) {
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
