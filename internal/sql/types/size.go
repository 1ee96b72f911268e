package types

import (
	"slices"
	"unsafe"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
)

// MaxSize bounds the Size of any value, and of whatever is built from several. It has room for the
// largest jsonb, and something to go with it.
const MaxSize = 5 * MaxLen

// MaxText bounds the text of a value, or of a row. It has room for any stored row as JSON.
const MaxText = 2 * MaxSize

// ErrTooLarge is the error of passing MaxSize.
var ErrTooLarge = pgerr.New(pgerr.LimitExceeded, "a value, a row or a call's arguments would take more than the limit of %d MiB", MaxSize>>20)

// requireRoom comes before each value is appended to an encoding. A row may name one large value many times.
func requireRoom(dst []byte) {
	if len(dst) > 2*MaxLen {
		fail.Raise(errRowTooLarge)
	}
}

var errRowTooLarge = pgerr.New(pgerr.LimitExceeded, "a row or a key would take more than the limit of %d MiB", 2*MaxLen>>20)

// roomForText comes before a value of many parts is written out, which can take several times its size.
func roomForText(dst []byte, v Value) []byte {
	const large = 1 << 20
	if v.Size() < large {
		return dst
	}
	length := v.MaxTextLen()
	if length > MaxText {
		fail.With(pgerr.LimitExceeded, "the text of a value could take %d MiB, and the limit is %d", length>>20, MaxText>>20)
	}
	return slices.Grow(dst, length)
}

// Address is the same for a value and its copies. It is nil for one that holds no other memory.
func (v Value) Address() unsafe.Pointer { return v.p }

// MaxTextLen returns a length that neither the text nor the binary form of a value can pass.
func (v Value) MaxTextLen() int {
	// This is enough for a number, a time, a name of a type, or an array's header.
	const anyScalar = 80
	switch v.kind {
	case KindText, KindPadded:
		return len(v.Text())
	case KindBytes:
		return 2 + 2*len(v.Text())
	case KindNumeric:
		return 3 * v.Size()
	case KindJSON:
		return 1 + v.JSON().maxTextLen()
	case KindArray, KindRow:
		length := anyScalar
		for _, elem := range v.members() {
			length += 8 + 2*elem.MaxTextLen()
		}
		return length
	case KindNull, KindBool:
		return 4
	case KindInt, KindFloat:
		return anyScalar / 2
	}
	return anyScalar
}

func (d *Document) maxTextLen() int {
	length := len(`"": false, `)
	if d.Shape == JSONNumber {
		return length + d.Scalar.MaxTextLen()
	}
	length += escapedLen(d.Scalar.Text())
	for _, key := range d.Keys {
		length += escapedLen(key)
	}
	for _, elem := range d.Elems {
		length += elem.maxTextLen()
	}
	return length
}

func escapedLen(s string) int {
	length := len(s)
	for _, c := range []byte(s) {
		if c < ' ' {
			length += len(`u0000`)
		} else if c == '"' || c == '\\' {
			length++
		}
	}
	return length
}

// tally adds up the parts of a value as they are made, since a few bytes of input can make a large part.
type tally int

func (t *tally) add(bytes int) error {
	if *t += tally(bytes); *t > MaxSize {
		return ErrTooLarge
	}
	return nil
}

// expansion adds up the numbers of an array or a jsonb that are far longer than their text, such as 1e99999. Each takes up to
// a millisecond to write out, and nothing can stop the reading of a value halfway.
type expansion int

// maxExpansion has room for fifty of the longest. No numeric with a stated precision grows by leastExpansion.
const leastExpansion, maxExpansion = 2 << 10, 2 << 20

func (e *expansion) add(from int, to Value) error {
	if to.kind != KindNumeric || to.Size()-from < leastExpansion {
		return nil
	}
	if *e += expansion(to.Size() - from); *e > maxExpansion {
		return pgerr.New(pgerr.LimitExceeded, "the numbers with exponents of many thousands in one array or jsonb would take more than %d MiB", maxExpansion>>20)
	}
	return nil
}
