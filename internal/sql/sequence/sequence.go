// Package sequence hands out the values of sequences.
//
// A counter row says how far a sequence has been claimed. A node claims a block of values by moving
// that row on, in a transaction of its own, and hands out none before that has committed. Blocks are
// kept only in memory. So no value is given twice, whatever becomes of a node or its disk, and a
// client's transaction never touches the counter. At the end of a range the blocks are recalled: see recall.go.
//
// A claim commits whatever becomes of the transaction that wanted it, and goes by that transaction's Range, which may be
// an old one or may never commit. So a series has one direction, and its counter never wraps around: the later laps of
// a Range with CYCLE are counted in a row that only this Range reads.
//
// setval and RESTART must take back every node's blocks. They do not move the counter, but start a new
// Series with a counter of its own. Which series is current is an ordinary row that every caller reads
// and is checked for, so the change takes effect at its commit, at all sites at once.
package sequence

import (
	"encoding/binary"
	"errors"
	"math"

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

// Series is the values of a sequence from one CREATE, RESTART, setval or change of direction to the next.
type Series struct {
	// ID is random, because a series is drawn from before it is known to commit.
	ID   uint64
	From Position
}

// Source is all that is needed to draw a value.
type Source struct {
	Series
	Range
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
	wire.Int(c, &s.Min)
	wire.Int(c, &s.Max)
	wire.Int(c, &s.Increment)
	wire.Bool(c, &s.Cycle)
	c.Require(s.Increment != 0)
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

// Is reports whether a key is that of the handle's row.
func (h Handle) Is(key keys.Key) bool { return string(key) == string(h.key) }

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

// Start makes a series the current one. op is keys.Insert for a sequence's first.
func (h Handle) Start(tx txn.Tx, op keys.Op, s Series) error {
	return tx.Write(op, h.key, wire.Append(nil, &s))
}

// Drop removes the row. The counters stay, since an old snapshot may yet draw from them.
func (h Handle) Drop(tx txn.Tx) error { return tx.Write(keys.Delete, h.key, nil) }

// counter is a row that says how far a series has been claimed.
type counter struct {
	Progress
	key    keys.Key
	exists bool
}

func readCounter(tx txn.Tx, mode txn.ReadMode, name wire.Value, ifAbsent Progress) (counter, error) {
	c := counter{Progress: ifAbsent, key: keys.Append(nil, keys.CounterTable, wire.Append(nil, name))}
	row, err := tx.Get(c.key, mode)
	if row == nil || err != nil {
		return c, err
	}
	c.exists = true
	err = wire.Decode(row, &c.Position)
	return c, err
}

func (s Source) firstLap(tx txn.Tx, mode txn.ReadMode) (counter, error) {
	return readCounter(tx, mode, &s.Series, Progress{Position: s.From})
}

func (s Source) laterLaps(tx txn.Tx, mode txn.ReadMode) (counter, error) {
	first, _ := s.ends()
	return readCounter(tx, mode, &s, Progress{Position: Position{Last: first}, Wrapped: true})
}

// Claimed returns how far the series had been claimed at a transaction's snapshot.
func (s Source) Claimed(tx txn.Tx) (Progress, error) {
	first, err := s.firstLap(tx, txn.Unchecked)
	if _, more := s.after(first.Position); more || !s.Cycle || err != nil {
		return first.Progress, err
	}
	later, err := s.laterLaps(tx, txn.Unchecked)
	if !later.exists {
		return first.Progress, err
	}
	return later.Progress, err
}
