package sequence

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Generation counts the calls of setval on a series. Each voids the blocks that were taken before it.
type Generation uint64

// Fields implements wire.Value.
func (g *Generation) Fields(c *wire.Codec) { wire.Int(c, g) }

// Block is Count values from First on. It never wraps around.
type Block struct {
	First, Count int64
	// Before is where the counter stood until the block was taken.
	Before Position
	// Wrapped says that the block is of a later lap than the first.
	Wrapped    bool
	Generation Generation
}

// Last returns the last value of a block that has any.
func (b Block) Last(r Range) int64 { return b.First + (b.Count-1)*r.Increment }

// Fields implements wire.Value.
func (b *Block) Fields(c *wire.Codec) {
	wire.Int(c, &b.First)
	wire.Int(c, &b.Count)
	b.Before.Fields(c)
	wire.Bool(c, &b.Wrapped)
	b.Generation.Fields(c)
}

// Tail is the values after used, up to end, that were taken and will never be handed out. The zero Tail is empty.
type Tail struct {
	used, end  Position
	wrapped    bool
	generation Generation
}

// TailAfter returns what is left of a block of which some values have been used.
func (b Block) TailAfter(r Range, used int64) Tail {
	t := Tail{used: b.Before, end: Position{Last: b.Last(r), Called: true}, wrapped: b.Wrapped, generation: b.Generation}
	if b.Count = used; used > 0 {
		t.used = Position{Last: b.Last(r), Called: true}
	}
	return t
}

// Before returns how far the series has really come, if it has been taken as far as the end of the tail and no further.
func (t Tail) Before(taken Progress) (Progress, bool) {
	if !t.end.Called || taken != (Progress{t.end, t.wrapped}) {
		return taken, false
	}
	return Progress{t.used, t.wrapped}, true
}

// Fields implements wire.Value.
func (t *Tail) Fields(c *wire.Codec) {
	t.used.Fields(c)
	t.end.Fields(c)
	wire.Bool(c, &t.wrapped)
	t.generation.Fields(c)
}

// Counter is the rows that say how far a series has come, as one attempt has them. It reads each row once, and
// keeps its changes to itself until Flush. So they are beyond the reach of savepoints, and a draw is an addition.
type Counter struct {
	Series
	tx   txn.Tx
	mode txn.ReadMode

	firstLap   row[Position]
	generation row[Generation]
	laterLaps  []laps
	// voided are the keys of earlier generations' laps.
	voided []keys.Key
}

// laps counts the later laps of one definition with CYCLE.
type laps struct {
	Source
	row[Position]
}

type row[V any] struct {
	// key is empty until the row has been read.
	key             keys.Key
	value           V
	exists, changed bool
}

// Reset makes c the counter of a series, to be read from tx. It keeps its memory.
func (c *Counter) Reset(series Series, tx txn.Tx, mode txn.ReadMode) {
	*c = Counter{
		Series: series, tx: tx, mode: mode,
		firstLap: row[Position]{key: c.firstLap.key[:0], value: series.From}, generation: row[Generation]{key: c.generation.key[:0]},
	}
}

func newCounter(series Series, tx txn.Tx, mode txn.ReadMode) *Counter {
	c := new(Counter)
	c.Reset(series, tx, mode)
	return c
}

// read leaves the value of a row that is absent as it is.
func (c *Counter) read(key keys.Key, value wire.Value) (exists bool, err error) {
	stored, err := c.tx.Get(key, c.mode)
	if stored == nil || err != nil {
		return false, err
	}
	return true, wire.Decode(stored, value)
}

// key returns that of the series in a table. Its counter and its generation are in one bucket, and so have one adjudicator.
func (c *Counter) key(buf []byte, table keys.Table) keys.Key {
	var name [2 * binary.MaxVarintLen64]byte
	codec := wire.Encoder(name[:0])
	c.Series.Fields(&codec)
	return keys.Append(buf, table, codec.Buffer())
}

func (c *Counter) first() (_ *row[Position], err error) {
	r := &c.firstLap
	if len(r.key) == 0 {
		r.key = c.key(r.key, keys.CounterTable)
		r.exists, err = c.read(r.key, &r.value)
	}
	return r, err
}

// Generation returns the present one.
func (c *Counter) Generation() (_ Generation, err error) {
	r := &c.generation
	if len(r.key) == 0 {
		r.key = c.key(r.key, keys.GenerationTable)
		r.exists, err = c.read(r.key, &r.value)
	}
	return r.value, err
}

// later returns the row of a range's later laps. Each generation has its own, so that it wraps to the start of the range.
func (c *Counter) later(r Range) (*row[Position], error) {
	generation, err := c.Generation()
	if err != nil {
		return nil, err
	}
	source := Source{c.Series, r, generation}
	if i := slices.IndexFunc(c.laterLaps, func(l laps) bool { return l.Source == source }); i >= 0 {
		return &c.laterLaps[i].row, nil
	}
	first, _ := r.ends()
	c.laterLaps = append(c.laterLaps, laps{source, row[Position]{key: source.lapsKey(), value: Position{Last: first}}})
	later := &c.laterLaps[len(c.laterLaps)-1].row
	later.exists, err = c.read(later.key, &later.value)
	return later, err
}

