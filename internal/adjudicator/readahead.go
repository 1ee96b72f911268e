package adjudicator

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

// When all transactions take the next job from a queue by way of an index, each rerun finds in the
// range cache an entry whose row nobody has read yet. Asking a store for each would keep the queue for a local
// round trip, and so allow a few hundred commits a second. But an entry's value is its row's key. So when
// a rerun misses a key that a cached range gave it, the rows of the next entries are read ahead.
// Like the range cache, that needs one adjudicator to own all keys, so such a row needs no intent.

const (
	// One read fetches readAheadRows. Those of up to maxRowAheadBytes are kept, and each is used for rowAheadLife.
	readAheadRows, maxRowAheadBytes = 256, 8 << 10
	rowAheadLife                    = 2 * time.Second
	// At most maxRowsAhead are kept, for all queues together. All are dropped when more come.
	maxRowsAhead = 4096
)

// readAhead has the rows that were fetched before any rerun asked for them.
type readAhead struct {
	rows map[string]rowAhead
	// filling says that a read is under way.
	filling bool
}

// rowAhead is a key's value at a timestamp. It is checked from there, like one that was fetched then [R1].
type rowAhead struct {
	value []byte
	at    clock.Timestamp
	until time.Duration
}

// fetchedAhead returns a row that has not expired, and whose later writes the memory has [R4].
func (t *term) fetchedAhead(key keys.Key) (rowAhead, bool) {
	row, ok := t.readAhead.rows[string(key)]
	return row, ok && t.env.Now() < row.until && t.history.Covers(key.Bucket(), key.Table(), row.at)
}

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
	if t.readAhead.filling {
		return
	}
	rows, now := w.following(missing), t.env.Now()
	if len(rows) == 0 {
		return
	}
	read := &store.Read{Rows: rows, At: at, Deadline: now + fetchTimeout}
	read.Done = func() {
		t.readAhead.filling = false
		if read.Err != nil {
			return
		}
		if t.readAhead.rows == nil || len(t.readAhead.rows)+len(rows) > maxRowsAhead {
			t.readAhead.rows = map[string]rowAhead{}
		}
		for _, row := range rows {
			if len(row.Value) <= maxRowAheadBytes {
				t.readAhead.rows[string(row.Key)] = rowAhead{bytes.Clone(row.Value), at, now + rowAheadLife}
			}
		}
	}
	t.readAhead.filling = true
	t.stores.Start(read)
}
