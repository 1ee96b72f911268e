package types

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/cockroachdb/apd/v3"
)

func TestSmallNumericsAreLikeAnyDecimal(t *testing.T) {
	random, exact := rand.New(rand.NewPCG(1, 2)), &apd.Context{MaxExponent: apd.MaxExponent, MinExponent: apd.MinExponent}
	draw := func() (*apd.Decimal, Value) {
		limit := tens[random.IntN(len(tens))]
		digits := []int64{random.Int64N(limit), limit - 1, limit, limit / 2, 90 * limit}[random.IntN(5)]
		d := apd.New(digits*int64(1-2*random.IntN(2)), -random.Int32N([]int32{3, 20}[random.IntN(2)]))
		return d, NewNumeric(d)
	}
	for range 50_000 {
		x, a := draw()
		y, b := draw()
		expect := func(what string, got Value, ok bool, want *apd.Decimal) {
			if made, _ := MakeNumeric(want); ok && (!Identical(got, made) || Format(Numeric, got, nil) != want.Text('f')) {
				t.Fatalf("%s of %s and %s is %s, want %s", what, x, y, got.Numeric(), want)
			}
		}
		for _, op := range []struct {
			small func(a, b Value) (Value, bool)
			any   func(result, a, b *apd.Decimal) (apd.Condition, error)
		}{{AddSmall, exact.Add}, {SubtractSmall, exact.Sub}, {MultiplySmall, exact.Mul}} {
			var want apd.Decimal
			_, _ = op.any(&want, x, y)
			got, ok := op.small(a, b)
			expect("arithmetic", got, ok, &want)
		}
		got, ok := RoundSmall(a, -y.Exponent)
		expect("rounding", got, ok, Rescale(x, -y.Exponent, apd.RoundHalfUp))
		got, _ = parseNumeric(x.Text('f'))
		expect("text", got, true, x)
		got, _ = parseNumericBinary(appendNumericBinary(nil, a))
		expect("binary", got, true, x)

		boxed := Value{kind: KindNumeric, p: unsafe.Pointer(x)}
		limited, _ := Numeric.modified([]int32{1 + random.Int32N(20), -y.Exponent})
		got, errSmall := conformNumeric(limited, a)
		want, errBoxed := conformNumeric(limited, boxed)
		if (errSmall == nil) != (errBoxed == nil) || !bytes.Equal(AppendValue(nil, got), AppendValue(nil, want)) {
			t.Fatalf("%s conforms otherwise to %s", x, limited)
		}
		if Compare(a, b) != x.Cmp(y) || !bytes.Equal(appendField(nil, a), appendField(nil, boxed)) ||
			!bytes.Equal(appendNumericBinary(nil, a), appendNumericBinary(nil, boxed)) {
			t.Fatalf("%s is encoded otherwise, or compared otherwise with %s", x, y)
		}
	}
}

// A space in front keeps a text from readPlainDocument.
func TestPlainDocumentsAreReadLikeAnyOther(t *testing.T) {
	random, plain := rand.New(rand.NewPCG(3, 4)), 0
	for range 50_000 {
		text := []byte(`{"a": [10, -0.50, 9223372036854775807, null, true, {}], "b": {"c": "é x", "dd": []}, "cc": false}`)
		for range random.IntN(3) {
			const bytes = "{}[]\", :-.0159eab\\\n\xff"
			if at := random.IntN(len(text)); random.IntN(2) == 0 {
				text[at] = bytes[random.IntN(len(bytes))]
			} else {
				text = append(text[:at], text[at+1:]...)
			}
		}
		if got := readPlainDocument(string(text)); got != nil {
			plain++
			if want, err := parseDocument(" " + string(text)); err != nil || !Identical(NewJSON(got), NewJSON(want)) || got.size() != want.size() {
				t.Fatalf("%s was read as %s, with %v by the other reader", text, got.AppendText(nil), err)
			}
		}
	}
	if plain < 10_000 {
		t.Errorf("only %d texts were plain", plain)
	}
}

func TestParametersThatExpandAreKnownUnread(t *testing.T) {
	numerics, _ := ArrayOf(Numeric)
	for _, c := range []struct {
		typ     Type
		text    string
		expands bool
	}{
		{Numeric, "12.5e2", false}, {Numeric, "0.0001", false}, {Numeric, "1E+9999", true}, {Numeric, "1e-9999", true}, {Text, "1e9999", false},
		{numerics, "{1.5,NULL,0}", false}, {numerics, `{1.5,NULL,"1e\9\9\9\9"}`, true},
	} {
		v, err := ParseText(c.typ, c.text, nil)
		if err != nil || Expands(c.typ, []byte(c.text), false) != c.expands || Expands(c.typ, AppendBinary(nil, c.typ, v), true) != c.expands {
			t.Errorf("%s is misjudged, or gave %v", c.text, err)
		}
	}
	if Expands(JSONB, []byte(`{"id": "\"4e1234"}`), false) || !Expands(JSONB, []byte("\x01"+`["\\", 1e9999]`), true) {
		t.Error("a jsonb is misjudged")
	}
}
