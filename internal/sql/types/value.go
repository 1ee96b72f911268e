// Package types holds SQL's values and types, and every encoding of them: PostgreSQL's text and
// binary formats for clients, and Tidewater's own for keys and rows.
package types

import (
	"math"
	"unsafe"

	"github.com/cockroachdb/apd/v3"
)

// Kind is how a Value is represented. Types that compare alike share a Kind.
type Kind uint8

// The kinds of value.
const (
	KindNull      Kind = iota
	KindBool           // boolean
	KindInt            // smallint, integer, bigint, oid, regclass, regtype, regnamespace
	KindFloat          // real, double precision
	KindNumeric        // numeric
	KindText           // text, varchar, name, "char", json, unknown, void, enums
	KindPadded         // char(n), whose trailing spaces do not count
	KindBytes          // bytea, inet, cidr
	KindUUID           // uuid
	KindDate           // date, in days since 2000-01-01
	KindTimestamp      // timestamp and timestamptz, in microseconds since 2000-01-01; time
	KindInterval       // interval
	KindJSON           // jsonb
	KindArray          // any array
	KindRow            // record
)

// Value is an immutable SQL value. The zero Value is NULL. Its Type is known from where it stands.
//
// It is three words, and travels in registers. An interface would allocate for most integers, and a
// field for each representation would triple what the executor copies. So p is untyped, and each
// accessor checks the kind before it trusts p.
type Value struct {
	_    [0]func() // == would compare addresses: use Compare
	p    unsafe.Pointer
	n    int64 // the number itself, or the length of what p points to, which is negative if that is an array from 0
	kind Kind
}

// Null is SQL's NULL.
var Null Value

// Kind returns the value's representation.
func (v Value) Kind() Kind { return v.kind }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == KindNull }

// NewBool returns a boolean.
func NewBool(b bool) Value {
	if b {
		return Value{kind: KindBool, n: 1}
	}
	return Value{kind: KindBool}
}

// Bool reports whether v is true. It is false for NULL.
func (v Value) Bool() bool { return v.n != 0 }

// NewInt returns an integer of any width, or an oid.
func NewInt(n int64) Value { return Value{kind: KindInt, n: n} }

// NewDate returns the date that lies so many days after 2000-01-01.
func NewDate(days int64) Value { return Value{kind: KindDate, n: days} }

// NewTimestamp returns the timestamp or timestamptz that lies so many microseconds after 2000-01-01.
func NewTimestamp(micros int64) Value { return Value{kind: KindTimestamp, n: micros} }

// Int returns an integer, a date's days or a timestamp's microseconds.
func (v Value) Int() int64 { return v.n }

// NewFloat returns a real or a double precision.
func NewFloat(f float64) Value { return Value{kind: KindFloat, n: int64(math.Float64bits(f))} }

// Float returns a real or a double precision.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v.n)) }

func newString(kind Kind, s string) Value {
	return Value{kind: kind, p: unsafe.Pointer(unsafe.StringData(s)), n: int64(len(s))}
}

// NewText returns a text, varchar, name or json, or a literal of unknown type.
func NewText(s string) Value { return newString(KindText, s) }

// NewPadded returns a char(n).
func NewPadded(s string) Value { return newString(KindPadded, s) }

// NewBytes returns a bytea with the bytes of s.
func NewBytes(s string) Value { return newString(KindBytes, s) }

// NewUUID returns a uuid.
func NewUUID(u [16]byte) Value { return newString(KindUUID, string(u[:])) }

// Text returns the bytes of a string, a bytea or a uuid, and "" for anything else.
func (v Value) Text() string {
	switch v.kind {
	case KindText, KindPadded, KindBytes, KindUUID:
		return unsafe.String((*byte)(v.p), v.n)
	}
	return ""
}

// NewNumeric returns a numeric. d must not change afterwards, and its exponent, which is minus the
// scale that PostgreSQL shows, must not be positive: see MakeNumeric.
func NewNumeric(d *apd.Decimal) Value {
	if d.Form == apd.Finite && d.Coeff.IsUint64() {
		if v, ok := smallValue(d.Coeff.Uint64(), d.Negative, -d.Exponent); ok {
			return v
		}
	}
	return Value{kind: KindNumeric, p: unsafe.Pointer(d)}
}

// Numeric returns a numeric, which the caller must not change.
func (v Value) Numeric() *apd.Decimal {
	if d := (*apd.Decimal)(v.pointer(KindNumeric)); d != nil {
		return d
	}
	s, _ := v.small()
	return apd.New(s.digits, -s.scale)
}

// Duration is an interval. Months and days are apart because their lengths vary.
type Duration struct {
	Months, Days int32
	Micros       int64
}

// NewInterval returns an interval.
func NewInterval(d Duration) Value { return Value{kind: KindInterval, p: unsafe.Pointer(&d)} }

// Interval returns an interval.
func (v Value) Interval() Duration { return *(*Duration)(v.pointer(KindInterval)) }

// NewJSON returns a jsonb. doc must not change afterwards.
func NewJSON(doc *Document) Value { return Value{kind: KindJSON, p: unsafe.Pointer(doc)} }

// JSON returns a jsonb, which the caller must not change.
func (v Value) JSON() *Document {
	if s := v.stored(); s != nil {
		return s.parsed()
	}
	return (*Document)(v.pointer(KindJSON))
}

// NewArray returns a one-dimensional array, whose first subscript is 1. It keeps elems.
func NewArray(elems []Value) Value {
	return Value{kind: KindArray, p: unsafe.Pointer(unsafe.SliceData(elems)), n: int64(len(elems))}
}

// Array returns an array's elements, which the caller must not change.
func (v Value) Array() []Value { return unsafe.Slice((*Value)(v.pointer(KindArray)), max(v.n, -v.n)) }

// FromZero returns the array with 0 for its first subscript, as a trigger's arguments have. An empty one has none.
func (v Value) FromZero() Value {
	if v.kind == KindArray {
		v.n = min(v.n, -v.n)
	}
	return v
}

// FirstSubscript returns 0 for an array that is FromZero, and 1 for any other value.
func (v Value) FirstSubscript() int {
	if v.kind == KindArray && v.n < 0 {
		return 0
	}
	return 1
}

// NumberedLike returns the array with the first subscript of another.
func (v Value) NumberedLike(other Value) Value {
	if other.FirstSubscript() == 0 {
		return v.FromZero()
	}
	return v
}

func (v Value) pointer(kind Kind) unsafe.Pointer {
	if v.kind != kind {
		panic("types: a value was read as another kind than its own")
	}
	return v.p
}

// Size estimates the bytes of memory that the value holds, for budgets.
func (v Value) Size() int {
	size := int(unsafe.Sizeof(v))
	switch v.kind {
	case KindNumeric:
		// Its zeros count too, so that no value's text is more than a few times its size.
		if s, ok := v.small(); ok {
			return size + int(unsafe.Sizeof(apd.Decimal{})) + int(s.scale)
		}
		return size + int(v.Numeric().Size()) - min(int(v.Numeric().Exponent), 0)
	case KindInterval:
		return size + int(unsafe.Sizeof(Duration{}))
	case KindJSON:
		return size + v.jsonSize()
	case KindRow:
		return size + v.Row().size
	case KindArray:
		for _, elem := range v.Array() {
			size += elem.Size()
		}
	}
	return size + len(v.Text())
}
