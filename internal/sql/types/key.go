package types

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// The key encoding has three properties, which TestKeysOrderLikeValues checks:
//
//   - bytes.Compare orders the encodings of one Kind as Compare orders the values, so equal values
//     (1.0 and 1.00, 1 day and 24 hours) encode equally;
//   - no encoding is a prefix of another, so columns can be concatenated, and inverted to descend;
//   - no value begins with KeyNullFirst or KeyNullLast.
//
// No encoding lies just below an array's, where the same elements from 0 belong. So such an array's
// is only distinct, which serves a hash, and it must be kept out of stored keys.
const (
	KeyNullFirst = 0x00
	KeyNullLast  = 0xff

	// An integer from 0 to maxSmallInt is one byte. Any other is a byte that gives its sign and
	// length, and then its significant bytes.
	intZero     = 0x10
	maxSmallInt = 0xe0

	// A numeric begins with its class plus numericZero.
	numericZero = 3

	keyPresent     = 0x01
	keyEnd         = 0x00
	keyEndFromZero = 0xfe
	uuidKeyLen     = 1 + 16
)

// Order is the direction of one column of an index. The zero Order is PostgreSQL's default, and a
// plain DESC there is Order{Descending: true, NullsFirst: true}.
type Order struct{ Descending, NullsFirst bool }

// AppendKey appends v so that keys sort ascending, with NULL last.
func AppendKey(dst []byte, v Value) []byte {
	requireRoom(dst)
	// No recursion may include this function: the compiler would put every caller's dst on the heap.
	if v.kind >= KindJSON {
		return append(dst, nestedKey(v)...)
	}
	return appendScalarKey(dst, v)
}

func appendScalarKey(dst []byte, v Value) []byte {
	switch v.kind {
	case KindInt, KindBool, KindDate, KindTimestamp:
		return AppendIntKey(dst, v.n)
	case KindText, KindPadded:
		// Text holds no zero byte, so it needs no escapes.
		return append(append(append(dst, keyPresent), v.significantText()...), keyEnd)
	case KindBytes:
		escaped := strings.ReplaceAll(v.Text(), "\x00", "\x00\xff")
		return append(append(append(dst, keyPresent), escaped...), 0x00, 0x01)
	case KindUUID:
		return append(append(dst, keyPresent), v.Text()...)
	case KindFloat:
		return binary.BigEndian.AppendUint64(append(dst, keyPresent), orderedBits(v.Float()))
	case KindNumeric:
		return appendKeyNumeric(dst, v.Numeric())
	case KindInterval:
		days, micros := v.Interval().span()
		return AppendIntKey(AppendIntKey(dst, days), micros)
	}
	return append(dst, KeyNullLast)
}

func nestedKey(v Value) []byte {
	if v.kind == KindJSON {
		return v.JSON().appendKey(nil)
	}
	key := []byte{keyPresent}
	for _, elem := range v.members() {
		if elem.kind >= KindJSON {
			key = append(key, nestedKey(elem)...)
		} else {
			key = appendScalarKey(key, elem)
		}
	}
	if v.FirstSubscript() == 0 {
		return append(key, keyEndFromZero)
	}
	return append(key, keyEnd)
}

// AppendKey appends v so that keys sort in this order.
func (o Order) AppendKey(dst []byte, v Value) []byte {
	switch {
	case v.kind.IsVarint() && !o.Descending:
		return AppendIntKey(dst, v.n)
	case v.IsNull() && o.NullsFirst:
		return append(dst, KeyNullFirst)
	case v.IsNull() || !o.Descending:
		return AppendKey(dst, v)
	}
	start := len(dst)
	dst = AppendKey(dst, v)
	invert(dst[start:])
	return dst
}

func invert(b []byte) {
	for i := range b {
		b[i] = ^b[i]
	}
}

// AppendIntKey is AppendKey for an integer.
func AppendIntKey(dst []byte, n int64) []byte {
	var size int
	switch {
	case n < 0:
		size = max(1, (bits.Len64(uint64(^n))+7)/8)
		dst = append(dst, byte(intZero-size))
	case n <= maxSmallInt:
		return append(dst, byte(intZero+n))
	default:
		size = (bits.Len64(uint64(n)) + 7) / 8
		dst = append(dst, byte(intZero+maxSmallInt+size))
	}
	return appendLowBytes(dst, uint64(n), size)
}

// MaxShortIntKey is the greatest integer that ShortIntKey takes.
const MaxShortIntKey = 1<<48 - 1

// ShortIntKey is AppendIntKey for one that is not negative. It returns the bytes in a word, from its lowest on.
func ShortIntKey(n uint64) (word uint64, size int) {
	size = int(uint(bits.Len64(n)+7) / 8)
	word = bits.ReverseBytes64(n)>>((56-8*size)&63) | uint64(intZero+maxSmallInt+size)
	if n <= maxSmallInt {
		word, size = intZero+n, 0
	}
	return word, size + 1
}

func appendLowBytes(dst []byte, n uint64, size int) []byte {
	if end := len(dst) + size; cap(dst)-len(dst) >= 8 { // One store, which a hash of the key can read back sooner.
		return binary.BigEndian.AppendUint64(dst, n<<(64-8*size))[:end]
	}
	for shift := 8 * (size - 1); shift >= 0; shift -= 8 {
		dst = append(dst, byte(n>>(shift&63)))
	}
	return dst
}

// orderedBits maps floats to integers in PostgreSQL's order: -0 is 0, and NaN is above all.
func orderedBits(f float64) uint64 {
	switch {
	case math.IsNaN(f):
		return math.MaxUint64
	case f < 0:
		return ^math.Float64bits(f)
	}
	return math.Float64bits(f) | 1<<63
}

// appendKeyNumeric writes the class, the position of the first digit, and then the digits in pairs.
func appendKeyNumeric(dst []byte, d *apd.Decimal) []byte {
	dst = append(dst, byte(numericZero+numericClass(d)))
	if d.Form != apd.Finite || d.IsZero() {
		return dst
	}
	start := len(dst)
	mayStopAt(d)
	digits := d.Coeff.Append(make([]byte, 0, 32), 10)
	dst = AppendIntKey(dst, int64(len(digits))+int64(d.Exponent))
	digits = bytes.TrimRight(digits, "0")
	if len(digits)%2 == 1 {
		digits = append(digits, '0')
	}
	for i := 0; i < len(digits); i += 2 {
		dst = append(dst, 1+10*(digits[i]-'0')+digits[i+1]-'0')
	}
	dst = append(dst, keyEnd)
	if d.Negative {
		invert(dst[start:])
	}
	return dst
}
