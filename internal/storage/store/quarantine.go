package store

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

// Rows that the other copies have outvoted are treated as a bad block is: no read or copy gets them, the store counts as
// damaged, and its replacement takes them from other stores (damage.go). Only those ranges are withheld, since the
// store may have the last right copy of its other rows [R13].

var errOutvoted = errors.New("some of its rows differ from those on which most copies agree")

const (
	// maxQuarantined bounds the note on disk, which is written every noteEvery at most. Further ranges wait for the comparison after the replacement.
	maxQuarantined = 1 << 14
	noteEvery      = 250 * time.Millisecond
	// A comparison that is among wrong rows brings its next verdict within verdictGap, also if one is lost.
	verdictGap = 3 * time.Second
)

type quarantine struct {
	// ranges is nil if there are none. Any goroutine may read it.
	ranges atomic.Pointer[ranges]
	// late are those that have been found since the replacement was begun. It may have been given their rows.
	late ranges
	// unnoted says that the note on disk lacks some.
	unnoted bool
	noting  actor.Every
	// expectsMoreUntil puts off the end of a replacement. The new Engine cannot be read as of the comparison's timestamp,
	// so the other wrong rows would stay in it.
	expectsMoreUntil time.Duration
	// replacedAt is the frontier at the last replacement. What was read up to there was read from another Engine.
	replacedAt clock.Timestamp
	// count is how often ranges have been added.
	count int
}

func (q *quarantine) all() ranges {
	if all := q.ranges.Load(); all != nil {
		return *all
	}
	return nil
}

func (q *quarantine) has(key keys.Key) bool {
	rest := q.all().from(key)
	return len(rest) > 0 && rest[0].Contains(key)
}

func (q *quarantine) meets(span keys.Span, buckets keys.Set) bool {
	if all := q.all(); len(all) > 0 {
		for bucket := range buckets.Each() {
			if all.overlaps(RangeOfSpan(bucket, span)) {
				return true
			}
		}
	}
	return false
}

// nextEdge returns the first key after this one at which a range begins or ends, or nil if its bucket has none.
func (q *quarantine) nextEdge(key keys.Key) (edge keys.Key) {
	rest := q.all().from(key)
	if len(rest) == 0 {
		return nil
	}
	if edge = rest[0].From; rest[0].Contains(key) {
		edge = rest[0].To
	}
	if edge.Bucket() != key.Bucket() {
		return nil
	}
	return edge
}

// trim ends a chunk before the first range that it meets. The ranges of a dropped table hold up no copy, which is the way out if no other store has them.
func (q *quarantine) trim(chunk *copyReply, asked Range, isDropped func(keys.Table) bool) {
	if chunk.more {
		asked.To = successor(chunk.rows[len(chunk.rows)-1].Key)
	}
	for rest := q.all().from(asked.From); len(rest) > 0 && rest[0].overlaps(asked); rest = rest[1:] {
		r := rest[0]
		if isUserRow(r.From) && bytes.Compare(r.To, partitionKey(r.From.Bucket(), r.From.Table()+1, nil)) <= 0 && isDropped(r.From.Table()) {
			continue
		}
		before, _ := slices.BinarySearchFunc(chunk.rows, r.From, func(row recent.Row, key keys.Key) int { return bytes.Compare(row.Key, key) })
		// A chunk lacks the pieces that have been linked or discarded, so there may be no row at which another store could take over.
		onlyPieces := isPiece(r.From) && bytes.HasPrefix(r.To, r.From[:keys.HeaderLen])
		if onlyPieces && (before == len(chunk.rows) || !r.Contains(chunk.rows[before].Key)) {
			continue
		}
		if chunk.rows, chunk.more = chunk.rows[:before], before > 0; !chunk.more {
			chunk.refusal = NotHere
		}
		return
	}
}

// Quarantine withholds ranges that were found wrong as of a timestamp, until the store has been replaced.
func (s *Store) Quarantine(wrong []Range, at clock.Timestamp) {
	q := &s.quarantine
	var added []Range
	for _, r := range wrong {
		if !q.all().covers(r) && at > q.replacedAt && max(len(q.all()), len(q.late))+len(added) < maxQuarantined {
			added = append(added, Range{bytes.Clone(r.From), bytes.Clone(r.To)})
		}
	}
	if len(added) > 0 {
		q.count++
		q.late, q.expectsMoreUntil = q.late.with(added), s.env.Now()+verdictGap
		s.withhold(q.all().with(added))
	}
}

// withhold makes these the ranges in quarantine. While the Engine is being exchanged, the end of that notes them on disk.
func (s *Store) withhold(all ranges) {
	s.quarantine.ranges.Store(&all)
	if s.quarantine.unnoted = len(all) > 0; len(all) > 0 && s.Steady() {
		s.fail(errOutvoted)
	}
}

// noteQuarantine keeps the ranges for the next process.
func (s *Store) noteQuarantine() {
	if q := &s.quarantine; q.unnoted && s.Steady() && q.noting.Due(s.env.Now(), noteEvery) {
		q.unnoted = false
		s.writeNote(quarantineKey, q.ranges.Load())
		s.FlushSoon()
	}
}

// resumeQuarantine takes up that of an earlier process. If its note cannot be read, the next comparison finds the rows again.
func (s *Store) resumeQuarantine() {
	var all ranges
	if s.readNote(quarantineKey, &all) && len(all) > 0 {
		s.quarantine.ranges.Store(&all)
		s.quarantine.count++
		s.fail(errOutvoted)
	}
}

// SaveProgress keeps how far copies have been compared. A crash may lose it.
func (s *Store) SaveProgress(progress wire.Value) {
	if s.condition == sound {
		s.writeNote(progressKey, progress)
	}
}

// LoadProgress reads what SaveProgress kept, and reports whether it could. It is for a store that has just been opened.
func (s *Store) LoadProgress(progress wire.Value) bool { return s.readNote(progressKey, progress) }

func (s *Store) writeNote(key []byte, note wire.Value) {
	value := encodeStamped(note)
	s.background(actor.StoreWrites, func() error {
		batch := s.writer.engine.NewBatch()
		batch.Set(key, value)
		return batch.Commit()
	}, func() {})
}

func (s *Store) readNote(key []byte, note wire.Value) bool {
	value, err := s.open().base.Get(key)
	return err == nil && decodeStamped(value, note)
}

// decodeStamped decodes a value that begins with its format, and reports whether it could.
func decodeStamped(value []byte, into wire.Value) bool {
	return len(value) > 0 && wire.Spoken.CheckFile("the store", wire.Format(value[0])) == nil && wire.Format(value[0]).Decode(value[1:], into) == nil
}