func (s Source) lapsKey() keys.Key {
	name := wire.Append(wire.Append(nil, &s.Series), &s.Range)
	if s.Generation != 0 {
		name = wire.Append(name, &s.Generation)
	}
	return keys.Append(nil, keys.CounterTable, name)
}

// lap returns the row that counts the lap which the series is on.
func (c *Counter) lap(r Range) (_ *row[Position], wrapped bool, err error) {
	first, err := c.first()
	if _, more := r.after(first.value); more || !r.Cycle || err != nil {
		return first, false, err
	}
	later, err := c.later(r)
	return later, true, err
}

// take moves the counter past a block, whose size is chosen once its first value is known. It leaves the block's Generation 0.
func (c *Counter) take(r Range, size func(first int64) int64) (Block, error) {
	lap, wrapped, err := c.lap(r)
	if err != nil {
		return Block{}, err
	}
	first, err := r.Next(lap.value)
	if err != nil {
		return Block{}, err
	}
	count := int64(min(uint64(size(first)-1), r.stepsAfter(first))) + 1
	b := Block{First: first, Count: count, Before: lap.value, Wrapped: wrapped}
	lap.value, lap.changed = Position{Last: b.Last(r), Called: true}, true
	return b, nil
}

// Next is nextval.
func (c *Counter) Next(r Range) (int64, error) {
	b, err := c.take(r, func(int64) int64 { return 1 })
	return b.First, err
}

// Set is setval, for a sequence with some range. The laps that it voids leave no row.
func (c *Counter) Set(r Range, to Position) error {
	if r.Cycle {
		if _, err := c.later(r); err != nil {
			return err
		}
	}
	for _, l := range c.laterLaps {
		if l.exists {
			c.voided = append(c.voided, l.row.key)
		}
	}
	c.laterLaps = nil
	first, err := c.first()
	if err == nil {
		_, err = c.Generation()
	}
	if err == nil {
		first.value, first.changed = to, true
		c.generation.value, c.generation.changed = c.generation.value+1, true
	}
	return err
}

// GiveBack moves the counter back over a tail, unless anybody has taken a value beyond it, or called setval.
func (c *Counter) GiveBack(r Range, t Tail) error {
	generation, err := c.Generation()
	if err != nil || generation != t.generation || !t.end.Called {
		return err
	}
	lap, err := c.first()
	if t.wrapped && err == nil {
		lap, err = c.later(r)
	}
	if err == nil && lap.value == t.end {
		lap.value, lap.changed = t.used, true
	}
	return err
}

// Progress returns how far the series has come.
func (c *Counter) Progress(r Range) (Progress, error) {
	lap, wrapped, err := c.lap(r)
	if err != nil || wrapped && !lap.value.Called {
		return Progress{Position: c.firstLap.value}, err
	}
	return Progress{lap.value, wrapped}, nil
}

// Flush writes the rows that have changed.
func (c *Counter) Flush(write func(op keys.Op, key keys.Key, value []byte) error) error {
	err := c.firstLap.flush(write, &c.firstLap.value)
	if err == nil {
		err = c.generation.flush(write, &c.generation.value)
	}
	for i := 0; i < len(c.voided) && err == nil; i++ {
		err = write(keys.Delete, c.voided[i], nil)
	}
	for i := 0; i < len(c.laterLaps) && err == nil; i++ {
		err = c.laterLaps[i].flush(write, &c.laterLaps[i].value)
	}
	return err
}

func (r *row[V]) flush(write func(keys.Op, keys.Key, []byte) error, value wire.Value) error {
	switch {
	case !r.changed:
		return nil
	case r.exists:
		return write(keys.Update, r.key, wire.Append(nil, value))
	}
	return write(keys.Insert, r.key, wire.Append(nil, value))
}

// StateAt returns how far a series had been taken at a transaction's snapshot, and its generation. The reads are not checked.
func (s Source) StateAt(tx txn.Tx) (taken Progress, generation Generation, err error) {
	c := newCounter(s.Series, tx, txn.Unchecked)
	if generation, err = c.Generation(); err == nil {
		taken, err = c.Progress(s.Range)
	}
	return taken, generation, err
}

// GenerationAt reads the series' generation.
func (s Series) GenerationAt(tx txn.Tx, mode txn.ReadMode) (Generation, error) {
	return newCounter(s, tx, mode).Generation()
}

// LastMoved returns when the counter was last written, as of a transaction's snapshot, or 0.
func (s Series) LastMoved(tx txn.Tx) (clock.Timestamp, error) {
	return tx.Version(newCounter(s, tx, txn.Unchecked).key(nil, keys.CounterTable))
}

// LastSet returns when its generation began, as of a transaction's snapshot, or 0.
func (s Series) LastSet(tx txn.Tx) (clock.Timestamp, error) {
	return tx.Version(newCounter(s, tx, txn.Unchecked).key(nil, keys.GenerationTable))
}

// Seal sets a series to where it stands in a transaction's snapshot. So that commits only if nobody has drawn since, and its retry keeps others from drawing.
func (s Series) Seal(tx txn.Tx) error {
	c := newCounter(s, tx, txn.Unchecked) // The writes conflict. A read would outlast a return to a savepoint, and meet the transaction's own claim.
	first, err := c.first()
	if err == nil {
		err = c.Set(Range{}, first.value)
	}
	if err != nil {
		return err
	}
	return c.Flush(tx.Write)
}
