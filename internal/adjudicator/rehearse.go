package adjudicator

import (
	"bytes"
	"slices"

	"tidewater/internal/keys"
	"tidewater/internal/recent"
	"tidewater/internal/store"
)

// Reruns are over half of a busy adjudicator's work. So when many requests have gathered, their
// reruns are first rehearsed side by side, each on the values that it is likely to meet. The requests
// are then decided one by one as ever, and a rehearsal stands in for a rerun only if it read exactly
// the values that the rerun would. A wrong guess costs time, and cannot change an answer.

const maxWave = 1024

// Reruns says how an adjudicator runs transactions again.
type Reruns struct {
	// Runners has one for each rehearsal that may go on at a time, and at least one.
	Runners []Runner
	Amend   Amend
	// MinWave is how many requests must have gathered for rehearsing to be worth waking threads.
	MinWave int
	// Compile makes sense of a span's filter, or returns nil.
	Compile func(filter []byte) Match
}

// rehearsal is the result of running a transaction ahead of its turn. What it read is in its items.
type rehearsal struct {
	done   bool
	writes []keys.Write
	answer []byte
}

// wave is the requests that have gathered, and the means to rehearse them.
type wave struct {
	txns   []*txn
	stages []stage
	// mostlyReruns says that the last wave would have gained by a rehearsal.
	mostlyReruns bool
	// writers remembers, roughly, which stage has a writer of a key.
	writers [4 * maxWave]struct {
		hash  uint64
		stage int
	}
}

// stage rehearses some of a wave in order. It implements Source.
type stage struct {
	memory *memory
	run    Runner
	txns   []*txn
	// written has what its transactions are expected to write, by the hash of the key alone.
	written map[uint64][]byte
	writes  []keys.Write
	arena   recent.Arena

	x *txn
	// lost says that x has read something that its request did not bring.
	lost bool
	_    [64]byte // Stages are written by different processors.
}

// rehearsable reports whether the transaction can be decided on the spot from the keys it brings.
func (t *tenure) rehearsable(x *txn) bool {
	return len(t.peers) == 1 && x.quick && !x.promised && len(x.spans) == 0
}

// decideWave decides the requests that have gathered.
func (t *tenure) decideWave() {
	w := &t.wave
	if len(w.txns) == 0 {
		return
	}
	if len(w.txns) >= t.reruns.MinWave && w.mostlyReruns && len(t.reruns.Runners) > 1 {
		w.deal(&t.memory, t.reruns.Runners)
		t.env.Parallel(len(w.stages), func(i int) { w.stages[i].rehearse() })
	}
	t.memory.warm(w.txns)
	reruns := t.Counters.Reruns.Load()
	for _, x := range w.txns {
		t.advance(x)
		x.rehearsal = rehearsal{}
		t.keep(x)
		t.advanceAll()
	}
	w.mostlyReruns = 2*(t.Counters.Reruns.Load()-reruns) > uint64(len(w.txns))
	clear(w.txns)
	w.txns = w.txns[:0]
}

// deal puts transactions that write the same key on the same stage, as far as it can.
func (w *wave) deal(m *memory, runners []Runner) {
	for len(w.stages) < len(runners) {
		w.stages = append(w.stages, stage{memory: m, run: runners[len(w.stages)], written: map[uint64][]byte{}})
	}
	clear(w.writers[:])
	for _, x := range w.txns {
		chosen := 0
		for i := range w.stages {
			if len(w.stages[i].txns) < len(w.stages[chosen].txns) {
				chosen = i
			}
		}
		for i := range x.items {
			if hash := x.items[i].hash; x.items[i].exclusive && w.writers[hash%uint64(len(w.writers))].hash == hash {
				chosen = w.writers[hash%uint64(len(w.writers))].stage
			}
		}
		for i := range x.items {
			if item := &x.items[i]; item.exclusive {
				writer := &w.writers[item.hash%uint64(len(w.writers))]
				writer.hash, writer.stage = item.hash, chosen
			}
		}
		w.stages[chosen].txns = append(w.stages[chosen].txns, x)
	}
}

// rehearse may run beside other stages. It changes only itself and its own transactions.
func (s *stage) rehearse() {
	clear(s.written)
	s.writes = s.writes[:0]
	s.arena.Reuse()
	for _, x := range s.txns {
		writes := x.writes
		if s.expect(x) {
			s.x, s.lost = x, false
			var answer []byte
			var ok bool
			if writes, answer, ok = s.run(s, x.program); !ok || s.lost {
				continue
			}
			writes = s.copy(writes)
			x.rehearsal = rehearsal{true, writes, s.arena.Copy(answer)}
		}
		for _, w := range writes {
			s.written[w.Key.Hash()] = w.Value
		}
	}
	clear(s.txns)
	s.txns = s.txns[:0]
}

// expect works out the value that each key will have at the transaction's turn, and reports whether
// any will have been written since its first attempt.
func (s *stage) expect(x *txn) (stale bool) {
	for i := range x.items {
		item := &x.items[i]
		item.expected = item.value
		if item.unchecked {
			continue
		}
		if value, ok := s.written[item.hash]; ok {
			item.expected, stale = value, true
		} else if row, ok := s.memory.newer(item.key, item.hash, item.version); ok {
			item.expected, stale = row.Value, true
		}
	}
	return stale
}

func (s *stage) copy(writes []keys.Write) []keys.Write {
	start := len(s.writes)
	for _, w := range writes {
		if w.Key = s.arena.Copy(w.Key); w.Value != nil {
			w.Value = s.arena.Copy(w.Value)
		}
		s.writes = append(s.writes, w)
	}
	return slices.Clip(s.writes[start:])
}

// Get implements Source.
func (s *stage) Get(key keys.Key) []byte { return s.read(key, true) }

// Peek implements Source.
func (s *stage) Peek(key keys.Key) []byte { return s.read(key, false) }

func (s *stage) read(key keys.Key, checked bool) []byte {
	if item := s.x.item(key); item != nil && item.known && !(checked && item.unchecked) {
		return item.expected
	}
	s.lost = true
	return nil
}

// Scan implements Source.
func (s *stage) Scan(*store.Scan, []byte) store.Page {
	s.lost = true
	return store.Page{}
}

// rehearsed reports whether the transaction has been run on just the values that it has now.
func (x *txn) rehearsed() bool {
	for i := 0; x.rehearsal.done && i < len(x.items); i++ {
		if item := &x.items[i]; !bytes.Equal(item.expected, item.value) || (item.expected == nil) != (item.value == nil) {
			return false
		}
	}
	return x.rehearsal.done
}
