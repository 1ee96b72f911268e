package fused

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
)

func TestDraftedKeyIsTheAppendedOne(t *testing.T) {
	random, drafted := rand.New(rand.NewPCG(1, 2)), 0
	var r registers
	var d keys.Draft
	for range 20_000 {
		k := key{table: keys.Table(random.Uint32())}
		for from := range register(1 + random.IntN(maxDrafted+1)) {
			// Most lie beside a place where the length changes.
			n := []int64{1 << (8 * random.IntN(8)), -1 << (8 * random.IntN(8)), 0xe0, int64(random.Uint64()) >> random.IntN(64)}[random.IntN(4)]
			if r.set(from+1, types.NewInt(n+random.Int64N(3)-1)); random.IntN(50) == 0 {
				r.set(from+1, types.Null)
			}
			k.columns = append(k.columns, keyColumn{from + 1, types.Order{Descending: random.IntN(50) == 0}})
		}
		if size := k.draft(&d, &r); size > 0 {
			if want, hasNull := k.append(nil, &r); hasNull || !bytes.Equal(d[:size], want) {
				t.Fatalf("%x was drafted as %x", want, d[:size])
			}
			drafted++
		}
	}
	if drafted < 10_000 {
		t.Errorf("only %d keys were drafted", drafted)
	}
}
