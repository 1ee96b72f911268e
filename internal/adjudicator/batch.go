package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
)

// Checking and remembering a key each begin with a cache miss. So requests that nothing is likely to
// stop are gathered in a batch, whose misses are all taken at once, and are then decided one by one.

// maxBatch keeps a batch's transactions within the processor's nearest caches.
const maxBatch = 64

// batch has the requests that are to be decided next, and their weight.
type batch struct {
	txns []*txn
	// slight is the part of the weight that is not worth sharing.
	weight, slight int
}

func (b *batch) add(x *txn) {
	if b.txns, b.weight = append(b.txns, x), b.weight+x.weight(); x.isSlight() {
		b.slight += x.weight()
	}
}

// joinBatch reports whether the transaction will be decided with the next batch.
func (t *term) joinBatch(x *txn) bool {
	if len(t.peers) > 1 || !x.rerunnable || len(x.spans) > 0 && !t.shares() {
		return false
	}
	b := &t.batch
	if b.add(x); t.isFull(len(b.txns), b.weight) {
		t.decideBatch()
		// A backlog puts off Flush for long. Its commits should leave as they are made, not in one burst.
		t.appendIfDue(t.env.Now())
	}
	return true
}

// decideBatch returns what a stretch has spent, which is not in the turn's budget.
func (t *term) decideBatch() (spent time.Duration) {
	b := &t.batch
	if len(b.txns) == 0 {
		return 0
	}
	if threads := t.threadsFor(len(b.txns), b.weight-b.slight); threads > 1 {
		b.txns = slices.DeleteFunc(b.txns, func(x *txn) bool {
			if !x.suitsAnyThread() || x.isSlight() {
				return false
			}
			x.fetching = 0
			t.stretch.add(job{txn: x}, x.weight(), x.bucket())
			return true
		})
		spent = t.runStretch(threads)
	}
	for txns := range slices.Chunk(b.txns, maxBatch) {
		t.warm(txns)
		for _, x := range txns {
			if x.fetching = 0; x.state != ended {
				t.ranges.note(x.bucket(), x.weight())
				t.decide(x)
			}
		}
	}
	clear(b.txns)
	*b = batch{txns: b.txns[:0]}
	return spent
}

// decide gives a transaction of a batch its chance on the core's own thread.
func (t *term) decide(x *txn) {
	t.advance(x)
	t.keep(x)
	t.advanceAll()
}

// suitsAnyThread reports whether a stretch can decide the transaction, which does only the usual steps of advance.
func (x *txn) suitsAnyThread() bool {
	switch {
	case x.state == waiting || x.state == ended || x.scheduled || x.delayed != nil || x.retains:
		return false // It has a place in a line.
	case x.reserved || x.drewUnderLocks:
		return false // Its commit changes the wait queue.
	case len(x.tried) > 0 && !x.thread.t.locksKnown:
		return false
	}
	return x.rerunnable && !x.altersSchema() && staged.RoleOf(x.writes) == staged.Ordinary
}

// isSlight reports whether the transaction will most likely need only a few deltas, which cost less than to pass it to another processor.
func (x *txn) isSlight() bool {
	return len(x.deltas) > 0 && x.attempt != aborted && x.weight() <= 4*leastWeight && !x.thread.t.Threads.Always
}

func (x *txn) weight() int {
	return max(len(x.items)+leastWeight*len(x.spans), int(x.cost.work/workPerWeight), leastWeight)
}

// bucket returns that in which the transaction is taken to begin.
func (x *txn) bucket() keys.Bucket {
	if len(x.writes) == 0 {
		return keys.Bucket(x.id * spread)
	}
	return x.writes[0].Key.Bucket()
}

// warm takes the cache misses of some transactions' written keys.
func (t *term) warm(txns []*txn) {
	th, oldest := t.threads[0], cluster.Never
	th.hashes = th.hashes[:0]
	for _, x := range txns {
		th.hashes, oldest = x.appendWritten(th.hashes), min(oldest, x.checked)
		for i := range x.writes {
			t.warmInsert(&x.writes[i])
		}
	}
	t.history.Warm(th.hashes, oldest)
	t.rows.Warm(th.hashes)
}

// warmInsert takes the cache miss of adding a write's key to its filter. w may be nil.
func (t *term) warmInsert(w *keys.Write) {
	if w != nil && w.Op == keys.Insert {
		t.rows.WarmFilter(w.Key)
	}
}

// appendWritten appends the hashes of the keys that the transaction writes.
func (x *txn) appendWritten(hashes []uint64) []uint64 {
	for i := range x.items {
		if item := &x.items[i]; item.exclusive {
			hashes = append(hashes, item.hash)
		}
	}
	return hashes
}
