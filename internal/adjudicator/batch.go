package adjudicator

import (
	"slices"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// Checking and remembering a key each begin with a cache miss. So requests that nothing is likely to
// stop are gathered in a batch, whose misses are all taken at once, and are then decided one by one.

// maxBatch keeps a batch's transactions within the processor's nearest caches.
const maxBatch = 64

// joinBatch reports whether the transaction will be decided with the next batch.
func (t *term) joinBatch(x *txn) bool {
	if len(t.peers) > 1 || !x.rerunnable || len(x.spans) > 0 {
		return false
	}
	if t.batch = append(t.batch, x); len(t.batch) >= maxBatch {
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
	t.warm(t.batch)
	for _, x := range t.batch {
		t.noteRequest(x)
		t.advance(x)
		t.keep(x)
		t.advanceAll()
	}
	t.batch = slices.Delete(t.batch, 0, len(t.batch))
}

// noteRequest counts a request in the range where it is taken to begin.
func (t *term) noteRequest(x *txn) {
	bucket := keys.Bucket(x.id * spread)
	if len(x.writes) > 0 {
		bucket = x.writes[0].Key.Bucket()
	}
	t.ranges.note(bucket, 0)
}

// warm takes the cache misses of some transactions' written keys.
func (t *term) warm(txns []*txn) {
	hashes, oldest := t.own.hashes[:0], cluster.Never
	for _, x := range txns {
		for i := range x.items {
			if item := &x.items[i]; item.exclusive {
				hashes = append(hashes, item.hash)
			}
		}
		for i := range x.writes {
			t.rows.WarmInsert(&x.writes[i], &t.own.lines)
		}
		oldest = min(oldest, x.checked)
	}
	t.own.lines.Flush()
	t.history.Warm(hashes, oldest)
	t.rows.Warm(hashes)
	t.own.hashes = hashes
}
