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
// window an entry whose row nobody has read yet. Asking a store for each would keep the queue for a local
// round trip, and so allow a few hundred commits a second. But an entry's value is its row's key. So when
// a rerun misses a key that a window gave it, the rows of the next entries are fetched into a stock.
// Like windows, that happens only where one adjudicator owns all keys, so a stocked row needs no hold.

const (
	// The stock is filled stockRows at a time, with rows of up to maxStockRowBytes. Each is used for stockLife.
	stockRows, maxStockRowBytes = 256, 8 << 10
	stockLife                   = 2 * time.Second
	// It has at most maxStock rows, for all queues together, and is emptied when more come.
	maxStock = 4096
)

type stock struct {
	rows map[string]stocked
	// filling says that a read is under way.
	filling bool
}

// stocked is a key's value at a timestamp. It is checked from there, like one that was fetched then [R1].
type stocked struct {
	value []byte
	at    clock.Timestamp
	until time.Duration
}

// inStock returns a row that has not expired, and whose later writes the memory has [R4].
func (t *tenure) inStock(key keys.Key) (stocked, bool) {
	row, ok := t.stock.rows[string(key)]
	return row, ok && t.env.Now() < row.until && t.history.Covers(key.Bucket(), key.Table(), row.at)
}

// following returns the keys of the rows that the window's entries point to, after the entry that points
// to key. It stops at an entry whose value is no key of the same table: then this is no index of it.
func (w *window) following(key keys.Key) (rows []recent.Row) {
	inOrder, found := slices.All(w.rows), false
	if w.reverse {
		inOrder = slices.Backward(w.rows)
	}
	for _, entry := range inOrder {
		switch next := keys.Key(entry.Value); {
		case len(next) < keys.HeaderLen || next.Table() != key.Table() || len(rows) == stockRows:
			return rows
		case found:
			rows = append(rows, recent.Row{Key: next})
		default:
			found = bytes.Equal(next, key)
		}
	}
	return rows
}

// restock fetches the rows that reruns will want after one that is missing. No one waits for it.
func (t *tenure) restock(w *window, missing keys.Key, at clock.Timestamp) {
	if t.stock.filling {
		return
	}
	rows, now := w.following(missing), t.env.Now()
	if len(rows) == 0 {
		return
	}
	read := &store.Read{Rows: rows, At: at, Deadline: now + fetchTimeout}
	read.Done = func() {
		t.stock.filling = false
		if read.Err != nil {
			return
		}
		if t.stock.rows == nil || len(t.stock.rows)+len(rows) > maxStock {
			t.stock.rows = map[string]stocked{}
		}
		for _, row := range rows {
			if len(row.Value) <= maxStockRowBytes {
				t.stock.rows[string(row.Key)] = stocked{bytes.Clone(row.Value), at, now + stockLife}
			}
		}
	}
	t.stock.filling = true
	t.stores.Start(read)
}
