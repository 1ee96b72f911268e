package outline

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"tidewater/internal/base/wire"
)

// pointBytes hold a uuid and a counter.
const pointBytes = 24

// point is the first bytes of some columns as a number. So points are in the order of their keys.
type point struct{ high, middle, low uint64 }

func pointOf(text []byte) point {
	switch n := len(text); {
	case n >= pointBytes:
		return point{word(text), word(text[8:]), word(text[16:])}
	case n >= 16:
		return point{word(text), word(text[8:]), word(text[n-8:]) << (8 * uint(24-n))}
	case n >= 8:
		return point{word(text), word(text[n-8:]) << (8 * uint(16-n)), 0}
	}
	var high uint64
	for i, b := range text {
		high |= uint64(b) << (uint(56-8*i) & 63)
	}
	return point{high: high}
}

func word(text []byte) uint64 { return binary.BigEndian.Uint64(text) }

// lastPointOf returns the highest point of any text that begins with a prefix.
func lastPointOf(prefix []byte) point {
	var text [pointBytes]byte
	for i := copy(text[:], prefix); i < len(text); i++ {
		text[i] = 0xff
	}
	return pointOf(text[:])
}

// minus also returns 1 if p is below the other, and otherwise 0.
func (p point) minus(other point) (difference point, borrow uint64) {
	difference.low, borrow = bits.Sub64(p.low, other.low, 0)
	difference.middle, borrow = bits.Sub64(p.middle, other.middle, borrow)
	difference.high, borrow = bits.Sub64(p.high, other.high, borrow)
	return difference, borrow
}

func (p point) below(other point) bool {
	_, borrow := p.minus(other)
	return borrow != 0
}

// gap returns how many bits the distance up to another point has, or 0 if that is not above p.
func (p point) gap(to point) int {
	switch d, borrow := to.minus(p); {
	case borrow != 0:
		return 0
	case d.high != 0:
		return 128 + bits.Len64(d.high)
	case d.middle != 0:
		return 64 + bits.Len64(d.middle)
	default:
		return bits.Len64(d.low)
	}
}

func (p *point) fields(c *wire.Codec) {
	be := binary.BigEndian
	text := bytes.TrimRight(be.AppendUint64(be.AppendUint64(be.AppendUint64(nil, p.high), p.middle), p.low), "\x00")
	if wire.Bytes(c, &text); c.Decoding() {
		*p = pointOf(text)
	}
}

// ranges covers a set of points. When there are too many ranges, it closes the narrowest gaps.
type ranges struct {
	// Invariant: they are in order, and do not overlap.
	list []extent
	// reach is the widest gap that it closes.
	reach int
}

// extent has both its ends.
type extent struct{ least, most point }

// before returns the last range that does not begin above a point, or -1. It has no branch that a search would mispredict.
func (r *ranges) before(p point) int {
	if len(r.list) == 0 {
		return -1
	}
	first := 0
	for left := len(r.list); left > 1; left -= left / 2 {
		_, borrow := p.minus(r.list[first+left/2].least)
		first += left / 2 & int(borrow-1)
	}
	_, borrow := p.minus(r.list[first].least)
	return first - int(borrow)
}

// isBefore reports whether before would return i.
func (r *ranges) isBefore(i int, p point) bool {
	return uint(i) < uint(len(r.list)) && !p.below(r.list[i].least) && (i+1 == len(r.list) || p.below(r.list[i+1].least))
}

// spans reports false for most points that lie outside all ranges, as do the tails of a key that is split in the wrong place.
func (r *ranges) spans(p point) bool {
	return len(r.list) > 0 && r.list[0].least.high <= p.high && p.high <= r.list[len(r.list)-1].most.high
}

func (r *ranges) meets(least, most point) bool {
	i := r.before(most)
	return i >= 0 && !r.list[i].most.below(least)
}

// stretch covers a point with the range before it or the next one, and reports whether one was within reach.
func (r *ranges) stretch(i int, p point) bool {
	if i >= 0 && !r.list[i].most.below(p) {
		return true
	}
	left := i >= 0 && r.list[i].most.gap(p) <= r.reach
	right := i+1 < len(r.list) && p.gap(r.list[i+1].least) <= r.reach
	switch {
	case left && right:
		r.list[i].most = r.list[i+1].most
		r.list = slices.Delete(r.list, i+1, i+2)
	case left:
		r.list[i].most = p
	case right:
		r.list[i+1].least = p
	}
	return left || right
}

// insert gives a point a range of its own, after the one before it.
func (r *ranges) insert(i int, p point, limit int) {
	r.list = slices.Insert(r.list, i+1, extent{p, p})
	r.fit(limit)
}

// Gaps of one kind, such as those that a counter skips, differ by a few bits. Closing only as many as it must would leave thousands of ranges
// for each search. So it closes those of spareBits more too. The gaps between senders are mostly far wider.
const spareBits = 6

// fit leaves at least a quarter of the limit free, if that has been passed.
func (r *ranges) fit(limit int) {
	if len(r.list) <= limit {
		return
	}
	var gaps [8*pointBytes + 1]int
	for i := 1; i < len(r.list); i++ {
		gaps[r.list[i-1].most.gap(r.list[i].least)]++
	}
	for left, width := len(r.list), 0; left > max(limit-limit/4, 1); width++ {
		left, r.reach = left-gaps[width], max(r.reach, width+spareBits)
	}
	all := r.list
	r.list = r.list[:0]
	for _, e := range all {
		r.append(e)
	}
}

// append takes a range that begins no lower than any other.
func (r *ranges) append(e extent) {
	last := len(r.list) - 1
	if last < 0 || r.list[last].most.gap(e.least) > r.reach {
		r.list = append(r.list, e)
	} else if r.list[last].most.below(e.most) {
		r.list[last].most = e.most
	}
}

func (r *ranges) absorb(other *ranges, limit int) {
	a, b := r.list, other.list
	r.list = make([]extent, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].least.below(a[0].least) {
			a, b = b, a
		}
		r.append(a[0])
		a = a[1:]
	}
	r.fit(limit)
}

func (r *ranges) fields(c *wire.Codec) {
	var previous *extent
	wire.Each(c, &r.list, func(c *wire.Codec, e *extent) {
		e.least.fields(c)
		e.most.fields(c)
		c.Require(!e.most.below(e.least) && (previous == nil || previous.most.below(e.least)))
		previous = e
	})
}
