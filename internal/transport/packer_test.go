package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
)

func TestAPackerGivesBackWhatItWasGiven(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func(size int) (data []byte) {
		for len(data) < size {
			data = append(data, bytes.Repeat([]byte{byte(random.IntN(4))}, 1+random.IntN(1<<random.IntN(7)))...)
		}
		return data[:size]
	}
	var p packer
	var entry []byte
	reused := 0
	for range 1000 {
		switch random.IntN(4) {
		case 0:
			entry = text(1 + random.IntN(4*leastTail))
		case 1:
			if len(entry) > 0 {
				entry[random.IntN(len(entry))]++
			}
		}
		data, before := slices.Concat(text(random.IntN(headBytes)), entry), slices.Clone(p.tail)
		packed := p.append([]byte("header"), data)
		unpacked, err := s2.Decode(nil, packed[len("header"):])
		if err != nil || !bytes.Equal(unpacked, data) || !bytes.HasPrefix(packed, []byte("header")) {
			t.Fatalf("%d bytes came back as %d others, with %v", len(data), len(unpacked), err)
		}
		if len(data) >= headBytes+leastTail && bytes.Equal(before, p.tail) {
			reused++
		}
	}
	if reused < 100 {
		t.Errorf("only %d shared the work of the one before", reused)
	}
}
