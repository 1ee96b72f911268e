package types_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/sql/types/typestest"
)

// values returns a type's samples, NULL, and for numbers many random ones of every size.
func values(t *testing.T, typ types.Type) []types.Value {
	t.Helper()
	list := []types.Value{types.Null}
	for _, s := range typestest.Samples(typ) {
		v, err := types.ParseText(typ, s, nil)
		if err != nil {
			t.Fatalf("%s %q: %v", typ, s, err)
		}
		list = append(list, v)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		switch n := int64(random.Uint64()) >> random.IntN(64); typ {
		case types.Int8:
			list = append(list, types.NewInt(n))
		case types.Numeric:
			list = append(list, types.NewNumeric(apd.New(n, -random.Int32N(22))))
		}
	}
	return list
}

func show(typ types.Type, v types.Value) string {
	if v.IsNull() {
		return "NULL"
	}
	return types.Format(typ, v, nil)
}

func TestKeysOrderLikeValues(t *testing.T) {
	for typ := range types.All() {
		list := values(t, typ)
		for _, order := range []types.Order{{}, {NullsFirst: true}, {Descending: true}, {Descending: true, NullsFirst: true}} {
			for _, a := range list {
				for _, b := range list {
					want := types.Compare(a, b)
					if anyNull := a.IsNull() || b.IsNull(); anyNull && order.NullsFirst || !anyNull && order.Descending {
						want = -want
					}
					aKey, bKey := order.AppendKey(nil, a), order.AppendKey(nil, b)
					if got := bytes.Compare(aKey, bKey); got != want || want != 0 && bytes.HasPrefix(aKey, bKey) {
						t.Fatalf("%s %+v: %s is %x and %s is %x; want order %d and no prefix", typ, order, show(typ, a), aKey, show(typ, b), bKey, want)
					}
				}
			}
		}
	}
}

func TestEveryEncodingRoundTrips(t *testing.T) {
	for typ := range types.All() {
		for _, v := range values(t, typ) {
			check := func(encoding string, got types.Value, err error, exact bool) {
				t.Helper()
				if err != nil || types.Compare(got, v) != 0 || exact && show(typ, got) != show(typ, v) {
					t.Errorf("%s %s came back from its %s as %s, %v", typ, show(typ, v), encoding, show(typ, got), err)
				}
			}
			got, keyRest, err := types.DecodeKey(append(types.AppendKey(nil, v), "rest"...), typ)
			check("key", got, err, typ.KeyKeepsValue())
			got, valueRest, err := types.DecodeValue(append(types.AppendValue(nil, v), "rest"...))
			check("value", got, err, true)
			if string(keyRest) != "rest" || string(valueRest) != "rest" {
				t.Errorf("%s %s: the decoders left %q and %q", typ, show(typ, v), keyRest, valueRest)
			}
			if !v.IsNull() {
				got, err = types.ParseText(typ, show(typ, v), nil)
				check("text", got, err, true)
				got, err = types.ParseBinary(typ, types.AppendBinary(nil, typ, v))
				check("binary form", got, err, true)
			}
		}
	}
}

func TestRowsRoundTripWithAnyTypeInTheKey(t *testing.T) {
	for typ := range types.All() {
		columns := []types.Type{typ, types.Text, typ, types.Int4}
		codec := types.NewRowCodec([]types.Column{{Type: typ}, {Type: types.Text}, {Type: typ}, {Type: types.Int4}}, []int{2, 1})
		for _, v := range values(t, typ) {
			row := []types.Value{v, types.NewText("k"), v, types.NewInt(-7)}
			key, value := codec.AppendKey(nil, 16, row), codec.AppendValue(nil, row)
			for wanted := range row {
				got, want := make([]types.Value, len(row)), make([]bool, len(row))
				want[wanted] = true
				if _, err := codec.Decode(got, want, key, value); err != nil {
					t.Fatal(err)
				}
				for i, column := range columns {
					if want[i] && show(column, got[i]) != show(column, row[i]) || !want[i] && !got[i].IsNull() {
						t.Fatalf("%s %s: asked for column %d, and column %d is %s", typ, show(typ, v), wanted, i, show(column, got[i]))
					}
				}
			}
		}
	}
}

