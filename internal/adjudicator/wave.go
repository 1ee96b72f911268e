package adjudicator

// Checking and remembering a key each begin with a cache miss. So requests that nothing is likely to
// stop are gathered in a wave, whose misses are all taken at once, and are then decided one by one.

// maxWave keeps a wave's transactions within the processor's nearest caches.
const maxWave = 64

// joinWave reports whether the transaction will be decided with the next wave.
func (t *tenure) joinWave(x *txn) bool {
	if len(t.peers) > 1 || !x.rerunnable || x.promised || len(x.spans) > 0 {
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
	t.memory.warm(t.wave)
	for _, x := range t.wave {
		t.advance(x)
		t.keep(x)
		t.advanceAll()
	}
	clear(t.wave)
	t.wave = t.wave[:0]
}
