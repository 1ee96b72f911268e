package adjudicator

import (
	"bytes"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/cacheline"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
)

// speculation is a transaction's rerun, made before its turn. It is also that rerun's Source.
type speculation struct {
	source
	links  []link
	thread *thread

	allowed Allowance
	result  Result
	writes  []keys.Write
	kept    []byte

	// All that the rerun read is in one of these: the items whose values it was given, and the keys and spans that it
	// read otherwise, as they were at speculatedAt.
	given []givenItem
	keys  []keys.Key
	spans []keys.Span
}

type givenItem struct {
	item  int
	value []byte
}

// prepare does on a thread what advance is expected to do at the transaction's turn, short of committing it.
func (s *speculation) prepare(t *term, x *txn, links []link, th *thread) {
	s.fetchMemory(x, links)
	s.source, s.links, s.thread = source{t: t, x: x, readOnly: true, touched: s.touched[:0]}, links, th
	if t.sharing == frozen {
		t.expand(x)
		t.check(x, cheapWork) // If that is too little, the forecast is only the poorer.
	}
	attempt := s.follow()
	switch {
	case x.hopeless() != 0:
	case attempt == intact:
		s.publish(x.writes)
	case attempt == outdated && s.applyDeltas():
	default:
		s.rerun()
	}
}

// fetchMemory asks for all that prepare will touch, which other threads have had last. Line by line, that would take a fifth of a rerun's time.
func (s *speculation) fetchMemory(x *txn, links []link) {
	cacheline.ReclaimOne(s)
	cacheline.Prefetch(x)
	cacheline.Reclaim(links)
	cacheline.PrefetchSlice(x.items, len(x.items))
	cacheline.PrefetchSlice(x.relies, len(x.relies))
	cacheline.PrefetchSlice(x.program, len(x.program))
	cacheline.Reclaim(s.given)
	cacheline.Reclaim(s.writes)
	for i := range min(len(x.items), smallTxn) {
		cacheline.PrefetchSlice(x.items[i].key, 1)
		cacheline.PrefetchSlice(x.items[i].value, 1)
	}
}

// applyDeltas publishes the writes of an outdated attempt, or reports false if it needs a rerun.
func (s *speculation) applyDeltas() bool {
	x, th := s.x, s.thread
	s.writes = append(s.writes[:0], x.writes...)
	for _, d := range x.deltas {
		write := &s.writes[d.write]
		if is := s.value(d.item); !bytes.Equal(is, d.was) {
			value, changed, ok := s.t.applyDelta(th.applied[:0], &d, write.Value, is)
			if !ok {
				return false
			}
			write.Value, write.Changed, th.applied = th.arena.Copy(value), changed, value
		}
	}
	s.publish(s.writes)
	return true
}

func (s *speculation) rerun() {
	th := s.thread
	s.given, s.keys, s.spans = s.given[:0], s.keys[:0], s.spans[:0]
	s.allowed = allowance(s.x, th.spent < th.budget)
	s.result = th.run(s, s.x.program, s.allowed)
	th.spent += s.result.costlyWork()

	s.keepResult()
	s.x.speculation = s
	if s.needsTerm || len(s.keys)+len(s.spans) > 0 {
		th.reachedOut++
	}
	if !s.Missed() && !s.needsTerm {
		s.publish(s.writes)
	}
}

// keepResult copies what the Runner has lent into one piece of memory.
func (s *speculation) keepResult() {
	size := len(s.result.Answer)
	for _, w := range s.result.Writes {
		size += len(w.Key) + len(w.Value)
	}
	room := s.thread.arena.Alloc(size)
	s.kept = room
	keep := func(b []byte) []byte {
		if b == nil {
			return nil
		}
		n := copy(room, b)
		b, room = room[:n:n], room[n:]
		return b
	}
	s.writes = append(s.writes[:0], s.result.Writes...)
	for i := range s.writes {
		s.writes[i].Key, s.writes[i].Value = keep(s.writes[i].Key), keep(s.writes[i].Value)
	}
	s.result.Writes, s.result.Answer = s.writes, keep(s.result.Answer)
}

func (th *thread) keep(b []byte) []byte {
	if b == nil {
		return nil
	}
	return th.arena.Copy(b)
}

// Get implements Source.
func (s *speculation) Get(key keys.Key) []byte {
	if i := s.x.itemAt(key); i >= 0 && s.x.items[i].known && !s.x.items[i].unchecked {
		return s.give(i)
	}
	if s.t.sharing == overlapped {
		s.needsTerm = true
		return nil
	}
	s.keys = append(s.keys, s.thread.keep(key))
	return s.source.Get(key)
}

// Peek implements Source.
func (s *speculation) Peek(key keys.Key) []byte {
	if i := s.x.itemAt(key); i >= 0 && s.x.items[i].known {
		return s.give(i)
	}
	return s.Get(key)
}

func (s *speculation) give(item int) []byte {
	value := s.value(item)
	s.given = append(s.given, givenItem{item, value})
	return value
}

// Scan implements Source.
func (s *speculation) Scan(q *store.Scan, filter []byte) store.Page {
	if s.t.sharing == overlapped {
		s.needsTerm = true
		return store.Page{}
	}
	page, span := s.source.Scan(q, filter), q.Span
	if page.More {
		span, _ = q.Split(page.Edge)
	}
	span.Start, span.End = s.thread.keep(span.Start), s.thread.keep(span.End)
	s.spans = append(s.spans, span)
	return page
}

// Taken implements Source. Locks come and go with every commit, so only the transaction's turn can tell.
func (s *speculation) Taken(keys.Key, lock.Mode) bool {
	s.needsTerm = true
	return false
}

// holds reports whether a rerun would read the same now. The transaction has just been checked.
func (s *speculation) holds() bool {
	t := s.t
	for _, g := range s.given {
		if now := s.x.items[g.item].value; !bytes.Equal(now, g.value) || (now == nil) != (g.value == nil) {
			return false
		}
	}
	// What it read from a write-through range has no lock, and another coordinator may since have been granted a write there.
	for _, key := range s.keys {
		if _, written := t.history.Newer(key, key.Hash(), t.speculatedAt); written || !t.hasAllWritesTo(key) {
			return false
		}
	}
	for _, span := range s.spans {
		if t.inDoubt.touches(span) || t.history.CheckSpan(&conflict.Predicate{Span: span}, t.speculatedAt) != conflict.Commit {
			return false
		}
	}
	// If it was unsure, it read a row that had been brought along unchecked, and may have been old even then.
	return !s.needsTerm && !s.unsure
}

// takeSpeculation returns the rerun that a thread has made of the transaction, if that can stand for one made now.
func (t *term) takeSpeculation(x *txn) *speculation {
	s := x.speculation
	if s == nil {
		return nil
	}
	x.speculation = nil
	// One that had to be stopped counts whatever it read, or it would stall this thread as well.
	if s.result.Ending != Stopped && !s.holds() {
		t.Counters.SpeculationsLost.Add(1)
		return nil
	}
	for _, r := range s.touched {
		t.cache.Touch(r, t.env.Now())
	}
	t.Counters.SpeculationsUsed.Add(1)
	t.compareWithSerial(s)
	return s
}