func TestOldRowsShowTheDefaultOfAnAddedColumn(t *testing.T) {
	columns := []types.Column{{Type: types.Int8}, {Type: types.Text}, {Type: types.Int4, Missing: types.NewInt(5)}}
	before, after := types.NewRowCodec(columns[:2], []int{0}), types.NewRowCodec(columns, []int{0})
	row := []types.Value{types.NewInt(1), types.NewText("a"), types.Null}
	key, oldValue, newValue := before.AppendKey(nil, 16, row), before.AppendValue(nil, row), after.AppendValue(nil, row)

	if _, err := after.Decode(row, nil, key, oldValue); err != nil || row[2].Int() != 5 || after.Lacks(oldValue) != 1 {
		t.Errorf("an old row has %d, lacks %d columns, and gave %v; want 5 and 1", row[2].Int(), after.Lacks(oldValue), err)
	}
	if _, err := after.Decode(row, nil, key, newValue); err != nil || !row[2].IsNull() {
		t.Errorf("a new row's NULL became %d, %v", row[2].Int(), err)
	}
}

// ledger is a typical narrow row: a key of two large integers, a short word and three amounts.
func ledger() (*types.RowCodec, []types.Value) {
	n := types.Column{Type: types.Int8}
	return types.NewRowCodec([]types.Column{n, n, {Type: types.Text}, n, n, n}, []int{0, 1}), []types.Value{
		types.NewInt(9_999_999), types.NewInt(1 << 62), types.NewText("tap"), types.NewInt(-275), types.NewInt(4000), types.NewInt(500_000)}
}

func TestANarrowRowIsSmallAndCostsNoAllocation(t *testing.T) {
	codec, row := ledger()
	key, value := codec.AppendKey(nil, 16, row), codec.AppendValue(nil, row)
	if len(key) != 18 || len(value) != 13 {
		t.Errorf("the key has %d bytes and the value %d; want 18 and 13", len(key), len(value))
	}
	numbers := []bool{true, true, false, true, true, true}
	allocations := testing.AllocsPerRun(100, func() {
		key, value = codec.AppendKey(key[:0], 16, row), codec.AppendValue(value[:0], row)
		if _, err := codec.Decode(row, numbers, key, value); err != nil {
			t.Fatal(err)
		}
	})
	if allocations != 0 {
		t.Errorf("a round trip allocates %v times", allocations)
	}
}

func BenchmarkRowRoundTrip(b *testing.B) {
	codec, row := ledger()
	numbers := []bool{true, true, false, true, true, true}
	var key keys.Key
	var value []byte
	for b.Loop() {
		key, value = codec.AppendKey(key[:0], 16, row), codec.AppendValue(value[:0], row)
		if _, err := codec.Decode(row, numbers, key, value); err != nil {
			b.Fatal(err)
		}
	}
}

// FuzzInput checks that whatever a client sends is refused, or can be stored and shown.
func FuzzInput(f *testing.F) {
	all := slices.Collect(types.All())
	for i, typ := range all {
		for _, s := range typestest.Samples(typ) {
			if v, err := types.ParseText(typ, s, nil); err == nil {
				f.Add(uint8(i), false, []byte(s))
				f.Add(uint8(i), true, types.AppendBinary(nil, typ, v))
			}
		}
	}
	f.Fuzz(func(t *testing.T, i uint8, binary bool, input []byte) {
		typ := all[int(i)%len(all)]
		v, err := types.ParseText(typ, string(input), nil)
		if binary {
			v, err = types.ParseBinary(typ, input)
		}
		if err != nil {
			return
		}
		stored, _, err := types.DecodeValue(types.AppendValue(nil, v))
		if err != nil || show(typ, stored) != show(typ, v) {
			t.Fatalf("%s %s was stored as %s, %v", typ, show(typ, v), show(typ, stored), err)
		}
		if _, rest, err := types.DecodeKey(types.AppendKey(nil, v), typ); err != nil || len(rest) > 0 {
			t.Fatalf("the key of %s %s left %x, %v", typ, show(typ, v), rest, err)
		}
	})
}
