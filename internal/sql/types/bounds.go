package types

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/apd/v3"
)

// Bound is a comparison of an Increased column with a limit, which a CHECK or a WHERE has made. A delta
// that carries it applies to any row for which it still holds.
type Bound struct {
	Column int
	// OfNew says that the column's new value was compared, and not its old one.
	OfNew bool
	// Holds is the result if the column is less than the limit, equal to it, and greater.
	Holds [3]bool
}

const ofNew = 1 << 3

// AppendBound adds a bound to a delta, after those on earlier columns. The limit is an integer or a numeric.
func (c *RowCodec) AppendBound(delta []byte, b Bound, limit Value) []byte {
	var flags byte
	for order, holds := range b.Holds {
		if holds {
			flags |= 1 << order
		}
	}
	if b.OfNew {
		flags |= ofNew
	}
	at := slices.IndexFunc(c.fields, func(f field) bool { return f.ordinal == b.Column })
	return AppendValue(binary.BigEndian.AppendUint16(append(delta, boundMark, flags), uint16(at)), limit)
}

// boundReader goes through a delta's bounds, which are in the order of their fields.
type boundReader []byte

// pass takes the bounds that are on a field, and reports whether its old and new values are within them.
func (r *boundReader) pass(field int, kind Kind, old, made []byte) bool {
	const header = 5 // the mark, the flags, the field and the limit's kind
	for bounds := *r; len(bounds) > header && int(binary.BigEndian.Uint16(bounds[2:])) == field; *r = bounds {
		flags, limitKind, encoded := bounds[1], Kind(bounds[4]), bounds[header:]
		if _, bounds = readField(encoded, limitKind, false); bounds == nil {
			return false
		}
		compared := old
		if flags&ofNew != 0 {
			compared = made
		}
		order, ok := compareFields(compared, kind, encoded[:len(encoded)-len(bounds)], limitKind)
		if !ok || flags&(1<<(1+order)) == 0 {
			return false
		}
	}
	return true
}

// compareFields orders two fields that are integers or numerics. It reports false where readFinite does.
func compareFields(a []byte, aKind Kind, b []byte, bKind Kind) (order int, ok bool) {
	x, xShort := readShort(a, aKind)
	y, yShort := readShort(b, bKind)
	if xShort && yShort {
		if x, y, ok := align(x, y); ok {
			return cmp.Compare(x.N, y.N), true
		}
	}
	var first, second apd.Decimal
	if !readFinite(&first, a, aKind) || !readFinite(&second, b, bKind) {
		return 0, false
	}
	return compareNumerics(&first, &second), true
}
