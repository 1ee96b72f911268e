package types

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/keys"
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

// A delta has a byte for each field up to the last that is not Kept: its Kind, and above that its Change.
// Increased integers have their width in bytes instead, and numerics a number of digits that fits.
// Its bounds follow, each after a boundMark.
const (
	changeShift = 5
	kindMask    = 1<<changeShift - 1
	boundMark   = 0xff
)

// Delta returns what ApplyDelta needs to know of an UPDATE, given its change to each column.
// It is nil if the UPDATE has seen them all.
func (c *RowCodec) Delta(changes []Change) []byte {
	if !slices.ContainsFunc(c.fields, func(f field) bool { return changes[f.ordinal] != Seen }) {
		return nil
	}
	delta, last := make([]byte, len(c.fields)), -1
	for i, f := range c.fields {
		change, detail := changes[f.ordinal], byte(f.kind)
		if change == Increased && f.kind == KindNumeric {
			change, detail = increasedNumeric, kindMask
			if precision, _ := f.Type.PrecisionAndScale(); f.Type.Mod != 0 {
				detail = byte(min(precision, kindMask))
			}
		} else if change == Increased {
			detail = byte(f.Type.Len())
		}
		delta[i] = byte(change)<<changeShift | detail
		if change != Kept {
			last = i
		}
	}
	return slices.Clip(delta[:last+1])
}

// ApplyDelta appends the value that an UPDATE makes of is, given that it made wrote of was, and returns
// the parts that it changes. It reports false where only running the statement can tell: for a NULL, an
// overflow, a bound that no longer holds, or a row that lacks columns.
func ApplyDelta(dst, delta, was, wrote, is []byte) ([]byte, keys.ColumnMask, bool) {
	var bounds boundReader
	if end := slices.Index(delta, boundMark); end >= 0 {
		delta, bounds = delta[:end], delta[end:]
	}
	old, made, now := newFieldReader(was), newFieldReader(wrote), newFieldReader(is)
	if old.count != made.count || now.count != made.count || len(delta) > made.count {
		return nil, keys.Whole, false
	}
	dst = append(dst, is[:len(is)-len(now.rest)]...)
	nulls, changed := len(dst)-len(now.nulls), keys.NoColumns
	for i, code := range delta {
		change, kind := Change(code>>changeShift), Kind(code&kindMask)
		switch change {
		case Increased:
			kind = KindInt
		case increasedNumeric:
			kind = KindNumeric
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
			var ok bool
			if dst, ok = increaseNumeric(dst, before, after, field, code&kindMask); !ok {
				return nil, keys.Whole, false
			}
		default:
			sum, ok := increase(before, after, field, code&kindMask)
			if !ok {
				return nil, keys.Whole, false
			}
			dst = binary.AppendVarint(dst, sum)
		}
		if len(bounds) > 0 && !bounds.pass(i, kind, field, dst[start:]) {
			return nil, keys.Whole, false
		}
		if change != Kept && !bytes.Equal(dst[start:], field) {
			changed = changed.Union(keys.Column(i))
		}
	}
	intact := old.rest != nil && made.rest != nil && now.rest != nil
	return append(dst, now.rest...), changed, intact && len(bounds) == 0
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

// increaseNumeric is increase for numerics, and appends the sum. The addend is known only as it came out after the column's
// rounding, which repeats for a sum of the same scale and sign. The column's precision holds so many digits, and as many as it made.
func increaseNumeric(dst, before, after, field []byte, digits byte) ([]byte, bool) {
	if sum, ok := increaseShort(before, after, field); ok && sum.fits(int32(digits)) {
		return sum.appendField(dst), true
	}
	var old, made, sum apd.Decimal
	if !readFinite(&old, before, KindNumeric) || !readFinite(&made, after, KindNumeric) || !readFinite(&sum, field, KindNumeric) {
		return nil, false
	}
	if made.Exponent != old.Exponent || sum.Exponent != old.Exponent {
		return nil, false
	}
	// Coefficients have no sign. Counted in the direction of what was made, the sum must come out positive.
	if sum.Negative != made.Negative {
		sum.Coeff.Neg(&sum.Coeff)
	}
	if old.Negative != made.Negative {
		old.Coeff.Neg(&old.Coeff)
	}
	sum.Coeff.Add(sum.Coeff.Sub(&sum.Coeff, &old.Coeff), &made.Coeff)
	if sum.Negative = made.Negative; sum.Coeff.Sign() <= 0 || made.IsZero() {
		return nil, false
	}
	s, short := ShortOf(&sum)
	return appendDecimal(dst, &sum), short && s.fits(int32(digits)) || sum.NumDigits() <= max(int64(digits), made.NumDigits())
}

// increaseShort is the usual case of increaseNumeric, in words.
func increaseShort(before, after, field []byte) (Short, bool) {
	old, oldOK := readShort(before, KindNumeric)
	made, madeOK := readShort(after, KindNumeric)
	sum, sumOK := readShort(field, KindNumeric)
	if !oldOK || !madeOK || !sumOK || made.Scale != old.Scale || sum.Scale != old.Scale {
		return sum, false
	}
	sum.N += made.N - old.N
	return sum, (sum.N > 0 && made.N > 0 || sum.N < 0 && made.N < 0) && sum.fits(shortDigits)
}

// readFinite decodes a field that is an integer or a numeric. It reports false for NULL, NaN and the infinities,
// and for a numeric so long that only a rerun, whose work is counted, should compute with it.
func readFinite(d *apd.Decimal, field []byte, kind Kind) bool {
	const longest = 64
	if len(field) > longest {
		return false
	}
	if kind == KindInt {
		n, size := binary.Varint(field)
		d.SetInt64(n)
		return size > 0
	}
	_, size := binary.Uvarint(field)
	return size > 0 && decodeDecimal(d, field[size:]) && d.Form == apd.Finite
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
	_, r.rest = readField(field, kind, false)
	return field[:len(field)-len(r.rest)]
}
