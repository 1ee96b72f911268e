package types

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// Compare orders two values of one Kind as PostgreSQL does in the C collation. As in a sort, NULL
// equals NULL and is above all else.
func Compare(a, b Value) int {
	if a.kind != b.kind {
		return cmp.Compare(b.kind, a.kind)
	}
	switch a.kind {
	case KindText, KindPadded, KindBytes, KindUUID:
		return strings.Compare(a.significantText(), b.significantText())
	case KindFloat:
		return cmp.Compare(orderedBits(a.Float()), orderedBits(b.Float()))
	case KindNumeric:
		if order, ok := compareSmall(a, b); ok {
			return order
		}
		return compareNumerics(a.Numeric(), b.Numeric())
	case KindInterval:
		aDays, aMicros := a.Interval().span()
		bDays, bMicros := b.Interval().span()
		return cmp.Or(cmp.Compare(aDays, bDays), cmp.Compare(aMicros, bMicros))
	case KindJSON:
		return bytes.Compare(a.JSON().appendKey(nil), b.JSON().appendKey(nil))
	case KindArray:
		return cmp.Or(slices.CompareFunc(a.Array(), b.Array(), Compare), a.FirstSubscript()-b.FirstSubscript())
	case KindRow:
		return slices.CompareFunc(a.Row().Values, b.Row().Values, Compare)
	}
	return cmp.Compare(a.n, b.n)
}

func (v Value) significantText() string {
	if v.kind == KindPadded {
		return strings.TrimRight(v.Text(), " ")
	}
	return v.Text()
}

// numericClass ranks -Infinity, negative numbers, zero, positive numbers, Infinity and NaN from -2 up.
func numericClass(d *apd.Decimal) int {
	switch d.Form {
	case apd.Finite:
		return d.Sign()
	case apd.Infinite:
		return 2 * d.Sign()
	}
	return 3
}

func compareNumerics(a, b *apd.Decimal) int {
	if a.Form != apd.Finite || b.Form != apd.Finite {
		return cmp.Compare(numericClass(a), numericClass(b))
	}
	if a.Exponent != b.Exponent { // Then their digits are counted.
		mayStopAt(a)
		mayStopAt(b)
	}
	return a.Cmp(b)
}
