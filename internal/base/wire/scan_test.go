package wire

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestScanningAgreesWithACodec(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	likely := []byte{0, 1, 2, 3, 0x7f, 0x80, 0x81, 0xff, 0xff, 0xff, 0xff, 0xff}
	whole := 0
	for range 50_000 {
		data := make([]byte, random.IntN(40))
		for i := range data {
			data[i] = likely[random.IntN(len(likely))]
		}
		type fields struct {
			small, fixed uint64
			bytes        []byte
		}
		var want, got fields
		c, at := Decoder(data), 0
		Int(&c, &want.small)
		Fixed(&c, &want.fixed)
		Bytes(&c, &want.bytes)
		got.small, at = IntAt(data, at)
		got.fixed, at = FixedAt(data, at)
		got.bytes, at = BytesAt(data, at)
		if (at == Bad) != (c.Err() != nil) || at != Bad && (!reflect.DeepEqual(got, want) || len(data)-at != len(c.Buffer())) {
			t.Fatalf("%x: a Codec reads %v with %v, and a scan %v up to %d", data, want, c.Err(), got, at)
		}
		if at != Bad {
			whole++
		}
	}
	if whole < 1000 {
		t.Fatalf("only %d were well formed", whole)
	}
}
