package adjudicator

import "tidewater/internal/base/cluster"

// Checking and remembering a key each begin with a cache miss. So requests that nothing is likely to
// stop are gathered in a wave, whose misses are all taken at once, and are then decided one by one.

// maxWave keeps a wave's transactions within the processor's nearest caches.
const maxWave = 64

// joinWave reports whether the transaction will be decided with the next wave.
func (t *tenure) joinWave(x *txn) bool {
	if len(t.peers) > 1 || !x.rerunnable || len(x.spans) > 0 {
		return false
	}
	if t.wave = append(t.wave, x); len(t.wave) == maxWave {
		t.decideWave()
		// A backlog puts off Flush for long. Its commits should leave as they are made, not in one burst.
		t.appendIfDue(t.env.Now())
	}
	return true
}

func (t *tenure) decideWave() {
	t.warm()
	for _, x := range t.wave {
		t.advance(x)
		t.keep(x)
		t.advanceAll()
	}
	clear(t.wave)
	t.wave = t.wave[:0]
}

// warm takes the cache misses of the wave's written keys.
func (t *tenure) warm() {
	hashes, oldest := t.hashes[:0], cluster.Never
	for _, x := range t.wave {
		oldest = min(oldest, x.checked)
		for i := range x.items {
			if item := &x.items[i]; item.exclusive {
				hashes = append(hashes, item.hash)
			}
		}
	}
	t.history.Warm(hashes, oldest)
	t.hashes = hashes
}
