package adjudicator

import "tidewater/internal/base/cluster"

// Checking and remembering a key each begin with a cache miss. So requests that nothing is likely to
// stop are gathered in a batch, whose misses are all taken at once, and are then decided one by one.

// maxBatch keeps a batch's transactions within the processor's nearest caches.
const maxBatch = 64

// joinBatch reports whether the transaction will be decided with the next batch.
func (t *term) joinBatch(x *txn) bool {
	if len(t.peers) > 1 || !x.rerunnable || len(x.spans) > 0 {
		return false
	}
	if t.batch = append(t.batch, x); len(t.batch) == maxBatch {
		t.decideBatch()
		// A backlog puts off Flush for long. Its commits should leave as they are made, not in one burst.
		t.appendIfDue(t.env.Now())
	}
	return true
}

func (t *term) decideBatch() {
	if len(t.batch) == 0 {
		return
	}
	t.warm()
	for _, x := range t.batch {
		t.advance(x)
		t.keep(x)
		t.advanceAll()
	}
	clear(t.batch)
	t.batch = t.batch[:0]
}

// warm takes the cache misses of the batch's written keys.
func (t *term) warm() {
	hashes, oldest := t.hashes[:0], cluster.Never
	for _, x := range t.batch {
		oldest = min(oldest, x.checked)
		for i := range x.items {
			if item := &x.items[i]; item.exclusive {
				hashes = append(hashes, item.hash)
			}
		}
	}
	t.history.Warm(hashes, oldest)
	t.rows.Warm(hashes)
	t.hashes = hashes
}
