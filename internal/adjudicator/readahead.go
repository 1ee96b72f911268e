package adjudicator

import (
	"bytes"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// When all transactions take the next job from a queue by way of an index, each rerun finds in the
// range cache an entry whose row nobody has read yet. Asking a store for each would keep the queue for a local
// round trip, and so allow a few hundred commits a second. But an entry's value is its row's key. So when
// a rerun misses a key that a cached range gave it, the rows of the next entries are read ahead.
// They go into the table of rows.

const readAheadRows = 256

// following returns the keys of the rows that the range's entries point to, after the entry that points
// to key. It stops at an entry whose value is no key of the same table: then this is no index of it.
func (w *cachedRange) following(key keys.Key) (rows []recent.Row) {
	inOrder, found := slices.All(w.rows), false
	if w.reverse {
		inOrder = slices.Backward(w.rows)
	}
	for _, entry := range inOrder {
		switch next := keys.Key(entry.Value); {
		case len(next) < keys.HeaderLen || next.Table() != key.Table() || len(rows) == readAheadRows:
			return rows
		case found:
			rows = append(rows, recent.Row{Key: next})
		default:
			found = bytes.Equal(next, key)
		}
	}
	return rows
}

// fetchFollowing fetches the rows that reruns will want after one that is missing. No one waits for it.
func (t *term) fetchFollowing(w *cachedRange, missing keys.Key, at clock.Timestamp) {
	if t.readingAhead {
		return
	}
	read := &store.Read{Rows: w.following(missing), At: at, Deadline: t.env.Now() + fetchTimeout}
	t.readingAhead = true
	t.readStores(read, func() {
		if t.readingAhead = false; read.Err == nil {
			t.Counters.RowsReadAhead.Add(uint64(len(read.Rows)))
			t.keepFetched(read.Rows, at)
		}
	})
}
