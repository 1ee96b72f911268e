package types

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/apd/v3"
)

func TestShortNumericsComputeAsLongOnesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() *apd.Decimal {
		power := powersOfTen[random.IntN(len(powersOfTen))]
		n := [...]uint64{0, power, power - 1, power / 2, random.Uint64N(power), random.Uint64()}[random.IntN(6)]
		d := &apd.Decimal{Negative: n != 0 && random.IntN(2) == 0, Exponent: -random.Int32N(1 + random.Int32N(24))}
		d.Coeff.SetUint64(n)
		return d
	}
	same := func(s Short, d *apd.Decimal) bool {
		got := s.Value().Numeric()
		return got.Cmp(d) == 0 && got.Exponent == d.Exponent
	}
	products := 0
	for range 100_000 {
		a, b := draw(), draw()
		if x, y, ok := Aligned(a, b); ok && (x.Scale != y.Scale || x.Value().Numeric().Cmp(a) != 0 || y.Value().Numeric().Cmp(b) != 0) {
			t.Fatalf("%v and %v were aligned as %v and %v", a, b, x, y)
		}
		x, short := ShortOf(a)
		if !short {
			continue
		}
		if got, ok := x.rescaled(-b.Exponent); ok && !same(got, Rescale(a, -b.Exponent, apd.RoundHalfUp)) {
			t.Fatalf("%v at scale %d is not %v", a, -b.Exponent, got)
		}
		if got, ok := x.appendBinary(nil); ok && !bytes.Equal(got, appendLongBinary(nil, a)) {
			t.Fatalf("%v is not sent as %x", a, got)
		}
		if digits := 1 + random.Int32N(20); x.fits(digits) != (a.NumDigits() <= int64(digits)) {
			t.Fatalf("%v fits %d digits: %v", a, digits, x.fits(digits))
		}
		y, short := ShortOf(b)
		if got, ok := x.Times(y); ok && short {
			var want apd.Decimal
			if _, err := apd.BaseContext.Mul(&want, a, b); err != nil || !same(got, &want) {
				t.Fatalf("%v times %v is not %v", a, b, got)
			}
			products++
		}
	}
	if products < 10_000 {
		t.Errorf("only %d products were short", products)
	}
}
