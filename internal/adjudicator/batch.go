package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// Requests that nothing is likely to stop are gathered in a batch, and then decided one by one. That gains twice.
// Checking and remembering a key each begin with a cache miss, and a batch's misses are all taken at once. And if
// its reruns are heavy, other threads make them beforehand (parallel.go).

const (
	// lightBatch keeps a batch's transactions within the processor's nearest caches.
	lightBatch = 64
	// A heavy batch must be long enough to pay for waking threads, and short enough not to delay its first request much.
	heavyBatch, heavyBatchWork = 512, 6 * time.Millisecond
	// workMemory is about how many requests the mean work of a request is taken over.
	workMemory = 256
)

type batching struct {
	batch, spareBatch []*txn
	hashes            []uint64
	// rerunWork is the work of the last requests' reruns. A request adds its own, and takes out the mean.
	rerunWork time.Duration
}

// noteRerun adds a rerun's time, which is estimated so that a simulation repeats. A Runner counts only the work that can grow
// without bound, which is about a third, and nothing for starting.
func (b *batching) noteRerun(r *Result) { b.rerunWork += 2*time.Microsecond + 3*r.Work }

// noteRequest follows a request's first chance. Were it to come with its arrival, the mean would fall while a batch fills.
func (b *batching) noteRequest() { b.rerunWork -= b.meanWork() }

func (b *batching) meanWork() time.Duration { return b.rerunWork / workMemory }

// heavy reports whether reruns take so much of the time that threads could help.
func (t *term) heavy() bool {
	return len(t.reruns.Threads.Helpers) > 0 && lightBatch*t.meanWork() >= t.reruns.Threads.LeastWork
}

// joinBatch reports whether the transaction will be advanced with the next batch.
func (t *term) joinBatch(x *txn) bool {
	heavy := t.heavy()
	if !x.rerunnable || len(x.spans) > 0 && !heavy {
		return false
	}
	x.batched, t.batch = true, append(t.batch, x)
	full := len(t.batch) >= lightBatch
	if heavy {
		full = len(t.batch) >= heavyBatch || time.Duration(len(t.batch))*t.meanWork() >= heavyBatchWork
	}
	if full {
		t.decideBatch()
		// A backlog puts off Flush for long. Its commits should leave as they are made, not in one burst.
		t.appendIfDue(t.env.Now())
	}
	return true
}

// fetched goes on with a transaction of which a store has answered a read. Its next rerun can be one of a batch too.
func (t *term) fetched(x *txn) {
	switch {
	case x.fetching > 0, x.batched:
	case t.heavy():
		x.batched, t.batch = true, append(t.batch, x)
	default:
		t.schedule(&x.intent)
	}
}

func (t *term) decideBatch() {
	batch := t.batch
	t.batch, t.spareBatch = t.spareBatch, nil // A read that fails at once puts its transaction in the next.
	if count := t.chooseThreads(batch); count > 1 {
		t.decideInParallel(batch, count)
	} else {
		t.decideInOrder(batch)
	}
	clear(batch)
	t.spareBatch = batch[:0]
}

func (t *term) decideInOrder(batch []*txn) {
	for part := range slices.Chunk(batch, lightBatch) {
		t.warm(part)
		for _, x := range part {
			t.decideBatched(x)
		}
	}
}

func (t *term) decideBatched(x *txn) {
	x.batched = false
	if x.hasWaited() {
		t.schedule(&x.intent)
	} else {
		t.advance(x)
		t.keep(x)
	}
	t.advanceAll()
	x.speculation = nil
}

func (x *txn) hasWaited() bool { return x.deadline != 0 }

// warm takes the cache misses of some transactions' written keys.
func (t *term) warm(batch []*txn) {
	hashes, oldest := t.hashes[:0], cluster.Never
	for _, x := range batch {
		for i := range x.items {
			if item := &x.items[i]; item.exclusive {
				hashes, oldest = append(hashes, item.hash), min(oldest, max(x.checked, item.checked))
			}
		}
	}
	t.history.Warm(hashes, oldest)
	t.hashes = hashes
}
