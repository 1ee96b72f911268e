// Package sequence hands out the values of sequences.
//
// A counter row says how far a series has come, and no value is shown to a client or stored before a commit has moved the
// counter past it. So no value is given twice, whatever becomes of a node or its disk. There are three ways to move it:
//
//   - A one-message transaction moves the Counter itself, as one more row that it writes.
//   - Any other makes a Claim, in a transaction of its own, and gives back what it has not used.
//   - For a sequence with a CACHE, the node's Allocator claims blocks ahead of need, which keeps no order.
//
// The counter moves whatever becomes of the transaction that wanted the value, and by that transaction's Range, which may be
// an old one or may never commit. So a series has one direction, and its counter never wraps around: the later laps of
// a Range with CYCLE are counted in a row that only this Range reads.
//
// RESTART is undone by a rollback, and so does not move the counter, but starts a new Series with a counter of its own.
// Which series is current is an ordinary row that every caller reads and is checked for. setval does move the counter.
package sequence

import (
	"encoding/binary"
	"errors"
	"math"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Range is the values that a sequence can take.
type Range struct {
	Min, Max, Increment int64
	Cycle               bool `json:",omitempty"`
}

// Position is a place in a range. The next value follows Last if Called, and is Last otherwise.
type Position struct {
	Last   int64
	Called bool
}

// Progress is how far a series has come. Wrapped says that this is on a later lap than the first.
type Progress struct {
	Position
	Wrapped bool
}

// Series is the values of a sequence from one CREATE, RESTART or change of direction to the next.
type Series struct {
	// ID is random, because a series is drawn from before it is known to commit.
	ID   uint64
	From Position
}

// Source is all that is needed to draw a value.
type Source struct {
	Series
	Range
	// Generation matters only to a node's blocks, and is otherwise left 0.
	Generation Generation
}

// ErrExhausted says that a range has no next value.
var ErrExhausted = errors.New("the sequence has reached its end")

// Fields implements wire.Value.
func (p *Position) Fields(c *wire.Codec) {
	wire.Int(c, &p.Last)
	wire.Bool(c, &p.Called)
}

// Fields implements wire.Value.
func (s *Series) Fields(c *wire.Codec) {
	wire.Fixed(c, &s.ID)
	s.From.Fields(c)
}

// Fields implements wire.Value.
func (s *Source) Fields(c *wire.Codec) {
	s.Series.Fields(c)
	s.Range.Fields(c)
	s.Generation.Fields(c)
}

// Fields implements wire.Value.
func (r *Range) Fields(c *wire.Codec) {
	wire.Int(c, &r.Min)
	wire.Int(c, &r.Max)
	wire.Int(c, &r.Increment)
	wire.Bool(c, &r.Cycle)
	c.Require(r.Increment != 0)
}

// Contains reports whether a value lies within the bounds.
func (r Range) Contains(v int64) bool { return r.Min <= v && v <= r.Max }

// ends returns the bound at which the range begins, and that towards which it moves.
func (r Range) ends() (first, last int64) {
	if r.Increment < 0 {
		return r.Max, r.Min
	}
	return r.Min, r.Max
}

func (r Range) precedes(a, b int64) bool {
	if r.Increment < 0 {
		return a > b
	}
	return a < b
}

// GoesBack reports whether a move would have values given again.
func (r Range) GoesBack(from, to Position) bool {
	return r.precedes(to.Last, from.Last) || to.Last == from.Last && from.Called && !to.Called
}

// stepsAfter returns how many values follow v before the range ends.
func (r Range) stepsAfter(v int64) uint64 {
	_, last := r.ends()
	switch {
	case !r.precedes(v, last):
		return 0
	case r.Increment < 0:
		return (uint64(v) - uint64(last)) / -uint64(r.Increment)
	}
	return (uint64(last) - uint64(v)) / uint64(r.Increment)
}

// after returns the next value of the same lap, if there is one.
func (r Range) after(p Position) (v int64, ok bool) {
	switch {
	case !p.Called:
		return p.Last, true
	case r.stepsAfter(p.Last) > 0:
		return p.Last + r.Increment, true
	}
	return 0, false
}

// Next returns the value that is drawn at a position.
func (r Range) Next(p Position) (int64, error) {
	v, more := r.after(p)
	// Values that were given back can leave the counter short of a range that has been narrowed meanwhile.
	if start, _ := r.ends(); more && r.precedes(v, start) || !more && r.Cycle {
		return start, nil
	} else if !more {
		return 0, ErrExhausted
	}
	return v, nil
}

// A block takes at most one part in shareOfRest of the values that are left. So a small range is not
// burnt up by nodes that keep values which they never use, and its last ones are claimed singly.
const shareOfRest = 64

// largestBlock returns the size of the largest block that may begin at first.
func (r Range) largestBlock(first int64) int64 {
	return int64(max(1, min(r.stepsAfter(first)/shareOfRest, math.MaxInt32)))
}

func seriesKey(dst []byte, oid uint32) keys.Key {
	var id [4]byte
	binary.BigEndian.PutUint32(id[:], oid)
	return keys.Append(dst, keys.SeriesTable, id[:])
}

// Handle reads and writes the row that names a sequence's current series.
type Handle struct{ key keys.Key }

// HandleOf returns the handle of the sequence with an OID.
func HandleOf(oid uint32) Handle { return Handle{seriesKey(nil, oid)} }

// Current returns the current series.
func (h Handle) Current(tx txn.Tx) (Series, error) {
	var s Series
	row, err := tx.Get(h.key, txn.Guard)
	if err != nil {
		return s, err
	}
	c := wire.Decoder(row)
	s.Fields(&c)
	return s, c.Err()
}

// Sighting is a sequence as a transaction has found it.
type Sighting struct {
	Handle
	// At is that transaction's snapshot.
	At clock.Timestamp
	// mayBeOwn says that the transaction may have created the sequence, so that no other has its row.
	mayBeOwn bool
}

// Sight returns the sighting of a sequence that a transaction has just used.
func Sight(oid uint32, by txn.Tx) Sighting {
	return Sighting{HandleOf(oid), by.Snapshot(), by.HasWritten(keys.SeriesTable)}
}

// HasEnded reports whether the sequence has been restarted or dropped since, as of a later snapshot.
func (s Sighting) HasEnded(later txn.Tx) (bool, error) {
	started, err := later.Version(s.key)
	return err == nil && (started > s.At || started == 0 && !s.mayBeOwn), err
}

// Start makes a series the current one. op is keys.Insert for a sequence's first.
func (h Handle) Start(tx txn.Tx, op keys.Op, s Series) error {
	return tx.Write(op, h.key, wire.Append(nil, &s))
}

// Drop removes the row. The counters stay, since an old snapshot may yet draw from them.
func (h Handle) Drop(tx txn.Tx) error { return tx.Write(keys.Delete, h.key, nil) }
