package types

import (
	"bytes"
	"fmt"
	"math"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
)

// KeyKeepsValue reports whether DecodeKey recovers the type's values just as they were. It cannot
// where values that look different are equal.
func (t Type) KeyKeepsValue() bool {
	switch t.Kind() {
	case KindInt, KindBool, KindDate, KindTimestamp, KindText, KindBytes, KindUUID:
		return true
	}
	return false
}

func corrupt(what string) error {
	return pgerr.New("XX001", "a stored %s does not match its table's definition", what)
}

// DecodeKey reads one ascending column from the front of src. The value equals the one encoded, but
// may look different: 1.5 for 1.50, and 30 days for 1 mon.
func DecodeKey(src []byte, t Type) (v Value, rest []byte, err error) {
	if v, rest = readKey(src, t, t.Kind()); rest == nil {
		return Null, nil, corrupt("key")
	}
	v, err = Conform(t, v, true)
	return v, rest, err
}

// readKey and its helpers return a nil rest if src is corrupt or nil.
func readKey(src []byte, t Type, kind Kind) (v Value, rest []byte) {
	if len(src) == 0 {
		return Null, nil
	}
	if src[0] == KeyNullFirst || src[0] == KeyNullLast {
		return Null, src[1:]
	}
	switch body := src[1:]; kind {
	case KindInt, KindBool, KindDate, KindTimestamp:
		n, rest := readKeyInt(src)
		return Value{kind: kind, n: n}, rest
	case KindText, KindPadded:
		text, rest, _ := bytes.Cut(body, []byte{keyEnd})
		return newString(kind, string(text)), rest
	case KindBytes:
		escaped, rest, _ := bytes.Cut(body, []byte{0x00, 0x01})
		return NewBytes(strings.ReplaceAll(string(escaped), "\x00\xff", "\x00")), rest
	case KindUUID:
		if len(body) >= 16 {
			return NewUUID([16]byte(body)), body[16:]
		}
	case KindFloat:
		if len(body) >= 8 {
			bits := network.Uint64(body) ^ 1<<63
			if bits>>63 == 1 {
				bits ^= math.MaxInt64
			}
			return NewFloat(math.Float64frombits(bits)), body[8:]
		}
	case KindNumeric:
		return readKeyNumeric(src)
	case KindInterval:
		days, rest := readKeyInt(src)
		micros, rest := readKeyInt(rest)
		d := Duration{Days: int32(days), Micros: micros}
		if int64(d.Days) != days {
			d.Months, d.Days = int32(days/30), int32(days%30)
		}
		return NewInterval(d), rest
	case KindJSON:
		d, rest := readKeyDocument(src)
		return NewJSON(d), rest
	case KindArray:
		var elems []Value
		for len(body) > 0 && body[0] != keyEnd {
			v, body = readKey(body, t.Elem(), t.Elem().Kind())
			elems = append(elems, v)
		}
		if len(body) > 0 {
			return NewArray(elems), body[1:]
		}
	}
	return Null, nil
}

func readKeyInt(src []byte) (n int64, rest []byte) {
	if len(src) == 0 {
		return 0, nil
	}
	n = int64(src[0]) - intZero
	size := 1 + int(max(0, -n, n-maxSmallInt))
	switch {
	case size == 1:
		return n, src[1:]
	case size > len(src):
		return 0, nil
	}
	n >>= 63
	for _, c := range src[1:size] {
		n = n<<8 | int64(c)
	}
	return n, src[size:]
}

func readKeyNumeric(src []byte) (Value, []byte) {
	class := int(src[0]) - numericZero
	d := &apd.Decimal{Negative: class < 0}
	if class != 1 && class != -1 {
		d.Form = map[int]apd.Form{-2: apd.Infinite, 2: apd.Infinite, 3: apd.NaN}[class]
		return NewNumeric(d), src[1:]
	}
	body := bytes.Clone(src[1:])
	if d.Negative {
		invert(body)
	}
	position, rest := readKeyInt(body)
	pairs, rest, found := bytes.Cut(rest, []byte{keyEnd})
	var digits []byte
	for _, pair := range pairs {
		digits = fmt.Appendf(digits, "%02d", pair-1)
	}
	digits = bytes.TrimRight(digits, "0")
	d.Exponent = int32(position) - int32(len(digits))
	if _, ok := d.Coeff.SetString(string(digits), 10); found && ok {
		if v, err := MakeNumeric(d); err == nil {
			return v, src[len(src)-len(rest):]
		}
	}
	return Null, nil
}

func readKeyDocument(src []byte) (*Document, []byte) {
	if len(src) == 0 {
		return nil, nil
	}
	if src[0] == keyPresent {
		return ArrayDocument(nil), src[1:]
	}
	shape := Shape(src[0] - keyPresent - 1)
	if shape < JSONArray {
		v, rest := readKey(src[1:], Type{}, [...]Kind{KindNull, KindText, KindNumeric, KindBool}[shape])
		return scalarDocument(v), rest
	}
	var elems []*Document
	fields := map[string]*Document{}
	count, rest := readKeyInt(src[1:])
	for range count {
		var key Value
		var elem *Document
		if shape == JSONObject {
			key, rest = readKey(rest, Text, KindText)
		}
		if elem, rest = readKeyDocument(rest); rest == nil {
			return nil, nil
		}
		elems, fields[key.Text()] = append(elems, elem), elem
	}
	if shape == JSONObject {
		return ObjectDocument(fields), rest
	}
	return ArrayDocument(elems), rest
}
