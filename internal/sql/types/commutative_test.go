package types

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/apd/v3"
)

func TestFieldsInWordsAgreeWithDecimals(t *testing.T) {
	random, inWords := rand.New(rand.NewPCG(1, 2)), 0
	draw := func(scale int32) (*apd.Decimal, []byte) {
		d := apd.New(random.Int64()>>random.IntN(64)*int64(1-2*random.IntN(2)), -scale)
		if random.IntN(50) == 0 {
			d = &apd.Decimal{Form: apd.NaN}
		}
		return d, appendDecimal(nil, d)
	}
	for range 100_000 {
		scale := random.Int32N(20)
		old, before := draw(scale)
		made, after := draw(scale)
		is, field := draw(scale + random.Int32N(8)/7)
		if order, ok := compareFields(before, KindNumeric, field, KindNumeric); ok && order != old.Cmp(is) {
			t.Fatalf("%v against %v gave %d", old, is, order)
		}
		sum, ok := increaseShort(before, after, field)
		if !ok {
			continue
		}
		var want apd.Decimal
		_, _ = apd.BaseContext.Sub(&want, made, old)
		_, _ = apd.BaseContext.Add(&want, &want, is)
		if inWords++; !bytes.Equal(sum.appendField(nil), appendDecimal(nil, &want)) {
			t.Fatalf("%v + %v - %v gave %v", is, made, old, sum)
		}
	}
	if inWords < 10_000 {
		t.Errorf("only %d sums were made in words", inWords)
	}
}
