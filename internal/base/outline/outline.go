// Package outline says in bounded memory where the keys of a table lie, however many there are.
//
// A Bloom filter takes bits for each key, so none lasts. But most keys that arrive without end have a part that rises: a sequence,
// a time, or a counter for each sender. The old keys then lie in a few ranges, and new ones lie elsewhere. An outline tells
// nothing of random keys. Stores keep one with each file, and a table of rows one for each layer of a filter. See journal/misses.md.
package outline

import (
	"math/bits"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// RangeBytes is the memory that an Outline takes for each range that it is allowed.
const RangeBytes = 2 * 2 * pointBytes

// MostRanges tell apart about 3,000 senders. To put a range among so many takes a few microseconds.
const MostRanges = 4 << 10

// Outline covers a set of keys twice: by all their columns, and by their tails, which are the columns after the first,
// as for an account and a time. The zero value covers nothing.
//
// Invariant: each key that was added lies in whole, and for some bit of splits, what follows so many bytes of its columns lies in tails.
type Outline struct {
	whole, tails ranges
	splits       uint64
	shapes       shapes
	// near is the range of whole that took the last key, since files give theirs in order.
	near int
}

// Add makes the outline cover a key, in at most so many ranges of each kind.
func (o *Outline) Add(key keys.Key, limit int) {
	columns := key.Columns()
	p := pointOf(columns)
	if !o.whole.isBefore(o.near, p) {
		o.near = o.whole.before(p)
	}
	if !o.whole.stretch(o.near, p) {
		o.whole.insert(o.near, p, limit)
	}

	if o.stretchTail(columns, int(*o.shapes.guess(columns))) {
		return
	}
	split := o.shapes.split(key)
	if o.splits |= 1 << split; !o.stretchTail(columns, split) {
		p = pointOf(columns[split:])
		o.tails.insert(o.tails.before(p), p, limit)
	}
}

// Successor returns an empty outline for more keys of the same table, which need not learn again how those lie. It may be called on nil.
func (o *Outline) Successor() (next Outline) {
	if o != nil {
		next.shapes, next.whole.reach, next.tails.reach = o.shapes, o.whole.reach, o.tails.reach
	}
	return next
}

// stretchTail reports whether it could cover what follows a split with no new range.
func (o *Outline) stretchTail(columns []byte, split int) bool {
	if o.splits>>split&1 == 0 || split > len(columns) {
		return false
	}
	p := pointOf(columns[split:])
	return o.tails.stretch(o.tails.before(p), p)
}

// Covers reports whether a key with these columns may have been added.
func (o *Outline) Covers(columns []byte) bool {
	for splits := o.splits; splits != 0; splits &= splits - 1 {
		if p := pointOf(columns[min(bits.TrailingZeros64(splits), len(columns)):]); o.tails.spans(p) && o.tails.meets(p, p) {
			p = pointOf(columns)
			return o.whole.meets(p, p)
		}
	}
	return false
}

// CoversPrefix reports whether a key may have been added whose columns begin with these bytes.
func (o *Outline) CoversPrefix(prefix []byte) bool {
	for splits := o.splits; splits != 0; splits &= splits - 1 {
		tail := prefix[min(bits.TrailingZeros64(splits), len(prefix)):]
		if o.tails.meets(pointOf(tail), lastPointOf(tail)) {
			return o.whole.meets(pointOf(prefix), lastPointOf(prefix))
		}
	}
	return false
}

// Absorb makes the outline cover all that another does.
func (o *Outline) Absorb(other *Outline, limit int) {
	o.whole.absorb(&other.whole, limit)
	o.tails.absorb(&other.tails, limit)
	o.splits |= other.splits
}

// Fields implements wire.Value.
func (o *Outline) Fields(c *wire.Codec) {
	o.whole.fields(c)
	o.tails.fields(c)
	wire.Fixed(c, &o.splits)
}

// Census is what is known of a table's keys without reading them.
type Census struct {
	Outline
	// Keys is about how many there are. One that lies in several files counts in each.
	Keys int
}

// Fields implements wire.Value.
func (s *Census) Fields(c *wire.Codec) {
	s.Outline.Fields(c)
	wire.Int(c, &s.Keys)
}
