package store

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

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

// maxQuarantined bounds what each read must look through. Further ranges wait for the comparison after the replacement.
const maxQuarantined = 256

type ranges []Range

func (r *ranges) Fields(c *wire.Codec) { wire.Slice(c, (*[]Range)(r)) }

type quarantine struct {
	// ranges is nil if there are none. Any goroutine may read it.
	ranges atomic.Pointer[ranges]
	// mending is how many of them were known when the replacement was begun. It may have been given the others' rows.
	mending int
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
	return slices.ContainsFunc(q.all(), func(r Range) bool { return r.Contains(key) })
}

func (q *quarantine) meets(span keys.Span, buckets keys.Set) bool {
	if all := q.all(); len(all) > 0 {
		for bucket := range buckets.Each() {
			if slices.ContainsFunc(all, RangeOfSpan(bucket, span).overlaps) {
				return true
			}
		}
	}
	return false
}

// trim ends a chunk, which was read from a key on, before the first range that it meets.
func (q *quarantine) trim(chunk *copyReply, bucket keys.Bucket, from keys.Key) {
	for _, r := range q.all() {
		covered := Range{from, RangeOfBuckets(bucket, bucket).To}
		if chunk.more {
			covered.To = successor(chunk.rows[len(chunk.rows)-1].Key)
		}
		// A chunk lacks the pieces that have been linked or discarded, so there may be no row at which another store could take over.
		onlyPieces := isPiece(r.From) && bytes.HasPrefix(r.To, r.From[:keys.HeaderLen])
		if !r.overlaps(covered) || onlyPieces && !slices.ContainsFunc(chunk.rows, func(row recent.Row) bool { return r.Contains(row.Key) }) {
			continue
		}
		for len(chunk.rows) > 0 && bytes.Compare(chunk.rows[len(chunk.rows)-1].Key, r.From) >= 0 {
			chunk.rows = chunk.rows[:len(chunk.rows)-1]
		}
		if chunk.more = len(chunk.rows) > 0; !chunk.more {
			chunk.refusal = NotHere
		}
	}
}

// Quarantine withholds ranges that were found wrong as of a timestamp, until the store has been replaced.
func (s *Store) Quarantine(wrong []Range, at clock.Timestamp) {
	q := &s.quarantine
	all := slices.Clone(q.all())
	for _, r := range wrong {
		known := slices.ContainsFunc(all, func(k Range) bool { return k.Contains(r.From) && bytes.Compare(r.To, k.To) <= 0 })
		if !known && at > q.replacedAt && len(all) < maxQuarantined {
			all = append(all, Range{bytes.Clone(r.From), bytes.Clone(r.To)})
		}
	}
	if len(all) > len(q.all()) {
		q.count++
		s.withhold(all)
	}
}

// withhold makes these the ranges in quarantine. While the Engine is being exchanged, the end of that notes them on disk.
func (s *Store) withhold(all ranges) {
	if s.quarantine.ranges.Store(&all); len(all) > 0 && s.Steady() {
		s.fail(errOutvoted)
		s.writeNote(quarantineKey, &all)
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
	value := wire.Format9.Append([]byte{byte(wire.Format9)}, note)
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
