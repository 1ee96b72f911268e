package types

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Change is what an UPDATE does to a column.
type Change uint8

const (
	// Kept columns are left as they are.
	Kept Change = iota
	// Replaced columns get a value that depends on none but Seen columns.
	Replaced
	// Increased columns are integers or numerics, and have such a value added.
	Increased
	// Seen columns have gone into a condition, a result or a new value, and so must be as they were.
	Seen
	// increasedNumeric is how a delta says that of a numeric.
	increasedNumeric
)

// deltaFormat is the one in which deltas last changed. It is their first byte.
const deltaFormat = byte(wire.Format9)

// After that a delta has a byte for each field up to the last that is not Kept: its Kind, and above that its Change.
// Increased integers have their width in bytes instead.
const (
	changeShift = 5
	kindMask    = 1<<changeShift - 1
)

// Delta returns what ApplyDelta needs to know of an UPDATE, given its change to each column, and the bounds on those that it
// has Increased. It is nil if the UPDATE has seen them all.
func (c *RowCodec) Delta(changes []Change, bounds []Bound) []byte {
	if !slices.ContainsFunc(c.fields, func(f field) bool { return !f.dropped() && changes[f.ordinal] != Seen }) {
		return nil
	}
	delta, last := make([]byte, len(c.fields)), -1
	for i, f := range c.fields {
		change, detail := Kept, byte(f.kind)
		if !f.dropped() {
			change = changes[f.ordinal]
		}
		if change == Increased && f.kind == KindNumeric {
			change = increasedNumeric
		} else if change == Increased {
			detail = byte(f.Type.Len())
		}
		delta[i] = byte(change)<<changeShift | detail
		if change != Kept {
			last = i
		}
	}
	return slices.Concat(c.appendBounds(nil, bounds), []byte{deltaFormat}, delta[:last+1])
}

// ApplyDelta appends the value that an UPDATE makes of is, given that it made wrote of was, and returns
// the columns that it changes. It reports false where only running the statement can tell: for a NULL, an
// overflow, a value out of bounds, a row that lacks columns, or a delta of another format.
func ApplyDelta(dst, delta, was, wrote, is []byte) ([]byte, keys.ColumnMask, bool) {
	bounds, delta := cutBounds(delta)
	if len(delta) == 0 || delta[0] != deltaFormat {
		return nil, keys.Whole, false
	}
	delta = delta[1:]
	old, made, now := newFieldReader(was), newFieldReader(wrote), newFieldReader(is)
	if old.count != made.count || now.count != made.count || len(delta) > made.count {
		return nil, keys.Whole, false
	}
	dst = append(dst, is[:len(is)-len(now.rest)]...)
	nulls, changed := len(dst)-len(now.nulls), keys.NoColumns
	for i, code := range delta {
		change, kind := Change(code>>changeShift), Kind(code&kindMask)
		if change == Increased {
			kind = KindInt
		}
		before, after, field := old.next(i, kind), made.next(i, kind), now.next(i, kind)
		start := len(dst)
		switch change {
		case Kept:
			dst = append(dst, field...)
		case Replaced, Seen:
			if change == Seen && !bytes.Equal(before, field) {
				return nil, keys.Whole, false
			}
			bit := byte(1) << (i % 8)
			dst[nulls+i/8] = dst[nulls+i/8]&^bit | made.nulls[i/8]&bit
			dst = append(dst, after...)
		case increasedNumeric:
			sum, ok := increaseNumeric(before, after, field)
			if !ok {
				return nil, keys.Whole, false
			}
			dst = appendField(dst, sum)
		default:
			sum, ok := increase(before, after, field, code&kindMask)
			if !ok {
				return nil, keys.Whole, false
			}
			dst = binary.AppendVarint(dst, sum)
		}
		if len(bounds) > 0 && !bounds.admit(i, kind, field, dst[start:]) {
			return nil, keys.Whole, false
		}
		if change != Kept && !bytes.Equal(dst[start:], field) {
			changed = changed.Union(keys.Column(i))
		}
	}
	return append(dst, now.rest...), changed, old.rest != nil && made.rest != nil && now.rest != nil
}

// increase adds the difference between two encoded integers to a third, which is so many bytes wide.
func increase(before, after, field []byte, width byte) (int64, bool) {
	a, _ := binary.Varint(before)
	b, _ := binary.Varint(after)
	n, _ := binary.Varint(field)
	by, spare := b-a, 64-8*width
	sum := n + by
	return sum, len(before) > 0 && len(after) > 0 && len(field) > 0 &&
		(by < b) == (a > 0) && (sum < n) == (by < 0) && sum<<spare>>spare == sum
}

// increaseNumeric is increase for numerics. The addend is known only as it came out after the column's
// rounding, which repeats for a sum of the same scale and sign. The column's precision holds one of as many digits.
func increaseNumeric(before, after, field []byte) (Value, bool) {
	var values [3]Value
	for i, encoded := range [...][]byte{before, after, field} {
		var rest []byte
		if values[i], rest = readField(encoded, KindNumeric, true); rest == nil {
			return Null, false
		}
	}
	if sum, ok := increaseSmall(values[0], values[1], values[2]); ok {
		return sum, true
	}
	var terms [3]*apd.Decimal
	for i, v := range values {
		if terms[i] = v.Numeric(); terms[i].Form != apd.Finite || terms[i].Exponent != terms[0].Exponent {
			return Null, false
		}
	}
	var sum apd.Decimal
	exact, made := apd.BaseContext, terms[1]
	if _, err := exact.Sub(&sum, made, terms[0]); err != nil {
		return Null, false
	}
	if _, err := exact.Add(&sum, &sum, terms[2]); err != nil {
		return Null, false
	}
	return NewNumeric(&sum), sum.Sign() != 0 && sum.Sign() == made.Sign() && sum.NumDigits() <= made.NumDigits()
}

// increaseSmall is the usual case of increaseNumeric, with no allocation.
func increaseSmall(before, after, field Value) (Value, bool) {
	a, aSmall := before.small()
	made, madeSmall := after.small()
	sum, sumSmall := field.small()
	if !aSmall || !madeSmall || !sumSmall || a.scale != made.scale || sum.scale != made.scale {
		return Null, false
	}
	sum.digits += made.digits - a.digits
	for _, ten := range tens {
		if made.magnitude() < uint64(ten) {
			v, ok := sum.value()
			return v, ok && sum.magnitude() < uint64(ten) && (sum.digits > 0 && made.digits > 0 || sum.digits < 0 && made.digits < 0)
		}
	}
	return Null, false
}

// fieldReader splits a row's value into its fields. rest is nil if the value is corrupt.
type fieldReader struct {
	count       int
	nulls, rest []byte
}

func newFieldReader(value []byte) fieldReader {
	count, n := binary.Uvarint(value)
	if n <= 0 || count > 8*uint64(len(value)-n) {
		return fieldReader{}
	}
	end := n + int(count+7)/8
	return fieldReader{int(count), value[n:end], value[end:]}
}

// next returns the encoding of field i, which is empty for NULL.
func (r *fieldReader) next(i int, kind Kind) []byte {
	if r.nulls[i/8]&(1<<(i%8)) != 0 {
		return nil
	}
	field := r.rest
	if kind.IsVarint() {
		for end, b := range field[:min(len(field), binary.MaxVarintLen64-1)] {
			if b < 0x80 {
				r.rest = field[end+1:]
				return field[:end+1]
			}
		}
	}
	_, r.rest = readField(field, kind, false)
	return field[:len(field)-len(r.rest)]
}
