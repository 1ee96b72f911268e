package fused

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater/internal/sql/types"
)

func TestVarintsAreCodedAsTheLibraryCodesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	fields := []field{{kind: types.KindInt, varint: true, value: 1}, {kind: types.KindInt, varint: true, value: 2}}
	for range 10_000 {
		var r registers
		first, second := int64(random.Uint64())>>random.IntN(64), int64(random.Uint64())>>random.IntN(64)
		value := binary.AppendVarint(binary.AppendVarint(nil, first), second)
		if r.decodeVarints(fields, value[:len(value)-1], 0) {
			t.Fatalf("%x was decoded without its last byte", value)
		}
		if !r.decodeVarints(fields, value, 0) || r.n[1] != first || r.n[2] != second {
			t.Fatalf("%d and %d were decoded as %d", first, second, r.n[1:3])
		}
		if again, _, _ := r.encodeVarints(make([]byte, 0, 2*binary.MaxVarintLen64), fields, 0); string(again) != string(value) {
			t.Fatalf("%x was encoded again as %x", value, again)
		}
	}
}
